//! Makes again what the relays' keepsakes show that the ledger lacks, and ends the mark.

mod logging;
mod members;
pub mod renewal;
mod rows;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyproof_api::restore::{Keepsake, Stage, Unfinished};
use tallyproof_ledger::{Change, Changed, Ledger, Revision, Row, Scan, Table};
use tallyproof_registry::{Edit, Registry, RelayId};
use tallyproof_serving::blocking::{run_blocking, run_queued};
use tallyproof_serving::deadlines::ledger_deadline;
use tallyproof_serving::refusal::Refusal;
use tallyproof_tables::{
    self as tables, AMENDMENTS, InRestore, KEEPSAKES, LAST_TOUCHES, OPERATOR, PENDING, REGAINED,
    RESTORES,
};

use self::members::Members;
use self::rows::Merge;
pub use self::rows::Redefine;
use crate::bars::last_restore;
use crate::builds;
use crate::edits::{HOST_REMOVAL, Pending, RELAY_REMOVAL, pending_key};
use crate::registry::{Fleet, Numbered};
use crate::restore::done_since::DoneSince;
use crate::restore::held_edits::AGAIN;
use crate::restore::keepsake::{Contents, KEEPERS, Layout, keepers};
use crate::restore::knowledge::{Knowledge, Moment, Regained};
use crate::restore::loss::{A_ROTATION, EVERY_ANSWER, Loss, NOT_KEPT_THEN, THE_LATEST, UNRECORDED};
use crate::restore::mark::{self, Mark, unrecorded_restore};
use crate::restore::quorum::is_quorum;
use crate::restore::{held_edits, last_touch, vouched};
use crate::rotation::{self, Rotator};
use crate::turned_away::Applicant;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// How long the keepers that are silent are waited for. A running one calls every second.
const LISTEN_FOR: Duration = Duration::from_secs(15);
/// How far into a restore a store's move waits for the relays that it was to, after which others stand
/// in, and a querier's move for that querier.
const PLACED_WITHIN: Duration = Duration::from_secs(45);
/// How many times a keepsake's edits are tried. Each key that a host has had takes a version.
const MAX_ROUNDS: u8 = 12;
const LOGGED_LOSSES: usize = 100;
const FINISH: &str = "restore.finish";

pub struct Recovery {
    pub ledger: Ledger,
    pub fleet: Arc<Fleet>,
    pub redefine_monitor: Redefine,
}

/// What the relays have said. A keeper that had no sound keepsake has an empty row.
struct Returns {
    keepers: usize,
    rows: Vec<Row>,
}

impl Returns {
    /// Any other relay's row is by its keepsake's moment.
    fn of_keepers(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(|row| row.key.parse::<u32>().is_ok())
    }

    fn sound(&self) -> usize {
        self.of_keepers().filter(|row| !row.value.is_empty()).count()
    }

    /// Whether a change that was kept after the `newest` would have shown. That was kept by the keepers of
    /// its own time, which the backup may not know.
    fn are_enough(&self, registry: &Registry, newest: &Contents) -> bool {
        let sound = self.of_keepers().filter(|row| !row.value.is_empty());
        let sound = sound.filter_map(|row| registry.relays.get(row.key.parse::<usize>().ok()?));
        let sound = Vec::from_iter(sound.map(|it| it.key));
        let has_its_own = |layout: &Layout| {
            is_quorum(layout.relays.iter().take(KEEPERS).map(|it| sound.contains(&it.1)))
        };
        2 * self.sound() > self.keepers && newest.layout.as_ref().is_none_or(has_its_own)
    }
}

enum Step {
    Commit(Change),
    Rotate,
    Wait,
}

impl Recovery {
    /// Marks the ledger if it came from a backup, and then recovers whenever this querier leads.
    pub async fn run(self: Arc<Self>, rotator: Arc<Rotator>) {
        while self.record().await.is_err() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        self.fleet.settled().await;
        let mut unmarked_at = Instant::now();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            match Mark::saved(&self.ledger) {
                Ok(None) => unmarked_at = Instant::now(),
                Ok(Some(mark)) if self.ledger.is_leader() => {
                    if let Err(refusal) = self.advance(mark, unmarked_at, &rotator).await {
                        tracing::warn!(refusal.reason, "cannot finish the restore yet");
                    }
                }
                _ => {}
            }
        }
    }

    async fn record(&self) -> Result<(), Refusal> {
        self.ledger.ready().await;
        let Some(history) = unrecorded_restore(&self.ledger)? else { return Ok(()) };
        let mut mark = Mark::new(self.fleet.current().await.version);
        // A backup of a ledger that was still unfinished lacks what the earlier backup did.
        if let Some((earlier, _)) = Mark::saved(&self.ledger)? {
            (mark.backup_version, mark.lost) = (earlier.backup_version, earlier.lost);
        }
        self.begin(Change::new(), mark, &history, "from a backup").await
    }

    /// For a node that the registry has never had, whose certificate of this version is sound.
    pub async fn note_stranger(&self, certified: u32) -> Result<(), Refusal> {
        // No lost history reaches into the future, and an operator has accepted what damage destroyed.
        if u64::from(certified) > self.ledger.agreed_time_ms() / 1000
            || certified <= mark::accounted_for(&self.ledger, self.fleet.registry().version)?
            || self.ledger.last_repeated() > 0
        {
            return Ok(());
        }
        self.notice_loss("a node holds the certificate of a later enrolment", None).await?;
        match Mark::saved(&self.ledger)? {
            Some((mark, _)) if mark.certified >= certified => Ok(()),
            Some((mark, revision)) => {
                let change = Mark { certified, ..mark }.write(Mark::unchanged(revision));
                Ok(self.ledger.change(change, ledger_deadline()).await.map(drop)?)
            }
            None => Err(Refusal::not_ready(None)),
        }
    }

    /// For a keeper's [milestone](crate::restore::milestones). Any restore since the end of its term
    /// accounts for its loss, so that none marks the ledger twice.
    pub async fn note_milestone(&self, moment: Moment) -> Result<(), Refusal> {
        if self.if_forgotten(Some(moment)).await?.is_none() {
            return Ok(());
        }
        let ledger = self.ledger.clone();
        let terms = run_blocking(move || ledger.terms()).await?;
        let accounted_at =
            last_restore(&self.ledger)?.unwrap_or(0).max(self.ledger.last_repeated());
        // A term that is lost whole has made a keepsake.
        match terms.iter().any(|it| it.id == moment.term && accounted_at <= it.last) {
            true => self.notice_loss("a relay has heard of later answers", None).await,
            false => Ok(()),
        }
    }

    /// Marks a ledger that nobody has restored, once a node has proved that it has forgotten something.
    async fn notice_loss(&self, proof: &str, kept: Option<&Contents>) -> Result<(), Refusal> {
        if Mark::read(&self.ledger)?.is_some() {
            return Ok(());
        }
        let registry = self.fleet.current().await;
        let mut mark = Mark::new(registry.version);
        if let Some(kept) = kept {
            mark.backup_version = self.last_shared_version(kept)?.min(registry.version);
        }
        if registry.relays.is_empty() && registry.agents.is_empty() {
            mark.lost.push(Loss::of(EVERY_ANSWER.into()));
        }
        tracing::warn!(proof, "the queriers' disks are empty or rolled back");
        let (name, cause) = (format!("{:032x}", rand::random::<u128>()), format!("since {proof}"));
        self.begin(Mark::absent(), mark, &name, &cause).await?;
        Ok(self.ledger.sync(ledger_deadline()).await?)
    }

    /// The ledger may have made versions of its own before it saw the keepsake.
    fn last_shared_version(&self, kept: &Contents) -> Result<u32, Refusal> {
        let shared = kept.knowledge().reach_in(&self.ledger.terms()?);
        let rows = self.ledger.scan(AMENDMENTS, Scan::default())?;
        let last = rows.iter().rfind(|row| Some(row.revision) <= shared).map(tables::decode);
        Ok(last.transpose()?.map_or(kept.made_at.0, |it: Numbered| it.version))
    }

    async fn begin(
        &self,
        change: Change,
        mark: Mark,
        name: &str,
        cause: &str,
    ) -> Result<(), Refusal> {
        let change = tables::also_audited(change, OPERATOR, "ledger.restore", cause);
        let now_s = tables::encode(&(self.ledger.agreed_time_ms() / 1000));
        let change = change.expect(RESTORES, name, None).put(RESTORES, name, now_s);
        let change = self.emptying(change, tables::with_fate(InRestore::Emptied))?;
        let (ledger, registry) = (self.ledger.clone(), self.fleet.current().await);
        let unsaid = run_blocking(move || builds::unsaid(&ledger, &registry)).await?;
        let change = builds::with_unknown(change, unsaid);
        self.ledger.change(mark.write(renewal::request(change)), ledger_deadline()).await?;
        Ok(())
    }

    /// A keepsake's moment, if the ledger has forgotten it.
    pub async fn if_forgotten(&self, moment: Option<Moment>) -> Result<Option<Moment>, Refusal> {
        let Some(moment) = moment else { return Ok(None) };
        let is_known = || {
            let ledger = self.ledger.clone();
            run_blocking(move || Knowledge::of(&ledger).map(|it| it.has(moment)))
        };
        if is_known().await? {
            return Ok(None);
        }
        self.ledger.sync(ledger_deadline()).await?;
        Ok((!is_known().await?).then_some(moment))
    }

    /// Whether the ledger is waiting for this keeper's keepsake.
    pub fn wants(&self, relay: RelayId) -> Result<bool, Refusal> {
        Ok(matches!(Mark::read(&self.ledger)?, Some((_, Some(_))))
            && keepers(&self.fleet.registry()).any(|it| it == relay)
            && self.ledger.get(KEEPSAKES, &relay.0.to_string())?.is_none())
    }

    /// Takes a keeper's word, or any relay's keepsake of a forgotten moment. Returns whether it is sound.
    pub async fn take(
        &self,
        keeper: Option<RelayId>,
        keepsake: Option<Keepsake>,
        current_ago_s: Option<u32>,
    ) -> Result<bool, Refusal> {
        let fleet = self.fleet.clone();
        let open = move |it: Keepsake| {
            Some((Contents::open(&it.sealed, &fleet.files.querier_keys)?, it.sealed))
        };
        let (kept, sealed) = run_queued(|| keepsake.and_then(open)).await.unzip();
        let news = self.if_forgotten(kept.as_ref().and_then(Contents::moment)).await?;
        // An earlier release's has no moment, so only its version can show that it is later.
        let mut is_later = false;
        if let Some(kept) = kept.as_ref().filter(|it| it.moment().is_none()) {
            self.ledger.sync(ledger_deadline()).await?;
            is_later = kept.made_at.0 > self.fleet.current().await.version;
        }
        if news.is_some() || is_later {
            self.notice_loss("a relay holds a keepsake of later changes", kept.as_ref()).await?;
        }
        let is_sound = sealed.is_some();
        let Some((_, Some(revision))) = Mark::read(&self.ledger)? else { return Ok(is_sound) };
        let mut change = Mark::unchanged(revision);
        let key = match (keeper, news) {
            (Some(relay), _) if self.wants(relay)? => {
                let ago_s = current_ago_s.filter(|_| is_sound);
                change = last_touch::note(&self.ledger, change, relay, ago_s);
                relay.0.to_string()
            }
            (_, Some(moment)) if !self.has_taken(moment)? => key_of(moment),
            _ => return Ok(is_sound),
        };
        // Even a keeper's has a row by its moment, so that it is asked for only once.
        if let Some(moment) = news
            && !self.has_taken(moment)?
        {
            change =
                change.expect(KEEPSAKES, &key_of(moment), None).put(KEEPSAKES, &key_of(moment), "");
        }
        let change = change.put(KEEPSAKES, &key, sealed.unwrap_or_default());
        self.ledger.change(change, ledger_deadline()).await?;
        Ok(is_sound)
    }

    pub fn has_taken(&self, moment: Moment) -> Result<bool, Refusal> {
        Ok(self.ledger.get(KEEPSAKES, &key_of(moment))?.is_some())
    }

    /// Takes a relay's first word since a restore on when it last reached a querier, if that is wanted.
    pub async fn note_call(&self, relay: RelayId, ago_s: Option<u32>) -> Result<(), Refusal> {
        let Some((_, revision)) = Mark::read(&self.ledger)? else {
            return Ok(());
        };
        if !last_touch::bystanders(&self.fleet.registry()).any(|it| it == relay)
            || !last_touch::of(&self.ledger, [relay])?.is_empty()
        {
            return Ok(());
        }
        let revision = revision.ok_or_else(|| Refusal::not_ready(None))?;
        let change = last_touch::note(&self.ledger, Mark::unchanged(revision), relay, ago_s);
        self.ledger.change(change, ledger_deadline()).await?;
        Ok(())
    }

    pub fn status(&self) -> Result<Option<Unfinished>, Refusal> {
        let Some((mark, _)) = Mark::read(&self.ledger)? else { return Ok(None) };
        let registry = self.fleet.registry();
        let rotation = mark.lacks_rotation(&registry).then(|| A_ROTATION.into());
        let latest = mark.lacks_the_latest().then(|| THE_LATEST.into());
        let Mark { since, stage, tokens_known, may_be_stale, lost, .. } = mark;
        let lost = lost.into_iter().filter(|it| !it.is_made_good(&self.ledger));
        let lost = lost.map(|it| it.what).chain(rotation).chain(latest).collect();
        let returns = self.returns(&registry)?;
        let (keepers, returned) = (returns.keepers, returns.sound());
        Ok(Some(Unfinished { since, stage, keepers, returned, tokens_known, may_be_stale, lost }))
    }

    /// Takes an admin's word that the ledger is whole. Returns false while the queriers are still at work.
    pub async fn confirm(&self, by: &str) -> Result<bool, Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        let word = vouched::read(&self.ledger)?;
        let mut subject = "on the admin's word".to_owned();
        if let Some(Unfinished { tokens_known, lost, .. }) = self.status()? {
            let all = (!tokens_known).then(|| UNRECORDED.into()).into_iter().chain(lost);
            subject.extend(all.take(LOGGED_LOSSES).map(|it| format!("; without {it}")));
        }
        let on_their_word =
            |change| tables::also_audited(vouched::by_an_admin(change, word), by, FINISH, &subject);
        match Mark::read(&self.ledger)? {
            None if word.holds => Ok(true),
            None => {
                let change = on_their_word(Mark::absent());
                Ok(self.ledger.change(change, ledger_deadline()).await? != Changed::Conflict)
            }
            Some((Mark { stage: Stage::Unconfirmed, certified, .. }, Some(revision))) => {
                let change = on_their_word(Mark::unchanged(revision));
                let now_s = (self.ledger.agreed_time_ms() / 1000) as u32;
                let change = self.finishing(change, now_s.max(certified))?;
                self.ledger.change(change, ledger_deadline()).await?;
                Ok(Mark::read(&self.ledger)?.is_none())
            }
            Some(_) => Ok(false),
        }
    }

    async fn advance(
        self: &Arc<Self>,
        (mark, revision): (Mark, Revision),
        started: Instant,
        rotator: &Rotator,
    ) -> Result<(), Refusal> {
        self.ledger.sync(ledger_deadline()).await?;
        // Read before the registry, so that an edit being applied right now is in one of them.
        let is_busy = self.has_pending_edits()?;
        let registry = self.fleet.current().await;
        let returns = self.returns(&registry)?;
        let is_due = match mark.stage {
            Stage::Listening => {
                let bystanders = Vec::from_iter(last_touch::bystanders(&registry));
                let have_all_called = returns.of_keepers().count() >= returns.keepers
                    && bystanders.len() == last_touch::of(&self.ledger, bystanders)?.len();
                have_all_called || started.elapsed() > LISTEN_FOR
            }
            Stage::Removing => !is_busy,
            // If the fleet keeps changing, a version that has these edits is in force all the same.
            Stage::Adding if !is_busy => {
                self.fleet.await_in_force(registry.version).await;
                true
            }
            Stage::Adding => false,
            Stage::Unconfirmed => {
                let is_made_good = mark.lost.iter().any(|it| it.is_made_good(&self.ledger));
                !is_busy && (returns.rows.len() > mark.returned || is_made_good)
            }
        };
        if is_due {
            let shared = self.clone();
            let plan = move || shared.next_step(mark, revision, &registry);
            match run_blocking(plan).await? {
                Step::Commit(change) => _ = self.ledger.change(change, ledger_deadline()).await?,
                Step::Rotate => _ = rotator.stage(OPERATOR.into(), false).await?,
                Step::Wait => {}
            }
        }
        Ok(())
    }

    fn next_step(
        &self,
        mut mark: Mark,
        revision: Revision,
        registry: &Registry,
    ) -> Result<Step, Refusal> {
        let (change, returns) = (Mark::unchanged(revision), self.returns(registry)?);
        let open = |row: &Row| Contents::open(&row.value, &self.fleet.files.querier_keys);
        let mut all = Vec::from_iter(returns.rows.iter().filter_map(open));
        all.sort_by_key(|it| Reverse(it.made_at));
        // One that is older than the backup cannot say what followed it.
        let newest = all.first().filter(|it| it.made_at.0 >= mark.backup_version);
        if let Some(kept) = all.iter().find(|it| Some(it.made_at) == mark.at_work_on) {
            let change = self.adding(change, &mut mark, registry, kept, &all)?;
            return Ok(change.map_or(Step::Wait, |it| Step::Commit(mark.write(it))));
        }
        if let Some(newest) = newest.filter(|_| !mark.tokens_known) {
            mark.may_be_stale = newest.may_be_stale
                || last_touch::may_be_stale(
                    &last_touch::of(&self.ledger, keepers(registry))?,
                    &last_touch::of(&self.ledger, last_touch::bystanders(registry))?,
                );
            mark.tokens_known = returns.are_enough(registry, newest) && !mark.may_be_stale;
        }
        // Each restore leaves a history behind, so there may be several that the ledger lacks.
        let knowledge = Knowledge::of(&self.ledger)?;
        let unknown = all.iter().find(|it| it.moment().is_some_and(|it| !knowledge.has(it)));
        if let Some(kept) = newest.filter(|it| Some(it.made_at) > mark.made_again).or(unknown) {
            let change = self.removing(change, &mut mark, registry, kept)?;
            return Ok(Step::Commit(mark.write(change)));
        }

        let has_every_host =
            mark.tokens_known && newest.is_some_and(|it| it.whole_after <= mark.backup_version);
        if has_every_host && mark.lacks_rotation(registry) {
            return Ok(Step::Rotate);
        }
        mark.lost.retain(|it| !it.is_made_good(&self.ledger));
        if has_every_host && mark.lost.is_empty() && !mark.lacks_the_latest() {
            let subject = format!("from the keepsakes of {} relays", returns.sound());
            let change = tables::also_audited(change, OPERATOR, FINISH, &subject);
            return self.finishing(change, mark.whole_until()).map(Step::Commit);
        }
        let hosts = Loss::of("the earlier changes to hosts, which were too many to keep".into());
        if mark.tokens_known && !has_every_host && !mark.lost.contains(&hosts) {
            mark.lost.push(hosts);
        }
        (mark.stage, mark.returned) = (Stage::Unconfirmed, returns.rows.len());
        Ok(Step::Commit(mark.write(change)))
    }

    /// Brings back the keepsake's rows, and its removals.
    fn removing(
        &self,
        mut change: Change,
        mark: &mut Mark,
        registry: &Registry,
        kept: &Contents,
    ) -> Result<Change, Refusal> {
        // An earlier release's keepsake has no layout.
        if kept.layout.is_some()
            && (kept.whole_after..kept.made_at.0).contains(&mark.backup_version)
        {
            change = held_edits::discard(&self.ledger, change)?;
        }
        let earlier = tables::all::<Regained>(&self.ledger, REGAINED)?;
        if kept.moment().is_some() || earlier.iter().all(|it| it.made_at < kept.made_at) {
            let knowledge = Knowledge::of(&self.ledger)?;
            if kept.moment().is_none_or(|it| !knowledge.has(it)) {
                mark.regained_version = mark.regained_version.max(kept.made_at.0);
            }
            let parted_at = last_restore(&self.ledger)?.unwrap_or(0);
            let (merged, mut lost) =
                Merge::new(&self.ledger, kept, parted_at, self.redefine_monitor)?.add_to(change)?;
            let is_foreign = kept.moment().is_some()
                && knowledge.reach_in(&kept.terms).is_none()
                && kept.knowledge().reach_in(&self.ledger.terms()?).is_none();
            lost.extend(is_foreign.then(|| Loss::of(EVERY_ANSWER.into())));
            lost.extend(kept.moment().is_none().then(|| Loss::of(NOT_KEPT_THEN.into())));
            mark.lost.retain(|old| lost.iter().all(|it| it.what != old.what));
            mark.lost.extend(lost);
            change = merged;
        }
        mark.rotated_in = mark.rotated_in.max(kept.layout.as_ref().map_or(0, |it| it.rotated_in));
        (mark.stage, mark.at_work_on, mark.rounds) = (Stage::Removing, Some(kept.made_at), 0);
        let members = self.members(registry, kept);
        members.removing(members.with_hardware(members.with_dates(change)?)?)
    }

    /// Queues the edits that are still needed. Those that several versions have not made are named.
    /// `None` while it only waits for relays or queriers.
    fn adding(
        &self,
        mut change: Change,
        mark: &mut Mark,
        registry: &Registry,
        kept: &Contents,
        all: &[Contents],
    ) -> Result<Option<Change>, Refusal> {
        let members = self.members(registry, kept);
        // A removed relay may have got back in just before its bar.
        if mark.rounds == 0 {
            change = members.removing(change)?;
        }
        let (mut wanted, mut in_doubt) = (members.wanted()?, Vec::new());
        // Half of the rounds are left for the choices.
        let awaits_nodes = mark.rounds < MAX_ROUNDS / 2
            && tables::now() < mark.since + PLACED_WITHIN
            && (members.lacks_chosen_relays() || members.lacks_homes());
        if awaits_nodes && wanted.is_empty() && mark.rounds > 0 {
            return Ok(None);
        }
        // In a registry that went on by itself, any of the choices may be the later one.
        if kept.made_at.0 > mark.backup_version && !awaits_nodes {
            let is_later = kept.made_at.0 > mark.found_version;
            let later = all.iter().filter(|it| it.made_at > kept.made_at);
            let done = DoneSince::the_restore(&self.ledger)?;
            let done = later.fold(done, |done, it| done.and(&it.chosen));
            if is_later { &mut wanted } else { &mut in_doubt }.extend(members.choices(&done)?);
        }
        (mark.stage, mark.rounds) = (Stage::Adding, mark.rounds + 1);
        if (awaits_nodes || !wanted.is_empty()) && mark.rounds <= MAX_ROUNDS {
            for (at, row) in wanted.iter().enumerate() {
                let subject = pending_key(AGAIN, &format!("{at:08}"));
                change = change.put(PENDING, &subject, tables::encode(row));
            }
            return Ok(Some(change));
        }
        for Pending { edit, action, subject, .. } in
            wanted.into_iter().chain(in_doubt).map(|it| it.pending)
        {
            match edit {
                // Its name has gone to another key since the restore.
                Edit::AddAgent { host, store, region, key }
                    if self.fleet.latest_with_key(registry, &key).is_none() =>
                {
                    let applicant = Applicant::new(host, store, region, key);
                    change = Applicant { certified: kept.made_at.0, ..applicant }.note(change);
                }
                _ => mark.lost.push(Loss::of(format!("{action} {subject}"))),
            }
        }
        mark.made_again = mark.made_again.max(mark.at_work_on.take());
        Ok(Some(change))
    }

    fn members<'a>(&'a self, registry: &'a Registry, kept: &'a Contents) -> Members<'a> {
        Members { ledger: &self.ledger, fleet: &self.fleet, registry, kept }
    }

    fn has_pending_edits(&self) -> Result<bool, Refusal> {
        for kind in [HOST_REMOVAL, RELAY_REMOVAL, AGAIN, renewal::SUBJECT.0, rotation::SUBJECT.0] {
            let scan = Scan { prefix: pending_key(kind, ""), limit: 1, ..Scan::default() };
            if !held_edits::divide(&self.ledger, self.ledger.scan(PENDING, scan)?)?.1.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn returns(&self, registry: &Registry) -> Result<Returns, Refusal> {
        let mut returns =
            Returns { keepers: 0, rows: self.ledger.scan(KEEPSAKES, Scan::default())? };
        // A relay that was removed has discarded its keepsake, and the backup did not know that.
        let was_dismissed = |row: &Row| {
            let relay = row.key.parse().ok().and_then(|id: usize| registry.relays.get(id));
            row.value.is_empty() && relay.is_some_and(|it| it.removed)
        };
        let called = returns.of_keepers().filter(|it| !was_dismissed(it)).count();
        returns.keepers = keepers(registry).count().max(called);
        Ok(returns)
    }

    fn finishing(&self, change: Change, accounted_for: u32) -> Result<Change, Refusal> {
        let accounted_for =
            accounted_for.max(mark::accounted_for(&self.ledger, self.fleet.registry().version)?);
        self.emptying(Mark::end(change, accounted_for), [KEEPSAKES, LAST_TOUCHES])
    }

    fn emptying(
        &self,
        change: Change,
        tables: impl IntoIterator<Item = Table>,
    ) -> Result<Change, Refusal> {
        tables.into_iter().try_fold(change, |change, table| {
            let rows = self.ledger.scan(table, Scan::default())?;
            Ok(rows.iter().fold(change, |change, row| change.delete(table, &row.key)))
        })
    }
}

fn key_of(Moment { term, revision }: Moment) -> String {
    format!("{term}/{revision}")
}
