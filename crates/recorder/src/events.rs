//! Reads the events that `probes/probes.c` writes.

use std::ffi::CStr;
use std::net::Ipv6Addr;
use std::path::Path;

use nix::sys::stat::makedev;
use tallyproof_history::{Connection, Direction, Tally};
use zerocopy::FromBytes;

use crate::lookups::{self, Lookups};
use crate::program::{self, FileVersion, Program, Run};
use crate::scripts::Call;

const PATH_IS_CUT: u32 = 1;
const DATA_IS_CUT: u32 = 2;
const INBOUND: u32 = 4;
const REPEATED: u32 = 8;
const STREAM: u32 = 16;
const OF_A_SCRIPT: u32 = 32;
const HAS_DIRECTORY: u32 = 64;

/// Its times are milliseconds since boot.
#[expect(clippy::large_enum_variant, reason = "each is taken apart as soon as it is made")]
pub enum Event {
    /// With its script, if the kernel has put an interpreter in that one's place.
    Ran(Run, Option<Call>),
    Sent(Connection, Tally),
    LookedUp(Lookups, i64),
}

#[derive(FromBytes)]
#[repr(C)]
struct Head {
    since_boot_ns: i64,
    kind: u32,
    flags: u32,
}

#[derive(FromBytes)]
#[repr(C)]
struct Exec {
    inode: u64,
    size: u64,
    changed_s: i64,
    changed_ns: u32,
    device: u32,
    pid: u32,
    uid: u32,
    called_bytes: u32,
    path_bytes: u32,
    program_end: u32,
    directory_end: u32,
    jailer: u32,
    neighbours: [u32; 2],
    _spare: u32,
    parent_name: [u8; 16],
}

#[derive(FromBytes)]
#[repr(C)]
struct Flow {
    address: [u8; 16],
    remote_port: u16,
    local_port: u16,
    protocol: u32,
}

impl Event {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (head, rest) = Head::read_from_prefix(bytes).ok()?;
        match head.kind {
            0 => head.ran(rest),
            1 => Some(head.sent(&Flow::read_from_prefix(rest).ok()?.0)),
            2 => head.looked_up(rest),
            _ => None,
        }
    }
}

impl Head {
    fn has(&self, flag: u32) -> bool {
        self.flags & flag != 0
    }

    fn at(&self) -> i64 {
        self.since_boot_ns / 1_000_000
    }

    fn ran(&self, bytes: &[u8]) -> Option<Event> {
        let (exec, rest) = Exec::read_from_prefix(bytes).ok()?;
        let (called, rest) = rest.split_at_checked(exec.called_bytes as usize)?;
        let (parts, arguments) = rest.split_at_checked(exec.path_bytes as usize)?;
        let (parts, jail) = parts.split_at_checked(exec.directory_end as usize)?;
        let (parts, directory) = parts.split_at_checked(exec.program_end as usize)?;
        let [called, parts, directory, jail] =
            [called, parts, directory, jail].map(String::from_utf8_lossy);
        let joined = |parts: &str| Vec::from_iter(parts.rsplit('\0')).join("/");
        // Such a link says nothing about the program.
        let is_nameless = called.starts_with("/dev/fd/") || called.starts_with("/proc/");
        let name = match is_nameless || called.is_empty() {
            true => parts.split('\0').next(),
            false => called.trim_end_matches('\0').rsplit('/').next(),
        };
        let program = Program {
            name: name?.into(),
            name_is_cut: false,
            path: (!self.has(PATH_IS_CUT)).then(|| joined(&parts)),
            uid: exec.uid,
            parent: CStr::from_bytes_until_nul(&exec.parent_name)
                .ok()
                .map(|it| it.to_string_lossy().into()),
            command: (!self.has(DATA_IS_CUT)).then(|| program::command(arguments)),
        };
        let file = FileVersion {
            device: makedev((exec.device >> 20).into(), (exec.device & 0xf_ffff).into()),
            inode: exec.inode,
            size: exec.size,
            changed: (exec.changed_s, exec.changed_ns.into()),
        };
        let script = self.has(OF_A_SCRIPT).then(|| Call {
            name: called.trim_end_matches('\0').into(),
            directory: self.has(HAS_DIRECTORY).then(|| Path::new("/").join(joined(&directory))),
            jail: (exec.jailer != 0).then(|| (exec.jailer, joined(&jail).into())),
            since_boot_ms: self.at(),
        });
        let (Exec { pid, neighbours, .. }, seen) = (exec, Tally::started(self.at()));
        let run = Run { program, pid, neighbours, file: Some(file), read: None, seen };
        Some(Event::Ran(run, script))
    }

    fn sent(&self, flow: &Flow) -> Event {
        let (direction, port) = match self.has(INBOUND) {
            true => (Direction::Inbound, flow.local_port),
            false => (Direction::Outbound, flow.remote_port),
        };
        let remote_address = Ipv6Addr::from(flow.address).to_canonical();
        let seen = if self.has(REPEATED) { Tally::under_way } else { Tally::started };
        let protocol = flow.protocol as u8;
        Event::Sent(Connection { remote_address, protocol, direction, port }, seen(self.at()))
    }

    fn looked_up(&self, bytes: &[u8]) -> Option<Event> {
        let ([length, split_bytes], rest) = <[u32; 2]>::read_from_prefix(bytes).ok()?;
        let payload = rest.get(..length as usize)?;
        let mut lookups = match split_bytes {
            _ if self.has(STREAM) => lookups::in_segment(payload),
            0 => lookups::in_datagrams([payload]),
            _ => lookups::in_datagrams(payload.chunks(split_bytes as usize)),
        };
        lookups.is_all &= !self.has(DATA_IS_CUT);
        Some(Event::LookedUp(lookups, self.at()))
    }
}
