use std::{
    io::BufReader,
    net::TcpStream,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use tallyproof_api::client::Client;

use crate::{
    Fault, Manifest, Options, Plan, lines,
    meter::Reading,
    supervisor::{Call, Outcome, Request},
    tolerance,
};

/// A handle on a running fleet. If it started the fleet, dropping it stops the fleet.
pub struct Lab {
    dir: PathBuf,
    /// The manifest as first read. Only process IDs and states change later.
    manifest: Manifest,
    supervisor: Option<Child>,
}

impl Lab {
    /// Returns once the fleet is ready. `program` is the path of `tallyproof-lab`.
    pub fn start(program: &Path, dir: &Path, options: &Options) -> Result<Self> {
        let mut command = Command::new(program);
        command.arg("supervise").arg(dir).arg(serde_json::to_string(options)?);
        let mut supervisor = (command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn())
            .with_context(|| format!("cannot run {}", program.display()))?;
        let mut lab = Self::wait_until_ready(dir, &mut supervisor)?;
        lab.supervisor = Some(supervisor);
        Ok(lab)
    }

    /// A fleet that someone else started.
    pub fn attach(dir: &Path) -> Result<Self> {
        Ok(Self {
            dir: std::path::absolute(dir)?,
            manifest: Manifest::load(dir)?,
            supervisor: None,
        })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The present `lab.json`.
    pub fn manifest(&self) -> Result<Manifest> {
        Manifest::load(&self.dir)
    }

    pub fn plan(&self) -> Result<Plan> {
        Plan::load(&self.dir)?.context("the lab's directory has been emptied")
    }

    /// A new client, whose queriers are in the manifest's order.
    pub fn client(&self) -> Result<Client> {
        Client::new(&self.manifest.client_config())
    }

    /// The position in the manifest of the querier that leads the ledger.
    pub fn leader(&self) -> Result<usize> {
        self.querier_with("leader")
    }

    /// The same for the one that sweeps.
    pub fn sweeper(&self) -> Result<usize> {
        self.querier_with("sweeper")
    }

    fn querier_with(&self, role: &str) -> Result<usize> {
        let (client, queriers) = (self.client()?, &self.manifest.queriers);
        let opinion = |querier| {
            let status: serde_json::Value =
                client.get_at(querier, "/v1/status").ok()?.json().ok()?;
            let name = status[role].as_str().filter(|_| status["ready"] == true)?;
            queriers.iter().position(|querier| querier.name == name)
        };
        (0..queriers.len())
            .find_map(opinion)
            .with_context(|| format!("no querier knows of a {role}"))
    }

    /// Returns once the fault is in force.
    pub fn fault(&self, mut fault: Fault) -> Result<()> {
        if let Fault::Facts { file } | Fault::SwitchOff { file } | Fault::Unplug { file } =
            &mut fault
        {
            *file = std::path::absolute(&file)?;
        }
        self.call(Request::Fault(fault)).map(drop)
    }

    pub(crate) fn set_tolerance(&self, share: f64) -> Result<()> {
        tolerance::set(&self.client()?, self.manifest.queriers.len(), share)
    }

    /// What each process on this machine has used so far.
    pub fn meter(&self) -> Result<Vec<Reading>> {
        self.call(Request::Meter)
    }

    /// How many running agents have no list or indicator, how many have one, and so on.
    pub fn items_held(&self) -> Result<Vec<usize>> {
        let readings = self.call(Request::MeterAgents)?;
        let with = |held| readings.iter().filter_map(move |it| it.items_held.get(held)).copied();
        Ok((0_usize..).map_while(|held| with(held).reduce(|a: usize, b| a + b)).collect())
    }

    /// Returns once every process of the fleet has ended.
    pub fn stop(self) -> Result<()> {
        self.call(Request::Stop).map(drop)
    }

    pub(crate) fn wait_until_ready(dir: &Path, supervisor: &mut Child) -> Result<Self> {
        loop {
            match Self::attach(dir) {
                Ok(lab) if lab.manifest.pid == supervisor.id() => return Ok(lab),
                _ if supervisor.try_wait()?.is_some() => bail!("the fleet did not start"),
                _ => thread::sleep(Duration::from_millis(50)),
            }
        }
    }

    pub(crate) fn call(&self, request: Request) -> Result<Vec<Reading>> {
        let exchange = || {
            let stream = TcpStream::connect(self.manifest.control)?;
            lines::write(&stream, &Call { token: self.manifest.token.clone(), request })?;
            lines::read::<Outcome>(&mut BufReader::new(stream))
        };
        let outcome = exchange().with_context(|| {
            format!("no fleet is running in {}: start it with `up`", self.dir.display())
        })?;
        outcome.map_err(|error| anyhow!(error))
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        if let Some(supervisor) = &mut self.supervisor {
            // `wait` first closes the supervisor's standard input, which tells it to stop.
            let _ = supervisor.wait();
        }
    }
}
