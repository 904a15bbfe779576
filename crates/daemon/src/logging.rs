//! Logs, on standard error unless a service has none.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::panic::PanicHookInfo;
use std::sync::OnceLock;
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

use crate::log_queue::LogQueue;

/// `openraft` logs every election at length, and `/readyz` already reports the outcome.
const DEFAULT_FILTER: &str = "warn,tallyproof=info,openraft=off";

/// How long a process that is ending waits for its log.
const LAST_WAIT: Duration = Duration::from_secs(2);

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

/// Starts logging. `TALLYPROOF_LOG` chooses what, as in `debug` or `warn,tallyproof=debug`.
pub fn init(json: bool) {
    init_to(stderr, json, stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none());
}

pub fn init_to(
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    json: bool,
    colour: bool,
) {
    let queue = QUEUE.get_or_init(|| LogQueue::start(writer));
    init_unqueued(|| queue.clone(), json, colour);
}

/// Starts no thread, so a log that blocks holds up whoever logs.
pub fn init_unqueued(
    writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    json: bool,
    colour: bool,
) {
    let wanted = std::env::var("TALLYPROOF_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let filter: Targets = wanted.parse().unwrap_or_else(|error| {
        eprintln!("ignoring TALLYPROOF_LOG ({error}); try `debug` or `{DEFAULT_FILTER}`");
        DEFAULT_FILTER.parse().expect("the default filter is valid")
    });
    std::panic::set_hook(Box::new(log_panic));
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

/// For a process that is about to end. Adds `last_words` to its log, or to standard error if it has
/// none, and waits a little for the log to be written.
pub fn finish(last_words: &str) {
    let Some(queue) = QUEUE.get() else { return eprint!("{last_words}") };
    _ = queue.clone().write_all(last_words.as_bytes());
    queue.flush_within(LAST_WAIT);
}

/// The usual message would wait for a blocked log for ever, and the process would never end.
fn log_panic(panic: &PanicHookInfo) {
    crate::closed_pipe::exit_if_print_failed(panic);
    let (thread, trace) = (std::thread::current(), Backtrace::capture());
    let trace = (trace.status() == BacktraceStatus::Captured).then(|| trace.to_string());
    let name = thread.name().unwrap_or("unnamed");
    finish(&format!("thread '{name}' {panic}\n{}", trace.unwrap_or_default()));
}
