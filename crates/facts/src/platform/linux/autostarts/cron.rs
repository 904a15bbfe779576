//! Crontabs, and the scripts that cron, init and systemd run whole.

use std::path::{Path, PathBuf};

use super::files::{Files, PROGRAM, name_of};
use super::variables::{self, CONFIGURATION};
use crate::sources::autostarts::{Autostart, Found};

/// Each holds crontabs that are named after their users.
const SPOOLS: [&str; 4] =
    ["/etc/crontabs", "/var/spool/cron", "/var/spool/cron/crontabs", "/var/spool/cron/tabs"];
const PERIODS: [&str; 6] = ["15min", "hourly", "daily", "weekly", "monthly", "yearly"];
const BOOT_SCRIPTS: [&str; 2] = ["/etc/rc.local", "/etc/rc.d/rc.local"];
const BOOT_DIRECTORIES: [&str; 3] = ["/etc/init.d", "/etc/rc.d/init.d", "/etc/local.d"];
/// systemd runs all that is in these directories of its own. Each comes with its kind and its user.
const OF_SYSTEMD: [(&str, &str, &str); 6] = [
    ("system-generators", "generator", "root"),
    ("system-environment-generators", "generator", "root"),
    ("user-generators", "generator", ""),
    ("user-environment-generators", "generator", ""),
    ("system-shutdown", "init", "root"),
    ("system-sleep", "init", "root"),
];

#[derive(Clone, Copy, PartialEq)]
enum Table {
    /// Each line names its user.
    System,
    OfAUser,
    /// A period, a delay and a name come before each command.
    Anacron,
}

pub fn find(files: &mut Files, found: &mut Found) {
    table("/etc/anacrontab".as_ref(), Table::Anacron, files, found);
    for path in files.list("/etc/cron.d").into_iter().chain(["/etc/crontab".into()]) {
        table(&path, Table::System, files, found);
    }
    for period in PERIODS {
        let entry = Autostart {
            kind: "cron",
            user: "root",
            schedule: &format!("@{period}"),
            ..Autostart::default()
        };
        for directory in [format!("/etc/cron.{period}"), format!("/etc/periodic/{period}")] {
            files.list(directory).iter().for_each(|path| script(path, entry, files, found));
        }
    }
    let at_boot = BOOT_DIRECTORIES.map(|it| files.list(it)).concat();
    for path in at_boot.into_iter().chain(BOOT_SCRIPTS.map(PathBuf::from)) {
        script(
            &path,
            Autostart { kind: "init", user: "root", ..Autostart::default() },
            files,
            found,
        );
    }
    for (directory, kind, user) in OF_SYSTEMD {
        for path in CONFIGURATION.map(|it| files.list(format!("{it}/systemd/{directory}"))).concat()
        {
            script(&path, Autostart { kind, user, ..Autostart::default() }, files, found);
        }
    }
    for path in SPOOLS.map(|it| files.list(it)).concat() {
        table(&path, Table::OfAUser, files, found);
    }
}

fn table(path: &Path, table: Table, files: &mut Files, found: &mut Found) {
    let Some(text) = files.text(path) else { return };
    let (name, source) = (&name_of(path), &path.to_string_lossy());
    for line in code(&text) {
        if !line.starts_with(|it: char| it.is_ascii_digit() || "*@-~".contains(it)) {
            let Some((variable, value)) = line.split_once('=') else { continue };
            let command =
                &variables::shown(variable.trim().trim_matches(['"', '\'']), value.trim());
            let user = if table == Table::OfAUser { name } else { "" };
            found.add(Autostart {
                kind: "cron",
                name,
                source,
                command,
                user,
                schedule: "",
                enabled: true,
            });
            continue;
        }
        let mut rest = line;
        let times = if table == Table::Anacron || rest.starts_with('@') { 1 } else { 5 };
        let mut word = || {
            let (word, after) = rest.split_once([' ', '\t']).unwrap_or((rest, ""));
            rest = after.trim_start();
            word
        };
        let mut schedule = &*Vec::from_iter((0..times).map(|_| word())).join(" ");
        let mut user = match table {
            Table::System => word(),
            Table::OfAUser => name,
            Table::Anacron => [word(), word(), "root"][2],
        };
        // Only `command` is sensitive, so no part of a malformed line may land elsewhere.
        if !is_schedule(schedule) || user.contains(['=', '/']) {
            (schedule, user, rest) = ("", "", line);
        }
        found.add(Autostart {
            kind: "cron",
            name,
            source,
            command: rest,
            user,
            schedule,
            enabled: true,
        });
    }
}

/// Months and days have names of three letters.
fn is_schedule(text: &str) -> bool {
    let is_word = |it: &str| it.bytes().all(|it| it.is_ascii_alphabetic());
    let mut words = text.split(|it: char| it.is_ascii_digit() || " *,-/~".contains(it));
    text.strip_prefix('@').map_or_else(|| words.all(|it| is_word(it) && it.len() <= 3), is_word)
}

/// Its command is its `#!` line and all its code. If it is no script, it is the program's path.
fn script(path: &Path, entry: Autostart, files: &mut Files, found: &mut Found) {
    let Some(text) = files.code(path) else { return };
    let (name, source) = (&name_of(path), &*path.to_string_lossy());
    let command = &if text == PROGRAM {
        files.link_at(path).unwrap_or(path.into()).to_string_lossy().into_owned()
    } else {
        let interpreter = text.lines().next().filter(|it| it.starts_with("#!"));
        Vec::from_iter(interpreter.into_iter().chain(code(&text))).join("\n")
    };
    found.add(Autostart { name, source, command, enabled: true, ..entry });
}

fn code(text: &str) -> impl Iterator<Item = &str> {
    text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'))
}
