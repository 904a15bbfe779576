//! Logs, on standard error unless a service has none.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

/// `openraft` logs every election at length, and `/readyz` already reports the outcome.
const DEFAULT_FILTER: &str = "warn,tallyproof=info,openraft=off";

/// Starts logging. `TALLYPROOF_LOG` chooses what, as in `debug` or `warn,tallyproof=debug`.
pub fn init(json: bool) {
    init_to(stderr, json, stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none());
}

pub fn init_to(
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    json: bool,
    colour: bool,
) {
    let wanted = std::env::var("TALLYPROOF_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let filter: Targets = wanted.parse().unwrap_or_else(|error| {
        eprintln!("ignoring TALLYPROOF_LOG ({error}); try `debug` or `{DEFAULT_FILTER}`");
        DEFAULT_FILTER.parse().expect("the default filter is valid")
    });
    let format = tracing_subscriber::fmt::layer().with_writer(writer);
    let format = if json {
        format.json().flatten_event(true).boxed()
    } else {
        format.with_ansi(colour).boxed()
    };
    tracing::subscriber::set_global_default(
        tracing_subscriber::registry().with(format).with(filter),
    )
    .unwrap_or_else(|_| tracing::debug!("logging was already started"));
}
