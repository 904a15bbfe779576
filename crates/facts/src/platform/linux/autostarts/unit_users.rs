//! Whom a unit runs as, by its own file and all the drop-ins that apply to it. See systemd.unit(5).

use std::collections::{BTreeMap, HashMap, HashSet};

use super::files::name_of;
use super::unit_files::{UnitFile, Units};
use super::unit_names::{names_for, template};

pub const KEYS: [&str; 3] = ["User", "DynamicUser", "PermissionsStartOnly"];

pub struct UnitUsers<'a> {
    aliases: &'a BTreeMap<String, String>,
    /// The file that counts for each unit.
    main: HashMap<&'a str, &'a UnitFile>,
    /// For each directory of drop-ins and each of [`KEYS`], the last file that sets it, and to what.
    dropped_in: HashMap<(&'a str, &'a str), (String, &'a str)>,
}

impl<'a> UnitUsers<'a> {
    /// Of `files` with one name, the first hides the others.
    pub fn new(Units { files, aliases, .. }: &'a Units) -> Self {
        let (main, dropped_in, mut seen) = (HashMap::new(), HashMap::new(), HashSet::new());
        let mut users = Self { aliases, main, dropped_in };
        for file in files.iter().filter(|it| seen.insert((&it.unit, it.path.file_name()))) {
            if !file.is_drop_in {
                users.main.insert(&file.unit, file);
                continue;
            }
            for (key, value) in KEYS.into_iter().filter_map(|it| Some((it, file.last(it)?))) {
                let last = users
                    .dropped_in
                    .entry((aliases.get(&file.unit).unwrap_or(&file.unit), key))
                    .or_default();
                *last = std::mem::take(last).max((name_of(&file.path), value));
            }
        }
        users
    }

    /// `None` if the commands under this key of `file` run as the user of their systemd.
    pub fn of(&self, file: &'a UnitFile, command_key: &str) -> Option<&'a str> {
        let unit = self.aliases.get(&file.unit).unwrap_or(&file.unit);
        let (stem, names) = (unit.rsplit_once('.').map_or("", |it| it.0), names_for(unit));
        let main =
            [&file.unit, unit, &template(unit)].into_iter().find_map(|it| self.main.get(&**it));
        let main = main.filter(|_| file.is_drop_in).copied().unwrap_or(file);
        let [user, dynamic, start_only] = KEYS.map(|key| {
            let last = names.iter().filter_map(|it| self.dropped_in.get(&(it, key)).cloned()).max();
            last.map(|it| it.1).or(main.last(key)).unwrap_or_default()
        });
        let is_set = |value| {
            ["1", "y", "yes", "t", "true", "on"].iter().any(|it| it.eq_ignore_ascii_case(value))
        };
        match user {
            _ if is_set(start_only) && command_key != "ExecStart" => None,
            "" => stem.split('@').next().filter(|_| is_set(dynamic)),
            "0" => Some("root"),
            user => Some(user),
        }
    }
}
