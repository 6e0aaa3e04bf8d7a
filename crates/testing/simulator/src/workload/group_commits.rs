//! Concurrent transactions that go through one client's write queue, and so build on unacknowledged commits.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_protocol::tenant::Position;
use pagefork_store_client::{BranchAddress, BranchLock, Snapshot};
use pagefork_types::{ErrorCode, Timestamp};
use rand::RngExt;
use tokio::time;

use super::{
    OpenedSnapshot, Tenant, Worker, assert_page_equals,
    commits::commit_with_builder,
    reads::{create_address, record_lock_request},
};
use crate::model::{Interval, Lookup, ResolvedPosition};

const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

impl Worker {
    pub(super) async fn commit_in_groups(&mut self, tenant: &Arc<Tenant>, name: &str) {
        let writer_count = self.random.random_range(1..8);
        let writers = (0..writer_count).map(|_| Self {
            client: self.client.clone(),
            host_id: self.host_id,
            ..self.create_sibling()
        });
        join_all(writers.map(|mut writer| async move {
            for _ in 0..writer.random.random_range(1..4) {
                if writer.workload.get_time() < *writer.workload.end_time.lock() {
                    writer.run_queued_transaction(tenant, name).await;
                }
            }
        }))
        .await;
    }

    async fn run_queued_transaction(&mut self, tenant: &Arc<Tenant>, name: &str) {
        let address = create_address(tenant, name);
        let Some((base, lock, start)) = self.join_write_queue(tenant, &address).await else {
            return;
        };
        for page_number in 0..base.expected_pages.len() as u32 {
            // A speculative snapshot may be of a purged branch, so a read may fail.
            let page = match self.random.random_bool(0.05) {
                true => base.snapshot.read_page(page_number).await.map(Some),
                false => Ok(base.snapshot.get_cached_page(page_number)),
            };
            let Ok(page) = page else { return };
            page.inspect(|page| assert_page_equals(&base, page_number, page));
        }
        let mut timeout = Duration::MAX;
        match self.random.random_range(0..100) {
            0..15 => {
                drop(lock);
                return self.confirm_speculation(&base, &address, start).await;
            }
            // The turn may time out.
            15..20 => time::sleep(Duration::from_millis(self.random.random_range(0..100))).await,
            20..23 => timeout = Duration::from_millis(self.random.random_range(0..6)),
            _ => {}
        }
        let transaction = self.generate_transaction(&base, Some(0));
        let tag = self.record_attempt(&base, &transaction);
        self.workload.write_started.notify_waiters();
        let commit = commit_with_builder(&base, &transaction, Some(lock));
        let Ok(result) = time::timeout(timeout, commit).await else { return };
        if result.is_ok() && base.snapshot.is_speculative() {
            self.workload.count_event("speculative_commits");
        }
        self.record_commit_result(tenant, tag, result.map(|head| head.get_info().lsn));
    }

    /// Also returns the time of the request.
    async fn join_write_queue(
        &self,
        tenant: &Arc<Tenant>,
        address: &BranchAddress,
    ) -> Option<(OpenedSnapshot, BranchLock, Timestamp)> {
        let request = self.client.join_write_queue(address, QUEUE_TIMEOUT);
        let (interval, result) = self.workload.measure_interval(request).await;
        record_lock_request(tenant, interval, &result);
        let record_lookup =
            |result| self.record_lookup(tenant, &address.name, Position::Head, interval, result);
        let (base, lock) = match result {
            Ok((snapshot, lock)) if snapshot.is_speculative() => {
                (describe_speculation(tenant, snapshot, interval.end), lock)
            }
            Ok((snapshot, lock)) => (record_lookup(Ok(snapshot))?, lock),
            Err(error) => {
                if error.code != ErrorCode::LockTimeout {
                    record_lookup(Err(error));
                }
                return None;
            }
        };
        Some((base, lock, interval.start))
    }

    /// The model checks a confirmed snapshot like a lookup of the head that began at `start`.
    async fn confirm_speculation(
        &self,
        base: &OpenedSnapshot,
        address: &BranchAddress,
        start: Timestamp,
    ) {
        let Some(lsn) = base.snapshot.confirm_speculation(address).await else { return };
        self.workload.count_event("confirmed_speculations");
        let info = base.snapshot.get_info();
        base.tenant.model.lock().lookups.push(Lookup {
            name: address.name.clone(),
            position: Position::Head,
            interval: Interval { start, end: self.workload.get_time() },
            result: Ok(ResolvedPosition {
                link: info.timeline,
                lsn,
                tag: Some(info.attributes.engine_tag),
            }),
        });
    }
}

fn describe_speculation(
    tenant: &Arc<Tenant>,
    snapshot: Snapshot,
    opened_at: Timestamp,
) -> OpenedSnapshot {
    let expected_pages = tenant.model.lock().get_pages(snapshot.get_info().attributes.engine_tag);
    // An earlier transaction has resolved the name.
    let lookup = Interval { start: Timestamp::default(), end: opened_at };
    OpenedSnapshot {
        tenant: tenant.clone(),
        snapshot,
        expected_pages,
        opened_at,
        lookup,
        is_head: false,
    }
}
