use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Child, Command, Output},
    sync::LazyLock,
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tallyproof_api::client::{Client, ClientConfig};
use tempfile::TempDir;

pub const LAB: &str = env!("CARGO_BIN_EXE_tallyproof-lab");

/// Cargo tells a test only of its own package's programs, and builds only those for `test -p`.
pub static TALLYPROOF: LazyLock<PathBuf> = LazyLock::new(|| {
    let path = Path::new(LAB).with_file_name("tallyproof");
    if !path.exists() {
        let profile = if cfg!(debug_assertions) { "dev" } else { "release" };
        let build = ["build", "--package", "tallyproof", "--profile", profile];
        assert!(Command::new(env!("CARGO")).args(build).status().unwrap().success());
    }
    path
});

/// `tallyproof-lab up` in a temporary directory.
pub struct Rig {
    pub dir: TempDir,
    pub up: Child,
}

impl Rig {
    /// 200 hosts in 10 stores. Host `n` has the fact `n`, and only the even ones have `even`.
    pub fn with_inventory(flags: &[&str]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("hosts.jsonl");
        let facts = |n| if n % 2 == 0 { json!({"n": n, "even": true}) } else { json!({"n": n}) };
        fs::write(&path, (0..200).map(|n| host(n, facts(n))).collect::<String>()).unwrap();
        let _ports = lock_ports();
        Self::spawn(dir, &[&["--inventory", path.to_str().unwrap()], flags].concat()).ready()
    }

    pub fn spawn(dir: TempDir, flags: &[&str]) -> Self {
        Self { up: up(dir.path(), flags), dir }
    }

    pub fn ready(mut self) -> Self {
        self.wait_for_manifest();
        self
    }

    /// Stops the lab with `signal`, checks that nothing is left of it, and starts it again.
    /// Returns how long it took, without the wait for other tests to release the ports.
    pub fn restart(&mut self, signal: Signal) -> Duration {
        let (_ports, pids) = (lock_ports(), self.all_pids());
        let began = Instant::now();
        kill_process(Pid::from_child(&self.up), signal).unwrap();
        assert_eq!(self.up.wait().unwrap().success(), signal == Signal::TERM);
        eventually("every process has ended", || !pids.iter().any(|&pid| is_alive(pid)));
        self.up = up(self.dir.path(), &[]);
        self.wait_for_manifest();
        began.elapsed()
    }

    pub fn manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(self.dir.path().join("lab.json")).unwrap()).unwrap()
    }

    pub fn client_with(&self, token: &str) -> Client {
        let manifest = self.manifest();
        let ca_cert = Some(text(&manifest["ca_cert"]).into());
        Client::new(&ClientConfig {
            url: urls(&manifest),
            token: token.into(),
            ca_cert,
            proxy: None,
        })
        .unwrap()
    }

    pub fn client(&self) -> Client {
        self.client_with(text(&self.manifest()["token"]))
    }

    pub fn try_fault(&self, words: &[&str]) -> Output {
        Command::new(LAB)
            .args(["fault", "--dir"])
            .arg(self.dir.path())
            .args(words)
            .output()
            .unwrap()
    }

    pub fn fault(&self, words: &[&str]) {
        let output = self.try_fault(words);
        assert!(output.status.success(), "{words:?}: {}", String::from_utf8_lossy(&output.stderr));
    }

    /// Gives these queriers an operator's word, on which they serve with no majority.
    pub fn say_others_are_down(&self, queriers: &[&str]) {
        for querier in queriers {
            fs::write(self.dir.path().join(format!("data/{querier}/others-are-down")), "").unwrap();
        }
    }

    pub fn tallyproof(&self, words: &[&str]) -> Output {
        self.command(words).output().unwrap()
    }

    pub fn command(&self, words: &[&str]) -> Command {
        let manifest = self.manifest();
        let mut command = Command::new(&*TALLYPROOF);
        command.env("TALLYPROOF_URL", urls(&manifest).join(","));
        command.env("TALLYPROOF_TOKEN", text(&manifest["token"]));
        command.env("TALLYPROOF_CA_CERT", text(&manifest["ca_cert"]));
        command.current_dir(self.dir.path()).args(words);
        command
    }

    /// The exit code of `tallyproof ask`, and the answer.
    pub fn ask(&self, expression: &str) -> (i32, Value) {
        let Output { status, stdout, stderr } = self.tallyproof(&["ask", expression, "--json"]);
        let answer = serde_json::from_slice(&stdout);
        (status.code().unwrap(), answer.unwrap_or_else(|_| String::from_utf8_lossy(&stderr).into()))
    }

    /// The answer, which must be verified and saved.
    pub fn verified(&self, expression: &str) -> Value {
        let (code, answer) = self.ask(expression);
        assert_eq!(
            (code, &answer["status"], &answer["saved"]),
            (0, &json!("verified"), &json!(true)),
            "{answer}"
        );
        answer
    }

    fn wait_for_manifest(&mut self) {
        let path = self.dir.path().join("lab.json");
        eventually("lab.json appears", || {
            assert!(self.up.try_wait().unwrap().is_none(), "the lab has stopped");
            let manifest = fs::read(&path).map(|json| serde_json::from_slice::<Value>(&json));
            manifest.is_ok_and(|manifest| manifest.unwrap()["pid"] == self.up.id())
        });
    }

    /// The IDs of all the lab's processes, including the agents', which `lab.json` does not list.
    fn all_pids(&self) -> Vec<u64> {
        let pids = fs::read_dir("/proc").unwrap().flatten();
        let pids = pids.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        let parent = self.up.id().to_string();
        let pids: Vec<_> = pids.filter(|&pid| stat(pid).get(1) == Some(&parent)).collect();
        assert!(pids.len() > 5);
        pids
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        let _ = self.up.kill();
        let _ = self.up.wait();
        if thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("the fleet's logs are in {}", self.dir.path().display());
        }
    }
}

/// A fleet that is stopped gives up its ports, and a new one must not take them meanwhile. Tests
/// may be threads or processes, and wait only for those in the same network namespace.
pub fn lock_ports() -> File {
    let network = fs::metadata("/proc/self/ns/net").unwrap().ino();
    let file = File::create(format!("{}/ports-{network}", env!("CARGO_TARGET_TMPDIR"))).unwrap();
    file.lock().unwrap();
    file
}

/// A line of an inventory.
pub fn host(n: usize, facts: Value) -> String {
    let store = format!("s{}", n % 10);
    format!(
        "{}\n",
        json!({"host": format!("h{n}"), "store": store, "region": "west", "facts": facts})
    )
}

pub fn text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("{value} is not a string"))
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().unwrap_or_else(|| panic!("{value} is not a list"))
}

/// The process's state as `ps` shows it, unless it is gone.
pub fn state(pid: u64) -> Option<String> {
    stat(pid).into_iter().next()
}

pub fn is_alive(pid: u64) -> bool {
    state(pid).is_some_and(|state| state != "Z")
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(50));
    }
}

fn up(dir: &Path, flags: &[&str]) -> Child {
    Command::new(LAB).args(["up", "--dir"]).arg(dir).args(flags).spawn().unwrap()
}

fn urls(manifest: &Value) -> Vec<String> {
    list(&manifest["queriers"]).iter().map(|querier| text(&querier["url"]).into()).collect()
}

fn stat(pid: u64) -> Vec<String> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    after_name.split_whitespace().map(Into::into).collect()
}
