//! The requests that a partition's leader answers.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use pagefork_catalog::{Command, RecordCommand, Tenant};
use pagefork_protocol::{
    backup::PinAction,
    cluster::LeaderPartition,
    lookup::{
        GetBranch, GetWrittenPages, IsTimelinePurged, MayHaveLegacyDescendants, ReleaseLock,
        RenewLock,
    },
    metrics::GetRoleMetrics,
    record::{
        AppendRecord, AppendResponse, FindOutcome, GetSessionGeneration, MAX_RECORD_PAGE_BYTES,
        Record, RecordOutcome,
    },
    retention::{
        GetAncestry, GetRetention, ListReplacedSegments, ListReplicas, Retention, RetentionCursor,
    },
    storage::RequestDelivery,
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{Result, SegmentKey, TenantId, codec, ensure, error};
use tokio::time::{self, Instant};

use crate::{
    GetPartitionStatistics, PartitionStatistics,
    admission::AdmissionMode,
    change_feed::EventFilter,
    node::LogNode,
    partition::{Partition, PartitionState},
};

/// A write waits this long for its tenant's backlog to drain before the catalog refuses it.
const BACKLOG_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Leaves room for the writes that are admitted but not applied yet.
const MAX_ADMITTED_BACKLOG_SHARE: f64 = 0.9;

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    // An abandoned record may still be applied. Its lock is then released by a retry, or expires.
    router.add_inline_route(node.clone(), append_record);
    router.add_route(node.clone(), get_retention);
    router.add_route(node.clone(), list_replaced_segments);
    router.add_route(node.clone(), get_statistics);
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: RequestDelivery| {
        let partition = find_led_partition(&node, request.tenant_id)?;
        if let Some(leader) = &partition.machine.0.read().leader {
            leader.delivery.request_delivery(request.node_id);
        }
        Ok(())
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, GetRoleMetrics| {
        Ok(node.list_samples())
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetWrittenPages| {
        let partition = find_led_partition(&node, request.tenant_id)?;
        let tenant = partition.machine.0.read().catalog.get_tenant(request.tenant_id).cloned();
        Ok(tenant.map_or_else(Vec::new, |tenant| tenant.list_written_pages(request.timeline_id)))
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetSessionGeneration| {
        let partition = node.find_partition(request.partition_id)?;
        partition.group.confirm_leadership().await?;
        Ok(partition.machine.0.read().catalog.get_session_generation())
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: FindOutcome| {
        let partition = node.find_partition(request.partition_id)?;
        partition.group.confirm_leadership().await?;
        partition.install_rules().await?;
        partition.machine.0.read().catalog.find_outcome(&request)
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: IsTimelinePurged| {
        let tenant = read_tenant(&node, request.tenant_id, Principal::Admin).await?;
        Ok(tenant.is_timeline_purged(request.timeline_id))
    });
    router.add_route(
        node.clone(),
        async |node: Arc<LogNode>, request: MayHaveLegacyDescendants| {
            let tenant = read_tenant(&node, request.tenant_id, Principal::Admin).await?;
            Ok(tenant.may_have_legacy_descendants(request.token_id))
        },
    );
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: ListReplicas| {
        let partition = find_led_partition(&node, request.segment.tenant_id)?;
        let catalog = &partition.machine.0.read().catalog;
        Ok(catalog
            .get_segment(request.segment)
            .map_or_else(Vec::new, |segment| segment.replicas.to_vec()))
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: RenewLock| {
        let locks = &find_led_partition(&node, request.tenant_id)?.locks;
        match request.timeline_id {
            Some(timeline_id) => locks.try_lock((request.tenant_id, timeline_id), request.owner),
            None => locks.renew_wait(request.owner),
        }
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: ReleaseLock| {
        find_led_partition(&node, request.tenant_id)
            .map(|partition| partition.locks.release_lock(request.owner))
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetBranch| {
        read_tenant(&node, request.tenant_id, request.principal)
            .await?
            .get_branch(request.principal, &request.name)
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetAncestry| {
        let partition = node.find_partition(request.tenant_id.get_partition_id())?;
        let list_ancestry = || {
            let tenant = partition.machine.0.read().catalog.get_tenant(request.tenant_id).cloned();
            tenant
                .ok_or_else(|| error!(PositionNotRetained, "the tenant has been purged"))?
                .list_ancestry(request.timeline_id)
        };
        // Links never change, so only their absence needs a linearizable read.
        if let (Ok(()), Ok(links)) = (partition.group.check_leadership(), list_ancestry()) {
            return Ok(links);
        }
        partition.group.confirm_leadership().await?;
        list_ancestry()
    });
}

pub(crate) fn find_led_partition(node: &LogNode, tenant_id: TenantId) -> Result<Arc<Partition>> {
    let partition = node.find_partition(tenant_id.get_partition_id())?;
    partition.group.check_leadership()?;
    Ok(partition)
}

/// Returns a linearizable, immutable copy of the tenant.
pub(crate) async fn read_tenant(
    node: &LogNode,
    tenant_id: TenantId,
    principal: Principal,
) -> Result<Arc<Tenant>> {
    let partition = node.find_partition(tenant_id.get_partition_id())?;
    partition.group.confirm_leadership().await?;
    partition.machine.0.read().catalog.find_tenant(tenant_id, principal).cloned()
}

pub(crate) async fn append_record(
    node: Arc<LogNode>,
    request: AppendRecord,
) -> Result<AppendResponse> {
    admit_and_append(&node, request, AdmissionMode::Wait).await
}

pub(crate) async fn admit_and_append(
    node: &LogNode,
    request: AppendRecord,
    mode: AdmissionMode,
) -> Result<AppendResponse> {
    let AppendRecord {
        tenant_id,
        principal,
        request_id,
        idempotency_key,
        mut record,
        undelete_lsn,
        release_lock,
        known_lsn,
    } = request;
    let partition = find_led_partition(node, tenant_id)?;
    if let Record::ChangePin { action: action @ PinAction::Create, .. } = &mut record {
        let term_nonce = get_term_nonce(node, &partition.machine.0.read());
        *action = PinAction::CreateInTerm { term_nonce };
    }
    let command =
        RecordCommand { tenant_id, principal, request_id, idempotency_key, record, undelete_lsn };
    let readiness = wait_until_writable(&partition, &command);
    let permit = match mode {
        AdmissionMode::Wait => {
            readiness.await?;
            partition.admit_record(&command).await?
        }
        AdmissionMode::Immediate => (readiness.now_or_never().transpose()?)
            .and_then(|()| partition.try_admit_record(&command))
            .ok_or_else(|| error!(Unavailable, "the record must wait for admission"))?,
    };
    let outcome = partition.group.propose(Command::Record(command)).await??;
    drop(permit);
    partition.confirm_staged_commits(tenant_id).await?;
    if let Some(owner) = release_lock {
        partition.locks.release_lock(owner);
    }
    let state = partition.machine.0.read();
    // A tenant that was purged meanwhile has no update. An error here would be retried until the timeout.
    let update = known_lsn.and_then(|known_lsn| {
        let event_filter = match outcome {
            RecordOutcome::Committed(lsn) => EventFilter::Commits { first_lsn: lsn, last_lsn: lsn },
            RecordOutcome::GroupCommitted { ref lsns, .. } => {
                EventFilter::Commits { first_lsn: lsns[0], last_lsn: lsns[lsns.len() - 1] }
            }
            _ => EventFilter::All,
        };
        state.create_update(tenant_id, known_lsn, event_filter)
    });
    Ok(AppendResponse { outcome, update, generation: state.catalog.get_session_generation() })
}

/// Waits for disk space, room in the backlog, and the current rules.
async fn wait_until_writable(partition: &Partition, command: &RecordCommand) -> Result<()> {
    let RecordCommand { tenant_id, ref record, .. } = *command;
    if let Some(page_bytes) = record.get_page_bytes() {
        ensure!(
            page_bytes <= MAX_RECORD_PAGE_BYTES,
            TooLarge,
            "the record has {page_bytes} bytes of pages, limit {MAX_RECORD_PAGE_BYTES}"
        );
        partition.machine.check_divergence()?;
        partition.machine.check_disk_space(tenant_id, record).await?;
        // Only the catalog may refuse the record for good: an earlier attempt of it may still be applied.
        let deadline = Instant::now() + BACKLOG_WAIT_TIMEOUT;
        while partition.machine.0.read().catalog.get_backlog_share(tenant_id)
            >= MAX_ADMITTED_BACKLOG_SHARE
            && Instant::now() < deadline
        {
            time::sleep(BACKLOG_POLL_INTERVAL).await;
        }
    }

    partition.install_rules().await
}

/// Returns a new nonce if the term's `LeaderState` is not installed.
fn get_term_nonce(node: &LogNode, state: &PartitionState) -> u64 {
    let generate_nonce = || node.context.environment.random.generate_u64();
    state.leader.as_ref().map_or_else(generate_nonce, |leader| leader.term_nonce)
}

async fn get_retention(
    node: Arc<LogNode>,
    request: GetRetention,
) -> Result<(Vec<Retention>, LeaderPartition)> {
    let Some((first_tenant_id, _)) = request.tenants.first() else { return Ok(Default::default()) };
    let partition_id = first_tenant_id.get_partition_id();
    let partition = node.find_partition(partition_id)?;
    partition.group.confirm_leadership().await?;
    let (catalog, term_nonce) = {
        let state = partition.machine.0.read();
        (state.catalog.clone(), get_term_nonce(&node, &state))
    };
    let max_new_count = node.max_new_timeline_count.div_ceil(request.tenants.len());
    let describe_retention = move |(tenant_id, cursor): (_, RetentionCursor)| match catalog
        .get_tenant(tenant_id)
    {
        Some(tenant) => {
            let cursor = if cursor.term_nonce == term_nonce { cursor } else { Default::default() };
            let update = tenant.create_retention_update(cursor, max_new_count);
            update.map_or(Retention::Unchanged, |mut update| {
                update.cursor.term_nonce = term_nonce;
                Retention::Changed(update)
            })
        }
        None if catalog.is_purged(tenant_id) => Retention::TenantPurged,
        None => Retention::TenantUnknown,
    };
    let describe_tenants = || request.tenants.into_iter().map(describe_retention).collect();
    let retentions = node.context.environment.run_blocking(describe_tenants).await;
    Ok((retentions, node.context.cluster.get_map().get_partition(partition_id).cloned()))
}

async fn list_replaced_segments(
    node: Arc<LogNode>,
    request: ListReplacedSegments,
) -> Result<Vec<SegmentKey>> {
    let ListReplacedSegments { node_id, mut segments } = request;
    let Some(first_segment) = segments.first() else { return Ok(segments) };
    let partition = node.find_partition(first_segment.tenant_id.get_partition_id())?;
    partition.group.confirm_leadership().await?;
    let catalog = partition.machine.0.read().catalog.clone();
    segments.retain(|&key| {
        catalog.get_segment(key).is_some_and(|segment| !segment.replicas.contains(&node_id))
    });
    Ok(segments)
}

async fn get_statistics(
    node: Arc<LogNode>,
    request: GetPartitionStatistics,
) -> Result<PartitionStatistics> {
    let partition = node.find_partition(request.partition_id)?;
    partition.group.confirm_leadership().await?;
    let catalog = partition.machine.0.read().catalog.clone();
    let measure = move || PartitionStatistics {
        backlog_bytes: catalog.get_backlog_bytes(),
        snapshot_bytes: codec::encode(&catalog).len() as u64,
    };
    Ok(node.context.environment.run_blocking(measure).await)
}
