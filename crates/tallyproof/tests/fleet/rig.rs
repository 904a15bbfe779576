//! A small fleet of real processes on loopback, set up with the commands that an operator uses.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::{Value, json};
use tallyproof_agent::AgentConfig;
use tallyproof_api::client::{Client, ClientConfig};
use tallyproof_api::enrolment::Member;
use tallyproof_api::identity::Identity;
use tallyproof_querier::config::QuerierConfig;
use tallyproof_registry::{Secret, SecretKey};
use tempfile::TempDir;

/// Matches `h0` and `h1`, and no other host.
pub const QUESTION: &str = r#"patch == "7.2""#;
const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Rig {
    dir: TempDir,
    processes: BTreeMap<String, Child>,
    pub client: Client,
}

impl Rig {
    /// Starts queriers `q1`.., relays `r0`.. and agents `h0`.., and waits until all are heard.
    pub fn start(queriers: usize, relays: usize, agents: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut init = Command::new(env!("CARGO_BIN_EXE_tallyproof"));
        init.current_dir(&dir).args(["init", "fleet", "--data-dir", "data", "--keepalive-s", "2"]);
        init.args(["--check-in-s", "60"]);
        init.args((0..queriers).map(|_| format!("127.0.0.1:{}", free_port())));
        succeeded(init.output().unwrap());
        let mut rig = Self::stopped(dir);
        (1..=queriers).for_each(|n| rig.launch(&format!("q{n}")));
        (0..queriers).for_each(|querier| rig.await_ready(querier));
        rig.add(&(0..relays).map(|n| format!("r{n}")).collect::<Vec<_>>());
        rig.add(&(0..agents).map(|n| format!("h{n}")).collect::<Vec<_>>());
        if agents > 0 {
            (0..queriers).for_each(|querier| rig.await_hosts(querier, agents));
        }
        rig
    }

    /// The fleet that was set up in this directory.
    pub fn stopped(dir: TempDir) -> Self {
        let config = ClientConfig::load(&dir.path().join("fleet/client.toml")).unwrap();
        Self { dir, processes: BTreeMap::new(), client: Client::new(&config).unwrap() }
    }

    /// Enrols and starts relays and agents, which are told apart by their first letter.
    pub fn add(&mut self, names: &[String]) {
        self.enrol_all(names);
        names.iter().for_each(|name| self.launch(name));
        names.iter().filter(|name| name.starts_with('r')).for_each(|name| self.await_placed(name));
    }

    pub fn enrol_all(&self, names: &[String]) {
        thread::scope(|scope| names.iter().for_each(|name| drop(scope.spawn(|| self.enrol(name)))));
    }

    /// A relay's entry in `/v1/relays`.
    pub fn relay(&self, name: &str) -> Value {
        let relays = self.get("/v1/relays")["relays"].take();
        relays.as_array().unwrap().iter().find(|it| it["name"] == name).cloned().unwrap_or_default()
    }

    pub fn await_placed(&self, relay: &str) {
        eventually("a relay has a place", || self.relay(relay)["layer"].is_u64());
    }

    pub fn launch(&mut self, name: &str) {
        self.launch_under(name, &[]);
    }

    /// Starts a querier whose ledger the test has just had open. A program that another test is
    /// starting holds all our ports for a moment.
    pub fn launch_in_our_place(&mut self, querier: &str) {
        let config = QuerierConfig::load(&self.path(&format!("fleet/{querier}/querier.toml")));
        let address = tallyproof_querier::ledger_config(&config.unwrap()).unwrap().listen;
        eventually("its ledger's port is free", || TcpStream::connect(address).is_err());
        self.launch(querier);
    }

    /// `wrapper` is a command that ends by running its remaining arguments.
    pub fn launch_under(&mut self, name: &str, wrapper: &[&str]) {
        let (role, dir) = match &name[..1] {
            "q" => ("querier", format!("fleet/{name}")),
            "r" => ("relay", name.into()),
            _ => ("agent", name.into()),
        };
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log")));
        let mut command = self.command(&[role, "--config", &format!("{dir}/{role}.toml")]);
        if let [program, options @ ..] = wrapper {
            let wrapped = std::mem::replace(&mut command, Command::new(program));
            command.current_dir(&self.dir).args(options);
            command.arg(wrapped.get_program()).args(wrapped.get_args());
        }
        // Or each agent that is killed would leave its secrets in /dev/shm.
        command.env("RUNTIME_DIRECTORY", self.path("run"));
        let child = command.stdout(Stdio::null()).stderr(log.unwrap()).spawn().unwrap();
        self.processes.insert(name.into(), child);
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = Pid::from_child(&self.processes[name]);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            // Its other threads run on until the one that was given the signal has had the CPU.
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(pid), options).unwrap();
        }
    }

    /// Returns whether it exited with success.
    pub fn stop(&mut self, name: &str, signal: Signal) -> bool {
        self.signal(name, signal);
        self.processes.remove(name).unwrap().wait().unwrap().success()
    }

    /// The shipped program, with the admin's config.
    /// Gives this querier an operator's word, on which it serves with no majority.
    pub fn say_others_are_down(&self, querier: &str) {
        fs::write(self.path(&format!("data/{querier}/others-are-down")), "").unwrap();
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallyproof"));
        command.env_clear().env("TALLYPROOF_CONFIG", "fleet/client.toml");
        command.current_dir(&self.dir).args(args);
        command
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub fn run(&self, args: &[&str]) -> String {
        succeeded(self.command(args).output().unwrap())
    }

    /// Runs a command that must fail, and returns its complaint.
    pub fn refusal(&self, args: &[&str]) -> String {
        let output = self.command(args).output().unwrap();
        assert!(!output.status.success(), "{args:?} succeeded");
        String::from_utf8(output.stderr).unwrap()
    }

    pub fn get(&self, path: &str) -> Value {
        self.client.get(path).unwrap().success().unwrap().json().unwrap()
    }

    /// The exit code and JSON of `tallyproof ask`.
    pub fn ask(&self, expression: &str) -> (i32, Value) {
        let output = self.command(&["ask", expression, "--json"]).output().unwrap();
        (output.status.code().unwrap(), serde_json::from_slice(&output.stdout).unwrap())
    }

    pub fn client_with(&self, token: &str) -> Client {
        let config = ClientConfig::load(&self.path("fleet/client.toml")).unwrap();
        Client::new(&ClientConfig { token: token.into(), ..config }).unwrap()
    }

    /// A client with a new token. `options` are those of `token create`.
    pub fn client_for(&self, name: &str, options: &[&str]) -> Client {
        self.client_with(&self.run(&[&["token", "create", name], options].concat()))
    }

    /// Replaces the facts in an agent's drop directory.
    pub fn set_facts(&self, host: &str, facts: Value) {
        fs::write(self.path(host).join("facts.new"), facts.to_string()).unwrap();
        let path = self.path(host);
        fs::rename(path.join("facts.new"), path.join("facts/till.json")).unwrap();
    }

    /// A client that calls as the agent that was enrolled in this directory.
    pub fn client_as(&self, host: &str) -> Client {
        let agent = self.identity(&format!("{host}/credentials.json")).credentials.agent;
        let key = self.key(&format!("{host}/agent.key"));
        self.client_with(&Member::Agent(agent).token()).signing(&key)
    }

    pub fn key(&self, path: &str) -> SecretKey {
        let seed: Secret = fs::read_to_string(self.path(path)).unwrap().trim().parse().unwrap();
        SecretKey::from_seed(seed.0)
    }

    pub fn identity(&self, path: &str) -> Identity {
        serde_json::from_slice(&fs::read(self.path(path)).unwrap()).unwrap()
    }

    pub fn path(&self, relative: &str) -> PathBuf {
        self.dir.path().join(relative)
    }

    pub fn await_ready(&self, querier: usize) {
        eventually("a querier is ready", || {
            self.client.get_at(querier, "/readyz").is_ok_and(|reply| reply.status == 200)
        });
    }

    /// Waits until exactly this many hosts are registered, and all of them are heard.
    pub fn await_hosts(&self, querier: usize, hosts: usize) {
        eventually("every host is heard", || {
            let reply = self.client.ask_at(querier, "true", None).and_then(|reply| reply.json());
            reply.is_ok_and(|answer: Value| {
                answer["count"] == hosts && answer["registered"] == hosts && answer["saved"] == true
            })
        });
    }

    fn enrol(&self, name: &str) {
        if name.starts_with('r') {
            self.run(&[
                "enrol",
                "relay",
                name,
                &format!("127.0.0.1:{}", free_port()),
                "--dir",
                name,
            ]);
            return;
        }
        let number: usize = name[1..].parse().unwrap();
        let store = format!("s{}", number % 2);
        self.run(&["enrol", "agent", "--host", name, "--store", &store, "--dir", name]);

        let facts = self.path(name).join("facts");
        fs::create_dir_all(&facts).unwrap();
        let patch = json!({ "patch": if number < 2 { "7.2" } else { "7.3" } });
        fs::write(facts.join("till.json"), patch.to_string()).unwrap();
        let path = self.path(name).join("agent.toml");
        let mut config = AgentConfig::load(&path).unwrap();
        config.facts.directory = facts;
        config.facts.indicators.paths = vec![self.path(name).join("files")];
        config.facts.indicators.running_programs = false;
        fs::create_dir_all(self.path(name).join("files")).unwrap();
        config.save(&path).unwrap();
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        for (name, child) in &mut self.processes {
            // A node that a signal has ended or stopped logs nothing.
            if thread::panicking() {
                let read = |file| fs::read_to_string(format!("/proc/{}/{file}", child.id()));
                let (stat, waits_in) = (read("stat").unwrap_or_default(), read("wchan").ok());
                let state = stat.split(' ').nth(2);
                eprintln!("{name}: exit {:?}, state {state:?}, in {waits_in:?}", child.try_wait());
            }
            child.kill().and_then(|()| child.wait()).ok();
        }
        if thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the fleet's logs are in {}", self.dir.path().display());
        }
    }
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(200));
    }
}

fn succeeded(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// A port below the kernel's ephemeral range, with the ledger's port above it free too. So that no
/// other run takes either while a node is down, a process claims ten at a time. It holds the UDP
/// port of the first one's ledger, which only uses TCP.
pub fn free_port() -> u16 {
    static CLAIMS: Mutex<(Vec<UdpSocket>, Vec<u16>)> = Mutex::new((Vec::new(), Vec::new()));
    let (claims, ports) = &mut *CLAIMS.lock().unwrap();
    let (tcp, udp) =
        (|port| TcpListener::bind(("0.0.0.0", port)), |port| UdpSocket::bind(("0.0.0.0", port)));
    loop {
        if let Some(port) = ports.pop() {
            if tcp(port).is_ok() && udp(port).is_ok() && tcp(port + 100).is_ok() {
                return port;
            }
        } else {
            let first = 24_000 + 200 * rand::random_range(0..40) + 10 * rand::random_range(0..10);
            if let Ok(claim) = udp(first + 100) {
                claims.push(claim);
                ports.extend(first + 1..first + 10);
            }
        }
    }
}
