//! Answers the kernel's FUSE requests. One that cannot finish at once continues in a task.
//!
//! Every change to a volume passes through this kernel, so it caches names, attributes and file
//! contents indefinitely. Writes are passed on at once. Opening and closing a file send no request.

mod node_id;
mod target;

use std::{
    ffi::OsStr,
    io::{self, IoSlice},
    os::unix::ffi::OsStrExt,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Waker},
};

use fuser::*;
use pagefork_pagefs::{Domain, FileError, InodeId, Transaction};
use rustix::fs::OFlags;
use tokio::runtime::Handle;

use self::{
    node_id::{Node, decode_node, encode_node, parse_volume_name},
    target::{CACHE_TTL, ROOT_ATTRIBUTES, Target, convert_result, get_file_type},
};
use crate::{
    branch::{FetchedPages, OperationResult},
    branch_table::BranchTable,
    commits::Flush,
    cpu_meter::CpuMeter,
};

const MAX_WRITE_BYTES: u32 = 1 << 20;
const GENERATION: Generation = Generation(0);

pub(crate) struct FuseAdapter {
    pub table: Arc<BranchTable>,
    pub runtime: Handle,
}

/// Evaluates to the value of a `Result<_, Errno>`, or replies with the error and returns.
macro_rules! unwrap_or_reply {
    ($reply:ident, $result:expr) => {
        match $result {
            Ok(value) => value,
            Err(errno) => return $reply.error(errno),
        }
    };
}

fn send_empty_reply(reply: ReplyEmpty, result: OperationResult<()>) {
    unwrap_or_reply!(reply, convert_result(result));
    reply.ok();
}

impl FuseAdapter {
    /// Every request for a volume starts with this call, which selects the tenant that pays for it.
    fn find_node(&self, number: INodeNo) -> Result<(Target, Node), Errno> {
        let (volume_id, node) = decode_node(number);
        let branch = self.table.get_branch(volume_id).ok_or(Errno::ENOENT)?;
        branch.cpu_meter.begin_request();
        Ok((Target { volume_id, branch }, node))
    }

    fn find_file(&self, number: INodeNo) -> Result<(Target, InodeId), Errno> {
        match self.find_node(number)? {
            (target, Node::File(id)) => Ok((target, id)),
            (_, Node::LsnFile(_)) => Err(Errno::EPERM),
        }
    }

    /// Polls `request` once on this thread, which completes nearly all of them.
    fn run_request(&self, request: impl Future<Output = ()> + Send + 'static) {
        let (_runtime_guard, mut request) = (self.runtime.enter(), Box::pin(request));
        if request.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            self.runtime.spawn(CpuMeter::get_current_meter().measure_task(request));
        }
    }

    fn remove_file(&self, parent: INodeNo, name: &OsStr, is_directory: bool, reply: ReplyEmpty) {
        let (Target { branch, .. }, parent) = unwrap_or_reply!(reply, self.find_file(parent));
        let name = name.as_bytes().to_vec();
        self.run_request(async move {
            let result = branch
                .run_transaction(|files| files.remove_file(parent, &name, is_directory))
                .await;
            if parent.domain == Domain::Wal {
                branch.handle_wal_removal();
            }
            send_empty_reply(reply, result);
        });
    }
}

impl Filesystem for FuseAdapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let flags = InitFlags::FUSE_PARALLEL_DIROPS | InitFlags::FUSE_NO_OPEN_SUPPORT;
        config
            .add_capabilities(flags)
            .map_err(|missing| io::Error::other(format!("the kernel lacks {missing:?}")))?;
        config.set_max_write(MAX_WRITE_BYTES).expect("the size is within the library's limits");
        // Readahead counts against this limit, so a lower one would let a slow tenant stall the others.
        config.set_max_background(u16::MAX).expect("the limit is not 0");
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if parent == INodeNo::ROOT {
            let volume_id = unwrap_or_reply!(reply, parse_volume_name(name).ok_or(Errno::ENOENT));
            let root = Node::File(InodeId::ROOT);
            let (target, _) = unwrap_or_reply!(reply, self.find_node(encode_node(volume_id, root)));
            return reply.entry(&CACHE_TTL, &target.create_attributes(root, true, 0), GENERATION);
        }
        let (target, parent) = unwrap_or_reply!(reply, self.find_file(parent));
        let (name, pid) = (name.as_bytes().to_vec(), request.pid());
        self.run_request(async move {
            let (attributes, ttl) =
                unwrap_or_reply!(reply, target.look_up_name(parent, &name, pid).await);
            reply.entry_with_ttls(&CACHE_TTL, &ttl, &attributes, GENERATION);
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, count: u64) {
        if let Ok((Target { branch, .. }, id)) = self.find_file(number) {
            // Any error has fenced the branch.
            self.run_request(async move {
                let _ = branch.run_transaction(|files| files.drop_references(id, count)).await;
            });
        }
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        if number == INodeNo::ROOT {
            return reply.attr(&CACHE_TTL, &ROOT_ATTRIBUTES);
        }
        let (target, node) = unwrap_or_reply!(reply, self.find_node(number));
        self.run_request(async move {
            let attributes = unwrap_or_reply!(reply, target.get_attributes(node).await);
            reply.attr(&CACHE_TTL, &attributes);
        });
    }

    /// Only the size is stored. The owner and the mode are fixed, so no tenant can open up its files.
    fn setattr(
        &self,
        _: &Request,
        number: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let (target, id) = unwrap_or_reply!(reply, self.find_file(number));
        self.run_request(async move {
            let resize = target.branch.run_transaction(|files| {
                changes.size.map_or(Ok(()), |size| files.set_file_size(id, size))?;
                files.get_metadata(id)
            });
            let metadata = unwrap_or_reply!(reply, convert_result(resize.await));
            reply.attr(&CACHE_TTL, &target.convert_metadata(metadata));
        });
    }

    fn create(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyCreate,
    ) {
        let (target, parent) = unwrap_or_reply!(reply, self.find_file(parent));
        let name = name.as_bytes().to_vec();
        self.run_request(async move {
            let attributes =
                unwrap_or_reply!(reply, target.create_file(parent, &name, false).await);
            reply.created(&CACHE_TTL, &attributes, GENERATION, FileHandle(0), FopenFlags::empty());
        });
    }

    fn mkdir(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: Owner,
        _: &[SecurityContext<'_>],
        reply: ReplyEntry,
    ) {
        let (target, parent) = unwrap_or_reply!(reply, self.find_file(parent));
        let name = name.as_bytes().to_vec();
        self.run_request(async move {
            let attributes = unwrap_or_reply!(reply, target.create_file(parent, &name, true).await);
            reply.entry(&CACHE_TTL, &attributes, GENERATION);
        });
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_file(parent, name, false, reply);
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.remove_file(parent, name, true, reply);
    }

    /// The kernel itself enforces `RENAME_NOREPLACE`.
    fn rename(
        &self,
        _: &Request,
        parent: INodeNo,
        name: &OsStr,
        new_parent: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let (target, parent) = unwrap_or_reply!(reply, self.find_file(parent));
        let (new_target, new_parent) = unwrap_or_reply!(reply, self.find_file(new_parent));
        if target.volume_id != new_target.volume_id {
            return reply.error(Errno::EXDEV);
        }
        if !RenameFlags::RENAME_NOREPLACE.contains(flags) {
            return reply.error(Errno::EINVAL);
        }
        let (name, new_name) = (name.as_bytes().to_vec(), new_name.as_bytes().to_vec());
        self.run_request(async move {
            let rename = (target.branch).run_transaction(|files| {
                files.rename_file((parent, &name), (new_parent, &new_name))
            });
            send_empty_reply(reply, rename.await);
        });
    }

    // After `ENOSYS`, the kernel no longer sends the following five kinds of request.

    fn interrupt(&self, _: &Request, _: RequestId) -> Result<(), Errno> {
        Err(Errno::ENOSYS)
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.error(Errno::ENOSYS);
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.error(Errno::ENOSYS);
    }

    /// Omits `FOPEN_CACHE_DIR`, which `ENOSYS` would imply. The kernel can complete an outdated partial
    /// listing, and a concurrent scan that continues in it misses files.
    fn opendir(&self, _: &Request, number: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        if number != INodeNo::ROOT {
            unwrap_or_reply!(reply, self.find_node(number));
        }
        reply.opened(FileHandle(0), FopenFlags::empty());
    }

    fn read(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let (branch, id) = match unwrap_or_reply!(reply, self.find_node(number)) {
            (target, Node::File(id)) => (target.branch, id),
            (target, Node::LsnFile(lsn)) => {
                let text = target.format_lsn(lsn);
                let bytes = text.bytes().skip(offset as usize).take(length as usize);
                return reply.data(&Vec::from_iter(bytes));
            }
        };
        let page_numbers = branch.list_prefetch_pages(id, offset, length);
        if !page_numbers.is_empty() {
            let prefetch = branch.clone().prefetch_pages(page_numbers);
            self.runtime.spawn(branch.cpu_meter.clone().measure_task(prefetch));
        }
        self.run_request(async move {
            let table = branch.backends.commit_table.get();
            table.inspect(|table| _ = table.pending_read_count.fetch_add(1, Relaxed));
            let result = branch.run_transaction(|files| files.read_file(id, offset, length)).await;
            table.inspect(|table| _ = table.pending_read_count.fetch_sub(1, Relaxed));
            let slices = unwrap_or_reply!(reply, convert_result(result));
            reply.data_vectored(&Vec::from_iter(slices.iter().map(|slice| IoSlice::new(slice))));
        });
    }

    fn write(
        &self,
        request: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (Target { branch, .. }, id) = unwrap_or_reply!(reply, self.find_file(number));
        let length = data.len() as u32;
        let is_synchronous = OFlags::from_bits_retain(flags.0 as u32).intersects(OFlags::DSYNC);
        let flush = Flush::from_write(data, is_synchronous);
        if id.domain == Domain::Wal {
            branch.record_wal_write(request.pid(), length.into());
        }
        let is_growth_refused = branch.is_growth_refused(request.pid());
        let write_data = move |files: &mut Transaction<'_>, data: &[u8]| {
            files.set_is_storage_full(is_growth_refused);
            files.write_file(id, offset, data)
        };
        // The first attempt borrows the request's buffer.
        let mut result =
            branch.try_operation(&FetchedPages::default(), |file_system, _, source| {
                file_system.run_transaction(source, |files| write_data(files, data))
            });
        let retry_data = matches!(result, Ok(Err(FileError::MissingPages(_) | FileError::NoSpace)))
            .then(|| data.to_vec());
        self.run_request(async move {
            if let Some(data) = retry_data {
                // The disk may have space again.
                branch.spill_pages().await;
                result = branch.run_transaction(|files| write_data(files, &data)).await;
            }
            branch.spill_pages().await;
            unwrap_or_reply!(reply, convert_result(result));
            if let Some(ticket) = branch.handle_write(id.domain, flush) {
                unwrap_or_reply!(reply, branch.wait_for_commit(ticket).await.or(Err(Errno::EIO)));
            }
            reply.written(length);
        });
    }

    fn fallocate(
        &self,
        request: &Request,
        number: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        flags: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let (Target { branch, .. }, id) = unwrap_or_reply!(reply, self.find_file(number));
        // With this flag, a write batch adds the pages that PostgreSQL has already counted.
        let is_batch = flags == FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !flags.is_empty() && !is_batch {
            return reply.error(Errno::EOPNOTSUPP);
        }
        let is_growth_refused = !is_batch && branch.is_growth_refused(request.pid());
        self.run_request(async move {
            let extend = branch.run_transaction(|files| {
                if is_batch && offset < files.get_metadata(id)?.size {
                    return Err(FileError::NotPermitted);
                }
                files.set_is_storage_full(is_growth_refused);
                files.extend_file(id, offset, length)
            });
            send_empty_reply(reply, extend.await);
        });
    }

    /// Only WAL waits for a commit. Any other file is recovered from it.
    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let (Target { branch, .. }, id) = unwrap_or_reply!(reply, self.find_file(number));
        if id.domain != Domain::Wal {
            return reply.ok();
        }
        self.run_request(async move {
            send_empty_reply(reply, branch.commit_domain(Domain::Wal).await.map(|_| Ok(())));
        });
    }

    fn readdir(
        &self,
        _: &Request,
        number: INodeNo,
        _: FileHandle,
        position: u64,
        reply: ReplyDirectory,
    ) {
        if number == INodeNo::ROOT {
            return reply.ok();
        }
        let (Target { volume_id, branch }, id) = unwrap_or_reply!(reply, self.find_file(number));
        self.run_request(async move {
            let mut reply = reply;
            let list = branch.run_transaction(|files| files.list_directory(id, position));
            for entry in unwrap_or_reply!(reply, convert_result(list.await)) {
                let number = encode_node(volume_id, Node::File(entry.inode_id));
                let (kind, name) =
                    (get_file_type(entry.is_directory), OsStr::from_bytes(&entry.name));
                if reply.add(number, entry.next_position, kind, name) {
                    break;
                }
            }
            reply.ok();
        });
    }
}
