//! The part of an attached branch that its lock protects.

use std::time::Instant;

use pagefork_pagefs::{Domain, FileSystem};
use pagefork_protocol::tenant::PostgresTag;
use pagefork_store_client::Snapshot;
use pagefork_types::{Lsn, PageNumber};

use crate::policy::PersistPolicy;

pub(crate) struct BranchState {
    pub file_system: FileSystem,
    /// It changes atomically with `FileSystem::release_changes`.
    pub head: Head,
    pub policy: PersistPolicy,
    /// The next commit of WAL records it in the branch's history.
    pub schema_change_count: u32,
    /// The number of the first commit of WAL that can contain the last commit record of a client.
    pub transaction_commit_number: u64,
    pub operation_count: u64,
    /// This node was the owner at some later time.
    pub confirmed_time: Instant,
}

/// The last commit.
pub(crate) struct Head {
    pub snapshot: Snapshot,
    /// The last commit of the `Data` domain. Commits of WAL are far more frequent.
    pub data_lsn: Lsn,
    /// The number of the last commit of the `Wal` domain.
    pub wal_commit_count: u64,
}

impl Head {
    pub fn new(snapshot: Snapshot) -> Self {
        Self { data_lsn: snapshot.get_info().lsn, wal_commit_count: 0, snapshot }
    }

    pub fn get_lsn(&self) -> Lsn {
        self.snapshot.get_info().lsn
    }

    pub fn get_tag(&self) -> PostgresTag {
        self.snapshot.get_info().attributes.engine_tag.into()
    }

    /// Returns an LSN after which the page has not changed.
    pub fn get_change_lsn(&self, page_number: PageNumber) -> Lsn {
        let is_data = Domain::from_page_number(page_number) == Domain::Data;
        if is_data { self.data_lsn } else { self.get_lsn() }
    }
}
