//! The progress of an import, in the schema `pagefork_import` of its target.
//!
//! Invariants:
//! - Progress commits in the transaction that makes it, so an unknown outcome is resolved by reading it.
//! - Each transaction first locks the state and checks its [`Claim`], so only the newest attempt writes.

use anyhow::{Context, Result, ensure};
use pagefork_sdk::Branch;
use serde::{Deserialize, Serialize};
use tokio_postgres::{Client, SimpleQueryMessage, types::Type};

use crate::session::convert_error;

const CREATE_TABLES: &str = "CREATE SCHEMA pagefork_import;
    COMMENT ON SCHEMA pagefork_import IS 'The progress of pagefork import --from';
    CREATE TABLE pagefork_import.state (plan text NOT NULL, stage smallint NOT NULL DEFAULT 0,
        applied_lsn bigint NOT NULL DEFAULT 0, process_id bigint NOT NULL, attempt_id bigint NOT NULL DEFAULT 0);
    CREATE TABLE pagefork_import.copied_tables (source_id oid PRIMARY KEY, snapshot_lsn bigint NOT NULL);
    CREATE TABLE pagefork_import.scripts (id integer PRIMARY KEY, script bytea NOT NULL)";
/// An earlier attempt may be paused or cut off inside a transaction.
const END_EARLIER_TRANSACTIONS: &str = "SELECT pg_terminate_backend(pid) FROM pg_locks
    WHERE relation = 'pagefork_import.state'::regclass AND mode = 'RowShareLock' AND pid <> pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())";
const TAKEOVER_MESSAGE: &str = "another pagefork import has taken this import over";

/// What does not change during an import.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// Forks, resets and restores inherit the state, but must not consume the slot.
    pub tenant_id: u64,
    pub branch_id: u64,
    pub timeline_id: u64,
    /// Also the name of the publication. `None` if the import does not follow.
    pub slot_name: Option<String>,
    /// The result of `hash_schema.sql` for the imported schema.
    pub schema_hashes: String,
    /// The source's tables that an upgrade cannot follow.
    pub unfollowed_ids: Vec<u32>,
}

impl Plan {
    pub fn is_for_branch(&self, branch: &Branch) -> bool {
        (self.tenant_id, self.branch_id) == (branch.tenant_id, branch.id)
    }
}

/// The numbers are stored.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Stage {
    Copying = 0,
    Indexing = 1,
    Following = 2,
    /// The tables have matched, and the source may be read-only.
    Draining = 3,
    /// Only the slot, the publication and this state remain to be dropped.
    Finished = 4,
}

pub struct State {
    pub plan: Plan,
    pub stage: Stage,
    /// The branch has each transaction that commits before this position of the source. Zero without a slot.
    pub applied_lsn: u64,
    /// A random number of the process that last claimed the import.
    pub process_id: i64,
}

impl State {
    /// `target` must be in a transaction.
    pub async fn create_state(target: &Client, plan: &Plan, process_id: i64) -> Result<()> {
        target.batch_execute(CREATE_TABLES).await.map_err(convert_error)?;
        let sql = "INSERT INTO pagefork_import.state (plan, process_id) VALUES ($1, $2)";
        let plan = serde_json::to_string(plan)?;
        let parameters = [(&plan as _, Type::TEXT), (&process_id as _, Type::INT8)];
        target.execute_typed(sql, &parameters).await.map(drop).map_err(convert_error)
    }

    pub async fn read_state(target: &Client) -> Result<Option<Self>> {
        let sql = "SELECT to_regclass('pagefork_import.state') IS NOT NULL";
        if !target.query_one_scalar::<bool, _>(sql, &[]).await.map_err(convert_error)? {
            return Ok(None);
        }
        let sql = "SELECT plan, stage, applied_lsn, process_id FROM pagefork_import.state";
        let row = target.query_one(sql, &[]).await.map_err(convert_error)?;
        let stages =
            [Stage::Copying, Stage::Indexing, Stage::Following, Stage::Draining, Stage::Finished];
        let stage = stages.into_iter().find(|&stage| stage as i16 == row.get::<_, i16>(1));
        let plan: Plan = serde_json::from_str(row.try_get(0)?)?;
        // Any writer of the branch can change it, and it becomes part of the source's statements.
        let mut name_bytes = plan.slot_name.iter().flat_map(|name| name.bytes());
        ensure!(
            name_bytes.all(|byte| byte.is_ascii_alphanumeric() || byte == b'_')
                && plan.slot_name.as_ref().is_none_or(|name| name.starts_with("pagefork_")),
            "pagefork_import.state has an invalid slot_name"
        );
        Ok(Some(Self {
            plan,
            stage: stage.context("pagefork_import.state has an unknown stage")?,
            applied_lsn: row.try_get::<_, i64>(2)? as u64,
            process_id: row.try_get(3)?,
        }))
    }

    /// Ends every earlier attempt, and returns the state that they left. Only the first claim of a
    /// process takes the import from another.
    pub async fn claim_import(
        &self,
        target: &Client,
        process_id: i64,
        is_first_claim: bool,
    ) -> Result<(Claim, Self)> {
        ensure!(is_first_claim || self.process_id == process_id, TAKEOVER_MESSAGE);
        let claim = Claim { attempt_id: rand::random() };
        let sql = "UPDATE pagefork_import.state SET process_id = $1, attempt_id = $2 WHERE $3 OR process_id = $1";
        target.batch_execute(END_EARLIER_TRANSACTIONS).await.map_err(convert_error)?;
        let result = target.execute(sql, &[&process_id, &claim.attempt_id, &is_first_claim]).await;
        ensure!(result.map_err(convert_error)? == 1, TAKEOVER_MESSAGE);
        Ok((claim, Self::read_state(target).await?.context(TAKEOVER_MESSAGE)?))
    }
}

#[derive(Clone, Copy)]
pub struct Claim {
    attempt_id: i64,
}

impl Claim {
    pub async fn begin_transaction(self, target: &Client) -> Result<()> {
        self.lock_state(target, "BEGIN;").await
    }

    /// `target` must be in a transaction.
    pub async fn check_claim(self, target: &Client) -> Result<()> {
        self.lock_state(target, "").await
    }

    async fn lock_state(self, target: &Client, prefix: &str) -> Result<()> {
        let sql = format!(
            "{prefix} SELECT FROM pagefork_import.state WHERE attempt_id OPERATOR(pg_catalog.=) '{}' FOR SHARE",
            self.attempt_id
        );
        let messages = target.simple_query(&sql).await.map_err(convert_error)?;
        ensure!(
            matches!(messages.last(), Some(SimpleQueryMessage::CommandComplete(1))),
            TAKEOVER_MESSAGE
        );
        Ok(())
    }

    pub async fn run_transaction(self, target: &Client, sql: &str) -> Result<()> {
        self.begin_transaction(target).await?;
        commit_with(target, sql).await
    }
}

/// Ends the transaction of `target` with the statements `sql`.
pub async fn commit_with(target: &Client, sql: &str) -> Result<()> {
    target.batch_execute(&format!("{sql}; COMMIT")).await.map_err(convert_error)
}

pub fn format_stage_update(stage: Stage) -> String {
    format!("UPDATE pagefork_import.state SET stage = {}", stage as i16)
}

pub fn format_position_update(applied_lsn: u64) -> String {
    format!("UPDATE pagefork_import.state SET applied_lsn = {}", applied_lsn as i64)
}
