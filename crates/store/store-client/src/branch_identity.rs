//! The lookups of an open transaction, which must find the branch of its snapshot again.

use std::time::Duration;

use pagefork_protocol::{
    lookup::{IsTimelinePurged, SnapshotInfo},
    tenant::Position,
};
use pagefork_types::{Error, ErrorCode, Result, TenantId, ensure, error};

use crate::{BranchAddress, BranchLock, Client, Snapshot};

impl Client {
    /// Opens the head, subject to [`Self::check_same_branch`].
    pub async fn open_same_branch(
        &self,
        branch: &BranchAddress,
        snapshot: &SnapshotInfo,
    ) -> Result<Snapshot> {
        let result = self.open_statement_snapshot(branch, Position::Head).await;
        self.check_same_branch(branch.tenant_id, snapshot, result.as_ref().map(Snapshot::get_info))
            .await?;
        result
    }

    /// [`Self::lock_branch`], subject to [`Self::check_same_branch`].
    pub async fn lock_same_branch(
        &self,
        branch: &BranchAddress,
        snapshot: &SnapshotInfo,
        timeout: Duration,
    ) -> Result<(Snapshot, BranchLock)> {
        let result = self.lock_branch(branch, timeout).await;
        let head = result.as_ref().map(|(head, _)| head.get_info());
        self.check_same_branch(branch.tenant_id, snapshot, head).await?;
        result
    }

    /// Fails if `head`, the result of a later lookup of the same name, shows that the branch of `snapshot`
    /// has been reset or deleted, even if that was undone. It leaves other errors to the caller.
    pub async fn check_same_branch(
        &self,
        tenant_id: TenantId,
        snapshot: &SnapshotInfo,
        head: Result<&SnapshotInfo, &Error>,
    ) -> Result<()> {
        let timeline_id = snapshot.timeline.id;
        match head {
            Ok(head)
                if (head.timeline.id, head.undelete_lsn)
                    != (timeline_id, snapshot.undelete_lsn) => {}
            Err(error) if error.code == ErrorCode::BranchNotFound => {
                let request = IsTimelinePurged { tenant_id, timeline_id };
                let is_purged = self.0.cluster.query_tenant(&request);
                ensure!(
                    !Box::pin(is_purged).await?,
                    PositionNotRetained,
                    "the branch was purged during the transaction"
                );
            }
            _ => return Ok(()),
        }
        Err(error!(TimelineReplaced, "the branch was reset or deleted during the transaction"))
    }
}
