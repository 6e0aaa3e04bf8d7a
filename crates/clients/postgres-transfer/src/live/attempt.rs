//! What the steps of one attempt of an import share.

use std::collections::HashMap;

use anyhow::Result;
use tokio_postgres::Client;

use super::{
    progress::Progress,
    schema_hashes::{check_schema_hashes, hash_schema},
    sessions::Sessions,
    state::{Claim, Stage, State, format_stage_update},
    tables::Table,
};
use crate::session::convert_error;

pub struct Attempt<'a> {
    pub sessions: Sessions<'a>,
    /// These two are outside a transaction between the steps.
    pub source: Client,
    pub target: Client,
    pub claim: Claim,
    /// As of the claim.
    pub state: State,
    pub tables: Vec<Table>,
    pub skips_row_check: bool,
    pub report_progress: &'a dyn Fn(Progress),
}

impl Attempt<'_> {
    pub fn report_message(&self, message: &str) {
        (self.report_progress)(Progress::Message(message));
    }

    /// Checks the schema in the snapshot of `source`, whose `search_path` must be `pg_catalog`.
    pub async fn check_schema(&self, source: &Client) -> Result<()> {
        check_schema_hashes(&hash_schema(source).await?, &self.state.plan.schema_hashes)
    }

    pub async fn set_stage(&self, stage: Stage) -> Result<()> {
        self.claim.run_transaction(&self.target, &format_stage_update(stage)).await
    }

    /// Returns the position of each copied table's snapshot, by the table's ID on the source.
    pub async fn read_snapshot_lsns(&self) -> Result<HashMap<u32, u64>> {
        let sql = "SELECT source_id, snapshot_lsn FROM pagefork_import.copied_tables";
        let rows = self.target.query(sql, &[]).await.map_err(convert_error)?;
        Ok(rows.iter().map(|row| (row.get(0), row.get::<_, i64>(1) as u64)).collect())
    }
}
