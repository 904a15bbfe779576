//! Whether a library on a host is the one that a question or a list names.
//!
//! Its files often give only part of its name. So the scanner adds clues, which follow the name
//! wherever a question takes it, and which are no part of its text.

use crate::error::{Failure, Outcome};
use crate::marks::Mark;
use crate::meter::Meter;
use crate::pattern::Pattern;
use crate::texts::{Place, SCANNED_BYTES_PER_STEP};
use crate::value::Value;
use crate::{Ecosystem, ecosystem};

/// Parts a library's name from its clues, which spaces part from each other.
pub const BEFORE_CLUES: char = '\0';
/// OSV's names for Go's standard library and for its commands. Both have the version of Go.
pub const GO_LIBRARY: &str = "stdlib";
pub const GO_COMMANDS: &str = "toolchain";
/// The folders of Go's standard library that have packages within them.
const GO_FOLDERS: &str = "archive compress container crypto database debug encoding go hash html \
    image index internal io log math mime net os path regexp runtime sync testing text time unicode";
/// These begin many groups, and say nothing of whose they are.
const COMMON_WORDS: [&str; 5] = ["com", "org", "io", "net", "github"];
/// Packagers join a group and an artifact with one of these.
const JOINTS: [char; 3] = ['.', '_', '-'];

const NO_GROUP: Failure<'static> =
    Failure::Incomplete(b"it has a jar that may be the one meant, and does not show its group");
const MAY_BE_A_PACKAGE: Failure<'static> = Failure::Incomplete(
    b"it has a Go module that may hold a package of that name; name the module",
);

#[derive(Clone, Copy)]
pub struct LibraryName<'a> {
    pub ecosystem: Ecosystem,
    whole: &'a str,
    text: &'a str,
    /// | Maven, with no group | The packages of its classes, and the names in its manifest |
    /// |---|---|
    /// | Go | The program's other modules that lie within this one |
    /// | PyPI | The name as its makers spell it |
    clues: Option<&'a str>,
}

impl<'a> LibraryName<'a> {
    pub fn new(ecosystem: Ecosystem, whole: &'a str) -> Self {
        let parts = whole.split_once(BEFORE_CLUES);
        Self { ecosystem, whole, text: parts.map_or(whole, |it| it.0), clues: parts.map(|it| it.1) }
    }

    pub fn of(value: Value<'a>) -> Option<Self> {
        let Value::Marked(whole, Mark::Library(ecosystem)) = value else { return None };
        Some(Self::new(ecosystem, str::from_utf8(whole).ok()?))
    }

    /// With its clues.
    pub fn whole(self) -> &'a str {
        self.whole
    }

    /// It fails if the library's files do not settle that.
    pub fn is(self, asked: &str) -> Outcome<'static, bool> {
        match self.ecosystem {
            _ if self.ecosystem.is_same(self.text, asked) && !self.lacks_group() => Ok(true),
            Ecosystem::Maven if self.lacks_group() => self.is_jar(asked),
            Ecosystem::Go if self.may_hold_package(asked) => Err(MAY_BE_A_PACKAGE),
            _ => Ok(false),
        }
    }

    /// What the artifact may be, if the name is a group and an artifact that were joined.
    pub fn endings(self) -> impl Iterator<Item = &'a str> {
        let joined = if self.lacks_group() { self.text } else { "" };
        joined.match_indices(JOINTS).map(move |it| &joined[it.0 + 1..])
    }

    /// The paths under which a Go module's packages are.
    pub fn folders(self) -> impl Iterator<Item = &'a str> {
        let folders = match (self.ecosystem, self.text) {
            (Ecosystem::Go, GO_LIBRARY) => GO_FOLDERS,
            (Ecosystem::Go, GO_COMMANDS) => "cmd",
            (Ecosystem::Go, module) => module,
            _ => "",
        };
        folders.split_ascii_whitespace()
    }

    /// Whether another spelling of the name has `part` at this place.
    pub fn has(self, part: &str, place: Place, meter: &Meter) -> Outcome<'static, bool> {
        if self.ecosystem == Ecosystem::PyPI {
            meter.spend(16 + part.len())?;
            return Ok(is_at(self.text, &ecosystem::folded(part), place));
        }
        if self.ecosystem != Ecosystem::Maven {
            return Ok(false);
        }
        self.pay(part, meter)?;
        let artifacts = || self.spellings().chain([self.text]);
        let may_depend_on_group = match part.split_once(':') {
            None if artifacts().any(|it| is_at(it, part, place)) => return Ok(true),
            _ if !self.lacks_group() => false,
            None => {
                (place == Place::Anywhere || place == Place::Start && part.contains('.'))
                    && self.hints_at(part)
            }
            Some((group, start)) => {
                let place = if place == Place::End { Place::Whole } else { Place::Start };
                let mut artifacts = self.endings().chain([self.text]);
                if group.is_empty() && is_at(self.text, start, place) {
                    return Ok(true);
                }
                artifacts.any(|it| is_at(it, start, place)) && self.hints_at(group)
            }
        };
        if may_depend_on_group { Err(NO_GROUP) } else { Ok(false) }
    }

    /// Whether any spelling of the name matches.
    pub fn matches(self, pattern: &Pattern, meter: &Meter) -> Outcome<'static, bool> {
        let any = |all: &mut dyn Iterator<Item = String>| {
            let mut found = all.map(|it| pattern.is_match(it.as_bytes(), meter));
            found.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))
        };
        if any(&mut [self.text].into_iter().chain(self.spellings()).map(String::from))? {
            return Ok(true);
        }
        if !self.lacks_group() {
            return Ok(false);
        }
        // A group is most often the start of a package's name.
        let clues = self.clues.unwrap_or_default().split(' ').chain([self.text]);
        let starts =
            clues.flat_map(|clue| clue.match_indices('.').map(|it| &clue[..it.0]).chain([clue]));
        let mut guesses = starts.flat_map(|group| {
            self.spellings().chain([self.text]).map(move |artifact| format!("{group}:{artifact}"))
        });
        if any(&mut guesses)? { Err(NO_GROUP) } else { Ok(false) }
    }

    fn pay(self, part: &str, meter: &Meter) -> Outcome<'static, ()> {
        let bytes = self.text.len() + part.len() + self.clues.map_or(0, str::len);
        meter.spend(4 + bytes / SCANNED_BYTES_PER_STEP)
    }

    fn lacks_group(self) -> bool {
        self.ecosystem == Ecosystem::Maven && !self.text.contains(':')
    }

    /// Those besides its text.
    fn spellings(self) -> impl Iterator<Item = &'a str> {
        let other = match self.ecosystem {
            Ecosystem::Maven => self.text.split_once(':').map(|it| it.1),
            Ecosystem::PyPI => self.clues,
            Ecosystem::Npm | Ecosystem::Go => None,
        };
        let is_an_artifact = move |it: &&str| self.before(it).is_some_and(is_surely_a_group);
        other.into_iter().chain(self.endings().filter(is_an_artifact))
    }

    /// What comes before `artifact` in the name, with the joint.
    fn before(self, artifact: &str) -> Option<&'a str> {
        let (start, end) =
            self.text.split_at_checked(self.text.len().checked_sub(artifact.len())?)?;
        (end.eq_ignore_ascii_case(artifact) && (start.is_empty() || start.ends_with(JOINTS)))
            .then_some(start)
    }

    fn is_jar(self, asked: &str) -> Outcome<'static, bool> {
        let (group, artifact) =
            asked.split_once(':').map_or((None, asked), |it| (Some(it.0), it.1));
        let Some(start) = self.before(artifact) else { return Ok(false) };
        match group {
            None if start.is_empty() || is_surely_a_group(start) => Ok(true),
            Some(group)
                if is_at(
                    &ecosystem::folded(&format!("{group}.")),
                    &ecosystem::folded(start),
                    Place::Start,
                ) =>
            {
                self.shows(group).then_some(true).ok_or(NO_GROUP)
            }
            _ if start.contains(['.', '_']) => Err(NO_GROUP),
            _ => Ok(false),
        }
    }

    /// Whether the jar has every word of this group. A name that came with no clues, as from an
    /// inventory, is taken at its word.
    fn shows(self, group: &str) -> bool {
        let Some(clues) = self.clues else { return true };
        let own = || words(clues).chain(words(self.text)).chain(COMMON_WORDS);
        // As `spring` shows `springframework`.
        let place = |own: &str| if own.len() > 4 { Place::Start } else { Place::Whole };
        words(group).all(|word| own().any(|it| is_at(word, it, place(it))))
    }

    /// Whether the last name in this part of a group is anywhere in the jar.
    fn hints_at(self, part: &str) -> bool {
        let Some(last) = part.rsplit('.').find(|it| !it.is_empty()) else { return false };
        let is_in = |text| is_at(text, last, Place::Anywhere);
        self.clues.map_or(part.contains('.'), is_in) || part.contains('.') && is_in(self.text)
    }

    fn may_hold_package(self, asked: &str) -> bool {
        let is_in_another = || {
            let mut others = self.clues.unwrap_or_default().split_ascii_whitespace();
            others.any(|it| it.eq_ignore_ascii_case(asked) || within(it, asked).is_some())
        };
        // Each major version from the second on is a module of its own.
        let is_a_major = |it: &str| {
            it.strip_prefix('v').is_some_and(|it| it.parse::<u8>().is_ok_and(|it| it > 1))
        };
        let rest = self.folders().find_map(|it| within(it, asked));
        rest.is_some_and(|it| !it.split('/').next().is_some_and(is_a_major) && !is_in_another())
    }
}

/// Whether a question for the Maven name `asked` finds a jar that is called `own`, whatever its clues.
pub fn is_surely_named(own: &str, asked: &str) -> bool {
    matches!(LibraryName::new(Ecosystem::Maven, own).is(asked), Ok(true))
}

/// The rest of a `path` that lies under `folder`.
fn within<'a>(folder: &str, path: &'a str) -> Option<&'a str> {
    let (start, rest) = path.split_at_checked(folder.len())?;
    rest.strip_prefix('/').filter(|_| start.eq_ignore_ascii_case(folder))
}

/// As `org.example.` and `org.example_` are, where `jakarta.` and `jakarta.xml-` may begin an artifact.
fn is_surely_a_group(start: &str) -> bool {
    start.strip_suffix(['.', '_']).is_some_and(|it| it.contains('.'))
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty())
}

fn is_at(text: &str, part: &str, place: Place) -> bool {
    let (text, part) = (text.as_bytes(), part.as_bytes());
    let Some(last) = text.len().checked_sub(part.len()) else { return false };
    let mut starts = match place {
        Place::Whole => last..1,
        Place::Start => 0..1,
        Place::End => last..last + 1,
        Place::Anywhere => 0..last + 1,
    };
    starts.any(|at| text[at..][..part.len()].eq_ignore_ascii_case(part))
}
