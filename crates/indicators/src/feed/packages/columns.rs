//! What each heading of a table of packages, or each key of a row in JSON, says of its cells.

use std::sync::LazyLock;

use regex::Regex;

use crate::regex;

/// A heading of just these words is over the versions that are affected. Any other word, such as
/// `last` or `required`, may change what its cells mean.
static PLAIN_WORDS: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "^(?:version|range|number|list|of|s|affected|impacted|vulnerable|malicious|compromised|\
         infected|backdoored|trojanized|bad|known|confirmed|reported|installed|package|library|\
         module|artifact|component|dependency|npm|pypi|[^a-z])*$",
    )
});

/// What a heading of just these words is over may look like a version, but is not one that is affected.
static OF_SOMETHING_ELSE: LazyLock<Regex> = LazyLock::new(|| {
    let harmless = "cvss|epss|score|severity|risk|impact|confidence|rating|rank|size|download|percent|%|\
        publish|upgrade|update|recommend|remedia|solution|resolved|mitigat|installed|current|wanted|fix|\
        safe|latest|clean|good|unaffected|not.?affected|not.?vulnerable";
    let filler = "version|release|known|last|first|next|base|level|total|weekly|monthly|file|bytes|[km]b|\
        to|in|by|v|[^a-z]";
    let word = format!("(?:{harmless})(?:e?s|e?d|t?ion|age|ile)?");
    regex(&format!("^(?:{filler})*{word}(?:{word}|(?:{filler})s?)*$"))
});
/// These are no versions, however harmful.
static OF_ADDRESSES_OR_TIMES: LazyLock<Regex> = LazyLock::new(|| {
    regex("address|(?:^|[^a-z])(?:ips?|c2|dates?|time|timestamp|count)(?:$|[^a-z])")
});
static OF_AN_END: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"^\W*(?:affected\W*)?(?:up\W*to|until|through|to|not after|less\W*than\w*)\b")
});

#[derive(Clone, Copy, PartialEq)]
pub enum Column {
    Name,
    /// In a table of indicators, some of whose rows may be packages.
    Indicator,
    /// Maven's group, or npm's scope.
    Namespace,
    /// That too, or what a dependency is needed for.
    Scope,
    Versions,
    /// These two count only where no column gives the versions that are affected.
    Introduced,
    Fixed,
    /// Versions of some other kind, such as the last that is affected.
    Unclear,
    Ecosystem,
    Release,
    Unnamed,
    /// Its heading does not say whether a version under it is affected.
    Unknown,
    /// Where a range ends, if it is not a time that does.
    End,
    /// No version under it is affected.
    Other,
}

impl Column {
    pub fn under(heading: &str) -> Self {
        let heading = heading.to_lowercase();
        let has = |all: &[&str]| all.iter().any(|it| heading.contains(it));
        let word = heading.trim_matches(|it: char| !it.is_alphabetic());
        if heading.trim().is_empty() {
            Self::Unnamed
        } else if has(&["unaffected", "not ", "date", "time", "count"])
            || heading.split_whitespace().count() > 4
        {
            Self::aside(&heading)
        } else if has(&["fixed", "patched", "fix "]) && !has(&["unfixed", "unpatched"]) {
            Self::Fixed
        } else if has(&["safe", "latest", "clean", "good"]) {
            Self::aside(&heading)
        } else if ["introduced", "introduced in", "introduced version"].contains(&word) {
            Self::Introduced
        } else if has(&["version", "range"]) || ["affected", "vulnerable"].contains(&word) {
            if PLAIN_WORDS.is_match(&heading) { Self::Versions } else { Self::Unclear }
        } else if has(&["ecosystem", "registry", "manager", "type", "distro", "distribution"]) {
            Self::Ecosystem
        } else if word == "release" {
            Self::Release
        } else if has(&["scope"]) {
            Self::Scope
        } else if has(&["namespace", "group"]) {
            Self::Namespace
        } else if word == "name"
            || has(&["package", "librar", "module", "artifact", "component", "dependenc", "purl"])
                && !word.ends_with(" url")
                && !word.ends_with("_url")
        {
            Self::Name
        } else if ["indicator", "ioc", "value"].iter().any(|it| word.ends_with(it)) {
            Self::Indicator
        } else {
            Self::aside(&heading)
        }
    }

    fn aside(heading: &str) -> Self {
        if OF_ADDRESSES_OR_TIMES.is_match(heading) || OF_SOMETHING_ELSE.is_match(heading) {
            Self::Other
        } else if OF_AN_END.is_match(heading) {
            Self::End
        } else {
            Self::Unknown
        }
    }

    /// `None` unless these are the headings of a table that can have packages.
    pub fn all_under(headings: &[impl AsRef<str>]) -> Option<Vec<Self>> {
        let all = Vec::from_iter(headings.iter().map(|it| Self::under(it.as_ref())));
        let has_digits = headings
            .iter()
            .any(|it| it.as_ref().trim().starts_with(|it: char| it.is_ascii_digit()));
        let is_of_packages = all.contains(&Self::Name) && all.iter().any(|it| it.has_versions());
        ((is_of_packages || Self::are_of_indicators(&all)) && !has_digits).then_some(all)
    }

    pub fn are_of_indicators(all: &[Self]) -> bool {
        all.contains(&Self::Indicator)
            && all.contains(&Self::Ecosystem)
            && !all.contains(&Self::Name)
    }

    pub fn has_versions(self) -> bool {
        matches!(self, Self::Versions | Self::Introduced | Self::Fixed | Self::Unclear)
    }
}
