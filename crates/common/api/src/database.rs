//! A branch as one SQLite database file, for import and export.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

pub const DATABASE_CONTENT_TYPE: &str = "application/vnd.sqlite3";

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ImportOptions {
    /// The CRC-64/NVME of the body, as 16 hexadecimal digits. Nothing is committed if it differs.
    pub checksum: Option<String>,
    /// Set by `pagefork import`, which has checked the sizes of long rows and erased the free space.
    #[serde(default)]
    pub inspected: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImportedDatabase {
    /// The position of the import's commit.
    pub lsn: u64,
    pub size_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExportOptions {
    /// The default is the branch's head.
    pub lsn: Option<u64>,
    /// Resolves to a position at most a second before this time.
    #[param(value_type = Option<String>, format = DateTime)]
    pub timestamp: Option<Timestamp>,
    /// Accepts the deleted values that the pages of full-text indexes, R-trees and statistics can contain.
    /// Without it, the export of such a database is refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub raw: bool,
}

/// Computes [`ImportOptions::checksum`].
pub struct DatabaseChecksum(crc_fast::Digest);

impl Default for DatabaseChecksum {
    fn default() -> Self {
        Self(crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme))
    }
}

impl DatabaseChecksum {
    pub fn add_bytes(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn format_value(&self) -> String {
        format!("{:016x}", self.0.finalize())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangedPagesOptions {
    /// The branch with whose head to compare. The default is the fork point.
    pub base: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ChangedPages {
    /// The branch's head.
    pub lsn: u64,
    /// The head of `base`, or the branch's `fork_lsn`.
    pub base_lsn: u64,
    /// Ascending. Every other page is equal at the two positions. `null` if any page may differ.
    pub page_numbers: Option<Vec<u32>>,
}
