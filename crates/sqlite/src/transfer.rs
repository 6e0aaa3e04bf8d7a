//! Copies a whole database file into or out of a branch, with memory that does not depend on its size.
//!
//! Invariants:
//! - An import is one commit, which is sent only after the whole file has arrived.
//! - An export reads one snapshot, which holds a lease until the stream is dropped.

use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use pagefork_client::{BranchAddress, BranchLock, CommitBuilder, Snapshot};
use pagefork_protocol::{
    storage::MAX_PAGES_PER_READ,
    tenant::{Engine, TimelineAttributes},
};
use pagefork_types::{
    Lsn, PageNumber, Result, ensure, error,
    sqlite_header::{HEADER_BYTES, SqliteHeader, check_completeness},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{Permit, SqliteEngine, engine_tag::generate_import_tag, yield_before_work};

const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_READ_COUNT: usize = 6;
/// Covers the chunks of an import, or the reads of an export, that are in flight.
const MAX_BUFFER_BYTES: u64 = 8 << 20;
/// The B-tree header of `sqlite_schema` begins like this if it is a leaf without cells.
const EMPTY_SCHEMA_PREFIX: [u8; 5] = [13, 0, 0, 0, 0];

/// The right to import into a branch that is empty. Other writers wait until it is dropped.
pub struct DatabaseImport {
    engine: SqliteEngine,
    builder: CommitBuilder,
    base: Snapshot,
    lock: BranchLock,
}

impl SqliteEngine {
    pub async fn begin_import(&self, branch: &BranchAddress) -> Result<DatabaseImport> {
        let (base, lock) = self.0.client.lock_branch(branch, LOCK_TIMEOUT).await?;
        check_engine(&base)?;
        ensure!(
            base.get_info().attributes.page_count == 0
                || base.read_page(0).await?[HEADER_BYTES..].starts_with(&EMPTY_SCHEMA_PREFIX),
            AlreadyExists,
            "branch {:?} is not empty; import into a new tenant, or drop all tables and views first",
            branch.name
        );
        let builder = CommitBuilder::new(base.clone(), branch.principal, Vec::new());
        Ok(DatabaseImport { engine: self.clone(), builder, base, lock })
    }

    /// Returns the size of the snapshot's database file, and its content.
    pub async fn export_database(
        &self,
        snapshot: Snapshot,
    ) -> Result<(u64, impl Stream<Item = Result<Bytes>> + use<>)> {
        check_engine(&snapshot)?;
        let info = snapshot.get_info();
        let page_size = u64::from(info.layout.page_size);
        let stored_bytes = u64::from(info.attributes.page_count) * page_size;
        let header = SqliteHeader::parse(&snapshot.read_page(0).await?).ok();
        let size_bytes = (header.and_then(|header| header.get_size_bytes()))
            .map_or(stored_bytes, |size_bytes| size_bytes.min(stored_bytes));
        let memory_permit = self.reserve_buffers(&snapshot, size_bytes)?;

        let window_bytes = MAX_PAGES_PER_READ as u64 * page_size;
        let read_window = move |start: u64| {
            let (snapshot, _memory_permit) = (snapshot.clone(), &memory_permit);
            let end = size_bytes.min(start + window_bytes);
            let range = (start / page_size) as PageNumber..end.div_ceil(page_size) as PageNumber;
            AbortOnDropHandle::new(tokio::spawn(async move {
                let mut bytes = snapshot.read_range_uncached(range).await?.concat();
                bytes.truncate((end - start) as usize);
                Ok(bytes.into())
            }))
        };
        let chunks = stream::iter((0..size_bytes).step_by(window_bytes as usize))
            .map(read_window)
            .buffered(CONCURRENT_READ_COUNT)
            .map(|result| result.map_err(|cause| error!(Internal, "a read failed: {cause}"))?);
        Ok((size_bytes, chunks))
    }

    fn reserve_buffers(&self, snapshot: &Snapshot, size_bytes: u64) -> Result<Permit> {
        let budget = &self.0.scratch_space.memory_budget;
        let mut permit = budget.create_permit(snapshot.get_tenant_id());
        permit.grow_to(size_bytes.min(MAX_BUFFER_BYTES) as usize)?;
        Ok(permit)
    }
}

impl DatabaseImport {
    /// Commits the file whose content is `chunks`, unless one of them is an error. Returns the commit's
    /// LSN and the database's size.
    pub async fn import_file(
        self,
        chunks: impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static,
        file_bytes: Option<u64>,
    ) -> Result<(Lsn, u64)> {
        let (engine, tenant_id) = (self.engine.clone(), self.base.get_tenant_id());
        let quota = engine.get_tenant_quota(tenant_id);
        engine.run_task(tenant_id, &quota, self.commit_chunks(chunks, file_bytes)).await
    }

    async fn commit_chunks(
        mut self,
        mut chunks: impl Stream<Item = Result<Bytes>> + Unpin,
        file_bytes: Option<u64>,
    ) -> Result<(Lsn, u64)> {
        let page_size = self.base.get_info().layout.page_size as usize;
        let mut buffer = Vec::new();
        while buffer.len() < HEADER_BYTES
            && let Some(chunk) = chunks.try_next().await?
        {
            buffer.extend_from_slice(&chunk);
        }
        let mut header = SqliteHeader::parse(&buffer)?;
        let size_bytes = header.normalize(file_bytes)?;
        buffer[..HEADER_BYTES].copy_from_slice(header.as_bytes());
        let page_count = PageNumber::try_from(size_bytes.div_ceil(page_size as u64))
            .map_err(|_| error!(TooLarge, "a file of {size_bytes} bytes exceeds the size limit"))?;
        let _memory_permit = self.engine.reserve_buffers(&self.base, size_bytes)?;

        let mut chunks = stream::iter([Ok(Bytes::from(buffer))]).chain(chunks);
        let (mut page, mut page_number, mut offset) = (Vec::with_capacity(page_size), 0, 0);
        while let Some(chunk) = chunks.try_next().await? {
            let mut remainder = &chunk[..chunk.len().min((size_bytes - offset) as usize)];
            while !remainder.is_empty() {
                let part;
                (part, remainder) = remainder.split_at(remainder.len().min(page_size - page.len()));
                page.extend_from_slice(part);
                offset += part.len() as u64;
                if page.len() == page_size || offset == size_bytes {
                    page.resize(page_size, 0);
                    // Separate allocations, because the page cache may keep any one of them.
                    let full_page = std::mem::replace(&mut page, Vec::with_capacity(page_size));
                    self.builder.write_page(page_number, full_page.into()).await?;
                    page_number += 1;
                }
            }
            yield_before_work(0).await;
        }
        check_completeness(offset, size_bytes)?;
        let attributes = TimelineAttributes {
            page_count,
            engine_tag: generate_import_tag(self.base.get_info().attributes.engine_tag),
        };
        let snapshot = self.builder.commit(attributes, Some(self.lock)).await?;
        Ok((snapshot.get_info().lsn, size_bytes))
    }
}

pub(crate) fn check_engine(snapshot: &Snapshot) -> Result<()> {
    ensure!(
        snapshot.get_info().engine == Engine::Sqlite,
        InvalidArgument,
        "this tenant's engine is postgres, so its branches are not SQLite files"
    );
    Ok(())
}
