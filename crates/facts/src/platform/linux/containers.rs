//! Which container a process is in.

use std::path::Path;
use std::{fs, io};

use tallyproof_indicators::stamps::Stamp;

use super::pids::has_exited;

const ID_DIGITS: usize = 64;

/// Its engine's ID or name for it, else its mount namespace, or `""` for a process of the host's own.
/// `None` if the agent may not see that.
pub fn container_of(proc: &Path, process: &Path) -> Option<String> {
    let groups = fs::read_to_string(process.join("cgroup")).unwrap_or_default();
    groups.split(['/', '\n']).filter_map(named_by).next_back().map(String::from).or_else(|| {
        match unnamed(proc, process) {
            Err(error) if has_exited(&error) => Some(String::new()),
            name => name.ok(),
        }
    })
}

/// From one name in a control group's path, as Docker, Podman, Kubernetes, LXC and nspawn make them.
fn named_by(group: &str) -> Option<&str> {
    let bare = group.trim_end_matches(".scope");
    let is_an_id = |it: &&str| it.len() == ID_DIGITS && it.bytes().all(|it| it.is_ascii_hexdigit());
    // That watches a container from outside it.
    let id = bare.rsplit(['-', ':']).next().filter(is_an_id).filter(|_| !bare.contains("-conmon-"));
    let nspawn = || bare.strip_prefix("systemd-nspawn@")?.strip_suffix(".service");
    id.or(bare.strip_prefix("lxc.payload.")).or_else(nspawn)
}

/// A process with a root or with pids of its own is contained, whatever has started it.
fn unnamed(proc: &Path, process: &Path) -> io::Result<String> {
    let place = |root: &Path| Stamp::at(root).map(|it| (it.device, it.inode));
    let pids = |process: &Path| fs::read_link(process.join("ns/pid"));
    let is_contained = place(&process.join("root"))? != place(proc.parent().unwrap_or(proc))?
        || pids(&proc.join("1")).is_ok_and(|first| pids(process).is_ok_and(|it| it != first));
    Ok(if is_contained {
        fs::read_link(process.join("ns/mnt"))?.to_string_lossy().into()
    } else {
        String::new()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_engines_control_group_names_its_container() {
        let id = "0123456789abcdef".repeat(4);
        for group in
            [id.clone(), format!("docker-{id}.scope"), format!("cri-containerd-{id}.scope")]
        {
            assert_eq!(named_by(&group), Some(&*id));
        }
        assert_eq!(named_by("lxc.payload.web"), Some("web"));
        assert_eq!(
            [&format!("libpod-conmon-{id}.scope"), "docker.service"].map(named_by),
            [None; 2]
        );
    }
}
