//! systemd's units, and the desktop's autostart entries, which have the same syntax.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::files::{Files, name_of};
use super::unit_users::{KEYS, UnitUsers};
use crate::platform::os::local_users::User;
use crate::sources::autostarts::{Autostart, Found};

/// These lists are in systemd's order of precedence. See systemd.unit(5).
const OF_THE_SYSTEM: [&str; 13] = [
    "/etc/systemd/system.control",
    "/run/systemd/system.control",
    "/run/systemd/transient",
    "/run/systemd/generator.early",
    "/etc/systemd/system",
    "/etc/systemd/system.attached",
    "/run/systemd/system",
    "/run/systemd/system.attached",
    "/run/systemd/generator",
    "/usr/local/lib/systemd/system",
    "/usr/lib/systemd/system",
    "/lib/systemd/system",
    "/run/systemd/generator.late",
];
const OF_ALL_USERS: [&str; 8] = [
    "/etc/systemd/user",
    "/etc/xdg/systemd/user",
    "/run/systemd/user",
    "/usr/local/share/systemd/user",
    "/usr/share/systemd/user",
    "/usr/local/lib/systemd/user",
    "/usr/lib/systemd/user",
    "/lib/systemd/user",
];
const IN_A_HOME: [&str; 3] =
    [".config/systemd/user.control", ".config/systemd/user", ".local/share/systemd/user"];
/// The units that run commands, or start one that does.
const TYPES: [&str; 4] = ["service", "timer", "socket", "path"];

/// What one group of directories holds.
pub struct Units {
    files: Vec<UnitFile>,
    /// The units that are linked in `.wants` and the like.
    wanted: BTreeSet<String>,
}

pub struct UnitFile {
    pub unit: String,
    pub path: PathBuf,
    pub is_drop_in: bool,
    settings: Vec<(String, String)>,
}

impl UnitFile {
    pub fn last(&self, key: &str) -> Option<&str> {
        self.settings.iter().rfind(|it| it.0 == key).map(|it| &*it.1)
    }

    fn values(&self, is_key: fn(&str) -> bool) -> impl Iterator<Item = &str> {
        self.settings.iter().filter(move |it| is_key(&it.0) && !it.1.is_empty()).map(|it| &*it.1)
    }
}

/// Returns the units that all users share, since any of them may have enabled one.
pub fn of_the_system(files: &mut Files, found: &mut Found) -> Units {
    let own = read(OF_THE_SYSTEM, files);
    add(&own, "root", |it| own.wanted.contains(it), found);
    desktop("/etc/xdg/autostart".as_ref(), "", files, found);
    read(OF_ALL_USERS, files)
}

pub fn of_users(users: &[User], shared: &Units, files: &mut Files, found: &mut Found) {
    let mut homes = Vec::new();
    for User { name, home, .. } in users {
        let home = Path::new(home);
        if files.find(home).is_some() {
            homes.push((name, home, read(IN_A_HOME.map(|it| home.join(it)), files)));
        }
    }
    let by_anyone =
        BTreeSet::from_iter(homes.iter().flat_map(|it| &it.2.wanted).chain(&shared.wanted));
    add(shared, "", |it| by_anyone.contains(it), found);
    for (name, home, own) in &homes {
        add(own, name, |it| own.wanted.contains(it) || shared.wanted.contains(it), found);
        desktop(&home.join(".config/autostart"), name, files, found);
    }
}

fn is_command(key: &str) -> bool {
    key.starts_with("Exec") && !key.contains("Path")
}

fn is_time(key: &str) -> bool {
    key == "OnCalendar" || key.starts_with("On") && key.ends_with("Sec")
}

fn read(directories: impl IntoIterator<Item: AsRef<Path>>, files: &mut Files) -> Units {
    let (mut paths, mut wanted) = (Vec::new(), BTreeSet::new());
    for path in Vec::from_iter(directories.into_iter().flat_map(|it| files.list(it))) {
        let name = name_of(&path);
        match name.rsplit_once('.') {
            Some((_, "wants" | "requires" | "upholds")) => {
                wanted.extend(files.list(&path).iter().map(|it| template(&name_of(it))));
            }
            Some((unit, "d")) => {
                let drop_ins =
                    files.list(&path).into_iter().filter(|it| name_of(it).ends_with(".conf"));
                paths.extend(drop_ins.map(|it| (unit.to_owned(), it, true)));
            }
            Some((_, ending)) if TYPES.contains(&ending) => paths.push((name, path, false)),
            _ => {}
        }
    }
    let parse = |(unit, path, is_drop_in): (String, PathBuf, bool)| {
        let mut settings = settings(&files.text(&path)?);
        settings.retain(|(key, _)| is_command(key) || is_time(key) || KEYS.contains(&&**key));
        settings.shrink_to_fit();
        files.hold(settings.len());
        Some(UnitFile { unit, path, is_drop_in, settings })
    };
    Units { files: paths.into_iter().filter_map(parse).collect(), wanted }
}

/// Lists every file, even one that another overrides, since either may be what an analyst looks for.
fn add(units: &Units, manager: &str, is_wanted: impl Fn(&String) -> bool, found: &mut Found) {
    let users = UnitUsers::new(&units.files);
    for file in &units.files {
        let own = template(&file.unit);
        let is_started = |stem| TYPES.iter().any(|it| is_wanted(&format!("{stem}.{it}")));
        let entry = Autostart {
            kind: "unit",
            name: &file.unit,
            source: &file.path.to_string_lossy(),
            command: "",
            user: users.of(file, "ExecStart").unwrap_or(manager),
            schedule: &Vec::from_iter(file.values(is_time)).join(", "),
            enabled: is_wanted(&own) || own.strip_suffix(".service").is_some_and(is_started),
        };
        if file.values(is_command).next().is_none() {
            found.add(entry);
        }
        for (key, line) in file.settings.iter().filter(|it| is_command(&it.0) && !it.1.is_empty()) {
            // These prefixes say how to run it, and two of them that `User` does not apply.
            let command = line.trim_start_matches(['-', '@', ':', '+', '!', '|']);
            let is_privileged = line[..line.len() - command.len()].contains(['+', '!']);
            let user = users.of(file, key).filter(|_| !is_privileged).unwrap_or(manager);
            found.add(Autostart { command, user, ..entry });
        }
    }
}

fn desktop(directory: &Path, user: &str, files: &mut Files, found: &mut Found) {
    for path in files.list(directory) {
        let settings = settings(&files.text(&path).unwrap_or_default());
        let (name, source) = (&name_of(&path), &path.to_string_lossy());
        let enabled = !settings.iter().any(|it| it.0 == "Hidden" && it.1 == "true");
        for (_, command) in settings.iter().filter(|it| it.0 == "Exec") {
            found.add(Autostart {
                kind: "desktop",
                name,
                source,
                command,
                user,
                schedule: "",
                enabled,
            });
        }
    }
}

/// `getty@tty1.service` as `getty@.service`.
pub fn template(name: &str) -> String {
    match (name.split_once('@'), name.rsplit_once('.')) {
        (Some((stem, _)), Some((_, ending))) => format!("{stem}@.{ending}"),
        _ => name.into(),
    }
}

/// Each key and value. A final backslash continues a line, even past comments. See systemd.syntax(7).
fn settings(text: &str) -> Vec<(String, String)> {
    let (mut settings, mut whole) = (Vec::new(), String::new());
    let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|it| it.split(['\r', '\0']));
    for line in lines.filter(|it| !it.trim_start().starts_with(['#', ';'])).chain([""]) {
        if line.bytes().rev().take_while(|it| *it == b'\\').count() % 2 == 1 {
            whole.extend([line[..line.len() - 1].trim(), " "]);
        } else if let Some((key, value)) =
            (std::mem::take(&mut whole) + line.trim()).split_once('=')
        {
            settings.push((key.trim().into(), value.trim().into()));
        }
    }
    settings
}
