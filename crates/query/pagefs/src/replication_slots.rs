//! Finds and removes the files of replication slots, while no server runs.

use crate::{DirectoryEntry, FileResult, InodeId, Transaction};

const SLOT_DIRECTORY: &[u8] = b"pg_replslot";

impl Transaction<'_> {
    /// Returns the parent and the entry of everything below `pg_replslot`. A directory follows its files.
    pub fn list_slot_files(&self) -> FileResult<Vec<(InodeId, DirectoryEntry)>> {
        let mut files = Vec::new();
        let Some(parent) = self.find_file(InodeId::ROOT, SLOT_DIRECTORY)? else { return Ok(files) };
        for slot in self.list_all_entries(parent.inode_id)? {
            let entries = self.list_all_entries(slot.inode_id)?;
            files.extend(entries.into_iter().map(|entry| (slot.inode_id, entry)));
            files.push((parent.inode_id, slot));
        }
        Ok(files)
    }
}
