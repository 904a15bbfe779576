//! The scanner: this same program, run again as a child with one job.
//!
//! The scanner parses hostile files, runs untested rules, and needs far more memory than an idle
//! agent. As a separate process it has no key in memory and returns all its memory on exit, and a
//! crash or an endless rule costs only one job.
//!
//! The child reads its job as a line of JSON, and prints its result as another. It stops early when
//! its input closes, which also happens when its parent dies.

mod as_in_yara;
mod budget;
mod cleared;
mod collector;
mod containers;
mod contents;
mod disks;
mod exclusions;
mod files;
mod hangs;
mod hash_index;
mod hashes;
mod headers;
mod hopeful;
mod layers;
pub mod libraries;
pub(crate) mod mounts;
pub(crate) mod moves;
mod names;
mod parts;
mod pieces;
mod piecewise;
mod programs;
mod rule_text;
mod rules;
mod search;
mod signatures;
mod skips;
pub(crate) mod times;
mod unsteady;
pub(crate) mod walk;

use std::collections::BTreeSet;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{self, Child, Stdio};
use std::rc::Rc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::budget::Budget;
use self::collector::Collector;
use self::files::Scope;
use self::hangs::{Avoided, Probes};
pub use self::programs::deleted_code;
pub use self::rule_text::decode_rules;
use self::search::Progress;
use crate::platform::{self, limit_memory};
use crate::{Definition, Limits, Match};

pub use tallyproof_indicator_types::MAX_MATCHES;

/// The argument that marks a run of the program as the scanner.
const NAME: &str = "tallyproof-scanner";
const COMPILE_MEMORY_BYTES: u64 = 256 << 20;
/// A child that has not stopped this long after it should have is killed.
const GRACE: Duration = Duration::from_secs(2);
const CHECK_WANTED_EVERY: Duration = Duration::from_millis(250);

/// A scan for one indicator.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    pub definition: Definition,
    pub limits: Limits,
    /// Where the host's file system is.
    pub root: PathBuf,
    /// Without it, every file is read.
    pub memory: Option<Memory>,
}

/// What scans keep for later ones, so that files need not be read again.
#[derive(Clone, Serialize, Deserialize)]
pub struct Memory {
    /// A file that lists the files which did not match this indicator's rules.
    pub cleared: PathBuf,
    /// A file of hashes, which all indicators share.
    pub hash_index: PathBuf,
    /// If another indicator's scan has brought that up to date this lately, no walk is needed.
    pub takes_walk_within_s: u32,
}

/// A scan with the host's own rule files.
#[derive(Serialize, Deserialize)]
pub struct Signatures {
    pub rules: Vec<PathBuf>,
    pub paths: Vec<PathBuf>,
    pub max_file_bytes: u64,
}

/// Only `Clean` says that the host has no match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The first match.
    Found(Match),
    Clean,
    /// The first path that could not be read.
    Unreadable(String),
    /// The first path at which the indicator asks for more than the limits allow, or may.
    OutsideLimits(String),
    /// The first file that is too large to read at once, and that a rule cannot judge in pieces.
    /// Or one that is too large to hash within the time limit.
    TooLarge(String),
    /// The first file that some version of YARA may match, though the scanner does not.
    Undecided(String),
    OutOfTime,
}

#[derive(Serialize, Deserialize)]
pub struct Scanned {
    pub outcome: Outcome,
    /// How long before this scan began it last read a file that it had no time to read again.
    pub age_s: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    pub matches: Vec<Match>,
    /// Whether the search covered everything, and so there are no others.
    pub is_whole: bool,
}

/// What the host's own rules match.
#[derive(Serialize, Deserialize)]
pub struct OwnMatches {
    /// The rules' names and CVEs.
    pub names: BTreeSet<String>,
    /// Their tags and metadata that speak of a CVE, as `key=value`.
    pub mentions: BTreeSet<String>,
    /// `None` if there are too many to keep, since a part of them would pass for all.
    pub matches: Option<Vec<Match>>,
}

/// Why a file has no verdict.
#[derive(Clone, Copy, Debug)]
enum Gap {
    Unreadable,
    TooLarge,
    Undecided,
    OutOfTime,
}

#[derive(Serialize, Deserialize)]
enum Job {
    Compile(String),
    Scan(Scan),
    List(Scan),
    Signatures(Signatures),
    Libraries(libraries::Job),
}

/// An error in the job itself, as opposed to a failure to run the scanner.
#[derive(Debug, Serialize, Deserialize)]
pub struct JobError(pub String);

/// Call this first in `main`. In a scanner's process it does the job and never returns.
pub fn run_if_called() {
    if platform::is_called(NAME) {
        let mut stuck_on = Avoided::default();
        let result = work(&mut stuck_on).map_err(|error| JobError(format!("{error:#}")));
        let printed = writeln!(io::stdout(), "{}", serde_json::json!((result, stuck_on)));
        process::exit(printed.is_err().into());
    }
}

/// The names of the rules in `source`, or what is wrong with it.
pub fn compile(source: &str, within: Duration) -> Result<Result<Vec<String>, JobError>> {
    let late = || JobError("the rules take too long to compile: publish them in parts".into());
    let result = run(&Job::Compile(source.into()), within, &|| true)?;
    Ok(result.unwrap_or_else(|| Err(late())))
}

/// Stops early, as if out of time, once `is_wanted` is false.
pub fn scan(scan: Scan, is_wanted: &dyn Fn() -> bool) -> Result<Scanned> {
    let within = Duration::from_secs(scan.limits.time_limit_s.into());
    let late = Scanned { outcome: Outcome::OutOfTime, age_s: 0 };
    let result = run(&Job::Scan(scan), within, is_wanted)?.unwrap_or(Ok(late));
    result.map_err(|JobError(complaint)| anyhow!(complaint))
}

/// A scan that goes on past the first match. It is a job of its own, so that a later file which
/// crashes the scanner cannot undo the verdict.
pub fn list(scan: Scan, is_wanted: &dyn Fn() -> bool) -> Result<Listing> {
    let within = Duration::from_secs(scan.limits.time_limit_s.into());
    let result = run(&Job::List(scan), within, is_wanted)?.context("the scan took too long")?;
    result.map_err(|JobError(complaint)| anyhow!(complaint))
}

/// It fails if any file cannot be read or judged.
pub fn signatures(job: Signatures, within: Duration) -> Result<OwnMatches> {
    let result = run(&Job::Signatures(job), within, &|| true)?.context("the scan took too long")?;
    result.map_err(|JobError(complaint)| anyhow!(complaint))
}

/// Writes the list of the host's libraries. It stops early once `is_wanted` is false.
pub fn list_libraries(
    job: libraries::Job,
    is_wanted: &dyn Fn() -> bool,
) -> Result<libraries::Listed> {
    let within = Duration::from_secs(job.limits.time_limit_s.into());
    let result = run(&Job::Libraries(job), within, is_wanted)?.context("the scan took too long")?;
    result.map_err(|JobError(complaint)| anyhow!(complaint))
}

/// `None` if the child had to be killed.
fn run<T: DeserializeOwned>(
    job: &Job,
    within: Duration,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Option<Result<T, JobError>>> {
    let job = serde_json::to_string(&(job, Avoided::now()?))?;
    let mut command = platform::own_program(NAME).context("cannot find the scanner")?;
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.stderr(Stdio::null()).spawn().context("cannot start the scanner")?;
    let output = exchange(&mut child, &job, Instant::now() + within, is_wanted);
    let Ok(Some(output)) = output else {
        child.kill().ok();
        Avoided::everything().until_end_of(child);
        return output.map(|_| None);
    };
    let Ok((result, stuck_on)) = serde_json::from_slice::<(_, Avoided)>(&output) else {
        let complaint =
            format!("the scanner died ({}), perhaps at its limit of memory", child.wait()?);
        return Ok(Some(Err(JobError(complaint))));
    };
    match stuck_on.is_nothing() {
        true => _ = child.wait()?,
        false => stuck_on.until_end_of(child),
    }
    Ok(Some(result))
}

fn exchange(
    child: &mut Child,
    job: &str,
    deadline: Instant,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Option<Vec<u8>>> {
    let (Some(mut input), Some(output)) = (child.stdin.take(), child.stdout.take()) else {
        bail!("the scanner has no pipes");
    };
    input.write_all(format!("{job}\n").as_bytes())?;
    let (sender, printed) = mpsc::channel();
    thread::Builder::new().name("scanner".into()).spawn(move || {
        let mut bytes = Vec::new();
        sender.send(BufReader::new(output).read_until(b'\n', &mut bytes).map(|_| bytes)).ok();
    })?;
    while Instant::now() < deadline && is_wanted() {
        match printed.recv_timeout(CHECK_WANTED_EVERY) {
            Err(RecvTimeoutError::Timeout) => {}
            result => return Ok(Some(result??)),
        }
    }
    drop(input);
    Ok(printed.recv_timeout(GRACE).ok().transpose()?)
}

fn work(stuck_on: &mut Avoided) -> Result<serde_json::Value> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let (job, avoided) = serde_json::from_str(&line)?;
    // Scans run at the lowest priority, and go ahead even if that cannot be set. Compiling keeps
    // its priority, because a client is waiting for it.
    if !matches!(job, Job::Compile(_)) {
        platform::lower_priority();
    }
    Ok(match job {
        Job::Compile(source) => {
            limit_memory(COMPILE_MEMORY_BYTES)?;
            rules::Rules::published(&source)?.names().collect()
        }
        Job::Scan(scan) => {
            let scanned = scan.run((avoided, stuck_on), &Collector::of(1))?;
            serde_json::to_value(scanned)?
        }
        Job::List(scan) => {
            let collector = Collector::of(MAX_MATCHES);
            let Scanned { outcome, age_s } = scan.run((avoided, stuck_on), &collector)?;
            let is_whole = outcome == Outcome::Clean && age_s == 0;
            serde_json::to_value(Listing { matches: collector.into_matches(), is_whole })?
        }
        Job::Signatures(job) => serde_json::to_value(signatures::scan(&job, &Budget::new(100)?)?)?,
        Job::Libraries(job) => {
            let search = |scope: &_, budget: &_| {
                libraries::search(&job, Progress::new(scope, budget, &Collector::of(1)))
            };
            serde_json::to_value(within(&job.limits, &job.root, (avoided, stuck_on), search)?)?
        }
    })
}

/// Runs a search within a host's limits, and notes the file systems that it got stuck on.
fn within<T>(
    limits: &Limits,
    root: &Path,
    (avoided, stuck_on): (Avoided, &mut Avoided),
    search: impl FnOnce(&Rc<Scope>, &Budget) -> Result<T>,
) -> Result<T> {
    limit_memory(limits.max_memory_bytes)?;
    let budget = Budget::new(limits.cpu_percent)?;
    let scope = Rc::new(Scope::new(root, limits, Probes::avoiding(avoided))?);
    let found = search(&scope, &budget);
    *stuck_on = scope.probes.unanswered();
    found
}

/// Searches by name, by rules and by hashes. The outcome is any match, or else the first gap in the
/// search, or else `Clean`.
fn look_for(
    scan: &Scan,
    scope: &Rc<Scope>,
    budget: &Budget,
    collector: &Collector,
) -> Result<Scanned> {
    let mut outcome = names::search(scan, Progress::new(scope, budget, collector));
    let mut age_s = 0;
    type Search = fn(&Scan, Progress) -> Result<Scanned>;
    let searches: [(bool, Search); 2] = [
        (scan.definition.has_rules(), contents::search),
        (!scan.definition.hashes.is_empty(), hashes::search),
    ];
    for (is_needed, search) in searches {
        if is_needed && !matches!(outcome, Outcome::Found(_)) {
            let next = search(scan, Progress::new(scope, budget, collector))?;
            (outcome, age_s) = (outcome.then(next.outcome), next.age_s.max(age_s));
        }
    }
    Ok(Scanned { outcome, age_s })
}

impl Scan {
    fn run(mut self, hangs: (Avoided, &mut Avoided), collector: &Collector) -> Result<Scanned> {
        within(&self.limits.clone(), &self.root.clone(), hangs, |scope, budget| {
            self.memory
                .take_if(|it| it.hash_index.parent().is_some_and(|it| !scope.probes.makes(it)));
            look_for(&self, scope, budget, collector)
        })
    }

    fn cleared(&self) -> &Path {
        self.memory.as_ref().map_or(Path::new(""), |it| &it.cleared)
    }
}

impl Outcome {
    /// Combines two searches' outcomes: a match wins, then the first gap, then `Clean`.
    fn then(self, next: Self) -> Self {
        match (&self, &next) {
            (Self::Found(_), _) => self,
            (Self::Clean, _) | (_, Self::Found(_)) => next,
            _ => self,
        }
    }
}
