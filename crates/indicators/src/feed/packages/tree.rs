//! Packages in JSON of any layout: rows as objects or lists, lines, or a map from names to versions.
//!
//! Every list and object is walked, whatever its key. What may be a package is taken or reported.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use regex::Regex;
use serde_json::Deserializer;
use tallyproof_question::list::Origin;

use super::super::lazy::{DAMAGED, Json};
use super::columns::Column;
use super::line::Line;
use super::{Advisory, origins, versions};
use crate::regex;

/// Each level is scanned once more.
const MAX_DEPTH: u8 = 40;
const UNCLEAR: &str = "the JSON does not say that they are packages, or which versions";

/// The words under these keys are about the packages, and are none themselves.
static ASIDE: LazyLock<Regex> = LazyLock::new(|| {
    regex(
        "(?i)^(?:tag|keyword|aliase|source|ref|reference|link|url|author|credit|maintainer|vendor|\
         note|cve|cwe|licen[cs]e)s?$",
    )
});
/// So are these, which have numbers and versions of their own.
static NUMBERED: LazyLock<Regex> =
    LazyLock::new(|| regex("(?i)^(?:score|severity|cvss.*|meta(?:data)?)s?$"));

type Members<'a> = Vec<(Cow<'a, str>, Json<'a>)>;

/// Where a value stands.
#[derive(Clone, Copy, Default)]
struct Place<'a> {
    key: &'a str,
    /// That of the nearest key or member that names one.
    ecosystem: &'a str,
    is_aside: bool,
    is_item: bool,
    depth: u8,
}

struct Reader<'a> {
    advisory: &'a mut Advisory,
    entries: usize,
}

pub fn read(text: &str, advisory: &mut Advisory) -> Result<()> {
    let mut reader = Reader { advisory, entries: 0 };
    let values = Deserializer::from_str(text).into_iter().collect::<Result<Vec<_>, _>>();
    let values: Vec<Json<'_>> = values.context(DAMAGED)?;
    match values[..] {
        [one] => reader.value(one, Place::default()),
        _ => reader.list(&values, Place::default()),
    }
}

impl Reader<'_> {
    fn take(&mut self, line: Result<Line>, place: Place<'_>) -> Result<()> {
        self.entries += 1;
        let with_ecosystem = |mut line: Line| {
            if line.ecosystem.is_empty() {
                line.ecosystem = place.ecosystem.into();
            }
            line
        };
        self.advisory.take(&format!("entry {}", self.entries), line.map(with_ecosystem))
    }

    fn doubt(&mut self, what: &str, place: Place<'_>) {
        if !place.is_aside {
            self.advisory.leave_out(UNCLEAR, what);
        }
    }

    fn value(&mut self, value: Json<'_>, place: Place<'_>) -> Result<()> {
        ensure!(place.depth < MAX_DEPTH, "this JSON is nested over {MAX_DEPTH} deep");
        let place = Place { depth: place.depth + 1, ..place };
        if value.is_array() {
            self.list(&items(value)?, place)
        } else if value.is_object() {
            self.object(&members(value)?, place)
        } else {
            Ok(())
        }
    }

    fn list(&mut self, all: &[Json<'_>], place: Place<'_>) -> Result<()> {
        let (place, mut heading) = (Place { is_item: true, ..place }, None::<Vec<Column>>);
        let full_row = all
            .iter()
            .filter(|it| it.is_object())
            .find_map(|it| members(*it).ok().filter(|members| columns_of_row(members).is_some()));
        for &item in all {
            if let Some(text) = item.text() {
                self.line(&text, place)?;
            } else if let Some(cells) = cells(item) {
                match (Column::all_under(&cells), &heading, &cells[..]) {
                    (Some(columns), ..) => heading = Some(columns),
                    (_, Some(columns), _) => self.take(Line::of_row(columns, &cells), place)?,
                    (.., [name, rest @ ..]) if rest.iter().any(|it| versions::are_in(it)) => {
                        self.take(Ok(Line::new(name, &rest.join(" || "))), place)?;
                    }
                    _ => self.value(item, place)?,
                }
            } else if let Some(short) = full_row.as_ref().and_then(|it| short_row(item, it)) {
                self.take(short, place)?;
            } else {
                self.value(item, place)?;
            }
        }
        Ok(())
    }

    /// Under a key that says nothing, a bare word may be a package or anything else.
    fn line(&mut self, text: &str, place: Place<'_>) -> Result<()> {
        let is_labelled = place.key.is_empty() || is_for_packages(place.key);
        match Line::alone(text) {
            line if is_labelled && !place.is_aside => self.take(line, place)?,
            Ok(line) if !place.is_aside && versions::are_in(&line.versions) => {
                self.take(Ok(line), place)?;
            }
            Ok(line) if !Origin::Any.could_name(&line.name) && text.contains("://") => {}
            Err(_) if !text.contains(['@', '<', '>', '=']) || text.contains("://") => {}
            _ => self.doubt(text, place),
        }
        Ok(())
    }

    fn object(&mut self, all: &Members<'_>, place: Place<'_>) -> Result<()> {
        let text_under = |wanted| {
            let own = all.iter().filter(move |it| Column::under(&it.0) == wanted);
            own.filter_map(|it| it.1.text())
        };
        let ecosystem = text_under(Column::Ecosystem)
            .find(|it| origins::is_named_by(it) || !origins::named(it).is_empty());
        let place = Place { ecosystem: ecosystem.as_deref().unwrap_or(place.ecosystem), ..place };
        let (name, before) = (text_under(Column::Name).next(), self.entries);
        let is_an_entry = |(key, value): &&(Cow<'_, str>, Json<'_>)| {
            let are_versions =
                |it: String| versions::are_in(&it) || !it.is_empty() && versions::mean_every(&it);
            !Column::under(key).has_versions() && cell(*value).is_some_and(are_versions)
        };
        let row = columns_of_row(all).or_else(|| columns_under_a_name(all, place));
        // An empty value in a map means every version, and in a row or among lists of rows nothing.
        let may_be_empty = row.is_none() && all.iter().all(|it| cell(it.1).is_some());
        let is_empty = |it: Json<'_>| may_be_empty && cell(it).is_some_and(|it| it.is_empty());
        let entries = all.iter().filter(|it| is_an_entry(it) || is_empty(it.1)).count();
        let is_map = !place.is_aside && 2 * entries > all.len();
        let may_be_a_map = row.is_none()
            && all.iter().any(|it| is_an_entry(&it))
            && all.iter().all(|it| is_an_entry(&it) || is_empty(it.1) || it.1.scalar().is_some());
        let row = row.filter(|_| !is_map);
        // A package may be called as a note is, such as `url`. Then its value shows what it is.
        let is_like_a_package = |it: &(Cow<'_, str>, Json<'_>)| {
            let place = Place { key: &it.0, ..Place::default() };
            let own = it.1.is_object().then(|| members(it.1).ok()).flatten();
            is_an_entry(&it) || own.is_some_and(|own| columns_under_a_name(&own, place).is_some())
        };
        let is_of_packages = LazyCell::new(|| {
            let mut others = all.iter().filter(|it| !is_a_note(&it.0)).peekable();
            others.peek().is_none() || others.any(is_like_a_package)
        });
        for member @ (key, value) in all {
            let (column, mut is_aside) = (Column::under(key), is_a_note(key));
            if is_aside && !is_map && row.is_none() && !place.is_aside && is_like_a_package(member)
            {
                match NUMBERED.is_match(key) {
                    _ if is_for_packages(place.key) => is_aside = false,
                    true => {}
                    false if *is_of_packages => is_aside = false,
                    false => self.doubt(key, place),
                }
            }
            let is_of_an_ecosystem = origins::is_named_by(key) || !origins::named(key).is_empty();
            let inner = Place {
                key,
                ecosystem: if is_of_an_ecosystem { key } else { place.ecosystem },
                is_aside: place.is_aside && key != "packages" || is_aside,
                is_item: false,
                depth: place.depth,
            };
            match cell(*value) {
                // A row's other cells are notes. But it may have further lines or rows beneath it.
                Some(_) if row.is_some() && key == "packages" => self.value(*value, inner)?,
                Some(_) if row.is_some() && (place.is_item || column.has_versions()) => {}
                Some(versions) if is_map || row.is_none() && is_alone(key, &versions, inner) => {
                    self.take(Ok(Line::new(key, &versions)), place)?;
                }
                Some(versions) if column.has_versions() && place.is_item => {
                    self.doubt(&format!("{key} {versions}"), place);
                }
                _ if value.is_text() && column == Column::Name && row.is_none() => {
                    let is_a_title = place.depth == 1 && key == "name";
                    let name = value.text().filter(|_| !is_a_title);
                    name.inspect(|it| self.doubt(it, place));
                }
                Some(text) if may_be_a_map && value.is_text() && text != place.ecosystem => {
                    self.doubt(&format!("{key} {text}"), inner);
                }
                _ if row.is_some() && place.is_item && column != Column::Name => {
                    self.value(*value, Place { is_aside: true, ..inner })?;
                }
                _ => self.value(*value, inner)?,
            }
        }
        let Some(columns) = row else { return Ok(()) };
        let is_named_by_key = columns.len() > all.len();
        if self.entries > before && place.depth == 1 {
            // It is likely to be the file's own name and version.
            self.doubt(&name.unwrap_or_default(), place);
        } else if !place.is_aside || is_named_by_key && all.iter().any(|it| it.0 == "versions") {
            let cells = all.iter().map(|it| whole_cell(it.1));
            let cells = Vec::from_iter(cells.chain(is_named_by_key.then(|| place.key.into())));
            // A package's name may start as an ecosystem's does.
            let ecosystem =
                if is_named_by_key && place.ecosystem == place.key { "" } else { place.ecosystem };
            self.take(Line::of_row(&columns, &cells), Place { ecosystem, ..place })?;
        } else if let Some(name) = name.filter(|_| place.key != "metadata") {
            self.advisory.leave_out(UNCLEAR, &name);
        }
        Ok(())
    }
}

fn is_a_note(key: &str) -> bool {
    ASIDE.is_match(key) || NUMBERED.is_match(key)
}

/// Whether the key says that packages are under it.
fn is_for_packages(key: &str) -> bool {
    Column::under(key) == Column::Name
        || !origins::named(key).is_empty()
        || origins::is_named_by(key)
}

/// Whether it is a package with its versions, among members of other kinds.
fn is_alone(key: &str, cell: &str, place: Place<'_>) -> bool {
    matches!(Column::under(key), Column::Unknown | Column::End | Column::Other)
        && !place.is_aside
        && versions::are_in(cell)
        && Origin::Any.could_name(key)
}

fn members(object: Json<'_>) -> Result<Members<'_>> {
    let mut all = Vec::new();
    object.each(|key, value| {
        all.push((key, value));
        Ok(())
    })?;
    Ok(all)
}

fn items(list: Json<'_>) -> Result<Vec<Json<'_>>> {
    Ok(members(list)?.into_iter().map(|it| it.1).collect())
}

/// `None` unless it is a list of strings and numbers.
fn cells(list: Json<'_>) -> Option<Vec<Cow<'_, str>>> {
    list.is_array().then(|| items(list).ok())??.into_iter().map(Json::scalar).collect()
}

/// `None` for what has objects or further lists in it.
fn cell(value: Json<'_>) -> Option<String> {
    match value.written() {
        "null" => Some(String::new()),
        _ => value.scalar().map(Cow::into_owned).or_else(|| Some(cells(value)?.join(" || "))),
    }
}

fn whole_cell(value: Json<'_>) -> String {
    cell(value).unwrap_or_else(|| value.written().into())
}

/// `None` unless the object is a row. Only a string can be its name.
fn columns_of_row(all: &Members<'_>) -> Option<Vec<Column>> {
    let is_no_name = |it: &(Cow<'_, str>, Json<'_>)| {
        !it.1.is_text() && matches!(Column::under(&it.0), Column::Name | Column::Indicator)
    };
    let keys = all.iter().map(|it| if is_no_name(it) { "-" } else { &it.0 });
    Column::all_under(&Vec::from_iter(keys))
}

/// For `"left-pad": {"versions": [...]}`, with one more for the key.
fn columns_under_a_name(all: &Members<'_>, place: Place<'_>) -> Option<Vec<Column>> {
    let columns = Vec::from_iter(all.iter().map(|it| Column::under(&it.0)));
    let has_rows = all.iter().any(|it| Column::under(&it.0) == Column::Name && it.1.is_array());
    let is_one = !place.is_item
        && !place.key.is_empty()
        && !has_rows
        && columns.iter().any(|it| it.has_versions());
    let others = columns.into_iter().map(|it| if it == Column::Name { Column::Other } else { it });
    is_one.then(|| others.chain([Column::Name]).collect())
}

/// An object that has a name, and no key that the `full` row beside it lacks.
fn short_row(item: Json<'_>, full: &Members<'_>) -> Option<Result<Line>> {
    let own = item.is_object().then(|| members(item).ok())??;
    let is_short = !own.is_empty()
        && own.len() < full.len()
        && columns_of_row(&own).is_none()
        && own.iter().all(|it| full.iter().any(|other| other.0 == it.0));
    let cell = |key| own.iter().find(|it| it.0 == key).map_or(String::new(), |it| whole_cell(it.1));
    let cells = full.iter().map(|it| cell(&*it.0));
    let columns = columns_of_row(full).filter(|_| is_short)?;
    Some(Line::of_row(&columns, &Vec::from_iter(cells)))
}
