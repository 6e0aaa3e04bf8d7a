//! The requests with which the library's hooks apply the node's rules. They access no file.

use pagefork_instance_memory::{Errno, Request};
use pagefork_protocol::quota::StorageState;
use pagefork_types::ErrorCode;

use super::channel::Channel;

impl Channel {
    pub fn report_schema_change(&self) {
        let count = &mut self.branch.state.lock().schema_change_count;
        *count = count.wrapping_add(1);
    }

    pub async fn permit_commits(&self, request: &Request) -> Result<(), Errno> {
        let is_permitted =
            self.branch.permit_commits(request.process_id, request.argument as usize);
        if is_permitted.await { Ok(()) } else { Err(Errno::ACCESS) }
    }

    pub async fn persist_data(&self) -> Result<(), Errno> {
        self.branch.try_commit_data().await.map_err(|error| match error.code {
            ErrorCode::StorageFull => Errno::NOSPC,
            _ => Errno::IO,
        })
    }

    pub fn check_is_pruning_harmful(&self) -> Result<(), Errno> {
        if self.branch.is_pruning_harmful() { Ok(()) } else { Err(Errno::ALREADY) }
    }

    pub fn begin_write(&self, request: &Request) -> Result<(), Errno> {
        match self.branch.begin_backend_write(request.process_id, request.argument == 1) {
            StorageState::WithinQuota => Ok(()),
            StorageState::QuotaReached => Err(Errno::DQUOT),
            StorageState::ReserveExhausted => Err(Errno::NOSPC),
        }
    }
}
