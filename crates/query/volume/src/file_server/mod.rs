//! What the branches of one node share: a memory budget, and the threads that serve their requests.

mod attach;

use std::{os::fd::OwnedFd, path::PathBuf, sync::Arc};

use pagefork_pagefs::MemoryBudget;
use pagefork_protocol::ownership::OwnershipClaim;
use pagefork_store_client::Client;
use pagefork_types::{Result, error};
use tokio::runtime::Handle;

use crate::{
    access_history::AccessHistories,
    branch::Branch,
    requests::{ChannelTable, start_doorbell_threads},
};

pub struct FileServerConfig {
    /// It is replaced by a directory of FIFOs, which every sandbox must see.
    pub doorbell_directory: PathBuf,
    /// Holds unnamed files with the uncommitted pages that exceed `memory_budget_bytes`.
    pub spill_directory: PathBuf,
    /// This node's RPC address, at which other nodes reach the owner of a branch.
    pub node_address: String,
    pub memory_budget_bytes: u64,
    pub memory_share: Arc<pagefork_scheduler::MemoryShare>,
}

#[derive(Clone)]
pub struct FileServer(Arc<FileServerState>);

struct FileServerState {
    client: Client,
    node_address: String,
    budget: Arc<MemoryBudget>,
    channels: Arc<ChannelTable>,
    histories: AccessHistories,
    runtime: Handle,
}

impl FileServer {
    /// Requires a Tokio runtime.
    pub fn start(client: Client, config: FileServerConfig) -> Result<Self> {
        let FileServerConfig {
            doorbell_directory,
            spill_directory,
            node_address,
            memory_budget_bytes,
            memory_share,
        } = config;
        std::fs::create_dir_all(&spill_directory)?;
        let channels = Arc::default();
        start_doorbell_threads(&doorbell_directory, &channels).map_err(|cause| {
            error!(Unavailable, "cannot serve FIFOs in {}: {cause}", doorbell_directory.display())
        })?;
        let budget = Arc::new(
            MemoryBudget::new(memory_budget_bytes, spill_directory).with_share(memory_share),
        );
        let (histories, runtime) = (AccessHistories::default(), Handle::current());
        Ok(Self(Arc::new(FileServerState {
            client,
            node_address,
            budget,
            channels,
            histories,
            runtime,
        })))
    }

    pub(crate) fn open_channel(&self, branch: &Arc<Branch>) -> Result<[OwnedFd; 2]> {
        let history = self.0.histories.get_history(branch.claim.tenant_id);
        Ok(self.0.channels.open_channel(branch, history)?)
    }

    pub(crate) fn get_runtime(&self) -> &Handle {
        &self.0.runtime
    }

    pub(crate) async fn detach_branch(&self, branch: &Branch) {
        branch.fence_branch(error!(Unavailable, "the branch was detached from this query node"));
        if !branch.is_deposed() {
            self.release_ownership(branch.claim).await;
        }
    }

    async fn release_ownership(&self, claim: OwnershipClaim) {
        if let Err(error) = self.0.client.release_ownership(claim).await {
            tracing::debug!(%error, "cannot release a branch; its next owner takes it over");
        }
    }
}
