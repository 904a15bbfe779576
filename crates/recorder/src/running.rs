//! The programs that are still running. Events tell only when one starts, but a program that has
//! run for a month has also run this week.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::{Duration, Instant};

use nix::libc::ESRCH;
use procfs::process::{Process, Stat, StatFlags};
use tallyproof_facts::ProcessName;
use tallyproof_history::{Moment, Tally};
use tallyproof_indicators::stamps::Stamp;

use crate::cgroup::Cgroup;
use crate::program::{self, MAX_COMMAND_BYTES, Program, Run};
use crate::scripts::{self, Call, Scripts};

/// Well within the slack of [`Kind::Processes`](tallyproof_history::Kind).
const PAUSE: Duration = Duration::from_secs(20);

#[expect(clippy::large_enum_variant, reason = "nearly all are runs")]
pub enum Found {
    Run(Run),
    /// Every process that was running then has been sent, or has ended.
    All(Instant),
}

/// Looks on a thread of its own, since reading a process's arguments can wait for its memory.
pub fn watch(cgroup: Cgroup, scripts: Scripts) -> io::Result<Receiver<Found>> {
    let (sender, receiver) = mpsc::sync_channel(2048);
    thread::Builder::new().name("running".into()).spawn(move || {
        loop {
            if let Err(error) = look(&cgroup, &scripts, &sender) {
                tracing::warn!("cannot list the running programs: {error}");
            }
            thread::sleep(PAUSE);
        }
    })?;
    Ok(receiver)
}

fn look(cgroup: &Cgroup, scripts: &Scripts, sender: &SyncSender<Found>) -> io::Result<()> {
    let (began, now) = (Instant::now(), Moment::now()?);
    let mut pids = cgroup.pids()?;
    pids.sort_unstable();
    scripts.forget_all_but(&pids, began);
    for pid in pids {
        match read(pid, now.since_boot_ms) {
            Ok(Some((run, arguments))) => {
                if let Some(script) = script_of(&run, &arguments, scripts) {
                    _ = sender.send(Found::Run(script));
                }
                _ = sender.send(Found::Run(run));
            }
            Ok(None) => {}
            Err(it) if it.kind() == io::ErrorKind::NotFound || it.raw_os_error() == Some(ESRCH) => {
            }
            Err(error) => return Err(error),
        }
    }
    _ = sender.send(Found::All(began));
    Ok(())
}

/// A script's process has the script's name, which its first argument and its program lack.
fn script_of(run: &Run, arguments: &[u8], scripts: &Scripts) -> Option<Run> {
    let Program { name, path, .. } = &run.program;
    let has_its_name = |it: &str| scripts::file_name(it) == name;
    let script = match scripts.called_by(run.pid) {
        Some(called) if let Some(it) = scripts::among(arguments, |it| it == called) => it,
        _ if name.is_empty() || path.as_deref().is_some_and(has_its_name) => return None,
        _ => scripts::among(arguments, has_its_name)?,
    };
    let process = Process::new(run.pid as i32).ok()?;
    let Stat { starttime, flags, ppid, .. } = process.stat().ok()?;
    let since_boot_ms = ((starttime + 1) * 1000 / procfs::ticks_per_second()) as i64;
    let call = Call { name: script, directory: process.cwd().ok(), jail: None, since_boot_ms };
    let forked_from = (flags & StatFlags::PF_FORKNOEXEC.bits() != 0).then_some(ppid as u32);
    // One that has ended meanwhile shows no file, and is passed over as if it had ended sooner.
    let script = scripts.run_of(run, &call, forked_from);
    (script.file.is_some() || process.exe().is_ok()).then_some(script)
}

/// The run and its arguments. `None` for the kernel's own threads, and for a process that has ended or is starting another program.
fn read(pid: u32, since_boot_ms: i64) -> io::Result<Option<(Run, Vec<u8>)>> {
    let has_program = |task: &PathBuf| {
        !fs::read_link(task.join("exe")).is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
    };
    let mut task = PathBuf::from(format!("/proc/{pid}"));
    if !has_program(&task) {
        // Its first thread may have ended, while others run on.
        let mut threads = fs::read_dir(task.join("task"))?.flatten().map(|it| it.path());
        let Some(thread) = threads.find(has_program) else { return Ok(None) };
        task = thread;
    }
    let link = fs::read_link(task.join("exe")).ok();
    let file = Stamp::at(&task.join("exe")).ok().map(Into::into);
    let mut arguments = Vec::new();
    let limit = MAX_COMMAND_BYTES as u64 + 1;
    File::open(task.join("cmdline"))?.take(limit).read_to_end(&mut arguments)?;
    let status = String::from_utf8_lossy(&fs::read(task.join("status"))?).into_owned();
    if fs::read_link(task.join("exe")).ok() != link || !has_program(&task) {
        return Ok(None);
    }
    let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).unwrap_or_default();
    let effective_uid = field("Uid:\t").split('\t').nth(1).unwrap_or_default();
    let (name, name_is_cut) =
        match ProcessName::of(field("Name:\t"), &String::from_utf8_lossy(&arguments), &task) {
            ProcessName::Whole(name) => (name, false),
            ProcessName::Cut(name) => (name, true),
        };
    let parent = match field("PPid:\t") {
        "0" => Some(String::new()),
        pid => fs::read(format!("/proc/{pid}/comm"))
            .ok()
            .map(|it| String::from_utf8_lossy(it.strip_suffix(b"\n").unwrap_or(&it)).into()),
    };
    let program = Program {
        parent,
        name,
        name_is_cut,
        path: link.map(|it| it.to_string_lossy().trim_end_matches(" (deleted)").into()),
        uid: effective_uid.parse().map_err(io::Error::other)?,
        command: (arguments.len() <= MAX_COMMAND_BYTES).then(|| program::command(&arguments)),
    };
    let seen = Tally::under_way(since_boot_ms);
    Ok(Some((Run { program, pid, neighbours: [0; 2], file, read: None, seen }, arguments)))
}
