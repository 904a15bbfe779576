//! Every table, with what becomes of it in a restore and after damage. Neither has a default.

use tallyproof_ledger::Table;

use super::fate::AfterDamage::*;
use super::fate::InRestore::*;
use super::fate::{Declared, InRestore};

macro_rules! tables {
    ($($(#[$doc:meta])* $constant:ident = $name:expr, $in_restore:expr, $after_damage:expr;)*) => {
        $(
            $(#[$doc])*
            #[expect(clippy::disallowed_methods, reason = "this is where tables are declared")]
            pub const $constant: Table = Table::named($name);
        )*

        pub const DECLARED: &[Declared] = &[$(
            Declared { table: $constant, in_restore: $in_restore, after_damage: $after_damage },
        )*];
    };
}

/// `None` for a table of another release.
pub fn declared(name: &str) -> Option<&'static Declared> {
    DECLARED.iter().find(|it| it.table.name() == name)
}

pub fn with_fate(in_restore: InRestore) -> impl Iterator<Item = Table> {
    DECLARED.iter().filter(move |it| it.in_restore == in_restore).map(|it| it.table)
}

tables! {
    /// By the hash of the token.
    TOKENS = "tokens", Kept, Grant;
    /// From a token's name to its newest hash. A name is never used twice, so `asked_by` means one token.
    TOKEN_NAMES = "token-names", Kept, WithItsChange;
    /// From the key that signs a token's vouchers to the token's hash.
    VOUCHER_KEYS = "voucher-keys", Kept, WithItsChange;
    /// From the same key to the warrants that hosts which enrol with the token are given.
    WARRANTS = "warrants", Kept, WithItsChange;
    /// By the host's key. See [`tallyproof_membership::turned_away`].
    TURNED_AWAY = "turned-away", Kept, Dropped;
    /// One row, once one of those has found no room.
    TURNED_AWAY_UNLISTED = "turned-away-unlisted", Kept, ByItself;
    /// The hosts that an admin has expired, by their key. See [`tallyproof_membership::presence::dormant`].
    DORMANT = "dormant", Kept, Dropped;
    /// One row, with what the audit log says of earlier expiries. See [`tallyproof_membership::expired`].
    EXPIRED = "expired", Relearned, Dropped;
    /// By the token's name. See [`tallyproof_membership::token_uses`].
    TOKEN_USES = "token-uses", Kept, OwnRule;
    /// How each store looked, packed, by the quarter of an hour. See [`tallyproof_membership::opening`].
    OPEN_STORES = "open-stores", Relearned, Dropped;
    /// By the relay's ID, while a restore is unfinished, when it was last in touch with the lost ledger.
    LAST_TOUCHES = "restore-last-touches", Emptied, Dropped;
    /// By path, whether a fact is sensitive. A row is `false` only to override one of the defaults.
    MARKS = "sensitive-facts", Kept, Grant;
    /// The sensitive paths that any analyst's `where` may read.
    SEARCHABLE = "searchable-facts", KeptWith(MARKS), Grant;
    /// By the holiday's name.
    HOLIDAYS = "holidays", Kept, Dropped;
    /// One packed row with the imported stores and their subnets, and one with their hours.
    STORE_LIST = "store-list", Kept, ByItself;
    /// From a machine's fingerprint to its key, and back. See [`tallyproof_membership::hardware`].
    HARDWARE = "hardware", Remade, OwnRule;
    /// Each agent's version and platform, as text, by its ID.
    BUILDS = "agent-builds", Relearned, Dropped;
    /// What became of each recent change that had an ID, by when that was issued. See [`super::once`].
    RESULTS = "change-results", Relearned, OwnRule;
    /// Empty rows, whose revision is that of the last change to a subject. They go by two bytes of its
    /// hash, which bounds their number. Sharing one can cost a caller another attempt, and no more.
    SUBJECTS = "change-subjects", Relearned, OwnRule;
    /// By the hash of the session's secret.
    SESSIONS = "sessions", Emptied, Grant;
    /// By the relay's name.
    QUARANTINE = "quarantine", Kept, ByItself;
    /// By the question's name.
    QUESTIONS = "questions", Kept, ByItself;
    /// The registry's changes since its last snapshot. See [`tallyproof_membership::history`].
    AMENDMENTS = "amendments", Remade, OwnRule;
    /// The registry's last snapshot, in pieces.
    SNAPSHOTS = "registry-snapshots", Remade, OwnRule;
    /// Edits that are waiting for the next version, by what they are about.
    PENDING = "pending-edits", Remade, OwnRule;
    /// The salt of each fleet key that is accepted, by its public half. See [`tallyproof_membership::keys`].
    KEYS = "keys", Remade, OwnRule;
    /// The `HOST:PORT` of each relay that is given by name. See [`tallyproof_membership::relay_addresses`].
    DNS_NAMES = "relay-dns-names", Kept, Dropped;
    /// By the relay's name, the registry version above which a certificate is newer than its address.
    RELAY_MOVES = "relay-moves", Kept, Dropped;
    /// Names and keys that were revoked while the registry lacked them. See [`tallyproof_membership::bars`].
    BARS = "bars", Kept, OwnRule;
    /// The last two periods' batches of check-ins, in the order of writing. These rows are packed.
    CHECK_INS = "check-in-batches", Relearned, Dropped;
    /// One packed row, with the state of every host that is silent without notice.
    SILENCES = "silences", Relearned, Dropped;
    /// What is remembered of each recent question's matches, packed, by the hash of its text.
    EARLIER_MATCHES = "earlier-matches", Lost, Dropped;
    /// The same as another querier heard them, in the order of writing, until the sweeper has taken them in.
    HANDED_IN_MATCHES = "handed-in-matches", Lost, Dropped;
    /// One empty row, which every change to the earlier matches expects and replaces.
    MATCHES_VERSION = "matches-version", Relearned, Dropped;
    /// The same for the questions that a full memory has pushed out, by the day of that and the hash.
    PUSHED_OUT = "pushed-out-matches", Lost, Dropped;
    /// Each answer's late record, as packed JSON, by the answer's ID. See [`tallyproof_asking::late`].
    LATE_RECORDS = "late-records", Lost, Dropped;
    /// Which of those were saved together, in the order of writing.
    LATE_BATCHES = "late-batches", Lost, Dropped;
    /// Batches of notices of switching off and on, in the order of writing. These rows are postcard.
    NOTICES = "notices", Relearned, Dropped;
    /// One row, with the time until which notices from before the last outage are set aside.
    SETTLING = "settling", Relearned, Dropped;
    /// For each run that was heard without leave, by its host's key and its number: the run that had it.
    STRAYS = "stray-runs", KeptLatest("runs that were heard without leave"), ByItself;
    /// By the host's key. See [`tallyproof_membership::clones::successors`].
    SUCCESSORS = "successor-runs", KeptLatest("runs that left another open"), ByItself;
    /// Empty rows, by the key that was shared and any new one. See [`tallyproof_membership::clones::second_machines`].
    SECOND_MACHINES = "second-machines", KeptLatest("second machines that had a host's key"), ByItself;
    /// Clones' reports of themselves, and open runs, by their key and run. See [`tallyproof_membership::clones`].
    CLONES = "clones", Kept, Dropped;
    /// One row, with the relays that every querier is to ping. See [`tallyproof_membership::healing`].
    RELAY_CALL = "relay-call", Relearned, Dropped;
    /// By querier, those that did not answer it.
    RELAY_CALL_REPLIES = "relay-call-replies", Relearned, Dropped;
    /// One packed row, with the agents that are silent until it is known whether they are clones.
    NEWCOMERS = "newcomers", Relearned, Dropped;
    /// Indicators and their definitions, both by the indicator's name.
    INDICATORS = "indicators", Named("indicator"), WithItsChange;
    INDICATOR_DEFINITIONS = "indicator-definitions", Lost, WithItsChange;
    /// One row, which every change to an indicator expects and replaces, so that such changes are
    /// serialised.
    INDICATOR_VERSION = "indicator-version", Lost, WithItsChange;
    /// The items that every host is handed, and their bytes, both by their hash. See [`tallyproof_published::content`].
    CONTENT = "content", Lost, WithItsChange;
    CONTENT_BYTES = "content-bytes", Lost, WithItsChange;
    /// One row, which every change to those replaces. Its revision is their version.
    CONTENT_VERSION = "content-version", Lost, Along;
    /// A row for each restore or rollback of the whole ledger, with its Unix time. Earlier releases' are empty.
    RESTORES = "restores", Remade, Dropped;
    /// A row for each keepsake whose rows were brought back, in the order of that.
    REGAINED = "regained", Remade, Dropped;
    /// By the host's key. See [`tallyproof_membership::restore::placed`].
    PLACED = "placed-in-lost-versions", Remade, Dropped;
    /// How long answers are kept. The ledger has its own rule for damage.
    RETENTION = tallyproof_ledger::SETTINGS.name(), Kept, OwnRule;
    /// One row, with when the last backup began. See [`crate::backups`].
    BACKUPS = "backups", Lost, Dropped;
    /// Whether a restored ledger may still lack hosts and revocations. See [`tallyproof_membership::restore`].
    RESTORE_MARK = "restore-mark", Remade, Dropped;
    /// The sealed keepsakes that relays have returned meanwhile, by the relay's ID.
    KEEPSAKES = "keepsakes", Emptied, Dropped;
    AUDIT = tallyproof_ledger::AUDIT.name(), Lost, ByItself;
    /// By the list's name.
    LISTS = "lists", Named("list"), WithItsChange;
    /// One row, which every change to a list expects and replaces.
    LIST_CHANGES = "list-changes", Lost, WithItsChange;
    /// An empty row for each version of a list that hosts must keep for an open hunt, by its digest and the hunt.
    LIST_HOLDS = "list-holds", Lost, WithItsChange;
    /// Each hunt's definition, by its name. See [`tallyproof_hunting::stored`].
    HUNTS = "hunts", Lost, WithItsChange;
    /// An empty row for each open hunt that waits for hosts to return, by its name.
    OPEN_HUNTS = "open-hunts", Named("hunt"), WithItsChange;
    /// The hosts that were in its scope when it started, packed, by its ID. Once it has closed, also the
    /// pending ones by their reasons.
    HUNT_HOSTS = "hunt-hosts", Lost, WithItsChange;
    /// Its answers, packed, by its ID and their number. No number is left out, and no row changes.
    HUNT_BATCHES = "hunt-batches", Lost, ByItself;
    /// The names of its first matches, by its ID and their keys. See [`tallyproof_hunting::wound_back`].
    HUNT_FIRST_MATCHES = "hunt-first-matches", KeptLatest("names of hosts that hunts had matched"), OwnRule;
    /// The places that open hunts take. See [`super::places`].
    HUNT_PLACES = "hunt-places", Lost, WithItsChange;
    /// How far its webhook has got, by its ID.
    HUNT_WEBHOOKS = "hunt-webhooks", Lost, Dropped;
    /// By its ID, if an admin has ended its calls. See [`tallyproof_hunting::calls_end`].
    HUNT_CALLS_END = "hunt-calls-end", Kept, WithItsChange;
    /// An empty row for each hunt that has expired and still has batches, by its ID.
    EXPIRED_HUNTS = "expired-hunts", Lost, WithItsChange;
    /// All hunts' events, in one order.
    HUNT_MATCH_LOG = "hunt-match-log", Lost, ByItself;
    /// Each monitor's definition, by its name. See [`tallyproof_monitors::stored`].
    DEFINITIONS = "monitors", Kept, WithItsChange;
    /// Each monitor's state, by its name.
    STATES = "monitor-states", GoesWith(DEFINITIONS), WithItsChange;
    /// By the monitor's name, while its alarm is open. A row changes only together with that monitor's state.
    OPEN_ALARMS = "monitor-open-alarms", Kept, WithItsChange;
    /// The sets of hosts that a monitor remembers, by its name. A row changes only together with
    /// that monitor's state.
    MATCHES = "monitor-matches", GoesWith(DEFINITIONS), OnlyDeletions;
    RULED_OUT = "monitor-ruled-out", GoesWith(DEFINITIONS), OnlyDeletions;
    LAST_MATCHED = "monitor-last-matched", GoesWith(DEFINITIONS), OnlyDeletions;
    EXCUSED = "monitor-excused", GoesWith(DEFINITIONS), OnlyDeletions;
    CLEARED = "monitor-cleared", Emptied, OnlyDeletions;
    WAIVED = "monitor-waived", GoesWith(DEFINITIONS), OnlyDeletions;
    /// One row, with the hosts that any monitor has heard since the last restore or rollback.
    HEARD_SINCE_RESTORE = "monitor-heard-since-restore", Emptied, Dropped;
    /// A monitor's checks and events, by its name and their number.
    CHECKS = "monitor-checks", GoesWith(DEFINITIONS), OnlyDeletions;
    EVENTS = "monitor-events", GoesWith(DEFINITIONS), OnlyDeletions;
    /// An empty row under the key of each event that has yet to be delivered.
    OUTBOX = "monitor-outbox", GoesWith(DEFINITIONS), OnlyDeletions;
    /// Every monitor's events, in the order of writing.
    EVENT_LOG = "monitor-event-log", Lost, Dropped;
    /// One row, which every new monitor expects and replaces.
    MONITOR_QUOTA = "monitor-quota", Lost, WithItsChange;
    /// What analysts are asking of one host, and its replies. See [`crate::one_host`].
    WHY_REQUESTS = "why-requests", Relearned, Dropped;
    FINDINGS_REQUESTS = "findings-requests", Relearned, Dropped;
    FINDINGS = "findings", Relearned, Dropped;
    /// An empty row for each agent whose datagrams are of another version, by its ID.
    OUTDATED = "outdated-agents", Relearned, Dropped;
}
