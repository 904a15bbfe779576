//! The bytes that a stack takes for each host, if elements are sent as text, and as short hashes.
//!
//!     cargo run --release -p tallyproof-hunts --example value_bytes -- 20000

#[path = "../tests/fleet/world.rs"]
mod world;

use std::time::Duration;

use miniz_oxide::deflate::compress_to_vec_zlib;
use rand::{RngExt, SeedableRng, rngs::SmallRng};
use serde_json::json;
use tallyproof_hunts::Spell;

const NAMES: usize = 5000;
const NAMES_PER_HOST: usize = 150;

fn main() {
    let hosts: usize =
        std::env::args().nth(1).map_or(20_000, |it| it.parse().expect("a number of hosts"));
    for (design, spell) in [("text", Spell::All), ("hashes", Spell::Only(Vec::new()))] {
        let mut rng = SmallRng::seed_from_u64(1);
        let name = |_| (0..rng.random_range(4..=20)).map(|_| rng.random_range('a'..='z')).collect();
        let names: Vec<String> = (0..NAMES).map(name).collect();
        let facts = |_| {
            let mut own = Vec::new();
            while own.len() < NAMES_PER_HOST {
                let name = &names[(NAMES as f64 + 1.0).powf(rng.random()) as usize - 1];
                own.extend((!own.contains(&name)).then_some(name));
            }
            json!({ "names": own })
        };
        let mut world = world::World::new((0..hosts).map(facts), 1);
        world.hunts.spell = spell;
        world.start("true", Some("names"));
        let began = std::time::Instant::now();
        world.run(Duration::from_secs(600));
        let (cpu, [down, up]) = (began.elapsed() / hosts as u32, world.bytes.map(|it| it / hosts));
        let disk =
            world.batches[0].iter().map(|it| compress_to_vec_zlib(it, 3).len()).sum::<usize>()
                / hosts;
        let took = world.now - <_>::default();
        println!(
            "{design}: {down} down, {up} up, {disk} on disk, {cpu:.0?} at both ends, all in {took:.1?}"
        );
    }
}
