//! The recorder against this kernel.

mod boots;
mod hashes;
mod rig;
mod scripts;
mod strays;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use nix::sys::signal::Signal;
use sha2::{Digest, Sha256};
use tallyproof_history::{Cause, Kind, Process, Sighting};

use crate::rig::{Rig, comes_to, until};

type Read = (Vec<String>, Option<Cause>);

fn expect<const N: usize>(entries: [&str; N], gap: Option<Cause>) -> Read {
    (entries.map(String::from).into(), gap)
}

/// The processes whose names have `tp-`.
fn processes(rig: &Rig, show: impl Fn(Process<'_>) -> String) -> Read {
    let (mut shown, gap) = rig.read(Kind::Processes, |sighting, _| match sighting {
        Sighting::Process(it) if it.name.contains("tp-") => Some(show(it)),
        _ => None,
    });
    shown.dedup();
    (shown, gap)
}

fn connections(rig: &Rig) -> Read {
    rig.read(Kind::Connections, |sighting, tally| {
        let Sighting::Connection(it) = sighting else { return None };
        let (address, starts) = (it.remote_address, tally.starts);
        Some(format!("{:?} {} {address} {} x{starts}", it.direction, it.protocol, it.port))
    })
}

fn domains(rig: &Rig) -> Read {
    rig.read(Kind::Domains, |sighting, _| match sighting {
        Sighting::Domain(name) if !name.starts_with("junk") => Some(name.into()),
        _ => None,
    })
}

fn look_up(name: &str) -> String {
    format!("socket(AF_INET, SOCK_DGRAM).sendto(query('{name}'), ('127.0.0.1', 53))\n")
}

#[test]
fn a_program_that_ends_at_once_is_recorded_whole() {
    let Some(rig) = Rig::started() else { return };
    rig.run("shutil.copy('/bin/true', 'tp-a name of over fifteen bytes')");
    rig.run("subprocess.run(['./tp-a name of over fifteen bytes', '--pin', b'12\\xff'])");
    let expected = format!(
        "tp-a name of over fifteen bytes|{}|{}|./tp-a name of over fifteen bytes --pin 12\u{fffd}",
        rig.path("tp-a name of over fifteen bytes").display(),
        hex::encode(Sha256::digest(fs::read("/bin/true").unwrap())),
    );
    let show = |it: Process<'_>| {
        let sha256 = hex::encode(it.sha256.unwrap_or_default());
        [it.name, it.path.unwrap(), &sha256, it.command.unwrap()].join("|")
    };
    comes_to(|| processes(&rig, show), expect([&expected], None));
    let mode = |name| fs::metadata(rig.path(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!([mode("record"), mode("record/processes")], [0o750, 0o640]);
}

#[test]
fn a_program_is_recorded_with_the_name_of_the_process_that_started_it() {
    let Some(rig) = Rig::started() else { return };
    rig.run(
        "shutil.copy('/bin/true', 'tp-child'); shutil.copy('/bin/sh', 'a-parent-with-a-long-name')",
    );
    rig.run("subprocess.run(['./a-parent-with-a-long-name', '-c', './tp-child; true'])");
    let show = |it: Process<'_>| format!("{:?}", it.parent.map(|it| (it.name, it.is_cut)));
    comes_to(|| processes(&rig, show), expect([r#"Some(("a-parent-with-a", true))"#], None));
}

#[test]
fn what_cannot_be_known_of_a_program_is_left_out_and_never_guessed() {
    let Some(rig) = Rig::started() else { return };
    rig.signal(Signal::SIGSTOP);
    rig.run(
        "
shutil.copy('/bin/true', 'tp-long'); subprocess.run(['./tp-long', 'x' * 20000])
shutil.copy('/bin/true', 'tp-swapped'); subprocess.run('./tp-swapped')
time.sleep(0.05); shutil.copy('/bin/false', 'tp-swapped')
deep = '/'.join('d' * 60); os.makedirs(deep); subprocess.run(shutil.copy('/bin/true', deep + '/tp-deep'))
memory = os.memfd_create('tp-memory'); os.write(memory, open('/bin/true', 'rb').read())
os.execve(memory, ['innocent'], {})",
    );
    rig.signal(Signal::SIGCONT);
    let show = |it: Process<'_>| {
        format!("{} {:?}", it.name, [it.path.is_some(), it.sha256.is_some(), it.command.is_some()])
    };
    let expected = [
        "memfd:tp-memory [true, false, true]",
        "tp-deep [false, false, true]",
        "tp-long [true, true, false]",
        "tp-swapped [true, false, true]",
    ];
    comes_to(|| processes(&rig, show), expect(expected, None));
}

#[test]
fn a_containers_program_that_was_already_running_is_found_and_hashed() {
    let Some(mut rig) = Rig::new() else { return };
    let mut child = rig.spawn(
        "
os.mkdir('private'); subprocess.run(['mount', '-t', 'tmpfs', 'none', 'private'], check=True)
cat = subprocess.Popen(shutil.copy('/bin/cat', 'private/tp-cat')); open('ready', 'w'); cat.wait()",
    );
    until("it runs", || rig.path("ready").exists().then_some(()));
    rig.start();
    let sha256 = hex::encode(Sha256::digest(fs::read("/bin/cat").unwrap()));
    let show = |it: Process<'_>| hex::encode(it.sha256.unwrap_or_default());
    comes_to(|| processes(&rig, show), expect([&sha256], None));
    child.wait().unwrap();
}

#[test]
fn brief_connections_in_another_network_namespace_are_recorded_by_the_port_that_was_called() {
    let Some(rig) = Rig::started() else { return };
    rig.run(
        "
server = create_server(('127.0.0.7', 4444))
for _ in range(3):
    client = create_connection(('127.0.0.7', 4444), source_address=('127.0.0.8', 0))
    served = server.accept()[0]; served.send(b'x'); client.recv(1); client.close(); served.close()
socket().connect_ex(('127.0.0.9', 81))
udp = socket(AF_INET, SOCK_DGRAM); udp.bind(('127.0.0.10', 123))
for _ in range(2):
    client = socket(AF_INET, SOCK_DGRAM); client.sendto(b'x', ('127.0.0.10', 123))
    udp.sendto(*udp.recvfrom(1)); client.recv(1)",
    );
    let expected = [
        "Inbound 17 127.0.0.1 123 x2",
        "Inbound 6 127.0.0.8 4444 x3",
        "Outbound 17 127.0.0.10 123 x2",
        "Outbound 6 127.0.0.7 4444 x3",
        "Outbound 6 127.0.0.9 81 x1",
    ];
    comes_to(|| connections(&rig), expect(expected, None));
}

#[test]
fn an_ipv6_socket_is_recorded_by_the_address_that_an_advisory_would_give() {
    let Some(rig) = Rig::started().filter(|_| fs::exists("/proc/net/if_inet6").unwrap()) else {
        return;
    };
    rig.run(
        "
server = create_server(('::', 443), family=AF_INET6, dualstack_ipv6=True)
for address in ['::1', '::ffff:127.0.0.1']:
    client = create_connection((address, 443))
    served = server.accept()[0]; served.send(b'x'); client.recv(1)",
    );
    let expected = [
        "Inbound 6 127.0.0.1 443 x1",
        "Inbound 6 ::1 443 x1",
        "Outbound 6 127.0.0.1 443 x1",
        "Outbound 6 ::1 443 x1",
    ];
    comes_to(|| connections(&rig), expect(expected, None));
}

#[test]
fn lookups_are_recorded_however_they_are_sent() {
    let Some(rig) = Rig::started() else { return };
    rig.run(
        r"
open('resolv.conf', 'w').write('nameserver 127.0.0.1\n')
subprocess.run(['mount', '--bind', 'resolv.conf', '/etc/resolv.conf'], check=True)
subprocess.run(['getent', 'hosts', 'By-The.Resolver.example.'])
socket(AF_INET, SOCK_DGRAM).sendto(query('padded.example') + bytes(900), ('127.0.0.53', 53))
server = create_server(('127.0.0.1', 53)); client = create_connection(('127.0.0.1', 53))
client.send(struct.pack('>H', len(query('tcp.example'))) + query('tcp.example'))
many = socket(AF_INET, SOCK_DGRAM); many.setsockopt(SOL_UDP, 103, len(query('one.example')))
many.sendto(query('one.example') + query('two.example'), ('127.0.0.1', 53))",
    );
    let expected =
        ["by-the.resolver.example", "one.example", "padded.example", "tcp.example", "two.example"];
    comes_to(|| domains(&rig), expect(expected, None));
    rig.run("socket(AF_INET, SOCK_DGRAM).sendto(b'no lookup', ('127.0.0.1', 53))");
    comes_to(|| domains(&rig), expect(expected, Some(Cause::UnreadableLookup)));
    rig.run("socket().connect_ex(('127.0.0.1', 853))");
    comes_to(|| domains(&rig), expect(expected, Some(Cause::EncryptedLookup)));
}

#[test]
fn a_connection_is_inbound_though_its_listener_has_closed() {
    let Some(rig) = Rig::started() else { return };
    rig.run(
        "
server = create_server(('127.0.0.7', 4444))
client = create_connection(('127.0.0.7', 4444), source_address=('127.0.0.8', 0))
served = server.accept()[0]; server.close(); served.send(b'x'); client.recv(1)",
    );
    let expected = ["Inbound 6 127.0.0.8 4444 x1", "Outbound 6 127.0.0.7 4444 x1"];
    comes_to(|| connections(&rig), expect(expected, None));
}

#[test]
fn a_datagram_is_recorded_as_it_was_addressed_before_nat() {
    let Some(rig) = Rig::started().filter(|_| rig::has_program("nft")) else { return };
    rig.run(
        r"
rule = 'type nat hook output priority -100; udp dport 53 dnat to 127.0.0.9:5353'
subprocess.run(['nft', 'table ip t { chain c { %s; }; }' % rule], check=True)
resolver, asker = socket(AF_INET, SOCK_DGRAM), socket(AF_INET, SOCK_DGRAM)
resolver.bind(('127.0.0.9', 5353)); asker.sendto(query('nat.example'), ('127.0.0.53', 53))
resolver.sendto(*resolver.recvfrom(512)); asker.recv(512)",
    );
    comes_to(|| domains(&rig), expect(["nat.example"], None));
    let expected = [
        "Inbound 17 127.0.0.1 53 x1",
        "Outbound 17 127.0.0.53 53 x1",
        "Outbound 17 127.0.0.9 5353 x1",
    ];
    comes_to(|| connections(&rig), expect(expected, None));
}

#[test]
fn a_program_has_the_user_whose_rights_it_runs_with() {
    let Some(rig) = Rig::started() else { return };
    rig.run(
        "shutil.copy('/bin/true', 'tp-root'); os.setreuid(1000, 0); os.execv('tp-root', ['x'])",
    );
    comes_to(|| processes(&rig, |it| it.uid.to_string()), expect(["0"], None));
}

#[test]
fn the_record_outlasts_a_restart_and_a_crash_and_each_is_a_gap() {
    let Some(mut rig) = Rig::started() else { return };
    rig.run(&look_up("first.example"));
    rig.end(Signal::SIGTERM);
    assert_eq!(domains(&rig), expect(["first.example"], Some(Cause::Stopped)));
    rig.run(&look_up("missed.example"));
    rig.start();
    rig.run(&look_up("second.example"));
    let both = ["first.example", "second.example"];
    comes_to(|| domains(&rig), expect(both, Some(Cause::Stopped)));
    rig.end(Signal::SIGKILL);
    rig.start();
    comes_to(|| domains(&rig), expect(both, Some(Cause::Interrupted)));
}

#[test]
fn a_pause_loses_nothing_until_the_kernels_ring_is_full_and_then_that_is_a_gap() {
    let Some(rig) = Rig::started() else { return };
    rig.signal(Signal::SIGSTOP);
    rig.run(&look_up("kept.example"));
    comes_to(|| domains(&rig).1, Some(Cause::Stopped));
    rig.signal(Signal::SIGCONT);
    comes_to(|| domains(&rig), expect(["kept.example"], None));
    rig.signal(Signal::SIGSTOP);
    let flood = "
udp = socket(AF_INET, SOCK_DGRAM)
for n in range(40000): udp.sendto(query(f'junk{n}.example'), ('127.0.0.1', 53))\n";
    rig.run(&format!("{flood}{}", look_up("lost.example")));
    rig.signal(Signal::SIGCONT);
    comes_to(|| domains(&rig), expect(["kept.example"], Some(Cause::Lost)));
}

#[test]
fn nothing_outside_the_control_group_is_recorded_and_no_second_recorder_shares_the_record() {
    let Some(mut rig) = Rig::started() else { return };
    std::os::unix::fs::symlink("/bin/true", rig.path("tp-outside")).unwrap();
    assert!(Command::new(rig.path("tp-outside")).status().unwrap().success());
    let second = rig.recorder().output().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another recorder is using"));
    rig.end(Signal::SIGTERM);
    assert_eq!(rig.read(Kind::Processes, |_, _| Some(())).0, []);
}

#[test]
fn a_directory_that_is_no_control_group_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let mut recorder = Command::new(env!("CARGO_BIN_EXE_tallyproof-recorder"));
    let said = recorder.arg("--dir").arg(dir.path()).arg("--cgroup").arg(dir.path()).output();
    assert!(String::from_utf8_lossy(&said.unwrap().stderr).contains("is not a group of cgroup v2"));
}
