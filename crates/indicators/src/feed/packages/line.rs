//! What one row or line says: whose package, which, and which versions of it.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use regex::Regex;
use tallyproof_question::Ecosystem;
use tallyproof_question::list::{Affected, ListKind, Origin};

use super::super::flaws::Flaw;
use super::columns::Column;
use super::{Advisory, origins, versions};
use crate::regex;
use crate::start_of;

/// A name, and whatever gives its versions.
static LINE: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        r"^(@?[^\s@=<>,;|()]+?)(?:(?:[@:,;|]|\s)\s*([vV]?[0-9].*|\*|\[.*)|[@:,;|]?\s*([=<>(].*))?$",
    )
});
/// As Maven and Gradle print them, with any packaging, classifier, version and scope.
static COORDINATES: LazyLock<Regex> = LazyLock::new(|| {
    let packaging = r"(?:jar|war|ear|aar|pom|bundle|test-jar|maven-plugin)(?::[a-z][\w-]*)?";
    let version = r"[0-9][\w.+-]*";
    regex(&format!(
        r"^([\w.-]+:(?:[\w.-]*[A-Za-z][\w.-]*))(?::{packaging})?(?::({version})(?::[a-z][\w-]*)?)?$"
    ))
});
static MARKDOWN_LINK: LazyLock<Regex> = LazyLock::new(|| regex(r"\[([^\[\]]+)\]\([^()\s]+\)"));
static EXTRAS: LazyLock<Regex> = LazyLock::new(|| regex(r"^([\w.-]+)\[[A-Za-z][\w., -]*\]"));
/// No name is just a version, or that of a package's file.
static NO_NAME: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"^v?[0-9]+(?:\.[0-9]+)+$|[0-9].*\.(?:[jw]ar|whl|tgz|tar\.gz|rpm|deb|apk)$")
});
static NAME_AND_VERSION: LazyLock<Regex> = LazyLock::new(|| regex(r"[-_]v?[0-9]+\.[0-9]+\.[0-9]"));
/// With its year first, it could be a version too.
static DAY: LazyLock<Regex> = LazyLock::new(|| regex(r"^[0-3][0-9]\.[01][0-9]\.20[0-9]{2}$"));
/// The end of a range that has no dot.
static END: LazyLock<Regex> = LazyLock::new(|| regex("(?i)^(?:v?[0-9]+|latest|current|newest)$"));
static FLAW: LazyLock<Regex> = LazyLock::new(|| regex(r"\b(?:GHSA|[A-Z]+-[0-9]{4})[-:][\w-]+"));
/// The type of an indicator that is a package, but does not say whose.
static ANY_PACKAGE: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"(?i)(?:^|[ _-])(?:package|library|dependency|purl)s?(?:[ _-](?:name|version))?$")
});
static OTHER_TYPE: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"(?i)hash|md5|sha-?[0-9]|domain|host|fqdn|\bur[li]|\bip|file|path|mail|\bc[2&]")
});
static BEFORE_AN_ECOSYSTEM: LazyLock<Regex> =
    LazyLock::new(|| regex(r"(?i)^(?:(?:malicious|compromised|package|library)(?:$|[ _-]))*"));
/// A cell with which a row says that its version is not the one to look for.
const NOT_AFFECTED: [&str; 4] = ["fixed", "patched", "not affected", "unaffected"];
/// What a dependency is needed for.
static PURPOSE: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "(?i)^(?:runtime|compile|test|dev(?:elopment)?|prod(?:uction)?|build|provided|optional|\
         required|peer|system|import|(?:in)?direct|transitive|unknown|\\w*dependencies)$",
    )
});

#[derive(Default)]
pub struct Line {
    pub ecosystem: String,
    namespace: String,
    pub name: String,
    pub versions: String,
    /// For a row that gives only a fix: the flaw that it names, if any.
    fix_of: Option<String>,
    flaw: Flaw,
    /// It is an indicator of another kind, in a table that has packages too.
    pub is_no_package: bool,
}

impl Line {
    pub fn new(name: &str, versions: &str) -> Self {
        Self { name: name.into(), versions: versions.into(), ..Self::default() }
    }

    pub fn of_row(columns: &[Column], cells: &[impl AsRef<str>]) -> Result<Self> {
        let cells = Vec::from_iter(cells.iter().map(|it| without_markup(it.as_ref())));
        let last = columns.last().copied().unwrap_or(Column::Other);
        let all = |wanted| {
            let each =
                cells.iter().enumerate().filter(|it| *columns.get(it.0).unwrap_or(&last) == wanted);
            Vec::from_iter(each.map(|it| it.1.as_str()).filter(|it| !it.is_empty()))
        };
        let types = all(Column::Ecosystem);
        let whose = Vec::from_iter(types.iter().map(|it| BEFORE_AN_ECOSYSTEM.replace(it, "")));
        let known = whose.iter().find(|it| !origins::named(it).is_empty());
        let is_of_indicators = Column::are_of_indicators(columns);
        let names = all(if is_of_indicators { Column::Indicator } else { Column::Name });
        let is_of_a_package = |it: &&str| ANY_PACKAGE.is_match(it) || origins::is_named_by(it);
        // A second column of types may say in which ecosystem a domain or a file was seen.
        let is_another = || {
            let is_a_hash = |it: &&str| ListKind::Hashes.usual(it).is_ok();
            known.is_none() && !types.iter().any(is_of_a_package)
                || types.iter().any(|it| OTHER_TYPE.is_match(it))
                || names.iter().any(is_a_hash)
        };
        let has_other_type = || known.is_none() && types.iter().any(|it| OTHER_TYPE.is_match(it));
        if is_of_indicators && is_another() || has_other_type() {
            return Ok(Self { is_no_package: true, ..Self::new(&names.join(" "), "") });
        }
        // In `Java dropper`, the language may be only what some malware is written in.
        if is_of_indicators
            && !types.iter().any(is_of_a_package)
            && let Some(kind) = known.filter(|it| origins::is_loosely_named_by(it))
            && let Some(name) = names.iter().find(|it| is_a_place(it))
        {
            let could_be = |it: &(Origin, _)| [NPM, PYPI].contains(&it.0) && it.0.could_name(name);
            ensure!(
                ListKind::Addresses.usual(name).is_ok()
                    || !origins::named(kind).iter().any(could_be),
                "{:?} may be a package or a domain: give it a type such as `npm package` or `domain`",
                start_of(name)
            );
            return Ok(Self { is_no_package: true, ..Self::new(name, "") });
        }
        let is_overlong = cells.iter().skip(columns.len()).any(|it| !it.is_empty());
        ensure!(!is_overlong || last == Column::Versions, "it has more cells than the heading");
        ensure!(
            !all(Column::Unnamed).into_iter().any(versions::are_in),
            "it has a version under no heading"
        );
        let may_widen =
            |it: &&str| versions::are_in(it) && !DAY.is_match(it) || versions::is_a_sign(it);
        let may_end = |it: &&str| may_widen(it) || versions::mean_every(it) || END.is_match(it);
        // An address has four numbers.
        let is_short = |it: &&str| !is_of_indicators && it.matches('.').count() < 3;
        let values = all(Column::Indicator).into_iter().filter(is_short);
        let further = all(Column::Unknown).into_iter().chain(values).find(may_widen);
        if let Some(cell) = further.or_else(|| all(Column::End).into_iter().find(may_end)) {
            bail!(
                "{:?} may say which versions are affected: put them all in one cell, such as \
                 `>=2.0 <=2.14.1`, or delete that column",
                start_of(cell)
            );
        }
        let mut line = match names.iter().find(|it| it.starts_with("pkg:")).or(names.first()) {
            Some(name) if name.starts_with("pkg:") => Self::of_purl(name)?,
            Some(name) if is_of_indicators => Self::alone(name)?,
            Some(name) => {
                ensure!(names.iter().all(|it| it == name), "several columns may give its name");
                Self::named(name)
            }
            None => bail!("it has no name"),
        };
        if let Some(it) = known.or(whose.iter().find(|it| !it.is_empty())) {
            let with_release = [vec![&**it], all(Column::Release)].concat();
            line.ecosystem = with_release.join(" ");
        }
        let scopes = all(Column::Scope).into_iter().filter(|it| !PURPOSE.is_match(it));
        if let Some(namespace) = all(Column::Namespace).into_iter().chain(scopes).next() {
            line.namespace = namespace.into();
        }
        let flaws = Vec::from_iter(
            cells.iter().flat_map(|it| FLAW.find_iter(it)).map(|it| it.as_str().to_owned()),
        );
        let count = |wanted| columns.iter().filter(|it| **it == wanted).count();
        let versions = match [Column::Versions, Column::Unclear, Column::Introduced].map(count) {
            [0, ..] if count(Column::Fixed) > 0 => {
                let starts = all(Column::Introduced);
                let fixes = all(Column::Fixed).into_iter().map(versions::before_fix);
                line.fix_of = starts.is_empty().then(|| flaws.first().cloned().unwrap_or_default());
                // Zero means from the first, and Go's pseudo-versions come before 0.0.0.
                let starts = starts.into_iter().filter(|it| !versions::is_zero(it));
                let starts = starts.map(|it| Ok(format!(">={it}")));
                starts.chain(fixes).collect::<Result<Vec<_>>>()?.join(" ")
            }
            [0, 0, 0] if is_of_indicators => String::new(),
            [0, ..] => bail!(
                "the heading does not say that these are the affected versions: \
                 call it `Affected versions`, over cells such as `<=2.14.1`, or `Fixed version`"
            ),
            [1, 0, 0] => {
                let is_clean = |it: &&str| NOT_AFFECTED.contains(&&*it.to_lowercase());
                let mut notes =
                    [Column::Unknown, Column::End, Column::Other].into_iter().flat_map(all);
                if let Some(status) = notes.find(is_clean) {
                    bail!("it says {status:?}, so its version may not be one that is affected");
                }
                all(Column::Versions).join(", ")
            }
            _ => bail!("several columns give versions: keep the one with those that are affected"),
        };
        line.flaw = Flaw::new(flaws, &[]);
        Ok(if versions.is_empty() { line } else { Self { versions, ..line } })
    }

    pub fn alone(text: &str) -> Result<Self> {
        let text = without_markup(text);
        if text.starts_with("pkg:") {
            return Self::of_purl(&text);
        }
        // As `list show --entries` prints it.
        if let Some((origin, rest)) = text.split_once(' ')
            && Affected::parse(&text).is_some_and(|it| !versions::are_in(&it.name))
        {
            let (name, versions) = rest.split_once(' ').unwrap_or((rest, "*"));
            let ecosystem = origin.replace('*', "").trim_end_matches(':').into();
            return Ok(Self { ecosystem, ..Self::new(name, versions) });
        }
        let Self { ecosystem, name, versions, .. } = Self::named(&text);
        if !versions.is_empty() {
            return Ok(Self { ecosystem, ..Self::new(&name, &versions) });
        }
        let found = LINE
            .captures(&name)
            .with_context(|| format!("{:?} is not a package and its versions", start_of(&text)))?;
        let versions = found.get(2).or(found.get(3)).map_or("", |it| it.as_str());
        Ok(Self { ecosystem, ..Self::new(&found[1], versions) })
    }

    /// Without what tools print round a name: its ecosystem, pip's extras, or Maven's packaging.
    fn named(text: &str) -> Self {
        // `go:1.21` is a package, and `maven:maven` a group with its artifact.
        let is_prefix = |(word, rest): &(&str, &str)| {
            let is_maven = origins::named(word).iter().any(|it| it.0 == MAVEN);
            origins::is_named_by(word)
                && !versions::are_in(rest.trim_start())
                && (!is_maven || rest.contains(':'))
        };
        let (ecosystem, rest) = text.split_once(':').filter(is_prefix).unwrap_or(("", text));
        let rest = EXTRAS.replace(rest.trim_start(), "$1");
        let line = match COORDINATES.captures(&rest).filter(|it| !is_with_a_version(&it[1])) {
            Some(found) => Self::new(&found[1], found.get(2).map_or("", |it| it.as_str())),
            None => Self::new(&rest, ""),
        };
        Self { ecosystem: ecosystem.into(), ..line }
    }

    /// Such as `pkg:npm/%40scope/name@1.0.0`.
    fn of_purl(purl: &str) -> Result<Self> {
        ensure!(!purl.contains([' ', ',']), "{:?} is not one package URL", start_of(purl));
        let bare = purl["pkg:".len()..].split(['?', '#']).next().unwrap_or_default();
        let (kind, rest) = bare.split_once('/').context("its package URL has no name")?;
        let (path, version) =
            rest.rsplit_once('@').filter(|it| !it.0.is_empty()).unwrap_or((rest, ""));
        let [path, versions] = [path, version].map(|it| percent_decode_str(it).decode_utf8_lossy());
        let (namespace, name) = path.rsplit_once('/').unwrap_or(("", &path));
        let (ecosystem, namespace) = match kind {
            "deb" | "rpm" | "apk" if !namespace.is_empty() => {
                (namespace.replace("redhat", "rhel"), String::new())
            }
            _ => (kind.into(), namespace.into()),
        };
        Ok(Self { ecosystem, namespace, ..Self::new(name, &versions) })
    }

    pub fn add_to(self, advisory: &mut Advisory) -> Result<()> {
        let origins = Vec::from_iter(origins::named(&self.ecosystem).into_iter().map(|it| it.0));
        if origins.is_empty() && !self.ecosystem.is_empty() {
            advisory.leave_out_ecosystem(&self.ecosystem, &self.name);
            return Ok(());
        }
        let fitting = |origin: Origin| {
            let name = self.name_in(&origin);
            (origin.could_name(&name) && !NO_NAME.is_match(&name)).then_some((origin, name))
        };
        let readings: Option<Vec<_>> = match advisory.origin.clone().and_then(fitting) {
            _ if !origins.is_empty() => origins.into_iter().map(fitting).collect(),
            Some(given) => Some(vec![given]),
            None => Some(self.guesses().into_iter().filter_map(fitting).collect()),
        };
        let whole = || start_of(format!("{} {}", self.namespace, self.name).trim()).to_owned();
        let readings = readings.filter(|it| !it.is_empty());
        let readings =
            readings.with_context(|| format!("{:?} is not a package's name", whole()))?;
        ensure!(
            !self.versions.is_empty() || !NAME_AND_VERSION.is_match(&self.name),
            "{:?} may be a name and a version: put `@` between them, or ` *` after a name",
            whole()
        );
        for (origin, name) in readings {
            if let Some(flaw) = self.fix_of.clone() {
                let key = (origin.clone(), name.clone(), flaw);
                let fix = advisory.fixes.entry(key).or_insert_with(|| self.versions.clone());
                ensure!(
                    *fix == self.versions,
                    "an earlier row gives another fix, and neither says where its branch begins: \
                     give the affected versions, such as `>=2.0 <2.3`"
                );
            }
            for bounds in versions::spans(&self.versions, origins::scheme_of(&origin))? {
                advisory.add(
                    Affected { origin: origin.clone(), name: name.clone(), bounds },
                    &self.flaw,
                )?;
            }
        }
        Ok(())
    }

    /// Whose it can be, going by its spelling.
    fn guesses(&self) -> Vec<Origin> {
        let Self { namespace, name, .. } = self;
        let is_a_group = |it: &str| it.contains('.') && !Origin::has_architecture(name);
        if name.starts_with('@') || namespace.starts_with('@') {
            vec![NPM]
        } else if name.split_once(':').is_some_and(|it| is_a_group(it.0)) {
            vec![MAVEN]
        } else if namespace.is_empty() || name.contains(':') {
            vec![Origin::Any]
        } else if namespace.contains('/') || name.contains('/') {
            vec![Origin::Library(Ecosystem::Go)]
        } else if is_a_group(namespace) {
            vec![MAVEN]
        } else {
            vec![NPM, MAVEN]
        }
    }

    fn name_in(&self, origin: &Origin) -> String {
        let Self { namespace, name, .. } = self;
        let is_whole = name.starts_with('@')
            || name.contains(':')
            || name.strip_prefix(namespace).is_some_and(|it| it.starts_with('/'));
        match origin {
            _ if namespace.is_empty() || is_whole => name.clone(),
            Origin::Library(Ecosystem::Npm) => {
                format!("@{}/{name}", namespace.trim_start_matches('@'))
            }
            Origin::Library(Ecosystem::Go) => format!("{namespace}/{name}"),
            Origin::Library(Ecosystem::Maven) => format!("{namespace}:{name}"),
            _ => name.clone(),
        }
    }
}

const NPM: Origin = Origin::Library(Ecosystem::Npm);
const PYPI: Origin = Origin::Library(Ecosystem::PyPI);
const MAVEN: Origin = Origin::Library(Ecosystem::Maven);

/// Whether it is a URL, or an address or a domain with any port.
fn is_a_place(text: &str) -> bool {
    let host =
        text.rsplit_once(':').filter(|it| it.1.parse::<u16>().is_ok()).map_or(text, |it| it.0);
    // A list of domains takes a single label too, but that is how most packages are named.
    let is_listed = |kind: &ListKind| {
        kind.usual(text).or_else(|_| kind.usual(host)).is_ok_and(|it| it.contains(['.', ':']))
    };
    text.contains("://")
        || !text.contains(['/', '@'])
            && [ListKind::Addresses, ListKind::Domains].iter().any(is_listed)
}

/// As `name:1.0-beta` is, which has the form of a group and an artifact.
fn is_with_a_version(name: &str) -> bool {
    name.split_once(':').is_some_and(|it| versions::are_in(it.1))
}

/// A cell as Markdown shows it.
fn without_markup(cell: &str) -> String {
    let cell = MARKDOWN_LINK.replace_all(cell, "$1").replace(r"\_", "_").replace('`', "");
    let cell = cell.trim_matches(|it: char| it.is_whitespace() || "\u{feff}\u{200b}".contains(it));
    cell.strip_prefix("**").and_then(|it| it.strip_suffix("**")).unwrap_or(cell).into()
}
