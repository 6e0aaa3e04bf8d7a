//! Identifiers, errors and page encodings shared by every crate. This crate performs no I/O.

mod bootstrap_id;
pub mod codec;
mod compression;
mod delta;
mod disk_reserve;
mod error;
mod ids;
mod layout;
mod names;
mod page_batch;
mod request_scope;
mod timestamp;

pub use bootstrap_id::BootstrapId;
pub use compression::{compress_page, decompress_page};
pub use delta::erase_overwritten_bytes;
pub use disk_reserve::check_free_space;
pub use error::{Error, ErrorCode, Result};
pub use ids::{
    BranchId, CellId, Lsn, NodeId, PartitionId, SegmentIndex, SegmentKey, StageId, TenantId,
    TenantLocation, TimelineId, TokenId, mix_bits,
};
pub use layout::{PageNumber, PageRange, TenantLayout, split_by_page};
pub use names::{MAIN_BRANCH, MAX_BRANCH_NAME_BYTES, validate_branch_name, validate_tenant_name};
pub use page_batch::{
    PageBatch, PageBatchBuilder, PageEncoding, PageWrite, compute_page_checksum,
    verify_page_checksum,
};
pub use request_scope::{RequestScope, is_polling_request};
pub use timestamp::Timestamp;
