//! What this process has done since it started, for `/metrics`.

#![expect(missing_docs, reason = "`/metrics` describes each")]

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// The upper bound of each bucket of a histogram.
const BUCKET_SECONDS: [f64; 16] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0, 60.0, f64::INFINITY];

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
pub struct Histogram {
    buckets: [Counter; BUCKET_SECONDS.len()],
    sum_microseconds: Counter,
}

impl Histogram {
    pub fn observe(&self, duration: Duration) {
        self.buckets[BUCKET_SECONDS.partition_point(|&bound| bound < duration.as_secs_f64())].add(1);
        self.sum_microseconds.add(duration.as_micros() as u64);
    }

    /// Its samples, in Prometheus's text format.
    pub fn samples(&self, name: &str, labels: &str) -> String {
        let (mut text, mut count) = (String::new(), 0);
        for (bound, bucket) in BUCKET_SECONDS.iter().zip(&self.buckets) {
            count += bucket.get();
            let bound = if bound.is_finite() { bound.to_string() } else { "+Inf".to_owned() };
            text += &format!("{name}_bucket{{{labels},le=\"{bound}\"}} {count}\n");
        }
        let seconds = self.sum_microseconds.get() as f64 / 1e6;
        text + &format!("{name}_sum{{{labels}}} {seconds}\n{name}_count{{{labels}}} {count}\n")
    }
}

#[derive(Default)]
pub struct Counters {
    pub answered_queries: Histogram,
    /// Refused, broken off, or given up by the client.
    pub failed_queries: Histogram,
    pub query_tasks: Counter,
    pub whole_validations: Counter,
    pub validations_of_changes: Counter,
    pub update_evaluations: Counter,
    pub requests: Counter,
    pub retry_answers: Counter,
    pub received_bytes: Counter,
    pub parsed_triples: Counter,
    pub unsettled_releases: Counter,
    pub copies_lost: Counter,
    pub copies_fetched: Counter,
    pub scrubbed_bytes: Counter,
}
