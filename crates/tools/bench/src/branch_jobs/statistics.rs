//! Counts and latencies of the jobs that arrived in one window, whenever they end.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{backend::JobError, failures::Failures};
use crate::latency::{LatencyHistogram, LatencySummary};

/// The number of failures, and of wrong answers, that each window prints.
const MAX_PRINTED_ERROR_COUNT: u64 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// From the scheduled arrival to the first row.
    FirstRow,
    /// From the scheduled arrival to the fork request: the load generator's own delay.
    Dispatch,
    Fork,
    /// A fork request that was refused because of overload.
    Refusal,
    /// Opening a PostgreSQL session, which starts the branch's instance if none runs. It counts
    /// towards `FirstRow`, and towards no other step.
    Connect,
    Migration,
    Read,
    /// A statement of the interactive transaction.
    TransactionStatement,
    /// A commit on a fork or on a parent.
    Commit,
    FinalRead,
    Delete,
    /// A request for a raw page, which always reaches a storage node.
    PageProbe,
    /// The part of it between the query node and the storage node.
    ProbeRead,
}

pub type SharedStatistics = Arc<Mutex<Statistics>>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub arrival_count: u64,
    /// The jobs that have reached their lifetime, or failed before it.
    pub active_end_count: u64,
    #[serde(skip)]
    pub last_active_end: Option<Instant>,
    pub verified_count: u64,
    /// The jobs that ended with an error or a timeout.
    pub failure_count: u64,
    /// The jobs that did not start because too many were active, or their query node was overloaded.
    pub refusal_count: u64,
    pub wrong_answer_count: u64,
    pub checked_deletion_count: u64,
    pub checked_expiry_count: u64,
    pub first_wrong_answer: Option<String>,
    pub failures: Failures,
    latencies: BTreeMap<Step, LatencyHistogram>,
}

impl Statistics {
    pub fn record_latency(&mut self, step: Step, latency: Duration) {
        self.latencies.entry(step).or_default().record_latency(latency);
    }

    pub fn record_active_end(&mut self) {
        self.active_end_count += 1;
        self.last_active_end = Some(Instant::now());
    }

    pub fn record_refusal(&mut self) {
        self.refusal_count += 1;
        self.record_active_end();
    }

    pub fn record_outcome(&mut self, outcome: Result<(), JobError>) {
        match outcome {
            Ok(()) => self.verified_count += 1,
            Err(error) => self.record_error(error),
        }
    }

    pub fn record_error(&mut self, error: JobError) {
        let count = match &error {
            JobError::WrongAnswer(message) => {
                self.first_wrong_answer.get_or_insert_with(|| message.clone());
                &mut self.wrong_answer_count
            }
            JobError::Overloaded(_) => return self.refusal_count += 1,
            JobError::Failure(message) | JobError::BranchNotFound(message) => {
                self.failures.record_failure(message, SystemTime::now());
                &mut self.failure_count
            }
        };
        *count += 1;
        if *count <= MAX_PRINTED_ERROR_COUNT {
            eprintln!("{error}");
        }
    }

    pub fn sum_statistics<'a>(parts: impl IntoIterator<Item = &'a SharedStatistics>) -> Self {
        let mut sum = Self::default();
        parts.into_iter().for_each(|part| sum.add_statistics(&part.lock()));
        sum
    }

    pub fn add_statistics(&mut self, other: &Self) {
        self.arrival_count += other.arrival_count;
        self.active_end_count += other.active_end_count;
        self.last_active_end = self.last_active_end.max(other.last_active_end);
        self.verified_count += other.verified_count;
        self.failure_count += other.failure_count;
        self.refusal_count += other.refusal_count;
        self.wrong_answer_count += other.wrong_answer_count;
        self.checked_deletion_count += other.checked_deletion_count;
        self.checked_expiry_count += other.checked_expiry_count;
        self.failures.add_failures(&other.failures);
        if self.first_wrong_answer.is_none() {
            self.first_wrong_answer.clone_from(&other.first_wrong_answer);
        }
        for (step, histogram) in &other.latencies {
            self.latencies.entry(*step).or_default().add_histogram(histogram);
        }
    }

    pub fn get_latency(&self, step: Step) -> LatencySummary {
        self.latencies.get(&step).map(LatencyHistogram::get_summary).unwrap_or_default()
    }

    pub fn list_latencies(&self) -> BTreeMap<Step, LatencySummary> {
        self.latencies.iter().map(|(step, histogram)| (*step, histogram.get_summary())).collect()
    }
}
