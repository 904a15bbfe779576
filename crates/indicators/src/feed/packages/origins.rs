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
/// A pattern for what comes before the release, then `os.id`, and whose order its versions have.
const SYSTEMS: [(&str, &str, Scheme); 17] = [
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
    ("opensuse[ -]leap", "opensuse-leap", Scheme::Rpm),
    ("opensuse[ -]tumbleweed", "opensuse-tumbleweed", Scheme::Rpm),
    ("suse linux enterprise micro", "sle-micro", Scheme::Rpm),
    ("sles|suse linux enterprise (?:server|module for [a-z ]+?)", "sles", Scheme::Rpm),
];
/// Each has the release, and any service pack, as its groups.
static PATTERNS: LazyLock<[Regex; SYSTEMS.len()]> = LazyLock::new(|| {
    SYSTEMS
        .map(|it| regex(&format!(r"^(?:{})(?: v?([0-9][0-9.]*)(?: sp([0-9]+))?\b.*| \*)?$", it.0)))
});

/// With the order of its versions. `None` if hosts list no such packages. That goes for a vendor's
/// other products too, such as Ubuntu's FIPS builds, which no fact tells from the usual ones.
pub fn named(written: &str) -> Option<(Origin, Scheme)> {
    let plain = written.trim().to_lowercase().replace([':', '_'], " ");
    let first = plain.split([' ', '-', '.']).next().unwrap_or_default();
    if let Some((ecosystem, _)) = LIBRARIES.iter().find(|it| it.1.contains(&first)) {
        return Some((Origin::Library(*ecosystem), Scheme::Library(*ecosystem)));
    }
    SYSTEMS.iter().zip(&*PATTERNS).find_map(|((_, id, scheme), pattern)| {
        let found = pattern.captures(&plain)?;
        let release = match [1, 2].map(|it| found.get(it).map(|it| it.as_str())) {
            [Some(release), Some(pack)] => format!("{release}.{pack}"),
            [Some(release), None] if *id == "sles" && !release.contains('.') => {
                format!("{release}.0")
            }
            [release, _] => release.unwrap_or("*").into(),
        };
        Some((Origin::System(format!("{id}:{release}")), *scheme))
    })
}
