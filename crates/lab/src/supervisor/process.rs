//! One node of the fleet, as its supervisor sees it.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, ErrorKind},
    os::{fd::OwnedFd, unix::net::UnixStream},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    LinkModel, clock, lines,
    manifest::State,
    meter::{Role, Usage},
    node::{Faults, Job, Order, Receipt, Start},
};

/// Long, because a node may be loading a large registry on a machine that is swamped.
const TIMEOUT: Duration = Duration::from_secs(120);

pub(super) struct Process {
    pub name: String,
    pub job: Job,
    /// The node's faults, which are kept while it is down, and applied again when it starts.
    pub faults: Faults,
    pub state: State,
    pub pid: Option<u32>,
    pub receipt: Receipt,
    /// What the node's earlier processes had used, as of their last receipts.
    pub earlier: Usage,
    log: PathBuf,
    live: Option<Live>,
}

struct Live {
    child: Child,
    stream: BufReader<UnixStream>,
    line: Vec<u8>,
    unconfirmed: usize,
}

impl Process {
    pub fn new(name: String, job: Job, log: PathBuf, here: bool) -> Self {
        let state = if here { State::Down } else { State::Elsewhere };
        let (faults, pid, receipt, earlier, live) = Default::default();
        Self { name, job, faults, state, pid, receipt, earlier, log, live }
    }

    pub fn role(&self) -> Role {
        match self.job {
            Job::Querier { .. } => Role::Querier,
            Job::Relay { .. } => Role::Relay,
            Job::Agents { .. } => Role::Agents,
        }
    }

    pub fn is_live(&self) -> bool {
        self.live.is_some()
    }

    /// The child dies with the calling thread, so only the supervisor's main thread may call this.
    pub fn spawn(&mut self, link_model: LinkModel) -> Result<()> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(Duration::from_millis(100)))?;
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = Command::new(own_program()?);
        std::os::unix::process::CommandExt::arg0(&mut command, "tallyproof-lab");
        command.args(["node", &self.name]).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        if let Some(lab_dir) = self.log.ancestors().nth(2) {
            clock::wire(&mut command, lab_dir, &self.name);
        }
        if self.role() == Role::Agents {
            // Datagrams touch thousands of agents' memory in random order, which is quicker on huge
            // pages.
            command.env("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        }
        let child = command.stderr(log).spawn().with_context(|| {
            format!("cannot start {}: raise `ulimit -u`, or use fewer relays", self.name)
        })?;
        // If the child has already died, the next wait for a receipt reports why.
        let start = Start { job: self.job.clone(), link_model, faults: self.faults.clone() };
        let _ = lines::write(&ours, &start);

        self.earlier += std::mem::take(&mut self.receipt).usage;
        (self.state, self.pid) = (State::Running, Some(child.id()));
        let stream = BufReader::with_capacity(1024, ours);
        self.live = Some(Live { child, stream, line: Vec::new(), unconfirmed: 0 });
        Ok(())
    }

    pub fn stream(&self) -> Option<&UnixStream> {
        self.live.as_ref().map(|live| live.stream.get_ref())
    }

    /// Does not wait for the receipt, so that many nodes can be told at once.
    pub fn order(&mut self, order: &Order) {
        if let Some(live) = &mut self.live {
            live.unconfirmed += 1;
            let _ = lines::write(live.stream.get_ref(), order);
        }
    }

    /// Waits until the node has confirmed every order. A paused node is not waited for: it handles
    /// its orders first when it resumes.
    pub fn confirm(&mut self) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while let Some(live) = self.live.as_mut().filter(|live| live.unconfirmed > 0) {
            if self.state == State::Paused {
                break;
            }
            match live.stream.read_until(b'\n', &mut live.line) {
                Ok(_) if live.line.ends_with(b"\n") => {
                    self.receipt = serde_json::from_slice(&std::mem::take(&mut live.line))?;
                    live.unconfirmed -= 1;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.refresh();
                    if Instant::now() > deadline {
                        bail!("{} does not respond: see {}", self.name, self.log.display());
                    }
                }
                _ => self.kill(),
            }
        }
        Ok(())
    }

    /// Returns once every thread of the process has stopped.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
        let deadline = Instant::now() + Duration::from_secs(5);
        while self.state == State::Running && Instant::now() < deadline {
            std::thread::sleep(Duration::from_micros(200));
            self.refresh();
        }
    }

    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
        if self.is_live() {
            self.state = State::Running;
        }
    }

    pub fn signal(&self, signal: Signal) {
        // The process ID cannot have been reused, because the exit status has not been collected
        // yet.
        if let Some(live) = &self.live {
            let _ = kill_process(Pid::from_child(&live.child), signal);
        }
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self) {
        if let Some(mut live) = self.live.take() {
            let _ = live.child.kill();
            let _ = live.child.wait();
            self.state = State::Down;
        }
    }

    /// Checks whether the process has ended, stopped or continued, for any cause. Returns whether
    /// its state changed.
    pub fn refresh(&mut self) -> bool {
        use rustix::process::{WaitOptions, waitpid};
        let (Some(live), before) = (&self.live, self.state) else { return false };
        let changes = WaitOptions::NOHANG | WaitOptions::UNTRACED | WaitOptions::CONTINUED;
        match waitpid(Some(Pid::from_child(&live.child)), changes) {
            Ok(Some((_, status))) if status.stopped() => self.state = State::Paused,
            Ok(Some((_, status))) if status.continued() => self.state = State::Running,
            Ok(Some(_)) => (self.state, self.live) = (State::Down, None),
            Ok(None) | Err(_) => {}
        }
        self.state != before
    }

    /// An error for a node that should be running and is not.
    pub fn last_words(&self) -> anyhow::Error {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let last: Vec<_> = log.lines().rev().take(3).collect();
        let last = last.into_iter().rev().collect::<Vec<_>>().join("\n  ");
        anyhow!("{} has stopped. {} ends with:\n  {last}", self.name, self.log.display())
    }
}

/// A rebuild may replace the file while we run, and a restarted node must still be this version.
fn own_program() -> io::Result<PathBuf> {
    let program = std::env::current_exe()?;
    Ok(if program.exists() { program } else { "/proc/self/exe".into() })
}
