//! Windows' local accounts.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use sysinfo::{User, Users};

pub fn local_users(_root: &Path) -> Result<Vec<Value>> {
    let users = Users::new_with_refreshed_list().ok().context("Windows cannot list its users")?;
    ensure!(!users.is_empty(), "Windows lists no users");
    let describe = |user: &User| {
        let groups = BTreeSet::from_iter(user.groups().iter().map(|it| it.name().to_owned()));
        json!({"name": user.name(), "uid": user.id().to_string(), "groups": groups})
    };
    Ok(users.iter().map(describe).collect())
}
