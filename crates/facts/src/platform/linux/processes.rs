//! Running processes, without the kernel's own threads.
//!
//! Opening two files for each of 3,000 processes takes about 100 ms. But a process must run to change
//! its name, command, program or user, and its CPU clock is far cheaper to read. So only those that are new,
//! have run, or have lost their parent or their file are described again.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use jiff::Timestamp;
use procfs::FromRead;
use procfs::process::Stat;
use serde_json::{Value, json};
use tallyproof_question::Fact;

use super::containers::container_of;
use super::pids::{Census, CpuTime, HIDDEN, Pids, has_exited};
use super::process_name::Name;
use super::program::{Hashes, Program};
use super::since_boot;
use crate::Facts;
use crate::program_hashes::{ONLY_WAIT, USUAL_WAIT};
use crate::sources::processes::{MAX_BYTES_OF_ALL_COMMANDS, MAX_COMMAND_BYTES, MAX_PROCESSES};
use crate::sources::{Reader, cannot_read};

/// Enough for the lines that we need, which come first.
const STATUS_BYTES: usize = 512;
/// In one reading, while new processes end before they can be described.
const MAX_LISTINGS: usize = 8;

pub struct Processes {
    pids: Pids,
    known: BTreeMap<u32, Process>,
    /// The sum over `known`.
    command_bytes: usize,
    /// `known` as a fact, cached until `known` changes.
    list: Option<Fact>,
    hashes: Hashes,
    /// By the clock, which may be set at any time.
    booted_at: Timestamp,
}

struct Process {
    /// The inode of its `/proc` directory, which differs for a later process with the same pid.
    inode: u64,
    /// Just before it was described.
    cpu: CpuTime,
    parent: Option<u32>,
    is_zombie: bool,
    command_bytes: usize,
    program: Program,
    /// Whether `description` has the hash of `program`.
    has_hash: bool,
    name: Option<Name>,
    origin: Origin,
    /// `None` for a kernel thread.
    description: Option<Fact>,
}

/// Where a process comes from. Its files are read only when it is new, or runs another program.
#[derive(Default)]
struct Origin {
    parent_name: Option<Name>,
    started_at: Option<Timestamp>,
    container: Option<String>,
}

impl Processes {
    pub fn new(root: PathBuf) -> Self {
        Self {
            pids: Pids::new(&root),
            known: BTreeMap::new(),
            command_bytes: 0,
            list: None,
            hashes: Hashes::new(),
            booted_at: booted_at(),
        }
    }

    fn directories(&self) -> Result<Vec<(u32, u64)>> {
        self.pids.list().with_context(cannot_read(&self.pids.proc))
    }

    fn describe_again(&mut self, pid: u32, inode: u64) -> Result<()> {
        let cpu = self.pids.cpu_time(pid);
        let directory = self.pids.proc.join(pid.to_string());
        let before = self.known.remove(&pid);
        self.command_bytes -= before.as_ref().map_or(0, |process| process.command_bytes);
        let (before, earlier) = before.map(|mut it| (it.description.take(), it)).unzip();
        let before = before.flatten();
        let now = match describe(pid, &directory, inode, cpu) {
            Err(error) if has_exited(&error) => {
                let device = |path| fs::metadata(path).ok().map(|it| it.dev());
                let is_hidden =
                    device(&directory).is_some_and(|it| Some(it) != device(&self.pids.proc));
                ensure!(!is_hidden, "something is mounted on {}", directory.display());
                None
            }
            process => {
                let (mut process, description) = process.with_context(cannot_read(&directory))?;
                let place = |it: &Process| it.program.file().map(|it| it.place);
                let is_same =
                    |it: &Process| it.name == process.name && place(it) == place(&process);
                process.origin =
                    match earlier.filter(|it| is_same(it) && it.parent == process.parent) {
                        Some(earlier) => earlier.origin,
                        None if description.is_some() => self.origin_of(&directory),
                        None => Origin::default(),
                    };
                process.description = description.map(|it| process.completed(it, &mut self.hashes));
                self.command_bytes += process.command_bytes;
                ensure!(self.command_bytes <= MAX_BYTES_OF_ALL_COMMANDS, "commands are too long");
                self.known.entry(pid).or_insert(process).description.as_ref()
            }
        };
        if before.as_ref() != now {
            self.list = None;
        }
        Ok(())
    }

    fn origin_of(&self, directory: &Path) -> Origin {
        let ticks = Stat::from_file(directory.join("stat")).ok().map(|it| it.starttime);
        let start = |ticks| Duration::from_secs(ticks / procfs::ticks_per_second());
        let started_at = ticks.and_then(|it| self.booted_at.checked_add(start(it)).ok());
        Origin {
            parent_name: None,
            started_at,
            container: container_of(&self.pids.proc, directory),
        }
    }

    /// A parent may take another name while its child sleeps.
    fn name_parents(&mut self) {
        let none = Name::Whole(String::new());
        let is_outdated = |(pid, process): (&u32, &Process)| {
            let name = process.parent.and_then(|parent| match parent {
                0 => Some(&none),
                _ => self.known.get(&parent)?.name.as_ref(),
            });
            (name != process.origin.parent_name.as_ref()).then(|| (*pid, name.cloned()))
        };
        for (pid, name) in Vec::from_iter(self.known.iter().filter_map(is_outdated)) {
            let Some(process) = self.known.get_mut(&pid) else { continue };
            process.origin.parent_name = name;
            process.complete_again(&mut self.hashes);
        }
    }

    fn update(&mut self) -> Result<()> {
        if booted_at().duration_since(self.booted_at).abs().as_secs() > 1 {
            (self.booted_at, self.known, self.list) = (booted_at(), BTreeMap::new(), None);
        }
        // Every time: the last pid that was handed out proves nothing, since pids go round.
        let listed = self.pids.census().with_context(cannot_read(&self.pids.proc))?;
        self.describe_all(&listed)
    }

    fn describe_all(&mut self, listed: &Census) -> Result<()> {
        ensure!(listed.len() <= MAX_PROCESSES, "there are over {MAX_PROCESSES} processes");
        let count = self.known.len();
        self.known.retain(|&pid, process| {
            listed.binary_search_by_key(&(pid, process.inode), |it| it.0).is_ok()
        });
        self.command_bytes = self.known.values().map(|process| process.command_bytes).sum();
        if self.known.len() < count {
            self.list = None;
        }

        let (mut asleep, mut new, mut has_ended) = (Vec::new(), Vec::new(), false);
        let mut moved = HashMap::new();
        let mut has_moved = |process: &Process| {
            let Some(file) = process.program.file() else { return false };
            *moved.entry(file.place).or_insert_with(|| file.has_moved())
        };
        for &((pid, inode), _) in listed {
            match self.known.get(&pid) {
                Some(process)
                    if process.cpu.has_slept((pid, inode), listed) && !has_moved(process) =>
                {
                    asleep.push((pid, inode, process.parent))
                }
                Some(&Process { is_zombie, .. }) => {
                    self.describe_again(pid, inode)?;
                    has_ended |= !is_zombie && !self.is_alive(pid);
                }
                None => new.push((pid, inode)),
            }
        }
        // Add new processes last, so that one that reuses a dead parent's pid is not taken for that
        // parent.
        let is_orphan =
            |parent: Option<u32>| parent.is_some_and(|pid| pid != 0 && !self.is_alive(pid));
        asleep.retain(|&(_, _, parent)| is_orphan(parent));
        asleep.into_iter().try_for_each(|(pid, inode, _)| self.describe_again(pid, inode))?;
        self.describe_new(new, has_ended)
    }

    fn is_alive(&self, pid: u32) -> bool {
        self.known.get(&pid).is_some_and(|it| !it.is_zombie)
    }

    /// One that has ended since it was listed may have left its work to a child that was not.
    /// `has_ended` says that a known one has.
    fn describe_new(&mut self, mut new: Vec<(u32, u64)>, mut has_ended: bool) -> Result<()> {
        for listings in 1.. {
            new.iter().rev().try_for_each(|&(pid, inode)| self.describe_again(pid, inode))?;
            has_ended |= new.iter().any(|it| !self.is_alive(it.0));
            if listings == MAX_LISTINGS || !std::mem::take(&mut has_ended) {
                break;
            }
            new = self.directories()?;
            new.retain(|(pid, _)| !self.known.contains_key(pid));
        }
        Ok(())
    }

    fn add_hashes(&mut self, wait: Duration) {
        self.hashes.collect(wait);
        for process in self.known.values_mut().filter(|it| !it.has_hash) {
            let Some(file) = process.program.file() else { continue };
            if self.hashes.of(file).is_some() {
                process.complete_again(&mut self.hashes);
                self.list = None;
            }
        }
        self.hashes.tidy(self.known.values().filter_map(|it| Some(&it.program.file()?.version)));
    }

    fn read_and_wait(&mut self, for_hashes: Duration) -> Result<Facts> {
        let began = Instant::now();
        ensure!(!self.pids.are_hidden(), HIDDEN);
        self.update().inspect_err(|_| (self.known, self.list) = Default::default())?;
        self.add_hashes(for_hashes.saturating_sub(began.elapsed()));
        if self.list.is_none() {
            self.name_parents();
        }
        let descriptions = self.known.values().filter_map(|it| it.description.as_ref());
        let list = self.list.get_or_insert_with(|| descriptions.collect());
        Ok(Facts::from([("processes".into(), list.clone())]))
    }
}

impl Reader for Processes {
    fn read(&mut self) -> Result<Facts> {
        self.read_and_wait(USUAL_WAIT)
    }

    fn read_once(&mut self) -> Result<Facts> {
        self.read_and_wait(ONLY_WAIT)
    }
}

impl Process {
    fn complete_again(&mut self, hashes: &mut Hashes) {
        let description = self.description.as_ref().map(Fact::to_json);
        self.description = description.map(|it| self.completed(it, hashes));
    }

    /// Adds its origin, and its program's hash if that is known. Otherwise it asks for the hash.
    fn completed(&mut self, mut description: Value, hashes: &mut Hashes) -> Fact {
        let Origin { parent_name, started_at, container } = &self.origin;
        set_name(&mut description, "parent_name", parent_name.as_ref());
        started_at.inspect(|it| description["started_at"] = it.to_string().into());
        container.as_deref().inspect(|it| description["container"] = (*it).into());
        if let Some(hash) = self.program.file().and_then(|it| hashes.of(it)) {
            (description["sha256"], self.has_hash) = (hash.into(), true);
        }
        description.into()
    }
}

/// In whole seconds.
fn booted_at() -> Timestamp {
    let booted_at = Timestamp::now().saturating_sub(since_boot()).unwrap_or_default();
    Timestamp::from_second(booted_at.as_second()).unwrap_or_default()
}

/// One that is not known is left out.
fn set_name(description: &mut Value, key: &str, name: Option<&Name>) {
    let (Some(members), is_cut) = (description.as_object_mut(), format!("{key}_is_cut")) else {
        return;
    };
    members.retain(|it, _| it != key && *it != is_cut);
    members.extend(name.map(|(Name::Whole(it) | Name::Cut(it))| (key.into(), it.as_str().into())));
    members.extend(matches!(name, Some(Name::Cut(_))).then(|| (is_cut, true.into())));
}

/// One process, without its origin or its program's hash.
pub fn identify(pids: &Pids, pid: u32) -> io::Result<Value> {
    Ok(describe(pid, &pids.proc.join(pid.to_string()), 0, pids.cpu_time(pid))?.1.into())
}

/// The place of the ID whose rights a process has, as `ps` shows it.
const EFFECTIVE: usize = 1;

/// Leaves the description to be packed.
fn describe(
    pid: u32,
    directory: &Path,
    inode: u64,
    cpu: CpuTime,
) -> io::Result<(Process, Option<Value>)> {
    let (status, _) = read_start(&directory.join("status"), &mut [0; STATUS_BYTES])?;
    let field = |name| status.split('\n').find_map(|line| line.strip_prefix(name));
    let number = |name, at| field(name)?.split_whitespace().nth(at)?.parse::<u32>().ok();
    let is_zombie = field("State:\t").is_some_and(|state| state.starts_with(['Z', 'X']));
    let (task, (arguments, is_whole)) = read_arguments(directory, is_zombie)?;
    let command = is_whole.then(|| arguments.trim_end_matches('\0').replace('\0', " "));
    let parent = number("PPid:", 0);
    // Kernel threads are `kthreadd` (pid 2) and its children, which a user process cannot fake.
    let is_kernel_thread = command.as_deref() == Some("") && (pid == 2 || parent == Some(2));
    let runs_nothing = is_kernel_thread || is_zombie && task == directory;
    let program = if runs_nothing { Program::None } else { Program::of(&task) };
    let name = field("Name:\t").map(|name| Name::of(name, &arguments, directory));
    let description = (!is_kernel_thread).then(|| {
        let mut description = json!({
            "pid": pid,
            "parent": parent,
            "uid": number("Uid:", EFFECTIVE),
        });
        set_name(&mut description, "name", name.as_ref());
        if let Some(command) = &command {
            description["command"] = command.as_str().into();
        }
        program.describe(&mut description);
        description
    });
    let command_bytes = command.map_or(0, |command| command.len());
    let process = Process {
        inode,
        cpu,
        parent,
        is_zombie,
        command_bytes,
        program,
        has_hash: false,
        name,
        origin: Origin::default(),
        description: None,
    };
    Ok((process, description))
}

/// A process whose first thread has ended is a zombie with no arguments, though its others run on.
/// So this also gives the directory of a thread that runs, if any does.
fn read_arguments(directory: &Path, is_zombie: bool) -> io::Result<(PathBuf, (String, bool))> {
    let read = |task: PathBuf| {
        read_start(&task.join("cmdline"), &mut [0; MAX_COMMAND_BYTES]).map(|it| (task, it))
    };
    if is_zombie {
        let threads = fs::read_dir(directory.join("task"))?.flatten();
        let mut others = threads.filter(|it| Some(&*it.file_name()) != directory.file_name());
        if let Some(found) = others.find_map(|it| read(it.path()).ok()) {
            return Ok(found);
        }
    }
    read(directory.into())
}

/// The start of a file, and whether that is all of it. Invalid UTF-8 is replaced, so that a process
/// cannot hide behind such a name.
fn read_start(path: &Path, buffer: &mut [u8]) -> io::Result<(String, bool)> {
    // The kernel gives all it has in one read, and a second would double the cost of a listing.
    let length = File::open(path)?.read(buffer)?;
    Ok((String::from_utf8_lossy(&buffer[..length]).into_owned(), length < buffer.len()))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::process::{Child, Command, Stdio};
    use std::thread;

    use super::*;

    /// A shell, and the first line that it prints.
    fn shell(script: &str) -> (Child, String) {
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let (mut child, mut line) = (shell.spawn().unwrap(), String::new());
        BufReader::new(child.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        (child, line.trim().into())
    }

    fn look(processes: &mut Processes, pid: u32) -> Value {
        let list = processes.read().unwrap()["processes"].to_json();
        list.as_array().unwrap().iter().find(|it| it["pid"] == pid).cloned().unwrap_or_default()
    }

    /// A process's description, once the process has gone to sleep.
    fn settled(processes: &mut Processes, pid: u32) -> Value {
        loop {
            let description = look(processes, pid);
            thread::sleep(Duration::from_millis(100));
            let (known, census) =
                (&processes.known[&pid], Pids::new("/".as_ref()).census().unwrap());
            if !processes.pids.are_ours || known.cpu.has_slept((pid, known.inode), &census) {
                return description;
            }
        }
    }

    #[test]
    fn a_known_process_is_described_again_when_it_renames_itself_or_runs_another_program() {
        let script = "echo; read x; printf new >/proc/$$/comm; echo; read x; exec cat";
        let (mut child, _) = shell(script);
        let (mut processes, pid) = (Processes::new("/".into()), child.id());
        assert_eq!(settled(&mut processes, pid)["name"], "sh");
        for (input, name) in [("\n", "new"), ("\n\n", "cat")] {
            child.stdin.as_mut().unwrap().write_all(input.as_bytes()).unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            assert_eq!(settled(&mut processes, pid)["name"], name);
        }
        child.wait().unwrap();
        assert_eq!(look(&mut processes, pid), Value::Null);
    }

    #[test]
    fn a_process_that_hands_over_to_a_child_during_a_reading_is_not_passed_over() {
        hand_over_during_a_reading(|_| {});
    }

    #[test]
    fn a_known_process_that_hands_over_to_a_child_during_a_reading_is_not_passed_over() {
        hand_over_during_a_reading(|processes| processes.update().unwrap());
    }

    fn hand_over_during_a_reading(before: fn(&mut Processes)) {
        let (mut parent, _) = shell("echo; read x; exec 3<&0; cat <&3 & echo $!");
        let (mut processes, mut input) = (Processes::new("/".into()), parent.stdin.take().unwrap());
        before(&mut processes);
        let (mut listed, mut child) = (processes.directories().unwrap(), String::new());
        // Any other that ends meanwhile would be a reason to list again.
        listed.retain(|it| it.0 == parent.id());
        input.write_all(b"\n").unwrap();
        BufReader::new(parent.stdout.as_mut().unwrap()).read_line(&mut child).unwrap();
        parent.wait().unwrap();
        let census = listed.into_iter().map(|id| (id, processes.pids.cpu_time(id.0))).collect();
        processes.describe_all(&census).unwrap();
        assert!(processes.known.contains_key(&child.trim().parse().unwrap()));
    }

    #[test]
    fn a_process_that_something_is_mounted_on_is_not_taken_to_have_ended() {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| root.path().join("proc").join(path);
        fs::create_dir_all(at("1")).unwrap();
        ["1/status", "1/cmdline"].iter().for_each(|it| fs::write(at(it), "x").unwrap());
        let mut processes = Processes::new(root.path().into());
        assert!(processes.read().is_ok());
        // Like a mount, it leads to another file system.
        std::os::unix::fs::symlink("/proc/sys", at("7")).unwrap();
        assert!(processes.read().is_err());
    }

    #[test]
    fn a_new_process_is_seen_at_once_though_pids_have_gone_all_the_way_round() {
        let root = tempfile::tempdir().unwrap();
        let plant = |path: &str, text: &str| {
            let path = root.path().join("proc").join(path);
            fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| fs::write(path, text))
                .unwrap();
        };
        plant("self/status", "NSpid:\t1\n");
        plant("sys/kernel/ns_last_pid", "41\n");
        let mut processes = Processes::new(root.path().into());
        for pid in 1..9 {
            plant(&format!("{pid}/status"), "Name:\tskimmer\n");
            plant(&format!("{pid}/cmdline"), "skimmer");
            assert_eq!(look(&mut processes, pid)["name"], "skimmer");
        }
    }

    #[test]
    fn a_sleeping_process_gets_its_new_parent_whether_or_not_the_old_one_is_reaped() {
        for is_reaped in [false, true] {
            let (mut parent, pid) = shell("exec 3<&0; cat <&3 & echo $!; wait");
            let (mut processes, pid) = (Processes::new("/".into()), pid.parse().unwrap());
            let _keeps_cat_asleep = parent.stdin.take();
            assert_eq!(settled(&mut processes, pid)["parent"], parent.id());
            parent.kill().unwrap();
            while look(&mut Processes::new("/".into()), pid)["parent"] == parent.id() {}
            if is_reaped {
                parent.wait().unwrap();
            }
            assert_ne!(look(&mut processes, pid)["parent"], parent.id());
            parent.wait().unwrap();
        }
    }
}
