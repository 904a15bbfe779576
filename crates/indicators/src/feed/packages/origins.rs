//! Whose packages an advisory speaks of, from OSV's name for an ecosystem or a table's word for it.

use std::sync::LazyLock;

use regex::Regex;
use tallyproof_question::list::Origin;
use tallyproof_question::{Ecosystem, Scheme};

use crate::regex;

const LIBRARIES: [(Ecosystem, &[&str]); 4] = [
    (Ecosystem::Maven, &["maven", "java", "gradle", "jar"]),
    (Ecosystem::Npm, &["npm", "npmjs", "node", "nodejs", "javascript", "yarn"]),
    (Ecosystem::PyPI, &["pypi", "pip", "python"]),
    (Ecosystem::Go, &["go", "golang", "gomod"]),
];
/// Hosts list none of these. They are known only so that their packages are not taken for anyone's.
const OTHERS: [&str; 10] = [
    "cargo",
    "crates",
    "rubygems",
    "gem",
    "nuget",
    "composer",
    "packagist",
    "conda",
    "docker",
    "openvsx",
];
/// A pattern for what comes before the release, then `os.id`, and whose order its versions have.
const SYSTEMS: [(&str, &str, Scheme); 18] = [
    ("debian", "debian", Scheme::Dpkg),
    ("ubuntu(?: pro)?", "ubuntu", Scheme::Dpkg),
    ("alpine(?: linux)?", "alpine", Scheme::Apk),
    ("wolfi", "wolfi", Scheme::Apk),
    ("chainguard", "chainguard", Scheme::Apk),
    (
        "rhel|red hat(?: enterprise linux(?: eus)?| rhel (?:eus|aus|e4s|tus|els))?",
        "rhel",
        Scheme::Rpm,
    ),
    ("almalinux", "almalinux", Scheme::Rpm),
    ("rocky(?: linux)?", "rocky", Scheme::Rpm),
    ("centos", "centos", Scheme::Rpm),
    ("fedora", "fedora", Scheme::Rpm),
    ("mageia", "mageia", Scheme::Rpm),
    ("photon(?: os)?", "photon", Scheme::Rpm),
    ("azure ?linux", "azurelinux", Scheme::Rpm),
    ("(?:cbl[ -])?mariner", "mariner", Scheme::Rpm),
    ("opensuse[ -]leap", "opensuse-leap", Scheme::Rpm),
    ("opensuse[ -]tumbleweed", "opensuse-tumbleweed", Scheme::Rpm),
    ("sle-micro|suse linux enterprise micro", "sle-micro", Scheme::Rpm),
    // A module's name may have a number, as `Python 3` does.
    ("sles|suse linux enterprise (?:server|module for [a-z ]+?(?: [0-9])?)", "sles", Scheme::Rpm),
];
/// Its groups are the release and any service pack. What follows has no other number.
const RELEASE: &str = r"v?([0-9]+(?:\.[0-9]+)*)(?:\.[x*])?(?:[ -]?sp ?([0-9]+))?(?:[ (-](?:\D|x86 64|a(?:md|rm|arch)64)*)?";
static PATTERNS: LazyLock<[Regex; SYSTEMS.len()]> =
    LazyLock::new(|| SYSTEMS.map(|it| regex(&format!(r"^({})(?: {RELEASE}| \*)?$", it.0))));
static BETWEEN: LazyLock<Regex> = LazyLock::new(|| regex(r"\s*(?:[,;/&]|\band\b|\bor\b)\s*"));
/// OSV's name for Red Hat's main stream. Its fixes are for the earlier point releases too.
static MAIN_STREAM: LazyLock<Regex> =
    LazyLock::new(|| regex(r"^(red hat:enterprise_linux:[0-9]+)\.[0-9]+"));

/// Each that it names, with the order of its versions. There are none unless hosts list the packages
/// of all. Nor do they of a vendor's other products, such as Ubuntu's FIPS builds, which no fact
/// tells from the usual ones.
pub fn named(written: &str) -> Vec<(Origin, Scheme)> {
    let written = written.trim().to_lowercase();
    // OSV puts the link to a Maven repository after the ecosystem.
    let written = written.split(":http").next().unwrap_or_default();
    let plain = MAIN_STREAM.replace(written, "$1").replace([':', '_'], " ");
    let (mut all, mut system) = (Vec::new(), String::new());
    // A product's name may have an `and`. With its release at the end, nothing is passed over.
    if let Some(one) = release(&plain, &mut system).filter(|_| plain.ends_with(char::is_numeric)) {
        return vec![one];
    }
    system.clear();
    for part in BETWEEN.split(&plain).filter(|it| !it.is_empty()) {
        let whole = match part.starts_with(|it: char| it.is_ascii_digit()) {
            true => format!("{system} {part}"),
            false => part.into(),
        };
        let Some(origin) = library(part).or_else(|| release(&whole, &mut system)) else {
            return Vec::new();
        };
        all.push(origin);
    }
    all.dedup();
    all
}

/// Whether this one word is an ecosystem's name, whether or not hosts list its packages.
pub fn is_named_by(word: &str) -> bool {
    let word = word.to_lowercase();
    let word = word.trim_end_matches(".io");
    OTHERS.contains(&word) || LIBRARIES.iter().any(|it| it.1.contains(&word))
}

/// Whether it starts with an ecosystem's name, and goes on with a word that is not about packages.
pub fn is_loosely_named_by(written: &str) -> bool {
    const PLAIN: [&str; 7] =
        ["org", "module", "artifact", "central", "project", "registry", "wheel"];
    let written = written.to_lowercase();
    let mut words = written.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
    words.next().is_some_and(is_named_by)
        && words.any(|it| {
            !is_named_by(it) && !PLAIN.contains(&it.strip_suffix('s').unwrap_or(it)) && it != "js"
        })
}

/// In which order a table's versions are taken to be, to tell which of two is the lower.
pub fn scheme_of(origin: &Origin) -> Scheme {
    match origin {
        Origin::Library(ecosystem) => Scheme::Library(*ecosystem),
        Origin::System(release) => named(release).first().map_or(Scheme::Plain, |it| it.1),
        Origin::Any => Scheme::Plain,
    }
}

fn library(words: &str) -> Option<(Origin, Scheme)> {
    let first = words.split([' ', '-', '.']).next()?;
    let (ecosystem, _) = LIBRARIES.iter().find(|it| it.1.contains(&first))?;
    Some((Origin::Library(*ecosystem), Scheme::Library(*ecosystem)))
}

/// Also notes the words for its `system`, which a later release in the same cell may leave out.
fn release(words: &str, system: &mut String) -> Option<(Origin, Scheme)> {
    SYSTEMS.iter().zip(&*PATTERNS).find_map(|(&(_, id, scheme), pattern)| {
        let found = pattern.captures(words)?;
        *system = found[1].into();
        let release = match [2, 3].map(|it| found.get(it).map(|it| it.as_str())) {
            [Some(release), Some(pack)] => format!("{release}.{pack}"),
            // The modules of 12 are for all its service packs.
            [Some("12"), None] if system.contains("module") => "12".into(),
            [Some(release), None] if id == "sles" && !release.contains('.') => {
                format!("{release}.0")
            }
            [release, _] => release.unwrap_or("*").into(),
        };
        let is_mariner = id == "azurelinux" && matches!(release.split('.').next(), Some("1" | "2"));
        let id = if is_mariner { "mariner" } else { id };
        Some((Origin::System(format!("{id}:{release}")), scheme))
    })
}
