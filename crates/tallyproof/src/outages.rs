//! `tallyproof store outages` and `tallyproof store confirm-outage`.

use anyhow::{Result, ensure};
use serde_json::json;
use tallyproof_api::client::Client;
use tallyproof_api::outages::{Confirmed, Outage, OutageState, Outages};

pub fn list(client: &Client, as_json: bool) -> Result<()> {
    let reply = client.get("/v1/outages")?.success()?;
    let outages: Outages = reply.json()?;
    if as_json {
        println!("{}", serde_json::to_string(&outages)?);
        return Ok(());
    }
    let Outages { stores, unheard, cut_off, away, switched_off, .. } = outages;
    println!("{cut_off} cut off, {unheard} unheard, {away} away, {switched_off} switched off");
    for alike in stores.chunk_by(|a, b| (a.state, &a.advice) == (b.state, &b.advice)) {
        println!("\n{}. {}\n", title(alike[0].state), alike[0].advice);
        print_row(["STORE", "REGION", "HOSTS", "CUT OFF", "UNHEARD", "AWAY", "SINCE", "RELAYS"]);
        for it in alike {
            print_row([
                it.store.escape_debug().to_string(),
                it.region.as_deref().unwrap_or_default().escape_debug().to_string(),
                it.hosts.to_string(),
                it.cut_off.to_string(),
                it.unheard.to_string(),
                it.away.to_string(),
                it.since.map(|at| at.to_string()).unwrap_or_default(),
                it.relays.join(" "),
            ]);
        }
    }
    if stores.is_empty() && reply.is_out_of_date {
        println!("No outage is on record, but the latest sweep is not known.");
    } else if stores.is_empty() {
        println!("Every store is heard, and no host is cut off.");
    }
    Ok(())
}

/// With a region, confirms the stores that are silent in it.
pub fn confirm(client: &Client, mut stores: Vec<String>, region: Option<String>) -> Result<()> {
    if let Some(name) = &region {
        let is_meant = |it: &Outage| it.state == OutageState::Silent && it.region == region;
        stores.extend(fetch(client)?.stores.into_iter().filter(is_meant).map(|it| it.store));
        ensure!(
            !stores.is_empty(),
            "no store is silent in {name:?}: see `tallyproof store outages`"
        );
    }
    let Confirmed { hosts } =
        client.post("/v1/outages", &json!({ "stores": stores }))?.success()?.json()?;
    println!(
        "confirmed that {} down",
        match &stores[..] {
            [store] => format!("{store} is"),
            _ => format!("{} stores are", stores.len()),
        }
    );
    println!("Hosts that now count as away, until they are heard or check in: {hosts}");
    Ok(())
}

fn fetch(client: &Client) -> Result<Outages> {
    client.get("/v1/outages")?.success()?.json()
}

fn title(state: OutageState) -> &'static str {
    match state {
        OutageState::CutOff => "Cut off",
        OutageState::Silent => "Silent",
        OutageState::PartlyCutOff => "Partly cut off",
        OutageState::Down => "Down",
    }
}

fn print_row([store, region, hosts, cut_off, unheard, away, since, relays]: [impl AsRef<str>; 8]) {
    let [store, region, since] = [&store, &region, &since].map(AsRef::as_ref);
    let counts = [hosts, cut_off, unheard, away].map(|it| format!("{:>8}", it.as_ref())).concat();
    println!("{store:<10} {region:<10}{counts}  {since:<21} {}", relays.as_ref());
}
