//! The steps from an import's stored state up to the point where it can follow the source.

use std::time::Duration;

use anyhow::Result;
use tokio::time;
use tokio_postgres::Client;

use super::{
    attempt::Attempt,
    follower::Follower,
    sequences::Sequences,
    sessions::export_snapshot,
    slot::{check_slot, create_slot},
    state::{Stage, commit_with, format_position_update, format_stage_update},
    table_copy::{TableCopy, compare_tables},
    tables::Table,
};

const COPY_REPORT_INTERVAL: Duration = Duration::from_secs(5);

impl Attempt<'_> {
    /// Copies one snapshot. An attempt that ends before all rows are copied leaves none to the next.
    pub async fn copy_once(&self) -> Result<()> {
        if self.state.stage == Stage::Copying {
            self.copy_snapshot(&Vec::from_iter(&self.tables)).await?;
            self.claim.begin_transaction(&self.target).await?;
            let mut sequences = Sequences::list_sequences(&self.source).await?;
            sequences.copy_values(&self.source, &self.target).await?;
            commit_with(&self.target, &format_stage_update(Stage::Indexing)).await?;
        }
        self.build_indexes().await?;
        self.finish_schema(&format_stage_update(Stage::Finished)).await
    }

    /// Copies and compares `tables` in a new snapshot. Unless this is an upgrade, it adds the large objects.
    pub async fn copy_snapshot(&self, tables: &[&Table]) -> Result<()> {
        let snapshot_id = &*export_snapshot(&self.source).await?;
        self.check_schema(&self.source).await?;
        let copy = async {
            self.copy_tables(tables, snapshot_id, None).await?;
            if !self.sessions.server.is_branch {
                let source = (&self.source, snapshot_id);
                self.sessions.copy_large_objects(source, &self.target, Some(self.claim)).await?;
            }
            export_snapshot(&self.target).await
        };
        match self.skips_row_check {
            true => drop(copy.await?),
            false => compare_tables(&self.sessions, tables, snapshot_id, copy).await?,
        }
        commit_with(&self.target, "").await?;
        commit_with(&self.source, "").await?;
        // A table's column may have been altered before its copy locked it.
        self.check_schema(&self.source).await
    }

    /// Creates the slot, or verifies that it continues where the branch ends.
    pub async fn prepare_slot(&mut self, slot_name: &str) -> Result<()> {
        if self.state.applied_lsn != 0 {
            return check_slot(&self.source, slot_name, self.state.applied_lsn).await;
        }
        self.report_message(&format!(
            "Creating replication slot {slot_name}, which waits for the source's open transactions"
        ));
        self.state.applied_lsn =
            create_slot(&self.sessions, &self.source, slot_name, &self.tables).await?;
        let sql = format_position_update(self.state.applied_lsn);
        self.claim.run_transaction(&self.target, &sql).await
    }

    /// Copies what earlier attempts have not. `follower_session` is a further session of the branch.
    pub async fn start_following<'a>(
        &'a self,
        slot_name: &str,
        follower_session: &'a Client,
    ) -> Result<Follower<'a>> {
        if self.state.stage >= Stage::Following {
            return Follower::start_stream(self, follower_session, slot_name).await;
        }
        let snapshot_lsns = self.read_snapshot_lsns().await?;
        let tables =
            Vec::from_iter(self.tables.iter().filter(|it| !snapshot_lsns.contains_key(&it.id)));
        if !tables.is_empty() {
            let mut connection = self.sessions.connect_for_replication().await?;
            let (snapshot_id, lsn) = connection.export_snapshot().await?;
            self.check_schema(&self.source).await?;
            self.copy_tables(&tables, &snapshot_id, Some(lsn)).await?;
        }
        self.build_indexes().await?;
        let mut follower = Follower::start_stream(self, follower_session, slot_name).await?;
        follower.align_tables().await?;
        follower.commit_sequences("").await?;
        self.finish_schema(&format_stage_update(Stage::Following)).await?;
        Ok(follower)
    }

    async fn copy_tables(
        &self,
        tables: &[&Table],
        snapshot_id: &str,
        snapshot_lsn: Option<u64>,
    ) -> Result<()> {
        let copy = TableCopy {
            sessions: &self.sessions,
            claim: self.claim,
            snapshot_id,
            snapshot_lsn,
            copied_bytes: 0.into(),
            copied_table_count: (self.tables.len() - tables.len()).into(),
        };
        let report_copy = || {
            self.report_message(&format!(
                "Copied {} of {} tables, {} MB",
                copy.copied_table_count.get(),
                self.tables.len(),
                copy.copied_bytes.get() / 1_000_000
            ));
        };
        let report_periodically = async {
            loop {
                report_copy();
                time::sleep(COPY_REPORT_INTERVAL).await;
            }
        };
        tokio::select! {
            result = copy.copy_tables(&self.source, &self.target, tables) => result.map(|()| report_copy()),
            result = report_periodically => result,
        }
    }
}
