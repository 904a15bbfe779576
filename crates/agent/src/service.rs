//! The agent service: answers signed questions from facts that are gathered in the background.

use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use tallyproof_api::clones::Sign;
use tallyproof_api::identity::Identity;
use tallyproof_daemon::saver::Saver;
use tallyproof_daemon::stop::Stop;
use tallyproof_files as files;
use tallyproof_net::{Driver, UdpLink, Waker};
use tallyproof_protocol::{Agent, Silent, SweepCache};
use tallyproof_question::Host;
use tallyproof_registry::SecretKey;

use crate::backlog::Backlog;
use crate::config::AgentConfig;
use crate::content::ContentKeeper;
use crate::findings::FindingsReporter;
use crate::guard::{Gate, Guarded};
use crate::hunts::{HuntAnswerer, Hunted};
use crate::lan::LanLink;
use crate::lineage::Lineage;
use crate::machine::{Cards, Machine};
use crate::notices::{Notices, lock};
use crate::standing_by::{Found, enrolled_at, has_other_key, stand_by};
use crate::store_config::StoreConfigUpdater;
use crate::tunnels::HostLink;
use crate::why::WhyReporter;
use crate::window::{LONGEST_WRITE, WindowFile};
use crate::{first_boot, identity};

/// It does not wake up for this, so an idle agent looks with each keepalive.
const LOOK_AT_CARDS_EVERY: Duration = Duration::from_secs(10);

/// Why an agent is no longer answering.
enum Ended {
    Stopped,
    /// It must start afresh, with this identity.
    Changed(Box<Identity>),
    IsClone(Box<Found>),
}

/// Answers until SIGTERM or SIGINT, and then gives notice that it is switching off.
pub fn run(config: &Path) -> Result<()> {
    first_boot::await_enrolment(config);
    run_until(AgentConfig::load(config)?, Stop::on_signal)
}

/// Like [`run`], for an enrolled agent whose caller has its own way to stop it.
pub fn run_until(config: AgentConfig, stop: impl FnOnce(&Waker) -> io::Result<Stop>) -> Result<()> {
    let mut was_enrolled_at = enrolled_at(&config);
    let mut key = files::read_key(&config.key_file)?;
    let mut identity = identity::load(&config, &key)?;
    let mut link = UdpLink::bind(config.listen_udp)
        .with_context(|| format!("cannot listen on UDP {}", config.listen_udp))?;
    link.set_offload(config.udp_offload);
    let stop = stop(&link.waker())?;
    let waker = link.waker();
    let mut driver = Driver::new(HostLink::new(LanLink::new(link, &config), waker.clone()));
    let saver = Saver::default();
    let lineage =
        Arc::new(Mutex::new(Lineage::load(&config.data_dir, key.public(), saver.clone())));
    let mut run_all = || {
        while !stop.requested() {
            let own = (identity.clone(), &lineage);
            match answer_as(own, &config, &key, &mut driver, (&waker, &stop), &saver)? {
                Ended::Stopped => {}
                Ended::Changed(next) => identity = *next,
                Ended::IsClone(found) => {
                    driver.link().reset();
                    let own = (&identity, was_enrolled_at);
                    let next = stand_by(*found, own, &config, &mut driver, (&waker, &stop))?;
                    if let Some(mut next) = next {
                        next.follow(&identity);
                        identity = next;
                    } else if !stop.requested() {
                        was_enrolled_at = enrolled_at(&config);
                        key = files::read_key(&config.key_file)?;
                        identity = identity::load(&config, &key)?;
                    }
                }
            }
        }
        Ok(())
    };
    let outcome = run_all();
    lock(&lineage).finish();
    outcome
}

/// One run of the agent.
fn answer_as(
    (identity, lineage): (Identity, &Arc<Mutex<Lineage>>),
    config: &AgentConfig,
    key: &SecretKey,
    driver: &mut Driver<HostLink>,
    (waker, stop): (&Waker, &Stop),
    saver: &Saver,
) -> Result<Ended> {
    let mut updater =
        StoreConfigUpdater::new(config, key, identity.clone(), waker.clone(), saver.clone());
    let former_links = identity.former_links();
    let Identity { host, store, region, credentials, .. } = identity;
    let mut machine = Machine::read(&config.facts.root);
    let notices = Notices::new(config, key, &credentials, (&machine, lineage), waker.clone());
    let (no_facts, now) = (Host::new(&host, &store, &region, <_>::default()).into(), driver.now());
    let cache = SweepCache::default();
    let mut agent =
        Agent::new(key.clone(), credentials.clone(), no_facts, cache, rand::random(), now);
    agent.begin_run(now, notices.run());
    agent.set_former_links(former_links);
    agent.allow_tunnels();
    let caller = updater.caller().clone();
    let is_clone = |sign, agent| {
        Ok(Ended::IsClone(Found { sign, agent, caller, notices: notices.clone() }.into()))
    };
    if machine.is_foreign_to(key.public(), config) {
        return is_clone(Sign::OtherHardware, agent);
    }
    let hardware_before = machine.keep(key.public(), config, saver);

    config.facts.check()?;
    let mut content = ContentKeeper::new(config, &mut agent, waker.clone(), saver.clone());
    let data_dir = Some(config.data_dir.clone());
    let facts = tallyproof_facts::Config { data_dir, ..config.facts.clone() };
    let watcher =
        tallyproof_facts::watch(&facts, Some(content.scans())).context("cannot gather facts")?;
    let mut findings = FindingsReporter::new(waker.clone());
    let mut why = WhyReporter::new(waker.clone());
    let mut hunts = HuntAnswerer::new(key.clone(), waker.clone());
    let record = tallyproof_facts::record(&facts, watcher.libraries());
    let as_host = |all| Host::from_facts(&host, &store, &region, all).with_record(record.clone());
    let new_facts = || watcher.changed().map(as_host).map(Arc::new);
    let refresh = |agent: &mut Agent| {
        if let Some(host) = new_facts() {
            agent.set_host(host);
        }
    };

    let on_synced = waker.clone();
    let longest =
        config.longest_write_ms.map_or(LONGEST_WRITE, |it| Duration::from_millis(it.into()));
    let window = WindowFile::open(&config.data_dir, longest, move || on_synced.wake())
        .context("cannot start a thread")?;
    agent.restore_replay_window(driver.now(), window.saved());
    notices.switch_on(&machine, hardware_before);
    while let Some(until) = notices.silent_until().filter(|_| !stop.requested()) {
        driver
            .run_once_until(&mut Silent(&mut agent), Some(until))
            .context("the agent's socket failed")?;
        notices.follow(driver.now(), &mut agent);
    }
    if notices.is_refused() {
        return is_clone(Sign::HeardElsewhere, agent);
    }
    tracing::info!(host, store, "answering");

    agent.set_host(new_facts().expect("the first call always gives facts"));
    agent.end_silence(driver.now());
    let (mut gate, mut backlog) = (Gate::new(window), Backlog::default());
    driver.link().reset();
    let mut looked_at = driver.now();
    while !stop.requested() {
        if notices.is_refused() {
            return is_clone(Sign::HeardElsewhere, agent);
        }
        let now = driver.now();
        if now - looked_at >= LOOK_AT_CARDS_EVERY {
            looked_at = now;
            match machine.look_at_cards(&config.facts.root) {
                Cards::Known => {}
                Cards::Gained => {
                    machine.save(key.public(), config, saver);
                    notices.note_cards(&machine);
                }
                Cards::OfAnotherMachine => {
                    // As a run of its own, since its original still has this one.
                    lock(lineage).disown();
                    agent.begin_run(now, lock(lineage).begin_run(key.public()));
                    return is_clone(Sign::OtherHardware, agent);
                }
            }
        }
        notices.follow(now, &mut agent);
        updater.save_if_retired(agent.retire_keys(now));
        driver.link().udp.update(&mut agent, updater.credentials(), now);
        driver.link().update_tunnels(now, &mut agent, updater.fleet());
        let download_at = content.due(now, &agent);
        let node = Guarded { agent: &mut agent, refresh, gate: &mut gate, backlog: &mut backlog };
        let due = [Some(updater.due()), download_at, findings.due(), why.due(), hunts.due(now)]
            .into_iter()
            .flatten()
            .min();
        driver
            .run_once_until(&mut Hunted(node, &mut hunts), due)
            .context("the agent's socket failed")?;
        refresh(&mut agent);
        driver.act(|now, out| hunts.update(now, (&agent, &watcher), updater.caller(), out));
        content.update(driver.now(), &mut agent, updater.caller());
        findings.update(&agent, &watcher, updater.caller());
        why.update(&agent, &watcher, updater.caller());
        if let Some(next) = updater.update(&mut agent, &notices) {
            return Ok(Ended::Changed(next.into()));
        }
    }
    if has_other_key(config, key) {
        notices.note_other_key();
    }
    match notices.switch_off(&agent, driver) {
        Ok(()) => tracing::info!("gave notice of switching off"),
        Err(error) => tracing::warn!("cannot give notice, so this host will be unheard: {error:#}"),
    }
    Ok(Ended::Stopped)
}
