//! Loads the probes into the kernel, and takes their events. They go when this process does.

use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use aya::maps::{Array, MapData, RingBuf};
use aya::programs::{
    CgroupAttachMode, CgroupSkb, CgroupSkbAttachType, CgroupSockAddr, RawTracePoint, SockOps,
};
use aya::{Btf, Ebpf, EbpfLoader, Endianness};
use nix::poll::{PollFd, PollFlags, poll};

use crate::cgroup::Cgroup;
use crate::events::Event;
use crate::strays;

const IN_THE_OBJECT: &str = "probes.c defines it";
/// This makes a link, which takes no flags and always leaves others' programs in place.
const BESIDE_OTHERS: CgroupAttachMode = CgroupAttachMode::Single;

pub struct Kernel {
    _probes: Ebpf,
    events: RingBuf<MapData>,
    lost: Array<MapData, u64>,
    /// The file in `/proc` that describes the probe of programs.
    exec_info: String,
}

impl Kernel {
    /// It also starts the list of stray sockets, in `dir`.
    pub fn attach(cgroup: &Cgroup, dir: &Path) -> Result<Self> {
        Self::try_attach(cgroup, dir).context(
            "cannot listen to the kernel's events, which takes Linux 5.8 with BTF, and \
             CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN",
        )
    }

    fn try_attach(cgroup: &Cgroup, dir: &Path) -> Result<Self> {
        // Once glibc has freed one block of megabytes, it keeps later ones. So these all go together.
        let types = fs::read("/sys/kernel/btf/vmlinux")?;
        let (btf, mut loader) = (Btf::parse(&types, Endianness::default())?, EbpfLoader::new());
        strays::watch(&mut loader, &btf, dir.into());
        let mut probes = loader
            .override_global("only_cgroup", &cgroup.id.unwrap_or(0), true)
            .load(aya::include_bytes_aligned!("../probes/probes.o"))?;
        let exec: &mut RawTracePoint =
            probes.program_mut("on_exec").expect(IN_THE_OBJECT).try_into()?;
        exec.load()?;
        exec.attach("sched_process_exec")?;
        let exec_info = format!("/proc/self/fdinfo/{}", exec.fd()?.as_fd().as_raw_fd());
        let group = File::open(&cgroup.path)?;
        let handshake: &mut SockOps =
            probes.program_mut("on_handshake").expect(IN_THE_OBJECT).try_into()?;
        handshake.load()?;
        handshake.attach(&group, BESIDE_OTHERS)?;
        for name in ["on_address4", "on_address6"] {
            let probe: &mut CgroupSockAddr =
                probes.program_mut(name).expect(IN_THE_OBJECT).try_into()?;
            probe.load()?;
            probe.attach(&group, BESIDE_OTHERS)?;
        }
        for (name, way) in
            [("on_receive", CgroupSkbAttachType::Ingress), ("on_send", CgroupSkbAttachType::Egress)]
        {
            let probe: &mut CgroupSkb =
                probes.program_mut(name).expect(IN_THE_OBJECT).try_into()?;
            probe.load()?;
            probe.attach(&group, way, BESIDE_OTHERS)?;
        }
        let events = probes.take_map("events").expect(IN_THE_OBJECT).try_into()?;
        let lost = probes.take_map("lost").expect(IN_THE_OBJECT).try_into()?;
        Ok(Self { _probes: probes, events, lost, exec_info })
    }

    /// Returns sooner if a new program starts, the ring is filling, or a signal comes.
    pub fn wait(&self, longest: Duration) {
        let mut ring = [PollFd::new(self.events.as_fd(), PollFlags::POLLIN)];
        _ = poll(&mut ring, longest.as_millis() as u16);
    }

    pub fn next_event(&mut self) -> Result<Option<Event>> {
        let parse = |bytes: &[u8]| Event::parse(bytes).context("the probes sent a malformed event");
        self.events.next().map(|bytes| parse(&bytes)).transpose()
    }

    /// How many events of each [`Kind`](tallyproof_history::Kind) have ever been lost.
    pub fn lost(&self) -> Result<[u64; 3]> {
        // The kernel skips a probe that has been pre-empted on the same processor.
        let info = fs::read_to_string(&self.exec_info)?;
        let skipped = info.lines().find_map(|it| it.strip_prefix("recursion_misses:"));
        let skipped: u64 = skipped.map_or(Ok(0), |it| it.trim().parse())?;
        Ok([self.lost.get(&0, 0)? + skipped, self.lost.get(&1, 0)?, self.lost.get(&2, 0)?])
    }
}

#[cfg(test)]
mod tests {
    use sha2::{Digest, Sha256};

    #[test]
    fn the_committed_probes_were_built_from_the_committed_source() {
        let probes = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("probes");
        let line = |name| {
            let bytes = std::fs::read(probes.join(name)).unwrap();
            format!("{}  {name}\n", hex::encode(Sha256::digest(bytes)))
        };
        let expected = ["probes.c", "probes.o", "strays.c", "strays.o"].map(line).concat();
        assert_eq!(include_str!("../probes/probes.sha256"), expected, "run probes/build");
    }
}
