//! The tree of names that joins the three domains.
//!
//! Invariants: no committed page refers to the `Local` domain. The local entries of a `Data` directory
//! are in a companion directory, which the local root lists under the `Data` directory's ID. A removed
//! WAL segment is only hidden, until the `Data` domain as of its removal has been committed.

use crate::{
    DirectoryEntry, Domain, FileError, FileResult, InodeId, Transaction,
    directories::HASH_BITS,
    format::{Inode, Kind, Role},
    postgres,
};

const LOCAL_ROOT: InodeId = InodeId::get_root(Domain::Local);
const WAL_ROOT: InodeId = InodeId::get_root(Domain::Wal);
/// The listing positions of local entries start here.
const FIRST_LOCAL_POSITION: u64 = (1 << HASH_BITS) + 1;
const DIRECTORY: Inode = Inode {
    kind: Kind::Directory,
    role: Role::Other,
    is_orphan: false,
    link: 0,
    size: 0,
    extents: [0; _],
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Metadata {
    pub inode_id: InodeId,
    pub is_directory: bool,
    pub size: u64,
}

fn get_id_name(id: InodeId) -> [u8; 4] {
    id.to_bits().to_le_bytes()
}

fn is_wal_segment(parent: InodeId, name: &[u8]) -> bool {
    parent == WAL_ROOT && postgres::is_wal_segment_name(name)
}

fn is_wal_directory(parent: InodeId, name: &[u8]) -> bool {
    parent == InodeId::ROOT && name == postgres::WAL_DIRECTORY
}

impl Transaction<'_> {
    pub fn get_metadata(&self, inode_id: InodeId) -> FileResult<Metadata> {
        match self.read_inode(inode_id)? {
            Inode { kind: Kind::Free, .. } => Err(FileError::NotFound),
            Inode { kind, size, .. } => {
                Ok(Metadata { inode_id, is_directory: kind == Kind::Directory, size })
            }
        }
    }

    fn is_local_parent(&self, directory: InodeId) -> FileResult<bool> {
        if self.read_directory_inode(directory)?.role != Role::LocalParent {
            return Ok(false);
        }
        for name in postgres::FORMER_LOCAL_PARENTS {
            if self.find_entry(InodeId::ROOT, name)? == Some(directory) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the domain of a file with this name.
    fn select_domain(&self, parent: InodeId, name: &[u8]) -> FileResult<Domain> {
        let is_local = self.is_local_parent(parent)?
            || (parent.domain == Domain::Data && postgres::is_local_name(name));
        Ok(if is_local { Domain::Local } else { parent.domain })
    }

    /// Returns the directory that stores the entries of `parent` in `domain`.
    fn find_container(&self, parent: InodeId, domain: Domain) -> FileResult<Option<InodeId>> {
        if domain == parent.domain {
            return Ok(Some(parent));
        }
        self.find_entry(LOCAL_ROOT, &get_id_name(parent))
    }

    fn create_container(&mut self, parent: InodeId, domain: Domain) -> FileResult<InodeId> {
        if let Some(container) = self.find_container(parent, domain)? {
            return Ok(container);
        }
        let container = self.allocate_inode(domain, &DIRECTORY)?;
        self.insert_entry(LOCAL_ROOT, &get_id_name(parent), container, true)?;
        Ok(container)
    }

    fn is_hidden(&self, parent: InodeId, name: &[u8]) -> FileResult<bool> {
        Ok(is_wal_segment(parent, name) && self.find_entry(InodeId::REMOVED_WAL, name)?.is_some())
    }

    /// Returns the directory that stores the entry, and the file.
    fn locate_file(&self, parent: InodeId, name: &[u8]) -> FileResult<Option<(InodeId, Metadata)>> {
        if let Some(container) = self.find_container(parent, self.select_domain(parent, name)?)?
            && let Some(inode_id) = self.find_entry(container, name)?
            && !self.is_hidden(parent, name)?
        {
            return Ok(Some((container, self.get_metadata(inode_id)?)));
        }
        Ok(None)
    }

    pub fn find_file(&self, parent: InodeId, name: &[u8]) -> FileResult<Option<Metadata>> {
        Ok(self.locate_file(parent, name)?.map(|(_, metadata)| metadata))
    }

    /// Returns the next entries from `position`, which is 0 or an entry's `next_position`. Empty only at
    /// the end.
    pub fn list_directory(
        &self,
        id: InodeId,
        mut position: u64,
    ) -> FileResult<Vec<DirectoryEntry>> {
        while position < FIRST_LOCAL_POSITION {
            let entries = self.list_entries(id, position)?;
            position = entries.last().map_or(FIRST_LOCAL_POSITION, |entry| entry.next_position);
            let mut visible_entries = Vec::with_capacity(entries.len());
            for entry in entries {
                if !self.is_hidden(id, &entry.name)? {
                    visible_entries.push(entry);
                }
            }
            if !visible_entries.is_empty() {
                return Ok(visible_entries);
            }
        }
        let Some(container) = self.find_entry(LOCAL_ROOT, &get_id_name(id))? else {
            return Ok(Vec::new());
        };
        let mut entries = self.list_entries(container, position - FIRST_LOCAL_POSITION)?;
        entries.iter_mut().for_each(|entry| entry.next_position += FIRST_LOCAL_POSITION);
        Ok(entries)
    }

    pub fn create_file(
        &mut self,
        parent: InodeId,
        name: &[u8],
        is_directory: bool,
    ) -> FileResult<Metadata> {
        let domain = self.select_domain(parent, name)?;
        let container = self.create_container(parent, domain)?;
        let inode_id = match (is_wal_directory(parent, name), is_directory) {
            (true, true) => WAL_ROOT,
            (true, false) => return Err(FileError::NotPermitted),
            (false, _) => {
                let kind = if is_directory { Kind::Directory } else { Kind::File };
                let is_temporary = postgres::is_temporary_name(name)
                    || self.read_directory_inode(parent)?.role == Role::Temporary;
                let role = match domain {
                    Domain::Data => postgres::get_role(name, is_directory),
                    Domain::Local if is_temporary => Role::Temporary,
                    Domain::Local
                        if self.find_entry(InodeId::ROOT, postgres::NOTIFY_DIRECTORY)?
                            == Some(parent) =>
                    {
                        Role::NotificationQueue
                    }
                    _ => Role::Other,
                };
                self.allocate_inode(domain, &Inode { kind, role, ..Inode::default() })?
            }
        };
        self.insert_entry(container, name, inode_id, is_directory)?;
        self.get_metadata(inode_id)
    }

    pub fn remove_file(
        &mut self,
        parent: InodeId,
        name: &[u8],
        is_directory: bool,
    ) -> FileResult<()> {
        let (container, metadata) = self.locate_file(parent, name)?.ok_or(FileError::NotFound)?;
        match (metadata.is_directory, is_directory) {
            (true, false) => return Err(FileError::IsDirectory),
            (false, true) => return Err(FileError::NotDirectory),
            (true, true) if metadata.inode_id == WAL_ROOT => return Err(FileError::NotPermitted),
            (true, true) if !self.list_directory(metadata.inode_id, 0)?.is_empty() => {
                return Err(FileError::NotEmpty);
            }
            _ => {}
        }
        if is_wal_segment(parent, name) {
            return self.insert_entry(InodeId::REMOVED_WAL, name, metadata.inode_id, is_directory);
        }
        self.unlink_inode(container, name, metadata.inode_id)
    }

    /// Completes the removal of a segment in [`crate::Changes::removed_wal_names`], once those changes
    /// have been committed.
    pub fn purge_wal_segment(&mut self, name: &[u8]) -> FileResult<()> {
        let inode_id = self.find_entry(InodeId::REMOVED_WAL, name)?.ok_or(FileError::NotFound)?;
        self.remove_entry(InodeId::REMOVED_WAL, name)?;
        self.unlink_inode(WAL_ROOT, name, inode_id)
    }

    /// Removes an entry. The file is freed, or becomes an orphan if it is still referenced.
    fn unlink_inode(&mut self, container: InodeId, name: &[u8], id: InodeId) -> FileResult<()> {
        self.remove_entry(container, name)?;
        if let Some(companion) = self.find_entry(LOCAL_ROOT, &get_id_name(id))? {
            self.remove_entry(LOCAL_ROOT, &get_id_name(id))?;
            self.free_inode(companion)?;
        }
        if !self.file_system.reference_counts.contains_key(&id) {
            return self.free_inode(id);
        }
        self.write_inode(id, &Inode { is_orphan: true, ..self.read_inode(id)? })?;
        self.insert_entry(InodeId::get_orphan_directory(id.domain), &get_id_name(id), id, false)
    }

    /// Replaces the target, if it exists. The caller ensures that a directory does not move into itself.
    pub fn rename_file(
        &mut self,
        (parent, name): (InodeId, &[u8]),
        (new_parent, new_name): (InodeId, &[u8]),
    ) -> FileResult<()> {
        let (container, metadata) = self.locate_file(parent, name)?.ok_or(FileError::NotFound)?;
        if is_wal_segment(parent, name)
            || is_wal_directory(parent, name)
            || is_wal_directory(new_parent, new_name)
        {
            return Err(FileError::NotPermitted);
        }
        if self.select_domain(new_parent, new_name)? != container.domain {
            return Err(FileError::CrossesDomains);
        }
        if (parent, name) == (new_parent, new_name) {
            return Ok(());
        }
        if self.find_file(new_parent, new_name)?.is_some() {
            self.remove_file(new_parent, new_name, metadata.is_directory)?;
        }
        self.remove_entry(container, name)?;
        let new_container = self.create_container(new_parent, container.domain)?;
        self.insert_entry(new_container, new_name, metadata.inode_id, metadata.is_directory)
    }

    /// Keeps the file readable and its ID unused after its removal.
    pub fn add_reference(&mut self, id: InodeId) {
        *self.file_system.reference_counts.entry(id).or_default() += 1;
    }

    /// Frees a removed file with its last reference.
    pub fn drop_reference(&mut self, id: InodeId) -> FileResult<()> {
        match self.file_system.reference_counts.get_mut(&id) {
            Some(reference_count) if *reference_count > 1 => *reference_count -= 1,
            Some(_) => {
                if self.read_inode(id)?.is_orphan {
                    self.free_orphan(id)?;
                }
                self.file_system.reference_counts.remove(&id);
            }
            None => {}
        }
        Ok(())
    }

    pub(crate) fn free_orphan(&mut self, id: InodeId) -> FileResult<()> {
        self.remove_entry(InodeId::get_orphan_directory(id.domain), &get_id_name(id))?;
        self.free_inode(id)
    }
}
