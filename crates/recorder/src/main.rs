//! `tallyproof-recorder`: keeps the record behind the fact `seen`. It is the only part of a host's
//! software that may listen to the kernel's events. It has no network, and takes no requests.

mod boots;
mod cgroup;
mod events;
mod hashes;
mod kernel;
mod lookups;
mod program;
mod recorder;
mod running;
mod scripts;
mod strays;

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, anyhow};
use clap::Parser;
use nix::sys::stat::{Mode, umask};
use signal_hook::consts::{SIGINT, SIGTERM};
use tallyproof_daemon::{cli::exit_code, logging};
use tallyproof_history::Occasion;

use crate::cgroup::Cgroup;
use crate::recorder::Recorder;

/// Record the programs that this host runs, the addresses that it reaches and the names that it
/// looks up, for its agent to answer from
#[derive(Parser)]
#[command(name = "tallyproof-recorder", version)]
struct Cli {
    /// Where to keep the record. Only its owner and its group can read it
    #[arg(long, default_value_os_t = tallyproof_facts::Config::default().history)]
    dir: PathBuf,
    /// Take this control group for the whole host, as for an agent that stands for one container
    #[arg(long, value_name = "DIR")]
    cgroup: Option<PathBuf>,
    /// Log one JSON object a line. TALLYPROOF_LOG sets the level
    #[arg(long)]
    log_json: bool,
}

fn main() -> ExitCode {
    exit_code(|| run(Cli::parse()).map(|()| ExitCode::SUCCESS))
}

fn run(Cli { dir, cgroup, log_json }: Cli) -> Result<()> {
    tallyproof_indicators::overrule_preloads()?;
    logging::init(log_json);
    let is_stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, is_stopping.clone())?;
    }
    let cgroup = cgroup.map_or_else(Cgroup::of_the_host, Cgroup::only)?;
    // Command lines hold secrets.
    umask(Mode::S_IWGRP | Mode::S_IRWXO);
    let lock = fs::create_dir_all(&dir).and_then(|()| File::open(&dir));
    let lock = lock.with_context(|| format!("cannot use {}", dir.display()))?;
    lock.try_lock().map_err(|_| anyhow!("another recorder is using {}", dir.display()))?;

    let started = |now| match occasion("initializing") {
        Occasion::WithTheMachine if boots::none_was_missed(&dir, now) => Occasion::WithTheMachine,
        _ => Occasion::WhileItRuns,
    };
    let mut recorder = Recorder::start(&dir, cgroup, started)?;
    // The machine's services wait for this.
    recorder.turn()?;
    sd_notify::notify(&[sd_notify::NotifyState::Ready])?;
    tracing::info!(dir = %dir.display(), "recording");
    while !is_stopping.load(Ordering::Relaxed) {
        recorder.turn()?;
    }
    recorder.stop(occasion("stopping"))
}

/// With the machine, if systemd says that the machine is in this state.
fn occasion(state: &str) -> Occasion {
    match Command::new("systemctl").arg("is-system-running").output() {
        Ok(said) if said.stdout.trim_ascii() == state.as_bytes() => Occasion::WithTheMachine,
        _ => Occasion::WhileItRuns,
    }
}
