//! The node's damaged segments, and the state of its repairs.

use std::collections::{BTreeMap, BTreeSet};

use pagefork_platform::Environment;
use pagefork_rpc::RpcClient;
use pagefork_types::{Lsn, SegmentKey};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time};

use super::{copy_queue::CopyQueue, write_limit::RepairLimits};
use crate::{StorageConfig, pacer::Pacer};

pub(crate) struct Repairs {
    pub damaged_segments: Mutex<BTreeSet<SegmentKey>>,
    /// The LSN that each running copy is known to reach. The copy replaces whatever is flushed
    /// meanwhile, so the segment reports no higher durable LSN.
    pub min_copy_lsns: Mutex<BTreeMap<SegmentKey, Lsn>>,
    /// Paces the bytes that this node sends, receives and verifies.
    pub pacer: Pacer,
    /// The segments whose repair is queued or running.
    pub(super) active_segments: Mutex<BTreeSet<SegmentKey>>,
    /// The size of the last copy for a move that did not fit by itself, and the time of its refusal.
    pub(super) refused_copy: Mutex<Option<(u64, time::Instant)>>,
    pub write_limits: RepairLimits,
    pub(super) copy_queue: CopyQueue,
    /// Bounds the scrubs that confirm damage.
    pub(super) scrub_slots: Semaphore,
    pub(super) manifest_scrub_time: tokio::sync::Mutex<Option<time::Instant>>,
    /// Has its own connections, so that copies do not delay other requests.
    pub(super) rpc: RpcClient,
}

impl Repairs {
    pub fn new(environment: &Environment, config: &StorageConfig) -> Self {
        Self {
            damaged_segments: Mutex::default(),
            min_copy_lsns: Mutex::default(),
            pacer: Pacer::new(config.repair_bytes_per_second),
            active_segments: Mutex::default(),
            manifest_scrub_time: Default::default(),
            refused_copy: Mutex::default(),
            write_limits: RepairLimits::new(config.repair_bytes_per_second),
            copy_queue: CopyQueue::default(),
            scrub_slots: Semaphore::new(config.repair_concurrency),
            rpc: RpcClient::new(environment.network.clone())
                .create_bulk_client(environment.bulk_runtime.clone()),
        }
    }
}
