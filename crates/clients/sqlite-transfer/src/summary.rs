//! The result of an import or an export.

use serde::Serialize;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct TransferSummary {
    pub lsn: u64,
    pub size_bytes: u64,
    /// The CRC-64/NVME of the database file as the branch stores it.
    pub checksum: String,
    /// The size of a row that is too long for SQL on a branch. Only an unchecked import can have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unreadable_row_bytes: Option<u32>,
}
