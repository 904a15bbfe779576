//! Shell completions and man pages, made from the same definitions as `--help`.

use std::io::Write;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result};
use clap::{Args, Command, CommandFactory};
use clap_complete::Shell;

/// Print a shell's completion script
#[derive(Args)]
#[command(after_help = "Example:\n  source <(tallyproof completions bash)")]
pub struct Completions {
    shell: Shell,
}

/// Write a man page for each command
#[derive(Args)]
#[command(after_help = "Example:\n  tallyproof man-pages /usr/local/share/man/man1")]
pub struct ManPages {
    dir: PathBuf,
}

impl Completions {
    pub fn run(self, mut program: Command) -> Result<()> {
        // The generator panics if it cannot write.
        let mut script = Vec::new();
        clap_complete::generate(self.shell, &mut program, "tallyproof", &mut script);
        Ok(io::stdout().write_all(&script)?)
    }
}

impl ManPages {
    pub fn run(self, program: Command) -> Result<()> {
        fs::create_dir_all(&self.dir)
            .and_then(|()| clap_mangen::generate_to(program, &self.dir))
            // This replaces the page of `tallyproof agent`, which has the same name and options.
            .and_then(|()| {
                clap_mangen::generate_to(tallyproof_agent::cli::Cli::command(), &self.dir)
            })
            .with_context(|| format!("cannot write to {}", self.dir.display()))
    }
}
