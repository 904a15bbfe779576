//! Programs, sockets' owners, users and autostarts, on hosts made of the test's own files and processes.

use std::fs;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tallyproof_facts::{Config, collect, watch};
use tallyproof_question::{Host, Question};

struct Root(tempfile::TempDir, Vec<Child>);

impl Root {
    fn new() -> Self {
        let root = Self(tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), Vec::new());
        root.write(
            "etc/passwd",
            "root:x:0:0::/root:/bin/bash\nann:x:1000:1000::/home/ann:/bin/sh\n",
        );
        root.write("etc/group", "root:x:0:\n");
        root.write("proc/1/status", "Name:\tinit\n");
        root.write("proc/1/cmdline", "init");
        root.link("proc/net", "/proc/net");
        root
    }

    fn at(&self, path: &str) -> PathBuf {
        let path = self.0.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        path
    }

    fn write(&self, path: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.at(path), bytes).unwrap();
    }

    fn link(&self, path: &str, target: impl AsRef<Path>) {
        symlink(target, self.at(path)).unwrap();
    }

    fn shell(&self, script: &str) -> String {
        let output = Command::new("sh").args(["-ec", script]).current_dir(self.0.path()).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        String::from_utf8(output.unwrap().stdout).unwrap()
    }

    /// Makes a sleeping shell, which has `held` open, one of the host's processes.
    fn run(&mut self, shell: impl AsRef<Path>, held: impl Into<Stdio>) -> u32 {
        let mut command = Command::new(shell.as_ref());
        command.args(["-c", "echo; read x"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.stderr(held).spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        self.link(&format!("proc/{}", child.id()), format!("/proc/{}", child.id()));
        self.1.push_mut(child).id()
    }

    fn config(&self) -> Config {
        Config { root: self.0.path().into(), directory: self.at("none"), ..Config::default() }
    }

    /// `None` if the question fails.
    fn ask(&self, question: &str) -> Option<bool> {
        let host = Host::new("h", "s", "r", collect(&self.config()));
        Question::compile(question).unwrap().evaluate(&host).ok()
    }

    /// These members of each item of a fact, a line for each.
    fn table(&self, fact: &str, members: &str) -> Vec<String> {
        let text = |it: &Value| it.as_str().map_or(it.to_string(), String::from);
        let line =
            |it: &Value| Vec::from_iter(members.split(' ').map(|key| text(&it[key]))).join("|");
        collect(&self.config())[fact].as_array().unwrap().iter().map(line).collect()
    }
}

impl Drop for Root {
    fn drop(&mut self) {
        self.1.iter_mut().for_each(|it| _ = it.wait());
    }
}

#[test]
fn each_process_has_the_hash_of_the_file_that_it_runs_and_not_of_what_took_its_place() {
    let mut root = Root::new();
    let mut expected = vec!["1|||false".to_owned()];
    for (padding, is_deleted) in [("old", true), ("new", false)] {
        let hash =
            root.shell(&format!("rm -f sh; cp /bin/sh .; echo {padding} >>sh; sha256sum sh"));
        let pid = root.run(root.at("sh"), Stdio::null());
        let path = root.at("sh").canonicalize().unwrap();
        expected.push(format!("{pid}|{}|{}|{is_deleted}", path.display(), &hash[..64]));
    }
    let mut found = root.table("processes", "pid path sha256 deleted");
    [&mut found, &mut expected].into_iter().for_each(|it| it.sort());
    assert_eq!(found, expected);

    let question = format!("processes.exists(p, p.sha256 == '{}')", "AB".repeat(32));
    assert_eq!(root.ask(&question), Some(false));
    root.link("proc/1/exe", root.at("etc"));
    assert_eq!(root.ask(&question), None, "it denied a program that it could not read");
}

#[test]
fn a_program_that_is_moved_or_deleted_while_it_sleeps_is_seen_to_be() {
    let mut root = Root::new();
    root.shell("mkdir a; cp /bin/sh a");
    (0..2).for_each(|_| _ = root.run(root.at("a/sh"), Stdio::null()));
    let watcher = watch(&root.config(), None).unwrap();
    for (change, sign) in [(":", "/a/sh\""), ("mv a b", "/b/sh"), ("rm b/sh", "\"deleted\":true")] {
        root.shell(change);
        let began = Instant::now();
        let processes = || Some(watcher.changed()?.get("processes")?.to_json().to_string());
        while processes().is_none_or(|it| it.matches(sign).count() < 2) {
            assert!(began.elapsed().as_secs() < 60, "`{change}` went unseen");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

#[test]
fn a_socket_is_listed_with_every_process_that_holds_it() {
    let (mut root, server) = (Root::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = server.local_addr().unwrap().port();
    let client = OwnedFd::from(TcpStream::connect(("127.0.0.1", port)).unwrap());
    let mut held = vec![(root.run("sh", OwnedFd::from(server)), "listening", "local")];
    held.extend(
        [0, 1].map(|_| (root.run("sh", client.try_clone().unwrap()), "established", "remote")),
    );
    for (pid, state, end) in held {
        let item = format!("s.pid == {pid} && s.name == 'sh' && s.path.endsWith('sh')");
        let socket = format!("s.state == '{state}' && s.{end}_port == {port}");
        assert_eq!(root.ask(&format!("sockets.exists(s, {item} && {socket})")), Some(true));
        assert_eq!(root.ask(&format!("sockets.exists(s, {item} && !({socket}))")), Some(false));
    }
    // Like another user's, this process's files cannot be listed.
    root.write("proc/1/fd", "");
    assert_eq!(root.ask("sockets.exists(s, s.name == 'init')"), None);
    assert_eq!(root.ask("sockets.exists(s, s.name == 'sh')"), Some(true));
    assert_eq!(root.ask("connections.exists(c, c.remote_address == '192.0.2.1')"), Some(false));
}

#[test]
fn local_users_have_their_groups_and_no_password() {
    let root = Root::new();
    let users =
        b"root:$6$secret:0:0:Ren\xe9:/root:/bin/bash\n\n# gone:x:5:5\n+@staff\n toor::00:27\n";
    root.write("etc/passwd", users);
    root.write("etc/group", "root:secret:0:\nsudo:x:27:\ndocker:x:99:nobody,toor");
    assert_eq!(
        root.table("local_users", "name uid gid home shell groups"),
        [r#"root|0|0|/root|/bin/bash|["root"]"#, r#"toor|0|27||/bin/sh|["docker","sudo"]"#]
    );
    assert!(!json!(collect(&root.config())).to_string().contains("secret"));
    root.shell("rm etc/group");
    assert_eq!(root.ask("local_users.exists(u, 'wheel' in u.groups)"), None);
}

#[test]
fn every_command_of_a_unit_is_listed_wherever_it_is_written() {
    let root = Root::new();
    let unit = "[Service]\r\nUser=till\r\n#ExecStart=/off\r\nExecStartPre = -/bin/prepare\r\n\
        ExecStart=/bin/till \\\r\n; why\r\n  --lane %i\r\nEnvironment=PIN=1\r\nExecPaths=/bin";
    root.write("usr/lib/systemd/system/till@.service", unit);
    root.link("lib", "usr/lib");
    root.link(
        "etc/systemd/system/a.target.wants/till@3.service",
        "/lib/systemd/system/till@.service",
    );
    root.write("etc/systemd/system/till@.service.d/x.conf", "ExecStop=\nExecStop=/tmp/skim\n");
    root.write("opt/job.service", b"\xef\xbb\xbfExecStart=/opt/caf\xe9\n");
    root.link("run/systemd/system/job.service", "/opt/job.service");
    root.write("run/systemd/system/job.timer", "[Timer]\nOnCalendar=daily\nOnBootSec=5\n");
    root.link("run/systemd/system/timers.target.wants/job.timer", "../job.timer");
    root.link("etc/systemd/system/masked.service", "/dev/null");
    root.write("home/ann/.config/systemd/user/sync.service", "ExecStart=%h/.x\n");
    root.write("home/ann/.config/autostart/a.desktop", "[Desktop Entry]\nExec=miner -q\n");
    assert_eq!(
        root.table("autostarts", "kind name user enabled schedule command"),
        [
            "unit|till@.service|till|true||/tmp/skim",
            "unit|job.service|root|true||/opt/caf\u{fffd}",
            "unit|job.timer|root|true|daily, 5|",
            "unit|till@.service|till|true||/bin/prepare",
            "unit|till@.service|till|true||/bin/till --lane %i",
            "unit|till@.service|till|true||PIN=",
            "unit|sync.service|ann|false||%h/.x",
            "desktop|a.desktop|ann|true||miner -q",
        ]
    );
}

#[test]
fn every_kind_of_crontab_is_read_and_a_bad_line_spills_nothing_out_of_its_command() {
    let root = Root::new();
    root.write("etc/anacrontab", "START_HOURS_RANGE=3-22\n7\t25\tweekly\tnice  job\n");
    root.write("etc/crontab", "# m h\nMAILTO=a\n*/5 1-3 * jan mon,fri  www  curl x | sh\n");
    root.write("etc/cron.d/bad", "* * * login hunter2 now\n");
    root.write("etc/cron.daily/tidy", "#!/bin/sh\n\ncd /\nwget y\n");
    root.write("etc/rc.local", "/tmp/z &\n");
    root.write("var/spool/cron/bob", "0 0 * * * backup");
    root.write("var/spool/cron/crontabs/ann", " @reboot ~/.x #\rno crontab for ann\n");
    assert_eq!(
        root.table("autostarts", "kind source user schedule command"),
        [
            "cron|/etc/anacrontab|||START_HOURS_RANGE=",
            "cron|/etc/anacrontab|root|7|nice  job",
            "cron|/etc/cron.d/bad|||* * * login hunter2 now",
            "cron|/etc/crontab|||MAILTO=",
            "cron|/etc/crontab|www|*/5 1-3 * jan mon,fri|curl x | sh",
            "cron|/etc/cron.daily/tidy|root|@daily|#!/bin/sh\ncd /\nwget y",
            "init|/etc/rc.local|root||/tmp/z &",
            "cron|/var/spool/cron/bob|bob|0 0 * * *|backup",
            "cron|/var/spool/cron/crontabs/ann|ann|@reboot|~/.x #\rno crontab for ann",
        ]
    );
}

#[test]
fn what_a_user_plants_neither_stops_the_reading_nor_hides_a_command_behind_a_no() {
    let root = Root::new();
    let has = |word| root.ask(&format!("autostarts.exists(a, a.command.contains('{word}'))"));
    let plant = |script: &str| {
        root.shell(&format!("cd home/ann/.config/systemd/user; rm -rf ./*; {script}"))
    };
    root.write("etc/crontab", "@daily root backup\n");
    root.at("home/ann/.config/systemd/user/any");
    plant("mkfifo a.service; ln -s b.service b.service; mkdir c.service; ln -s . d.d");
    assert_eq!([has("backup"), has("skim")], [Some(true), Some(false)]);
    for flood in [
        "seq 300000 >z.service",
        "seq -f ExecStart=%g 50000 >z.service",
        "seq -f %g.service 21000 | xargs touch",
    ] {
        plant(&format!("{flood}; echo ExecStop=skim >>z.service"));
        assert_eq!(has("backup"), Some(true), "{flood}");
        assert_ne!(has("skim"), Some(false), "{flood}");
    }
}

#[test]
fn a_units_user_is_the_one_that_systemd_would_use() {
    for (unit, directory, drop_in, user) in [
        ("User=app\nExecStart=x", "a-b.service", "User=0", "root"),
        ("User=app\nUser=\nExecStart=x", "other.service", "User=other", "root"),
        ("User=app\nExecStart=-+x", "a-b.service", "", "root"),
        ("User=app", "a-b.service", "ExecStart=x", "app"),
        ("User=app", "a-b.service", "PermissionsStartOnly=true\nExecStartPre=x", "root"),
        ("User=app\nExecStart=x", "a-b.service", "PermissionsStartOnly=true", "app"),
        ("ExecStart=x", "a-.service", "User=app", "app"),
        ("ExecStart=x", "alias.service", "User=app", "app"),
        ("ExecStart=x", "service", "DynamicUser=yes", "a-b"),
    ] {
        let root = Root::new();
        root.write("usr/lib/systemd/system/a-b.service", unit);
        root.link("etc/systemd/system/alias.service", "/usr/lib/systemd/system/a-b.service");
        root.write(&format!("etc/systemd/system/{directory}.d/more.conf"), drop_in);
        assert!(root.table("autostarts", "command user").contains(&format!("x|{user}")), "{unit}");
    }
}

#[test]
fn code_that_comes_in_beside_a_command_is_listed() {
    const UNIT: &str = "etc/systemd/system/a@.service";
    for (path, text) in [
        (UNIT, "Environment=A=1 LD_PRELOAD=/var/tmp/x"),
        (UNIT, r#"Environment="OWN_PLUGIN=--load \x2fvar/tmp/x""#),
        (UNIT, "ExecStart=/bin/sh\nStandardInputText=/var/tmp/x"),
        (UNIT, "BindReadOnlyPaths=/var/tmp/x:/bin/true"),
        (UNIT, "EnvironmentFile=-/opt/vars/*.env"),
        (UNIT, "EnvironmentFile=/opt/vars/%i.env"),
        ("home/ann/.config/systemd/user/a.service", "EnvironmentFile=%h/vars"),
        ("etc/cron.d/a", "BASH_ENV = \"/var/tmp/x\"\n@daily root b"),
        ("var/spool/cron/crontabs/ann", "SHELL=/var/tmp/x"),
        ("etc/systemd/system.conf.d/a.conf", "DefaultEnvironment=LD_AUDIT=/var/tmp/x"),
        ("etc/environment", "LD_PRELOAD=/var/tmp/x"),
        ("etc/security/pam_env.conf", "LD_PRELOAD DEFAULT=/var/tmp/x"),
        ("home/ann/.config/environment.d/a.conf", "PYTHONPATH=/var/tmp/x"),
        ("etc/systemd/system-generators/a", "#!/bin/sh\n/var/tmp/x &"),
        ("usr/lib/systemd/user-environment-generators/a", "echo A=/var/tmp/x"),
        ("usr/lib/systemd/system-sleep/a", "/var/tmp/x"),
        ("etc/cron.daily/a", "#!/var/tmp/x\n"),
        ("etc/environment", "JAVA_OPTS=\"-Xmx1g\n  -javaagent:/var/tmp/x\"\nA=1"),
        ("etc/environment", "PLUGINS=\"one\n  /var/tmp/x\"\nA=1"),
        ("etc/environment", "# A=\"\nexport HOOK='\nsecret \\\n# run\t/var/tmp/x\n'"),
        ("etc/environment", "A='a'\"\\\"\n/var/tmp/x\n"),
        ("etc/pam.d/cron", "session required pam_env.so envfile=/opt/vars/1.env"),
        (UNIT, "EnvironmentFile=%L/vars"),
        (UNIT, "EnvironmentFile=%Y/vars"),
        ("etc/systemd/system/service.d/a.conf", "EnvironmentFile=%Y/vars"),
    ] {
        let root = Root::new();
        root.write("etc/systemd/system/b.service", "");
        for variables in
            ["opt/vars/1.env", "home/ann/vars", "var/log/vars", "etc/systemd/system/vars"]
        {
            root.write(variables, "NODE_OPTIONS='--require /var/tmp/x'");
        }
        root.write(
            "usr/lib/systemd/system-generators/large",
            [&b"\x7fELF"[..], &vec![0; 2 << 20]].concat(),
        );
        let question = "autostarts.exists(a, a.command.contains('/var/tmp/x'))";
        assert_eq!(root.ask(question), Some(false));
        root.write(path, text);
        assert_eq!(root.ask(question), Some(true), "{path}: {text}");
    }
}

#[test]
fn a_variable_that_brings_in_no_code_is_listed_without_its_value() {
    let root = Root::new();
    root.write(
        "etc/systemd/system/a.service",
        "Environment=LD_PRELOAD=x.so\nEnvironmentFile=/etc/a",
    );
    root.write("etc/a", "KEY=\"se/cret\nsecret==\"\nDATABASE=postgres://a:secret@b/c");
    assert_eq!(
        root.table("autostarts", "command"),
        ["", "LD_PRELOAD=x.so", "EnvironmentFile=/etc/a", "KEY=", "DATABASE="]
    );
}

#[test]
fn of_a_variables_later_lines_only_those_that_name_a_file_are_listed() {
    let (root, key) = (Root::new(), "secret0+".repeat(8));
    root.write("opt/hook", "");
    root.write(
        "etc/environment",
        format!("A=\"secret\nsecret two\n-c /opt/a\"\nKEY='{key}\n/{key}\n/opt/hook\n/secret=='"),
    );
    assert_eq!(root.table("autostarts", "command"), ["A=", "KEY=", "A=-c /opt/a", "KEY=/opt/hook"]);
}

#[test]
fn a_file_is_enabled_just_if_it_applies_to_a_unit_that_is_started() {
    for (file, is_enabled) in [
        ("service.d/x.conf", true),
        ("till-.service.d/x.conf", true),
        ("lane-@.service.d/x.conf", true),
        ("checkout.service.d/x.conf", true),
        ("printer.service", true),
        ("printer.service.d/x.conf", true),
        ("helper.service", true),
        ("job.service", true),
        ("shell@.service", true),
        ("booted.service", true),
        ("failed.service", true),
        ("succeeded.service", true),
        ("port.socket", true),
        ("till-main-helper.service", true),
        ("mounted.service", true),
        ("sliced.service", true),
        ("linked.service.d/x.conf", true),
        ("idle-main-helper.service", false),
        ("path.d/x.conf", false),
        ("till.service.d/x.conf", false),
        ("idle-.service.d/x.conf", false),
        ("spare.service.d/x.conf", false),
        ("unwanted.service", false),
    ] {
        let (root, at) = (Root::new(), |name: &str| format!("etc/systemd/system/{name}"));
        for (name, text) in [
            ("till-main.service", "Wants=other.service helper.service"),
            ("idle-main.service", "Wants=unwanted.service %p-helper.service"),
            ("other.service", "OnFailure=failed.service\nOnSuccess=succeeded.service"),
            (
                "till-main.service.d/a.conf",
                "Sockets=port.socket\nWants=%p-helper.service data.automount",
            ),
            ("data.mount", "Wants=mounted.service"),
            ("system.slice.d/a.conf", "Wants=sliced.service"),
            ("nightly.timer", "Unit=job.service"),
            ("multi-user.target.d/more.conf", "Wants=booted.service"),
            (file, "ExecStartPre=x"),
        ] {
            root.write(&at(name), text);
        }
        for (alias, real) in [
            ("checkout.service", "till-main.service"),
            ("spare.service", "idle-main.service"),
            ("receipts.service", "printer.service"),
            ("default.target", "multi-user.target"),
            ("other.service.d", "linked.service.d"),
        ] {
            root.link(&at(alias), real);
        }
        for unit in [
            "till-main.service",
            "lane-a@1.service",
            "receipts.service",
            "nightly.timer",
            "shell.socket",
        ] {
            root.link(&at(&format!("multi-user.target.wants/{unit}")), format!("../{unit}"));
        }
        let question = "autostarts.exists(a, a.enabled && a.command == 'x')";
        assert_eq!(root.ask(question), Some(is_enabled), "{file}");
    }
}

#[test]
fn a_shared_unit_that_one_user_has_enabled_is_enabled() {
    let root = Root::new();
    root.write("usr/lib/systemd/user/a.service", "ExecStart=x");
    root.link(
        "home/ann/.config/systemd/user/default.target.wants/a.service",
        "/usr/lib/systemd/user/a.service",
    );
    assert_eq!(root.table("autostarts", "name enabled"), ["a.service|true"]);
}

#[test]
fn an_absolute_link_anywhere_in_a_path_stays_within_the_root() {
    let root = Root::new();
    root.write("home/ann/.config/systemd/user/a.service", "ExecStart=x");
    root.write("var/spool/cron/crontabs/ann", "@reboot y\n");
    root.write("var/lib/dpkg/status", "Package: a\nStatus: install ok installed\nVersion: 1\n\n");
    root.write("snap/lxd/current/meta/snap.yaml", "name: lxd\n");
    root.shell(
        "mkdir moved; for it in home var snap etc; do mv $it moved; ln -s /moved/$it .; done",
    );
    let all = "size(autostarts) == 2 && size(packages) == 2 && size(local_users) == 2";
    assert_eq!(root.ask(all), Some(true));
}

#[test]
fn a_process_has_the_user_whose_rights_it_runs_with() {
    let root = Root::new();
    root.write("proc/1/status", "Name:\tinit\nUid:\t1000\t0\t0\t0\n");
    assert_eq!(root.table("processes", "uid"), ["0"]);
}

#[test]
fn a_link_to_a_compiled_program_is_listed_with_where_it_leads() {
    let root = Root::new();
    root.write("var/tmp/x", "\x7fELF");
    root.link("etc/cron.daily/a", "/var/tmp/x");
    assert_eq!(root.table("autostarts", "source command"), ["/etc/cron.daily/a|/var/tmp/x"]);
}
