//! Forks, updates, resets, deletes and restores branches.

use std::sync::Arc;

use pagefork_protocol::{
    record::{AppendRecord, BulkPurge, Fork, IdempotencyKey, OrphanContent, Record, RecordOutcome},
    routing::Routed,
    tenant::{Position, Principal},
};
use pagefork_types::{ErrorCode, Result, TimelineId};
use rand::{RngExt, seq::IteratorRandom};

use super::{Tenant, Worker};
use crate::model::{END_OF_TIME, Interval};

const MAX_CHAIN_DEPTH: u32 = 60;

impl Worker {
    pub(super) async fn fork_branch(&mut self, tenant: &Tenant, parent: String) {
        let position = self.choose_position(tenant, &parent);
        let (name, ttl_seconds) = (Some(self.generate_branch_name()), self.generate_ttl());
        let fork = Fork { name, parent, position, ttl_seconds, if_not_exists: false };
        let record = match self.random.random_bool(0.1) {
            true if self.random.random_bool(0.7) => {
                Record::CreateOrphan { fork, content: OrphanContent::Empty }
            }
            true => Record::CreateOrphan { fork, content: OrphanContent::ParentPages },
            false => Record::Fork(fork),
        };
        self.change_branch_with_any_token(tenant, record).await;
    }

    /// Forks each branch from the last, commits on some levels, and deletes most of the parents.
    pub(super) async fn fork_chain(&mut self, tenant: &Arc<Tenant>, mut parent: String) {
        let (chain_id, commit_probability) = (self.random.random::<u32>(), self.random.random());
        for depth in 0..self.random.random_range(2..MAX_CHAIN_DEPTH) {
            let name = format!("chain/{chain_id}/{depth}");
            let fork = Fork {
                name: Some(name.clone()),
                parent: parent.clone(),
                position: Position::Head,
                ttl_seconds: None,
                if_not_exists: false,
            };
            if !self.change_branch(tenant, Record::Fork(fork)).await {
                break;
            }
            if self.random.random_bool(commit_probability) {
                self.commit_to_branch(tenant, &name, 1).await;
            }
            let previous_name = std::mem::replace(&mut parent, name);
            if depth > 0 && self.random.random_bool(0.9) {
                self.delete_branch(tenant, previous_name).await;
            }
        }
        self.read_branch(tenant, &parent).await;
    }

    pub(super) async fn update_branch(&mut self, tenant: &Tenant, name: String) {
        let ttl_seconds = self.generate_ttl();
        let protected = Some(ttl_seconds.is_none() && self.random.random_bool(0.2));
        let record = Record::UpdateBranch { name, ttl_seconds: Some(ttl_seconds), protected };
        self.change_branch(tenant, record).await;
    }

    pub(super) async fn reset_branch(&mut self, tenant: &Tenant, name: String) {
        if self.random.random_bool(0.3) {
            self.change_branch_with_any_token(tenant, Record::ResetToParent { name }).await;
            return;
        }
        let is_own_source = self.random.random_bool(0.4);
        let source = if is_own_source { name.clone() } else { self.choose_branch_name(tenant) };
        let position = self.choose_position(tenant, &source);
        self.change_branch_with_any_token(tenant, Record::ResetBranch { name, source, position })
            .await;
    }

    pub(super) async fn delete_branch(&mut self, tenant: &Tenant, name: String) {
        // A tenant without a branch could run no other operation.
        if tenant.model.lock().list_live_bindings().filter(|it| it.expires_at.is_none()).count() > 1
        {
            let purge = self.random.random_bool(0.4);
            self.change_branch_with_any_token(tenant, Record::DeleteBranch { name, purge }).await;
        }
    }

    pub(super) async fn restore_branch(&mut self, tenant: &Tenant) {
        let candidate = (tenant.model.lock().bindings.iter().rev())
            .filter(|binding| binding.removal.is_some())
            .take(12)
            .choose(&mut self.random)
            .cloned();
        let Some(binding) = candidate else { return };
        if self.random.random_bool(0.1) {
            self.purge_deleted_branches(tenant, &binding.name).await;
        }
        let timeline_id = self.random.random_bool(0.6).then_some(binding.timeline_id);
        let new_name = self.random.random_bool(0.5).then(|| self.generate_branch_name());
        let record = Record::RestoreBranch { name: binding.name, timeline_id, new_name };
        self.change_branch(tenant, record).await;
    }

    /// Purges one batch of the restorable timelines whose names share a random prefix with `name`.
    async fn purge_deleted_branches(&mut self, tenant: &Tenant, name: &str) {
        let name_prefix = name.chars().take(self.random.random_range(0..=name.len())).collect();
        let purge = BulkPurge {
            name_prefix,
            max_deleted_at: END_OF_TIME,
            start: (String::new(), TimelineId(0)),
        };
        self.change_branch(tenant, Record::PurgeDeletedBranches(purge)).await;
    }

    fn generate_ttl(&mut self) -> Option<u64> {
        self.random.random_bool(0.25).then(|| self.random.random_range(1..20))
    }

    /// Appends a branch record and checks its outcome. Returns whether it succeeded.
    pub async fn change_branch(&mut self, tenant: &Tenant, record: Record) -> bool {
        self.change_branch_as(tenant, Principal::Admin, record).await
    }

    async fn change_branch_with_any_token(&mut self, tenant: &Tenant, record: Record) {
        let principal = self.choose_principal(tenant, &record);
        if self.change_branch_as(tenant, principal, record).await && principal != Principal::Admin {
            self.workload.count_event("records_of_run_tokens");
        }
    }

    async fn change_branch_as(
        &mut self,
        tenant: &Tenant,
        principal: Principal,
        record: Record,
    ) -> bool {
        let _guard = tenant.branch_lock.lock().await;
        let idempotency_key = (self.random.random_bool(0.1))
            .then(|| IdempotencyKey { key_hash: self.random.random(), request_hash: 0 });
        let (interval, result) =
            self.append_once(tenant, principal, &record, idempotency_key).await;
        tracing::debug!(tenant_id = %tenant.id, ?record, ?interval, ?result);
        tenant.model.lock().apply_branch_record(principal, &record, interval, &result);
        if result.is_ok() {
            self.workload.count_event(match record {
                Record::Fork(_) => "forks",
                Record::CreateOrphan { .. } => "orphans",
                Record::ResetBranch { .. } => "resets",
                Record::ResetToParent { .. } => "resets_to_parent",
                Record::DeleteBranch { .. } => "branch_deletions",
                Record::RestoreBranch { .. } => "branch_restorations",
                Record::PurgeDeletedBranches(_) => "bulk_purges",
                _ => "branch_updates",
            });
        }
        if result.is_ok() && idempotency_key.is_some() {
            match self.append_once(tenant, principal, &record, idempotency_key).await {
                (interval, Err(error)) if error.code == ErrorCode::TenantNotFound => {
                    tenant.model.lock().accesses.push((interval, false))
                }
                (_, repeated_result) => assert_eq!(repeated_result, result, "repeated {record:?}"),
            }
        }
        result.is_ok()
    }

    /// Repeats one request ID until the outcome is known, which `Client` gives up on after a timeout.
    pub async fn append_once(
        &mut self,
        tenant: &Tenant,
        principal: Principal,
        record: &Record,
        idempotency_key: Option<IdempotencyKey>,
    ) -> (Interval, Result<RecordOutcome>) {
        self.workload.write_started.notify_waiters();
        let create_request = |request_id| AppendRecord {
            tenant_id: tenant.id,
            principal,
            request_id: Some(request_id),
            idempotency_key,
            record: record.clone(),
            undelete_lsn: None,
            release_lock: None,
            known_lsn: None,
            author_tokens: Vec::new(),
        };
        let Self { workload, cluster, last_request_id, .. } = &*self;
        let append_to_partition = |partition_id| async move {
            let request_id = {
                let mut id = last_request_id.lock();
                id.sequence_number += 1;
                id.acknowledged_below += 1;
                id.generation =
                    *workload.session_generations.lock().entry(partition_id).or_default();
                *id
            };
            let request = Routed { partition_id, request: create_request(request_id) };
            let append = || cluster.submit_to_partition(partition_id, &request);
            let response = workload.retry_until_definite(append).await.1?;
            workload.session_generations.lock().insert(partition_id, response.generation);
            Ok(response)
        };
        let append = || cluster.route_to_tenant(tenant.id, append_to_partition);
        let (interval, result) = workload.retry_until_definite(append).await;
        if result.is_ok() {
            self.record_acknowledgement(tenant, interval);
        }
        (interval, result.map(|response| response.outcome))
    }
}
