//! Services, drivers and Run keys, from the registry.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use winreg::types::FromRegValue;
use winreg::{HKLM, HKU, RegKey};

use super::registry::{for_each_entry, open};
use crate::Facts;
use crate::sources::Reader;
use crate::sources::autostarts::{Autostart, Found};

const SERVICES: &str = r"SYSTEM\CurrentControlSet\Services";
const PROFILES: &str = r"SOFTWARE\Microsoft\Windows NT\CurrentVersion\ProfileList";
const RUN_KEYS: [&str; 3] = ["Run", "RunOnce", r"Policies\Explorer\Run"];
/// A service's `Start` is this or less if it starts at boot.
const AUTOMATIC: u32 = 2;
/// The bits of a service's `Type` that make it a driver.
const DRIVER: u32 = 0xf;

pub struct Autostarts;

impl Autostarts {
    pub fn new(_root: PathBuf) -> Self {
        Self
    }
}

impl Reader for Autostarts {
    fn read(&mut self) -> Result<Facts> {
        let mut found = Found::default();
        for_each_entry(HKLM, SERVICES, "", |name, key| add_service(&mut found, name, key))?;
        add_run_keys(&mut found, None).context("cannot read the machine's Run keys")?;
        let users = HKU.enum_keys().collect::<io::Result<Vec<_>>>().context("cannot list users")?;
        let mut unread = users.clone();
        unread.retain(|user| add_run_keys(&mut found, Some(user)).is_err());
        for_each_entry(HKLM, PROFILES, "", |user, _| {
            unread.extend(Some(user.to_owned()).filter(|it| !users.contains(it)));
        })?;
        // The keys of a user who is signed out are not loaded. This entry makes a search of Run keys
        // fail, where a gap would spoil a search of services too.
        for user in unread {
            found.add(json!({"kind": "run_key", "user": user}));
        }
        Ok(found.into_facts())
    }
}

fn add_service(found: &mut Found, name: &str, key: &RegKey) {
    let text = |key: &RegKey, name| key.get_value::<String, _>(name).ok();
    let Ok(start) = key.get_value::<u32, _>("Start") else { return };
    let is_driver = key.get_value("Type").is_ok_and(|bits: u32| bits & DRIVER != 0);
    let entry = Autostart {
        kind: if is_driver { "driver" } else { "service" },
        name,
        source: &format!(r"HKEY_LOCAL_MACHINE\{SERVICES}\{name}"),
        command: &text(key, "ImagePath").unwrap_or_default(),
        user: &text(key, "ObjectName").unwrap_or_default(),
        schedule: "",
        enabled: start <= AUTOMATIC,
    };
    found.add(entry);
    // The code of a service that svchost.exe runs is in this library.
    match open(key, "Parameters") {
        Ok(parameters) => {
            if let Some(library) =
                parameters.iter().chain([key]).find_map(|it| text(it, "ServiceDll"))
            {
                found.add(Autostart { command: &library, ..entry });
            }
        }
        Err(_) if is_driver => {}
        Err(_) => {
            let mut unread = json!(entry);
            unread.as_object_mut().map(|it| it.remove("command"));
            found.add(unread);
        }
    }
}

/// Those of the user with this SID, or else the machine's.
fn add_run_keys(found: &mut Found, user: Option<&str>) -> io::Result<()> {
    let (hive, root, start) = match user {
        Some(user) => (HKU, "HKEY_USERS", format!(r"{user}\SOFTWARE")),
        None => (HKLM, "HKEY_LOCAL_MACHINE", "SOFTWARE".into()),
    };
    for (view, key) in ["", r"\WOW6432Node"].iter().flat_map(|it| RUN_KEYS.map(|key| (it, key))) {
        let path = format!(r"{start}{view}\Microsoft\Windows\CurrentVersion\{key}");
        let Some(key) = open(hive, &path)? else { continue };
        for value in key.enum_values() {
            let (name, value) = value?;
            found.add(Autostart {
                kind: "run_key",
                name: &name,
                source: &format!(r"{root}\{path}"),
                command: &String::from_reg_value(&value).unwrap_or_default(),
                user: user.unwrap_or_default(),
                schedule: "",
                enabled: true,
            });
        }
    }
    Ok(())
}
