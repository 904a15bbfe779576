//! Serves the web console, whose files are in `console/` and are compiled in as they are.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderName, HeaderValue, Method, header};
use axum::routing::get;
use bytes::Bytes;
use include_dir::{Dir, include_dir};
use serde_json::json;
use tallyproof_api::changes::CHANGE_HEADER;
use tallyproof_api::{OUT_OF_DATE_HEADER, explain};
use tallyproof_serving::config::Peer;
use tower_http::cors::CorsLayer;

static FILES: Dir = include_dir!("$CARGO_MANIFEST_DIR/console");
const WORKER: &str = "worker.js";

pub fn routes<S: Clone + Send + Sync + 'static>(peers: &[Peer]) -> Router<S> {
    let policy = content_security_policy(peers);
    let sentences = format!("export default {};\n", explain::fixed_sentences());
    let mut files = BTreeMap::from_iter(files_in(&FILES));
    files.insert("sentences.js", sentences.into());
    files.insert(WORKER, worker(&files, &policy));
    files.into_iter().fold(Router::new(), |router, (name, content)| {
        let headers = [
            (header::CONTENT_TYPE, HeaderValue::from_static(media_type(name))),
            (header::CONTENT_SECURITY_POLICY, policy.clone()),
            (header::REFERRER_POLICY, HeaderValue::from_static("no-referrer")),
            (HeaderName::from_static("service-worker-allowed"), HeaderValue::from_static("/")),
        ];
        router.route(&path_of(name), get(async move || (headers, content)))
    })
}

fn path_of(name: &str) -> String {
    if name == "index.html" { "/".into() } else { format!("/console/{name}") }
}

/// The service worker, after the list of files that it keeps. Its copies have the policy too.
fn worker(files: &BTreeMap<&str, Bytes>, policy: &HeaderValue) -> Bytes {
    let mut hasher = DefaultHasher::new();
    (files, policy).hash(&mut hasher);
    let paths = Vec::from_iter(files.keys().filter(|&&it| it != WORKER).map(|it| path_of(it)));
    let build = json!({ "id": hasher.finish().to_string(), "paths": paths });
    [format!("self.build = {build};\n").as_bytes(), &files[WORKER]].concat().into()
}

/// Lets a console whose own querier has died carry on through this one.
pub fn allow_other_queriers(peers: &[Peer]) -> CorsLayer {
    let origins: Vec<_> = origins(peers).flat_map(HeaderValue::from_str).collect();
    let [key, change] = ["idempotency-key", CHANGE_HEADER].map(HeaderName::from_static);
    CorsLayer::new()
        .allow_origin(origins)
        .allow_methods([Method::GET, Method::POST, Method::PUT, Method::DELETE])
        .allow_headers([header::AUTHORIZATION, header::CONTENT_TYPE, key, change])
        .expose_headers([HeaderName::from_static(OUT_OF_DATE_HEADER), header::RETRY_AFTER])
        .max_age(Duration::from_secs(3600))
}

fn files_in(dir: &'static Dir) -> Vec<(&'static str, Bytes)> {
    let own = dir.files().filter_map(|file| Some((file.path().to_str()?, file.contents().into())));
    own.chain(dir.dirs().flat_map(files_in)).collect()
}

/// The one policy of trusted types gives only the service worker's URL, so the browser refuses to
/// turn any string into markup or code.
fn content_security_policy(peers: &[Peer]) -> HeaderValue {
    let queriers = origins(peers).collect::<Vec<_>>().join(" ");
    let policy = format!(
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
         connect-src 'self' {queriers}; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types worker-url"
    );
    HeaderValue::from_str(&policy).expect("origins hold only plain characters")
}

/// The queriers' URLs as a browser writes them.
fn origins(peers: &[Peer]) -> impl Iterator<Item = &str> {
    let plain = |c: char| c.is_ascii_alphanumeric() || ":/.-_[]".contains(c);
    let origins = peers.iter().map(|peer| peer.url.trim_end_matches('/').trim_end_matches(":443"));
    origins.filter(move |origin| origin.chars().all(plain))
}

fn media_type(name: &str) -> &'static str {
    match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/javascript; charset=utf-8",
    }
}
