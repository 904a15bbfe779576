//! Which units are enabled, and the names under which files apply to them. See systemd.unit(5).

use std::collections::{BTreeSet, HashMap};

use super::units::Units;

/// The settings with which one unit starts another.
pub const STARTS: [&str; 6] = ["Wants", "Requires", "BindsTo", "Upholds", "Unit", "Service"];
const TRIGGERS: [&str; 3] = ["timer", "socket", "path"];

/// `getty@tty1.service` as `getty@.service`.
pub fn template(name: &str) -> String {
    match (name.split_once('@'), name.rsplit_once('.')) {
        (Some((stem, _)), Some((_, ending))) => format!("{stem}@.{ending}"),
        _ => name.into(),
    }
}

/// Its own, its template's, those of its prefixes, and its type.
pub fn names_for(unit: &str) -> Vec<String> {
    let (stem, ending) = unit.rsplit_once('.').unwrap_or(("", unit));
    let (stem, is_an_instance) = stem.split_once('@').map_or((stem, false), |it| (it.0, true));
    let mut names = vec![unit.into(), template(unit)];
    for prefix in stem.match_indices('-').map(|(at, _)| &stem[..=at]) {
        names.extend(is_an_instance.then(|| format!("{prefix}@.{ending}")));
        names.push(format!("{prefix}.{ending}"));
    }
    names.push(ending.into());
    names
}

/// The [`names_for`] every unit that is linked to be started, and for all that those start.
pub fn enabled<'a>(groups: impl IntoIterator<Item = &'a Units>) -> BTreeSet<String> {
    let (mut units, mut starts) = (vec!["default.target".to_owned()], HashMap::<_, Vec<_>>::new());
    for Units { files, wanted, aliases } in groups {
        units.extend(wanted.iter().cloned());
        for (name, other) in aliases.iter().flat_map(|(alias, real)| [(alias, real), (real, alias)])
        {
            starts.entry(name.clone()).or_default().push(other.clone());
        }
        for file in files {
            let others = file.values(|it| STARTS.contains(&it)).flat_map(str::split_whitespace);
            starts.entry(template(&file.unit)).or_default().extend(others.map(template));
        }
    }
    let mut names = BTreeSet::new();
    while let Some(unit) = units.pop() {
        if let Some((stem, _)) = unit.rsplit_once('.').filter(|it| TRIGGERS.contains(&it.1)) {
            units.push(format!("{stem}.service"));
            // A socket may start an instance for each connection.
            units.extend(unit.ends_with(".socket").then(|| template(&format!("{stem}@.service"))));
        }
        for name in names_for(&unit) {
            units.extend(starts.remove(&name).into_iter().flatten());
            names.insert(name);
        }
    }
    names
}
