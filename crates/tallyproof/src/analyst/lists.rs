//! `tallyproof list`: publish an advisory's or a feed's entries, and find the hosts that touched them.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::{Args, Subcommand};
use tallyproof_api::client::{Client, Reply};
use tallyproof_api::figures::plural;
use tallyproof_api::lists::{
    AllLists, NamedList, NewFamily, NewList, Publication, PublishedFamily, PublishedList,
    ShownList, contents, is_named_after, of_kind,
};
use tallyproof_daemon::cli::Connection;
use tallyproof_indicators::feed::{Doubtful, FeedList, FeedLists, MAX_FILE_BYTES, Reading, Wanted};
use tallyproof_question::list::{ListKind, MAX_ENTRIES, written_name};
use tallyproof_question::{LIBRARIES, MAX_EXPRESSION_BYTES, Question};
use tallyproof_sketch::{Answer, AskOptions, Status};

use super::terminal::{PLAIN, harmless, heading, print, print_json, table, with_progress};
use super::{ask, display, hits};
use crate::arguments::{escaped, seconds};

const LISTS: &str = "/v1/lists";
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const HOSTS_FOR_EACH_NOT_AWAITED: u64 = 1000;
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// Publish addresses, domains, hashes, packages or texts for questions to look up
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof list publish aa27 --from advisory.csv
  tallyproof list check aa27 --since 7d
  tallyproof ask 'connections.exists(c, c.remote_address in lists.aa27_addresses)' --hits"#)]
pub struct List {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Action {
    /// Publish a file's entries, or their next version
    ///
    /// A file of several kinds gives NAME_addresses, NAME_domains and so on. A list keeps its
    /// name when a later file has more kinds, or fewer. It exits with 4 if it has left out packages.
    Publish(Publish),
    /// Ask which hosts have touched an entry, and which entry. It exits as `ask` does
    Check(Check),
    /// List the lists that are in force
    List {
        #[arg(long)]
        json: bool,
    },
    /// Print a list's kind, size, version and publisher
    Show {
        name: String,
        /// Print its entries, one to a line
        #[arg(long)]
        entries: bool,
        #[arg(long)]
        json: bool,
    },
    /// Have hosts drop a list, or all those that one file gave
    Withdraw { name: String },
}

#[derive(Args)]
struct Publish {
    name: String,
    /// Text, CSV, STIX 2, MISP or OSV, defanged or not. `-` is standard input
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// Take only this kind [default: addresses, domains, hashes and packages]
    #[arg(long, value_parser = PossibleValuesParser::new(ListKind::ALL.map(ListKind::name))
        .try_map(|name| serde_json::from_value::<ListKind>(name.into())))]
    kind: Option<ListKind>,
    /// Take only the column with this heading, or this key of JSON. The list remembers it
    #[arg(long, value_name = "HEADING")]
    column: Option<String>,
    /// What to do with an entry that has two readings, in place of refusing the file. The list
    /// remembers it
    #[arg(long, value_parser = PossibleValuesParser::new(["take", "skip"])
        .try_map(|name| serde_json::from_value::<Doubtful>(name.into())))]
    doubtful: Option<Doubtful>,
    /// Say that NAME_domains and the like are this file's, where an earlier release left that open
    #[arg(long)]
    adopt: bool,
    /// Leave out a damaged entry, such as a hash that has lost a digit, in place of refusing the file
    #[arg(long)]
    skip_damaged: bool,
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
    /// Who may change it while others' monitors read it. Needs the admin role
    #[arg(long, value_name = "NAME")]
    owner: Option<String>,
    /// Print the entries and all that is left out, and publish nothing. It needs no fleet
    #[arg(long)]
    dry_run: bool,
    /// Print one JSON object for each list
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
struct Check {
    /// A list, or the name that a file of several kinds was published under
    name: String,
    /// How far back to look
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = seconds)]
    since: u32,
    #[command(flatten)]
    asking: Asking,
}

#[derive(Args)]
pub struct Asking {
    /// How long to go on asking while the lists are on their way, or hosts scan for libraries
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = seconds)]
    wait: u32,
    /// List every host, store and relay that the answer names
    #[arg(long)]
    all: bool,
    /// Print the answer as the API gave it
    #[arg(long)]
    pub json: bool,
}

impl List {
    pub fn run(self) -> Result<ExitCode> {
        let client = || self.connection.client();
        match self.action {
            Action::Check(Check { name, since, asking }) => {
                return asking.check(&client()?, &name, Some(since), &[]);
            }
            Action::Publish(publish) if publish.dry_run => {
                return publish.print(publish.read(&[])?);
            }
            Action::Publish(publish) => return publish.run(&client()?),
            Action::List { json } => match client()?.get(LISTS)?.success()? {
                reply if json => print_json(&reply.body)?,
                reply => print(listing(&reply.json::<AllLists>()?.lists))?,
            },
            Action::Show { name, entries, json } => {
                let route = if entries { with_entries(&name) } else { route(&name) };
                match client()?.get(&route)?.success()? {
                    reply if json => print_json(&reply.body)?,
                    reply => print(in_full(reply.json()?))?,
                }
            }
            Action::Withdraw { name } => {
                let client = client()?;
                let lists = or_refusal(&client, &name, family(&client, &name)?)?;
                client.delete(&family_route(&name))?.success()?;
                print(lists.iter().map(|it| format!("withdrew {}", it.list.name)))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Publish {
    fn read(&self, earlier: &[ShownList]) -> Result<FeedLists> {
        let given = Reading { column: self.column.clone(), doubtful: self.doubtful };
        let mut earlier =
            earlier.iter().filter(|it| self.kind.is_none_or(|kind| kind == it.list.kind));
        let reading = given.or(earlier.find_map(|it| it.list.reading.as_ref()));
        if let Some(column) = reading.column.as_ref().filter(|_| self.column.is_none()) {
            eprintln!("Taking only {:?}, as the last time.", harmless(column));
        }
        let wanted = Wanted { kind: self.kind, reading, skip_damaged: self.skip_damaged };
        read_feed(&self.from, |it| FeedLists::read(it, &wanted))
    }

    fn print(&self, feed: FeedLists) -> Result<ExitCode> {
        feed.left_out.iter().for_each(|it| eprintln!("left out\t{}", harmless(it)));
        for list in feed.lists {
            match self.json {
                true => print_json(&serde_json::to_vec(&list)?)?,
                false => print(
                    list.entries.iter().map(|it| format!("{}\t{}", list.kind.name(), harmless(it))),
                )?,
            }
        }
        Ok(code_if_whole(!feed.lacks_part))
    }

    fn run(&self, client: &Client) -> Result<ExitCode> {
        let mut earlier = family(client, &self.name)?;
        let feed = self.read(&earlier)?;
        if feed.is_like_a_message {
            self.refuse_a_message(client, &earlier, &feed)?;
        }
        let FeedLists { lists, reading, lacks_part, .. } = feed;
        let reading = (self.column.is_some() || reading != Reading::default()).then_some(reading);
        let is_alone = lists.len() == 1 && earlier.is_empty();
        let with_name = |FeedList { kind, entries }| {
            let kept =
                earlier.iter().position(|it| it.list.kind == kind).map(|at| earlier.remove(at));
            let name = kept.map_or_else(|| new_name(&self.name, kind, is_alone), |it| it.list.name);
            let list = NewList {
                kind,
                entries,
                description: self.description.clone(),
                owner: self.owner.clone(),
                reading: reading.clone(),
            };
            NamedList { name, list }
        };
        let new =
            NewFamily { lists: lists.into_iter().map(with_name).collect(), adopt: self.adopt };
        for publication in publish(client, &self.name, &new)? {
            match self.json {
                true => print_json(&serde_json::to_vec(&publication.list)?)?,
                false => print([published(&publication)])?,
            }
        }
        for ShownList { list, .. } in earlier.iter().filter(|_| self.kind.is_none()) {
            eprintln!("The file has no {}, so {} stays as it was.", list.kind.name(), list.name);
        }
        Ok(code_if_whole(!lacks_part))
    }

    fn refuse_a_message(
        &self,
        client: &Client,
        earlier: &[ShownList],
        feed: &FeedLists,
    ) -> Result<()> {
        let mut old = Vec::new();
        for ShownList { list, .. } in
            earlier.iter().filter(|it| self.kind.is_none_or(|kind| kind == it.list.kind))
        {
            old.extend(entries(client, &list.name)?);
        }
        feed.refuse_a_message(&self.name, &old)
            .with_context(|| format!("in {}", self.from.display()))
    }
}

impl Asking {
    /// Asks which hosts have an entry of the lists of this name. `since` is for those of indicators.
    /// An answer counts only if it is about the entries that the caller has just `published`.
    pub fn check(
        &self,
        client: &Client,
        name: &str,
        since: Option<u32>,
        published: &[Publication],
    ) -> Result<ExitCode> {
        let ask = || {
            // A check changes nothing, and one list too few would hide a match. So it goes by names alone.
            let is_meant = |it: &PublishedList| {
                is_named_after(name, &it.name, it.kind)
                    && (since.is_some() || it.kind == ListKind::Packages)
            };
            let lists = or_refusal(client, name, in_force(client, is_meant)?)?;
            let expression = question(&lists)?;
            Ok((self.ask(client, (&expression, published), since)?, expression))
        };
        let (reply, expression) = match ask() {
            Ok(all) => all,
            Err(error) => return ask::refuse(&error, self.json),
        };
        if self.json {
            print_json(&reply.body)?;
        }
        let Some(answer) = ask::answer_or_complain(reply, &expression)? else {
            return Ok(ExitCode::from(ask::REFUSED));
        };
        if !self.json {
            display::answer(&answer, Some(client), self.all)?;
            display::saved(&answer)?;
        }
        Ok(ExitCode::from(ask::exit_code(&answer)))
    }

    /// Asks until the lists, and any scans for libraries, have got as far as they are going to.
    fn ask(
        &self,
        client: &Client,
        (expression, published): (&str, &[Publication]),
        since: Option<u32>,
    ) -> Result<Reply> {
        eprintln!("Asking: {}", harmless(expression));
        let question = Question::compile(expression)?;
        // The count matters more than which entry each match has.
        let fits = |by: &String| expression.len() + by.len() <= MAX_EXPRESSION_BYTES;
        let options = AskOptions {
            since_s: since.filter(|_| question.reads_history()),
            ..AskOptions::grouped_by(Some(hits::grouping(expression)).filter(fits))
        };
        let until = Instant::now() + Duration::from_secs(self.wait.into());
        let (mut pause, mut lacked) = (FIRST_PAUSE, u64::MAX);
        let mut may_be_scanning = question.facts().any(|it| it == LIBRARIES);
        loop {
            let reply = with_progress("Asking the fleet", || {
                client.for_one_question().ask_with(expression, &options)
            })?;
            let Ok(Answer { lacking_count, failed_count, status, lists, .. }) = reply.json() else {
                return Ok(reply);
            };
            for PublishedList { name, digest, .. } in published.iter().map(|it| &it.list.list) {
                ensure!(
                    lists.iter().any(|it| it.digest == *digest),
                    "somebody has replaced the list {name} meanwhile: check again with a --name of your own"
                );
            }
            let has_lists =
                lacking_count == 0 || status == Status::Verified && lacking_count >= lacked;
            let has_settled = has_lists && !(may_be_scanning && failed_count > lacking_count);
            if has_settled || Instant::now() + pause > until {
                return Ok(reply);
            }
            if !has_lists {
                eprintln!("Waiting for the lists to reach {}.", plural(lacking_count, "more host"));
            } else if let Some(hosts) = scanning(client) {
                eprintln!("Waiting for {} to scan for libraries.", plural(hosts, "host"));
            } else {
                // Their scans may have ended since they failed.
                may_be_scanning = false;
                continue;
            }
            thread::sleep(pause);
            (pause, lacked) = (pause.mul_f64(1.5).min(LONGEST_PAUSE), lacking_count);
        }
    }
}

/// How many hosts have yet to list their libraries, unless they are as few as have always just booted.
fn scanning(client: &Client) -> Option<u64> {
    let reply = client
        .for_one_question()
        .ask_with(r#"library_scan.state == "pending""#, &AskOptions::default());
    let Answer { count, complement, .. } = reply.ok()?.json().ok()?;
    count.filter(|it| *it > complement.unwrap_or(0) / HOSTS_FOR_EACH_NOT_AWAITED)
}

fn question(lists: &[ShownList]) -> Result<String> {
    let parts = Vec::from_iter(lists.iter().filter_map(|it| it.expression.as_deref()));
    for text in lists.iter().filter(|it| it.expression.is_none()) {
        let list = written_name(&text.list.name);
        let advice = format!(
            "say what to look up in a list of text, as in: tallyproof ask 'processes.exists(p, p.name in {list})' --hits"
        );
        ensure!(!parts.is_empty(), advice);
        eprintln!("Not checked: {list}. You must {advice}");
    }
    Ok(parts.join(" || "))
}

/// For work that has gone well, but may have left out some of a file's packages.
pub fn code_if_whole(is_whole: bool) -> ExitCode {
    if is_whole { ExitCode::SUCCESS } else { ask::INCOMPLETE.into() }
}

/// Also prints its remarks.
pub fn read_feed(path: &Path, reader: impl Fn(&[u8]) -> Result<FeedLists>) -> Result<FeedLists> {
    let (source, mut bytes) = (path.display(), Vec::new());
    let mut read =
        |from: &mut dyn Read| from.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes);
    match path.as_os_str() == "-" {
        true => read(&mut io::stdin()),
        false => File::open(path).and_then(|mut file| read(&mut file)),
    }
    .with_context(|| format!("cannot read {source}"))?;
    let read = reader(&bytes).with_context(|| format!("in {source}"))?;
    read.remarks.iter().for_each(|it| eprintln!("{}", harmless(it)));
    Ok(read)
}

/// The name of a family's first list of this kind.
pub fn new_name(family: &str, kind: ListKind, is_alone: bool) -> String {
    if is_alone { family.into() } else { of_kind(family, kind) }
}

pub fn publish(client: &Client, name: &str, new: &NewFamily) -> Result<Vec<Publication>> {
    let publish = || client.put(&family_route(name), new)?.success()?.json();
    with_progress("Publishing", publish).map(|PublishedFamily { lists }| lists)
}

pub fn published(Publication { list, is_new }: &Publication) -> String {
    let PublishedList { name, kind, size, version, .. } = &list.list;
    let unchanged = if *is_new { "" } else { ", as before" };
    format!(
        "published {}: version {version}, {}{unchanged}",
        written_name(name),
        contents(*kind, *size)
    )
}

fn entries(client: &Client, name: &str) -> Result<Vec<String>> {
    let shown: ShownList = client.get(&with_entries(name))?.success()?.json()?;
    Ok(shown.entries.unwrap_or_default())
}

/// The lists that files have given under this name.
pub fn family(client: &Client, name: &str) -> Result<Vec<ShownList>> {
    in_force(client, |it| it.goes_by(name))
}

fn in_force(client: &Client, is_wanted: impl Fn(&PublishedList) -> bool) -> Result<Vec<ShownList>> {
    let AllLists { mut lists } = client.get(LISTS)?.success()?.json()?;
    lists.retain(|it| is_wanted(&it.list));
    Ok(lists)
}

/// The querier's refusal, if no list was `found` under this name.
fn or_refusal(client: &Client, name: &str, found: Vec<ShownList>) -> Result<Vec<ShownList>> {
    match found {
        none if none.is_empty() => Ok(vec![client.get(&route(name))?.success()?.json()?]),
        lists => Ok(lists),
    }
}

fn family_route(name: &str) -> String {
    route(name) + "/family"
}

fn route(name: &str) -> String {
    format!("{LISTS}/{}", escaped(name))
}

fn with_entries(name: &str) -> String {
    format!("{}?entries={MAX_ENTRIES}", route(name))
}

fn listing(lists: &[ShownList]) -> Vec<String> {
    if lists.is_empty() {
        return vec!["No list is in force.".into()];
    }
    let row = |it: &ShownList| {
        let PublishedList {
            name, kind, size, version, publisher, published_at, description, ..
        } = &it.list;
        let published = format!("{published_at} by {publisher}");
        [name.clone(), contents(*kind, *size), version.to_string(), published, description.clone()]
            .map(|text| (PLAIN, text))
    };
    let titles = heading(["Name", "Holds", "Version", "Published", "Description"]);
    table(&Vec::from_iter([titles].into_iter().chain(lists.iter().map(row))))
}

fn in_full(shown: ShownList) -> Vec<String> {
    if let Some(entries) = &shown.entries {
        return entries.iter().map(|it| harmless(it)).collect();
    }
    let about = format!(
        "Its owner is {}, and its digest {}.",
        harmless(&shown.list.owner),
        shown.list.digest
    );
    [listing(&[shown]), vec![about]].concat()
}
