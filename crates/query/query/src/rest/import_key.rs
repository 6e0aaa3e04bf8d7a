//! Gives an import with an `Idempotency-Key` one outcome.
//!
//! The commit of the file carries the key, with a hash that includes the file's checksum. A refusal that
//! precedes the upload is stored under the key with a hash that does not.

use axum::body::Bytes;
use futures_util::{Stream, TryStreamExt};
use pagefork_api::{DatabaseChecksum, ImportedDatabase};
use pagefork_auth::Access;
use pagefork_protocol::record::{IdempotencyKey, Record, RecordOutcome, StoredOutcome};
use pagefork_sqlite_format::header::{HEADER_BYTES, SqliteHeader};
use pagefork_types::{Error, Result};

use super::{
    RestState,
    error::create_outcome_error,
    idempotency::{compute_hash, find_outcome},
};

#[derive(Clone, Copy)]
pub(super) struct ImportKey {
    /// Its `request_hash` excludes the file.
    pub key: IdempotencyKey,
}

impl ImportKey {
    pub fn create_commit_key(self, checksum: &DatabaseChecksum) -> IdempotencyKey {
        let request_hash = compute_hash(&(self.key.request_hash, checksum.format_value())) as u64;
        IdempotencyKey { request_hash, ..self.key }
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

    /// Returns the response to a request whose key has `outcome`, and whose body is `chunks`.
    pub async fn replay_import(
        self,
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
            RecordOutcome::Committed(lsn) => lsn,
            outcome => return Err(create_outcome_error(&outcome)),
        };
        let size_bytes = SqliteHeader::parse(&header)?.normalize(file_bytes)?;
        Ok(ImportedDatabase { lsn: lsn.0, size_bytes })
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
