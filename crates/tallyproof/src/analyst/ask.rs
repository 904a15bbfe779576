use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anstream::eprintln;
use anyhow::{Context, Error, Result, ensure};
use clap::Args;
use serde::Deserialize;
use serde_json::{Value, json};
use tallyproof_api::client::{Client, Progress, Reply};
use tallyproof_api::explain;
use tallyproof_api::figures::number;
use tallyproof_api::refusal::RefusalCode;
use tallyproof_daemon::cli::Connection;
use tallyproof_question::{Question, QuestionError};
use tallyproof_sketch::{Answer, AskOptions, Status};

use super::export::Export;
use super::terminal::{RED, harmless, paint, print_json, with_news};
use super::{display, hits, late};
use crate::arguments::{escaped, seconds};

pub const INCOMPLETE: u8 = 4;
pub const REFUSED: u8 = 5;
const ONLY_A_FLOOR: u8 = 7;

/// Ask the fleet a question
///
/// Exits with 0 if the answer is verified and saved, 3 if it is suspect, 4 if it is incomplete, 5
/// if the question was refused or no querier replied, and 6 if it is verified but not saved.
/// A mistake in the config, or a download that fails, exits with 1. It ends within 5 s, apart from
/// --settle and the downloads of --all and --export.
#[derive(Args)]
#[command(after_help = r#"Examples:
  tallyproof ask 'patch == "7.2" && "CVE-2026-31337" in signatures'
  tallyproof ask 'region == "west" && version(patch) < "7.10"' --all
  tallyproof ask 'size(signatures) > 0' --by patch
  tallyproof ask 'patch == "7.2"' --by region --export unpatched.csv
  tallyproof ask 'seen.domains.exists(d, d.name == "c2.example")' --since 7d
  tallyproof ask --host s0017-pos-04 true --by os.name
  tallyproof ask --named unpatched --json | jq -r '.hosts[]'"#)]
pub struct Ask {
    #[command(flatten)]
    wording: Wording,
    /// Changes nothing, since every count is exact and every answer lists its hosts
    #[arg(long = "census", hide = true)]
    _census: bool,
    /// Ask this host alone. With --by, also show that value if it matches
    #[arg(long)]
    host: Option<String>,
    /// Break the matches down by the value of this CEL expression
    #[arg(long, value_name = "EXPR")]
    by: Option<String>,
    /// Say which entries of lists each match has
    #[arg(long, conflicts_with_all = ["by", "named"])]
    hits: bool,
    /// How long to wait for a host that is late for the first time, once every path to it has been
    /// tried, such as 0 or 800ms. With 0 the answer comes soonest, and lists such a host as unheard
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    patience: Option<Duration>,
    /// How far back `seen` goes, such as 12h or 7d
    #[arg(long, value_name = "TIME", value_parser = seconds)]
    since: Option<u32>,
    /// Write the answer's hosts to a .csv or .jsonl file
    #[arg(long, value_name = "FILE", value_parser = Export::parse)]
    export: Option<Export>,
    /// List every host, store and relay that the answer names
    #[arg(long)]
    all: bool,
    /// Exit with 7, and not 0, if more hosts may match than were counted, as when any that could
    /// match is unheard or switched off, or the question failed on it
    #[arg(long)]
    certain: bool,
    /// Also wait up to 15 s for the unheard hosts, and print those that answer late. With --json,
    /// their record is a second line. The exit code still goes by the answer
    #[arg(long)]
    settle: bool,
    /// Print the answer as the API gave it
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

/// A question, spelt out or by name.
#[derive(Args, Clone)]
#[group(required = true, multiple = false)]
pub struct Wording {
    /// A CEL expression over one host's facts and labels
    expression: Option<String>,
    /// Ask the question that was saved under this name in the console
    #[arg(long, value_name = "NAME")]
    named: Option<String>,
}

impl Ask {
    pub fn run(mut self) -> Result<ExitCode> {
        let patient = self.connection.client()?;
        let client = patient.for_one_question();
        if self.hits {
            self.by = self.wording.expression.as_deref().map(hits::grouping);
        }
        let options = AskOptions {
            patience: self.patience,
            since_s: self.since,
            ..AskOptions::grouped_by(self.by)
        };
        let (expression, reply) = self.wording.ask(&client, self.host.as_deref(), &options);
        // A host that is not in the fleet would otherwise seem to say no.
        if let Some(host) = &self.host
            && reply.json().is_ok_and(|answer: Answer| answer.has_empty_scope())
            && let Err(error) = check_enrolled(&client, host)
        {
            return refuse(&error.context(format!("{host:?} was not asked")), self.json);
        }
        if self.json {
            print_json(&reply.body)?;
        }
        let Some(answer) = answer_or_complain(reply, &expression)? else {
            return Ok(ExitCode::from(REFUSED));
        };
        if self.json {
            display::warnings(&answer.warnings).iter().for_each(|line| eprintln!("{line}"));
            display::likely_mistakes(&client, &answer).iter().for_each(|line| eprintln!("{line}"));
            display::partial_hosts(&answer).iter().for_each(|line| eprintln!("{line}"));
            display::unsaved(&answer).iter().for_each(|line| eprintln!("{line}"));
        } else {
            match self.host {
                Some(_) => display::verdict(&answer, &client)?,
                None => display::answer(&answer, Some(&client), self.all)?,
            }
            display::saved(&answer)?;
        }
        match self.export {
            Some(export) if answer.saved => export.write(&patient, &answer.id.to_string(), None)?,
            Some(_) => eprintln!("error: nothing was exported, since the answer was not saved"),
            None => {}
        }
        match self.settle {
            true if answer.saved => late::settle_and_print(&patient, &answer, self.json, self.all)?,
            true => eprintln!("error: there is no late record, since the answer was not saved"),
            false => {}
        }
        Ok(ExitCode::from(match exit_code(&answer) {
            0 if self.certain && !explain::is_whole(&answer) => ONLY_A_FLOOR,
            code => code,
        }))
    }
}

impl Wording {
    /// Returns what was asked, and the reply. Any failure is a 503 refusal, so that scripts always
    /// get the same JSON shape.
    pub fn ask(
        mut self,
        client: &Client,
        host: Option<&str>,
        options: &AskOptions,
    ) -> (String, Reply) {
        let mut ask = || loop {
            let wording = self.look_up(client)?;
            if let Some(Err(mistake)) = host.map(|_| Question::compile(&wording)) {
                return Ok((wording, refusal_of_mistake(&mistake)));
            }
            let expression = host.map_or(wording.clone(), |it| explain::of_one_host(it, &wording));
            if self.named.is_some() {
                eprintln!("Asking it as it was last known: {}", harmless(&wording));
            }
            let reply = ask_in_view(client, &expression, options)?;
            // Only a majority can save an answer, and it also knows the current wording.
            if self.named.is_some() && reply.json().is_ok_and(|answer: Answer| answer.saved) {
                let latest = self.look_up(client)?;
                ensure!(self.named.is_none(), "the question may have been reworded: ask again");
                if latest != wording {
                    say_reworded(&latest);
                    continue;
                }
            }
            return Ok((expression, reply));
        };
        ask().unwrap_or_else(|error| (String::new(), refusal(&error)))
    }

    /// Once a name's wording is known to be current, it takes the place of the name. That holds for
    /// one question, which is why [`Self::ask`] uses the wording up.
    pub fn look_up(&mut self, client: &Client) -> Result<String> {
        let Some(name) = &self.named else {
            return Ok(self.expression.clone().unwrap_or_default());
        };
        let reply = client.get("/v1/questions")?.success()?;
        let list: Value = reply.json()?;
        let questions = || list["questions"].as_array().into_iter().flatten();
        let found = questions().find(|question| question["name"] == *name);
        let expression =
            found.and_then(|question| question["where"].as_str()).with_context(|| {
                let names: Vec<_> =
                    questions().filter_map(|other| other["name"].as_str()).collect();
                format!("no question is named {name:?}. These are: {names:?}")
            })?;
        if !reply.is_out_of_date {
            (self.named, self.expression) = (None, Some(expression.into()));
        }
        Ok(expression.into())
    }
}

pub fn say_reworded(wording: &str) {
    eprintln!("It has been reworded. Asking it as it is now: {}", harmless(wording));
}

/// Shows the figures so far, if a person is watching.
fn ask_in_view(client: &Client, expression: &str, options: &AskOptions) -> Result<Reply> {
    if !io::stderr().is_terminal() {
        return client.ask_with(expression, options);
    }
    let latest = Arc::new(Mutex::new(String::new()));
    let noted = latest.clone();
    let client = client.watching(move |Progress { heard, matched, pending }| {
        let [heard, matched, pending] = [heard, matched, pending].map(number);
        *noted.lock().expect("nothing panics under this lock") =
            format!(", so far {matched} of {heard} match, {pending} to come");
    });
    let news = || latest.lock().expect("nothing panics under this lock").clone();
    with_news("Asking the fleet", news, || client.ask_with(expression, options))
}

fn check_enrolled(client: &Client, host: &str) -> Result<()> {
    let known: Value = client.get(&format!("/v1/hosts/{}", escaped(host)))?.success()?.json()?;
    ensure!(known["until"].is_null(), "the host has left the fleet");
    Ok(())
}

/// Ends the command as if the question had been refused.
pub fn refuse(error: &Error, as_json: bool) -> Result<ExitCode> {
    let reply = refusal(error);
    if as_json {
        print_json(&reply.body)?;
    }
    answer_or_complain(reply, "").map(|_| ExitCode::from(REFUSED))
}

fn refusal(error: &Error) -> Reply {
    let (code, reason) = (RefusalCode::Unavailable, format!("{error:#}"));
    let refusal = json!({ "status": "refused", "code": code, "reason": reason });
    Reply {
        status: 503,
        body: refusal.to_string().into(),
        is_out_of_date: false,
        retry_after: None,
    }
}

fn refusal_of_mistake(mistake: &QuestionError) -> Reply {
    let (reason, QuestionError { line, column, .. }) = (mistake.to_string(), mistake);
    let refusal = json!({
        "status": "refused", "code": RefusalCode::InvalidQuestion, "reason": reason,
        "line": line, "column": column,
    });
    Reply {
        status: 400,
        body: refusal.to_string().into(),
        is_out_of_date: false,
        retry_after: None,
    }
}

/// Explains a refusal on stderr, with a caret under any mistake.
pub fn answer_or_complain(reply: Reply, expression: &str) -> Result<Option<Answer>> {
    #[derive(Deserialize)]
    struct Position {
        line: usize,
        column: usize,
    }

    let position = reply.json::<Position>();
    let message = match reply.success() {
        Ok(reply) => return reply.json().map(Some),
        Err(reason) => reason.to_string(),
    };
    eprintln!("{} {}", paint(RED.bold(), "refused:"), harmless(&message));
    if let Ok(Position { line, column }) = position {
        let caret = QuestionError { message, line, column }.caret(expression);
        let (source, mark) = caret.split_once('\n').unwrap_or_default();
        eprintln!("  {source}\n  {}", paint(RED.bold(), mark));
    }
    Ok(None)
}

pub fn exit_code(answer: &Answer) -> u8 {
    match answer.status {
        Status::Verified if answer.saved => 0,
        Status::Verified => 6,
        Status::Suspect => 3,
        Status::Incomplete => INCOMPLETE,
        Status::Refused => REFUSED,
    }
}
