//! Keeps the list of [`Strays`] up to date, from `probes/strays.c`.

use std::collections::BTreeSet;
use std::io::{BufReader, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use aya::programs::Iter;
use aya::{Btf, Ebpf, EbpfLoader};
use nix::libc::{AF_INET, SOCK_RAW};
use tallyproof_history::{Moment, Stray, Strays};
use zerocopy::FromBytes;

const PAUSE: Duration = Duration::from_secs(2);
/// A look goes through every open file, and may take one part in this many of a core.
const SHARE: u32 = 200;
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
const MAX_STRAYS: usize = 10_000;

#[derive(FromBytes)]
#[repr(C)]
struct Listed {
    addresses: [[u8; 16]; 2],
    inode: u32,
    family: u16,
    kind: u16,
    protocol: u16,
    state: u16,
    ports: [u16; 2],
}

/// The record is kept whether or not this works.
pub fn watch(loader: &mut EbpfLoader<'_>, btf: &Btf, dir: PathBuf) {
    let start = || -> Result<_> {
        let mut object = loader.load(aya::include_bytes_aligned!("../probes/strays.o"))?;
        program(&mut object).load("task_file", btf)?;
        let boot = Moment::now()?.boot;
        let run = move || keep_up(program(&mut object), &dir, boot);
        Ok(thread::Builder::new().name("strays".into()).spawn(run)?)
    };
    if let Err(error) = start() {
        tracing::warn!("cannot list the sockets of namespaces that have no process: {error:#}");
    }
}

fn program(object: &mut Ebpf) -> &mut Iter {
    let program = object.program_mut("on_open_file").and_then(|it| it.try_into().ok());
    program.expect("strays.c defines it")
}

fn keep_up(program: &mut Iter, dir: &Path, boot: u128) {
    let (mut written, mut has_failed) = (None, false);
    loop {
        let began = Instant::now();
        let found = look(program, boot);
        let pause = (began.elapsed() * SHARE).clamp(PAUSE, LONGEST_PAUSE);
        let saved = found.and_then(|it| Ok(it.save(dir, written.take()).map(|()| it)?));
        if let (Err(error), false) = (&saved, has_failed) {
            tracing::warn!("cannot renew the list of sockets: {error:#}");
        }
        (has_failed, written) = (saved.is_err(), saved.ok());
        thread::sleep(pause);
    }
}

fn look(program: &mut Iter, boot: u128) -> Result<Strays> {
    let link = program.attach()?;
    let mut list = BufReader::new(program.take_link(link)?.into_file()?);
    let (mut sockets, mut bytes) = (BTreeSet::new(), [0; size_of::<Listed>()]);
    while sockets.len() < MAX_STRAYS {
        match list.read_exact(&mut bytes) {
            Ok(()) => sockets.extend(Listed::stray(zerocopy::transmute!(bytes))),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
            // The kernel pauses after each million files that it has nothing to say about.
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Strays { boot, are_all: sockets.len() < MAX_STRAYS, sockets })
}

impl Listed {
    /// `None` if it is not bound.
    fn stray(self) -> Option<Stray> {
        let end = |at: usize| {
            let bytes @ [a, b, c, d, ..] = self.addresses[at];
            let is_v4 = i32::from(self.family) == AF_INET;
            SocketAddr::new(
                if is_v4 { IpAddr::from([a, b, c, d]) } else { bytes.into() },
                self.ports[at],
            )
        };
        (self.ports[0] != 0).then(|| Stray {
            protocol: (i32::from(self.kind) != SOCK_RAW).then_some(self.protocol),
            state: self.state as u8,
            ends: [0, 1].map(end),
            inode: self.inode,
        })
    }
}
