//! Takes ownership of a branch, and opens its file system.

use std::{sync::Arc, time::Instant};

use pagefork_protocol::ownership::{OwnerInfo, OwnershipClaim};
use pagefork_types::{Result, TenantId};

use super::{FileServer, FileServerState};
use crate::{
    Volume,
    branch::{Branch, convert_file_error, open_file_system},
    branch_state::{BranchState, Head},
    policy::{BranchHistory, PersistPolicy},
};

impl FileServer {
    /// Takes the branch over from the owner in `info`. Fails with `HeadMoved` if the owner has changed since
    /// `info` was read.
    pub async fn attach_volume(&self, tenant_id: TenantId, info: &OwnerInfo) -> Result<Volume> {
        let FileServerState { client, node_address, budget, .. } = &*self.0;
        let node_lease = client.hold_node_lease(tenant_id, node_address);
        let confirmed_time = Instant::now();
        let head =
            Head::new(client.acquire_ownership(tenant_id, info, node_address.clone()).await?);
        let timeline = info.snapshot.timeline;
        let claim = OwnershipClaim { tenant_id, timeline_id: timeline.id, epoch: head.get_lsn() };

        let file_system = match open_file_system(&head, budget).await {
            Ok(file_system) => file_system,
            Err(error) => {
                self.release_ownership(claim).await;
                return Err(error);
            }
        };
        let history = match (info.snapshot.lsn == timeline.fork_lsn, info.is_throwaway) {
            (true, _) => BranchHistory::NewFork,
            (false, true) => BranchHistory::RestartedThrowaway,
            (false, false) => BranchHistory::Restarted,
        };
        let policy = PersistPolicy::new(&file_system, history);
        let schema_change_count = head.get_tag().schema_change_count;
        let state = BranchState {
            file_system,
            head,
            policy,
            schema_change_count,
            transaction_commit_number: 0,
            operation_count: 0,
            confirmed_time,
        };
        let branch = Arc::new(Branch::new(client.clone(), claim, info, state));
        let volume = Volume::new(self.clone(), branch.clone(), info.is_throwaway);
        branch.clone().watch_ownership(node_lease);
        // With its parent's counters, autovacuum would copy the parent's tables into the fork.
        if history == BranchHistory::NewFork && volume.is_shut_down() {
            let removal = branch.run_transaction(|files| files.remove_statistics());
            removal.await?.map_err(convert_file_error)?;
        }
        branch.start_commit_tasks();
        Ok(volume)
    }
}
