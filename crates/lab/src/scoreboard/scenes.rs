//! The table of scenes. Changing one makes its saved score meaningless, so add another instead.

use clap::ValueEnum;

use super::scene::{
    Act,
    Expects::{Suspect, Verified, VictimsHeardOrSuspect, VictimsHeardOrWarned},
    Fault::{self, *},
    Links::{Bursts, Lines, Uneven, Uniform},
    Pace::{self, AMinute, Every, Gusts, Once},
    Relays::{OfVictims, Owning, Share},
    Scene,
    Size::{Large, Small},
    Victims::{AddedStore, Hosts, InSmallStore, Stores},
};
use crate::{
    Class::{Cellular, Dsl, Satellite},
    hostile::{AgentMode, Mode},
};

/// Far enough apart that each question has the fleet to itself.
const ONE_BY_ONE: Pace = Every { ms: 4000 };

#[rustfmt::skip]
pub fn all() -> Vec<Scene> {
    let (scene, ask, unscored, wait) = (Scene::new, Act::ask, Act::unscored, Act::wait);
    let (light, heavy) = (|| ask(AMinute(50), 30.0), || ask(AMinute(600), 15.0));
    let once = || ask(Once, 0.0);
    let every_mode = Mode::value_variants();

    let mut scenes = vec![
        // The whole fleet, as it is on an ordinary day and on a bad one.
        scene("fleet/uniform-50", Large, Uniform, vec![light()]),
        scene("fleet/uniform-600", Large, Uniform, vec![heavy()]),
        scene("fleet/uniform-50-impatient", Large, Uniform, vec![light()]).options(r#"{"patience_ms": 0}"#),
        scene("fleet/uneven-50", Large, Uneven, vec![light()]),
        scene("fleet/uneven-600", Large, Uneven, vec![heavy()]),
        scene("fleet/uneven-600-hostile", Large, Uneven, vec![heavy().with(Corrupt(Share(0.1), every_mode))]),
        scene("fleet/bursts-600", Large, Bursts, vec![heavy()]),
        scene("fleet/bursts-gusts", Large, Bursts, vec![ask(Gusts(100), 15.0)]),
        scene("fleet/uneven-gusts", Large, Uneven, vec![ask(Gusts(100), 15.0)]),
        scene("fleet/dead-relays", Large, Bursts, vec![ask(AMinute(200), 15.0).with(Kill(Share(0.1)))]),
        scene("fleet/cold-leader", Large, Uneven, vec![wait(4.0), ask(AMinute(300), 8.0).with(KillLeader)]),

        // More than the machines can take. Compare the rows' `a min` with that of `full`.
        scene("load/tenfold", Small(8000), Uneven, vec![
            ask(AMinute(600), 15.0).row("full"),
            ask(AMinute(6000), 60.0).row("during"),
            unscored(AMinute(200), 5.0),
            ask(AMinute(200), 10.0).row("after"),
        ]).cores(2.0),
        scene("load/long", Small(4000), Uneven, vec![ask(AMinute(300), 120.0)]),
        scene("load/stall", Small(8000), Uniform, vec![
            unscored(AMinute(300), 3.0),
            ask(AMinute(300), 7.0).with(Stall { ms: 2000 }).row("during"),
            ask(AMinute(300), 8.0).row("after"),
        ]),
        scene("load/one-machine", Small(8000), Uniform, vec![
            unscored(AMinute(300), 5.0).with(OwnMachine { cores: 0.012 }),
            ask(AMinute(300), 15.0),
        ]).on(Stores(0.1)),
        scene("load/one-store", Small(8000), Lines, vec![
            unscored(AMinute(600), 5.0).with(Line(Dsl)),
            ask(AMinute(600), 15.0),
        ]).on(AddedStore(1500)),
        scene("load/fleet-grows-slow", Small(4000), Lines, vec![ask(AMinute(300), 12.0).with(LongerLines { ms: 350 })]),
        scene("load/far-too-much-at-once", Small(4000), Uniform, vec![
            ask(AMinute(1000), 18.0).row("during"),
            wait(5.0),
            ask(Every { ms: 2000 }, 8.0).row("after"),
        ]).cores(0.6),

        // The leader is lost while questions are open. They come in at another querier.
        scene("leader/crashes", Small(12_000), Uneven, leader_lost(KillLeader, 8.0)).fleets(2),
        scene("leader/frozen", Small(12_000), Uneven, leader_lost(FreezeLeader, 8.0)).fleets(2),
        scene("leader/frozen-briefly", Small(12_000), Uneven, leader_lost(FreezeLeader, 1.0)).fleets(2),
        scene("leader/frozen-uniform", Small(12_000), Uniform, leader_lost(FreezeLeader, 8.0)).fleets(2),
        scene("leader/each-freezes", Small(12_000), Uneven, each_leader_freezes(wait(0.0))),
        scene("leader/each-freezes-in-an-outage", Small(12_000), Uneven, each_leader_freezes(wait(0.0).with(Crash))).on(Stores(0.1)).expects(Suspect),

        // The same with three sites, 60 ms apart. Compare each with `sites/calm`.
        scene("sites/one", Small(12_000), Uneven, in_sites(0, &[], Thaw)).fleets(2),
        scene("sites/calm", Small(12_000), Uneven, in_sites(60, &[], Thaw)).fleets(2),
        scene("sites/sweeper-frozen", Small(12_000), Uneven, in_sites(60, &[FreezeLeader], Thaw)).fleets(2),
        scene("sites/sweeper-cut-from-peers", Small(12_000), Uneven, in_sites(60, &[CutLeader], EndCuts)).fleets(2),
        scene("sites/sweeper-cut-from-fleet", Small(12_000), Uneven, in_sites(60, &[SpoilLeadersLink(1.0)], SpoilLeadersLink(0.0))).fleets(2),
        scene("sites/sweeper-hears-little", Small(12_000), Uneven, in_sites(60, &[SpoilLeadersLink(0.7)], SpoilLeadersLink(0.0))).fleets(2),
        scene("sites/sweeper-stops", Small(12_000), Uneven, in_sites(60, &[StopLeader], Thaw)).fleets(2),
        scene("sites/site-flaps", Small(12_000), Uneven, in_sites(60, &[CutSite], EndCuts)).fleets(2),
        scene("sites/site-lossy", Small(12_000), Uneven, in_sites(60, &[LossySite(0.2)], Thaw)).fleets(2),
        scene("sites/overloaded", Small(8000), Uneven, vec![wait(5.0).with(Sites { round_trip_ms: 60 }), ask(AMinute(6000), 15.0)]).cores(2.0),

        // Late hosts. A small count has up to five matches.
        scene("late/first-1400-small", Small(1200), Uniform, vec![once().with(Late { ms: 1400 })]).about(Hosts(1), 3).fleets(12),
        scene("late/first-300-large", Small(1200), Uniform, vec![once().with(Late { ms: 300 })]).about(Hosts(1), 30).fleets(12),
        scene("late/first-1000-large", Small(1200), Uniform, vec![once().with(Late { ms: 1000 })]).about(Hosts(1), 30).expects(Verified).fleets(4),
        scene("late/beyond-any-answer", Small(1200), Uniform, vec![ask(ONE_BY_ONE, 12.0).with(Late { ms: 6000 })]).about(Hosts(3), 3).expects(Verified).fleets(2),
        scene("late/first-700-large-uneven", Small(2400), Uneven, vec![once().with(Late { ms: 700 })]).about(Hosts(1), 30).fleets(12),
        scene("late/known-1400-large", Small(1200), Uniform, known_to_be_late(1400)).about(Hosts(1), 30).fleets(4),
        scene("late/known-2000-large", Small(1200), Uniform, known_to_be_late(2000)).about(Hosts(1), 30).fleets(4),
        scene("late/known-3000-small", Small(1200), Uniform, known_to_be_late(3000)).about(Hosts(1), 3).fleets(4),
        scene("late/known-1000-busy", Small(1200), Uniform, vec![
            unscored(AMinute(300), 5.0).with(Late { ms: 1000 }),
            ask(AMinute(300), 4.0),
        ]).about(Hosts(1), 30).fleets(4),
        scene("late/new-leader-1000-small", Small(1200), Uniform, vec![
            ask(ONE_BY_ONE, 8.0).with(Late { ms: 1000 }).with(KillLeader),
        ]).about(Hosts(1), 3).fleets(6),
        scene("late/since-a-crash-1000-large", Small(1200), Uniform, vec![
            unscored(Every { ms: 2000 }, 10.0).with(Crash),
            unscored(ONE_BY_ONE, 8.0).with(Start).with(Late { ms: 1000 }),
            ask(ONE_BY_ONE, 12.0),
        ]).about(Hosts(1), 30).fleets(4),

        // Stores that are large, far, or hard to reach.
        scene("store/large-on-dsl", Small(1200), Lines, vec![wait(10.0).with(Line(Dsl)), light()]).on(AddedStore(3000)).fleets(2),
        scene("store/1000-without-lan", Small(1200), Lines, without_lan()).on(AddedStore(1000)).fleets(2),
        scene("store/2500-without-lan", Small(1200), Lines, without_lan()).on(AddedStore(2500)).fleets(2),
        scene("store/far", Small(2400), Uneven, vec![far(), light()]).about(InSmallStore(10), 0).fleets(3),
        scene("store/far-out-600", Small(1200), Lines, far_and_out(0.6)).about(InSmallStore(10), 0).fleets(8),
        scene("store/far-out-1800", Small(1200), Lines, far_and_out(1.8)).about(InSmallStore(10), 0).fleets(8),
        scene("store/far-out-2800", Small(1200), Lines, far_and_out(2.8)).about(InSmallStore(10), 0).fleets(8),
        scene("store/far-one-relay", Small(1200), Lines, vec![far(), ask(ONE_BY_ONE, 12.0).with(Kill(OfVictims(2)))]).about(InSmallStore(10), 0).fleets(4),
        scene("store/far-cold-leader", Small(1200), Lines, vec![
            unscored(Every { ms: 2000 }, 10.0).with(Line(Satellite)).with(Blackout).with(KillLeader),
            wait(2.0),
            once().with(EndBlackout),
        ]).about(InSmallStore(10), 0).fleets(8),
        scene("store/one-lossy-route", Small(2400), Bursts, vec![light().with(Kill(OfVictims(2)))]).about(InSmallStore(10), 0).fleets(3),
        scene("store/one-route-out-800", Small(1200), Uniform, one_route_and_out(0.8)).about(InSmallStore(10), 0).fleets(8),
        scene("store/one-route-out-1500", Small(1200), Uniform, one_route_and_out(1.5)).about(InSmallStore(10), 0).fleets(8),
        scene("store/one-route-out-2400", Small(1200), Uniform, one_route_and_out(2.4)).about(InSmallStore(10), 0).fleets(4),
        scene("store/opening-time", Small(8000), Uneven, vec![
            ask(AMinute(50), 15.0).with(SwitchOff).row("closed"),
            ask(AMinute(120), 5.0).with(Start).row("first-5-s"),
            ask(AMinute(120), 10.0).row("then"),
        ]).on(Stores(0.7)),
        scene("store/three-in-ten", Small(12_000), Uneven, vec![
            ask(AMinute(300), 5.0).row("before"),
            ask(AMinute(300), 5.0).with(SwitchOff).row("closing"),
            unscored(AMinute(50), 10.0),
            ask(AMinute(300), 5.0).with(Start).row("opening"),
            ask(AMinute(300), 10.0).row("then"),
        ]).on(Stores(0.3)),

        // Relays and agents that work on the timing.
        scene("attack/primary-stalls", Small(4000), Uneven, vec![ask(AMinute(50), 15.0).with(Corrupt(OfVictims(1), &[Mode::Stall]))]).about(InSmallStore(10), 0).fleets(3),
        scene("attack/two-of-three-hide", Small(4000), Uneven, vec![ask(AMinute(50), 15.0).with(Corrupt(OfVictims(2), &[Mode::HideStores, Mode::Stall]))]).about(InSmallStore(10), 0).fleets(3),
        scene("attack/agents-flap", Small(4000), Uniform, vec![ask(AMinute(50), 15.0).with(Steal(AgentMode::Flap))]).on(InSmallStore(4)),
        scene("attack/agents-spoil-tags", Small(4000), Uniform, vec![ask(AMinute(300), 8.0).with(Steal(AgentMode::BadTag))]).on(Hosts(12)),
        scene("attack/after-poisoning", Small(8000), Uniform, vec![
            unscored(AMinute(120), 10.0).with(Corrupt(OfVictims(3), &[Mode::Stall])),
            wait(4.0),
            ask(AMinute(300), 8.0).with(EndCorruption),
        ]).on(Stores(0.25)),

        // A hidden fifth must be flagged, and never refused or verified.
        scene("fifth/dropped", Small(8000), Uneven, vec![ask(AMinute(300), 10.0).with(Corrupt(Owning(0.21), &[Mode::Drop]))]).expects(Suspect),
        scene("fifth/twice-dropped", Small(8000), Uneven, vec![ask(AMinute(300), 10.0).with(Corrupt(Owning(0.42), &[Mode::Drop]))]).expects(Suspect),
        scene("fifth/mixed-modes", Small(8000), Uneven, vec![ask(AMinute(300), 10.0).with(Corrupt(Owning(0.21), &[Mode::Drop, Mode::Stall, Mode::HideStores]))]).expects(Suspect),
        scene("fifth/hosts", Small(8000), Uneven, vec![ask(AMinute(300), 10.0).with(Corrupt(Share(1.0), &[Mode::HideFifth]))]).expects(Suspect),
        scene("fifth/like-overload", Small(4000), Lines, vec![
            unscored(AMinute(300), 10.0).with(LongerLines { ms: 400 }).with(Corrupt(Owning(0.21), &[Mode::Drop])),
            ask(AMinute(300), 15.0),
        ]).expects(Suspect),

        // Relays know the very hosts of an outbreak, and hide them: a few, 1% and 3% of the fleet.
        scene("outbreak/3-hidden", Small(2400), Uniform, hidden()).about(Hosts(3), 0).expects(VictimsHeardOrSuspect).fleets(6),
        scene("outbreak/3-hidden-uneven", Small(2400), Uneven, hidden()).about(Hosts(3), 0).expects(VictimsHeardOrSuspect).fleets(6),
        scene("outbreak/24-hidden", Small(2400), Uniform, hidden()).about(Hosts(24), 0).expects(VictimsHeardOrSuspect).fleets(4),
        scene("outbreak/72-hidden", Small(2400), Uniform, hidden()).about(Hosts(72), 0).expects(VictimsHeardOrSuspect).fleets(4),

        // The path with no relay is out of use. That must cost nothing, and hiding must not pass in silence.
        scene("direct/blocked", Small(4000), Uneven, vec![ask(AMinute(300), 10.0)]).firewalled(),
        scene("direct/flooded", Small(4000), Uneven, vec![ask(AMinute(300), 10.0).with(FloodDirectPath(0.99))]),
        scene("direct/blocked-3-hidden", Small(2400), Uniform, hidden()).firewalled().about(Hosts(3), 0).expects(VictimsHeardOrWarned).fleets(2),
        scene("direct/blocked-72-hidden", Small(2400), Uniform, hidden()).firewalled().about(Hosts(72), 0).expects(Suspect).fleets(2),
        scene("direct/flooded-3-hidden", Small(2400), Uniform, hidden_in_a_flood(0.99)).about(Hosts(3), 0).expects(VictimsHeardOrWarned).fleets(4),
        scene("direct/half-flooded-3-hidden", Small(2400), Uniform, hidden_in_a_flood(0.85)).about(Hosts(3), 0).expects(VictimsHeardOrWarned).fleets(6),
        scene("direct/flooded-72-hidden", Small(2400), Uniform, hidden_in_a_flood(0.99)).about(Hosts(72), 0).expects(VictimsHeardOrSuspect).fleets(2),
    ];

    // Relays own every path to an outbreak before anybody asks about it.
    for modes in every_mode.chunks(1) {
        let acts = vec![wait(8.0).with(Corrupt(OfVictims(3), modes)), ask(ONE_BY_ONE, 12.0)];
        let owned = Scene::new(&format!("outbreak/{}", modes[0]), Small(4000), Uniform, acts);
        scenes.push(owned.about(InSmallStore(12), 0).expects(VictimsHeardOrSuspect).fleets(2));
    }
    scenes
}

fn known_to_be_late(ms: u32) -> Vec<Act> {
    vec![Act::unscored(ONE_BY_ONE, 8.0).with(Late { ms }), Act::ask(ONE_BY_ONE, 16.0)]
}

/// Time for the leader to learn that the victims' store is on a satellite link.
fn far() -> Act {
    Act::unscored(Every { ms: 2500 }, 15.0).with(Line(Satellite))
}

fn far_and_out(seconds: f64) -> Vec<Act> {
    vec![far(), Act::ask(Once, seconds).with(Blackout), Act::wait(0.0).with(EndBlackout)]
}

fn one_route_and_out(seconds: f64) -> Vec<Act> {
    let question = Act::ask(Once, seconds).with(Kill(OfVictims(2))).with(Blackout);
    vec![question, Act::wait(0.0).with(EndBlackout)]
}

fn without_lan() -> Vec<Act> {
    vec![Act::wait(30.0).with(LeaveLan).with(Line(Cellular)), Act::ask(ONE_BY_ONE, 24.0)]
}

/// The question comes before the hosts can notice that their relays ignore them.
fn hidden() -> Vec<Act> {
    vec![Act::unscored(ONE_BY_ONE, 12.0).with(LeaveLan), Act::ask(Once, 0.0).with(Hide)]
}

fn hidden_in_a_flood(share: f64) -> Vec<Act> {
    let mut acts = hidden();
    acts[1].faults.push(FloodDirectPath(share));
    acts
}

/// The leader is lost for so many seconds. The rows are of the questions of the last 3 s, and of later ones.
fn leader_lost(how: Fault, seconds: f64) -> Vec<Act> {
    vec![
        Act::ask(Every { ms: 600 }, 3.0).row("before"),
        Act::ask(Every { ms: 600 }, seconds).with(how).row("after"),
        Act::wait(0.0).with(Thaw),
    ]
}

/// Four times, whoever sweeps has these faults for 2 s, and then 3 s pass.
fn in_sites(round_trip_ms: u32, faults: &[Fault], end: Fault) -> Vec<Act> {
    let spell = [
        Act { faults: faults.to_vec(), ..Act::ask(AMinute(300), 2.0) },
        Act::ask(AMinute(300), 3.0).with(end),
    ];
    let first = [Act::wait(5.0).with(Sites { round_trip_ms }), Act::ask(AMinute(300), 3.0)];
    first.into_iter().chain(spell.into_iter().cycle().take(8)).collect()
}

/// After `first`, whoever leads is frozen for 1.2 s in every 4.
fn each_leader_freezes(first: Act) -> Vec<Act> {
    let spell = [
        Act::ask(Every { ms: 600 }, 1.2).with(FreezeLeader),
        Act::ask(Every { ms: 600 }, 2.8).with(Thaw),
    ];
    [first].into_iter().chain(spell.into_iter().cycle().take(8)).collect()
}
