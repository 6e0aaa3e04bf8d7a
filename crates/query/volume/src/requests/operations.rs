//! Executes a request on the branch's file system. Only sizes are stored: modes, owners and times are fixed.
//!
//! Invariants: a file's size and its version change together, under the lock of the branch's state. A change is
//! marked in the preload table before it is made.

use std::sync::atomic::Ordering::SeqCst;

use pagefork_instance_memory::{
    DATA_BYTES, Errno, FileKind, FileStatus, MAX_PATH_BYTES, OpenFlags, Operation, Reply, Request,
    Slot, encode_entry,
};
use pagefork_pagefs::{Domain, FileError, FileResult, InodeId, Metadata, PAGE_SIZE, Transaction};

use super::{
    channel::Channel,
    open_files::{OpenFile, StoredFile},
    paths::VolumePath,
    recording::list_page_keys,
};
use crate::{branch::OperationResult, commits::Flush, prefetch::read_with_neighbors};

/// A read-only file in the data directory. Opening it commits all WAL written so far, and its content
/// is the resulting LSN in decimal.
const LSN_FILE_NAME: &str = "pagefork.lsn";
/// A listing ends after the hash bucket that takes it to this size. A bucket has at most one page.
const MIN_LISTING_BYTES: usize = 2 * PAGE_SIZE;

fn convert_result<T>(result: OperationResult<T>) -> Result<T, Errno> {
    result.or(Err(Errno::IO))?.map_err(|error| match error {
        FileError::NotFound => Errno::NOENT,
        FileError::AlreadyExists => Errno::EXIST,
        FileError::NotDirectory => Errno::NOTDIR,
        FileError::IsDirectory => Errno::ISDIR,
        FileError::NotEmpty => Errno::NOTEMPTY,
        FileError::NameTooLong => Errno::NAMETOOLONG,
        FileError::CrossesDomains => Errno::XDEV,
        FileError::NotPermitted => Errno::PERM,
        FileError::NoSpace => Errno::NOSPC,
        FileError::FileTooLarge => Errno::FBIG,
        FileError::MissingPages(_) | FileError::Corrupt(_) | FileError::Spill(_) => Errno::IO,
    })
}

fn check_length(request: &Request, max_bytes: usize) -> Result<u32, Errno> {
    if request.length as usize <= max_bytes { Ok(request.length) } else { Err(Errno::INVAL) }
}

fn copy_data(request: &Request, slot: Slot<'_>, max_bytes: usize) -> Result<Vec<u8>, Errno> {
    let mut data = vec![0; check_length(request, max_bytes)? as usize];
    slot.read_data(0, &mut data);
    Ok(data)
}

/// `parts` have at most [`DATA_BYTES`].
fn create_data_reply<'a>(slot: Slot<'_>, parts: impl IntoIterator<Item = &'a [u8]>) -> Reply {
    let length = parts.into_iter().fold(0, |offset, part| {
        slot.write_data(offset, part);
        offset + part.len()
    });
    Reply { length: length as u32, ..Reply::default() }
}

fn is_writable(flags: OpenFlags) -> bool {
    flags.intersects(OpenFlags::WRONLY | OpenFlags::RDWR)
}

impl Channel {
    /// The operations that can wait for a commit are boxed, so that the others need little memory.
    pub async fn execute_request(&self, request: Request, slot: Slot<'_>) -> Result<Reply, Errno> {
        use Operation::*;
        let request = &request;
        self.branch.check_is_unfenced().or(Err(Errno::IO))?;
        if self.has_queued_writes() {
            Box::pin(self.apply_queued_writes()).await?;
        }
        match request.operation {
            Open | GetPathStatus | ListDirectory | CreateDirectory | RemoveDirectory
            | RemoveFile => {
                let bytes = copy_data(request, slot, MAX_PATH_BYTES)?;
                return self.execute_on_path(request, &VolumePath::parse(&bytes)?, slot).await;
            }
            GetStatus => return self.get_status(request).await.map(Reply::from),
            Read => return self.read_file(request, slot).await,
            OpenAndRead => return self.open_and_read(request, slot).await,
            Write => return Box::pin(self.write_file(request, slot)).await.map(Reply::from),
            SetSize | Extend => return self.resize_file(request).await.map(Reply::from),
            Rename => self.rename_file(request, slot).await?,
            Close => {
                let file = self.open_files.lock().remove_file(request)?;
                self.drop_reference(file).await?;
            }
            CloseAll => {
                let files = self.open_files.lock().remove_process(request.process_id);
                for file in files {
                    self.drop_reference(file).await?;
                }
            }
            Prefetch => {
                let (id, length) =
                    (self.get_stored_file(request)?.id, check_length(request, DATA_BYTES)?);
                let end = request.argument.saturating_add(length.into());
                self.branch.prefetch_range(id, request.argument..end);
            }
            SyncWal => Box::pin(self.branch.sync_wal()).await.or(Err(Errno::IO))?,
            ReportSchemaChange => self.report_schema_change(),
            PermitCommits => Box::pin(self.permit_commits(request)).await?,
            PersistData => Box::pin(self.persist_data()).await?,
            CheckIsPruningHarmful => self.check_is_pruning_harmful()?,
            BeginWrite => self.begin_write(request)?,
        }
        Ok(Reply::default())
    }

    async fn run_transaction<T>(
        &self,
        operation: impl Fn(&mut Transaction<'_>) -> FileResult<T>,
    ) -> Result<T, Errno> {
        convert_result(self.branch.run_transaction(operation).await)
    }

    /// Runs within the transaction that has read `metadata`.
    fn create_status(&self, metadata: Metadata) -> FileStatus {
        let kind = match metadata {
            Metadata { is_directory: true, .. } => FileKind::Directory,
            Metadata { inode_id: InodeId { domain: Domain::Wal, .. }, .. } => FileKind::Wal,
            _ => FileKind::Other,
        };
        let inode_number = metadata.inode_id.to_bits();
        let mut size_version = self.memory.get_size_version(inode_number);
        let applied_count = self.applied_write_count.load(SeqCst);
        // The version may already count that extension, so the reply has one that is never current.
        if self.memory.get_write_queue().has_extension(applied_count, inode_number) {
            size_version = size_version.wrapping_sub(1);
        }
        FileStatus { kind, inode_number, size: metadata.size, size_version }
    }

    /// Ends the transaction that has given the file `size`.
    fn record_size(&self, old_metadata: Metadata, size: u64) -> FileStatus {
        let inode_number = old_metadata.inode_id.to_bits();
        if size != old_metadata.size {
            self.memory.record_size_change(inode_number);
        }
        if size < old_metadata.size {
            self.memory.record_content_change(inode_number, size..old_metadata.size);
        }
        self.create_status(Metadata { size, ..old_metadata })
    }

    async fn execute_on_path(
        &self,
        request: &Request,
        path: &VolumePath<'_>,
        slot: Slot<'_>,
    ) -> Result<Reply, Errno> {
        use Operation::{CreateDirectory, RemoveDirectory, RemoveFile};
        let operation = request.operation;
        if matches!(operation, CreateDirectory | RemoveDirectory | RemoveFile) {
            self.mark_path_as_changed(path);
        }
        match operation {
            Operation::Open => {
                let flags = OpenFlags::from_bits_retain(request.argument as u32);
                self.open_file(request, path, flags).await.map(Reply::from)
            }
            Operation::ListDirectory => self.list_directory(path, request.argument, slot).await,
            RemoveDirectory | RemoveFile => {
                let remove = self.run_transaction(|files| {
                    let (parent, name) = path.find_parent(files)?;
                    files.remove_file(parent, name, operation == RemoveDirectory).and(Ok(parent))
                });
                if remove.await?.domain == Domain::Wal {
                    self.branch.handle_wal_removal();
                }
                Ok(Reply::default())
            }
            _ => {
                let find_or_create = self.run_transaction(|files| {
                    let metadata = if operation == CreateDirectory {
                        let (parent, name) = path.find_parent(files)?;
                        files.create_file(parent, name, true)?
                    } else {
                        path.get_metadata(files)?
                    };
                    Ok(self.create_status(metadata).into())
                });
                find_or_create.await
            }
        }
    }

    async fn open_file(
        &self,
        request: &Request,
        path: &VolumePath<'_>,
        flags: OpenFlags,
    ) -> Result<FileStatus, Errno> {
        self.recording.add_keys(path.get_file_id().map(Into::into));
        self.open_files.lock().check_capacity()?;
        let (file, status) = if path.is_root_file(LSN_FILE_NAME) {
            let lsn = Box::pin(self.branch.commit_domain(Domain::Wal)).await.or(Err(Errno::IO))?;
            let size = lsn.to_string().len() as u64;
            (OpenFile::Lsn(lsn), FileStatus { size, ..FileStatus::default() })
        } else {
            self.run_transaction(|files| self.open_stored_file(files, path, flags)).await?
        };
        let previous_file = self.open_files.lock().insert_file(request, file);
        if let Some(file) = previous_file {
            self.drop_reference(file).await?;
        }
        Ok(status)
    }

    async fn open_and_read(&self, request: &Request, slot: Slot<'_>) -> Result<Reply, Errno> {
        let (mut flags, mut path_length, mut path) = ([0; 4], [0], [0; u8::MAX as usize]);
        slot.read_data(0, &mut flags);
        slot.read_data(flags.len(), &mut path_length);
        let path = &mut path[..path_length[0].into()];
        slot.read_data(flags.len() + 1, path);
        let flags = OpenFlags::from_bits_retain(u32::from_le_bytes(flags));
        let status = self.open_file(request, &VolumePath::parse(path)?, flags).await?;
        Ok(Reply { status, ..self.read_file(request, slot).await? })
    }

    fn open_stored_file(
        &self,
        files: &mut Transaction<'_>,
        path: &VolumePath<'_>,
        flags: OpenFlags,
    ) -> FileResult<(OpenFile, FileStatus)> {
        let metadata = match path.find_file(files)? {
            Some(_) if flags.contains(OpenFlags::CREATE | OpenFlags::EXCL) => {
                return Err(FileError::AlreadyExists);
            }
            Some(metadata) => metadata,
            None if flags.contains(OpenFlags::CREATE) => {
                self.mark_path_as_changed(path);
                let (parent, name) = path.find_parent(files)?;
                files.create_file(parent, name, false)?
            }
            None => return Err(FileError::NotFound),
        };
        match metadata.is_directory {
            true if is_writable(flags) => return Err(FileError::IsDirectory),
            false if flags.contains(OpenFlags::DIRECTORY) => return Err(FileError::NotDirectory),
            _ => {}
        }
        let (id, mut size) = (metadata.inode_id, metadata.size);
        if flags.contains(OpenFlags::TRUNC) && size > 0 {
            size = 0;
            self.mark_path_as_changed(path);
            files.set_file_size(id, size)?;
        }
        files.add_reference(id);
        let file = StoredFile { id, flags, file_id: path.get_file_id() };
        Ok((OpenFile::Stored(file), self.record_size(metadata, size)))
    }

    async fn drop_reference(&self, file: OpenFile) -> Result<(), Errno> {
        let OpenFile::Stored(StoredFile { id, .. }) = file else { return Ok(()) };
        self.run_transaction(|files| files.drop_reference(id)).await
    }

    fn get_stored_file(&self, request: &Request) -> Result<StoredFile, Errno> {
        match self.open_files.lock().get_file(request)? {
            OpenFile::Stored(file) => Ok(file),
            OpenFile::Lsn(_) => Err(Errno::PERM),
        }
    }

    pub fn get_writable_file(&self, request: &Request) -> Result<StoredFile, Errno> {
        Some(self.get_stored_file(request)?)
            .filter(|file| is_writable(file.flags))
            .ok_or(Errno::BADF)
    }

    async fn get_status(&self, request: &Request) -> Result<FileStatus, Errno> {
        let file = self.open_files.lock().get_file(request)?;
        match file {
            OpenFile::Stored(StoredFile { id, .. }) => {
                self.run_transaction(|files| Ok(self.create_status(files.get_metadata(id)?))).await
            }
            OpenFile::Lsn(lsn) => {
                Ok(FileStatus { size: lsn.to_string().len() as u64, ..FileStatus::default() })
            }
        }
    }

    async fn list_directory(
        &self,
        path: &VolumePath<'_>,
        position: u64,
        slot: Slot<'_>,
    ) -> Result<Reply, Errno> {
        let list = self.run_transaction(|files| {
            let id = path.get_metadata(files)?.inode_id;
            let (mut data, mut position) = (Vec::new(), position);
            while data.len() < MIN_LISTING_BYTES {
                let entries = files.list_directory(id, position)?;
                let Some(last_entry) = entries.last() else { return Ok((data, 0)) };
                position = last_entry.next_position;
                entries.iter().for_each(|it| encode_entry(&mut data, &it.name, it.is_directory));
            }
            Ok((data, position))
        });
        let (data, next_position) = list.await?;
        Ok(Reply { next_position, ..create_data_reply(slot, [&data[..]]) })
    }

    async fn rename_file(&self, request: &Request, slot: Slot<'_>) -> Result<(), Errno> {
        let bytes = copy_data(request, slot, 2 * MAX_PATH_BYTES)?;
        let (path, new_path) =
            bytes.split_at_checked(request.argument as usize).ok_or(Errno::INVAL)?;
        let (path, new_path) = (VolumePath::parse(path)?, VolumePath::parse(new_path)?);
        if path.is_ancestor_of(&new_path) {
            return Err(Errno::INVAL);
        }
        for path in [&path, &new_path] {
            self.mark_path_as_changed(path);
            if path.can_contain_file_ids() {
                self.memory.preload_table.mark_all_as_changed();
            }
        }
        self.run_transaction(|files| {
            files.rename_file(path.find_parent(files)?, new_path.find_parent(files)?)
        })
        .await
    }

    async fn read_file(&self, request: &Request, slot: Slot<'_>) -> Result<Reply, Errno> {
        let (offset, length) = (request.argument, check_length(request, DATA_BYTES)?);
        let file = self.open_files.lock().get_file(request)?;
        let StoredFile { id, file_id, .. } = match file {
            OpenFile::Stored(file) => file,
            OpenFile::Lsn(lsn) => {
                let text = lsn.to_string();
                let bytes =
                    Vec::from_iter(text.bytes().skip(offset as usize).take(length as usize));
                return Ok(create_data_reply(slot, [&bytes[..]]));
            }
        };
        let bytes = offset..offset.saturating_add(length.into());
        file_id.inspect(|&it| self.recording.add_keys(list_page_keys(it, bytes.clone())));
        self.branch.prefetch_for_scan(id, offset, length);
        let slices =
            self.run_transaction(|files| read_with_neighbors(files, id, offset, length)).await?;
        Ok(create_data_reply(slot, slices.iter().map(|slice| &slice[..])))
    }

    async fn write_file(&self, request: &Request, slot: Slot<'_>) -> Result<FileStatus, Errno> {
        let (branch, StoredFile { id, flags, file_id }) =
            (&self.branch, self.get_writable_file(request)?);
        let (offset, data) = (request.argument, copy_data(request, slot, DATA_BYTES)?);
        let bytes = offset..offset.saturating_add(request.length.into());
        for key in file_id.into_iter().flat_map(|it| list_page_keys(it, bytes.clone())) {
            self.memory.preload_table.mark_as_changed(key);
        }
        if id.domain == Domain::Wal {
            branch.record_wal_write(request.process_id, request.length.into());
        }
        let is_growth_refused = branch.is_growth_refused(request.process_id);
        let write_data = |files: &mut Transaction<'_>| {
            let metadata = files.get_metadata(id)?;
            files.set_is_storage_full(is_growth_refused);
            files.write_file(id, offset, &data)?;
            self.memory.record_content_change(id.to_bits(), bytes.clone());
            let end = if data.is_empty() { 0 } else { offset + data.len() as u64 };
            Ok(self.record_size(metadata, metadata.size.max(end)))
        };
        let mut result = self.run_transaction(write_data).await;
        if result == Err(Errno::NOSPC) {
            // The disk may have space again.
            branch.spill_pages().await;
            result = self.run_transaction(write_data).await;
        }
        branch.spill_pages().await;
        let (status, flush) =
            (result?, Flush::from_write(&data, flags.intersects(OpenFlags::DSYNC)));
        let ticket = branch.handle_write(id.domain, flush);
        self.update_write_queue(id.domain, ticket.is_some());
        if let Some(ticket) = ticket {
            branch.wait_for_commit(ticket).await.or(Err(Errno::IO))?;
        }
        Ok(status)
    }

    async fn resize_file(&self, request: &Request) -> Result<FileStatus, Errno> {
        let (StoredFile { id, file_id, .. }, size) =
            (self.get_writable_file(request)?, request.argument);
        if let Some(file_id) = file_id.filter(|_| request.operation == Operation::SetSize) {
            self.memory.preload_table.mark_as_changed(file_id.into());
        }
        let is_growth_refused = self.branch.is_growth_refused(request.process_id);
        self.run_transaction(|files| {
            let metadata = files.get_metadata(id)?;
            if request.operation == Operation::Extend && size <= metadata.size {
                return Ok(self.create_status(metadata));
            }
            files.set_is_storage_full(is_growth_refused);
            files.set_file_size(id, size)?;
            Ok(self.record_size(metadata, size))
        })
        .await
    }
}
