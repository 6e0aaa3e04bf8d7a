//! The requests that a partition's leader answers.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use pagefork_catalog::{Command, RecordCommand};
use pagefork_protocol::{
    backup::PinAction,
    cluster::LeaderPartition,
    instances::GetInstanceSettings,
    lookup::{
        GetBranch, GetTenantUpdate, GetWrittenPages, IsTimelinePurged, MayHaveLegacyDescendants,
        ReleaseLock, RenewLock,
    },
    metrics::GetRoleMetrics,
    record::{
        AppendRecord, AppendResponse, FindOutcome, GetSessionGeneration, MAX_RECORD_PAGE_BYTES,
        Record,
    },
    retention::{
        GetAncestry, GetRetention, ListReplacedSegments, ListReplicas, Retention, RetentionCursor,
        TimelineLink,
    },
    routing::Routed,
    storage::RequestDelivery,
    tenant::Principal,
};
use pagefork_rpc::Router;
use pagefork_types::{ErrorCode, Result, SegmentKey, codec, ensure, error};
use tokio::time::{self, Instant};

use crate::{
    GetPartitionStatistics, PartitionStatistics,
    admission::AdmissionMode,
    change_feed::EventFilter,
    node::LogNode,
    partition::{Partition, PartitionState},
    revocation_fence::fence_revoked_commits,
    tenant_routes::{Consistency, add_tenant_route},
};

/// A write waits this long for its tenant's backlog to drain before the catalog refuses it.
const BACKLOG_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Leaves room for the writes that are admitted but not applied yet.
const MAX_ADMITTED_BACKLOG_SHARE: f64 = 0.9;

pub(crate) fn add_routes(node: &Arc<LogNode>, router: &mut Router) {
    // An abandoned record may still be applied. Its lock is then released by a retry, or expires.
    router.add_inline_route(
        node.clone(),
        async |node: Arc<LogNode>, Routed { partition_id, request }| {
            let partition = node.find_led_partition(partition_id)?;
            admit_and_append(&node, &partition, request, AdmissionMode::Wait).await
        },
    );
    router.add_route(node.clone(), get_retention);
    router.add_route(node.clone(), list_replaced_segments);
    router.add_route(node.clone(), get_statistics);
    router.add_route(node.clone(), async |node: Arc<LogNode>, GetRoleMetrics| {
        Ok(node.list_samples())
    });
    add_tenant_route(node, router, Consistency::Local, |_, state, request: RequestDelivery| {
        if let Some(leader) = &state.leader {
            leader.delivery.request_delivery(request.node_id);
        }
        Ok(())
    });
    add_tenant_route(node, router, Consistency::Local, |_, state, request: GetWrittenPages| {
        let tenant = state.catalog.get_tenant(request.tenant_id);
        Ok(tenant.map_or_else(Vec::new, |tenant| tenant.list_written_pages(request.timeline_id)))
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: GetSessionGeneration| {
        let partition = node.confirm_partition(request.partition_id).await?;
        Ok(partition.machine.0.read().catalog.get_session_generation())
    });
    router.add_route(node.clone(), async |node: Arc<LogNode>, request: FindOutcome| {
        let partition = node.confirm_partition(request.partition_id).await?;
        partition.install_rules().await?;
        partition.machine.0.read().catalog.find_outcome(&request)
    });
    add_tenant_route(
        node,
        router,
        Consistency::Linearizable,
        |_, state, request: IsTimelinePurged| {
            let tenant = state.catalog.find_tenant(request.tenant_id, Principal::Admin)?;
            Ok(tenant.is_timeline_purged(request.timeline_id))
        },
    );
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        let MayHaveLegacyDescendants { tenant_id, token_id } = request;
        let tenant = state.catalog.find_tenant(tenant_id, Principal::Admin)?;
        Ok(tenant.may_have_legacy_descendants(token_id))
    });
    add_tenant_route(node, router, Consistency::Local, |_, state, ListReplicas { segment }| {
        Ok(state.catalog.get_segment(segment).map_or_else(Vec::new, |it| it.replicas.to_vec()))
    });
    add_tenant_route(node, router, Consistency::Local, |partition, _, request| {
        let RenewLock { tenant_id, timeline_id, owner } = request;
        match timeline_id {
            Some(timeline_id) => partition.locks.try_lock((tenant_id, timeline_id), owner),
            None => partition.locks.renew_wait(owner),
        }
    });
    add_tenant_route(node, router, Consistency::Local, |partition, _, request| {
        Ok(partition.locks.replace_committer(request))
    });
    add_tenant_route(node, router, Consistency::Local, |partition, _, request: ReleaseLock| {
        partition.locks.release_lock(request.owner);
        Ok(())
    });
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        let GetBranch { tenant_id, principal, name } = request;
        state.catalog.find_tenant(tenant_id, principal)?.get_branch(principal, &name)
    });
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        let GetTenantUpdate { tenant_id, known_lsn, commit_lsns } = request;
        let event_filter = EventFilter::from_commit_lsns(commit_lsns);
        Ok(state.create_update(tenant_id, known_lsn, event_filter))
    });
    add_tenant_route(node, router, Consistency::Linearizable, |_, state, request| {
        let GetInstanceSettings { tenant_id, principal, branch } = request;
        let tenant = state.catalog.find_tenant(tenant_id, principal)?;
        tenant.get_instance_settings(principal, branch.as_deref())
    });
    router.add_route(node.clone(), get_ancestry);
}

async fn get_ancestry(
    node: Arc<LogNode>,
    Routed { partition_id, request }: Routed<GetAncestry>,
) -> Result<Vec<TimelineLink>> {
    let list_ancestry = |partition: Arc<Partition>| {
        let catalog = partition.machine.0.read().catalog.clone();
        catalog.check_residence(request.tenant_id)?;
        (catalog.get_tenant(request.tenant_id))
            .ok_or_else(|| error!(PositionNotRetained, "the tenant has been purged"))?
            .list_ancestry(request.timeline_id)
    };
    // Links never change, so only their absence needs a linearizable read.
    if let Ok(links) = node.find_led_partition(partition_id).and_then(list_ancestry) {
        return Ok(links);
    }
    list_ancestry(node.confirm_partition(partition_id).await?)
}

pub(crate) async fn admit_and_append(
    node: &LogNode,
    partition: &Partition,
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
        author_tokens,
    } = request;

    if let Record::ChangePin { action: action @ PinAction::Create, .. } = &mut record {
        let term_nonce = get_term_nonce(node, &partition.machine.0.read());
        *action = PinAction::CreateInTerm { term_nonce };
    }
    let committed_timeline_id = record.list_commits().next().map(|commit| commit.timeline_id);
    let mut command =
        RecordCommand { tenant_id, principal, request_id, idempotency_key, record, undelete_lsn };
    let readiness = wait_until_writable(partition, &command);
    let permit = match mode {
        AdmissionMode::Wait => {
            readiness.await?;
            partition.admit_record(&command).await?
        }
        AdmissionMode::Immediate => (readiness.now_or_never().transpose()?)
            .and_then(|()| partition.try_admit_record(&command))
            .ok_or_else(|| error!(Unavailable, "the record must wait for admission"))?,
    };
    fence_revoked_commits(node, partition, &mut command, &author_tokens);
    let outcome = partition.group.propose(Command::Record(command)).await??;
    drop(permit);
    partition.confirm_staged_commits(tenant_id).await?;
    if let Some(owner) = release_lock {
        partition.locks.release_lock(owner);
        if let Some(timeline_id) = committed_timeline_id {
            partition.locks.end_reservation((tenant_id, timeline_id));
        }
    }
    let state = partition.machine.0.read();
    // A tenant that was purged or moved meanwhile has no update. An error would deny that the record was applied.
    let update = known_lsn.and_then(|known_lsn| {
        let event_filter = EventFilter::from_commit_lsns(outcome.get_commit_lsns());
        state.create_update(tenant_id, known_lsn, event_filter)
    });
    Ok(AppendResponse { outcome, update, generation: state.catalog.get_session_generation() })
}

/// Waits for the end of a move, disk space, room in the backlog, and the current rules.
async fn wait_until_writable(partition: &Partition, command: &RecordCommand) -> Result<()> {
    let RecordCommand { tenant_id, ref record, .. } = *command;
    partition.wait_for_move(tenant_id).await;
    if let Some(page_bytes) = record.get_page_bytes() {
        ensure!(
            page_bytes <= MAX_RECORD_PAGE_BYTES,
            TooLarge,
            "the record has {page_bytes} bytes of pages, limit {MAX_RECORD_PAGE_BYTES}"
        );
        partition.machine.check_divergence()?;
        partition.check_disk_reserve(record)?;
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
    let partition_id = request.partition_id;
    let partition = node.confirm_partition(partition_id).await?;
    let (catalog, term_nonce) = {
        let state = partition.machine.0.read();
        (state.catalog.clone(), get_term_nonce(&node, &state))
    };
    let max_new_count = node.max_new_timeline_count.div_ceil(request.tenants.len().max(1));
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
        None => match catalog.check_residence(tenant_id).map_err(|error| error.code) {
            Ok(()) if catalog.is_purged(tenant_id) => Retention::TenantPurged,
            Err(ErrorCode::TenantMoved { location, .. }) => Retention::TenantMoved(location),
            _ => Retention::TenantUnknown,
        },
    };
    let describe_tenants = || request.tenants.into_iter().map(describe_retention).collect();
    let retentions = node.context.environment.run_bulk_blocking(describe_tenants).await;
    Ok((retentions, node.context.cluster.get_map().get_partition(partition_id).cloned()))
}

async fn list_replaced_segments(
    node: Arc<LogNode>,
    request: ListReplacedSegments,
) -> Result<Vec<SegmentKey>> {
    let ListReplacedSegments { partition_id, node_id, mut segments } = request;
    let partition = node.confirm_partition(partition_id).await?;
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
    let partition = node.confirm_partition(request.partition_id).await?;
    let catalog = partition.machine.0.read().catalog.clone();
    let measure = move || PartitionStatistics {
        backlog_bytes: catalog.get_backlog_bytes(),
        snapshot_bytes: codec::encode(&catalog).len() as u64,
    };
    Ok(node.context.environment.run_bulk_blocking(measure).await)
}
