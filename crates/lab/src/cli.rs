//! The command line of `tallyproof-lab`.

use std::{io, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::{Parser, Subcommand};

use crate::{
    Fault, Lab, Options, Seed, archive, attack, bench, check, churn, demo, hunt, inventory,
    larkspur, node, scoreboard, simulator, supervisor,
};

/// Runs a whole Tallyproof fleet on lossy links, breaks it, and measures it.
#[derive(Parser)]
#[command(name = "tallyproof-lab", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a fleet that fits this machine, show what it can do, and leave it running in target/demo
    Demo {
        /// How many agents to run [default: as many as fit, up to 400000]
        #[arg(long, value_name = "N")]
        agents: Option<usize>,
    },
    /// Run a fleet in the foreground. DIR/lab.json appears once it is ready
    Up {
        /// Where the fleet keeps its files. The same directory gives the same fleet
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: Options,
    },
    /// Stop the fleet that runs in DIR
    Down {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Inject or heal a fault in a running fleet. Returns once the change is in force
    Fault {
        /// The directory that was given to `up`
        #[arg(long)]
        dir: PathBuf,
        #[command(subcommand)]
        fault: Fault,
    },
    /// Ask questions at a steady rate, check every answer, and report waits and costs
    Bench(Box<bench::Settings>),
    /// Inject faults under load, record what clients see, and check that record against each
    /// promise
    Check(check::Settings),
    /// Save a great many answers, and report restart, read and refill times, and memory
    Archive(archive::Settings),
    /// Enrol and revoke hosts at a steady rate, and check that every answer keeps up
    Churn(churn::Settings),
    /// Enrol thousands of hosts with one token and no store named, while questions continue
    Enrol(churn::mass_enrolment::Settings),
    /// Measure a stack, and hunts that wait for hosts while queriers fail, and check every value
    Hunt(hunt::Settings),
    /// Run a fleet against every kind of hostile relay, and check the answers against their targets
    Attack(attack::Settings),
    /// Run fleets on virtual time: many small ones under seeded faults, or one of any size
    Simulate(simulator::Settings),
    /// Play a fixed set of scenes in the simulator over fresh seeds, and print how the protocol does
    Score(scoreboard::Settings),
    /// Print what each process of a running fleet has used so far, as JSON
    Meter {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Print the inventory that `up --agents N --seed S` generates
    Inventory {
        #[arg(long, value_name = "N")]
        agents: usize,
        #[arg(long, value_name = "S")]
        seed: u64,
    },
    /// Run `up` for another program, and stop when that program closes standard input
    #[command(hide = true)]
    Supervise { dir: PathBuf, options_json: String },
    /// One process of a fleet
    #[command(hide = true)]
    Node {
        /// The node's name, which is used only to identify the process in `ps`
        name: String,
    },
}

pub fn main() -> ExitCode {
    run(Cli::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Demo { agents } => demo::run(agents)?,
        Command::Up { dir, options } => supervisor::run(&dir, &options)?,
        Command::Down { dir } => Lab::attach(&dir)?.stop()?,
        Command::Fault { dir, fault } => Lab::attach(&dir)?.fault(fault)?,
        Command::Bench(settings) => return bench::run(&settings),
        Command::Check(settings) => return check::run(&settings),
        Command::Archive(settings) => archive::run(&settings)?,
        Command::Churn(settings) => return churn::run(&settings),
        Command::Enrol(settings) => return churn::mass_enrolment::run(&settings),
        Command::Hunt(settings) => hunt::run(&settings)?,
        Command::Attack(settings) => return attack::run(&settings),
        Command::Simulate(settings) => return simulator::run(&settings),
        Command::Score(settings) => return scoreboard::run(&settings),
        Command::Meter { dir } => {
            serde_json::to_writer(io::stdout().lock(), &Lab::attach(&dir)?.meter()?)?;
        }
        Command::Inventory { agents, seed } => {
            let entries = larkspur::Fleet::generate(agents, Seed(seed)).inventory();
            inventory::write(&entries, io::stdout().lock())?;
        }
        Command::Supervise { dir, options_json } => {
            supervisor::stop_when_stdin_closes();
            supervisor::run(&dir, &serde_json::from_str(&options_json)?)?;
        }
        Command::Node { .. } => node::run()?,
    }
    Ok(ExitCode::SUCCESS)
}
