//! Products whose advisories number them otherwise than their packages do.
//!
//! The two texts alone do not say enough: `7.1.1-36` may be a revision of 7.1.1, and sudo's
//! `1.9.5p1` really is newer than `1.9.5`. So a package's name says which product it is.

use std::cmp::Ordering;

use super::kernel::Build;
use super::numbers::{Numbers, numbers};
use super::{Origin, Rules, Scheme, without_epoch};
use crate::error::{Failure, Outcome};

const VENDORS_NUMBER: Failure<'static> = Failure::Incomplete(
    b"its Java's vendor numbers it otherwise; ask with the version from that vendor's advisory",
);

const POINT_RELEASE: Failure<'static> =
    Failure::Incomplete(b"its os-release names no point release; ask about the whole release");

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Product {
    Other,
    /// `7.1.1-36` is packaged as `7.1.1.36`.
    ImageMagick,
    /// An OpenBSD program, whose `9.7` is `9.7p1` on other systems.
    Portable,
    /// `8u392` is also `1.8.0_392`, `8.0.392` and `8.392`, and a build may follow any version.
    Java,
    /// Oracle's Java up to 8 on Windows, whose `8u91` is `8.0.910`.
    JavaInTenths,
    /// Azul's or IBM's Java, which may have its vendor's number: 17.0.9 is `17.46.19`.
    VendorsJava,
    /// Docker's own packages, whose `20.10.24~3` and `18.06.1~ce~3` are releases.
    Docker,
    /// An operating system, whose release `9` covers `9.4`.
    System,
    /// A running kernel.
    Linux(Build),
}

impl Product {
    const NAMED: [Self; 8] = [
        Self::Other,
        Self::ImageMagick,
        Self::Portable,
        Self::Docker,
        Self::Java,
        Self::JavaInTenths,
        Self::VendorsJava,
        Self::System,
    ];

    pub fn of_package(name: &str) -> Self {
        let name = name.to_ascii_lowercase();
        let starts = |starts: &[&str]| starts.iter().any(|it| name.starts_with(it));
        let mut words = name.split(|it: char| !it.is_ascii_alphabetic());
        if starts(&["imagemagick", "libmagick", "libimage-magick", "perlmagick"]) {
            Self::ImageMagick
        } else if name == "ssh" || starts(&["openssh", "opensmtpd", "openntpd", "openbgpd"]) {
            Self::Portable
        } else if starts(&["docker-ce"]) {
            Self::Docker
        } else if words.clone().any(|it| it == "zulu" || it == "ibm" && name.contains("java")) {
            Self::VendorsJava
        } else if starts(&["java ", "java("]) && name.contains(" update ") {
            Self::JavaInTenths
        } else if starts(&["java(tm) se"])
            || words.any(|it| matches!(it, "openjdk" | "jdk" | "jre" | "corretto"))
                // Debian's `default-jre` has a number of its own, such as `1.17-74`.
                && !starts(&["default-"])
        {
            Self::Java
        } else {
            Self::Other
        }
    }

    pub fn of_kernel(upstream: &str, revision: &str) -> Self {
        Build::of(upstream, revision).map_or(Self::Other, Self::Linux)
    }

    pub fn to_bits(self) -> u16 {
        let place = Self::NAMED.iter().take_while(|it| **it != self).count() as u16;
        if let Self::Linux(Build(bits)) = self { place + bits } else { place }
    }

    pub fn from_bits(bits: u16) -> Self {
        let named = Self::NAMED.get(usize::from(bits)).copied();
        named.unwrap_or_else(|| Self::Linux(Build(bits - Self::NAMED.len() as u16)))
    }
}

/// How an installed version orders against `asked`, if that is numbered as the product's own
/// advisories are. `None` leaves it to the package's manager.
pub fn order(
    (installed, origin): (&str, Origin),
    asked: (&str, Origin),
) -> Option<Outcome<'static, Ordering>> {
    let (product, asked) = match (origin, asked) {
        (Origin::Installed(rules), (asked, Origin::Question | Origin::Fact)) => {
            (rules.product, asked)
        }
        (Origin::Fact, (asked, Origin::Question)) => (Product::Other, asked),
        _ => return None,
    };
    let installed = without_epoch(installed.as_bytes())
        .map_or(installed, |rest| &installed[installed.len() - rest.len()..]);
    let order = match product {
        _ if installed.contains("really") => None,
        Product::Other => by_date(installed, asked),
        Product::ImageMagick => {
            let (ours, (theirs, rest)) = (numbers(installed, ".").0, numbers(asked, ".-"));
            (rest.is_empty() && (3..=ours.len()).contains(&theirs.len()))
                .then(|| as_far_as_given(&ours, &theirs))
        }
        Product::Portable => {
            let (ours, suffix) = numbers(installed, ".");
            let is_portable = (suffix.trim_start_matches('_').strip_prefix('p'))
                .is_some_and(|it| it.starts_with(|it: char| it.is_ascii_digit()));
            (is_portable && numbers(asked, ".") == (ours, "")).then_some(Ordering::Equal)
        }
        Product::Java | Product::JavaInTenths => by_java_release(installed, asked, product),
        Product::VendorsJava => match [installed, asked].map(java_update) {
            [Some(ours), Some(theirs)] if ours.0 == theirs.0 && ours.1 != theirs.1 => {
                return Some(Err(VENDORS_NUMBER));
            }
            _ => by_java_release(installed, asked, product),
        },
        Product::Docker => {
            let (ours, suffix) = numbers(installed, ".");
            let is_release = ["~3-", "~ce-", "~ce~3-"].iter().any(|it| suffix.starts_with(it));
            (is_release && numbers(asked, ".") == (ours, "")).then_some(Ordering::Equal)
        }
        Product::System => match (numbers(installed, "."), numbers(asked, ".")) {
            ((ours, _), (theirs, "")) if ours.len() > theirs.len() && ours.starts_with(&theirs) => {
                Some(Ordering::Equal)
            }
            ((ours, ""), (theirs, "" | ".x" | ".X" | ".*"))
                if theirs.strip_prefix(&ours[..]).is_some_and(|it| it.iter().any(|it| *it > 0)) =>
            {
                return Some(Err(POINT_RELEASE));
            }
            _ => by_date(installed, asked),
        },
        Product::Linux(build) => return build.order(installed, asked),
    };
    order.map(Ok)
}

/// How a version that names no product would order under each numbering that its shape could be of.
pub fn readings(ours: &str, asked: &str) -> impl Iterator<Item = Ordering> {
    let has_joint = |joints| move |it: &&str| numbers(it, joints).1 != numbers(it, ".").1;
    let shapes = [
        (Product::Java, [ours, asked].iter().any(has_joint("._u"))),
        (Product::ImageMagick, has_joint(".-")(&asked) && !ours.contains('-')),
        (Product::Portable, true),
    ];
    shapes.into_iter().filter(|it| it.1).filter_map(move |(product, _)| {
        let rules = Rules { scheme: Scheme::Plain, product };
        order((ours, Origin::Installed(rules)), (asked, Origin::Question))?.ok()
    })
}

fn by_java_release(installed: &str, asked: &str, product: Product) -> Option<Ordering> {
    let ((mut ours, our_rest), (mut theirs, their_rest)) = (java(installed), java(asked));
    // `8.0.3910` is copied from such a host, and is already in tenths.
    let is_in_tenths =
        asked.get(1..4) == Some(".0.") && theirs.get(2).is_some_and(|it| it % 10 == 0);
    if let (Product::JavaInTenths, false, Some(update)) = (product, is_in_tenths, ours.get_mut(2)) {
        *update /= 10;
    }
    if matches!(their_rest, ".x" | ".X" | ".*") {
        return Some(as_far_as_given(&ours, &theirs));
    }
    let build = |rest: &str| {
        let (build, rest) = numbers(rest.strip_prefix('+').or(rest.strip_prefix("-b"))?, "");
        Some((*build.first()?, matches!(rest, "" | "-LTS")))
    };
    if !matches!((their_rest, build(their_rest)), ("" | "-ga", _) | (_, Some((_, true)))) {
        return None;
    }
    theirs.resize(theirs.len().max(3), 0);
    // A fourth number before a build is a respin, whose builds count from 1 again.
    if build(our_rest).and(build(their_rest)).is_some() {
        theirs.resize(theirs.len().max(ours.len()), 0);
    }
    let is_early = our_rest.starts_with('~');
    Some(as_far_as_given(&ours, &theirs).then(match (build(our_rest), build(their_rest)) {
        _ if is_early => Ordering::Less,
        (Some((ours, _)), Some((theirs, _))) => ours.cmp(&theirs),
        _ => Ordering::Equal,
    }))
}

/// If `text` names an update: its major release, and whether its number is a vendor's own. Azul
/// counts in the second place, as in `8.74.0.17`, and IBM in the last two, as in `8.0.8.15`,
/// which is one of the series `8.0.8`.
fn java_update(text: &str) -> Option<(u64, bool)> {
    match (&numbers(text, ".").0[..], &java(text).0[..]) {
        ([major @ (2..), (1..), ..] | [major @ 2..=8, 0, 1..20] | [1, major, 0, 1..20], _)
        | (_, [major @ 0..=8, 0, 0..20, _, ..]) => Some((*major, true)),
        (_, [major, 0, (1..), ..]) => Some((*major, false)),
        _ => None,
    }
}

/// A Java version as it has been numbered since Java 9, so `8u392` as 8.0.392, and what follows it.
fn java(text: &str) -> (Numbers, &str) {
    let (mut all, rest) = numbers(text, "._u");
    if matches!(all[..], [1, _, ..]) {
        all.remove(0);
    } else if matches!(all[..], [0..=8, (1..), ..]) || text[..text.len() - rest.len()].contains('u')
    {
        all.insert(1, 0);
    }
    (all, rest)
}

/// `2023-12-01` is packaged as `20231201`, and the snapshot `6.4-20231001` as `6.4+20231001`,
/// `6.4_p20231001` or `6.4-7.20231001`. Here the advisory's text is enough, whatever the product.
fn by_date(installed: &str, asked: &str) -> Option<Ordering> {
    if let Some((theirs, "")) = date(asked) {
        let (ours, rest) = date(installed)?;
        return (!installed.starts_with(asked)
            && (ours != theirs || !rest.starts_with(['.', '~'])))
        .then(|| ours.cmp(&theirs));
    }
    let (release, snapshot) = asked.rsplit_once('-')?;
    let ((release, ""), (theirs, "")) = (numbers(release, "."), date(snapshot)?) else {
        return None;
    };
    let mut words = installed.split(|it: char| !it.is_ascii_digit());
    let ours = words.find_map(|it| Some(date(it)?.0))?;
    let mut our_release = numbers(installed, ".").0;
    our_release.retain(|it| *it != ours);
    let is_spelled_alike = installed.starts_with(&asked[..asked.len() - snapshot.len() + 2]);
    (our_release == release && (ours != theirs || !is_spelled_alike)).then(|| ours.cmp(&theirs))
}

/// The date that `text` starts with, as `20231201`, and what follows it.
fn date(text: &str) -> Option<(u64, &str)> {
    let length = if matches!(text.as_bytes().get(4)?, b'-' | b'.') { 10 } else { 8 };
    let (start, rest) = text.split_at_checked(length)?;
    let (parts, "") = numbers(start, ".-") else { return None };
    let date = match parts[..] {
        [date] => date,
        [year, month, day @ 0..100] => year * 10_000 + month * 100 + day,
        _ => return None,
    };
    let is_date =
        matches!((date / 10_000, date / 100 % 100, date % 100), (1990..2100, 1..=12, 1..=31));
    (is_date && !rest.starts_with(|it: char| it.is_ascii_digit())).then_some((date, rest))
}

fn as_far_as_given(ours: &[u64], theirs: &[u64]) -> Ordering {
    ours.iter().chain(std::iter::repeat(&0)).take(theirs.len()).cmp(theirs)
}
