//! Gives an import with an `Idempotency-Key` one outcome.
//!
//! The commit of the file carries the key, with a hash that includes the file's checksum. A refusal that
//! precedes the upload is stored under the key with a hash that does not. An import that was not inspected
//! can have a second commit, so its response is stored afterwards, under a derived key.

use std::time::Duration;

use axum::body::Bytes;
use futures_util::{Stream, TryStreamExt};
use pagefork_api::{DatabaseChecksum, ImportedDatabase};
use pagefork_auth::Access;
use pagefork_protocol::record::{IdempotencyKey, Record, RecordOutcome, StoredOutcome};
use pagefork_sqlite_format::header::{HEADER_BYTES, SqliteHeader};
use pagefork_types::{Error, Lsn, Result, error};
use tokio::time::{self, Instant};

use super::{
    RestState,
    error::create_outcome_error,
    idempotency::{compute_hash, find_outcome},
};

/// How long a repeated request waits for the first one's second commit.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) struct ImportKey {
    /// Its `request_hash` excludes the file.
    pub key: IdempotencyKey,
    pub is_inspected: bool,
}

impl ImportKey {
    pub fn create_commit_key(self, checksum: &DatabaseChecksum) -> IdempotencyKey {
        let request_hash = compute_hash(&(self.key.request_hash, checksum.format_value())) as u64;
        IdempotencyKey { request_hash, ..self.key }
    }

    fn create_completion_key(self) -> IdempotencyKey {
        IdempotencyKey { key_hash: compute_hash(&("completion", self.key.key_hash)), ..self.key }
    }

    /// Makes `refusal` the key's outcome unless it has one, and returns the outcome.
    pub async fn store_refusal(
        self,
        state: &RestState,
        access: Access,
        refusal: Error,
    ) -> Result<StoredOutcome> {
        let result = store_outcome(state, access, self.key, Err(refusal.clone())).await;
        find_outcome(state, access, self.key.key_hash).await?.ok_or(result.err().unwrap_or(refusal))
    }

    pub async fn store_completion(self, state: &RestState, access: Access, lsn: Lsn) {
        let (key, outcome) = (self.create_completion_key(), RecordOutcome::Committed(lsn));
        if !self.is_inspected
            && let Err(error) = store_outcome(state, access, key, Ok(outcome)).await
        {
            tracing::warn!(%error, %lsn, "cannot store the response to an import");
        }
    }

    /// Returns the response to a request whose key has `outcome`, and whose body is `chunks`.
    pub async fn replay_import(
        self,
        state: &RestState,
        access: Access,
        outcome: StoredOutcome,
        mut chunks: impl Stream<Item = Result<Bytes>> + Unpin,
        file_bytes: Option<u64>,
    ) -> Result<ImportedDatabase> {
        if let (Err(refusal), true) =
            (&outcome.result, outcome.request_hash == self.key.request_hash)
        {
            return Err(refusal.clone());
        }
        let (mut header, mut checksum) = (Vec::new(), DatabaseChecksum::default());
        while let Some(chunk) = chunks.try_next().await? {
            header.extend(chunk.iter().take(HEADER_BYTES - header.len()));
            checksum.add_bytes(&chunk);
        }
        let lsn = match outcome.replay_result(self.create_commit_key(&checksum).request_hash)? {
            RecordOutcome::Committed(lsn) if self.is_inspected => lsn,
            RecordOutcome::Committed(lsn) => {
                self.wait_for_completion(state, access).await.ok_or_else(|| {
                    let message = "its indexes may be stale; run REINDEX";
                    error!(OutcomeUnknown, "the file was imported at lsn={lsn}, but {message}")
                })?
            }
            outcome => return Err(create_outcome_error(&outcome)),
        };
        let size_bytes = SqliteHeader::parse(&header)?.normalize(file_bytes)?;
        Ok(ImportedDatabase { lsn: lsn.0, size_bytes })
    }

    async fn wait_for_completion(self, state: &RestState, access: Access) -> Option<Lsn> {
        let deadline = Instant::now() + COMPLETION_TIMEOUT;
        while Instant::now() < deadline {
            let lookup = find_outcome(state, access, self.create_completion_key().key_hash).await;
            if let Ok(Some(StoredOutcome { result: Ok(RecordOutcome::Committed(lsn)), .. })) =
                lookup
            {
                return Some(lsn);
            }
            time::sleep(POLL_INTERVAL).await;
        }
        None
    }
}

async fn store_outcome(
    state: &RestState,
    Access { tenant_id, principal, .. }: Access,
    key: IdempotencyKey,
    result: Result<RecordOutcome>,
) -> Result<RecordOutcome> {
    state
        .client
        .append_record(tenant_id, principal, Record::StoreOutcome(result.into()), Some(key))
        .await
}
