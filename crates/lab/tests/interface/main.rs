//! What outside scripts rely on, tested the way they use it: through the two programs, `lab.json`
//! and HTTPS.

mod accounting;
mod analyst;
mod api;
mod bench;
mod census;
mod check;
mod faults;
mod following;
mod forwarding;
mod hunts;
mod late;
mod ledger;
mod lifecycle;
mod links;
mod listings;
mod lists;
mod monitor_health;
mod monitors;
mod own_trouble;
mod presence;
mod progress;
mod real_agent;
mod rewording;
mod rig;
mod staleness;
mod switch_off;
