//! Lists and removes the init forks of the unlogged relations that an earlier release has stored.

use bytes::Bytes;
use pagefork_pagefs::InodeId;
use pagefork_types::Result;

use crate::branch::{Branch, convert_file_error};

impl Branch {
    /// Returns the directory and the name of each init fork.
    pub async fn list_init_forks(&self) -> Result<Vec<(InodeId, Bytes)>> {
        let databases = self.run_transaction(|files| files.list_databases()).await?;
        let mut init_forks = Vec::new();
        for database in databases.map_err(convert_file_error)? {
            let names = self.run_transaction(|files| files.list_init_forks(database)).await?;
            let names = names.map_err(convert_file_error)?;
            init_forks.extend(names.into_iter().map(|name| (database, name)));
        }
        Ok(init_forks)
    }

    /// Returns `unloggedLSN` of `pg_control`, or `None` if there was no init fork. Nothing is committed.
    pub async fn remove_init_forks(&self) -> Result<Option<u64>> {
        let init_forks = self.list_init_forks().await?;
        if init_forks.is_empty() {
            return Ok(None);
        }
        for (database, name) in &init_forks {
            let removal = self.run_transaction(|files| files.remove_file(*database, name, false));
            removal.await?.map_err(convert_file_error)?;
        }
        let unlogged_lsn = self.run_transaction(|files| files.read_unlogged_lsn()).await?;
        unlogged_lsn.map(Some).map_err(convert_file_error)
    }
}
