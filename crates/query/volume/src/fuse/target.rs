//! Describes a volume's files and errors in the kernel's terms.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use fuser::{Errno, FileAttr, FileType, INodeNo};
use pagefork_pagefs::{Domain, FileError, InodeId, Metadata, PAGE_SIZE};
use pagefork_protocol::quota::StorageState;
use pagefork_types::{ErrorCode, Lsn};

use super::node_id::{Node, complete_lsn, encode_node};
use crate::branch::{Branch, OperationResult};

/// A read-only file in each volume's root. Opening it commits all WAL written so far, and its content
/// is the resulting LSN in decimal.
const LSN_FILE_NAME: &str = "pagefork.lsn";
/// The lookup of `pagefork.call.METHOD[.ARGUMENT].PID` is a call from `node_calls.rs` of `pagefork-postgres-runtime`.
const CALL_PREFIX: &[u8] = b"pagefork.call.";
const CALL_SUCCEEDED: Errno = Errno::EEXIST;
pub const CACHE_TTL: Duration = Duration::from_secs(365 * 24 * 60 * 60);
pub const ROOT_ATTRIBUTES: FileAttr = FileAttr {
    ino: INodeNo::ROOT,
    size: 0,
    blocks: 0,
    atime: UNIX_EPOCH,
    mtime: UNIX_EPOCH,
    ctime: UNIX_EPOCH,
    crtime: UNIX_EPOCH,
    kind: FileType::Directory,
    perm: 0o711,
    nlink: 1,
    uid: 0,
    gid: 0,
    rdev: 0,
    blksize: PAGE_SIZE as u32,
    flags: 0,
};
/// Inode number 0 lets the kernel cache that a name does not exist.
const ABSENT_ATTRIBUTES: FileAttr = FileAttr { ino: INodeNo(0), ..ROOT_ATTRIBUTES };

/// The volume that a request is for.
pub struct Target {
    pub volume_id: u64,
    pub branch: Arc<Branch>,
}

pub fn convert_result<T>(result: OperationResult<T>) -> Result<T, Errno> {
    result.or(Err(Errno::EIO))?.map_err(|error| match error {
        FileError::NotFound => Errno::ENOENT,
        FileError::AlreadyExists => Errno::EEXIST,
        FileError::NotDirectory => Errno::ENOTDIR,
        FileError::IsDirectory => Errno::EISDIR,
        FileError::NotEmpty => Errno::ENOTEMPTY,
        FileError::NameTooLong => Errno::ENAMETOOLONG,
        FileError::CrossesDomains => Errno::EXDEV,
        FileError::NotPermitted => Errno::EPERM,
        FileError::NoSpace => Errno::ENOSPC,
        FileError::FileTooLarge => Errno::EFBIG,
        FileError::MissingPages(_) | FileError::Corrupt(_) | FileError::Spill(_) => Errno::EIO,
    })
}

pub fn get_file_type(is_directory: bool) -> FileType {
    if is_directory { FileType::Directory } else { FileType::RegularFile }
}

impl Target {
    pub fn create_attributes(&self, node: Node, is_directory: bool, size: u64) -> FileAttr {
        FileAttr {
            ino: encode_node(self.volume_id, node),
            size,
            blocks: size.div_ceil(512),
            kind: get_file_type(is_directory),
            perm: if is_directory { 0o700 } else { 0o600 },
            uid: self.branch.uid,
            gid: self.branch.gid,
            ..ROOT_ATTRIBUTES
        }
    }

    pub fn convert_metadata(&self, metadata: Metadata) -> FileAttr {
        self.create_attributes(Node::File(metadata.inode_id), metadata.is_directory, metadata.size)
    }

    pub fn format_lsn(&self, file_lsn: Lsn) -> String {
        complete_lsn(file_lsn, self.branch.state.lock().head.get_lsn()).to_string()
    }

    pub async fn get_attributes(&self, node: Node) -> Result<FileAttr, Errno> {
        match node {
            Node::LsnFile(lsn) => {
                Ok(self.create_attributes(node, false, self.format_lsn(lsn).len() as u64))
            }
            Node::File(id) => {
                let result = self.branch.run_transaction(|files| files.get_metadata(id)).await;
                Ok(self.convert_metadata(convert_result(result)?))
            }
        }
    }

    /// Returns the attributes, and for how long the kernel may cache the name.
    pub async fn look_up_name(
        &self,
        parent: InodeId,
        name: &[u8],
        pid: u32,
    ) -> Result<(FileAttr, Duration), Errno> {
        if parent == InodeId::ROOT && name == LSN_FILE_NAME.as_bytes() {
            let lsn = self.branch.commit_domain(Domain::Wal).await.or(Err(Errno::EIO))?;
            return Ok((self.get_attributes(Node::LsnFile(lsn)).await?, Duration::ZERO));
        }
        if parent == InodeId::ROOT
            && let Some(suffix) = name.strip_prefix(CALL_PREFIX)
        {
            let mut parts = suffix.split(|&byte| byte == b'.');
            let [method, argument] = [(); 2].map(|()| parts.next().unwrap_or_default());
            return Err(self.handle_call(method, argument, pid).await);
        }
        let lookup = self.branch.run_transaction(|files| {
            Ok(files.find_file(parent, name)?.inspect(|file| files.add_reference(file.inode_id)))
        });
        let metadata = convert_result(lookup.await)?;
        Ok((metadata.map_or(ABSENT_ATTRIBUTES, |file| self.convert_metadata(file)), CACHE_TTL))
    }

    async fn handle_call(&self, method: &[u8], argument: &[u8], pid: u32) -> Errno {
        match method {
            b"report_schema_change" => {
                let count = &mut self.branch.state.lock().schema_change_count;
                *count = count.wrapping_add(1);
                CALL_SUCCEEDED
            }
            b"permit_commits" => match str::from_utf8(argument).ok().and_then(|it| it.parse().ok())
            {
                Some(slot_index) if self.branch.permit_commits(pid, slot_index).await => {
                    CALL_SUCCEEDED
                }
                _ => Errno::EACCES,
            },
            b"persist_data" => match self.branch.try_commit_data().await {
                Ok(()) => CALL_SUCCEEDED,
                Err(error) if error.code == ErrorCode::StorageFull => Errno::ENOSPC,
                Err(_) => Errno::EIO,
            },
            b"check_is_pruning_harmful" => match self.branch.is_pruning_harmful() {
                true => CALL_SUCCEEDED,
                false => Errno::EALREADY,
            },
            b"begin_write" | b"begin_freeing" => {
                match self.branch.begin_backend_write(pid, method == b"begin_freeing") {
                    StorageState::WithinQuota => CALL_SUCCEEDED,
                    StorageState::QuotaReached => Errno::EDQUOT,
                    StorageState::ReserveExhausted => Errno::ENOSPC,
                }
            }
            _ => Errno::EINVAL,
        }
    }

    pub async fn create_file(
        &self,
        parent: InodeId,
        name: &[u8],
        is_directory: bool,
    ) -> Result<FileAttr, Errno> {
        let create = self.branch.run_transaction(|files| {
            let result = files.create_file(parent, name, is_directory);
            result.inspect(|file| files.add_reference(file.inode_id))
        });
        Ok(self.convert_metadata(convert_result(create.await)?))
    }
}
