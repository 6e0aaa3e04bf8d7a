//! The protocol by which the SQLite extension uses a branch as a file.
//!
//! It runs on a WebSocket at the branch's URL, with the token in the `Authorization` header. Each
//! binary message is one [`FileRequest`] or [`FileResponse`] in the encoding of
//! [`pagefork_types::codec`]. Any change to these types but a new last variant requires a new [`SUBPROTOCOL`].

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const SUBPROTOCOL: &str = "pagefork-file1";
pub const MAX_REQUEST_BYTES: usize = 512 << 10;
pub const MAX_READ_BYTES: u32 = 1 << 20;
/// The server closes a socket that is idle for this long, which ends its transaction.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// An open transaction checks this often whether its branch has been reset or deleted.
pub const VALIDATION_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Serialize, Deserialize)]
pub struct FileRequest {
    /// Offsets and bytes, applied before `operation`. A write must not begin past the end of the file,
    /// so that a sparse file cannot occupy segments at no cost.
    pub writes: Vec<(u64, Bytes)>,
    pub operation: FileOperation,
}

/// If a request without a response fails, every later one fails until `Rollback`, `End` or `Begin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileOperation {
    /// Opens a snapshot.
    Begin,
    /// Reads the snapshot and the transaction's writes. Bytes past the end are zeros.
    Read { offset: u64, length: u32 },
    /// Makes the transaction a writer. After `Busy`, the socket keeps its position in the lock's queue
    /// for a moment, because SQLite retries with a new snapshot.
    Lock,
    /// Publishes the writes, releases the lock, and moves the snapshot to the commit.
    Commit,
    /// Only applies the writes. Has no response.
    Write,
    /// Has no response.
    Truncate { size_bytes: u64 },
    /// Discards the writes and releases the lock. Has no response.
    Rollback,
    /// Also closes the snapshot. Has no response.
    End,
}

impl FileOperation {
    /// Fails only if the transaction's branch has been reset or deleted. No other read checks that, because the
    /// client alone knows whether SQLite can handle the failure. A server that ignores it returns empty `Data`.
    pub const VALIDATE_BRANCH: Self = Self::Read { offset: 0, length: 0 };

    pub fn has_response(self) -> bool {
        matches!(self, Self::Begin | Self::Read { .. } | Self::Lock | Self::Commit)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FileResponse {
    Begun(FileSnapshot),
    Data(Bytes),
    Locked,
    Busy,
    Committed {
        lsn: u64,
    },
    /// `code` is that of a REST error, or the name of a SQLite result code.
    Error {
        code: String,
        message: String,
    },
    /// Replaces `Begun` if the file has `indexes`, which only SQLite `version_number` may use. See
    /// [`join_index_list`].
    BegunWithIndexes {
        snapshot: FileSnapshot,
        version_number: i32,
        indexes: Vec<VersionDependentIndex>,
    },
}

/// An index whose entries differ between versions of SQLite.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionDependentIndex {
    pub name: String,
    /// SQLite's page numbers begin at 1.
    pub root_page_number: u32,
}

impl VersionDependentIndex {
    pub fn format_refusal(&self, client_version_number: i32, node_version_number: i32) -> String {
        let subject = format!("index {:?}", self.name);
        format_version_refusal(&subject, client_version_number, node_version_number)
    }
}

/// Returns the `indexes` of a response. Each of `tables` has the name of an index and the root of its table, to which
/// another version must not write. An entry with the root 0 precedes them, so an extension that does not know that
/// separator refuses to read them too.
pub fn join_index_list(
    indexes: &[VersionDependentIndex],
    tables: &[VersionDependentIndex],
) -> Vec<VersionDependentIndex> {
    let separator = VersionDependentIndex { name: String::new(), root_page_number: 0 };
    [indexes, &[separator], tables].concat()
}

/// Returns the arguments of [`join_index_list`].
pub fn split_index_list(
    list: &[VersionDependentIndex],
) -> (&[VersionDependentIndex], &[VersionDependentIndex]) {
    let separator_index = list.iter().rposition(|entry| entry.root_page_number == 0);
    separator_index.map_or((list, &[]), |index| (&list[..index], &list[index + 1..]))
}

/// `subject` names an index or a full-text table.
pub fn format_version_refusal(
    subject: &str,
    client_version_number: i32,
    node_version_number: i32,
) -> String {
    format!(
        "{subject} can have other entries in this program's SQLite \
         (version_number={client_version_number}) than in the query nodes' \
         (version_number={node_version_number}); put the release archive's lib directory, which has \
         that version as libsqlite3.so.0, in LD_LIBRARY_PATH, or use Hrana"
    )
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FileSnapshot {
    /// Changes when a reset, an import or a new tenant of the same name replaces the file, whose
    /// schema cookie may stay the same, and when `writable_schema` changes its schema.
    pub file_id: (u64, u64),
    pub lsn: u64,
    pub size_bytes: u64,
    pub is_writable: bool,
    /// Contains every byte that differs from the socket's previous snapshot or commit. `None` if any
    /// byte may differ.
    pub changed_ranges: Option<Vec<Range<u64>>>,
}
