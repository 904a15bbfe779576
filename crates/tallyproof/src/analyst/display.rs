//! An answer, laid out for a terminal.

use std::io;

use anstyle::Style;
use serde::Deserialize;
use serde_json::json;
use tallyproof_api::client::Client;
use tallyproof_api::explain::{self, HostsToCheck, ListKind, Split, Tone, Total};
use tallyproof_api::figures::{number, percent, roughly};
use tallyproof_sketch::{Answer, HostState};

use super::terminal::{
    BLUE, BOLD, DIM, GREEN, PLAIN, RED, YELLOW, harmless, paint, print, table, wrap,
};
use super::{groups, hits};

const NAMES_SHOWN: usize = 10;
const BAR_CELLS: u64 = 60;
const HOW_TO_ASK_WHY: &str = "  For why it failed on one host: tallyproof host why HOST QUESTION";

#[derive(Clone, Copy, PartialEq)]
enum UnheardHosts {
    OnlyInTheAnswer,
    CanBeFetched,
    AlreadyListed,
}

/// Prints a whole answer. With a client, it also looks up the hosts' stores and regions, and any
/// misspelt fact names.
pub fn answer(answer: &Answer, client: Option<&Client>, in_full: bool) -> io::Result<()> {
    let limit = limit(in_full);
    // Print the count first, so that it does not wait for the API lookups below.
    print(summary(answer))?;
    print(warnings(&answer.warnings))?;
    print(client.into_iter().flat_map(|client| likely_mistakes(client, answer)))?;
    print(bar(answer))?;
    print(client.filter(|_| answer.failed_count > 0).map(|_| paint(DIM, HOW_TO_ASK_WHY)))?;
    print(groups::chart(answer, in_full))?;
    let by_host =
        client.filter(|_| hits::are_in(answer)).map(|it| hits::by_host(answer, it, in_full));
    let is_listed = matches!(by_host, Some(Ok(_)));
    let complain = |error| warnings(&[format!("cannot show each host's entries: {error:#}")]);
    print(by_host.into_iter().flat_map(|it| it.unwrap_or_else(complain)))?;
    let has_more = has_more_matches(answer) || (answer.saved && answer.failed_count > 0);
    match client.filter(|_| has_more) {
        Some(client) if in_full => return saved_lists(answer, client),
        _ if is_listed => {}
        _ => print(hosts(answer, client, limit))?,
    }
    if client.is_some() && has_more_matches(answer) {
        print([paint(DIM, format!("  {}", how_to_list(answer)))])?;
    }
    let unheard = match client.is_some() && answer.saved {
        true => UnheardHosts::CanBeFetched,
        false => UnheardHosts::OnlyInTheAnswer,
    };
    print(missing(answer, unheard, limit))?;
    print(relays(answer, limit))
}

/// One name to a line, since there may be hundreds of thousands.
fn saved_lists(answer: &Answer, client: &Client) -> io::Result<()> {
    for (title, state) in [
        ("Hosts that match", HostState::Matched),
        ("Hosts on which the question failed", HostState::Failed),
        ("Unheard hosts", HostState::Unheard),
    ] {
        let list = client.answer_hosts(&answer.id.to_string(), state).map_err(io::Error::other)?;
        let lines = list.hosts.iter().map(|host| format!("  {}", harmless(host))).collect();
        print(section(title, lines, list.hosts.len(), usize::MAX))?;
    }
    print(missing(answer, UnheardHosts::AlreadyListed, usize::MAX))?;
    print(relays(answer, usize::MAX))
}

/// Whether more matches are saved with the answer than its `hosts` field lists.
fn has_more_matches(answer: &Answer) -> bool {
    explain::has_full_lists(answer) && answer.saved && explain::lists_only_some(answer)
}

fn how_to_list(answer: &Answer) -> String {
    format!("For every match: tallyproof answer show {} --hosts matched", answer.id)
}

/// A warning that the `hosts` field lists only some of the matches.
pub fn partial_hosts(answer: &Answer) -> Option<String> {
    has_more_matches(answer)
        .then(|| format!("`hosts` has only the matches that signed. {}", how_to_list(answer)))
}

/// The answer to a question for one host, without the account of the rest of the fleet.
pub fn verdict(answer: &Answer, client: &Client) -> io::Result<()> {
    let status = paint(tone(answer).bold(), explain::status(answer).to_uppercase());
    print(explain::verdict(answer).map(|it| format!("{status}  {}", paint(BOLD, it))))?;
    let values = answer.groups.iter().flatten().map(|it| it.label());
    print(values.map(|value| format!("  {}", harmless(&value))))?;
    print(warnings(&answer.warnings))?;
    print(likely_mistakes(client, answer))
}

pub fn saved(answer: &Answer) -> io::Result<()> {
    let line = unsaved(answer).unwrap_or_else(|| paint(DIM, format!("Saved as {}", answer.id)));
    print([String::new(), line])
}

pub fn unsaved(answer: &Answer) -> Option<String> {
    let text = "NOT SAVED: too few queriers confirmed it. Keep this output.";
    (!answer.saved).then(|| paint(RED.bold(), text))
}

pub fn about_unheard_stores() -> String {
    let where_to_look = "`tallyproof store outages` says which are down and which are cut off.";
    format!("{} {where_to_look}", explain::UNHEARD_STORES)
}

pub fn tone(answer: &Answer) -> Style {
    match explain::tone(answer) {
        Tone::Good => GREEN,
        Tone::Warn => YELLOW,
        Tone::Bad => RED,
    }
}

/// Not wrapped, so that a fix can be copied whole.
pub fn warnings(texts: &[String]) -> Vec<String> {
    let line = |text: &String| format!("{} {}", paint(YELLOW.bold(), "warning:"), harmless(text));
    texts.iter().map(line).collect()
}

/// Lists unknown fact names, if the question or its `group_by` failed on too many hosts.
pub fn likely_mistakes(client: &Client, answer: &Answer) -> Vec<String> {
    let question = explain::fails_too_often(answer).then_some(&answer.expression);
    let failed =
        question.into_iter().chain(answer.group_by.iter().filter(|_| answer.has_no_group_value()));
    failed.flat_map(|expression| unknown_facts(client, expression)).collect()
}

pub fn unknown_facts(client: &Client, expression: &str) -> Vec<String> {
    #[derive(Deserialize)]
    struct Checked {
        unknown: Vec<Unknown>,
    }
    #[derive(Deserialize)]
    struct Unknown {
        name: String,
        nearest: Option<String>,
    }

    let reply = client.post("/v1/check", &json!({ "where": expression }));
    let checked = reply.and_then(|reply| reply.json::<Checked>());
    let line = |Unknown { name, nearest }| {
        paint(YELLOW, harmless(&explain::unknown_fact(&name, nearest.as_deref())))
    };
    checked.into_iter().flat_map(|checked| checked.unknown).map(line).collect()
}

fn summary(answer: &Answer) -> Vec<String> {
    let status = paint(tone(answer).bold(), explain::status(answer).to_uppercase());
    let mut lines = vec![format!("{status}  {}", paint(BOLD, explain::headline(answer)))];
    lines.extend(wrap("", explain::account(answer).split(' ')));
    lines.extend(wrap("", remarks(answer).split(' ')));
    lines
        .extend(explain::facts_age(answer).map(|age| paint(DIM, format!("The facts were {age}."))));
    for sentence in answer.scanned.iter().map(|it| harmless(it)).chain(explain::waiting(answer)) {
        lines.extend(wrap("", sentence.split(' ')).into_iter().map(|line| paint(DIM, line)));
    }
    lines
}

/// How far the count may be off, why, and what to do about it.
pub fn remarks(answer: &Answer) -> String {
    let mut text = String::new();
    text.extend(explain::ranges(answer).into_iter().map(|range| range + " "));
    if let Some(receipts) = answer.matching_receipts.filter(|_| explain::is_sample(answer)) {
        text += &format!("The count is from a sample; receipts say {}. ", number(receipts));
    }
    if let Some(reason) = &answer.reason {
        text += &format!("Why: {}. ", harmless(reason));
    }
    text + explain::advice(answer)
}

/// The registered hosts that did one thing.
pub struct Part {
    pub label: &'static str,
    pub hosts: u64,
    pub figure: String,
    pub share: String,
}

pub fn parts(answer: &Answer) -> Vec<Part> {
    let Split { matched, not_matched, failed, unheard, switched_off } = explain::split(answer);
    let has_receipts = explain::has_receipts(answer);
    let parts = [
        ("matched", matched),
        ("did not match", not_matched),
        ("failed", failed),
        ("unheard", unheard),
        ("switched off", switched_off),
        ("dormant", answer.dormant),
    ];
    let part = |&(label, hosts)| {
        let figure = match hosts {
            _ if has_receipts => number(hosts),
            _ if label == "matched" => explain::figure(answer),
            0 => "none seen".into(),
            _ => format!("~{}", roughly(hosts)),
        };
        Part {
            label,
            hosts,
            figure,
            share: percent(hosts as f64 / answer.registered.max(1) as f64),
        }
    };
    // Answers from the first release have no count of switched-off hosts.
    parts[..4 + usize::from(has_receipts) + usize::from(answer.dormant > 0)]
        .iter()
        .map(part)
        .collect()
}

/// Each part has its own character, so that the bar reads without colour too.
fn bar(answer: &Answer) -> Vec<String> {
    let marks = [("█", BLUE), ("░", PLAIN), ("x", RED), ("?", YELLOW), ("-", DIM), (".", DIM)];
    let registered = answer.registered.max(1);
    let (mut bar, mut legend) = (String::from("  "), Vec::new());
    for (Part { label, hosts, figure, share }, (mark, style)) in
        parts(answer).into_iter().zip(marks)
    {
        let cells = ((hosts * BAR_CELLS + registered / 2) / registered).max(hosts.min(1));
        bar += &paint(style, mark.repeat(cells.min(BAR_CELLS) as usize));
        let share = paint(DIM, format!("{share:>7}"));
        legend.push(format!("  {} {label:<14}{figure:>10} {share}", paint(style, mark)));
        let kinds = [("away", answer.away), ("cut off", answer.cut_off)];
        for (kind, hosts) in kinds.into_iter().filter(|it| it.1 > 0 && label == "unheard") {
            legend.push(paint(DIM, format!("      {kind:<12}{:>10}", number(hosts))));
        }
    }
    bar += &paint(DIM, format!(" {} hosts", number(answer.registered)));
    [vec![String::new(), bar], legend].concat()
}

/// Up to `limit` of the matches that signed, and their title.
pub fn some_matches(answer: &Answer, limit: usize) -> (&'static str, Vec<&String>) {
    let title = match answer.exact {
        _ if explain::lists_only_some(answer) => "A random sample of the matches",
        true => "Hosts that match",
        false => "Hosts that are proven to match",
    };
    // Pick names at even steps. They are sorted, so the first few would all be from one store.
    let (total, few) = (answer.hosts.len(), answer.hosts.len().min(limit));
    (title, (0..few).map(|n| &answer.hosts[n * total / few]).collect())
}

fn hosts(answer: &Answer, client: Option<&Client>, limit: usize) -> Vec<String> {
    #[derive(Deserialize)]
    struct Places {
        places: Vec<Place>,
    }
    #[derive(Deserialize)]
    struct Place {
        region: String,
        store: String,
        host: String,
    }

    let ((title, shown), total) = (some_matches(answer, limit), answer.hosts.len());
    let places = client.filter(|_| !shown.is_empty()).and_then(|client| {
        client.post("/v1/places", &json!({ "hosts": shown })).ok()?.json::<Places>().ok()
    });
    let Some(Places { places }) = places.filter(|found| found.places.len() == shown.len()) else {
        return names(title, &answer.hosts, limit);
    };
    let rows: Vec<_> = (places.into_iter())
        .map(|place| {
            [(DIM, format!("  {}", place.region)), (DIM, place.store), (PLAIN, place.host)]
        })
        .collect();
    let mut lines = section(title, table(&rows), total, limit);
    lines.push(paint(DIM, format!("  For one host: tallyproof host show {}", harmless(shown[0]))));
    lines
}

/// Each list of what the count leaves out, with what to do about it.
fn missing(answer: &Answer, unheard: UnheardHosts, limit: usize) -> Vec<String> {
    let mut lines = Vec::new();
    for HostsToCheck { title, kind, total, hosts, advice } in explain::hosts_to_check(answer) {
        let is_unheard = kind == ListKind::Unheard;
        if is_unheard && unheard == UnheardHosts::AlreadyListed {
            continue;
        }
        let shown: Vec<_> = hosts.iter().take(limit).map(|host| harmless(host)).collect();
        let mut list = vec![String::new(), paint(BOLD, format!("{title} ({total})"))];
        list.extend(wrap("  ", shown.iter().map(String::as_str)));
        let more = total.least().saturating_sub(shown.len() as u64);
        let at_least = if total == Total::Exactly(total.least()) { "" } else { "at least " };
        let how = if hosts.len() > limit { ". --all lists more" } else { "" };
        list.extend(
            (more > 0).then(|| paint(DIM, format!("  and {at_least}{} more{how}", number(more)))),
        );
        lines.extend(with_step(list, &advice));
        if is_unheard && more > 0 && unheard == UnheardHosts::CanBeFetched {
            let command = format!("tallyproof answer show {} --hosts unheard", answer.id);
            lines.push(paint(DIM, format!("  For all: {command}")));
        }
    }
    let stores = names("Unheard stores", &answer.unheard_stores, limit);
    [lines, with_step(stores, &about_unheard_stores())].concat()
}

/// Appends advice on what to do next to a section, unless the section is empty.
fn with_step(mut section: Vec<String>, step: &str) -> Vec<String> {
    if !section.is_empty() {
        section.extend(wrap("  ", step.split(' ')).into_iter().map(|line| paint(DIM, line)));
    }
    section
}

/// How many names a list shows.
pub fn limit(in_full: bool) -> usize {
    if in_full { usize::MAX } else { NAMES_SHOWN }
}

pub fn names(title: &str, names: &[String], limit: usize) -> Vec<String> {
    let shown: Vec<_> = names.iter().take(limit).map(|name| harmless(name)).collect();
    section(title, wrap("  ", shown.iter().map(String::as_str)), names.len(), limit)
}

fn relays(answer: &Answer, limit: usize) -> Vec<String> {
    let mut relays: Vec<_> = answer.named_relays.iter().collect();
    relays.sort_by_key(|named| !named.proven);
    let lines = relays.iter().take(limit).map(|named| {
        let name = paint(if named.proven { RED } else { YELLOW }, harmless(&named.relay));
        format!("  {name} {}", explain::charge(named))
    });
    let step = match relays.iter().all(|named| named.proven) {
        true => "They are quarantined. `tallyproof relay list --proof RELAY` prints the proof.",
        false => &format!(
            "{} `tallyproof store list` shows which unheard stores use them.",
            explain::UNPROVEN_RELAYS
        ),
    };
    with_step(section("Named relays", lines.collect(), relays.len(), limit), step)
}

fn section(title: &str, mut lines: Vec<String>, total: usize, limit: usize) -> Vec<String> {
    if total == 0 {
        return Vec::new();
    }
    if total > limit {
        lines.push(paint(DIM, format!("  and {} more, which --all lists", total - limit)));
    }
    [vec![String::new(), paint(BOLD, format!("{title} ({})", number(total as u64)))], lines]
        .concat()
}
