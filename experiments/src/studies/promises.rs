//! The sealed sketch against each figure that the first release promised, for counts from none to all.

use crate::{
    attack::{Attack, Owned},
    outcomes::Outcomes,
    sketches::{Design, Outcome},
    table::{heading, percent, row},
    trial::{Bench, Case},
};

const ATTACKS: [(&str, Attack); 5] = [
    ("a fifth of the fleet (99)", Attack::Subtree(0.2)),
    ("an eighth: 50,000 of 400,000 (95)", Attack::Subtree(0.125)),
    ("the top fifth of the ranks (95)", Attack::TopRanks(0.2)),
    ("the lowest fifth of the ranks (95)", Attack::LowRanks(0.2)),
    ("a fifth, graded by rank (95)", Attack::Graded(0.2)),
];

pub fn run(bench: &Bench) {
    let all = bench.agents;
    let counts = [0, 1, 40, 100, 150, 400, 1_000, 4_000, all / 10, all / 2, all / 10 * 9, all];
    honest(bench, &counts);
    hiding(bench, &counts);
    hide_matches(bench);
}

fn honest(bench: &Bench, counts: &[u32]) {
    let offline = [0.0, 0.02];
    let cases =
        offline.map(|offline| counts.iter().map(move |&n| Case { offline, ..Case::honest(n) }));
    let results = sealed(bench, cases.into_iter().flatten());
    for (offline, outcomes) in offline.iter().zip(results.chunks(counts.len())) {
        let title = format!("Sealed, honest relays, {}% offline (%)", 100.0 * offline);
        heading(&title, "True count", counts);
        let line = |name, which: fn(&Outcome) -> bool| {
            row(name, outcomes.iter().map(|outcomes| percent(outcomes.share(which))));
        };
        line("within 15% (97)", |it| it.error() <= 0.15);
        line("interval holds the truth (95)", |it| {
            (it.interval[0]..=it.interval[1]).contains(&it.truth)
        });
        line("names every match heard (95, to 100)", |it| it.exact);
        line("falsely suspect (at most 1)", |it| it.suspect);
        row("most witnesses (600)", outcomes.iter().map(Outcomes::most_witnesses));
    }
}

fn hiding(bench: &Bench, counts: &[u32]) {
    let cases =
        ATTACKS.map(|(_, attack)| counts.iter().map(move |&n| Case { attack, ..Case::honest(n) }));
    let results = sealed(bench, cases.into_iter().flatten());
    heading("Sealed, flagged suspect (%)", "Hidden, by true count", counts);
    for ((name, _), outcomes) in ATTACKS.iter().zip(results.chunks(counts.len())) {
        row(name, outcomes.iter().map(|outcomes| percent(outcomes.flagged())));
    }
}

/// The relays may start dropping at any rank, so each figure is that of their best choice.
fn hide_matches(bench: &Bench) {
    const STARTS: usize = 20;
    let counts = [40, 400, 4_000];
    let halves = [
        ("any half (95)", Owned::AnyHalf),
        ("the half with every match", Owned::HalfWithAllMatches),
    ];
    let cases =
        halves.iter().flat_map(|&(_, owned)| counts.map(|n| (owned, n))).flat_map(|(owned, n)| {
            let attack =
                move |start| Attack::HideMatches { owned, from: start as f64 / STARTS as f64 };
            (0..STARTS).map(move |start| Case { attack: attack(start), ..Case::honest(n) })
        });
    let results = sealed(bench, cases);
    heading("Sealed, hide-matches: flagged or within 25% (%)", "Relays own, by true count", counts);
    for ((name, _), outcomes) in halves.iter().zip(results.chunks(counts.len() * STARTS)) {
        let worst = |starts: &[Outcomes]| starts.iter().map(Outcomes::safe).fold(1.0, f64::min);
        row(name, outcomes.chunks(STARTS).map(|starts| percent(worst(starts))));
    }
}

fn sealed(bench: &Bench, cases: impl Iterator<Item = Case>) -> Vec<Outcomes> {
    bench.measure(&cases.map(|case| (Design::Sealed, case)).collect::<Vec<_>>())
}
