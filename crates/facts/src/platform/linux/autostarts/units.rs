//! systemd's units, and the desktop's autostart entries, which have the same syntax.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::files::{Files, name_of};
use super::syntax::{patterns_for, settings};
use super::unit_files::{UnitFile, Units};
use super::unit_names::{STARTS, enabled, template};
use super::unit_users::{KEYS, UnitUsers};
use super::variables;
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
/// The units that run none, but may want one that does.
const OTHER_TYPES: [&str; 5] = ["target", "mount", "automount", "swap", "slice"];
/// The settings that give a command its input, or put other files at the paths that it runs.
const BESIDE_A_COMMAND: [&str; 12] = [
    "EnvironmentFile",
    "ExecSearchPath",
    "WorkingDirectory",
    "StandardInput",
    "StandardInputText",
    "StandardInputData",
    "BindPaths",
    "BindReadOnlyPaths",
    "RootDirectory",
    "RootImage",
    "MountImages",
    "ExtensionImages",
];

/// Returns the units that all users share, since any of them may have enabled one.
pub fn of_the_system(files: &mut Files, found: &mut Found) -> Units {
    let own = read(OF_THE_SYSTEM, files);
    add(&own, ("root", &[]), &enabled([&own]), files, found);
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
    let places = Vec::from_iter(homes.iter().map(|it| it.1));
    add(
        shared,
        ("", &places),
        &enabled(homes.iter().map(|it| &it.2).chain([shared])),
        files,
        found,
    );
    for (name, home, own) in &homes {
        if !own.files.is_empty() {
            add(own, (name, &[home]), &enabled([own, shared]), files, found);
        }
        variables::of_a_user(name, home, files, found);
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
    let (mut paths, mut wanted, mut aliases) = (Vec::new(), BTreeSet::new(), BTreeMap::new());
    for path in Vec::from_iter(directories.into_iter().flat_map(|it| files.list(it))) {
        let name = name_of(&path);
        match name.rsplit_once('.') {
            Some((_, "wants" | "requires" | "upholds")) => {
                wanted.extend(files.list(&path).iter().map(|it| template(&name_of(it))));
            }
            Some((unit, "d")) => {
                let drop_ins =
                    files.names_in(&path).into_iter().filter(|it| name_of(it).ends_with(".conf"));
                paths.extend(drop_ins.map(|it| (unit.to_owned(), it, true)));
            }
            Some((_, ending)) if TYPES.contains(&ending) || OTHER_TYPES.contains(&ending) => {
                let real = files.link_at(&path).map(|it| template(&name_of(&it)));
                if let Some(real) = real.filter(|it| it.ends_with(ending) && *it != template(&name))
                {
                    aliases.entry(template(&name)).or_insert(real);
                }
                paths.push((name, path, false));
            }
            _ => {}
        }
    }
    let parse = |(unit, path, is_drop_in): (String, PathBuf, bool)| {
        let mut settings = settings(&files.text(&path)?);
        let others = [&KEYS[..], &STARTS, &BESIDE_A_COMMAND, &["Environment"]];
        settings.retain(|(key, _)| {
            is_command(key) || is_time(key) || others.iter().any(|it| it.contains(&&**key))
        });
        settings.shrink_to_fit();
        files.hold(settings.len());
        Some(UnitFile { unit, path, is_drop_in, settings })
    };
    Units { files: paths.into_iter().filter_map(parse).collect(), wanted, aliases }
}

/// Lists every file, even one that another overrides, since either may be what an analyst looks for.
fn add(
    units: &Units,
    (manager, homes): (&str, &[&Path]),
    enabled: &BTreeSet<String>,
    files: &mut Files,
    found: &mut Found,
) {
    let users = UnitUsers::new(units);
    let mut directories = None;
    for file in units
        .files
        .iter()
        .filter(|it| it.is_drop_in || TYPES.iter().any(|ending| it.unit.ends_with(ending)))
    {
        let entry = Autostart {
            kind: "unit",
            name: &file.unit,
            source: &file.path.to_string_lossy(),
            command: "",
            user: users.of(file, "ExecStart").unwrap_or(manager),
            schedule: &Vec::from_iter(file.values(is_time)).join(", "),
            enabled: enabled.contains(&template(&file.unit)),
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
        for (key, line) in file.settings.iter().filter(|it| !it.1.is_empty()) {
            if key == "Environment" {
                variables::add_line(line, entry, found);
            } else if BESIDE_A_COMMAND.contains(&&**key) {
                found.add(Autostart { command: &format!("{key}={line}"), ..entry });
            }
            if key == "EnvironmentFile" {
                let path = line.trim_start_matches('-');
                let paths = match path.strip_prefix("%Y") {
                    None => vec![path.into()],
                    // A drop-in may apply to a unit in any directory.
                    Some(rest) => {
                        let own = directories_of([file], files);
                        let all =
                            directories.get_or_insert_with(|| directories_of(&units.files, files));
                        let starts = if file.is_drop_in { &*all } else { &own };
                        files.hold(starts.len());
                        Vec::from_iter(
                            starts
                                .iter()
                                .take(if files.gap.is_some() { 64 } else { usize::MAX })
                                .map(|it| format!("{}{rest}", it.display())),
                        )
                    }
                };
                for pattern in paths.iter().flat_map(|it| patterns_for(it, &file.unit, homes)) {
                    variables::add_files(&pattern, entry, files, found);
                }
            }
        }
    }
}

/// Where the files of these units are, or lead.
fn directories_of<'a>(
    units: impl IntoIterator<Item = &'a UnitFile>,
    files: &Files,
) -> BTreeSet<PathBuf> {
    let directory = |path: &Path| {
        let real = path.parent()?.join(files.link_at(path).unwrap_or(path.into()));
        Some(real.parent()?.to_owned())
    };
    units.into_iter().filter(|it| !it.is_drop_in).filter_map(|it| directory(&it.path)).collect()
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
