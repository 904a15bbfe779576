//! The orders that package managers give to one part of a version.

use std::cmp::Ordering;

use rpm_version::Evr;

use crate::Ecosystem;

/// Whose rules order a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scheme {
    Dpkg,
    Rpm,
    Apk,
    /// A running kernel's release, which ends in its flavour or architecture.
    Kernel,
    /// No manager's: dpkg's order, in which `2.0` equals `2` and comes after `2.0rc1`.
    Plain,
    Library(Ecosystem),
}

/// apk's suffixes in its order, each with a text that dpkg sorts in the same place.
const APK_SUFFIXES: [(&str, &str); 9] = [
    ("alpha", "~a"),
    ("beta", "~b"),
    ("pre", "~c"),
    ("rc", "~d"),
    ("cvs", "A"),
    ("svn", "B"),
    ("git", "C"),
    ("hg", "D"),
    ("p", "E"),
];

impl Scheme {
    /// The order of a manager, by its name in the fact `package_manager`.
    pub fn of_manager(name: &str) -> Self {
        match name {
            "dpkg" | "opkg" => Self::Dpkg,
            "rpm" => Self::Rpm,
            "apk" => Self::Apk,
            _ => Self::Plain,
        }
    }

    /// The manager that a revision gives away, as `-513.el8` and `-r5` do.
    pub(super) fn shown_by(version: &str) -> Option<Self> {
        let revision = version.rsplit_once('-')?.1;
        let is_tagged = |text: &str, tag: &str| {
            text.strip_prefix(tag).is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()))
        };
        let is_rpm_tag = |part| ["el", "fc", "amzn"].iter().any(|tag| is_tagged(part, tag));
        let rpm = revision.split(['.', '+']).skip(1).any(is_rpm_tag).then_some(Self::Rpm);
        rpm.or(is_tagged(revision, "r").then_some(Self::Apk))
    }

    /// Orders two upstream versions, or two revisions.
    pub(super) fn compare(self, left: &str, right: &str) -> Ordering {
        match self {
            Self::Dpkg | Self::Plain | Self::Library(_) => as_dpkg_does(left, right),
            Self::Rpm | Self::Kernel => Evr::new("", left, "").cmp(&Evr::new("", right, "")),
            Self::Apk => as_dpkg_does(&apk_for_dpkg(left), &apk_for_dpkg(right)),
        }
    }
}

fn as_dpkg_does(left: &str, right: &str) -> Ordering {
    // The library takes whole versions, and would split a part again.
    if left.bytes().chain(right.bytes()).any(|it| matches!(it, b'-' | b':')) {
        return deb_version::compare_versions(&format!("0:{left}-0"), &format!("0:{right}-0"));
    }
    deb_version::compare_versions(left, right)
}

/// A text that dpkg sorts where apk sorts `version`.
fn apk_for_dpkg(version: &str) -> String {
    let mut pieces = version.split('_');
    let mut sortable = String::new();
    for (index, number) in pieces.next().unwrap_or_default().split('.').enumerate() {
        sortable.extend((index > 0).then_some('.'));
        // After a dot, apk compares a number that starts with 0 digit by digit.
        let is_fraction = index > 0 && number.starts_with('0');
        for (place, letter) in number.chars().enumerate() {
            sortable.extend((is_fraction && place > 0 && letter.is_ascii_digit()).then_some('='));
            sortable.push(letter);
        }
    }
    for suffix in pieces {
        let known = APK_SUFFIXES.iter().find(|it| suffix.starts_with(it.0));
        let (word, place) = known.unwrap_or(&("", "F"));
        sortable.extend([place, &suffix[word.len()..]]);
    }
    sortable
}
