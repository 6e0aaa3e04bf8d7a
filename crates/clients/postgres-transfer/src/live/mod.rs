//! `pagefork import --from`, which copies a running server's database and can apply its later changes.
//! See journal/decisions/live-import.md.
//!
//! The client does all the work, because an instance has no network. It keeps its progress in the
//! target, so that an attempt can end at any point and the next one continues.

mod attempt;
mod cutover;
mod follower;
mod initial_copy;
mod pgoutput;
mod prefetch;
mod preparation;
mod progress;
mod replication;
mod replication_login;
mod retry;
mod row_statements;
mod row_writer;
mod schema;
mod schema_hashes;
mod sequences;
mod sessions;
mod slot;
mod source_server;
mod state;
mod table_copy;
mod tables;
mod tls;
mod upgrade;
mod write_pause;

use std::{future::pending, time::Duration};

use anyhow::{Result, anyhow, bail, ensure};
use pagefork_sdk::{ApiClient, Branch};
use pagefork_sqlite_transfer::SignalListener;
use tokio::time;
use tokio_postgres::Client;

use self::{
    attempt::Attempt,
    retry::is_transient,
    schema_hashes::SchemaChange,
    sessions::Sessions,
    slot::drop_slot,
    state::{Stage, State},
    tables::list_tables,
};
pub use self::{
    progress::{Lag, Progress},
    source_server::{SourceServer, split_password},
    upgrade::BranchUpgrade,
};
use crate::{
    export::select_database,
    import::{PostgresImportOptions, check_schema, has_objects},
    properties::connect_for_catalog_queries,
    session::{convert_error, enable_writes},
};

const RETRY_DELAY: Duration = Duration::from_secs(1);
const DROP_STATE: &str = "DROP SCHEMA pagefork_import CASCADE";

#[derive(Clone, Copy, PartialEq)]
pub enum LiveImportMode {
    /// Copies one snapshot, without a slot.
    Copy,
    /// Runs until it is interrupted.
    Follow,
    Cutover {
        stops_writes: bool,
    },
    /// Removes the slot and the progress, and keeps the rows.
    Cancel,
    /// Creates the tables. With `follows`, it also copies them and catches up.
    PrepareUpgrade {
        follows: bool,
    },
    /// Completes the tables, which the caller has locked on the source. It makes only one attempt.
    FinishUpgrade {
        follows: bool,
    },
}

impl LiveImportMode {
    fn uses_slot(self) -> bool {
        match self {
            Self::PrepareUpgrade { follows } | Self::FinishUpgrade { follows } => follows,
            _ => self != Self::Copy,
        }
    }
}

pub struct LiveImport<'a> {
    pub api_client: &'a ApiClient,
    pub tenant: &'a str,
    pub branch: &'a Branch,
    pub server: &'a SourceServer,
    pub mode: LiveImportMode,
    pub options: &'a PostgresImportOptions,
    /// The number of sessions that copy, index or compare at once.
    pub job_count: usize,
    pub report_progress: &'a dyn Fn(Progress),
}

/// What a process knows across its attempts.
#[derive(Default)]
struct Run {
    process_id: i64,
    /// Before both servers have answered once, a connection failure probably is a wrong address.
    has_connected: bool,
    has_claimed: bool,
    is_dropping_state: bool,
    /// The slot that this import may have left on the source.
    slot_name: Option<String>,
}

impl LiveImport<'_> {
    /// Returns what would prevent the import. It changes the branch, which must be a temporary fork.
    pub async fn list_obstacles(&self) -> Result<Vec<String>> {
        let url = &self.format_target_url();
        let (sessions, source) =
            Sessions::connect(self.server, self.api_client, url, self.job_count).await?;
        match self.read_schema(&sessions, &source).await? {
            Ok(schema) => {
                check_schema(self.api_client, &self.branch.url, schema.archive.path(), self.options)
                    .await
            }
            Err(obstacles) => Ok(obstacles),
        }
    }

    /// Repeats an attempt that has lost a connection.
    pub async fn run_import(&self) -> Result<()> {
        let mut signals = SignalListener::new()?;
        let mut run = Run { process_id: rand::random(), ..Run::default() };
        let may_retry = !matches!(self.mode, LiveImportMode::FinishUpgrade { .. });
        let error = loop {
            let error = match self.run_attempt(&mut run, &mut signals).await {
                Err(error) if may_retry && run.has_connected && is_transient(&error) => error,
                Err(error) => break error,
                Ok(()) => return Ok(()),
            };
            self.report_message(&format!("warning: retrying after: {error:#}"));
            let delay = async {
                time::sleep(RETRY_DELAY).await;
                Ok(())
            };
            if let Err(error) = signals.run_until_signal(delay).await {
                break error;
            }
        };
        let error = match (error.is::<SchemaChange>(), self.server.is_branch) {
            (false, _) => error,
            (true, true) => anyhow!("{error:#}\nhint: repeat the command between migrations"),
            (true, false) => anyhow!(
                "{error:#}\nhint: if these objects are new, drop them and repeat the command; otherwise \
                 pass --cancel, and import into an empty database again"
            ),
        };
        let Some(slot_name) = run.slot_name.filter(|_| !self.server.is_branch) else {
            return Err(error);
        };
        Err(anyhow!(
            "{error:#}\nnote: the source retains WAL for slot {slot_name} until a cutover or --cancel; \
             the same command resumes the import"
        ))
    }

    fn report_message(&self, message: &str) {
        (self.report_progress)(Progress::Message(message));
    }

    fn format_target_url(&self) -> String {
        select_database(&self.branch.url, self.options.database.as_deref())
    }

    async fn connect_to_target(&self) -> Result<Client> {
        let target =
            connect_for_catalog_queries(self.api_client, &self.format_target_url()).await?;
        enable_writes(&target).await.map(|()| target)
    }

    async fn run_attempt(&self, run: &mut Run, signals: &mut SignalListener) -> Result<()> {
        let url = &self.format_target_url();
        let connect = Sessions::connect(self.server, self.api_client, url, self.job_count);
        let (sessions, source) = signals.run_until_signal(connect).await?;
        let read_new_schema = async {
            let target = self.connect_to_target().await?;
            run.has_connected = true;
            if State::read_state(&target).await?.is_some() || run.has_claimed {
                return Ok(None);
            }
            if self.mode == LiveImportMode::Cancel {
                self.report_warnings(&source, include_str!("list_warnings.sql")).await?;
                bail!("the branch has no import to cancel");
            }
            ensure!(
                !has_objects(&target).await?,
                "the branch's database is not empty, and has no import to resume\n\
                 hint: import into a new tenant, or run CREATE DATABASE and name it in --database"
            );
            let schema = self.read_schema(&sessions, &source).await?;
            schema.map(Some).map_err(|list| anyhow!("nothing was changed:\n{}", list.join("\n")))
        };
        if let Some(schema) = signals.run_until_signal(read_new_schema).await? {
            self.report_message("Creating the tables");
            // It handles signals itself, to restore the locale.
            Box::pin(self.create_tables(schema, run.process_id)).await?;
        }
        signals.run_until_signal(Box::pin(self.resume_import(run, sessions, source))).await
    }

    async fn resume_import(
        &self,
        run: &mut Run,
        mut sessions: Sessions<'_>,
        source: Client,
    ) -> Result<()> {
        let target = sessions.connect_to_target().await?;
        let Some(state) = State::read_state(&target).await? else {
            ensure!(
                run.is_dropping_state,
                "the import has ended: another command has finished or cancelled it, or the branch was reset"
            );
            return Ok(());
        };
        // A later reset ends the session.
        let branch = self.api_client.get_branch(self.tenant, &self.branch.name).await?;
        if !self.check_state(&state, &branch)? {
            return target.batch_execute(DROP_STATE).await.map_err(convert_error);
        }
        run.slot_name = state.plan.slot_name.clone();
        let (claim, state) = state.claim_import(&target, run.process_id, !run.has_claimed).await?;
        run.has_claimed = true;
        sessions.select_encoding(&target).await?;
        let mut tables = list_tables(&source, &sessions.encoding).await?;
        for table in &mut tables {
            table.is_followed &= !state.plan.unfollowed_ids.contains(&table.id);
        }
        let mut attempt = Attempt {
            tables,
            sessions,
            source,
            target,
            claim,
            state,
            skips_row_check: self.options.skip_row_check,
            report_progress: self.report_progress,
        };
        let is_preparation = matches!(self.mode, LiveImportMode::PrepareUpgrade { .. });
        let is_cutover = matches!(self.mode, LiveImportMode::Cutover { .. });
        if attempt.state.stage == Stage::Draining && !is_cutover {
            attempt.allow_writes().await?;
        }
        if attempt.state.stage < Stage::Finished && self.mode != LiveImportMode::Cancel {
            attempt.check_schema(&attempt.source).await?;
            match &run.slot_name {
                Some(slot_name) => self.follow_source(&mut attempt, slot_name).await?,
                None if is_preparation => {}
                None => attempt.copy_once().await?,
            }
        }
        if is_preparation {
            return Ok(());
        }
        if let Some(slot_name) = run.slot_name.clone()
            && !drop_slot(&attempt.sessions, &attempt.source, &slot_name).await?
        {
            self.report_message(&format!("warning: this server has no slot {slot_name}"));
        }
        (run.slot_name, run.is_dropping_state) = (None, true);
        claim.run_transaction(&attempt.target, DROP_STATE).await
    }

    /// Returns false if the branch has only inherited `state`, and the mode removes that.
    fn check_state(&self, State { plan, .. }: &State, branch: &Branch) -> Result<bool> {
        if self.mode == LiveImportMode::Cancel {
            return Ok(plan.is_for_branch(branch));
        }
        ensure!(
            plan.is_for_branch(branch) && plan.timeline_id == branch.timeline_id,
            "the import began on another branch, or before a reset, and cannot continue here; \
             --cancel removes its progress from this branch"
        );
        ensure!(
            plan.slot_name.is_some() == self.mode.uses_slot(),
            "the import began {} --follow or --cutover, and must continue so; --cancel ends it",
            if plan.slot_name.is_some() { "with" } else { "without" }
        );
        Ok(true)
    }

    async fn follow_source(&self, attempt: &mut Attempt<'_>, slot_name: &str) -> Result<()> {
        attempt.prepare_slot(slot_name).await?;
        let follow = async {
            let session = attempt.sessions.connect_to_target().await?;
            let follower = &mut attempt.start_following(slot_name, &session).await?;
            if !self.server.is_branch {
                self.report_message("Following the source; the branch can be forked");
            }
            match self.mode {
                LiveImportMode::Cutover { stops_writes: false } => attempt.cut_over(follower).await,
                LiveImportMode::Cutover { .. } => attempt.stop_writes_and_cut_over(follower).await,
                LiveImportMode::PrepareUpgrade { .. } => attempt.prepare_cutover(follower).await,
                LiveImportMode::FinishUpgrade { .. } => {
                    attempt.finish_locked_import(follower).await
                }
                _ => follower.follow_during(pending()).await,
            }
        };
        let Err(error) = follow.await else { return Ok(()) };
        let read_state = async || State::read_state(&attempt.target).await.ok().flatten();
        if !is_transient(&error)
            && read_state().await.is_some_and(|state| state.stage == Stage::Draining)
            && let Err(cause) = attempt.allow_writes().await
        {
            self.report_message(&format!("warning: the source may stay read-only: {cause:#}"));
        }
        Err(error)
    }
}
