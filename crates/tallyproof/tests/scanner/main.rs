//! Real scans for indicators, through `tallyproof indicator try`, on a host that is a directory.

mod any_depth;
mod archives;
mod as_published;
mod containers;
mod disks;
mod exclusions;
mod libraries;
mod mounts;
mod preloads;

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use tempfile::TempDir;

const MIB: u64 = 1 << 20;
const RULE: &str = r#"rule Skimmer { strings: $a = "track2=" condition: $a }"#;
const ENDLESS: &str = "rule Endless { condition: for all i in (0..9999999999) : \
    (for all j in (0..9999999999) : (i + j + filesize >= 0)) }";
/// Of "abc".
const HASH: &str = "900150983cd24fb0d6963f7d28e17f72";
/// Each leaves the scanner without reports of moves.
const UNWATCHED: [&str; 3] = [
    "echo 0 >/proc/sys/user/max_inotify_instances",
    "echo 1 >/proc/sys/user/max_inotify_watches",
    // The test then changes the files as another client of a network file system would.
    "bindfs --no-allow-other -o attr_timeout=60 opt opt",
];

struct Host {
    dir: TempDir,
    root: &'static str,
    limits: String,
    /// A script that is run first, in namespaces of the scan's own.
    set_up: Option<&'static str>,
}

impl Host {
    fn new(limits: &str) -> Self {
        let host = Self {
            dir: tempfile::tempdir().unwrap(),
            root: ".",
            limits: limits.into(),
            set_up: None,
        };
        host.plant("opt/till/receipt", "milk");
        host
    }

    fn path(&self, path: &str) -> PathBuf {
        self.dir.path().join(path)
    }

    fn plant(&self, path: &str, contents: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(path).parent().unwrap()).unwrap();
        fs::write(self.path(path), contents).unwrap();
    }

    /// A file of zeros, with `marks` at their offsets.
    fn plant_sparse(&self, path: &str, bytes: u64, marks: &[(u64, &str)]) {
        self.plant(path, "");
        let file = fs::File::options().write(true).open(self.path(path)).unwrap();
        file.set_len(bytes).unwrap();
        marks.iter().for_each(|(at, mark)| file.write_all_at(mark.as_bytes(), *at).unwrap());
    }

    fn scan(&self, arguments: &[&str]) -> String {
        self.plant(
            "agent.toml",
            format!("[facts]\nroot = '{}'\n[facts.indicators]\n{}", self.root, self.limits),
        );
        let mut command = self.command(env!("CARGO_BIN_EXE_tallyproof"));
        command.args(["indicator", "try", "--agent-config"]).arg(self.path("agent.toml"));
        let output = command.args(arguments).output().unwrap();
        let said = if output.status.success() { output.stdout } else { output.stderr };
        String::from_utf8(said).unwrap().trim().into()
    }

    fn command(&self, program: &str) -> Command {
        let Some(set_up) = self.set_up else { return Command::new(program) };
        let mut command = Command::new("unshare");
        command.args([
            "--map-root-user",
            "--mount",
            "--pid",
            "--fork",
            "--mount-proc",
            "sh",
            "-ec",
        ]);
        command.arg(format!("{set_up}; \"$0\" \"$@\"")).arg(program).current_dir(&self.dir);
        command
    }

    /// `None` if this machine does not allow that.
    fn after(self, set_up: &'static str) -> Option<Self> {
        let host = Self { set_up: Some(set_up), ..self };
        if !host.command("true").output().is_ok_and(|it| it.status.success()) {
            eprintln!("skipped: cannot run `{set_up}` here");
            return None;
        }
        Some(host)
    }

    fn lists_at_one_moment(&self) -> bool {
        let kind = Command::new("stat").args(["-fc", "%T"]).arg(self.path("")).output().unwrap();
        let kind = String::from_utf8(kind.stdout).unwrap();
        let does = ["ext2/ext3", "xfs", "btrfs", "tmpfs"].contains(&kind.trim());
        if !does {
            eprintln!("skipped: the temporary directory is on {kind}");
        }
        does
    }

    /// Scans `count` times, while `work` is called again and again with a rising number.
    fn scan_while(&self, count: usize, arguments: &[&str], work: impl Fn(u64)) -> Vec<String> {
        std::thread::scope(|scope| {
            let scans = scope.spawn(|| Vec::from_iter((0..count).map(|_| self.scan(arguments))));
            (0..).take_while(|_| !scans.is_finished()).for_each(work);
            scans.join().unwrap()
        })
    }

    fn scan_with(&self, rule: &str) -> String {
        self.plant("rule.yar", rule);
        self.scan(&["--yara", self.path("rule.yar").to_str().unwrap()])
    }
}

#[test]
fn a_rule_each_kind_of_hash_and_a_path_all_find_the_file_and_only_while_it_is_there() {
    let host = Host::new("");
    let scans = || {
        [
            host.scan_with(r#"rule Abc { strings: $a = "abc" condition: $a }"#),
            // The test vectors of RFC 1321 and FIPS 180.
            host.scan(&["--hash", "900150983CD24FB0D6963F7D28E17F72"]),
            host.scan(&["--hash", "a9993e364706816aba3e25717850c26c9cd0d89d"]),
            host.scan(&[
                "--hash",
                "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
            ]),
            host.scan(&["--path", "/tmp/.x/kworker"]),
            host.scan(&["--path", "/opt/none", "--path", "/t?p/*/k[uvw]*"]),
        ]
    };
    assert_eq!(scans(), ["clean"; 6]);
    host.plant("tmp/.x/kworker", "abc");
    assert_eq!(scans(), ["found /tmp/.x/kworker"; 6]);
}

#[test]
fn nothing_is_read_outside_the_hosts_paths() {
    let host = Host::new("exclude = ['/opt/*/keys']");
    host.plant("etc/shadow", "track2=");
    host.plant("opt/till/keys/a", "track2=");
    symlink(host.path("etc/shadow"), host.path("opt/link")).unwrap();
    symlink(host.path("etc"), host.path("opt/directory")).unwrap();
    assert_eq!(host.scan_with(RULE), "clean");
    assert!(Host::new("paths = []").scan_with(RULE).contains("not scanned"));
}

#[test]
fn a_file_system_that_is_mounted_under_a_path_is_searched() {
    // Linux mounts `/dev/shm` under `/dev`, so this needs no privileges.
    let (host, mounted) = (
        Host { root: "/", ..Host::new("paths = ['/dev']\nrunning_programs = false") },
        tempfile::tempdir_in("/dev/shm").unwrap(),
    );
    fs::write(mounted.path().join("skimmer"), "track2=").unwrap();
    assert!(host.scan_with(RULE).starts_with("found /dev/shm/"));
}

#[test]
fn the_files_that_the_kernel_makes_up_are_not_searched() {
    let only_proc = "running_programs = false\npaths = ['/']\n\
        exclude = ['/[!p]*', '/p', '/p[!r]*', '/pr[!o]*', '/pro[!c]*']";
    let host = Host { root: "/", ..Host::new(only_proc) };
    assert_eq!(host.scan_with("rule Any { condition: true }"), "clean");
}

#[test]
fn in_a_container_an_absolute_link_does_not_make_the_host_clean() {
    let host = Host::new("");
    host.plant("elsewhere/tmp/skimmer", "track2=");
    symlink("/elsewhere/../elsewhere/tmp", host.path("tmp")).unwrap();
    assert_eq!(host.scan(&["--path", "/tmp/skim*"]), "found /elsewhere/tmp/skimmer");
    assert!(host.scan_with(RULE).contains("does not allow /tmp"));
    symlink("/loop", host.path("loop")).unwrap();
    assert!(host.scan(&["--path", "/loop/a"]).contains("not scanned"));
}

#[test]
fn a_file_larger_than_the_scanners_memory_is_searched_and_hashed_to_its_end() {
    let host =
        Host::new("cpu_percent = 100\nmax_file_bytes = 1000000\nmax_memory_bytes = 32000000");
    host.plant_sparse("opt/large", 65 * MIB, &[]);
    assert_eq!(host.scan_with(RULE), "clean");
    // From `head -c 65M /dev/zero | md5sum`, and the others likewise.
    for hash in [
        "0a9739d8f171bb3a216168a2b7376e2e",
        "0b9e7b513b645c75fc070d5edb6537209f79f2de",
        "25631f11bd18756ec0029380ec886af0c8824dc6b2706bbdb1d9451c7cf45f42",
    ] {
        assert_eq!(host.scan(&["--hash", hash]), "found /opt/large");
    }
    for at in [0, 8 * MIB - 3, 9 * MIB - 3, 65 * MIB - 7] {
        host.plant_sparse("opt/large", 65 * MIB, &[(at, "track2=")]);
        assert_eq!(host.scan_with(RULE), "found /opt/large", "at {at}");
    }
}

#[test]
fn in_pieces_a_rule_gives_the_verdict_that_it_would_on_the_whole_file_or_none() {
    let [whole, pieces] = ["", "max_file_bytes = 1000"]
        .map(|limit| Host::new(&format!("cpu_percent = 100\n{limit}")));
    let marks = [(0, "MZ"), (8 * MIB - 2, "once"), (8 * MIB + 9, "overlap"), (16 * MIB, "late")];
    for host in [&whole, &pieces] {
        fs::remove_file(host.path("opt/till/receipt")).unwrap();
        host.plant_sparse("opt/large", 17 * MIB, &marks);
    }
    for (strings, condition, is_decided) in [
        ("$a = \"once\" $b = \"late\"", "all of them", true),
        ("$a = \"once\" $b = \"never\"", "2 of them", true),
        ("$a = \"once\"", "not $a", true),
        ("$a = /ov.{1,9}p/", "$a at 8388617 and uint32be(8388606) == 0x6f6e6365", true),
        ("$a = \"late\"", "$a in (filesize - 2MB..filesize) and uint16(0) == 0x5a4d", true),
        ("$a = \"late\"", "$a and (filesize)<1MB", true),
        ("$a = \"late\"", "not (filesize < 1MB) and $a", true),
        ("$a = \"overlap\"", "#a == 1", false),
        ("$a = \"overlap\"", "not(#a>1)", false),
        ("$a = \"overlap\"", "#a > 1 and filesize < 1MB", true),
        ("$a = \"overlap\"", "#a > 1 or $a", true),
        ("$a = \"never\"", "$a and math.entropy(0, filesize) < 1", true),
        ("$a = \"late\"", "$a and math.mode() == 0", false),
        ("$a = /^late/", "$a", false),
        ("$a = \"late\"", "$a and not Twice", false),
    ] {
        let rule = format!(
            "import \"math\" private rule Twice {{ strings: $a = \"overlap\" condition: #a == 2 }} \
             rule R {{ strings: {strings} condition: {condition} }}"
        );
        let (truth, verdict) = (whole.scan_with(&rule), pieces.scan_with(&rule));
        assert!(["clean", "found /opt/large"].contains(&&*truth), "{condition}: {truth}");
        let expected = if is_decided { &*truth } else { "/opt/large is too large" };
        assert!(verdict.contains(expected), "{condition}: {verdict}, and whole it is {truth}");
    }
}

#[test]
fn a_file_that_takes_all_the_time_leaves_the_host_unscanned_and_hides_no_other_file() {
    let host = Host::new("time_limit_s = 3\npaths = ['/tmp', '/opt']");
    host.plant_sparse("tmp/endless", 1 << 40, &[]);
    assert!(host.scan_with(RULE).contains("ran out of time"));
    host.plant("opt/skimmer", "track2=");
    assert_eq!(host.scan_with(RULE), "found /opt/skimmer");
}

#[test]
fn a_path_outside_the_limits_is_not_scanned_whether_or_not_it_exists() {
    let host = Host::new("name_paths = ['/opt']\nexclude = ['/opt/keys']");
    host.plant("etc/shadow", "");
    host.plant("opt/keys/a", "");
    symlink("/etc", host.path("opt/link")).unwrap();
    for path in ["/etc/shadow", "/etc/none", "/none/a", "/*", "/opt/link/shadow", "/opt/*/a"] {
        assert!(host.scan(&["--path", path]).contains("does not allow"), "{path}");
    }
    assert_eq!(host.scan(&["--path", "/opt/till/none"]), "clean");
}

#[test]
fn a_host_with_a_place_that_cannot_be_read_is_never_clean_but_can_still_match() {
    let host = Host::new("");
    // Permissions would not stop root, so use a path that is too long for the kernel.
    let name = "d".repeat(200);
    host.plant(&format!("tmp/{name}/hidden"), "track2=");
    for _ in 0..25 {
        fs::rename(host.path("tmp"), host.path(&name)).unwrap();
        fs::create_dir(host.path("tmp")).unwrap();
        fs::rename(host.path(&name), host.path("tmp").join(&name)).unwrap();
    }
    assert!(host.scan_with(RULE).contains("cannot read /tmp/ddd"));
    let hidden = format!("/tmp{}/hidden", format!("/{name}").repeat(26));
    assert!(host.scan(&["--path", &hidden]).contains("cannot read /tmp/ddd"));
    host.plant("opt/skimmer", "track2=");
    assert_eq!(host.scan_with(RULE), "found /opt/skimmer");
}

#[test]
fn a_rule_that_never_ends_or_takes_too_much_memory_is_stopped_and_gives_no_verdict() {
    assert!(Host::new("time_limit_s = 1").scan_with(ENDLESS).contains("ran out of time"));
    let host = Host::new("max_file_bytes = 2000000\nmax_memory_bytes = 24000000");
    assert_eq!(host.scan_with(RULE), "clean");
    host.plant("opt/zeros", vec![0; 1_500_000]);
    let greedy = "rule Greedy { strings: $a = { 00 00 } condition: #a == 1 }";
    assert!(host.scan_with(greedy).contains("limit of memory"));
}

#[test]
fn a_scan_takes_no_more_than_its_share_of_a_core() {
    // The shell's `times` prints its own CPU time, and then that of all its descendants.
    let host = Host::new("");
    (0..20).for_each(|n| host.plant(&format!("opt/{n}"), "x"));
    let busy = "rule Busy { condition: not for all i in (0..100000) : (i + filesize >= 0) }";
    host.plant("rule.yar", busy);
    host.plant("agent.toml", "[facts]\nroot = '.'\n[facts.indicators]\ncpu_percent = 5");
    let script = r#""$0" indicator try --agent-config agent.toml --yara rule.yar && times"#;
    let (mut shell, started) = (Command::new("sh"), Instant::now());
    shell.current_dir(&host.dir).args(["-c", script, env!("CARGO_BIN_EXE_tallyproof")]);
    let printed = String::from_utf8(shell.output().unwrap().stdout).unwrap();
    let user_s = printed.lines().last().unwrap().split(['m', 's']).nth(1).unwrap();
    let used = Duration::from_secs_f64(user_s.parse().unwrap());
    assert!(printed.starts_with("clean") && used * 10 < started.elapsed(), "{printed}");
}

#[test]
fn a_range_may_start_before_the_file() {
    let host = Host::new("");
    host.plant("opt/shell", "<?php eval($_POST[1]);");
    for (condition, verdict) in [
        ("$a and $b in (filesize-1024..filesize)", "found /opt/shell"),
        ("$b in ((@a - 50) * 2 /* near */ .. @a+100)", "found /opt/shell"),
        ("all of them in (filesize - 1KB..100)", "found /opt/shell"),
        ("for any i in (1..#a) : ($b in (@a[i]-9..@a[i]+9))", "found /opt/shell"),
        ("$b and not $a in (filesize-1024..filesize)", "clean"),
        ("$b and #a in (0..filesize-1000) == 0", "found /opt/shell"),
        ("$b and #a in (filesize-1024..filesize-1000) > 0", "clean"),
    ] {
        let rule =
            format!("rule R {{ strings: $a = \"<?php\" $b = \"eval\" condition: {condition} }}");
        assert_eq!(host.scan_with(&rule), verdict, "{condition}");
    }
}

#[test]
fn a_long_jump_is_followed_as_far_as_the_rule_says() {
    let [whole, pieces] = ["", "max_file_bytes = 1000"]
        .map(|limit| Host::new(&format!("cpu_percent = 100\n{limit}")));
    for host in [&whole, &pieces] {
        host.plant("opt/dropper", format!("SKIM{}TRACK", "\n".repeat(5000)));
    }
    for (string, verdict, is_bounded) in [
        ("{ 53 4B 49 4D [-] 54 52 41 43 4B }", "found /opt/dropper", false),
        ("{ 53 ?B 4? ( 00 | 4D ) [0-6000] ~00 52 ?? 43 4B } private", "found /opt/dropper", true),
        ("{ 53 4B 49 4D [5000] 54 52 41 43 4B }", "found /opt/dropper", true),
        ("{ 53 4B 49 4D [0-4999] 54 52 41 43 4B }", "clean", true),
        (r"/s(k|x)[h-j]\w.{0,6000}?TRACK/i", "found /opt/dropper", true),
    ] {
        let rule = format!("rule R {{ strings: $a = {string} condition: $a }}");
        assert_eq!(whole.scan_with(&rule), verdict, "{string}");
        let expected = if is_bounded { verdict } else { "too large" };
        assert!(pieces.scan_with(&rule).contains(expected), "{string}");
    }
}

#[test]
fn a_long_jump_leaves_no_doubt_about_a_large_file_that_lacks_part_of_the_string() {
    let host = Host::new("cpu_percent = 100\nmax_file_bytes = 1000");
    let scan = |condition: &str| {
        host.scan_with(&format!(
            "rule R {{ strings: $a = {{ 53 4B [-] 54 52 41 43 4B }} condition: {condition} }}"
        ))
    };
    host.plant_sparse("opt/large", 9 * MIB, &[(0, "SK")]);
    assert_eq!(scan("$a"), "clean");
    assert_eq!(scan("filesize > 1MB and not $a"), "found /opt/large");
    host.plant_sparse("opt/large", 9 * MIB, &[(0, "SK"), (8 * MIB - 2, "TRACK")]);
    assert!(scan("$a").contains("too large"));
}

#[test]
fn a_rule_that_forbids_a_string_matches_where_yara_gives_up_on_that_string() {
    let host = Host::new("");
    host.plant("opt/dropper", format!("SKIM{}TRACK", ".".repeat(2000)));
    let rule = r#"rule R { strings: $a = "SKIM" $b = /SKIM.*TRACK/ condition: $a and not $b }"#;
    assert_ne!(host.scan_with(rule), "clean", "YARA 4.5 matches, though 4.2 does not");
}

#[test]
fn a_file_is_undecided_only_if_the_verdict_depends_on_how_far_yara_looks() {
    let [whole, pieces] =
        ["", "max_file_bytes = 100"].map(|limit| Host::new(&format!("cpu_percent = 100\n{limit}")));
    let apart = |bytes| format!("SKIM{}TRACK\n", ".".repeat(bytes));
    let (near, far, plain) = (apart(900), apart(2000), "/SKIM.*TRACK/");
    let wide = String::from_iter(near.chars().flat_map(|it| [it, '\0']));
    for (string, contents, condition, verdict) in [
        (plain, &*near, "$a and not $b", "clean"),
        (plain, &far, "$a and not $b", "version"),
        (plain, &(far.clone() + &near), "$a and not $b", "clean"),
        (plain, &far, "$a and $b", "found"),
        (plain, &far, "filesize > 1MB and not $b", "clean"),
        (plain, &far, "$a and not all of them", "version"),
        (plain, &far, "$a and none of ($b*)", "version"),
        (plain, &far, "filesize > 9 and not any of them", "clean"),
        (plain, &far, "$a and not Other", "version"),
        (plain, &(far.clone() + &near), "$b and not $b at 0", "version"),
        (plain, &apart(9000), "$b", "clean"),
        ("/SKIM.*TRACK/ wide", &wide, "filesize > 9 and not $b", "version"),
        // YARA may look both ways from the middle.
        ("/SKIM.*MIDDLE.*K/", &apart(6000).replacen("..", "MIDDLE", 1), "$b", "version"),
        // YARA 4.2 takes a word to end where it stops looking.
        (r"/SKIM\w*\b/", &format!("SKIM{}", "z".repeat(9000)), "$b", "version"),
        (r"/SKIM\b/", &near.replace('.', "z"), "$b", "clean"),
        // It takes just one length of the part before a long jump.
        ("{ 53 4B 49 4D [0-9] 2E [895] 54 52 }", &near, "$a and not $b", "version"),
    ] {
        let rule = format!(
            "private rule Other {{ strings: $b = {string} condition: $b }} rule R {{ strings: \
             $a = \"SKIM\" $b = {string} condition: ({condition}) and (true or any of them) }}"
        );
        for host in [&whole, &pieces] {
            host.plant("opt/dropper", contents);
            let said = host.scan_with(&rule);
            assert!(said.contains(verdict), "{string}, {condition}: {said}");
        }
    }
    whole.plant("opt/dropper", far + &near);
    for (condition, verdict) in [("#b == 1", "version"), ("@b > 0", "version"), ("#b > 2", "clean")]
    {
        let said =
            whole.scan_with(&format!("rule R {{ strings: $b = {plain} condition: {condition} }}"));
        assert!(said.contains(verdict), "{condition}: {said}");
    }
}

#[test]
fn a_file_is_undecided_where_versions_of_yara_evaluate_a_test_differently() {
    let host = Host::new("");
    for (condition, verdict) in [
        ("not $a at @b", "version"),
        ("for any of them : (not $ at @b)", "version"),
        ("not (not any of them in (0..@b) or false)", "version"),
        ("for #b i in (1..2) : (i > 0)", "version"),
        ("for none of them : ($)", "version"),
        ("not for any of them : ($)", "clean"),
        ("not Other", "version"),
        ("for #a i in (1..1) : (not Other)", "version"),
        ("not for #a i in (1..1) : (Other)", "version"),
        ("for #a i in (1..1) : (for none of them : ($))", "version"),
        ("for #a i in (1..1) : (i > 1)", "clean"),
        ("none of (Oth*)", "version"),
        ("not $a at @a", "clean"),
        ("$a at @b", "clean"),
    ] {
        let said = host.scan_with(&format!(
            "private rule Other {{ strings: $b = \"eggs\" condition: not for #b i in (1..2) : (i > 0) }} \
             rule R {{ strings: $a = \"milk\" $b = \"eggs\" condition: ({condition}) and any of them }}"
        ));
        assert!(said.contains(verdict), "{condition}: {said}");
    }
}

#[test]
fn a_doubt_that_changes_no_verdict_leaves_a_file_clean_however_large_the_rule() {
    let strings = String::from_iter((0..100).map(|n| format!("$b{n} = /SKIM.*TRACK{n}/ ")));
    let nested =
        (0..17).fold("not $b0".into(), |it: String, _| format!("filesize > 0 and (false or {it})"));
    for limit in ["", "max_file_bytes = 100"] {
        let host = Host::new(&format!("cpu_percent = 100\n{limit}"));
        host.plant("opt/dropper", format!("SKIM{}TRACK0", ".".repeat(2000)));
        for condition in ["not any of them", "none of them in (0..9)", &nested] {
            let said = host.scan_with(&format!(
                "rule R {{ strings: {strings} condition: filesize > 1MB and {condition} and all of them }}"
            ));
            assert_eq!(said, "clean", "{condition}");
        }
    }
}

#[test]
fn a_rule_that_needs_a_programs_signature_verified_is_refused() {
    for condition in ["not pe.is_signed", "for any it in pe.signatures : (it.verified)"] {
        let said =
            Host::new("").scan_with(&format!("import \"pe\" rule R {{ condition: {condition} }}"));
        assert!(said.contains("does not verify signatures"), "{said}");
    }
}

#[test]
fn the_edge_of_a_piece_is_not_the_edge_of_a_word() {
    let host = Host::new("cpu_percent = 100\nmax_file_bytes = 1000");
    let marks = [(8 * MIB - 1, "xMARKER"), (9 * MIB - 6, "MARKERx"), (16 * MIB - 2, " WHOLE ")];
    host.plant_sparse("opt/large", 17 * MIB, &marks);
    for (a, b) in [("\"MARKER\" fullword", "\"WHOLE\" fullword"), (r"/\bMARKER\b/", r"/\bWHOLE\b/")]
    {
        let rule = format!("rule R {{ strings: $a = {a} $b = {b} condition: $b and not $a }}");
        assert_eq!(host.scan_with(&rule), "found /opt/large", "{a}");
    }
}

#[test]
fn a_directory_that_the_sandbox_hides_is_not_clean_and_a_bind_mount_is_searched() {
    let in_namespace = |host: &Host, script: &str| {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-ec", script]).current_dir(&host.dir);
        command.arg(env!("CARGO_BIN_EXE_tallyproof")).output().ok()
    };
    let host = Host::new("");
    if !in_namespace(&host, "mount --bind opt opt").is_some_and(|it| it.status.success()) {
        return eprintln!("skipped: there are no mount namespaces here");
    }
    host.plant("elsewhere/skimmer", "track2=");
    host.scan_with(RULE);
    for (mount, wanted, verdict) in [
        ("-t tmpfs -o mode=0 none", "--path /opt/till/receipt", "cannot read /opt/till"),
        ("-t tmpfs -o mode=0 none", "--yara rule.yar", "cannot read /opt/till"),
        ("--bind elsewhere", "--yara rule.yar", "found /opt/till/skimmer"),
    ] {
        let script = format!(
            r#"mount {mount} opt/till; "$0" indicator try --agent-config agent.toml {wanted} 2>&1"#
        );
        let said = String::from_utf8(in_namespace(&host, &script).unwrap().stdout).unwrap();
        assert!(said.contains(verdict), "{script}: {said}");
    }
}

#[test]
fn a_path_that_is_moved_all_the_time_among_directories_that_a_star_stands_for_is_never_clean() {
    let host = Host::new("cpu_percent = 100");
    (0..100).for_each(|n| host.plant(&format!("opt/{n}/receipt"), "milk"));
    host.plant("opt/0/kworker", "");
    let name = |n: u64| host.path(&format!("opt/{}/kworker", n * 37 % 100));
    let verdicts = std::thread::scope(|scope| {
        let scans = scope.spawn(|| [(); 20].map(|()| host.scan(&["--path", "/opt/*/kworker"])));
        for n in (0..).take_while(|_| !scans.is_finished()) {
            fs::rename(name(n), name(n + 1)).unwrap();
        }
        scans.join().unwrap()
    });
    assert!(
        verdicts.iter().all(|it| it.starts_with("found") || it.contains("cannot read /opt")),
        "{verdicts:?}"
    );
}

#[test]
fn a_file_that_is_renamed_all_the_time_is_never_clean() {
    let host = Host::new("cpu_percent = 100");
    (0..100).for_each(|n| host.plant(&format!("opt/ordinary-{n}"), "milk"));
    host.plant("opt/0", "track2=");
    let name = |n: u64| host.path(&format!("opt/{n}"));
    let verdicts = std::thread::scope(|scope| {
        let scans = scope.spawn(|| [(); 5].map(|()| host.scan_with(RULE)));
        for n in (0..).take_while(|_| !scans.is_finished()) {
            fs::rename(name(n), name(n + 1)).unwrap();
        }
        scans.join().unwrap()
    });
    assert!(
        verdicts.iter().all(|it| it.starts_with("found") || it.contains("cannot read /opt")),
        "{verdicts:?}"
    );
}

#[test]
fn a_file_that_is_moved_where_no_moves_are_reported_is_never_clean() {
    for host in UNWATCHED.iter().filter_map(|it| Host::new("cpu_percent = 100").after(it)) {
        (0..40).for_each(|n| host.plant(&format!("opt/{n}/receipt"), "milk"));
        for wanted in [["--path", "/opt/*/kworker"], ["--hash", HASH]] {
            let place = std::cell::RefCell::new(host.path("opt/0/kworker"));
            fs::write(&*place.borrow(), "abc").unwrap();
            let verdicts = host.scan_while(8, &wanted, |n| {
                let next = host.path(&format!("opt/{}/kworker", n * 17 % 40));
                fs::rename(place.replace(next.clone()), next).unwrap();
            });
            fs::remove_file(place.take()).unwrap();
            let is_right = |it: &String| it.starts_with("found") || it.contains("cannot read /opt");
            assert!(verdicts.iter().all(is_right), "{:?} {wanted:?}: {verdicts:?}", host.set_up);
        }
    }
}

#[test]
fn a_link_or_directory_that_is_renamed_back_and_forth_without_a_watch_hides_nothing() {
    let Some(host) = Host::new("cpu_percent = 100").after(UNWATCHED[0]) else { return };
    // A long path takes long to follow, and the name can go and come back meanwhile.
    let deep = format!("opt{}", "/d".repeat(20));
    let at = |name: &str| host.path(&format!("{deep}/{name}"));
    host.plant("opt/till/kworker", "");
    host.plant(&format!("{deep}/directory-0/skimmer"), "");
    symlink("/opt/till", at("link-0")).unwrap();
    for (kind, file) in [("link", "kworker"), ("directory", "skimmer")] {
        let name = |n: u64| at(&format!("{kind}-{}", n % 2));
        let wanted = ["--path", &format!("/{deep}/{kind}*/{file}")];
        let verdicts = host.scan_while(40, &wanted, |n| fs::rename(name(n), name(n + 1)).unwrap());
        let is_right = |it: &String| it.starts_with("found") || it.contains("cannot read /opt");
        assert!(verdicts.iter().all(is_right), "{kind}: {verdicts:?}");
    }
}

#[test]
fn a_directory_that_never_keeps_still_is_clean_even_without_a_watch() {
    for host in UNWATCHED[..2].iter().filter_map(|it| Host::new("cpu_percent = 100").after(it)) {
        if !host.lists_at_one_moment() {
            return;
        }
        for wanted in [["--path", "/opt/*/kworker"], ["--hash", HASH]] {
            let verdicts = host.scan_while(2, &wanted, |n| {
                let lock = host.path(&format!("opt/till/{n}"));
                fs::write(&lock, "").and_then(|()| fs::remove_file(lock)).unwrap();
            });
            assert_eq!(verdicts, ["clean"; 2], "{:?} {wanted:?}", host.set_up);
        }
    }
}

#[test]
fn a_file_that_goes_back_and_forth_between_two_of_an_indicators_paths_is_never_clean() {
    let host = Host::new("cpu_percent = 100");
    host.plant("opt/a/kworker", "");
    host.plant("opt/b/receipt", "milk");
    let name = |n: u64| host.path(["opt/a/kworker", "opt/b/kworker"][n as usize % 2]);
    let wanted = ["--path", "/opt/a/kworker", "--path", "/opt/b/kworker"];
    let verdicts = host.scan_while(40, &wanted, |n| fs::rename(name(n), name(n + 1)).unwrap());
    let is_right = |it: &String| it.starts_with("found") || it.contains("cannot read /opt");
    assert!(verdicts.iter().all(is_right), "{verdicts:?}");
}

#[test]
fn a_file_that_is_renamed_all_the_time_is_no_gap_for_a_path_that_it_never_has() {
    // With the smaller share, the kernel's queue of events overflows in every pause.
    for (limits, scans) in [("cpu_percent = 100", 5), ("cpu_percent = 2", 1)] {
        let host = Host::new(limits);
        if !host.lists_at_one_moment() {
            return;
        }
        host.plant("opt/till/0", "");
        let name = |n: u64| host.path(&format!("opt/till/{n}"));
        let rename = |n| fs::rename(name(n), name(n + 1)).unwrap();
        let verdicts = host.scan_while(scans, &["--path", "/opt/*/kworker"], rename);
        assert_eq!(verdicts, vec!["clean"; scans], "{limits}");
    }
}

#[test]
fn a_scanner_has_a_name_that_says_what_it_is() {
    use std::os::unix::process::CommandExt;
    // It waits for its job until its input ends.
    let mut command = Command::new(env!("CARGO_BIN_EXE_tallyproof"));
    command.arg0("tallyproof-scanner").stdin(std::process::Stdio::piped());
    let mut scanner = command.stdout(std::process::Stdio::null()).spawn().unwrap();
    let (name, began) = (format!("/proc/{}/comm", scanner.id()), Instant::now());
    while fs::read_to_string(&name).unwrap() != "tallyproof-scan\n" {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not taken its name");
        std::thread::sleep(Duration::from_millis(10));
    }
    scanner.wait().unwrap();
}
