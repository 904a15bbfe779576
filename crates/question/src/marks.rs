//! The texts among a host's facts that are not compared letter for letter: installed versions, the
//! names of processes, and names in which case does not matter.
//!
//! They are marked once, in the packed facts. So a mark follows its text through any loop or list,
//! and other texts cost nothing more.

use crate::installed::VERSIONS;
use crate::packed::{Edits, PackedMap};
use crate::spelling::could_be_a_domain;
use crate::texts::times;
use crate::value::{List, Map, Value};
use crate::version::{Product, Rules, Scheme};
use crate::{Ecosystem, LIBRARIES, SYSTEM_PACKAGES};

/// What Linux keeps of a process's name.
pub const KEPT_NAME_BYTES: usize = 15;
/// A fact or a member holds domains if its name has one of these words.
const DOMAIN_WORDS: [&str; 11] = [
    "domain",
    "domains",
    "fqdn",
    "fqdns",
    "host",
    "hosts",
    "hostname",
    "hostnames",
    "dns",
    "sni",
    "rrname",
];
/// These leave it to the words before them to say what a text is.
const PLAIN_WORDS: [&str; 4] = ["name", "names", "query", "queries"];
/// An osquery row with one of these is a process's.
pub const PROCESS_COLUMNS: [&str; 4] = ["pid", "cmdline", "cwd", "on_disk"];
/// The agent's long facts, which have none.
const WITHOUT_DOMAINS: [&str; 9] = [
    LIBRARIES,
    "processes",
    "sockets",
    "connections",
    "packages",
    "newer_packages",
    "other_packages",
    "source_packages",
    "newer_source_packages",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    Version(Rules),
    /// A process's name of more than [`KEPT_NAME_BYTES`], which `ps` shows cut.
    LongName,
    /// All that Linux kept of a process's name, which may have been longer.
    CutName,
    /// A column of osquery's that is as long as that, in a row that may not be a process's.
    MaybeCutName,
    /// The name of a process on Windows, which some tools show without `.exe`.
    Program,
    AnyCase,
    /// A domain or a host's name, whatever its ending.
    Domain,
    Time,
    /// A number, which osquery has logged as text.
    Number,
    /// `os.id`, which people know by other names too.
    System,
    /// A name that has the spellings of one from this ecosystem.
    Library(Ecosystem),
}

impl Mark {
    pub const ALL: [Self; 22] = [
        Self::Version(Rules::of(Scheme::Dpkg)),
        Self::Version(Rules::of(Scheme::Rpm)),
        Self::Version(Rules::of(Scheme::Apk)),
        Self::Version(Rules::of(Scheme::Kernel)),
        Self::Version(Rules::of(Scheme::Plain)),
        Self::LongName,
        Self::CutName,
        Self::Program,
        Self::MaybeCutName,
        Self::AnyCase,
        Self::Domain,
        Self::Time,
        Self::Number,
        Self::System,
        Self::Library(Ecosystem::Maven),
        Self::Library(Ecosystem::Npm),
        Self::Library(Ecosystem::PyPI),
        Self::Library(Ecosystem::Go),
        Self::Version(Rules::of(Scheme::Library(Ecosystem::Maven))),
        Self::Version(Rules::of(Scheme::Library(Ecosystem::Npm))),
        Self::Version(Rules::of(Scheme::Library(Ecosystem::PyPI))),
        Self::Version(Rules::of(Scheme::Library(Ecosystem::Go))),
    ];

    /// Whether a text with this mark can equal a hash only if it has all of that hash's digits, as they are.
    pub fn spells_hashes_out(self) -> bool {
        match self {
            Self::AnyCase | Self::Domain | Self::Time | Self::Number => true,
            Self::Version(_) | Self::System | Self::Library(_) => false,
            Self::LongName | Self::CutName | Self::MaybeCutName | Self::Program => false,
        }
    }
}

/// The same for every mark that a fact or member of this name, or an item of it, can have. Packages aside.
pub fn spells_hashes_out(key: &[u8]) -> bool {
    !may_name_a_process(key)
        && ![&b"version"[..], b"kernel", b"kernel_upstream", b"kernel_modules", b"id"]
            .iter()
            .any(|it| key.eq_ignore_ascii_case(it))
}

fn may_name_a_process(key: &[u8]) -> bool {
    let key = String::from_utf8_lossy(key).to_lowercase();
    ["name", "proc", "comm", "parent"].iter().any(|it| key.contains(it))
}

/// What the name of a fact or a member says of its texts.
#[derive(Clone, Copy)]
enum Named {
    /// Such as `source_host` and `dns_queries`.
    AsDomain,
    /// Such as `host_users` and `domain_list`.
    WithDomain,
    Otherwise,
}

impl Named {
    fn followed_by(self, word: &[u8]) -> Self {
        let is_among = |all: &[&str]| all.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()));
        match self {
            _ if is_among(&DOMAIN_WORDS) => Self::AsDomain,
            Self::AsDomain if word[0].is_ascii_alphabetic() && !is_among(&PLAIN_WORDS) => {
                Self::WithDomain
            }
            _ => self,
        }
    }
}

fn words_of(key: &[u8]) -> impl Iterator<Item = &[u8]> {
    key.chunk_by(|a, b| {
        a.is_ascii_alphabetic() && b.is_ascii_lowercase()
            || a.is_ascii_uppercase() && b.is_ascii_uppercase()
    })
}

/// Whether a fact or member of this name can have [`Mark::Domain`].
pub fn may_name_a_domain(key: &[u8]) -> bool {
    !matches!(words_of(key).fold(Named::Otherwise, Named::followed_by), Named::Otherwise)
}

/// Marks a host's packed facts.
pub fn mark(packed: &mut [u8]) {
    let mut edits = Edits::of(packed);
    let facts = Value::Map(Map::Packed(PackedMap::new(packed)));
    let os = member(facts, "os").unwrap_or(Value::Null);
    let is_windows = text(os, "id") == Some("windows");
    let release = Rules { scheme: Scheme::Plain, product: Product::System };
    edits.mark(member(os, "version"), Mark::Version(release));
    edits.mark(member(os, "id"), Mark::System);
    mark_time(member(facts, "booted_at"), &mut edits);
    let [upstream, revision] =
        ["kernel_upstream", "kernel_revision"].map(|it| text(facts, it).unwrap_or_default());
    let product = Product::of_kernel(upstream, revision);
    edits.mark(member(facts, "kernel"), Mark::Version(Rules { scheme: Scheme::Kernel, product }));
    edits.mark(member(facts, "kernel_upstream"), Mark::Version(Rules::of(Scheme::Plain)));
    // Of two marks the later one stays.
    let rows = || items(member(facts, "osquery")).flat_map(|it| items(Some(it)));
    rows().for_each(|it| mark_columns(it, is_windows, &mut edits));
    mark_by_names(facts, Named::Otherwise, &mut edits);
    mark_packages(facts, &mut edits);
    mark_libraries(facts, &mut edits);
    // The kernel too takes `-` and `_` for the same.
    let module = Mark::Library(Ecosystem::PyPI);
    items(member(facts, "kernel_modules")).for_each(|it| edits.mark(Some(it), module));
    mark_processes(member(facts, "processes"), is_windows, &mut edits);
    mark_processes(member(facts, "sockets"), is_windows, &mut edits);
    mark_processes(member(facts, "local_sockets"), is_windows, &mut edits);
    for fact in ["autostarts", "local_users"].into_iter().filter(|_| is_windows) {
        for value in items(member(facts, fact)).flat_map(|it| items(Some(it))) {
            items(Some(value)).chain([value]).for_each(|it| edits.mark(Some(it), Mark::AnyCase));
        }
    }
    // osquery itself restores no names.
    for row in rows().filter(|it| is_process(*it)) {
        let is_cut = text(row, "name").is_some_and(|it| it.len() == KEPT_NAME_BYTES)
            && !matches!(member(row, "name_is_cut"), Some(Value::Bool(false)));
        mark_process(row, is_windows, is_cut, &mut edits);
    }
    edits.apply(packed);
}

/// Whether an osquery row has a column that only processes have, or a program of the row's name.
fn is_process(row: Value<'_>) -> bool {
    let Some(name) = text(row, "name") else { return false };
    let file = text(row, "path").and_then(|it| it.rsplit(['/', '\\']).next());
    let is_program = |file: &str| match file.strip_prefix(name) {
        Some("") => name.to_ascii_lowercase().ends_with(".exe"),
        rest => rest.is_some() && name.len() == KEPT_NAME_BYTES,
    };
    PROCESS_COLUMNS.iter().any(|it| member(row, it).is_some()) || file.is_some_and(is_program)
}

/// A query may select any columns, under any names, so a process's name may be in any row but a
/// package's.
fn mark_columns(row: Value<'_>, is_windows: bool, edits: &mut Edits) {
    let Value::Map(Map::Packed(columns)) = row else { return };
    edits.take_keys_for_columns(row);
    for (key, value) in (0..columns.len()).map(|at| columns.entry(at)) {
        let Some(text) = value.text() else { continue };
        if number_in(text).is_some() {
            edits.mark(Some(value), Mark::Number);
        } else if text.len() == KEPT_NAME_BYTES
            && !is_windows
            && may_name_a_process(key)
            && columns.get(b"version").is_none()
            && columns.get(&[key, b"_is_cut"].concat()).is_none()
        {
            edits.mark(Some(value), Mark::MaybeCutName);
        }
    }
}

/// The number that a text with [`Mark::Number`] stands for.
pub fn number_in(text: &[u8]) -> Option<Value<'static>> {
    const MAX_BYTES: usize = 40;
    let starts_so = matches!(text, [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..]);
    let text = str::from_utf8(Some(text).filter(|it| starts_so && it.len() <= MAX_BYTES)?).ok()?;
    // Without a sign, an `e` is likelier to be a hex digit.
    let fraction = || text.contains(['.', '+', '-']).then(|| text.parse().ok())?.map(Value::Double);
    text.parse().map(Value::Int).or_else(|_| text.parse().map(Value::Uint)).ok().or_else(fraction)
}

/// A fact of the user's own may have the same name, and other text.
fn mark_time(time: Option<Value<'_>>, edits: &mut Edits) {
    edits.mark(time.filter(|it| times::whole(*it).is_some()), Mark::Time);
}

/// Marks the packages that have been added to facts that are marked already.
pub fn mark_packages_again(packed: &mut [u8]) {
    let mut edits = Edits::of(packed);
    mark_packages(Value::Map(Map::Packed(PackedMap::new(packed))), &mut edits);
    edits.apply(packed);
}

/// Marks `seen`, among facts whose others are marked already.
pub fn mark_seen(packed: &mut [u8]) {
    let mut edits = Edits::of(packed);
    let facts = Value::Map(Map::Packed(PackedMap::new(packed)));
    let is_windows = member(facts, "os").and_then(|os| text(os, "id")) == Some("windows");
    let seen = member(facts, crate::SEEN).unwrap_or(Value::Null);
    mark_processes(member(seen, "processes"), is_windows, &mut edits);
    for domain in items(member(seen, "domains")) {
        edits.mark(member(domain, "name"), Mark::Domain);
    }
    for entry in items(Some(seen)).flat_map(|it| items(Some(it))) {
        edits.mark(member(entry, "first_seen"), Mark::Time);
        edits.mark(member(entry, "last_seen"), Mark::Time);
    }
    edits.apply(packed);
}

/// Marks what has been put together for one question, among facts whose others are marked already.
pub fn mark_demanded(packed: &mut [u8]) {
    let mut edits = Edits::of(packed);
    let facts = Value::Map(Map::Packed(PackedMap::new(packed)));
    let is_windows = member(facts, "os").and_then(|os| text(os, "id")) == Some("windows");
    mark_processes(member(facts, "processes"), is_windows, &mut edits);
    mark_libraries(facts, &mut edits);
    for package in items(member(facts, SYSTEM_PACKAGES)) {
        let mark = installed_by(text(package, "manager"), text(package, "name"));
        edits.mark(member(package, "version"), mark);
        edits.mark(member(package, "name"), Mark::AnyCase);
    }
    edits.apply(packed);
}

fn mark_libraries(facts: Value<'_>, edits: &mut Edits) {
    for library in items(member(facts, LIBRARIES)) {
        if let Some(ecosystem) = text(library, "ecosystem").and_then(Ecosystem::named) {
            let rules = Rules::of(Scheme::Library(ecosystem));
            edits.mark(member(library, "version"), Mark::Version(rules));
            edits.mark(member(library, "name"), Mark::Library(ecosystem));
        }
    }
}

fn installed_by(manager: Option<&str>, name: Option<&str>) -> Mark {
    let scheme = Scheme::of_manager(manager.unwrap_or_default());
    Mark::Version(Rules { scheme, product: Product::of_package(name.unwrap_or_default()) })
}

/// `Bad.zip` could be a file's name, so only the name of its fact shows that case does not matter.
/// Likewise, a record's `name` shows whose numbering its `version` has.
fn mark_by_names(value: Value<'_>, named: Named, edits: &mut Edits) {
    let Value::Map(Map::Packed(map)) = value else {
        let is_domain = value.text().is_some_and(|text| match named {
            Named::AsDomain => !text.iter().any(|it| matches!(it, b'/' | b'\\')),
            Named::WithDomain => could_be_a_domain(text),
            Named::Otherwise => false,
        });
        // A count, such as `dns_queries`, keeps any mark that it has.
        let is_domain = is_domain && value.text().and_then(number_in).is_none();
        edits.mark(is_domain.then_some(value), Mark::Domain);
        return items(Some(value)).for_each(|it| mark_by_names(it, named, edits));
    };
    if let Some((version, name)) = map.get(b"version").zip(text(value, "name"))
        && let product = Product::of_package(name)
        && product != Product::Other
    {
        edits.mark(Some(version), Mark::Version(Rules { scheme: Scheme::Plain, product }));
    }
    for (key, value) in (0..map.len()).map(|index| map.entry(index)) {
        // A host's own label is compared as it was enrolled.
        let is_label = key == b"host" && map.get(b"store").is_some();
        if !is_label && !WITHOUT_DOMAINS.iter().any(|it| it.as_bytes() == key) {
            let is_plain = PLAIN_WORDS.iter().any(|it| it.as_bytes() == key);
            let above = if is_plain { named } else { Named::Otherwise };
            mark_by_names(value, words_of(key).fold(above, Named::followed_by), edits);
        }
    }
}

fn mark_processes(list: Option<Value<'_>>, is_windows: bool, edits: &mut Edits) {
    for process in items(list) {
        let is_cut = matches!(member(process, "name_is_cut"), Some(Value::Bool(true)));
        mark_process(process, is_windows, is_cut, edits);
        let is_cut = matches!(member(process, "parent_name_is_cut"), Some(Value::Bool(true)));
        mark_name(member(process, "parent_name"), is_windows, is_cut, edits);
        mark_time(member(process, "started_at"), edits);
    }
}

fn mark_packages(facts: Value<'_>, edits: &mut Edits) {
    let maps = VERSIONS.map(|names| names.map(|it| member(facts, it)));
    let usual = text(facts, "package_manager");
    for &all in maps.as_flattened() {
        let Some(Value::Map(Map::Packed(all))) = all else { continue };
        for (name, versions) in (0..all.len()).map(|index| all.entry(index)) {
            let mark = installed_by(usual, str::from_utf8(name).ok());
            items(Some(versions)).chain([versions]).for_each(|it| edits.mark(Some(it), mark));
        }
    }
    for package in items(member(facts, "other_packages")) {
        let of = |all: Option<_>| member(all?, text(package, "name")?);
        let wanted = text(package, "version").map(str::as_bytes);
        for [oldest, newer] in maps {
            let version =
                of(oldest).into_iter().chain(items(of(newer))).find(|it| it.text() == wanted);
            edits.mark(version, installed_by(text(package, "manager"), text(package, "name")));
        }
    }
    maps.into_iter().flatten().for_each(|map| edits.ignore_case_of_keys(map));
}

fn mark_process(process: Value<'_>, is_windows: bool, is_cut: bool, edits: &mut Edits) {
    mark_name(member(process, "name"), is_windows, is_cut, edits);
    for key in ["command", "cmdline"].into_iter().filter(|_| is_windows) {
        edits.mark(member(process, key), Mark::AnyCase);
    }
}

fn mark_name(name: Option<Value<'_>>, is_windows: bool, is_cut: bool, edits: &mut Edits) {
    if is_windows {
        edits.mark(name, Mark::Program);
    } else if is_cut {
        edits.mark(name, Mark::CutName);
    } else if name.and_then(Value::text).is_some_and(|it| it.len() > KEPT_NAME_BYTES) {
        edits.mark(name, Mark::LongName);
    }
}

pub fn member<'a>(map: Value<'a>, key: &str) -> Option<Value<'a>> {
    let Value::Map(Map::Packed(map)) = map else { return None };
    map.get(key.as_bytes())
}

pub fn text<'a>(map: Value<'a>, key: &str) -> Option<&'a str> {
    str::from_utf8(member(map, key)?.text()?).ok()
}

/// A list's items, or a map's values.
pub fn items(all: Option<Value<'_>>) -> impl Iterator<Item = Value<'_>> {
    let (list, map) = match all {
        Some(Value::List(list)) => (list, Map::Built(&[])),
        Some(Value::Map(map)) => (List::Built(&[]), map),
        _ => (List::Built(&[]), Map::Built(&[])),
    };
    list.items().chain((0..map.keys().len()).map(move |index| map.value(index)))
}
