//! Commands whose request is held up on the way, or whose reply is lost.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use tallyproof_api::client::ClientConfig;

use crate::rig::{Rig, eventually};

/// Starts a command that reaches its first querier only through the test. Returns the connection
/// from the command, and the one to that querier.
fn intercept(rig: &Rig, args: &[&str]) -> (Child, TcpStream, TcpStream) {
    let mut urls = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap().url;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let first =
        std::mem::replace(&mut urls[0], format!("https://{}", listener.local_addr().unwrap()));
    let mut command = rig.command(args);
    let child = command.env("TALLYPROOF_URL", urls.join(",")).stdout(Stdio::piped()).spawn();
    let caller = listener.accept().unwrap().0;
    (child.unwrap(), caller, TcpStream::connect(first.trim_start_matches("https://")).unwrap())
}

fn forward(from: &TcpStream, to: &TcpStream) -> thread::JoinHandle<()> {
    let (mut from, mut to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
    thread::spawn(move || drop(io::copy(&mut from, &mut to)))
}

fn printed(command: Child) -> String {
    let output = command.wait_with_output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap().trim().into()
}

#[test]
fn a_command_whose_reply_is_lost_still_prints_the_secret_of_the_token_that_it_made() {
    let rig = Rig::start(3, 0, 0);
    let (command, mut caller, mut querier) =
        intercept(&rig, &["token", "create", "ann", "--role", "reader"]);
    forward(&caller, &querier);
    let mut bytes = [0; 1 << 16];
    while let Ok(read @ 1..) = querier.read(&mut bytes)
        && !rig.get("/v1/audit").to_string().contains("token.create")
    {
        caller.write_all(&bytes[..read]).unwrap();
    }
    caller.shutdown(Shutdown::Both).unwrap();
    rig.client_with(&printed(command)).get("/v1/whoami").unwrap().success().unwrap();
}

/// Like [`intercept`], for a `list publish` of `old.txt` that has got stuck in its upload. The thread
/// ends once the querier replies to a command that has gone.
fn stuck_upload(rig: &Rig) -> (Child, TcpStream, TcpStream, thread::JoinHandle<()>) {
    let old = String::from_iter((0..500).map(|n| format!("10.1.{}.{}\n", n / 100, n % 100)));
    fs::write(rig.path("old.txt"), &old).unwrap();
    fs::write(rig.path("new.txt"), old + "192.0.2.7\n").unwrap();
    let (command, caller, mut querier) =
        intercept(rig, &["list", "publish", "bad", "--from", "old.txt"]);
    let replies = forward(&querier, &caller);
    io::copy(&mut (&caller).take(4000), &mut querier).unwrap();
    (command, caller, querier, replies)
}

#[test]
fn a_command_that_was_held_up_gives_way_to_a_later_one() {
    let rig = Rig::start(3, 0, 0);
    let (mut command, caller, ..) = stuck_upload(&rig);
    rig.run(&["list", "publish", "bad", "--from", "new.txt"]);
    caller.shutdown(Shutdown::Both).unwrap();
    command.wait().unwrap();
    assert_eq!(rig.get("/v1/lists/bad")["size"], 501);
}

#[test]
fn a_command_that_was_held_up_in_what_it_reads_first_gives_way_to_a_later_one() {
    let rig = Rig::start(3, 6, 1);
    let (mut command, caller, _querier) = intercept(&rig, &["store", "move", "s0"]);
    // Any sooner, and the two commands only ran at the same time.
    thread::sleep(std::time::Duration::from_secs(1));
    kill_process(Pid::from_child(&command), Signal::STOP).unwrap();
    rig.run(&["store", "move", "s0"]);
    caller.shutdown(Shutdown::Both).unwrap();
    kill_process(Pid::from_child(&command), Signal::CONT).unwrap();
    assert!(!command.wait().unwrap().success(), "it undid the later move");
}

#[test]
fn an_upload_that_was_given_up_does_not_replace_a_later_version_when_it_arrives() {
    let rig = Rig::start(3, 0, 0);
    let (command, mut caller, mut querier, replies) = stuck_upload(&rig);
    caller.shutdown(Shutdown::Write).unwrap();
    let mut held = Vec::new();
    caller.read_to_end(&mut held).unwrap();
    printed(command);
    rig.run(&["list", "publish", "bad", "--from", "new.txt"]);

    querier.write_all(&held).unwrap();
    replies.join().unwrap();
    assert_eq!(rig.get("/v1/lists/bad")["size"], 501);
}

#[test]
fn revoking_a_host_spares_the_machine_that_takes_its_name_while_the_command_waits() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("h0", Signal::KILL);
    fs::remove_dir_all(rig.path("h0")).unwrap();
    let revocations = |rig: &Rig| rig.get("/v1/audit").to_string().matches("host.revoke").count();
    let command = rig.command(&["host", "revoke", "h0"]).stdout(Stdio::piped()).spawn().unwrap();
    eventually("the name is free", || revocations(&rig) == 1);
    kill_process(Pid::from_child(&command), Signal::STOP).unwrap();
    rig.add(&["h0".into()]);
    kill_process(Pid::from_child(&command), Signal::CONT).unwrap();
    assert_eq!(printed(command), "revoked h0");
    assert_eq!(revocations(&rig), 1);
    rig.await_hosts(0, 1);
}

#[test]
fn a_reply_that_keeps_coming_may_take_as_long_as_its_link_needs() {
    let rig = Rig::start(3, 0, 0);
    let hashes = String::from_iter(
        (0..5000).map(|n| format!("{}\n", blake3::hash(&[n as u8, (n >> 8) as u8]))),
    );
    fs::write(rig.path("big.txt"), hashes).unwrap();
    rig.run(&["list", "publish", "big", "--from", "big.txt"]);
    let (command, mut caller, mut querier) = intercept(&rig, &["list", "show", "big", "--entries"]);
    forward(&caller, &querier);
    let shown = thread::spawn(|| printed(command));
    let (mut bytes, mut carried) = ([0; 4096], 0);
    // At least 13 s in all. A command that gave up would turn to another querier, and close this.
    while carried < 5000 * 66 {
        let read = querier.read(&mut bytes).unwrap();
        assert!(read > 0, "the querier closed after {carried} bytes");
        caller.write_all(&bytes[..read]).expect("the command waits");
        carried += read;
        thread::sleep(std::time::Duration::from_micros(40 * read as u64));
    }
    forward(&querier, &caller);
    assert_eq!(shown.join().unwrap().lines().count(), 5000);
}
