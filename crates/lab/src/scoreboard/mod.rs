//! `score`: plays a fixed set of scenes in the simulator over fresh seeds, and prints rates.
//!
//! Timing cannot be judged by one seed, since any change draws the losses afresh.

mod board;
mod cast;
mod compare;
mod downtime;
mod scene;
mod scenes;
mod stage;
mod tally;

use std::{
    cmp::Reverse,
    num::NonZero,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
    process::ExitCode,
    sync::Mutex,
    thread,
    time::Instant,
};

use anyhow::{Result, ensure};
use clap::value_parser;

use self::{
    board::Board,
    scene::{Pace, Scene},
    tally::Tally,
};
use crate::Seed;

#[derive(clap::Args)]
pub struct Settings {
    /// Play only these scenes. A word that is no whole name, such as `late/`, picks all that contain it
    #[arg(value_name = "SCENE")]
    scenes: Vec<String>,
    /// How many times to play each scene. Small scenes play several fleets each time
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u64).range(1..=10_000))]
    seeds: u64,
    /// The first fleet's seed. The others follow it [default: a fresh one]
    #[arg(long, value_name = "S")]
    seed: Option<u32>,
    /// The size of the fleet in the scenes under `fleet/`. Each thread needs 15 kB for each agent
    #[arg(long, value_name = "N", default_value_t = 40_000, value_parser = value_parser!(u32).range(500..=4_000_000))]
    agents: u32,
    /// How many fleets to play at once [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Save the score in this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Compare with this saved score, and exit with 1 if some scene is worse beyond chance
    #[arg(long, value_name = "FILE")]
    compare: Option<PathBuf>,
    /// Play nothing, and take the score from these files, pooled
    #[arg(long, value_name = "FILE,...", value_delimiter = ',', conflicts_with_all = ["seeds", "seed", "agents", "replay"])]
    from: Vec<PathBuf>,
    /// Play only the fleet with this seed, and print every reply
    #[arg(long, value_name = "S", conflicts_with_all = ["seeds", "seed"])]
    replay: Option<u64>,
    /// Print the scenes' names, and stop
    #[arg(long)]
    list: bool,
}

pub fn run(settings: &Settings) -> Result<ExitCode> {
    tallyproof_daemon::logging::init(false);
    let scenes = settings.choose_scenes()?;
    if settings.list {
        scenes.iter().for_each(|scene| println!("{}", scene.name));
        return Ok(ExitCode::SUCCESS);
    }
    let saved = settings.compare.as_deref().map(Board::read).transpose()?;
    let board =
        if settings.from.is_empty() { settings.play(&scenes)? } else { settings.pool(&scenes)? };
    print!("{board}");
    let comparison = saved.map(|saved| board.compare_with(&saved));
    comparison.iter().for_each(|it| print!("{it}"));
    settings.json.iter().try_for_each(|path| board.write(path))?;
    let is_good = board.is_right() && !comparison.is_some_and(|it| it.is_worse());
    Ok(if is_good { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

impl Settings {
    fn choose_scenes(&self) -> Result<Vec<Scene>> {
        let mut all = scenes::all();
        for word in &self.scenes {
            let is_known = all.iter().any(|it| it.name.contains(word));
            ensure!(is_known, "no scene's name contains `{word}`. `score --list` prints them");
        }
        let names = Vec::from_iter(all.iter().map(|it| it.name.clone()));
        let picks = |word: &String, name: &String| {
            if names.contains(word) { name == word } else { name.contains(word) }
        };
        all.retain(|it| {
            self.scenes.is_empty() || self.scenes.iter().any(|word| picks(word, &it.name))
        });
        Ok(all)
    }

    fn play(&self, scenes: &[Scene]) -> Result<Board> {
        let (agents, began) = (self.agents as usize, Instant::now());
        let first = self.seed.map_or_else(|| Seed::fresh().0, u64::from);
        let seeds = |scene: &Scene| match self.replay {
            Some(seed) => seed..seed + 1,
            None => first..first + self.seeds * scene.fleets,
        };
        let mut plays: Vec<_> = (scenes.iter().enumerate())
            .flat_map(|(at, scene)| seeds(scene).map(move |seed| (at, seed)))
            .collect();
        // The longest go first, so that no core is left with one at the end.
        plays.sort_by_key(|&(at, _)| Reverse(weight(&scenes[at], agents)));
        let threads = self.threads.map_or_else(thread::available_parallelism, Ok)?.get();
        eprintln!("Playing {} fleets from seed {}, on {threads} threads", plays.len(), plays[0].1);

        let (waiting, played) = (Mutex::new(plays.into_iter()), Mutex::new(Vec::new()));
        let next = || waiting.lock().expect("no thread has panicked").next();
        let work = || {
            while let Some((at, seed)) = next() {
                let rows = play_one(&scenes[at], agents, Seed(seed), self.replay.is_some());
                played.lock().expect("no thread has panicked").push(((at, seed), rows));
            }
        };
        thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        eprintln!("That took {:.0?}", began.elapsed());

        let mut played = played.into_inner().expect("no thread has panicked");
        played.sort_by_key(|(play, _)| *play);
        let mut board = Board { rows: Vec::new() };
        played.into_iter().flat_map(|(_, rows)| rows).for_each(|(row, it)| board.add(row, it));
        Ok(board)
    }

    fn pool(&self, scenes: &[Scene]) -> Result<Board> {
        let chosen = Vec::from_iter(scenes.iter().flat_map(Scene::row_names));
        let mut board = Board { rows: Vec::new() };
        for path in &self.from {
            for (row, tallies) in
                Board::read(path)?.rows.into_iter().filter(|it| chosen.contains(&it.0))
            {
                for tally in tallies {
                    board.check_fits(&row, &tally)?;
                    board.add(row.clone(), tally);
                }
            }
        }
        board.rows.sort_by_key(|(row, _)| chosen.iter().position(|it| it == row));
        Ok(board)
    }
}

/// A panic in any node is a wrong answer, unless the build aborts on it.
fn play_one(scene: &Scene, agents: usize, seed: Seed, verbose: bool) -> Vec<(String, Tally)> {
    panic::catch_unwind(AssertUnwindSafe(|| stage::play(scene, agents, seed, verbose)))
        .unwrap_or_else(|_| {
            let mut tally = Tally {
                seed: seed.0,
                hosts: agents,
                wrong: vec!["a node panicked".into()],
                ..Tally::default()
            };
            tally.note("no reply", 0, false);
            scene.row_names().take(1).map(|row| (row, tally.clone())).collect()
        })
}

/// Roughly in proportion to the time that one fleet takes to play.
fn weight(scene: &Scene, agents: usize) -> u64 {
    let hosts = scene.size.hosts(agents);
    let busy = scene.acts.iter().map(|act| match act.pace {
        Pace::AMinute(rate) => act.ms * rate.min(600) / 200,
        Pace::Gusts(_) => act.ms * 2,
        Pace::Silence | Pace::Once | Pace::Every { .. } => act.ms / 4,
    });
    (hosts as u64 + 10_000) * (busy.sum::<u64>() + 12_000)
}

#[cfg(test)]
mod tests {
    use super::{
        scene::{Act, Expects, Fault, Links, Size, Victims},
        tally::Row,
        *,
    };

    /// Two questions about a host that is so late, in a tiny fleet.
    fn play_late(ms: u32, expects: Expects) -> Vec<Tally> {
        let acts = vec![Act::ask(Pace::Every { ms: 4000 }, 8.0).with(Fault::Late { ms })];
        let scene = Scene::new("late", Size::Small(300), Links::Uniform, acts);
        let scene = scene.about(Victims::Hosts(1), 2).expects(expects);
        (0..2).map(|seed| play_one(&scene, 0, Seed(seed), false).remove(0).1).collect()
    }

    #[test]
    fn a_host_that_is_left_out_shows_in_the_score_and_in_its_comparison() {
        let [prompt, late] = [10, 60_000].map(|ms| play_late(ms, Expects::VictimsHeard));
        let figures =
            |row: Row<'_>| [row.asked(), row.hits(), row.wrong(), row.hearing().hosts.unheard];
        assert_eq!([figures(Row(&prompt)), figures(Row(&late))], [[4, 4, 0, 0], [4, 0, 0, 4]]);
        assert_eq!(Row(&play_late(10, Expects::Suspect)).hits(), 0);

        let file = tempfile::NamedTempFile::new().unwrap();
        let [prompt, late] = [prompt, late].map(|it| Board { rows: vec![("late".into(), it)] });
        prompt.write(file.path()).unwrap();
        let saved = Board::read(file.path()).unwrap();
        assert_eq!(saved.to_string(), prompt.to_string());
        assert!(late.compare_with(&saved).is_worse() && !prompt.compare_with(&saved).is_worse());
    }

    #[test]
    fn a_host_that_reaches_only_the_late_record_is_unheard_and_does_not_delay_progress() {
        let tallies = play_late(6000, Expects::Verified);
        let row = Row(&tallies);
        assert_eq!(
            (row.hearing().hosts.unheard, tallies.iter().map(|it| it.heard_late).sum()),
            (4, 4_u64)
        );
        assert!((0.08..0.6).contains(&row.progress_s().unwrap()), "{:?}", row.progress_s());
    }

    #[test]
    fn questions_outlive_a_leader_that_crashes_or_freezes_while_it_collects() {
        for fault in [Fault::KillLeader, Fault::FreezeLeader] {
            let ask = |seconds| Act::ask(Pace::Every { ms: 200 }, seconds);
            let acts = vec![ask(0.5), ask(2.0).with(fault), ask(1.0).with(Fault::Thaw)];
            let scene = Scene::new("leader", Size::Small(300), Links::Uniform, acts);
            let tallies = [play_one(&scene, 0, Seed(1), false).remove(0).1];
            assert_eq!([Row(&tallies).hits(), Row(&tallies).wrong()], [18, 0]);
        }
    }

    #[test]
    fn a_tiny_run_has_no_wrong_answer_and_replays_exactly() {
        let names = ["fleet/uneven-50", "store/far-cold-leader", "outbreak/forge"];
        for scene in scenes::all().into_iter().filter(|it| names.contains(&&*it.name)) {
            let size = if let Size::Large = scene.size { Size::Large } else { Size::Small(600) };
            let scene = Scene { size, ..scene };
            let [first, second] = [(); 2].map(|()| Board {
                rows: play_one(&scene, 600, Seed(1), false)
                    .into_iter()
                    .map(|(row, it)| (row, vec![it]))
                    .collect(),
            });
            assert!(first.is_right(), "{first}");
            assert_eq!(first.to_string(), second.to_string());
            let Tally { uplink_bytes, datagrams, cpu_ms, .. } = first.rows[0].1[0];
            assert!(uplink_bytes > 0 && datagrams > 0 && cpu_ms > 0, "{first}");
        }
    }
}
