//! Runs every target on its seeds, on the inputs that once broke it, and on random edits of both.

use std::{fs, panic, path::Path};

use arbitrary::Unstructured;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tallyproof_fuzz::{Edit, TARGETS};

#[test]
fn no_target_fails_on_a_short_run() {
    for target in TARGETS {
        let mut sound = (target.seeds)();
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("regressions").join(target.name);
        let files = fs::read_dir(dir).into_iter().flatten();
        sound.extend(files.map(|file| fs::read(file.unwrap().path()).unwrap()));
        sound.sort_unstable();

        let mut rng = StdRng::seed_from_u64(1);
        let edited = |_| {
            let mut input = sound.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..4) {
                let noise: [u8; 16] = rng.random();
                Unstructured::new(&noise).arbitrary::<Edit>().unwrap().apply(&mut input);
            }
            input
        };
        let runs_a_fleet = ["agent", "relay", "querier"].contains(&target.name);
        for input in (0..if runs_a_fleet { 100 } else { 1000 }).map(edited).chain(sound.clone()) {
            let outcome = panic::catch_unwind(|| (target.run)(&input));
            assert!(outcome.is_ok(), "{} fails on b\"{}\"", target.name, input.escape_ascii());
        }
    }
}
