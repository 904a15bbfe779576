//! Packages in rows under a heading, in JSON, or one to a line as a package manager writes them.

use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use percent_encoding::percent_decode_str;
use regex::Regex;
use serde_json::Value;
use tallyproof_question::Ecosystem;
use tallyproof_question::list::{Affected, Bound, Origin};

use super::super::json;
use super::super::table::{Row, delimiter_of};
use super::{Advisory, origins, versions};
use crate::regex;
use crate::start_of;

/// A title and notes may come before the heading.
const MAX_LINES_ABOVE: usize = 30;
/// A name, and whatever gives its versions.
static LINE: LazyLock<Regex> = LazyLock::new(|| {
    regex(r"^(@?[^\s@=<>,;|()]+?)(?:(?:[@:,;|]|\s)\s*([vV]?[0-9].*|\*)|[@:,;|]?\s*([=<>(].*))?$")
});
/// A heading of just these words is over the versions that are affected. Any other word, such as
/// `last` or `required`, may change what its cells mean.
static PLAIN_WORDS: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "^(?:version|range|number|list|of|s|affected|impacted|vulnerable|malicious|compromised|\
         infected|backdoored|trojanized|bad|known|confirmed|reported|installed|package|library|\
         module|artifact|component|dependency|npm|pypi|[^a-z])*$",
    )
});
/// A cell with which a row says that its version is not the one to look for.
const NOT_AFFECTED: [&str; 4] = ["fixed", "patched", "not affected", "unaffected"];

#[derive(Clone, Copy, PartialEq)]
enum Column {
    Name,
    /// Maven's group, or npm's scope.
    Namespace,
    Versions,
    /// It counts only where no column gives the versions that are affected.
    Fixed,
    /// Versions of some other kind, such as the first or the last that is affected.
    Unclear,
    Ecosystem,
    Release,
    Other,
}

/// What one row says.
#[derive(Default)]
struct Line {
    ecosystem: String,
    name: String,
    versions: String,
}

impl Column {
    fn under(heading: &str) -> Self {
        let heading = heading.to_lowercase();
        let has = |all: &[&str]| all.iter().any(|it| heading.contains(it));
        let word = heading.trim_matches(|it: char| !it.is_alphabetic());
        if heading.split_whitespace().count() > 4
            || has(&["unaffected", "not ", "date", "time", "count"])
        {
            Self::Other
        } else if has(&["fixed", "patched", "fix "]) && !has(&["unfixed", "unpatched"]) {
            Self::Fixed
        } else if has(&["safe", "latest", "clean", "good"]) {
            Self::Other
        } else if has(&["version", "range"]) || ["affected", "vulnerable"].contains(&word) {
            if PLAIN_WORDS.is_match(&heading) { Self::Versions } else { Self::Unclear }
        } else if has(&["ecosystem", "registry", "manager", "type", "distro", "distribution"]) {
            Self::Ecosystem
        } else if word == "release" {
            Self::Release
        } else if has(&["namespace", "scope", "group"]) {
            Self::Namespace
        } else if word == "name"
            || has(&["package", "librar", "module", "artifact", "component", "dependenc", "purl"])
                && !word.ends_with(" url")
                && !word.ends_with("_url")
        {
            Self::Name
        } else {
            Self::Other
        }
    }

    /// `None` unless these are the headings of a table of packages.
    fn all_under(headings: &[impl AsRef<str>]) -> Option<Vec<Self>> {
        let all = Vec::from_iter(headings.iter().map(|it| Self::under(it.as_ref())));
        let has_versions =
            all.iter().any(|it| matches!(it, Self::Versions | Self::Fixed | Self::Unclear));
        let has_digits = headings
            .iter()
            .any(|it| it.as_ref().trim().starts_with(|it: char| it.is_ascii_digit()));
        (all.contains(&Self::Name) && has_versions && !has_digits).then_some(all)
    }
}

/// The heading's columns and delimiter, and the text after it.
fn heading(text: &str) -> Option<(Vec<Column>, u8, &str)> {
    let mut rest = text;
    for line in text.split_inclusive('\n').take(MAX_LINES_ABOVE) {
        let delimiter = delimiter_of(line);
        let row = Row::first_in(rest, delimiter);
        if let Some(columns) = Column::all_under(&row.cells) {
            return Some((columns, delimiter, &rest[row.written.len()..]));
        }
        rest = &rest[line.len()..];
    }
    None
}

pub fn has_heading(text: &str) -> bool {
    heading(text).is_some()
}

pub fn read(text: &str, skip_damaged: bool, advisory: &mut Advisory) -> Result<()> {
    let mut every_version = Vec::new();
    let mut take = |place: String, line: Result<Line>| {
        let added = line.and_then(|line| {
            every_version.extend(line.versions.is_empty().then(|| line.name.clone()));
            line.add_to(advisory)
        });
        advisory.settle(added, &place, skip_damaged)
    };
    if json::is_json(text) {
        let mut lines = Vec::new();
        in_json(&serde_json::from_str(text).context("this is not whole JSON")?, "", &mut lines);
        (1..).zip(lines).try_for_each(|(at, line)| take(format!("entry {at}"), line))?;
    } else if let Some((columns, delimiter, mut rest)) = heading(text) {
        let mut number = text[..text.len() - rest.len()].lines().count();
        while let Some(next) = rest.strip_prefix('\n') {
            let Row { cells, written } = Row::first_in(next, delimiter);
            let is_filler =
                written.chars().all(|it| !it.is_alphanumeric()) || written.starts_with('#');
            if !is_filler && Column::all_under(&cells).is_none_or(|it| it != columns) {
                take(format!("line {}", number + 1), Line::of_row(&columns, &cells))?;
            }
            (rest, number) = (&next[written.len()..], number + 1 + written.matches('\n').count());
        }
    } else {
        for (number, line) in (1..).zip(text.lines()) {
            let line = line.split(" #").next().unwrap_or(line).trim();
            if !line.is_empty() && !line.starts_with('#') {
                take(format!("line {number}"), Line::alone(line.trim_start_matches("- ")))?;
            }
        }
    }
    if let Some(first) = every_version.first() {
        let (count, first) = (every_version.len(), start_of(first));
        advisory.remarks.push(format!(
            "Every version matches where none is given: {count} in all, such as {first}."
        ));
    }
    Ok(())
}

/// Objects whose keys are like a table's headings, lines in a list, or a map from name to versions.
fn in_json(value: &Value, key: &str, lines: &mut Vec<Result<Line>>) {
    let as_cell = |value: &Value| match value {
        Value::Array(all) => {
            Some(all.iter().map(Value::as_str).collect::<Option<Vec<_>>>()?.join(" || "))
        }
        Value::Null => Some(String::new()),
        other => other.as_str().map(String::from),
    };
    match value {
        Value::Array(all) => all.iter().for_each(|it| match it {
            Value::String(line) => lines.push(Line::alone(line)),
            other => in_json(other, key, lines),
        }),
        Value::Object(all)
            if let Some(columns) = Column::all_under(&Vec::from_iter(all.keys()))
                && columns
                    .iter()
                    .zip(all.values())
                    .all(|it| *it.0 != Column::Name || it.1.is_string()) =>
        {
            let cells = all.values().map(|it| as_cell(it).unwrap_or_else(|| it.to_string()));
            lines.push(Line::of_row(&columns, &Vec::from_iter(cells)));
        }
        Value::Object(all) => {
            let is_versions =
                |it: &Value| as_cell(it).is_some_and(|it| versions::spans(&it).is_ok());
            let ecosystem = if origins::named(key).is_some() { key } else { "" };
            for (name, value) in all {
                match as_cell(value).filter(|_| {
                    2 * all.values().take(20).filter(|it| is_versions(it)).count()
                        > all.len().min(20)
                }) {
                    Some(versions) => lines.push(Ok(Line {
                        ecosystem: ecosystem.into(),
                        name: name.clone(),
                        versions,
                    })),
                    None if value.is_object()
                        || Column::under(name) == Column::Name
                        || origins::named(name).is_some() =>
                    {
                        in_json(value, name, lines)
                    }
                    None => {}
                }
            }
        }
        _ => {}
    }
}

impl Line {
    fn of_row(columns: &[Column], cells: &[impl AsRef<str>]) -> Result<Self> {
        let cells = Vec::from_iter(cells.iter().map(|it| {
            it.as_ref()
                .trim_matches(|it: char| it.is_whitespace() || "`\u{feff}\u{200b}".contains(it))
        }));
        let last = columns.last().copied().unwrap_or(Column::Other);
        let is_overlong = cells.iter().skip(columns.len()).any(|it| !it.is_empty());
        ensure!(!is_overlong || last == Column::Versions, "it has more cells than the heading");
        let all = |wanted| {
            let each =
                cells.iter().enumerate().filter(|it| *columns.get(it.0).unwrap_or(&last) == wanted);
            Vec::from_iter(each.map(|it| *it.1).filter(|it| !it.is_empty()))
        };
        let (names, namespace) = (all(Column::Name), all(Column::Namespace));
        let mut line = match names.iter().find(|it| it.starts_with("pkg:")).or(names.first()) {
            Some(name) if name.starts_with("pkg:") => Self::of_purl(name)?,
            Some(name) => {
                ensure!(names.iter().all(|it| it == name), "several columns may give its name");
                Self { name: name.to_string(), ..Self::default() }
            }
            None => bail!("it has no name"),
        };
        let ecosystems = all(Column::Ecosystem);
        if let Some(it) =
            ecosystems.iter().find(|it| origins::named(it).is_some()).or(ecosystems.first())
        {
            line.ecosystem = [vec![*it], all(Column::Release)].concat().join(" ");
        }
        if let Some(namespace) = namespace.first().filter(|it| !line.name.contains(**it)) {
            line.name = joined(&line.ecosystem, namespace, &line.name);
        }
        let count = |wanted| columns.iter().filter(|it| **it == wanted).count();
        let versions = match (count(Column::Versions), count(Column::Unclear)) {
            (0, _) if count(Column::Fixed) > 0 => {
                let each = all(Column::Fixed).into_iter().map(versions::before_fix);
                each.collect::<Result<Vec<_>>>()?.join(" || ")
            }
            (0, _) => bail!(
                "the heading does not say that these are the affected versions: \
                 call it `Affected versions`, over cells such as `<=2.14.1`, or `Fixed version`"
            ),
            (1, 0) => {
                let is_clean = |it: &&str| NOT_AFFECTED.contains(&&*it.to_lowercase());
                if let Some(status) = all(Column::Other).into_iter().find(is_clean) {
                    bail!("it says {status:?}, so its version may not be one that is affected");
                }
                all(Column::Versions).join(", ")
            }
            _ => bail!("several columns give versions: keep the one with those that are affected"),
        };
        Ok(if versions.is_empty() { line } else { Self { versions, ..line } })
    }

    fn alone(text: &str) -> Result<Self> {
        if text.starts_with("pkg:") {
            return Self::of_purl(text);
        }
        // As `list show --entries` prints it.
        if let Some((origin, rest)) =
            text.split_once(' ').filter(|_| Affected::parse(text).is_some())
        {
            let (name, versions) = rest.split_once(' ').unwrap_or((rest, "*"));
            return Ok(Self {
                ecosystem: origin.replace('*', "").trim_end_matches(':').into(),
                name: name.into(),
                versions: versions.into(),
            });
        }
        let found = LINE
            .captures(text)
            .with_context(|| format!("{:?} is not a package and its versions", start_of(text)))?;
        let versions = found.get(2).or(found.get(3)).map_or("", |it| it.as_str());
        Ok(Self { ecosystem: String::new(), name: found[1].into(), versions: versions.into() })
    }

    /// Such as `pkg:npm/%40scope/name@1.0.0`.
    fn of_purl(purl: &str) -> Result<Self> {
        let bare = purl["pkg:".len()..].split(['?', '#']).next().unwrap_or_default();
        let (kind, rest) = bare.split_once('/').context("its package URL has no name")?;
        let (path, version) =
            rest.rsplit_once('@').filter(|it| !it.0.is_empty()).unwrap_or((rest, ""));
        let [path, versions] =
            [path, version].map(|it| percent_decode_str(it).decode_utf8_lossy().into_owned());
        let (ecosystem, name) = match (kind, path.rsplit_once('/')) {
            ("deb" | "rpm" | "apk", Some((system, name))) => {
                (system.replace("redhat", "rhel"), name.into())
            }
            (_, Some((namespace, name))) => (kind.into(), joined(kind, namespace, name)),
            (_, None) => (kind.into(), path),
        };
        Ok(Self { ecosystem, name, versions })
    }

    fn add_to(self, advisory: &mut Advisory) -> Result<()> {
        let Self { ecosystem, name, versions } = self;
        let origin = match origins::named(&ecosystem) {
            Some((origin, _)) => origin,
            None if !ecosystem.is_empty() => {
                advisory.leave_out_ecosystem(&ecosystem, &name);
                return Ok(());
            }
            None if name.starts_with('@') => Origin::Library(Ecosystem::Npm),
            None if name.split_once(':').is_some_and(|it| it.0.contains('.')) => {
                Origin::Library(Ecosystem::Maven)
            }
            None => Origin::Any,
        };
        ensure!(
            !name[name.ceil_char_boundary(1)..].contains(['@', ',', '"']),
            "{:?} is not a package's name",
            start_of(&name)
        );
        let entry = |bounds: Vec<(Bound, String)>| Affected {
            origin: origin.clone(),
            name: name.clone(),
            bounds,
        };
        versions::spans(&versions)?.into_iter().try_for_each(|it| advisory.add(entry(it)))
    }
}

fn joined(ecosystem: &str, namespace: &str, name: &str) -> String {
    match origins::named(ecosystem).map(|it| it.0) {
        Some(Origin::Library(Ecosystem::Npm)) => {
            format!("@{}/{name}", namespace.trim_start_matches('@'))
        }
        Some(Origin::Library(Ecosystem::Go)) => format!("{namespace}/{name}"),
        _ if namespace.starts_with('@') => format!("{namespace}/{name}"),
        Some(Origin::Library(Ecosystem::Maven)) | None => format!("{namespace}:{name}"),
        Some(_) => name.into(),
    }
}
