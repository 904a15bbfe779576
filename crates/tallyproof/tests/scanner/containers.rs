//! Rules and paths apply in every container, jail and sandbox as they do on the host.

use super::{HASH, Host};

const ANY_ABC: &str = r#"rule Abc { condition: filesize == 3 and uint16be(0) == 0x6162 }"#;

/// After this, `contain DIRECTORY COMMANDS` starts a container whose root is there once the commands
/// have run, and `sandbox COMMANDS` does so with the host's own root.
pub const ENGINE: &str = r#"mkdir -p proc; mount --rbind /proc proc; rm -f ready; mkfifo ready; exec 3<>ready
    contain() {
        mkdir -p $1
        unshare -m sh -ec "trap 'echo 1 >&3' EXIT; host=$PWD; mount --rbind $1 $1; cd $1; $2
            mkdir -p usr old; mount --rbind /usr usr; mount -t tmpfs x usr/local
            for it in bin sbin lib lib64; do ln -sfn usr/\$it .; done
            pivot_root . old; exec ${3:-sh -c 'echo 0 >&3; exec sleep 600'}" &
        read failed <&3; return $failed
    }
    sandbox() { contain $PWD "$1"; }"#;

/// What a rule, the path, a pattern for it and a hash say after `script`, without the process's ID.
fn scans(limits: &str, script: &str, path: &str) -> Option<[String; 4]> {
    let limits = format!("cpu_percent = 100\n{limits}");
    Host::new("").after("mkdir -p proc; mount --rbind /proc proc; unshare -m true")?;
    let set_up: &str = format!("{ENGINE}; {script}").leak();
    let host = || Host { set_up: Some(set_up), ..Host::new(&limits) };
    let pattern = format!("{}*", &path[..path.len() - 1]);
    let said = [
        host().scan_with(ANY_ABC),
        host().scan(&["--path", path]),
        host().scan(&["--path", &pattern]),
        host().scan(&["--hash", HASH]),
    ];
    let id = |it: &str| it.parse::<u32>().is_ok();
    Some(said.map(|it| Vec::from_iter(it.split('/').filter(|it| !id(it))).join("/")))
}

fn assert_all(said: Option<[String; 4]>, start: &str, script: &str) {
    assert!(said.iter().flatten().all(|it| it.starts_with(start)), "{script}: {said:?}");
}

#[test]
fn a_file_in_a_containers_tmp_is_found_wherever_the_host_keeps_that() {
    for commands in [
        "mkdir tmp",
        "mkdir tmp; mount -t tmpfs x tmp",
        "mkdir -p tmp $host/srv/volume; mount --bind $host/srv/volume tmp",
        "mkdir -p tmp ../low ../up ../work; mount -t tmpfs x ../up; mkdir ../up/a ../up/b
            mount -t overlay x -o lowerdir=$PWD/../low,upperdir=$PWD/../up/a,workdir=$PWD/../up/b tmp",
    ] {
        let commands = commands.replace('$', r"\$");
        let script = format!("contain var/lib/c1 :; contain var/lib/c2 \"{commands}; printf abc >tmp/miner\"");
        assert_all(scans("", &script, "/tmp/miner"), "found", &script);
    }
}

#[test]
fn a_match_in_a_container_is_named_by_a_path_that_leads_to_it_from_the_host() {
    let script = "contain var/lib/c 'mkdir tmp; mount -t tmpfs x tmp; printf abc >tmp/miner'";
    assert_all(scans("", script, "/tmp/miner"), "found /proc/root/tmp/miner", script);
}

#[test]
fn a_containers_absolute_link_leads_to_its_own_files_and_never_to_the_hosts() {
    let link =
        "mkdir -p data; printf abc >data/miner; contain var/lib/c 'mkdir data; ln -s /data tmp";
    let Some(said) = scans("", &format!("{link}'"), "/tmp/miner") else { return };
    assert_eq!(said[..3], ["clean"; 3]);
    let said = scans("", &format!("{link}; printf abc >data/miner'"), "/tmp/miner").unwrap();
    assert_eq!(said[..3], ["found /proc/root/data/miner"; 3]);
}

#[test]
fn a_services_private_tmp_is_searched_by_the_name_that_the_service_has_for_it() {
    let script = "mkdir -p tmp/private/tmp; printf abc >tmp/private/tmp/miner
        sandbox 'mount --bind tmp/private/tmp tmp'";
    assert_all(scans("", script, "/tmp/miner"), "found", script);
}

#[test]
fn a_jail_is_searched_on_the_host_and_in_a_container() {
    let jail = r#"python3 -c 'import os, time; os.chroot("srv/jail"); os.write(3, bytes([48, 10])); time.sleep(600)'"#;
    let fill = "mkdir -p srv/jail/tmp; printf abc >srv/jail/tmp/miner";
    let in_memory = format!("mkdir srv; mount -t tmpfs x srv; {fill}");
    let quoted = jail.replace('"', r#"\""#);
    for script in [
        format!("{fill}; {jail} & read _ <&3"),
        format!("contain var/lib/c '{fill}' \"{quoted}\""),
        format!("contain var/lib/c '{in_memory}' \"{quoted}\""),
    ] {
        assert_all(scans("", &script, "/tmp/miner"), "found", &script);
    }
    let script = format!("{fill}; {jail} & read _ <&3");
    assert_all(scans("exclude = ['/other']", &script, "/tmp/miner"), "found", &script);
    assert_all(scans("exclude = ['/srv']", &script, "/tmp/miner"), "clean", &script);
}

#[test]
fn a_host_with_harmless_containers_and_sandboxes_is_clean() {
    let script = "mkdir -p home tmp run/none; chmod 0 run/none
        contain var/lib/c1 'mkdir tmp; mount -t tmpfs x tmp; echo milk >tmp/receipt'
        contain var/lib/c2 'mkdir -p etc opt/proc; mkfifo etc/passwd; mount -t proc x opt/proc'
        sandbox 'mount -t tmpfs -o mode=0 x home; mount -t tmpfs -o mode=0 x opt'";
    for limits in ["", "exclude = ['*.pem', '/var/lib/c1']"] {
        for path in ["/tmp/miner", "/home/*/miner", "/opt/miner"] {
            assert_all(scans(limits, script, path), "clean", path);
        }
    }
}

#[test]
fn no_container_is_a_way_into_what_the_host_excludes() {
    for mount in [
        r"mount --bind \$host/srv/keys tmp",
        r"mount --bind \$host/srv/keys/deep tmp",
        r"mkdir empty; mount -t overlay x -o lowerdir=\$host/srv/keys:\$PWD/empty tmp",
    ] {
        let script = format!(
            "mkdir -p srv/keys/deep; printf abc | tee srv/keys/key >srv/keys/deep/key
            contain var/lib/c \"mkdir tmp; {mount}\""
        );
        assert_all(scans("", &script, "/tmp/key"), "found", mount);
        let Some(said) = scans("exclude = ['/srv/keys']", &script, "/tmp/key") else { return };
        assert!(said.iter().all(|it| !it.starts_with("found")), "{mount}: {said:?}");
        assert_eq!([&said[0], &said[3]], ["clean"; 2], "{mount}");
    }
}

#[test]
fn an_overlay_whose_layers_have_other_names_on_the_host_is_a_gap_where_anything_is_excluded() {
    let bound =
        "mount --bind srv/keys mnt; mount -t overlay x -o lowerdir=$PWD/mnt:$PWD/srv/none tmp";
    let relative = "(cd srv; mount -t overlay x -o lowerdir=keys:none ../tmp)";
    for mount in [
        format!("sandbox '{bound}'"),
        format!("sandbox '{bound}; umount mnt'"),
        format!("echo milk >mnt/key; sandbox '{bound}'"),
        format!("sandbox '{relative}'"),
        relative.into(),
    ] {
        let script =
            format!("mkdir -p srv/keys srv/none mnt tmp; printf abc >srv/keys/key; {mount}");
        assert_all(scans("", &script, "/tmp/key"), "found", &mount);
        let Some(said) = scans("exclude = ['/srv/keys']", &script, "/tmp/key") else { return };
        assert!(said[..3].iter().all(|it| it.contains("does not allow")), "{mount}: {said:?}");
        assert!(!said[3].starts_with("found"), "{mount}: {said:?}");
    }
}

#[test]
fn an_excluded_layer_is_not_read_once_its_path_leads_elsewhere() {
    let over = |layer: &str| format!("mount -t overlay x -o lowerdir=$PWD/{layer}:$PWD/srv/none");
    let (bound, direct) =
        (format!("mount --bind srv/keys mnt/a; {}", over("mnt/a")), over("srv/keys"));
    for mounts in [
        format!("{bound} tmp; umount mnt/a"),
        format!("{bound} tmp; umount mnt/a; rmdir mnt/a"),
        format!("{bound} tmp; mount -t tmpfs x mnt/a"),
        format!("{bound} tmp; mount -t tmpfs x mnt"),
        format!("mount --bind srv/keys tmp; {} tmp", over("tmp")),
        format!("{direct} tmp; mount -t tmpfs x srv/keys"),
        format!("{direct} tmp; mount -t tmpfs x srv"),
    ] {
        let script =
            format!("mkdir -p srv/keys srv/none mnt/a tmp; printf abc >srv/keys/key; {mounts}");
        assert_all(scans("", &script, "/tmp/key"), "found", &mounts);
        let Some(said) = scans("exclude = ['/srv/keys']", &script, "/tmp/key") else { return };
        let is_unread = |it: &String| it == "clean" || it.contains("does not allow");
        assert!(said.iter().all(is_unread), "{mounts}: {said:?}");
    }
}

#[test]
fn a_jail_in_an_overlay_that_the_host_lacks_is_a_gap_where_anything_is_excluded() {
    let script = r#"mkdir -p srv/keys/tmp srv/none mnt; printf abc >srv/keys/tmp/key
        mount -t overlay x -o lowerdir=$PWD/srv:$PWD/opt mnt
        python3 -c 'import os, time; os.chroot("mnt/keys"); os.write(3, bytes([48, 10])); time.sleep(600)' &
        read _ <&3; umount -l mnt"#;
    assert_all(scans("", script, "/tmp/key"), "found", script);
    let Some(said) = scans("exclude = ['/srv/keys']", script, "/tmp/key") else { return };
    assert!(said.iter().all(|it| it.contains("does not allow")), "{said:?}");
}

#[test]
fn a_container_on_an_overlay_is_searched_and_clean_whatever_else_is_excluded() {
    let image = "rm -rf var; mkdir -p var/low/tmp var/up var/work var/c; ln -s low var/link
        echo milk | tee var/low/tmp/receipt >var/low/tmp/log; ln -s log var/low/tmp/link";
    let fill =
        "echo eggs >>tmp/log; mkdir tmp/new; echo tea >tmp/new/receipt; mv tmp/receipt tmp/old";
    let mount = |lower: &str| {
        format!(
            "(cd $top/var; mount -t overlay x -o lowerdir={lower},upperdir=$top/var/up,workdir=$top/var/work c)"
        )
    };
    for (lower, is_on_host) in
        [("$top/var/link", true), ("$top/var/link", false), ("link", true), ("link", false)]
    {
        let (outside, inside) =
            if is_on_host { (mount(lower), ":".into()) } else { (":".into(), mount(lower)) };
        for (last, start) in [(":", "clean"), ("printf abc >tmp/miner", "found")] {
            let script = format!(
                "export top=$PWD; {image}; {outside}; contain var/c '{inside}; cd $top/var/c; {fill}; {last}'"
            );
            assert_all(
                scans("exclude = ['/srv/keys', '*.pem']", &script, "/tmp/miner"),
                start,
                &script,
            );
        }
    }
}

#[test]
fn a_jail_is_searched_though_it_is_unmounted_or_shares_its_path_with_another() {
    let jail = r#"python3 -c 'import os, time; os.chroot("srv"); os.write(3, bytes([48, 10])); time.sleep(600)' & read _ <&3"#;
    let mount = "mount -t tmpfs x srv; mkdir srv/tmp";
    for (fill, start) in [("printf abc >srv/tmp/miner", "found"), (":", "clean")] {
        for script in [
            format!("{mount}; {fill}; {jail}; umount -l srv"),
            format!("{jail}; {mount}; {fill}; {jail}"),
            format!("{mount}; {fill}; {jail}; {mount}; {jail}"),
            format!("{mount}; {jail}; {mount}; {fill}; {jail}"),
        ] {
            assert_all(scans("", &format!("mkdir -p srv; {script}"), "/tmp/miner"), start, &script);
        }
    }
}

#[test]
fn rules_go_no_further_in_a_container_than_on_the_host() {
    for script in [
        "contain var/lib/c 'mkdir etc; printf abc >etc/key'",
        r#"mkdir etc; printf abc >etc/key; contain var/lib/c "mkdir -p opt/host; mount --bind \$host opt/host""#,
    ] {
        let Some([rule, rest @ ..]) = scans("", script, "/etc/key") else { return };
        assert!(
            rule == "clean" && rest.iter().all(|it| it.starts_with("found")),
            "{rule} {rest:?}"
        );
    }
}

#[test]
fn a_container_that_the_agent_may_not_enter_is_a_gap_unless_programs_are_left_out() {
    let script = r#"contain var/lib/c :; exec setpriv --bounding-set -all "$0" "$@""#;
    let Some(said) = scans("", script, "/tmp/miner") else { return };
    assert!(said.iter().all(|it| it.contains("cannot read /proc/")), "{said:?}");
    assert_all(scans("running_programs = false", script, "/tmp/miner"), "clean", script);
}
