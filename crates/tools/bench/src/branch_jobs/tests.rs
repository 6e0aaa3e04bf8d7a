//! Shows that the model accepts a correct backend, and catches each fault of a wrapper around it.

use std::{
    sync::{atomic::AtomicBool, atomic::Ordering},
    time::Duration,
};

use async_trait::async_trait;
use clap::Parser;

use super::{
    BranchJobsOptions, Report,
    backend::{
        Answer, Backend, BranchRef, ForkAnswer, JobError, Session, Statement, StatementResult,
        Target,
    },
    copy_backend::CopyBackend,
    measure_target,
};
use crate::usage::UsageSample;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// A fork has the parent's data from the start of the run, and reports the current position.
    StaleData,
    /// A fork has the parent's data and position from the start of the run.
    StalePosition,
    /// A fork of a level has the data of the level before it.
    MissingLevel,
    /// A commit to a parent also reaches its forks.
    LeakedParentWrite,
    /// A fork's `DELETE` is acknowledged and not applied.
    LostOwnWrite,
    IgnoredDeletion,
    /// Each parent commit is applied, and reported as failed.
    UnknownCommitOutcome,
}

struct FaultyBackend {
    inner: CopyBackend,
    fault: Fault,
    is_loaded: AtomicBool,
    /// The parent and the name of each job's fork.
    forks: parking_lot::Mutex<Vec<(String, String)>>,
    /// The copy `stale`.
    stale_fork: tokio::sync::OnceCell<ForkAnswer>,
}

#[async_trait]
impl Backend for FaultyBackend {
    async fn create_tenant(&self, name: &str) -> Result<(), JobError> {
        self.inner.create_tenant(name).await
    }

    async fn fork_branch(
        &self,
        branch: BranchRef<'_>,
        parent: &str,
        ttl: Option<Duration>,
    ) -> Result<ForkAnswer, JobError> {
        let get_head = async || {
            let parent = BranchRef { name: parent, ..branch };
            self.inner.execute_statements(parent, Vec::new(), None).await?.get_position()
        };
        match self.fault {
            Fault::StaleData | Fault::StalePosition => {
                let stale = BranchRef { name: "stale", ..branch };
                let fork_stale = || self.inner.fork_branch(stale, parent, None);
                let stale_position = self.stale_fork.get_or_try_init(fork_stale).await?.position;
                let fork = self.inner.fork_branch(branch, stale.name, ttl).await?;
                let position =
                    if self.fault == Fault::StaleData { get_head().await? } else { stale_position };
                Ok(ForkAnswer { position, ..fork })
            }
            // A fork that expires during a disk stall would never reach its deletion.
            Fault::IgnoredDeletion => self.inner.fork_branch(branch, parent, None).await,
            Fault::MissingLevel if branch.name == "level-2" => {
                self.inner.fork_branch(branch, "main", ttl).await
            }
            _ => {
                let fork = self.inner.fork_branch(branch, parent, ttl).await?;
                self.forks.lock().push((parent.to_owned(), branch.name.to_owned()));
                Ok(fork)
            }
        }
    }

    async fn delete_branch(&self, branch: BranchRef<'_>) -> Result<(), JobError> {
        self.forks.lock().retain(|(_, name)| name != branch.name);
        match self.fault {
            Fault::IgnoredDeletion => Ok(()),
            _ => self.inner.delete_branch(branch).await,
        }
    }

    async fn execute_statements(
        &self,
        branch: BranchRef<'_>,
        statements: Vec<Statement>,
        session: Option<&mut Session>,
    ) -> Result<Answer, JobError> {
        let is_parent_commit = self.is_loaded.load(Ordering::Relaxed)
            && !branch.is_job_fork()
            && statements[0].sql.starts_with("UPDATE");
        if self.fault == Fault::LostOwnWrite && statements[0].sql.starts_with("DELETE") {
            let result = StatementResult { affected_row_count: 1, ..Default::default() };
            return Ok(Answer::new(vec![result], None));
        }
        if self.fault == Fault::LeakedParentWrite && is_parent_commit {
            let forks = self.forks.lock().clone();
            for (_, name) in forks.iter().filter(|(parent, _)| parent == branch.name) {
                // The fork may have been deleted or have expired.
                let fork = BranchRef { name, ..branch };
                let _ = self.inner.execute_statements(fork, statements.clone(), None).await;
            }
        }
        let answer = self.inner.execute_statements(branch, statements, session).await?;
        match self.fault == Fault::UnknownCommitOutcome
            && is_parent_commit
            && answer.position.unwrap().latest % 3 == 0
        {
            true => Err(JobError::Failure("outcome_unknown".into())),
            false => Ok(answer),
        }
    }

    async fn sample_usage(&self) -> anyhow::Result<UsageSample> {
        self.is_loaded.store(true, Ordering::Relaxed);
        self.inner.sample_usage().await
    }
}

async fn run_with_fault(fault: Fault, depth: u16) -> Report {
    let arguments = format!(
        "branch-jobs --backend copy --tenants 1 --data-megabytes 1 --depth {depth} --rate 50 \
         --warm-up 0.1 --duration 2 --lifetime-scale 0.02 --request-timeout 120"
    );
    let options = BranchJobsOptions::parse_from(arguments.split_whitespace());
    let backend = FaultyBackend {
        inner: CopyBackend::new(tempfile::tempdir().unwrap(), 1 << 30),
        fault,
        is_loaded: AtomicBool::new(false),
        forks: Default::default(),
        stale_fork: Default::default(),
    };
    measure_target(&options, Target::from_peer(backend)).await.unwrap()
}

async fn assert_fault_is_caught(fault: Fault, depth: u16, expected_text: &str) {
    let report = run_with_fault(fault, depth).await;
    let wrong_answer = report.first_wrong_answer.expect("the fault was not caught");
    assert!(wrong_answer.contains(expected_text), "{wrong_answer}");
    assert!(!report.limits_met);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_correct_backend() {
    let Report { wrong_answers, measurement, .. } = run_with_fault(Fault::None, 3).await;
    assert_eq!(wrong_answers, 0);
    assert!(measurement.verified_jobs > 0);
    assert_eq!(measurement.verified_jobs + measurement.failed_jobs, measurement.arrived_jobs);
}

#[tokio::test(flavor = "multi_thread")]
async fn accept_applied_commit_with_unknown_outcome() {
    let Report { wrong_answers, measurement, .. } =
        run_with_fault(Fault::UnknownCommitOutcome, 0).await;
    assert_eq!(wrong_answers, 0);
    assert!(measurement.verified_jobs > 0 && measurement.failed_jobs > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_fork_with_stale_data() {
    assert_fault_is_caught(Fault::StaleData, 0, "expected").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_fork_at_stale_position() {
    assert_fault_is_caught(Fault::StalePosition, 0, "precedes the acknowledged commit").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_missing_level_of_ancestry() {
    assert_fault_is_caught(Fault::MissingLevel, 2, "level-2").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_later_parent_write_in_fork() {
    assert_fault_is_caught(Fault::LeakedParentWrite, 0, "expected").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_lost_own_write() {
    assert_fault_is_caught(Fault::LostOwnWrite, 0, "expected").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn catch_fork_that_survives_deletion() {
    assert_fault_is_caught(Fault::IgnoredDeletion, 0, "readable after its deletion").await;
}
