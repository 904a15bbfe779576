//! The usual ways in which an intruder keeps a host: keys, rules for sudo, and code that is loaded
//! into every program or into the kernel.

mod ssh_keys;
mod sudoers;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::Value;

use super::autostarts::files::Files;
use super::local_users;
use crate::Facts;
use crate::sources::{Reader, cannot_read, gaps};

const MAX_ITEMS: usize = 5000;

/// Who may get in, and become root. This and the next hold the root of the host's file system.
pub struct Access(pub PathBuf);
pub struct Loaded(pub PathBuf);

/// One list, and why it may lack items.
struct Gathered {
    name: &'static str,
    items: Vec<Value>,
    gap: Option<&'static str>,
}

impl Access {
    pub const NAMES: &[&str] = &["ssh_keys", "sudoers"];
}

impl Loaded {
    pub const NAMES: &[&str] = &["preloads", "kernel_modules"];
}

impl Reader for Access {
    fn read(&mut self) -> Result<Facts> {
        let users = local_users(&self.0)?;
        Ok(into_facts([
            gather(&self.0, Self::NAMES[0], |files| ssh_keys::all(&users, files)),
            gather(&self.0, Self::NAMES[1], sudoers::rules),
        ]))
    }
}

impl Reader for Loaded {
    fn read(&mut self) -> Result<Facts> {
        let list = self.0.join("proc/modules");
        let modules = match fs::read_to_string(&list) {
            // This kernel cannot load any.
            Err(error)
                if error.kind() == ErrorKind::NotFound && list.with_file_name("stat").exists() =>
            {
                String::new()
            }
            modules => modules.with_context(cannot_read(&list))?,
        };
        let mut names = Vec::from_iter(modules.lines().filter_map(|it| it.split(' ').next()));
        names.sort_unstable();
        let items = names.into_iter().map(Value::from).collect();
        Ok(into_facts([
            gather(&self.0, Self::NAMES[0], preloads),
            Gathered { name: Self::NAMES[1], items, gap: None },
        ]))
    }
}

fn preloads(files: &mut Files) -> Vec<Value> {
    let text = files.text("/etc/ld.so.preload".as_ref()).unwrap_or_default();
    let lines = text.lines().filter_map(|it| it.split('#').next());
    lines
        .flat_map(|it| it.split([' ', '\t', ':']))
        .filter(|it| !it.is_empty())
        .map(Value::from)
        .collect()
}

fn gather(
    root: &Path,
    name: &'static str,
    read: impl FnOnce(&mut Files) -> Vec<Value>,
) -> Gathered {
    let mut files = Files::new(root);
    let mut items = read(&mut files);
    let gap = match files.gap {
        Some(ssh_keys::DIRECTORY_SERVICE) => files.gap,
        Some(_) => Some("the agent cannot read some of the files that have them, or not in full"),
        None => (items.len() > MAX_ITEMS).then_some("it has more of them than the agent keeps"),
    };
    items.truncate(MAX_ITEMS);
    Gathered { name, items, gap }
}

fn into_facts(lists: [Gathered; 2]) -> Facts {
    let gaps = gaps(lists.iter().filter_map(|it| Some((it.name.into(), it.gap?))));
    lists
        .into_iter()
        .map(|it| (it.name.into(), it.items.into_iter().collect()))
        .chain(gaps)
        .collect()
}
