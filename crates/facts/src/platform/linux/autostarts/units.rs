//! systemd's units, and the desktop's autostart entries, which have the same syntax.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use super::files::{Files, name_of};
use crate::platform::os::local_users::User;
use crate::sources::autostarts::{Autostart, Found};

/// Each has `system` and `user`. See systemd.unit(5).
const ROOTS: [&str; 5] =
    ["/etc/systemd", "/run/systemd", "/usr/local/lib/systemd", "/usr/lib/systemd", "/lib/systemd"];
const MORE_OF_THE_SYSTEM: [&str; 8] = [
    "/etc/systemd/system.control",
    "/etc/systemd/system.attached",
    "/run/systemd/system.control",
    "/run/systemd/system.attached",
    "/run/systemd/transient",
    "/run/systemd/generator.early",
    "/run/systemd/generator",
    "/run/systemd/generator.late",
];
const MORE_OF_ALL_USERS: [&str; 3] =
    ["/etc/xdg/systemd/user", "/usr/local/share/systemd/user", "/usr/share/systemd/user"];
const IN_A_HOME: [&str; 3] =
    [".config/systemd/user", ".config/systemd/user.control", ".local/share/systemd/user"];
/// The units that run commands, or start one that does.
const TYPES: [&str; 4] = ["service", "timer", "socket", "path"];

pub fn of_the_system(files: &mut Files, found: &mut Found) {
    for (part, more, user) in
        [("system", &MORE_OF_THE_SYSTEM[..], "root"), ("user", &MORE_OF_ALL_USERS, "")]
    {
        let directories = ROOTS.iter().map(|it| Path::new(it).join(part));
        units(directories.chain(more.iter().map(PathBuf::from)), user, files, found);
    }
    desktop("/etc/xdg/autostart".as_ref(), "", files, found);
}

pub fn of_users(users: &[User], files: &mut Files, found: &mut Found) {
    for User { name, home, .. } in users {
        let home = Path::new(home);
        if files.find(home).is_some() {
            units(IN_A_HOME.iter().map(|it| home.join(it)), name, files, found);
            desktop(&home.join(".config/autostart"), name, files, found);
        }
    }
}

/// Lists every file, even one that another overrides, since either may be what an analyst looks for.
fn units(
    directories: impl Iterator<Item = PathBuf>,
    user: &str,
    files: &mut Files,
    found: &mut Found,
) {
    let (mut paths, mut wanted) = (Vec::new(), BTreeSet::new());
    for path in Vec::from_iter(directories.flat_map(|it| files.list(it))) {
        let name = name_of(&path);
        match name.rsplit_once('.') {
            Some((_, "wants" | "requires" | "upholds")) => {
                wanted.extend(files.list(&path).iter().map(|it| template(&name_of(it))));
            }
            Some((unit, "d")) => {
                let drop_ins =
                    files.list(&path).into_iter().filter(|it| name_of(it).ends_with(".conf"));
                paths.extend(drop_ins.map(|it| (unit.to_owned(), it)));
            }
            Some((_, ending)) if TYPES.contains(&ending) => paths.push((name, path)),
            _ => {}
        }
    }
    for (name, path) in &paths {
        let Some(settings) = files.text(path).map(|it| settings(&it)) else { continue };
        let values = |is_key: fn(&str) -> bool| {
            settings.iter().filter(move |it| is_key(&it.0) && !it.1.is_empty()).map(|it| &*it.1)
        };
        let own = template(name);
        let is_started = |stem| TYPES.iter().any(|it| wanted.contains(&format!("{stem}.{it}")));
        let times = values(|it| it == "OnCalendar" || it.starts_with("On") && it.ends_with("Sec"));
        let entry = Autostart {
            kind: "unit",
            name,
            source: &path.to_string_lossy(),
            command: "",
            user: values(|it| it == "User").next_back().unwrap_or(user),
            schedule: &Vec::from_iter(times).join(", "),
            enabled: wanted.contains(&own) || own.strip_suffix(".service").is_some_and(is_started),
        };
        let mut commands = values(|it| it.starts_with("Exec") && !it.contains("Path")).peekable();
        if commands.peek().is_none() {
            found.add(entry);
        }
        // These prefixes only say how to run it.
        let commands = commands.map(|it| it.trim_start_matches(['-', '@', ':', '+', '!', '|']));
        commands.for_each(|command| found.add(Autostart { command, ..entry }));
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
fn template(name: &str) -> String {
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
