//! Bounds the chunks that this node has in flight to each log partition.
//!
//! Every stage may have one chunk in flight, so a tenant whose chunks the leader delays stops no other. The stages
//! share the further permits.

use std::sync::{Arc, Weak};

use pagefork_types::{PartitionId, StageId, TenantId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// 6 MiB, which is three times what a leader replicates at once.
const SHARED_CHUNK_COUNT: usize = 24;

#[derive(Default)]
pub(crate) struct StagingWindow {
    shared_permits: Mutex<FxHashMap<PartitionId, Arc<Semaphore>>>,
    stage_permits: Mutex<FxHashMap<(TenantId, StageId), Weak<Semaphore>>>,
}

impl StagingWindow {
    pub async fn acquire_permit(
        &self,
        partition_id: PartitionId,
        stage: (TenantId, StageId),
    ) -> OwnedSemaphorePermit {
        let create_permits = || Arc::new(Semaphore::new(SHARED_CHUNK_COUNT));
        let shared_permits =
            self.shared_permits.lock().entry(partition_id).or_insert_with(create_permits).clone();
        let permit = tokio::select! {
            biased;
            permit = self.get_stage_permits(stage).acquire_owned() => permit,
            permit = shared_permits.acquire_owned() => permit,
        };
        permit.expect("no semaphore is closed")
    }

    fn get_stage_permits(&self, key: (TenantId, StageId)) -> Arc<Semaphore> {
        let mut stages = self.stage_permits.lock();
        stages.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(1));
            stages.retain(|_, permits| permits.strong_count() > 0);
            stages.insert(key, Arc::downgrade(&permits));
            permits
        })
    }
}
