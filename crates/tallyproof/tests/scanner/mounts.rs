//! Overlays, containers' own file systems, images that are replaced, and shares that hang.

use std::process::Command;

use serde_json::json;

use super::{HASH, Host, RULE};

#[test]
fn an_overlay_is_hashed_unless_its_layers_are_reached_elsewhere() {
    for (set_up, verdict) in [
        ("mount -t overlay x -o lowerdir=$PWD/opt:$PWD/usr usr", "found /usr/bin/x"),
        (
            "mkdir -p merged; mount -t overlay x -o lowerdir=opt:keys merged; mount -t tmpfs x usr",
            "clean",
        ),
        (
            "mkdir -p merged; mount -t overlay x -o lowerdir=$PWD/opt:$PWD/usr merged; mount -t tmpfs x usr",
            "found /merged/bin/x",
        ),
        (
            "mkdir -p merged; mount -t overlay x -o lowerdir=$PWD/opt:$PWD/keys merged; mount -t tmpfs x usr",
            "clean",
        ),
    ] {
        let host = Host::new("exclude = ['/keys']");
        ["usr/bin/x", "keys/x"].iter().for_each(|it| host.plant(it, "abc"));
        let Some(host) = host.after(set_up) else { continue };
        assert_eq!(host.scan(&["--hash", HASH]), verdict, "{set_up}");
    }
}

#[test]
fn a_file_system_that_only_a_container_has_is_hashed() {
    let set_up = "mkdir -p proc shm; mount --rbind /proc proc; rm -f ready; mkfifo ready; \
        unshare -m sh -ec 'mount -t tmpfs x shm; mkdir shm/in; mount -t tmpfs x shm/in; \
        printf abc >shm/in/x.pem; echo >ready; exec sleep 600' & read _ <ready";
    for (limits, end) in [
        ("", "/shm/in/x.pem"),
        ("exclude = ['*.pem']", "clean"),
        ("exclude = ['/proc', 'shm/in']", "clean"),
        // These cover only the scanner's way in.
        ("exclude = ['/proc', '/sys']", "/shm/in/x.pem"),
        ("exclude = ['/proc/*/root']", "/shm/in/x.pem"),
        ("exclude = ['[0-9]*/root']", "/shm/in/x.pem"),
    ] {
        let Some(host) = Host::new(limits).after(set_up) else { return };
        let said = host.scan(&["--hash", HASH]);
        assert!(said.ends_with(end) && !said.contains("not scanned"), "{said}");
    }
}

/// Scans for the hash after `script`. There, `apart ID PARENT COMMANDS` starts a process with about
/// that ID, in a copy of the parent's mount namespace.
fn scan_containers(limits: &str, script: &str) -> Option<String> {
    let set_up = format!(
        r#"mkdir -p proc run home srv; mount --rbind /proc proc; rm -f ready; mkfifo ready
        exec 3<>ready; nsenter -m -t 1 unshare -m true
        apart() {{
            echo $1 >/proc/sys/kernel/ns_last_pid
            nsenter -m -t $2 unshare -m sh -ec "cd $PWD; trap 'echo 1 >ready' EXIT; $3
                echo 0 >ready; exec sleep 600" &
            read failed <&3; return $failed
        }}
        {script}"#
    );
    Some(Host::new(limits).after(set_up.leak())?.scan(&["--hash", HASH]))
}

#[test]
fn a_file_that_a_sandbox_has_bound_over_another_is_no_gap_and_is_hashed() {
    for (contents, end) in [("other", "clean"), ("abc", "/info")] {
        for then in [":", "mount --rbind srv/new home; umount -l srv"] {
            let script = format!(
                "apart 5000 1 'mount -t tmpfs x srv; mkdir srv/new; : >srv/new/info
                printf {contents} >srv/data; mount --bind srv/data srv/new/info; rm srv/data; {then}'"
            );
            let Some(said) = scan_containers("", &script) else { return };
            assert!(said.ends_with(end) && !said.contains("not scanned"), "{then}: {said}");
        }
    }
}

#[test]
fn a_mount_that_a_later_one_has_covered_hides_nothing_of_that() {
    let mounts = "mkdir -p srv/a; mount -t proc x srv/a; mount -t tmpfs x srv; \
        mkdir srv/a; printf abc >srv/a/x";
    for script in [mounts.into(), format!("apart 5000 1 '{mounts}'")] {
        let Some(said) = scan_containers("", &script) else { return };
        assert!(said.ends_with("/srv/a/x"), "{script}: {said}");
    }
}

/// Whether a file in a container's `/run/jail` is found. Its only process runs `python`.
fn is_found_beside(python: &str) -> Option<bool> {
    let script = format!(
        r#"echo 'import ctypes, os, threading, time
def wait(is_ready):
    while not is_ready(): time.sleep(0.01)
    os.write(3, b"0" + os.linesep.encode()), time.sleep(600)
{python}' >app.py
        (sleep 120; echo 1 >ready) &
        apart 5000 1 'mount -t tmpfs x run; mkdir run/jail; printf abc >run/jail/x
            exec python3 app.py'"#
    );
    scan_containers("", ":")?;
    Some(scan_containers("", &script).expect("the container is set up").starts_with("found"))
}

#[test]
fn a_containers_files_are_hashed_though_its_first_thread_has_ended() {
    let python = r#"has_ended = lambda: "zombie" in open("/proc/self/status").read()
threading.Thread(target=wait, args=[has_ended]).start(), ctypes.CDLL(None).pthread_exit(0)"#;
    assert_ne!(is_found_beside(python), Some(false));
}

#[test]
fn a_containers_files_are_hashed_though_its_only_process_has_changed_its_root() {
    let is_found = is_found_beside(r#"os.chroot("run/jail"), wait(lambda: True)"#);
    assert_ne!(is_found, Some(false), "the jail is passed over");
}

#[test]
fn what_a_containers_service_hides_from_itself_is_no_gap_and_is_hashed() {
    for (limits, in_init, hidden, end) in [
        ("", ":", "home", "clean"),
        ("exclude = ['/run']", ":", "home", "clean"),
        ("", "printf abc >srv/a/x", "srv/a", "/srv/a/x"),
        ("", "printf abc >srv/a/x", "srv", "/srv/a/x"),
        ("", "mount -t tmpfs x srv/a; printf abc >srv/a/x", "srv", "/srv/a/x"),
        ("exclude = ['x']", "printf abc >srv/a/x", "srv/a", "clean"),
    ] {
        for id in [1000, 9000] {
            let script = format!(
                "apart 5000 1 'mount -t tmpfs x run; mount -t tmpfs x srv; mkdir srv/a; {in_init}'
                apart {id} $! 'mkdir -m 0 run/none; mount --bind run/none {hidden}'"
            );
            let Some(said) = scan_containers(limits, &script) else { return };
            assert!(said.ends_with(end) && !said.contains("not scanned"), "{script}: {said}");
        }
    }
}

#[test]
fn a_containers_file_system_with_no_permissions_is_clean_only_if_it_is_empty() {
    for (fill, is_clean) in [(":", true), ("printf abc >run/x", false)] {
        let script = format!("apart 1000 1 'mount -t tmpfs -o mode=0 x run; {fill}'");
        let Some(said) = scan_containers("", &script) else { return };
        assert_eq!(said == "clean", is_clean, "{said}");
    }
}

#[test]
fn a_scan_goes_on_by_another_way_when_a_containers_process_ends() {
    for (before, after, end) in [
        (":", ":", "clean"),
        (":", "apart 3000 1 'mount -t tmpfs x run'", "clean"),
        ("apart 2000 $first :", ":", "/run/x"),
        ("nsenter -m -t $first sh -c 'sleep 600 &'", ":", "/run/x"),
    ] {
        // The scan stays in the host's own long file until that is cut short.
        let script = format!(
            "truncate -s 100G opt/long; apart 1000 1 'mount -t tmpfs x run'; first=$!; {before}
            (until ls -l /proc/*/fd 2>&1 | grep -q opt/long; do sleep 0.01; done
            printf abc >/proc/$first/cwd/run/x; kill $first
            while [ -e /proc/$first/ns/mnt ]; do sleep 0.01; done; {after}; : >opt/long) & :"
        );
        let Some(said) = scan_containers("", &script) else { return };
        assert!(said.ends_with(end) && !said.contains("not scanned"), "{before}, {after}: {said}");
    }
}

#[test]
fn a_share_that_hangs_is_a_gap_and_hides_no_other_file() {
    let set_up = "mkdir -p proc tmp far; mount --rbind /proc proc; cp /bin/sleep far/$$; mv far/$$ far/x; \
        bindfs -f --no-allow-other -o attr_timeout=0 far tmp & server=$!; \
        until [ -e tmp/x ]; do kill -0 $server; sleep 0.01; done; tmp/x 600 & \
        until grep -q libc /proc/$!/maps && grep -q 'x) S' /proc/$!/stat; do sleep 0.01; done; \
        kill -STOP $server";
    let Some(host) = Host::new("time_limit_s = 60").after(set_up) else { return };
    let scans = || {
        let by_path = ["--path", "/tmp/none", "--path", "/*/skimmer"];
        [host.scan(&["--hash", HASH]), host.scan_with(RULE), host.scan(&by_path)]
    };
    let said = scans();
    assert!(said.iter().all(|it| it.contains("cannot read /tmp")), "{said:?}");
    host.plant("opt/abc", "abc");
    host.plant("opt/skimmer", "track2=");
    assert_eq!(scans(), ["found /opt/abc", "found /opt/skimmer", "found /opt/skimmer"]);
}

#[test]
fn a_new_image_with_the_old_ones_times_is_read_again() {
    let host = Host::new("");
    let definitions = [json!({"hashes": [HASH]}), json!({"yara": RULE.replace("track2=", "abc")})];
    for (name, definition) in ["hash", "rule"].iter().zip(definitions) {
        let memory = json!({"cleared": "kept/a", "hash_index": "kept/b", "takes_walk_within_s": 0});
        let limits = json!({"paths": ["/opt"]});
        let scan =
            json!({"definition": definition, "limits": limits, "root": ".", "memory": memory});
        host.plant(name, json!([{"Scan": scan}, {"devices": [], "everything": false}]).to_string());
    }
    // A scanner stops when its input closes.
    let script = r#"truncate -s 1M image; disk=$(losetup --find --show image); trap "losetup -d $disk" EXIT
        mkdir tree; mkfifo input; exec 3<>input
        for text in xyz abc; do
            printf $text >tree/x; mksquashfs tree $disk -noappend -all-time 0 >&2; mount -r $disk opt
            for job in hash rule; do echo "$(<$job)" >&3; (exec -a tallyproof-scanner "$0" <&3); done
            umount opt
        done"#;
    let mut command = Command::new("unshare");
    command.args(["--mount", "bash", "-ec", script, env!("CARGO_BIN_EXE_tallyproof")]);
    let said = String::from_utf8(command.current_dir(&host.dir).output().unwrap().stdout).unwrap();
    if said.is_empty() {
        return eprintln!("skipped: it takes root, a loop device and mksquashfs");
    }
    let verdicts =
        said.lines().map(|line| ["Clean", "Found"].into_iter().find(|it| line.contains(it)));
    assert_eq!(Vec::from_iter(verdicts.flatten()), ["Clean", "Clean", "Found", "Found"], "{said}");
}
