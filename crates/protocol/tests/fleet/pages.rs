//! Sweeps whose questions do not fit a datagram, and come in pages.

use std::time::Duration;

use tallyproof_protocol::wire::{
    Down, Form, FromAgent, Hashes, Kind, LinkKey, More, Page, SignedSweep, Stamp, Text, ToAgent,
};
use tallyproof_question::Host;
use tallyproof_registry::AgentId;
use tallyproof_sketch::{Answer, Ciphertext, Doubt, Receipt, ReceiptKey, Status};

use crate::{
    batching::ask_together,
    interception::Sent,
    world::{BROADCAST, World, assert_exactly, key, port},
};

/// Question `n` has `n` matches. The first twenty have ten hashes each.
pub fn volley() -> Vec<String> {
    let hashes = |n: u8| (0..10).map(move |at| format!("'{}'", blake3::hash(&[n, at])));
    let long =
        (0..20).map(|n| format!("n < {n} || host in [{}]", Vec::from_iter(hashes(n)).join(",")));
    long.chain((20..32).map(|n| format!("n < {n}"))).collect()
}

/// Two of every three hosts are on their store's LAN. A first sweep has shown that all read pages.
fn world(hosts: usize, stores: usize, seed: u64) -> World {
    let mut world = World::with_stores(hosts, stores, 12, 3, seed);
    (0..hosts)
        .filter(|n| !(n / stores).is_multiple_of(3))
        .for_each(|n| world.plug(n, (n % stores) as u32));
    world.wait(2);
    (0..3).for_each(|_| assert_exactly(&world.ask("n < 0"), 0));
    world.wait(2);
    world
}

/// Asks questions of which the `n`th has `n` matches, and returns their one sweep.
#[track_caller]
fn ask_in_one_sweep(world: &mut World, questions: &[String]) -> (SignedSweep, Vec<Answer>) {
    let known = world.sweeps.len();
    let answers = ask_together(world, questions);
    for (n, answer) in (0..).zip(&answers) {
        assert_exactly(answer, n);
        assert_eq!((answer.unheard_count, &answer.named_relays[..]), (0, &[][..]));
    }
    let [sweep] = &world.sweeps[known..] else { panic!("{} sweeps", world.sweeps.len() - known) };
    assert_eq!(sweep.sweep.form(), Form::Paged);
    (sweep.clone(), answers)
}

pub fn page_in(sent: Sent<'_>) -> Option<Page> {
    match sent.frame().kind {
        Kind::ToAgent => match sent.frame().peek()? {
            ToAgent::Page { page, .. } => Some(page),
            _ => None,
        },
        Kind::FromParent | Kind::FromQuerier => match sent.frame().peek()? {
            Down::Page(page) => Some(page),
            _ => None,
        },
        _ => {
            let (sweep, number) = sent.message(Kind::PageOnLan)?;
            Some(Page { sweep, number, bytes: sent.frame().sweep.to_vec().into() })
        }
    }
}

fn spoiled(page: Page) -> Page {
    Page { bytes: page.bytes.iter().map(|it| it ^ page.number as u8 | 1).collect(), ..page }
}

#[test]
fn twenty_questions_of_ten_hashes_share_a_sweep_and_a_lan_carries_their_text_for_its_hosts() {
    let mut world = world(360, 4, 1);
    let first = world.agent_port(0);
    let pages =
        world.tap(move |sent| page_in(sent).filter(|_| sent.from < first && sent.to() >= first));
    let (sweep, _) = ask_in_one_sweep(&mut world, &volley());
    let (on_uplinks, alone) = (pages.try_iter().count(), 360 / 3);
    assert!(
        sweep.pages_needed() <= 6 && on_uplinks < 3 * alone * sweep.pages_needed(),
        "{on_uplinks}"
    );
}

#[test]
fn a_sweep_carries_255_questions_and_each_gets_its_own_answer() {
    let mut questions = Vec::from_iter((0..255).map(|n| format!("n < {}", n % 5)));
    questions.iter_mut().zip(0..).for_each(|(it, n)| *it += &format!(" && n != {}", 1000 + n));
    let mut world = world(24, 2, 2);
    let known = world.sweeps.len();
    for (n, answer) in (0..).zip(ask_together(&mut world, &questions)) {
        assert_exactly(&answer, n % 5);
    }
    assert_eq!(world.sweeps.len(), known + 1);
}

#[test]
fn hosts_that_the_relays_send_no_pages_get_them_over_the_path_with_no_relay() {
    let mut world = world(120, 4, 3);
    world.open_direct_paths();
    let (relays, victim) = (world.relay_ports(), world.agent_port(1));
    world.drop_if(move |sent| {
        relays.contains(&sent.from) && sent.to() == victim && page_in(sent).is_some()
    });
    ask_in_one_sweep(&mut world, &volley());
}

#[test]
fn a_relay_that_forges_pages_spoils_none_that_the_others_bring() {
    for layer in [Kind::ToAgent, Kind::FromParent] {
        let mut world = world(120, 4, 4);
        let route = &world.primary_routes()[&0];
        let forger = port(if layer == Kind::ToAgent { route[route.len() - 1] } else { route[0] });
        world.wait(2);
        world.meddle(move |sent, out| {
            match (page_in(sent).filter(|_| sent.from == forger), layer) {
                (Some(page), Kind::ToAgent) => {
                    let relay = tallyproof_registry::RelayId(forger as u32 - 1);
                    sent.rewrite(&ToAgent::Page { relay, page: spoiled(page) }, out)
                }
                (Some(page), _) => sent.rewrite(&Down::Page(spoiled(page)), out),
                _ => sent.pass(out),
            }
        });
        ask_in_one_sweep(&mut world, &volley());
    }
}

#[test]
fn a_segment_on_which_every_page_is_forged_is_heard_host_by_host() {
    let mut world = world(60, 1, 5);
    let lan_key = LinkKey::of_store(&key(0).question_secret(), world.registry.agents[0].store);
    world.meddle(move |sent, out| {
        match page_in(sent).filter(|_| sent.frame().kind == Kind::PageOnLan).map(spoiled) {
            Some(Page { sweep, number, bytes }) => out.write(sent.datagram.to, 1, |to| {
                lan_key.write(to, Kind::PageOnLan, sent.frame().id, &(sweep, number), &bytes)
            }),
            None => sent.pass(out),
        }
    });
    ask_in_one_sweep(&mut world, &volley());
}

#[test]
fn a_stolen_agent_that_always_lacks_pages_gets_the_text_only_a_few_times() {
    let mut world = world(60, 2, 6);
    let own = world.agent_port(1);
    world.meddle(move |sent, out| {
        match sent.message(Kind::FromAgent).filter(|_| sent.from == own) {
            Some(FromAgent::Receipt { sweep, echo, .. }) => (0..50).for_each(|n| {
                let echo = Stamp { sent_ms: echo.sent_ms.wrapping_add(n), ..echo };
                sent.rewrite(&FromAgent::Short { sweep, pages: u8::MAX, echo }, out)
            }),
            _ => sent.pass(out),
        }
    });
    let pages = world.tap(move |sent| page_in(sent).filter(|_| sent.to() == own));
    ask_together(&mut world, &volley());
    let (pages, needed) = (pages.try_iter().count(), world.sweeps.last().unwrap().pages_needed());
    assert!((4 * needed..3 * 9 * needed).contains(&pages), "{pages}");
}

#[test]
fn a_host_that_is_down_is_sent_the_text_once_by_each_relay_at_most() {
    let mut world = world(60, 2, 7);
    let down = world.agent_port(1);
    world.unplug(|n| n == 1);
    let pages = world.tap(move |sent| page_in(sent).filter(|_| sent.to() == down));
    let sent: [usize; 3] = std::array::from_fn(|_| {
        ask_together(&mut world, &volley());
        pages.try_iter().count()
    });
    let once = Page::to_send(world.sweeps.last().unwrap().pages_needed(), 3);
    assert!(sent[0] <= 3 * once && sent[2] == 0, "{sent:?}");
}

/// Agent `n` answers as one of 0.2.1 does: with no mark, and in a paged sweep to its one question only.
fn make_old(world: &mut World, n: usize) {
    let agent = AgentId(n as u32);
    let key = ReceiptKey::new(&world.registry.agent_secret(&key(0), agent));
    world.steal(n, move |sweep, message| match (message, sweep.sweep.form()) {
        (FromAgent::Receipt { sweep: id, receipt, echo }, form) => {
            let queries = if form == Form::Paged { 1 } else { sweep.sweep.queries() };
            let ciphertext = Ciphertext::from(receipt.ciphertext.verdicts % (1 << (2 * queries)));
            let tag = key.tag(&sweep.digest, agent, ciphertext);
            Some(FromAgent::Receipt {
                sweep: id,
                receipt: Receipt { ciphertext, tag, ..receipt },
                echo,
            })
        }
        (other, form) => (form == Form::Plain).then_some(other),
    });
}

#[test]
fn an_agent_that_is_too_old_for_a_paged_sweep_fails_it_and_later_sweeps_are_plain_until_it_is_upgraded()
 {
    let mut world = world(120, 4, 8);
    make_old(&mut world, 1);
    for (n, answer) in (0_u64..).zip(ask_together(&mut world, &volley())) {
        assert!(answer.has(Doubt::AgentsTooOld) && answer.warnings.concat().contains(": h1."));
        let found = (answer.count, answer.failed_count, answer.unheard_count, answer.named_relays);
        assert_eq!(found, (Some(n - u64::from(n > 1)), 1, 0, vec![]));
        assert!(answer.status != Status::Suspect && answer.interval.unwrap()[1] >= n);
    }

    let known = world.sweeps.len();
    for (n, answer) in (0..).zip(ask_together(&mut world, &volley()[..4])) {
        assert_exactly(&answer, n);
    }
    assert!(world.sweeps[known..].iter().all(|it| it.sweep.form() == Form::Plain));

    world.heal();
    assert_exactly(&world.ask("n < 2"), 2);
    world.pass(Duration::from_secs(2));
    ask_in_one_sweep(&mut world, &volley());
}

/// Host `n` has the `n`th hash of each of the first `n` questions, and so matches those.
fn world_with_briefs(hosts: usize, seed: u64) -> (World, Vec<String>) {
    let mut world = world(hosts, 4, seed);
    world.querier.set_briefs_from(0);
    let hash = |question: usize, at: usize| blake3::hash(&[question as u8, at as u8]).to_string();
    for (n, agent) in world.agents.iter_mut().enumerate() {
        let own = (0..20).filter(|&it| n < it.min(10)).map(|it| hash(it, n).to_uppercase());
        let facts = serde_json::json!({"n": n, "files": Vec::from_iter(own.chain([hash(99, n)]))});
        let facts = facts.as_object().unwrap().clone();
        agent.set_host(Host::new(&format!("h{n}"), &format!("s{}", n % 4), "west", facts).into());
    }
    let question = |n: usize| {
        let hashes = Vec::from_iter((0..10).map(|at| hash(n, at)));
        format!("n >= 10 && n < {n} || files.exists(f, f in {hashes:?})")
    };
    (world, (0..20).map(question).collect())
}

fn hashes_in(sent: Sent<'_>) -> Option<(ToAgent, More, Vec<Hashes>)> {
    let frame = Some(sent.frame()).filter(|it| it.kind == Kind::ToAgent)?;
    let (message, more) = frame.peek_with_more()?;
    let hashes = more.get(ToAgent::HASHES)?;
    Some((message, more, hashes))
}

#[test]
fn hosts_are_sent_only_the_brief_of_a_volley_and_their_witnesses_sign_the_whole_questions() {
    let (mut world, volley) = world_with_briefs(120, 9);
    let first = world.agent_port(0);
    let pages = world.tap(move |sent| page_in(sent).filter(|_| sent.to() >= first));
    let (sweep, _) = ask_in_one_sweep(&mut world, &volley);
    let (brief, pages) = (sweep.imprint_of(Text::Brief).unwrap(), Vec::from_iter(pages.try_iter()));
    assert!(brief.needed() * brief.page_bytes() < 200 * 10, "{brief:?}");
    assert!(!pages.is_empty() && pages.iter().all(|it| it.sweep == Text::Brief.label(sweep.id())));
}

#[test]
fn a_witness_signs_for_no_forged_hashes_and_gets_the_true_ones_from_another_relay() {
    let (mut world, volley) = world_with_briefs(120, 10);
    let route = &world.primary_routes()[&0];
    let forger = port(route[route.len() - 1]);
    world.wait(2);
    world.meddle(move |sent, out| match hashes_in(sent).filter(|_| sent.from == forger) {
        Some((message, _, mut hashes)) => {
            hashes.iter_mut().for_each(|it| it.bytes[40] ^= 1);
            sent.rewrite(&(message, More::default().with(ToAgent::HASHES, &hashes)), out)
        }
        None => sent.pass(out),
    });
    for (n, answer) in (0..).zip(ask_together(&mut world, &volley)) {
        assert_exactly(&answer, n);
    }
}

#[test]
fn a_host_that_the_relays_do_not_reach_gets_the_brief_and_its_hashes_over_the_path_with_no_relay() {
    let (mut world, volley) = world_with_briefs(120, 11);
    world.open_direct_paths();
    let (relays, victim) = (world.relay_ports(), world.agent_port(0));
    world.drop_if(move |sent| relays.contains(&sent.from) && sent.to() == victim);
    ask_in_one_sweep(&mut world, &volley);
}

/// An agent of 0.3.0 can make nothing of a brief's pages, and says that it lacks those of the whole text.
#[test]
fn an_agent_that_cannot_read_a_brief_is_sent_the_whole_text() {
    let (mut world, volley) = world_with_briefs(120, 12);
    let old = [0, 5].map(|n| world.agent_port(n));
    world.meddle(move |sent, out| {
        match sent.message(Kind::FromAgent).filter(|_| old.contains(&sent.from)) {
            Some(FromAgent::Short { sweep, pages, echo })
                if Text::lacked(pages).0 == Text::Brief =>
            {
                sent.rewrite(&FromAgent::Short { sweep, pages: 8, echo }, out)
            }
            _ => sent.pass(out),
        }
    });
    world.drop_if(move |sent| {
        let is_brief = |page: Page| sent.sweeps.iter().all(|it| it.id() != page.sweep);
        let is_for_old = old.contains(&sent.to());
        (is_for_old || sent.to() == BROADCAST) && page_in(sent).is_some_and(is_brief)
    });
    let pages = world.tap(move |sent| page_in(sent).filter(|_| old.contains(&sent.to())));
    let (sweep, _) = ask_in_one_sweep(&mut world, &volley);
    assert!(
        pages.try_iter().filter(|it| it.sweep == sweep.id()).count() >= 2 * sweep.pages_needed()
    );
}

#[test]
fn a_sweep_has_no_brief_while_many_running_agents_cannot_read_one() {
    let (mut world, volley) = world_with_briefs(60, 13);
    world.querier.set_briefs_unread_by([AgentId(59)].into_iter().collect());
    assert_eq!(ask_in_one_sweep(&mut world, &volley).0.shortest(), Text::Whole);

    world.unplug(|n| n == 59);
    world.ask("n < 0");
    world.wait(7);
    ask_together(&mut world, &volley);
    assert_eq!(world.sweeps.last().unwrap().shortest(), Text::Brief);
}
