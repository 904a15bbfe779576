//! What a scene is made of. `scenes.rs` has the table, and `stage.rs` plays one.

use crate::{
    Class,
    hostile::{AgentMode, Mode},
};

#[derive(Clone)]
pub struct Scene {
    pub name: String,
    pub size: Size,
    pub links: Links,
    /// False if a firewall has always blocked the path with no relay.
    pub has_direct_path: bool,
    /// `None` gives the fleet as many as the running lab needs at its size.
    pub cores: Option<f64>,
    /// How many fleets it plays for each of `--seeds`. A scene that can be played only once in a
    /// fleet, such as a host being late for the first time, needs many.
    pub fleets: u64,
    pub victims: Victims,
    pub questions: Questions,
    pub expects: Expects,
    /// The fields of each request besides `where`, as JSON. The core ignores those that it lacks.
    pub options: &'static str,
    /// They follow a warm-up, in which the leader gets to know the healthy fleet.
    pub acts: Vec<Act>,
}

#[derive(Clone, Copy)]
pub enum Size {
    /// `--agents`. As many hosts die each second as in the full Larkspur.
    Large,
    /// This many hosts, none of which dies.
    Small(usize),
}

#[derive(Clone, Copy)]
pub enum Links {
    Uniform,
    /// Uniform, but all loss comes in bursts of 200 ms.
    Bursts,
    /// Only the delays and rates of the uneven profile, with no satellites and no slow hosts.
    Lines,
    Uneven,
}

/// The hosts that a scene's faults fall on, and their stores.
#[derive(Clone, Copy)]
pub enum Victims {
    Nobody,
    /// So many hosts, drawn from the whole fleet.
    Hosts(usize),
    /// So many hosts of one store, which is small enough to be hidden within the tolerance.
    InSmallStore(usize),
    /// Whole stores, with at most this share of the hosts.
    Stores(f64),
    /// One more store, with so many hosts.
    AddedStore(usize),
}

#[derive(Clone, Copy)]
pub enum Questions {
    /// Counts as Larkspur's analysts get them: a sixth up to five, and half of them large.
    Mixed,
    /// So many hosts match, and in acts that are scored the victims too. So the querier has not
    /// seen them match before.
    VictimsAnd(usize),
}

/// The reply that a user should get. Any other is a miss.
#[derive(Clone, Copy, PartialEq)]
pub enum Expects {
    Verified,
    /// Verified, with every running victim heard.
    VictimsHeard,
    /// The same, or else `suspect`.
    VictimsHeardOrSuspect,
    /// The same, or else the answer says that the path with no relay was down.
    VictimsHeardOrWarned,
    Suspect,
}

/// A stretch of time, which begins with its faults.
#[derive(Clone)]
pub struct Act {
    pub faults: Vec<Fault>,
    pub pace: Pace,
    pub ms: u64,
    /// What the name of its row adds to the scene's. `None` if its questions are not scored, unless
    /// their answers are wrong.
    pub row: Option<&'static str>,
}

#[derive(Clone, Copy)]
pub enum Pace {
    Silence,
    /// One question, at the start.
    Once,
    /// At random times, whether or not the earlier ones have been answered.
    AMinute(u64),
    /// At even times, from the start.
    Every {
        ms: u64,
    },
    /// So many in one instant, every ten seconds.
    Gusts(usize),
}

/// Each lasts until a later one ends it.
#[derive(Clone, Copy)]
pub enum Fault {
    /// The victims hold all that they send.
    Late {
        ms: u32,
    },
    /// The victims' stores get this class of line.
    Line(Class),
    /// Every store's line gets longer, each way.
    LongerLines {
        ms: u32,
    },
    /// The victims' stores lose every datagram, and are still expected in answers.
    Blackout,
    EndBlackout,
    /// The victims leave their LANs, so that each replies for itself.
    LeaveLan,
    /// The relays drop all that the victims send, and nothing else.
    Hide,
    /// The victims go down without notice.
    Crash,
    /// The victims give notice, and stop.
    SwitchOff,
    /// The victims start again, and are expected in answers at once.
    Start,
    Steal(AgentMode),
    /// The hosts of the victims' stores move to a machine with so many cores.
    OwnMachine {
        cores: f64,
    },
    /// Other programs take the fleet's machine.
    Stall {
        ms: u64,
    },
    Kill(Relays),
    /// The modes are dealt out to the relays in turn.
    Corrupt(Relays, &'static [Mode]),
    EndCorruption,
    /// The queriers move to three sites.
    Sites {
        round_trip_ms: u32,
    },
    /// The querier that sweeps reaches the fleet, and no other querier.
    CutLeader,
    /// Its site reaches nothing else.
    CutSite,
    EndCuts,
    /// Its site loses this share of all packets.
    LossySite(f64),
    /// It loses this further share of the fleet's datagrams, and no other querier does.
    SpoilLeadersLink(f64),
    /// It is told to stop. The one that was last told so is back.
    StopLeader,
    KillLeader,
    FreezeLeader,
    /// Ends the freeze of every querier. None leads again for that.
    Thaw,
    /// This share of what hosts send over the path with no relay is lost.
    FloodDirectPath(f64),
}

#[derive(Clone, Copy)]
pub enum Relays {
    /// This share of all, in any layer.
    Share(f64),
    /// As many as own every path to this share of the hosts, or a store more.
    Owning(f64),
    /// The first so many of the three relays of each victim's store, starting with its primary.
    OfVictims(usize),
}

impl Size {
    pub fn hosts(self, when_large: usize) -> usize {
        match self {
            Self::Large => when_large,
            Self::Small(hosts) => hosts,
        }
    }
}

impl Scene {
    pub fn new(name: &str, size: Size, links: Links, acts: Vec<Act>) -> Self {
        Self {
            name: name.into(),
            size,
            links,
            has_direct_path: true,
            cores: None,
            fleets: 1,
            victims: Victims::Nobody,
            questions: Questions::Mixed,
            expects: Expects::Verified,
            options: "{}",
            acts,
        }
    }

    pub fn on(self, victims: Victims) -> Self {
        Self { victims, ..self }
    }

    /// Every question is about the victims and so many others, and must hear the victims.
    pub fn about(self, victims: Victims, others: usize) -> Self {
        let (questions, expects) = (Questions::VictimsAnd(others), Expects::VictimsHeard);
        Self { victims, questions, expects, ..self }
    }

    pub fn expects(self, expects: Expects) -> Self {
        Self { expects, ..self }
    }

    pub fn firewalled(self) -> Self {
        Self { has_direct_path: false, ..self }
    }

    pub fn fleets(self, fleets: u64) -> Self {
        Self { fleets, ..self }
    }

    pub fn cores(self, cores: f64) -> Self {
        Self { cores: Some(cores), ..self }
    }

    pub fn options(self, options: &'static str) -> Self {
        Self { options, ..self }
    }

    pub fn row_names(&self) -> impl Iterator<Item = String> {
        self.rows().into_iter().map(|row| self.row_name(row))
    }

    /// Acts that follow each other may share a row.
    pub fn rows(&self) -> Vec<&'static str> {
        let mut rows = Vec::from_iter(self.acts.iter().filter_map(|act| act.row));
        rows.dedup();
        rows
    }

    pub fn row_name(&self, row: &str) -> String {
        if row.is_empty() { self.name.clone() } else { format!("{}/{row}", self.name) }
    }
}

impl Act {
    pub fn ask(pace: Pace, seconds: f64) -> Self {
        Self { faults: Vec::new(), pace, ms: (seconds * 1000.0) as u64, row: Some("") }
    }

    pub fn unscored(pace: Pace, seconds: f64) -> Self {
        Self { row: None, ..Self::ask(pace, seconds) }
    }

    pub fn wait(seconds: f64) -> Self {
        Self::unscored(Pace::Silence, seconds)
    }

    pub fn with(mut self, fault: Fault) -> Self {
        self.faults.push(fault);
        self
    }

    pub fn row(self, row: &'static str) -> Self {
        Self { row: Some(row), ..self }
    }
}
