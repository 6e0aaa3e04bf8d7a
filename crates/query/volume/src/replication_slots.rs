//! Removes a branch's replication slots before its server starts.

use pagefork_types::Result;

use crate::branch::{Branch, convert_file_error};

impl Branch {
    /// Returns whether there was a slot. Nothing is committed.
    pub async fn remove_replication_slots(&self) -> Result<bool> {
        let files = self.run_transaction(|files| files.list_slot_files()).await?;
        let files = files.map_err(convert_file_error)?;
        for (parent, entry) in &files {
            let removal = self.run_transaction(|files| {
                files.remove_file(*parent, &entry.name, entry.is_directory)
            });
            removal.await?.map_err(convert_file_error)?;
        }
        Ok(!files.is_empty())
    }
}
