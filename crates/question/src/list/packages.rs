//! Lists of packages: which versions of which library, or of which release's package, are meant.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::fmt;
use std::sync::LazyLock;

use super::search::SEARCH_STEPS;
use super::table::Key;
use super::{List, ListKind, MAX_ENTRY_BYTES};
use crate::ecosystem::{COMPARING_STEPS, folded};
use crate::error::{Failure, Outcome};
use crate::kind::Kind;
use crate::marks::{Mark, member, text};
use crate::meter::Meter;
use crate::on_demand::EPOCH;
use crate::source_names::{architectures, before_architecture};
use crate::spelled::Spelled;
use crate::texts::library_names::LibraryName;
use crate::value::Value;
use crate::version::{self, SERIES, UNREADABLE, without_epoch};
use crate::{Ecosystem, LIBRARIES, SYSTEM_PACKAGES, Scheme, compare_versions};

const NO_VERSION: Failure<'static> =
    Failure::Incomplete(b"it has a listed library whose files do not say which version it is");
const NO_RELEASE: Failure<'static> =
    Failure::Incomplete(b"it has a listed package, and its os-release names no release");
const OTHER_RELEASES: Failure<'static> =
    Failure::Incomplete(b"it has a listed package, of which the list says nothing for its release");
const OTHER_FIXES: Failure<'static> = Failure::Incomplete(
    b"it has the listed fixes of its point release, which may not be for all that its release lacks",
);
const NO_EPOCH: Failure<'static> =
    Failure::Incomplete(b"it has packages of a listed source rpm, which do not settle its epoch");
const NOT_SAID: Failure<'static> = Failure::Incomplete(
    b"it has a listed package, of whose release or version an advisory says nothing",
);
/// An entry that ends in `=unknown` fails a host that is within its other bounds.
pub const UNKNOWN_VERSION: &str = "unknown";
/// A snap is no distribution's, whatever its name.
const SNAP: &str = "snap";
/// Reading one entry takes these.
const READING_STEPS: usize = 20;
/// A library that so many entries name is judged once for each version.
const COSTLY_ENTRIES: usize = 8;

/// One entry, such as `npm left-pad >=1.1.0 <1.3.0`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Affected {
    pub origin: Origin,
    pub name: String,
    /// A version is meant if it is within all of them.
    pub bounds: Vec<(Bound, String)>,
}

/// Whose package it is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// `*`, where an advisory does not say.
    Any,
    Library(Ecosystem),
    /// An `os.id`, a colon, and `*` or a release, which covers its point releases.
    System(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bound {
    From,
    UpTo,
    After,
    Before,
    Exactly,
}

impl Bound {
    /// None is the start of a later one.
    const SIGNS: [(Self, &str); 5] = [
        (Self::From, ">="),
        (Self::UpTo, "<="),
        (Self::After, ">"),
        (Self::Before, "<"),
        (Self::Exactly, "="),
    ];

    /// The one that `text` starts with, and the rest of it.
    pub fn starting(text: &str) -> Option<(Self, &str)> {
        Self::SIGNS.into_iter().find_map(|(bound, sign)| Some((bound, text.strip_prefix(sign)?)))
    }

    /// `None` if the two cannot be compared.
    fn holds(self, scheme: Scheme, version: &str, limit: &str) -> Option<bool> {
        // An rpm's advisory may leave its epoch out, where Debian's would mean 0 by that.
        let bare = without_epoch(version.as_bytes()).and_then(|it| str::from_utf8(it).ok());
        let is_left_out = scheme == Scheme::Rpm && without_epoch(limit.as_bytes()).is_none();
        match compare_versions(scheme, bare.filter(|_| is_left_out).unwrap_or(version), limit) {
            None if self == Self::Exactly => Some(version == limit),
            order => order.map(self.test()),
        }
    }

    fn test(self) -> fn(Ordering) -> bool {
        match self {
            Self::From => Ordering::is_ge,
            Self::UpTo => Ordering::is_le,
            Self::After => Ordering::is_gt,
            Self::Before => Ordering::is_lt,
            Self::Exactly => Ordering::is_eq,
        }
    }
}

impl Origin {
    /// Its `os.id`.
    pub fn system(&self) -> Option<&str> {
        if let Self::System(own) = self { own.split(':').next() } else { None }
    }

    /// Whether it speaks of this release, as in `rhel:9.4`.
    pub fn covers(&self, release: &str) -> bool {
        let Self::System(own) = self else { return *self == Self::Any };
        // SUSE's `15` is the one before `15.1`.
        format!("{release}.0.").strip_prefix(own).is_some_and(|it| it.starts_with('.'))
            || own.strip_suffix(":*") == release.split(':').next()
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Any => "*",
            Self::Library(ecosystem) => ecosystem.name(),
            Self::System(release) => release,
        })
    }
}

impl fmt::Display for Affected {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} {}", self.origin, self.name)?;
        let sign = |bound: Bound| Bound::SIGNS[bound as usize].1;
        self.bounds
            .iter()
            .try_for_each(|(bound, version)| write!(out, " {}{version}", sign(*bound)))
    }
}

impl Affected {
    /// As it is displayed, or as `NAME@VERSION` of any origin. Lists that earlier releases published may
    /// have names that [no package can](Origin::could_name).
    pub fn parse(entry: &str) -> Option<Self> {
        let is_plain = entry.bytes().all(|it| it == b' ' || it.is_ascii_graphic());
        let mut words =
            (is_plain && entry.len() <= MAX_ENTRY_BYTES).then(|| entry.split_whitespace())?;
        let (first, name) = (words.next()?, words.next());
        let Some(name) = name else {
            let (name, version) = first.rsplit_once('@').filter(|it| !it.0.is_empty())?;
            return Self::parse(&format!("* {name} ={version}"));
        };
        let origin = match Ecosystem::named(first) {
            Some(ecosystem) => Origin::Library(ecosystem),
            None if first == "*" => Origin::Any,
            None => Origin::System(Some(first.to_ascii_lowercase()).filter(|it| it.contains(':'))?),
        };
        let bound = |word| {
            let (bound, version) = Bound::starting(word)?;
            let is_one = version.starts_with(char::is_alphanumeric)
                && !version.contains(['*', ',', '|', '<', '>', '=']);
            is_one.then(|| (bound, version.to_owned()))
        };
        let name = (!name.contains(['<', '>', '=', '*'])).then(|| origin.usual(name))?;
        Some(Self { origin, name, bounds: words.map(bound).collect::<Option<_>>()? })
    }

    /// Whether a whole version in this order is meant. `None` if it cannot be told.
    pub fn holds(&self, scheme: Scheme, version: &str) -> Option<bool> {
        let within = |(bound, limit): &(Bound, String)| bound.holds(scheme, version, limit);
        every(self.bounds.iter().map(|it| within(it).ok_or(()))).ok()
    }

    pub(super) fn key(&self) -> Key {
        format!("{}{self}", start_of_key(&self.name)).into_bytes().into()
    }

    /// A flaw is in a package for whichever architecture an advisory names.
    fn is_system_package(&self, name: &str) -> bool {
        let bare = before_architecture(&self.name);
        [Some(&*self.name), bare].into_iter().flatten().any(|it| it.eq_ignore_ascii_case(name))
    }

    /// For a source rpm whose own epoch, if it shows one, was guessed.
    fn has_version_in_any_epoch(
        &self,
        version: Option<Value<'_>>,
        meter: &Meter,
    ) -> Outcome<'static, bool> {
        let bare = |it: &str| it.split_once(':').map_or(it, |it| it.1).to_owned();
        let bounds = self.bounds.iter().map(|(bound, limit)| (*bound, bare(limit))).collect();
        let holds = Self { bounds, ..self.clone() }.has_version(version, meter)?;
        let has_guess = version.and_then(Value::text).and_then(without_epoch).is_some();
        if has_guess && self.has_version(version, meter)? != holds {
            Err(NO_EPOCH)
        } else {
            Ok(holds)
        }
    }

    fn has_version(&self, version: Option<Value<'_>>, meter: &Meter) -> Outcome<'static, bool> {
        if let Some(all) =
            version.and_then(version::readings_in).filter(|_| !self.bounds.is_empty())
        {
            return version::in_each_reading(all, &|it| self.has_version(Some(it), meter));
        }
        let Some(value @ Value::Marked(text, Mark::Version(rules))) = version else {
            return if self.bounds.is_empty() { Ok(true) } else { Err(NO_VERSION) };
        };
        meter.spend_on_list((COMPARING_STEPS + text.len()) * self.bounds.len())?;
        let text = str::from_utf8(text).unwrap_or_default();
        let has_revisions =
            self.bounds.iter().all(|it| it.1.contains('-') || it.1 == UNKNOWN_VERSION);
        every(self.bounds.iter().map(|(bound, limit)| {
            if limit == UNKNOWN_VERSION {
                return Err(NOT_SAID);
            }
            let is_whole = match (rules.scheme, &self.origin) {
                (Scheme::Library(_), _) => !version::may_be_a_series(limit, text),
                (_, origin) => origin.system().is_some() && has_revisions,
            };
            if is_whole {
                return bound.holds(rules.scheme, text, limit).ok_or(UNREADABLE);
            }
            // It may be upstream's version, or a whole series, and is read as in a question.
            let limit = Spelled::new(limit);
            version::are(bound.test(), value, Value::Spelled(&limit), meter).map_err(
                |it| match it {
                    Failure::OverBudget => Failure::OverBudget,
                    Failure::Incomplete(_) => SERIES,
                    _ => UNREADABLE,
                },
            )
        }))
    }
}

/// False if any is, and otherwise the first failure.
fn every<E>(tests: impl Iterator<Item = Result<bool, E>>) -> Result<bool, E> {
    let mut all = Ok(true);
    for test in tests {
        match test {
            Ok(false) => return Ok(false),
            test => all = all.and(test),
        }
    }
    all
}

/// The same for all names that may be equal, so it has no group and no architecture.
fn start_of_key(name: &str) -> String {
    static ENDINGS: LazyLock<Vec<String>> = LazyLock::new(|| architectures().map(folded).collect());
    // Maven's artifacts follow a colon too, and may be any word.
    let is_word = |it: &str| ["all", "any", "native", "src"].contains(&it);
    let folded = folded(name);
    let mut start = folded.as_str();
    while let Some(bare) = ENDINGS.iter().find_map(|ending| {
        let rest = start.strip_suffix(ending.as_str())?;
        rest.strip_suffix('-').or(rest.strip_suffix(':').filter(|_| !is_word(ending)))
    }) {
        start = bare;
    }
    format!("{}\0", start.rsplit(':').next().unwrap_or_default())
}

impl List<'_> {
    /// The facts in which its packages can be. A list of another kind has none.
    pub fn looked_for_in(self) -> Vec<&'static str> {
        let entries = self.entries().take_while(|_| self.kind == ListKind::Packages);
        let origins =
            BTreeSet::from_iter(entries.filter_map(|it| Some(Affected::parse(&it)?.origin)));
        let libraries = origins.iter().any(|it| !matches!(it, Origin::System(_)));
        let system = origins.iter().any(|it| !matches!(it, Origin::Library(_)));
        [libraries.then_some(LIBRARIES), system.then_some(SYSTEM_PACKAGES)]
            .into_iter()
            .flatten()
            .collect()
    }

    /// For an item of `libraries` or `system_packages`. The key that it gives is of that item, with
    /// its version and path, since those are what a responder needs of a hit.
    pub(super) fn find_package(
        &self,
        package: Value<'_>,
        meter: &Meter,
    ) -> Outcome<'static, Option<Key>> {
        let Some((ecosystem, name)) = text(package, "ecosystem").zip(text(package, "name")) else {
            return Err(Failure::WrongType("in", Kind::Map, Some(Kind::List)));
        };
        let library = member(package, "name").and_then(LibraryName::of);
        let version = member(package, "version");
        let identity = || {
            let words = [ecosystem, library?.whole(), text(package, "version")?];
            Some((std::ptr::from_ref(self).addr(), words.join("\n").into_bytes()))
        };
        let is_cleared =
            |all: &BTreeSet<_>| !all.is_empty() && identity().is_some_and(|it| all.contains(&it));
        if is_cleared(&meter.cleared.borrow()) {
            return meter.spend_on_list(SEARCH_STEPS).map(|()| None);
        }
        let mut entries = self.named_like(name, library, meter)?;
        let is_costly = entries.len() >= COSTLY_ENTRIES;
        let is_named = |it: &Affected| match library {
            Some(library) => library.is(&it.name),
            None => Ok(it.is_system_package(name)),
        };
        entries.retain(|it| !matches!(is_named(it), Ok(false)));
        let silence =
            if library.is_none() { self.silence(ecosystem, name, &entries, meter)? } else { None };
        entries.retain(|it| match library {
            Some(library) => [Origin::Any, Origin::Library(library.ecosystem)].contains(&it.origin),
            None => it.origin.covers(ecosystem),
        });
        // A point release with long support has fixes of its own, which are numbered lower. But a list does
        // not say which of its entries are about one flaw, so those do not clear a host of the others.
        let closeness = |it: &Affected| {
            if let Origin::System(own) = &it.origin {
                own.matches('.').count() + usize::from(!own.ends_with('*'))
            } else {
                0
            }
        };
        let closest = entries.iter().map(closeness).max().unwrap_or(0);
        let (own, broader): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|it| [0, closest].contains(&closeness(it)));
        let has_version = match member(package, EPOCH) {
            Some(_) => Affected::has_version_in_any_epoch,
            None => Affected::has_version,
        };
        let is_meant = |it| every([has_version(it, version, meter), is_named(it)].into_iter());
        let is_clear_of =
            |entries| every(<[Affected]>::iter(entries).map(|it| is_meant(it).map(|it| !it)));
        if is_clear_of(&own)? {
            is_clear_of(&broader)?.then_some(()).ok_or(OTHER_FIXES)?;
            meter.cleared.borrow_mut().extend(is_costly.then(identity).flatten());
            return silence.map_or(Ok(None), Err);
        }
        let words = ["name", "version", "path"].into_iter().filter_map(|it| text(package, it));
        // That is the host itself.
        let words = words.filter(|it| *it != "/");
        Ok(Some(Vec::from_iter(words).join(" ").into_bytes().into()))
    }

    /// Why the `entries` that name a system package do not clear it, if none is for its release. An
    /// advisory leaves out the releases that were never affected, but also those that it no longer
    /// supports, and other vendors'.
    fn silence(
        &self,
        release: &str,
        name: &str,
        entries: &[Affected],
        meter: &Meter,
    ) -> Outcome<'static, Option<Failure<'static>>> {
        let system = release.split(':').next().unwrap_or_default();
        let is_of_its_system = entries.iter().any(|it| it.origin.system() == Some(system));
        let has_other = |it: &Affected| it.origin.system().is_some() && !it.origin.covers(release);
        if release == SNAP || !entries.iter().any(has_other) {
            return Ok(None);
        } else if release == system
            && entries.iter().any(|it| has_other(it) && it.origin.system() == Some(system))
        {
            return Ok(Some(NO_RELEASE));
        } else if entries.iter().any(|it| it.origin.covers(release)) {
            return Ok(None);
        }
        // Where one vendor names `openssh-server`, its own may name only the source, `openssh`.
        for (end, _) in name.match_indices('-').filter(|_| !is_of_its_system) {
            let is_its_own = |it: &Affected| {
                it.origin.system().is_some()
                    && it.origin.covers(release)
                    && it.is_system_package(&name[..end])
            };
            if self.named_like(&name[..end], None, meter)?.iter().any(is_its_own) {
                return Ok(None);
            }
        }
        Ok(Some(OTHER_RELEASES))
    }

    /// An entry of this name, whatever its origin and versions.
    pub(super) fn find_name(
        &self,
        name: &str,
        library: Option<LibraryName<'_>>,
        meter: &Meter,
    ) -> Outcome<'static, Option<Key>> {
        let mut outcome = Ok(None);
        for entry in self.named_like(name, library, meter)? {
            let is_as = |ecosystem| {
                let own = library.filter(|it| it.ecosystem == ecosystem);
                own.map_or(Ok(ecosystem.is_same(name, &entry.name)), |it| it.is(&entry.name))
            };
            let is_same = match entry.origin {
                Origin::Library(ecosystem) => is_as(ecosystem),
                Origin::System(_) => Ok(entry.is_system_package(name)),
                Origin::Any if entry.is_system_package(name) => Ok(true),
                Origin::Any => every(Ecosystem::ALL.into_iter().map(|it| is_as(it).map(|it| !it)))
                    .map(|it| !it),
            };
            match is_same {
                Ok(true) => return Ok(Some(entry.key())),
                Ok(false) => {}
                Err(doubt) => outcome = Err(doubt),
            }
        }
        outcome
    }

    /// False if no entry can be about a package of this `ecosystem`, whatever its name.
    pub(crate) fn may_have_package_of(
        &self,
        ecosystem: &str,
        meter: &Meter,
    ) -> Outcome<'static, bool> {
        let library = Ecosystem::named(ecosystem);
        let may_be = |it: Affected| match (library, &it.origin) {
            (Some(library), Origin::Any) => library.could_name(&it.name),
            (Some(library), origin) => *origin == Origin::Library(library),
            // An entry for another release would leave its package in doubt.
            (None, origin) => !matches!(origin, Origin::Library(_)),
        };
        for entry in self.entries() {
            meter.spend_on_list(READING_STEPS)?;
            if self.kind != ListKind::Packages || Affected::parse(&entry).is_none_or(may_be) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn named_like(
        &self,
        name: &str,
        library: Option<LibraryName<'_>>,
        meter: &Meter,
    ) -> Outcome<'static, Vec<Affected>> {
        let artifacts = library.into_iter().flat_map(LibraryName::endings);
        let folders = library.into_iter().flat_map(LibraryName::folders);
        let starts = [name].into_iter().chain(artifacts).map(start_of_key);
        let mut found = Vec::new();
        for start in starts.chain(folders.map(|it| folded(it) + "/")) {
            meter.spend_on_list(SEARCH_STEPS + start.len())?;
            for key in self.searched.starting_with(start.as_bytes()) {
                meter.spend_on_list(READING_STEPS + key.len() / 4)?;
                found.push(Affected::parse(&self.entry(&key)).ok_or(UNREADABLE)?);
            }
        }
        Ok(found)
    }
}
