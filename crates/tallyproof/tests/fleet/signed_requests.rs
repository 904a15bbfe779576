//! What a thief can do with a node's request that it saw inside TLS, as at a stolen querier.

use std::fs;

use serde_json::{Value, json};
use tallyproof_api::client::ClientConfig;
use tallyproof_api::enrolment::{AgentApplication, Readmission, RelayApplication};
use tallyproof_api::signed_request::{RequestHead, RequestSignature, SIGNATURE_HEADER};
use tallyproof_registry::SecretKey;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::rig::Rig;

/// A request as it looks inside TLS.
#[derive(Clone, Debug)]
struct Request {
    method: &'static str,
    path: String,
    token: String,
    body: String,
    signature: String,
}

impl Request {
    fn new(path: &str, token: &str, body: Value) -> Self {
        let (method, body) =
            if body.is_null() { ("GET", String::new()) } else { ("POST", body.to_string()) };
        Self { method, path: path.into(), token: token.into(), body, signature: String::new() }
    }

    /// Signed with a challenge from the first querier.
    fn signed(&self, rig: &Rig, key: &SecretKey) -> Self {
        let challenge = rig.client.get_at(0, "/v1/challenge").unwrap().json().unwrap();
        let head = RequestHead { method: self.method, path: &self.path, token: &self.token };
        let signature = RequestSignature::new(key, challenge, head, self.body.as_bytes());
        Self { signature: signature.to_string(), ..self.clone() }
    }

    fn send(&self, rig: &Rig, querier: usize) -> (u16, Vec<u8>) {
        let config = ClientConfig::load(&rig.path("fleet/client.toml")).unwrap();
        let root = Certificate::from_pem(&fs::read(config.ca_cert.unwrap()).unwrap()).unwrap();
        #[expect(deprecated, reason = "the querier uses ring too")]
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into())
            .root_certs(RootCerts::new_with_certs(&[root]));
        let http = ureq::Agent::config_builder().tls_config(tls.build()).proxy(None);
        let request = ureq::http::Request::builder()
            .method(self.method)
            .uri(format!("{}{}", config.url[querier], self.path))
            .header("authorization", format!("Bearer {}", self.token))
            .header(SIGNATURE_HEADER, &self.signature)
            .body(self.body.as_bytes());
        let http = http.http_status_as_error(false).build().new_agent();
        let mut response = http.run(request.unwrap()).unwrap();
        (response.status().as_u16(), response.body_mut().read_to_vec().unwrap())
    }
}

/// The requests of `h0` whose replies hold secrets.
fn requests_for_secrets(rig: &Rig) -> [Request; 3] {
    let (key, identity) = (rig.key("h0/agent.key"), rig.identity("h0/credentials.json"));
    let application = json!(AgentApplication::new(&key, "h0".into(), "s0".into(), identity.region));
    let token = rig.run(&["token", "create", "rollout", "--role", "agent"]);
    let certificate = identity.certificate.unwrap().token();
    [
        Request::new("/v1/card", "agent_0", Value::Null),
        Request::new("/v1/readmissions/hosts", &certificate, application.clone()),
        Request::new("/v1/hosts", &token, application),
    ]
}

/// The requests of `h0` for the catalogue and its items, once they are this many.
fn requests_for_content(rig: &Rig, count: usize) -> Vec<Request> {
    let client = rig.client_with("agent_0").signing(&rig.key("h0/agent.key"));
    let labels = || client.get("/v1/content").unwrap().json::<Vec<String>>().unwrap_or_default();
    crate::rig::eventually("the content is there", || labels().len() == count);
    let request = |label| Request::new(&format!("/v1/content/{label}"), "agent_0", Value::Null);
    labels().into_iter().map(request).collect()
}

#[test]
fn no_request_of_an_agent_or_relay_works_twice_or_at_another_querier() {
    let rig = Rig::start(3, 1, 1);
    let (agent, relay) = (rig.key("h0/agent.key"), rig.key("r0/relay.key"));
    let Readmission::<RelayApplication> { application, certificate } =
        serde_json::from_slice(&fs::read(rig.path("r0/certificate.json")).unwrap()).unwrap();
    let token = rig.run(&["token", "create", "carrier", "--role", "relay"]);
    let of_relay = [
        Request::new("/v1/chart?have=0", "relay_0", Value::Null),
        Request::new("/v1/readmissions/relays", &certificate.token(), json!(application)),
        Request::new("/v1/relays", &token, json!(application)),
    ];
    let of_agent = requests_for_secrets(&rig).into_iter().chain(requests_for_content(&rig, 1));
    for (request, key) in of_agent.map(|it| (it, &agent)).chain(of_relay.map(|it| (it, &relay))) {
        assert_eq!(request.send(&rig, 0).0, 401, "unsigned: {request:?}");
        let request = request.signed(&rig, key);
        let statuses = [1, 0, 0, 2].map(|querier| request.send(&rig, querier).0);
        assert_eq!(statuses, [412, 200, 412, 412], "{request:?}");
    }
}

#[test]
fn whoever_passes_on_an_agents_request_cannot_read_the_reply() {
    let rig = Rig::start(3, 1, 1);
    let (key, identity) = (rig.key("h0/agent.key"), rig.identity("h0/credentials.json"));
    let secret = identity.credentials.keys.question_secret.to_string();
    let indicator = json!({ "paths": [format!("/{secret}")] });
    rig.client.put("/v1/indicators/a", &indicator).unwrap().success().unwrap();
    let tells = |reply: &[u8]| String::from_utf8_lossy(reply).contains(&secret);
    for request in requests_for_secrets(&rig) {
        crate::rig::eventually("the agent can read the secret", || {
            let (status, reply) = request.signed(&rig, &key).send(&rig, 0);
            assert!(status == 200 && !tells(&reply), "{request:?}");
            tells(&key.decrypt(&reply).unwrap())
        });
    }
    let definition = serde_json::from_value(indicator).unwrap();
    let item = tallyproof_indicators::Indicator { name: "a".into(), definition }.to_bytes();
    for request in requests_for_content(&rig, 2) {
        let (status, reply) = request.signed(&rig, &key).send(&rig, 0);
        let shows_item = reply.windows(16).any(|it| *it == item[..16]);
        assert!(status == 200 && !tells(&reply) && !shows_item, "{request:?}");
    }
}

#[test]
fn a_signed_request_cannot_be_altered_and_a_notice_cannot_be_kept_for_later() {
    let mut rig = Rig::start(3, 1, 1);
    rig.stop("h0", rustix::process::Signal::KILL);
    let key = rig.key("h0/agent.key");
    let notice = |power: &str, serial: &Value| {
        Request::new(
            "/v1/notices",
            "agent_0",
            json!({ "power": power, "serial": serial, "run": 1 }),
        )
    };
    let (_, reply) = notice("off", &json!(1000)).signed(&rig, &key).send(&rig, 0);
    let serial = &serde_json::from_slice::<Value>(&reply).unwrap()["next_serial"];

    let on = || notice("on", serial).signed(&rig, &key);
    let check_in = Request::new("/v1/card", "agent_0", Value::Null).signed(&rig, &key);
    for altered in [
        Request { body: notice("off", serial).body, ..on() },
        Request { body: notice("on", &json!(1000)).body, ..on() },
        Request { signature: on().signature, ..check_in.clone() },
        Request { path: "/v1/card?unlinked=true".into(), ..check_in },
    ] {
        assert_eq!(altered.send(&rig, 0).0, 401, "{altered:?}");
    }

    // The serial is still the next one, but the querier that gave the challenge has restarted.
    let kept = notice("off", serial).signed(&rig, &key);
    rig.stop("q1", rustix::process::Signal::TERM);
    rig.launch("q1");
    rig.await_ready(0);
    assert_eq!([0, 1, 2].map(|querier| kept.send(&rig, querier).0), [412; 3]);
    assert_eq!(notice("off", serial).signed(&rig, &key).send(&rig, 0).0, 200);
}
