//! The registry's bytes, which are what a querier stores and what the fleet key signs.
//!
//! They are the first release's fields in postcard, followed by one [`Extension`] for each later
//! field that differs from its default. So a registry from the first release still encodes to the
//! bytes that were signed then.

use serde::{Deserialize, Serialize};

use crate::{
    ExtraPath, Registry, RelayId, Rotation, Settings, StoreId, settings::unstated_ceiling,
};

/// Postcard numbers the variants by position, so add new ones at the end.
#[derive(Serialize, Deserialize)]
enum Extension {
    ToleratedAbsent(f64),
    NoLans,
    NoLanIn(StoreId),
    Shunned((StoreId, RelayId)),
    Rotation(Rotation),
    CheckInS(u32),
    Zone((RelayId, String)),
    ExtraPath(ExtraPath),
}

pub(crate) fn encode(registry: &Registry) -> postcard::Result<Vec<u8>> {
    // No `..` here, so that a new field cannot be left unsigned by mistake.
    let Registry {
        version,
        fleet_key,
        settings,
        queriers,
        relays,
        stores,
        agents,
        without_lan,
        shunned,
        rotations,
        zones,
        extra_paths,
    } = registry;
    let Settings {
        paths,
        max_children,
        tolerated_offline,
        keepalive_s,
        tolerated_absent,
        lan,
        check_in_s,
    } = *settings;

    let mut extensions = Vec::new();
    if tolerated_absent != unstated_ceiling() {
        extensions.push(Extension::ToleratedAbsent(tolerated_absent));
    }
    if !lan {
        extensions.push(Extension::NoLans);
    }
    extensions.extend(without_lan.iter().copied().map(Extension::NoLanIn));
    extensions.extend(shunned.iter().copied().map(Extension::Shunned));
    extensions.extend(rotations.iter().copied().map(Extension::Rotation));
    if check_in_s != Settings::default().check_in_s {
        extensions.push(Extension::CheckInS(check_in_s));
    }
    extensions.extend(zones.clone().into_iter().map(Extension::Zone));
    extensions.extend(extra_paths.iter().copied().map(Extension::ExtraPath));

    let settings = (paths, max_children, tolerated_offline, keepalive_s);
    let bytes =
        postcard::to_stdvec(&(version, fleet_key, settings, queriers, relays, stores, agents))?;
    extensions.iter().try_fold(bytes, |bytes, extension| postcard::to_extend(extension, bytes))
}

pub(crate) fn decode(bytes: &[u8]) -> postcard::Result<Registry> {
    let ((version, fleet_key, settings, queriers, relays, stores, agents), mut rest) =
        postcard::take_from_bytes(bytes)?;
    let (paths, max_children, tolerated_offline, keepalive_s) = settings;
    let settings = Settings {
        paths,
        max_children,
        tolerated_offline,
        keepalive_s,
        tolerated_absent: unstated_ceiling(),
        ..Settings::default()
    };
    let empty = Registry::new(fleet_key, settings);
    let mut registry = Registry { version, queriers, relays, stores, agents, ..empty };

    while !rest.is_empty() {
        let extension;
        (extension, rest) = postcard::take_from_bytes(rest)?;
        match extension {
            Extension::ToleratedAbsent(share) => registry.settings.tolerated_absent = share,
            Extension::NoLans => registry.settings.lan = false,
            Extension::NoLanIn(store) => _ = registry.without_lan.insert(store),
            Extension::Shunned(path) => _ = registry.shunned.insert(path),
            Extension::Rotation(rotation) => registry.rotations.push(rotation),
            Extension::CheckInS(period_s) => registry.settings.check_in_s = period_s,
            Extension::Zone((relay, zone)) => _ = registry.zones.insert(relay, zone),
            Extension::ExtraPath(path) => _ = registry.extra_paths.insert(path),
        }
    }
    Ok(registry)
}
