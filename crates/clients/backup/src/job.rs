//! The state that the tasks of one `create` or `restore` share.

use std::sync::Arc;

use pagefork_sdk::ApiClient;
use pagefork_types::Timestamp;
use tokio::sync::Semaphore;

use crate::{Counter, MessageList, Repository, format::ObjectTag, revocations::RevocationSources};

pub(crate) const MAX_CONCURRENT_BLOCKS: usize = 24;
const MAX_LARGE_COPIES: usize = 4;
const MAX_DIGEST_REQUESTS: usize = 16;

pub(crate) struct BackupJob {
    pub client: ApiClient,
    pub repository: Arc<Repository>,
    pub start_time: Timestamp,
    pub object_tag: ObjectTag,
    /// Whether a copy fails if the tenant's history does not continue that of its previous copy.
    pub requires_continuity: bool,
    pub large_copies: Semaphore,
    pub digest_requests: Semaphore,
    pub read_pages: Counter,
    pub verified_pages: Counter,
    pub previous_backup_errors: MessageList,
}

impl BackupJob {
    pub fn new(client: &ApiClient, repository: &Arc<Repository>, start_time: Timestamp) -> Self {
        Self {
            client: client.clone(),
            repository: repository.clone(),
            start_time,
            object_tag: rand::random(),
            requires_continuity: false,
            large_copies: Semaphore::new(MAX_LARGE_COPIES),
            digest_requests: Semaphore::new(MAX_DIGEST_REQUESTS),
            read_pages: Counter::default(),
            verified_pages: Counter::default(),
            previous_backup_errors: MessageList::default(),
        }
    }
}

pub(crate) struct RestoreJob {
    pub client: ApiClient,
    pub repository: Arc<Repository>,
    pub keeps_tokens: bool,
    pub blocks: Semaphore,
    pub revocation_sources: RevocationSources,
    pub verified_pages: Counter,
}
