//! The accounts in `/etc/passwd`. No password or hash of one is ever kept.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::host_paths;
use crate::sources::cannot_read;

const MAX_USERS: usize = 10_000;

/// An ID that is no number is left out, so that a search of it fails.
#[derive(Serialize)]
pub struct User {
    pub name: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uid: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    gid: Option<u32>,
    pub home: String,
    shell: String,
    groups: BTreeSet<String>,
}

pub fn local_users(root: &Path) -> Result<Vec<User>> {
    let read = |name| host_paths::read(root, name).with_context(cannot_read(&root.join(name)));
    let (users, groups) = (read("etc/passwd")?, read("etc/group")?);
    ensure!(users.lines().count() <= MAX_USERS, "there are over {MAX_USERS} local users");
    let id = |text: &str| text.trim().parse::<u32>().ok();
    let (mut by_gid, mut by_member) = (HashMap::<_, Vec<_>>::new(), HashMap::<_, Vec<_>>::new());
    for [name, _, gid, members] in rows(&groups) {
        id(gid).inspect(|&gid| by_gid.entry(gid).or_default().push(name));
        members.split(',').for_each(|it| by_member.entry(it.trim()).or_default().push(name));
    }
    let describe = |[name, _, uid, gid, _, home, shell]: [&str; 7]| {
        let groups = id(gid).and_then(|it| by_gid.get(&it)).into_iter().chain(by_member.get(name));
        User {
            name: name.into(),
            uid: id(uid),
            gid: id(gid),
            home: home.into(),
            shell: if shell.is_empty() { "/bin/sh" } else { shell }.into(),
            groups: groups.flatten().map(|&it| it.into()).collect(),
        }
    };
    Ok(rows(&users).map(describe).collect())
}

/// A line that starts with `+` or `-` speaks of NIS's accounts. The C library takes a short line too.
fn rows<const N: usize>(text: &str) -> impl Iterator<Item = [&str; N]> {
    let lines = text.lines().map(str::trim_start);
    lines.filter(|it| !it.is_empty() && !it.starts_with(['#', '+', '-'])).map(|line| {
        let mut fields = line.splitn(N, ':');
        std::array::from_fn(|_| fields.next().unwrap_or_default())
    })
}
