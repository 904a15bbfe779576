//! What `/metrics` gives the alerts and the dashboard that we ship.

use jiff::Timestamp;
use serde_json::Value;

use crate::rig::{QUESTION, Rig, eventually};

const ALERTS: &str = include_str!("../../../../packaging/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../packaging/dashboard.json");
/// It has a value only while a store is dark.
const RARE: &str = "tallyproof_monitor_unheard_stores";

fn metrics_in(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    words.filter(|it| it.starts_with("tallyproof_"))
}

#[test]
fn metrics_have_the_last_backup_the_certificates_expiry_and_all_that_alerts_and_panels_read() {
    serde_json::from_str::<Value>(DASHBOARD).unwrap();
    let rig = Rig::start(3, 3, 2);
    let page = |querier| String::from_utf8(rig.client.get_at(querier, "/metrics").unwrap().body);
    let seconds = |querier, name: &str| {
        let (page, name) =
            (page(querier).unwrap(), format!("tallyproof_{name}_timestamp_seconds "));
        page.lines().find_map(|it| it.strip_prefix(&name)?.parse::<i64>().ok())
    };
    let began = Timestamp::now().as_second();
    assert_eq!(seconds(0, "last_backup"), Some(0));
    assert!(seconds(0, "certificate_expiry") > Some(began + 9 * 365 * 86_400));
    crate::restore::ledger(&rig, "backup");
    eventually("every querier knows of the backup", || {
        (0..3).all(|querier| seconds(querier, "last_backup") >= Some(began))
    });

    rig.run(&["monitor", "set", "unpatched", QUESTION]);
    eventually("every metric that is named is given", || {
        let page = page(0).unwrap();
        let is_missing = |name: &&str| *name != RARE && !metrics_in(&page).any(|it| it == *name);
        let missing =
            Vec::from_iter(metrics_in(ALERTS).chain(metrics_in(DASHBOARD)).filter(is_missing));
        println!("missing: {missing:?}");
        missing.is_empty()
    });
}
