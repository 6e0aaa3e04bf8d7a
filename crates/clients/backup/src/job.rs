//! The state that the tasks of one `create` or `restore` share.

use std::sync::Arc;

use pagefork_sdk::ApiClient;
use pagefork_types::Timestamp;
use tokio::sync::Semaphore;

use crate::{Counter, MessageList, Repository, revocations::RevocationSources};

pub(crate) const MAX_CONCURRENT_BLOCKS: usize = 24;

pub(crate) struct BackupJob {
    pub client: ApiClient,
    pub repository: Arc<Repository>,
    pub start_time: Timestamp,
    pub large_copies: Semaphore,
    pub digest_requests: Semaphore,
    pub read_pages: Counter,
    pub verified_pages: Counter,
    pub previous_backup_errors: MessageList,
}

pub(crate) struct RestoreJob {
    pub client: ApiClient,
    pub repository: Arc<Repository>,
    pub blocks: Semaphore,
    pub revocation_sources: RevocationSources,
    pub verified_pages: Counter,
}
