//! Admits the writes that other query nodes forward to this one.

use pagefork_hrana::HranaService;
use pagefork_protocol::forwarding::{ForwardWrite, ForwardedReply};
use pagefork_sqlite::SqliteEngine;
use pagefork_store_client::BranchAddress;
use pagefork_types::Result;

use crate::shutdown::ShutdownState;

/// Covers a write's task, session and result.
const WRITE_OVERHEAD_BYTES: usize = 16 << 10;
/// A decoded `NULL` argument is this many times as large as its encoding.
const DECODING_FACTOR: usize = 32;

#[derive(Clone)]
pub(crate) struct Committer {
    pub engine: SqliteEngine,
    pub hrana: HranaService,
    pub shutdown: ShutdownState,
}

impl Committer {
    pub async fn run_write(
        self,
        branch: BranchAddress,
        write: ForwardWrite,
    ) -> Result<ForwardedReply> {
        let _work_token = self.shutdown.sql_work.track_work();
        if self.shutdown.stopping.is_cancelled() {
            return Ok(ForwardedReply::HandedOver);
        }
        let size_bytes = WRITE_OVERHEAD_BYTES + DECODING_FACTOR * write.transaction.len();
        match self.hrana.get_memory_limiter().acquire_permit(write.tenant_id, size_bytes) {
            Ok(_permit) => self.engine.run_forwarded_write(branch, write).await,
            Err(_) => Ok(ForwardedReply::Refused),
        }
    }
}
