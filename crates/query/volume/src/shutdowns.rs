//! Tells a branch's own clean shutdown from an ancestor's, so that a fork's unlogged tables are empty
//! whether or not its parent was running.

use pagefork_types::Result;

use crate::branch::{Branch, convert_file_error};

/// Has the creation time of the branch that last stopped cleanly.
const SHUTDOWN_FILE_NAME: &str = "pagefork.shutdown";

impl Branch {
    /// Follows each clean stop.
    pub async fn record_shutdown(&self) -> Result<()> {
        if self.has_recorded_shutdown().await? {
            return Ok(());
        }
        self.write_root_file(SHUTDOWN_FILE_NAME, &self.created_at.0.to_le_bytes()).await
    }

    async fn has_recorded_shutdown(&self) -> Result<bool> {
        let content = self.read_root_file(SHUTDOWN_FILE_NAME).await?;
        Ok(content.is_some_and(|content| content == self.created_at.0.to_le_bytes()))
    }

    /// Forces a recovery if `pg_control` records a clean shutdown of an ancestor. Each shutdown writes a
    /// new checkpoint position to that file, so the timeline's own differs from the fork point's. A forced
    /// recovery of the log makes the branch's own head its fork point.
    pub async fn discard_inherited_shutdown(&self) -> Result<()> {
        let head = self.get_snapshot();
        let is_shut_down = self.state.lock().policy.committed_control.is_shut_down;
        if !is_shut_down
            || head.get_info().timeline.parent_id.is_none()
            || (head.get_info().has_lost_fork_point && self.has_recorded_shutdown().await?)
        {
            return Ok(());
        }
        let control_page = self.run_transaction(|files| files.find_control_page()).await?;
        if let Some((page_number, page)) = control_page.map_err(convert_file_error)?
            && head.get_fork_point().read_pages([page_number]).await? == [page]
        {
            let result = self.run_transaction(|files| files.force_recovery()).await?;
            result.map_err(convert_file_error)?;
        }
        Ok(())
    }
}
