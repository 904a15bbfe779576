//! The routes by which agents and relays join, and join again if a restore has forgotten them.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::extract::{Extension, State};
use axum::response::Response;
use tallyproof_access::tokens::TokenStore;
use tallyproof_api::enrolment::{
    AgentApplication, Certificate, Member, RelayApplication, RelayIdentity,
};
use tallyproof_api::identity::Identity;
use tallyproof_api::signed_request::ENCRYPTED;
use tallyproof_api::token::{Reimage, Role, Token};
use tallyproof_asking::sweeper::Sweeper;
use tallyproof_ledger::Ledger;
use tallyproof_membership::bars::{self, Barred};
use tallyproof_membership::edits::{Edits, Pending};
use tallyproof_membership::enroller::Enroller;
use tallyproof_membership::enrolment_request::{EnrolmentRequest, REVOKED};
use tallyproof_membership::recovery::Recovery;
use tallyproof_membership::registry::Fleet;
use tallyproof_membership::relay_addresses;
use tallyproof_membership::relay_paths::{ZONE_CHANGE, check_zone, zone_change};
use tallyproof_membership::restore::{done_since::note_choice, gate::Gate};
use tallyproof_membership::turned_away::{self, Applicant};
use tallyproof_registry::{AgentId, Edit, PublicKey, RelayEntry, RelayId};
use tallyproof_serving::blocking::run_queued;
use tallyproof_serving::callers::{self, Limits};
use tallyproof_serving::refusal::Refusal;

use super::extract::{Body, Claimed, NewAgent, NewRelay, check_name};
use super::replies::{json_bytes, pending};
use super::signed::{Signed, encrypted_json};
use crate::http::connections::Connection;
use crate::http::downloads::Downloads;
use crate::http::refused::Refused;

const READMIT_RELAY: &str = "relay.readmit";

/// Enrol, move or rename a host
///
/// Needs the agent role, and a signature by the host's key. With no `store`, the imported list gives
/// it, from `addresses` and the address that the request came from. With `moves`, a key that is
/// already enrolled takes the new name and store. Repeat the request until the reply is no longer 202.
#[utoipa::path(post, path = "/v1/hosts", tag = "enrolment", operation_id = "enrol_host",
    request_body = AgentApplication,
    responses((status = 200, description = "The agent's credentials.", content_type = ENCRYPTED),
        (status = 202, description = "Saved, and waiting for the next registry version.", body = Object)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn agent(
    State(tokens): State<Arc<TokenStore>>,
    State(fleet): State<Arc<Fleet>>,
    State(enroller): State<Arc<Enroller>>,
    State(sweeper): State<Arc<Sweeper>>,
    Extension(connection): Extension<Arc<Connection>>,
    NewAgent(token): NewAgent,
    signed: Signed,
    Body(application): Body<AgentApplication>,
) -> Result<Response, Refused> {
    let key = applicant(&signed, application.key).await?;
    check_names(&application)?;
    tokens.learn_voucher_key(&signed.token).await?;
    let id = enroller.apply(token, application, connection.source, sweeper.last_sweep()).await?;
    let Some(id) = id else { return Ok(pending()) };
    // A host that has moved is counted under its old labels until sweeps have the new ones.
    if fleet.agents_with_key(&fleet.registry(), &key).len() > 1
        && !sweeper.is_in_force(|it| id.index() < it.agents.len()).await
    {
        return Ok(pending());
    }
    let warrants = tokens.warrants(&signed.token)?;
    Ok(encrypted_json(key, &Identity { warrants, ..fleet.newest().identity(id)? }))
}

/// Take back a host that a restore has forgotten
///
/// Agents call this by themselves, with the certificate that they were given as their token.
/// If the key that signed that is gone, a `voucher` enrols the host as its token would.
/// It also tells an agent that was moved or renamed who it now is.
#[utoipa::path(post, path = "/v1/readmissions/hosts", tag = "enrolment",
    request_body = AgentApplication,
    responses((status = 200, description = "The same reply as a check-in gives.", content_type = ENCRYPTED),
        (status = 202, description = "Saved, and waiting for the next registry version.", body = Object)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn readmit_agent(
    State(tokens): State<Arc<TokenStore>>,
    State(enroller): State<Arc<Enroller>>,
    State(sweeper): State<Arc<Sweeper>>,
    Extension(connection): Extension<Arc<Connection>>,
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(edits): State<Arc<Edits>>,
    State(recovery): State<Arc<Recovery>>,
    Claimed(certificate): Claimed,
    signed: Signed,
    Body(application): Body<AgentApplication>,
) -> Result<Response, Refused> {
    let key = applicant(&signed, application.key).await?;
    let signer = signer(&fleet, &certificate, &application.terms()).await;
    let (registry, expired) = (fleet.registry(), &enroller.presence.expired);
    if let Some(id) = fleet.latest_with_key(&registry, &key).filter(|&id| expired.contains(id)) {
        turned_away::record(&ledger, &fleet, expired, Applicant::of(&registry, id)).await?;
        return Err(Refusal::conflict(
            "this host was expired: an admin must `tallyproof host readmit` it",
        )
        .into());
    }
    let signer = match signer {
        // A restore may have forgotten the key that signed it.
        Err(refusal) if refusal.is_temporary() || bars::last_restore(&ledger)?.is_none() => {
            return Err(refusal.into());
        }
        signer => signer,
    };
    check_names(&application)?;
    let mut enrolment_request = EnrolmentRequest::new(&application);
    let known = edits.look_up("host", &enrolment_request.host).await?;
    let newest = fleet.newest();
    let entry = |id: AgentId| &newest.registry.agents[id.index()];
    let own = fleet.latest_with_key(&newest.registry, &key).filter(|&id| entry(id).until.is_none());

    // If the key's current entry is at least as new as the certificate, keep the entry, so that a
    // stale certificate cannot undo a move.
    let was_signed = signer.is_ok();
    let AgentApplication { host, store, region, .. } = application.clone();
    let turn_away = async || {
        let applicant = Applicant {
            certified: certificate.version,
            ..Applicant::new(host.clone(), store, region, key)
        };
        turned_away::record(&ledger, &fleet, expired, applicant).await
    };
    let accepted = signer.and_then(|signer| check_accepted(&fleet, signer));
    if accepted.is_ok()
        && fleet.latest_with_key(&newest.registry, &key).is_none()
        && known.pending.is_none()
    {
        recovery.note_stranger(certificate.version).await?;
    }
    let gate = Gate::read(&ledger)?;
    if own.is_none() && gate.restore.is_some() {
        if was_signed {
            turn_away().await?;
        }
        return Err(Refusal::unavailable(
            "the ledger was restored, and does not know yet whether this host was revoked",
        )
        .into());
    }
    if own.is_none() {
        gate.admit(None)?;
    }
    let id = match (own, accepted) {
        (Some(id), _) if entry(id).since >= certificate.version => Some(id),
        // The certificate proves nothing, but the registry knows the key.
        (Some(id), Err(_)) => Some(id),
        (None, Err(refusal)) if bars::last_restore(&ledger)?.is_none() => {
            return Err(refusal.into());
        }
        (None, Err(refusal)) => {
            let mut token = vouching(&ledger, &tokens, &application)?;
            // Anybody can sign with a key that the fleet never had.
            let mut is_credible = was_signed;
            // No list shows a forgotten token, and it may have been revoked. So alone it only gets
            // its host named.
            if !was_signed && token.is_some() {
                let unwarranted = AgentApplication { warrants: Vec::new(), ..application.clone() };
                token = vouching(&ledger, &tokens, &unwarranted)?;
                is_credible = token.is_none();
            }
            let outcome = match token {
                Some(token) => {
                    let application =
                        AgentApplication { moves: false, hardware: None, ..application };
                    enroller
                        .apply(token, application, connection.source, sweeper.last_sweep())
                        .await
                }
                None => Err(refusal),
            };
            if let Some(refusal) = outcome.as_ref().err().filter(|it| !it.is_temporary()) {
                tracing::warn!(host, refusal.reason, "a host asked in vain to come back");
                if is_credible {
                    turn_away().await?;
                }
            }
            outcome?
        }
        (_, Ok(())) if Barred::Host(&application.host).refuses(&ledger, certificate.version)? => {
            Barred::Key(key).impose(&ledger, &edits.own_name, 0).await?;
            if let Some(id) = own {
                edits.revoke(id, entry(id), edits.own_name.clone()).await?;
            }
            return Err(Refusal::conflict(REVOKED).into());
        }
        (_, Ok(())) => {
            let store = newest.registry.store_named(&enrolment_request.store);
            enrolment_request
                .region
                .take_if(|_| store.and_then(|id| newest.region_of(id, None)).is_some());
            let outcome =
                edits.admit(&known, enrolment_request, edits.own_name.clone(), None).await;
            // Its name may have gone to another key since the restore.
            if outcome.as_ref().is_err_and(|it| !it.is_temporary()) {
                turn_away().await?;
            }
            outcome?
        }
    };
    let Some(id) = id else { return Ok(pending()) };
    Ok(encrypted_json(key, &fleet.newest().check_in(id)?))
}

/// Enrol or move a relay
///
/// Needs the relay role, and a signature by the relay's key. A name and key that are already enrolled take the new address.
/// Repeat the request until the reply is no longer 202.
#[utoipa::path(post, path = "/v1/relays", tag = "enrolment", operation_id = "enrol_relay",
    request_body = RelayApplication,
    responses((status = 200, description = "The relay's view, which holds no secret, and its certificate.", body = Object),
        (status = 202, description = "Saved, and waiting for the next registry version.", body = Object)))]
#[expect(clippy::too_many_arguments, reason = "a handler names each part that it calls")]
pub async fn relay(
    State(tokens): State<Arc<TokenStore>>,
    State(ledger): State<Ledger>,
    State(fleet): State<Arc<Fleet>>,
    State(edits): State<Arc<Edits>>,
    State(downloads): State<Arc<Downloads>>,
    NewRelay(token): NewRelay,
    signed: Signed,
    Body(application): Body<RelayApplication>,
) -> Result<Response, Refused> {
    applicant(&signed, application.key).await?;
    tokens.learn_voucher_key(&signed.token).await?;
    Ok(admit_relay(&ledger, &fleet, &edits, &downloads, application, token.name, "relay.enrol")
        .await?)
}

/// Take back a relay that a restore has forgotten
///
/// Relays call this by themselves, with the certificate that they were given as their token.
#[utoipa::path(post, path = "/v1/readmissions/relays", tag = "enrolment",
    request_body = RelayApplication,
    responses((status = 200, description = "The same reply as an enrolment gives.", body = Object),
        (status = 202, description = "Saved, and waiting for the next registry version.", body = Object)))]
pub async fn readmit_relay(
    State(recovery): State<Arc<Recovery>>,
    State(edits): State<Arc<Edits>>,
    State(downloads): State<Arc<Downloads>>,
    Claimed(certificate): Claimed,
    signed: Signed,
    Body(application): Body<RelayApplication>,
) -> Result<Response, Refused> {
    applicant(&signed, application.key).await?;
    let Recovery { ledger, fleet, .. } = &*recovery;
    let signer = signer(fleet, &certificate, &application.terms()).await?;
    // One that a keepsake brought back needs only to learn its ID, so a retired key will do.
    let is_this = |it: &RelayEntry| it.key == application.key && it.name == application.name;
    if !fleet.registry().serving().any(|(_, it)| is_this(it)) {
        check_accepted(fleet, signer)?;
    }
    let known = edits.look_up("relay", &application.name).await?;
    if known.pending.is_none() && known.registry.relays.iter().all(|it| it.key != application.key) {
        recovery.note_stranger(certificate.version).await?;
    }
    Ok(admit_relay(
        ledger,
        fleet,
        &edits,
        &downloads,
        application,
        edits.own_name.clone(),
        READMIT_RELAY,
    )
    .await?)
}

/// The token that vouches for this very enrolment, if it could still make it. It takes no other
/// host's name, since that host may be the applicant's successor.
fn vouching(
    ledger: &Ledger,
    tokens: &TokenStore,
    application: &AgentApplication,
) -> Result<Option<Token>, Refusal> {
    let Some(voucher) = application.voucher.filter(|it| it.covers(&application.terms())) else {
        return Ok(None);
    };
    if Barred::Host(&application.host).refuses(ledger, 0)? {
        return Ok(None);
    }
    // The edit will pass for a token's, which no bar on a name keeps out of a version.
    Barred::Host(&application.host).require_absent()?;
    let token = tokens.vouching(&voucher, &application.warrants)?;
    let mut token = token.filter(|it| it.role.may_act_as(Role::Agent));
    token.iter_mut().for_each(|it| it.limits.reimage = Reimage::Never);
    Ok(token)
}

fn check_names(application: &AgentApplication) -> Result<(), Refusal> {
    let AgentApplication { host, store, region, hardware, .. } = application;
    check_name("a host's name", host)?;
    hardware.iter().try_for_each(|it| check_name("a fingerprint", it))?;
    let optional = [("a store's name", store), ("a region's name", region)];
    optional
        .iter()
        .filter(|it| !it.1.is_empty())
        .try_for_each(|(what, name)| check_name(what, name))
}

async fn admit_relay(
    ledger: &Ledger,
    fleet: &Fleet,
    edits: &Edits,
    downloads: &Downloads,
    application: RelayApplication,
    by: String,
    action: &str,
) -> Result<Response, Refusal> {
    check_name("a relay's name", &application.name)?;
    let terms = application.terms();
    let RelayApplication { name, address: given, key, zone } = application;
    let known = edits.look_up("relay", &name).await?;
    check_zone(&known.registry, zone.as_deref())?;
    let entry = |id: RelayId| &known.registry.relays[id.index()];
    let own = known.registry.relay_named(&name).filter(|&id| entry(id).key == key);
    // A relay's name cannot be reused, because saved answers and the quarantine blame relays by
    // name.
    let is_barred = Barred::Relay(&name).refuses(ledger, 0)?;
    if is_barred && own.is_none() && action == READMIT_RELAY {
        Barred::RelayKey(key).impose(ledger, &by, 0).await?;
    }
    let mut others = known.registry.relays.iter().filter(|_| own.is_none());
    if (is_barred && own.is_none()) || others.clone().any(|relay| relay.name == name) {
        let reason = format!("there has already been a relay named {name}: choose another name");
        return Err(Refusal::conflict(reason));
    }
    // A new name is how a stolen key is replaced.
    if others.any(|relay| relay.key == key) || Barred::RelayKey(key).refuses(ledger, 0)? {
        let reason = "another relay has had this key: delete relay.key, and enrol again";
        return Err(Refusal::conflict(reason));
    }
    let address = match own.map(|id| entry(id).address) {
        // Keep the current address, since the certificate may predate a move.
        Some(current) if action == READMIT_RELAY => current,
        current => {
            let address = relay_addresses::resolve(&given, current).await?;
            relay_addresses::record(ledger, (&name, &key), &given, &by).await?;
            if current == Some(address) {
                note_choice((ledger, &known.registry), &by, "relay.move", &name).await?;
            }
            address
        }
    };
    // The certificate may predate a change of zone too.
    let keeps_zone = |id| {
        zone.is_none() || action == READMIT_RELAY || known.registry.zone_of(id) == zone.as_deref()
    };
    if let Some(id) = own.filter(|&id| entry(id).address == address && keeps_zone(id)) {
        let (download, newest) = (downloads.begin(Member::Relay(id))?, fleet.newest());
        let certificate =
            Certificate::new(&newest.secrets.in_force, newest.registry.version, &terms);
        let draw = move || {
            let view = newest.topology_indexes[0].view(&newest.registry, id);
            serde_json::to_vec(&RelayIdentity { view, certificate, address })
        };
        return Ok(json_bytes(
            download.of(run_queued(draw).await.expect("a relay view always encodes")),
        ));
    }
    // Clients repeat their request until it has taken effect, and a repeat is no further change.
    if known.pending.is_some() {
        return Ok(pending());
    }
    let (edit, action, subject) = match own {
        Some(id) if entry(id).address == address => {
            callers::count_change()?;
            let subject = zone_change(&name, zone.as_deref());
            (Edit::SetZone(id, zone), ZONE_CHANGE, subject)
        }
        Some(id) => {
            relay_addresses::note_move(ledger, &name, edits.present_version()).await?;
            let subject = format!("{name} from {} to {address}", entry(id).address);
            (Edit::MoveRelay(id, address), "relay.move", subject)
        }
        None => {
            // One that is given by name was counted as that was recorded.
            if given.parse::<SocketAddr>().is_ok() {
                callers::count_change()?;
            }
            let subject = format!("{name} at {address}");
            let subject = zone.iter().fold(subject, |it, zone| format!("{it} in zone {zone}"));
            (Edit::AddRelay { name, key, address, zone }, action, subject)
        }
    };
    edits.submit(&known, Pending { edit, by, action: action.into(), subject }).await?;
    Ok(pending())
}

/// Moves a relay to the address in its certificate, if a restore has forgotten that it moved there.
/// The relay's own key has signed the request, so a retired fleet key will do for the certificate.
pub async fn repeat_move(
    (ledger, fleet, edits): (&Ledger, &Fleet, &Edits),
    relay: RelayId,
    (address, certificate): (String, Certificate),
) -> Result<(), Refusal> {
    let entry = fleet.registry().relays[relay.index()].clone();
    let is_newer = || relay_addresses::is_newer(ledger, &entry, &address, certificate.version);
    if bars::last_restore(ledger)?.is_none() || !is_newer()? {
        return Ok(());
    }
    let application = RelayApplication {
        name: entry.name.clone(),
        address: address.clone(),
        key: entry.key,
        zone: None,
    };
    signer(fleet, &certificate, &application.terms()).await?;
    let known = edits.look_up("relay", &entry.name).await?;
    if !is_newer()? {
        return Ok(());
    }
    let (by, old) = (edits.own_name.clone(), entry.address);
    let new = relay_addresses::resolve(&address, Some(old)).await?;
    relay_addresses::record(ledger, (&entry.name, &entry.key), &address, &by).await?;
    // This certificate is tried again until the move is made, and no older one is.
    relay_addresses::note_move(ledger, &entry.name, certificate.version - 1).await?;
    let (edit, subject) =
        (Edit::MoveRelay(relay, new), format!("{} from {old} to {new}", entry.name));
    edits.submit(&known, Pending { edit, by, action: "relay.move".into(), subject }).await
}

/// Finds which fleet key, current or past, signed the certificate.
async fn signer(
    fleet: &Fleet,
    certificate: &Certificate,
    terms: &[u8],
) -> Result<PublicKey, Refusal> {
    fleet.caught_up().await?;
    let (registry, certificate, terms) = (fleet.registry(), *certificate, terms.to_vec());
    let find = move || {
        let later = registry.rotations.iter().rev().map(|rotation| rotation.key);
        later.chain([registry.fleet_key]).find(|key| certificate.covers(&terms, key))
    };
    let reason = "this fleet did not sign that: use `tallyproof enrol`";
    run_queued(find).await.ok_or_else(|| Refusal::unauthorized(reason))
}

/// Refuses a certificate signed by a retired key. Otherwise a thief of that key could enrol a host
/// and be given the new secrets.
fn check_accepted(fleet: &Fleet, signer: PublicKey) -> Result<(), Refusal> {
    let is_accepted = fleet.registry().keys().accepted().any(|it| it.key == signer);
    let reason = "the key that signed this has been retired: use `tallyproof enrol`";
    is_accepted.then_some(()).ok_or_else(|| Refusal::unauthorized(reason))
}

/// Checks that the request is fresh, and from the holder of the key that it names. Otherwise an old
/// application could be sent again, to undo a move.
async fn applicant(signed: &Signed, key: PublicKey) -> Result<PublicKey, Refusal> {
    if !key.is_sound() {
        return Err(Refusal::bad_request("the key is weak: use `tallyproof enrol`"));
    }
    signed.check(key)?;
    // A readmission has no token, so it counts against its key.
    callers::enter(key.0.to_string(), Limits::NODE).await.map(|()| key)
}

#[cfg(test)]
mod tests {
    use tallyproof_api::enrolment::{Voucher, Warrant};
    use tallyproof_ledger::{Change, Changed, with_conditions};
    use tallyproof_registry::SecretKey;
    use tallyproof_serving::deadlines::ledger_deadline;
    use tallyproof_tables::{self as tables, PENDING, RESTORES};

    use super::*;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_revocation_that_comes_just_after_a_voucher_is_checked_keeps_its_host_out() {
        let directory = tempfile::tempdir().unwrap();
        let restored = Change::new().put(RESTORES, "1", tables::encode(&0));
        let ledger = tallyproof_serving::testing::lone_ledger(directory.path(), restored).await;
        let tokens = TokenStore::new(ledger.clone(), tallyproof_api::token::hash("first"));
        tokens.learn_voucher_key("first").await.unwrap();
        let by = ("admin", "first");

        for race in ["none", "host", "token", "forgotten-token"] {
            let mut application =
                AgentApplication::new(&SecretKey::generate(), race.into(), "s0".into(), "".into());
            let token = Token::new(race.into(), Role::Agent);
            let secret = match race {
                "forgotten-token" => {
                    application.warrants = vec![Warrant::new("first", "forgotten", &token)];
                    "forgotten".into()
                }
                _ => tokens.create(by, &token).await.unwrap(),
            };
            application.voucher = Some(Voucher::new(&secret, &application.terms()));
            let revoke = async {
                match race {
                    "none" => {}
                    "host" => _ = Barred::Host(race).impose(&ledger, "admin", 0).await,
                    _ => _ = tokens.revoke("admin", race).await,
                }
            };
            let readmit = async {
                assert!(vouching(&ledger, &tokens, &application).unwrap().is_some(), "{race}");
                with_conditions(revoke).await;
                let edit = Change::new().put(PENDING, race, tables::encode(&0));
                ledger.change(edit, ledger_deadline()).await
            };
            let is_in = matches!(with_conditions(readmit).await, Ok(Changed::Done(_)));
            assert_eq!(is_in, race == "none", "{race}");
        }
        ledger.shutdown().await;
    }
}
