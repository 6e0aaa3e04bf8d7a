//! The end of an import that follows its source.
//!
//! The comparison uses two snapshots of one position, so it needs no pause of the writes.
//!
//! Invariant: a cutover succeeds only if the branch has every commit of the source, and the source has
//! had no further write and no open writing transaction for [`QUIET_PERIOD`].

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time;

use super::{
    attempt::Attempt,
    follower::Follower,
    sessions::export_snapshot,
    state::{Stage, commit_with, format_stage_update},
    table_copy::compare_tables,
};
use crate::session::convert_error;

const QUIET_PERIOD: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Autovacuum has no user, and an active slot belongs to a consumer of changes.
const OTHER_SESSIONS: &str = "pg_stat_activity WHERE datname = current_database() AND usesysid IS NOT NULL
    AND pid <> pg_backend_pid() AND pid NOT IN (SELECT active_pid FROM pg_replication_slots WHERE active)";

impl Attempt<'_> {
    /// The application must already have stopped its writes.
    pub async fn cut_over(&self, follower: &mut Follower<'_>) -> Result<()> {
        const MESSAGE: &str = "the source still has writes; stop them, or pass --stop-writes";
        follower.drain_source().await?;
        let transaction_count = follower.transaction_count;
        if !self.skips_row_check {
            ensure!(self.is_source_quiet(follower, transaction_count).await?, MESSAGE);
            self.compare_while_following(follower).await?;
        }
        ensure!(self.is_source_quiet(follower, transaction_count).await?, MESSAGE);
        self.finish_following(follower).await
    }

    /// Compares the tables while the application runs, and then makes the source read-only.
    pub async fn stop_writes_and_cut_over(&self, follower: &mut Follower<'_>) -> Result<()> {
        if self.state.stage < Stage::Draining {
            self.prepare_cutover(follower).await?;
            self.set_stage(Stage::Draining).await?;
        }
        self.report_message("Making the source read-only, and ending its sessions");
        self.alter_database("SET default_transaction_read_only = on").await?;
        self.end_sessions().await?;
        follower.drain_source().await?;
        // A session that was starting may have had the former setting, and not been listed yet.
        self.end_sessions().await?;
        follower.drain_source().await?;
        ensure!(
            self.is_source_quiet(follower, follower.transaction_count).await?,
            "the source still has writes, from a prepared transaction or a session that overrides \
             default_transaction_read_only; stop them, and repeat the command"
        );
        self.finish_following(follower).await
    }

    /// Returns once the tables have matched and the lag is small.
    pub async fn prepare_cutover(&self, follower: &mut Follower<'_>) -> Result<()> {
        follower.catch_up().await?;
        if !self.skips_row_check {
            self.compare_while_following(follower).await?;
            follower.catch_up().await?;
        }
        Ok(())
    }

    /// Ends the import of an upgrade. The caller must have locked the source's tables.
    pub async fn finish_locked_import(&self, follower: &mut Follower<'_>) -> Result<()> {
        follower.drain_source().await?;
        let tables = Vec::from_iter(self.tables.iter().filter(|table| !table.is_followed));
        if !tables.is_empty() {
            self.copy_snapshot(&tables).await?;
        }
        Ok(())
    }

    /// Undoes the effect of [`Self::stop_writes_and_cut_over`] on the source.
    pub async fn allow_writes(&self) -> Result<()> {
        // The transaction proves the claim, and delays another one.
        self.claim.begin_transaction(&self.target).await?;
        self.alter_database("RESET default_transaction_read_only").await?;
        commit_with(&self.target, &format_stage_update(Stage::Following)).await?;
        self.report_message("The source accepts writes again");
        if let Err(error) = self.end_sessions().await {
            self.report_message(&format!("warning: its newest sessions stay read-only: {error:#}"));
        }
        Ok(())
    }

    async fn compare_while_following(&self, follower: &mut Follower<'_>) -> Result<()> {
        self.report_message("Comparing the tables");
        let mut connection = self.sessions.connect_for_replication().await?;
        let (source_snapshot_id, lsn) = connection.export_snapshot().await?;
        follower.apply_until(lsn).await?;
        self.check_schema(&self.source).await?;
        let target = self.sessions.connect_to_target().await?;
        let target_snapshot_id = export_snapshot(&target).await?;
        let is_upgrade = self.sessions.server.is_branch;
        let tables = Vec::from_iter(self.tables.iter().filter(|it| it.is_followed || !is_upgrade));
        let comparison = compare_tables(&self.sessions, &tables, &source_snapshot_id, async {
            Ok(target_snapshot_id)
        });
        follower.follow_during(comparison).await?;
        self.report_message(&format!("All {} tables match", tables.len()));
        Ok(())
    }

    /// Returns whether the follower still has applied only `transaction_count` transactions.
    async fn is_source_quiet(
        &self,
        follower: &mut Follower<'_>,
        transaction_count: u64,
    ) -> Result<bool> {
        time::sleep(QUIET_PERIOD).await;
        let sql = format!(
            "SELECT FROM {OTHER_SESSIONS} AND backend_xid IS NOT NULL
            UNION ALL SELECT FROM pg_prepared_xacts WHERE database = current_database()"
        );
        let writer_count = self.source.execute(&sql, &[]).await.map_err(convert_error)?;
        follower.drain_source().await?;
        Ok(writer_count == 0 && follower.transaction_count == transaction_count)
    }

    async fn finish_following(&self, follower: &mut Follower<'_>) -> Result<()> {
        self.check_schema(&self.source).await?;
        follower.commit_sequences(&format_stage_update(Stage::Finished)).await
    }

    async fn alter_database(&self, action: &str) -> Result<()> {
        let sql = format!(
            "DO $$ BEGIN EXECUTE format('ALTER DATABASE %I {action}', current_database()); END $$"
        );
        let result = self.source.batch_execute(&sql).await.map_err(convert_error);
        result.context("cannot alter the source's database")
    }

    /// Ends the database's other sessions, and waits for their exit.
    async fn end_sessions(&self) -> Result<()> {
        let sql = format!("SELECT pid, pg_terminate_backend(pid) FROM {OTHER_SESSIONS}");
        let rows = self.source.query(&sql, &[]).await.map_err(convert_error);
        let rows = rows.context("cannot end the source's sessions")?;
        let process_ids = Vec::from_iter(rows.iter().map(|row| row.get::<_, i32>(0)));
        let sql = "SELECT FROM pg_stat_activity WHERE pid = ANY ($1)";
        while self.source.execute(sql, &[&process_ids]).await.map_err(convert_error)? > 0 {
            time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}
