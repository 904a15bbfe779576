//! The counters that `/metrics` reports. `packaging/alerts.yml` has rules for it.

use std::time::Duration;

use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{Histogram, HistogramOpts, IntCounterVec, Opts, Registry};
use tallyproof_sketch::WaitedFor;

const BUCKETS_S: [f64; 16] =
    [0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.4, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 4.0, 5.0];

pub struct Metrics {
    registry: Registry,
    answers: IntCounterVec,
    waits: IntCounterVec,
    responses: IntCounterVec,
    webhook_calls: IntCounterVec,
    check_ins: IntCounterVec,
    answer_seconds: Histogram,
    save_seconds: Histogram,
}

impl Default for Metrics {
    fn default() -> Self {
        let registry = new_registry();
        let counter = |name: &str, help: &str, labels: &[&str]| {
            register(&registry, IntCounterVec::new(Opts::new(name, help), labels))
        };
        let histogram = |name: &str, help: &str, buckets: &[f64]| {
            let options = HistogramOpts::new(name, help).buckets(buckets.into());
            register(&registry, Histogram::with_opts(options))
        };
        let answers = counter("answers_total", "Questions answered here.", &["status", "saved"]);
        // Create each series at 0, since Prometheus sees no increase in a series that first appears
        // at 1.
        for status in ["verified", "suspect", "incomplete"] {
            answers.with_label_values(&[status, "true"]).reset();
            answers.with_label_values(&[status, "false"]).reset();
        }
        let waits = counter("waited_for_total", "Answers, by their last wait.", &["cause"]);
        for cause in WaitedFor::ALL {
            waits.with_label_values(&[&cause.to_string()]).reset();
        }
        let webhook_calls = counter("webhook_calls_total", "Calls made here.", &["accepted"]);
        let check_ins = counter("check_ins_total", "Agents' check-ins here.", &["recorded"]);
        for outcome in ["true", "false"] {
            webhook_calls.with_label_values(&[outcome]).reset();
            check_ins.with_label_values(&[outcome]).reset();
        }
        Self {
            answers,
            waits,
            webhook_calls,
            check_ins,
            responses: counter("http_responses_total", "Replies sent.", &["route", "code"]),
            answer_seconds: histogram(
                "answer_seconds",
                "From a question to its answer.",
                &BUCKETS_S,
            ),
            save_seconds: histogram(
                "save_seconds",
                "The part of that wait spent saving.",
                &BUCKETS_S,
            ),
            registry,
        }
    }
}

impl Metrics {
    pub fn answered(&self, status: &str, saved: bool, waited: Duration, saving: Duration) {
        self.answers.with_label_values(&[status, &saved.to_string()]).inc();
        self.answer_seconds.observe(waited.as_secs_f64());
        self.save_seconds.observe(saving.as_secs_f64());
    }

    pub fn waited_for(&self, cause: WaitedFor) {
        self.waits.with_label_values(&[&cause.to_string()]).inc();
    }

    pub fn called_webhook(&self, accepted: bool) {
        self.webhook_calls.with_label_values(&[&accepted.to_string()]).inc();
    }

    pub fn checked_in(&self, recorded: bool) {
        self.check_ins.with_label_values(&[&recorded.to_string()]).inc();
    }

    pub fn gather(&self) -> Vec<MetricFamily> {
        self.registry.gather()
    }

    pub fn responded(&self, route: &str, code: &str) {
        self.responses.with_label_values(&[route, code]).inc();
    }
}

pub fn new_registry() -> Registry {
    Registry::new_custom(Some("tallyproof".into()), None).expect("the prefix is valid")
}

pub fn register<C: Collector + Clone + 'static>(
    registry: &Registry,
    new: prometheus::Result<C>,
) -> C {
    let metric = new.expect("metric names are valid");
    registry.register(Box::new(metric.clone())).expect("metric names are distinct");
    metric
}
