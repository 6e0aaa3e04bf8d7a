//! Relays the requests of `pagefork backup` to the controller, the log and storage nodes. They need
//! the admin token, and are not part of the public API.
//!
//! Pages bypass the cache and the tenant's quotas. Storage nodes and the log schedule them fairly
//! between tenants, as they do every bulk read and staged chunk.

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Router,
    body::to_bytes,
    extract::{Request, State},
    routing::post,
};
use futures_util::TryFutureExt;
use pagefork_membership::Cluster;
use pagefork_protocol::{
    Request as Message,
    backup::{
        ARCHIVE_PROGRESS_DETAIL, BeginRestore, ComparePositions, CompleteBackup, DescribePin,
        GetBootstrapId, GetMapVersion, GetTenantStatuses, HTTP_PATH_PREFIX, ImportSigningKeys,
        IsTenantDeleted, ListPinnedTimelines, ListReplicaVersions, MAX_TENANTS_PER_SUMMARY,
        ReadBlocks, RestoreStep, SubmitRecord, SummarizeTenants, TenantStatus, TenantSummary,
    },
    cluster::NodeState,
    directory::{CreateTenant, DirectoryEntry, ListTenants, ResolveTenant},
    keys::AdminRole,
    quota::Quota,
    record::{Record, RecordOutcome},
    retention::ListReplicas,
    revocations::{GetKeyStates, GetRevocations, KeyStates},
    routing::TenantRequest,
    storage::ReadPages,
    tenant::{Engine, Principal, TenantSettings},
};
use pagefork_types::{
    ErrorCode, NodeId, Result, SegmentKey, TenantId, codec, ensure, error, mix_bits,
    validate_tenant_name,
};

use self::replica_selector::ReplicaSelector;
use super::{
    RestState,
    error::RestResult,
    request::{RequestContext, get_bearer_token},
    request_key::generate_random_key,
};

mod changes;
mod replica_selector;
mod tokens;

const MAX_BODY_BYTES: usize = 64 << 20;

pub(super) fn create_routes(state: &RestState) -> Router<Arc<RestState>> {
    // Has its own connections, so that other requests never wait behind a backup's frames.
    let rpc =
        state.cluster.get_rpc_client().create_bulk_client(state.environment.bulk_runtime.clone());
    let cluster = Cluster::new(rpc, Vec::new(), state.cluster.subscribe_to_map());
    // A node that is slow to read pages may still list versions from its cached indexes.
    let [version_selector, page_selector, digest_selector]: [Arc<ReplicaSelector>; 3] =
        Default::default();
    Router::new()
        .merge(create_route(&cluster, summarize_tenants))
        .merge(create_route(&cluster, changes::list_cluster_changes))
        .merge(create_route(&cluster, changes::read_clocks))
        .merge(create_route(&cluster, tokens::export_token_list))
        .merge(create_route(&cluster, tokens::export_signing_keys))
        .merge(create_route(&cluster, tokens::import_signing_keys))
        .merge(create_route(&cluster, tokens::list_tenants_by_name))
        .merge(create_route(
            &cluster,
            async |context: RequestContext, _, request: GetMapVersion| {
                context.state.cluster.query_controller(&request).await
            },
        ))
        .merge(create_route(&cluster, async |_, cluster: Cluster, _: GetBootstrapId| {
            Ok(cluster.get_map().bootstrap_id)
        }))
        .merge(create_route(&cluster, async |_, cluster: Cluster, request: IsTenantDeleted| {
            query_former_tenant(&cluster, request).await
        }))
        .merge(create_route(&cluster, async |_, cluster: Cluster, request: GetRevocations| {
            query_former_tenant(&cluster, request).await
        }))
        .merge(create_route(&cluster, async |context: RequestContext, _, _: GetKeyStates| {
            Ok(KeyStates::from(&context.state.authenticator.read_current_keys().await?))
        }))
        .merge(create_route(&cluster, async |_, cluster: Cluster, request: ListPinnedTimelines| {
            cluster.query_tenant(&request).await
        }))
        .merge(create_route(
            &cluster,
            async |context: RequestContext, _, request: CompleteBackup| {
                match request.backup_id {
                    Some(id) => context.set_audit_detail(&format!("finish backup {id}")),
                    None => context.set_audit_detail(&ARCHIVE_PROGRESS_DETAIL),
                }
                Ok(())
            },
        ))
        .merge(create_route(&cluster, begin_restore))
        .merge(create_route(&cluster, submit_record))
        .merge(create_route(&cluster, async |_, cluster: Cluster, request: DescribePin| {
            cluster.query_tenant(&request).await
        }))
        .merge(create_route(
            &cluster,
            move |_, cluster, ListReplicaVersions { node_id, request }| {
                send_to_replica(
                    cluster,
                    version_selector.clone(),
                    (request.segment, 0),
                    node_id,
                    request,
                )
            },
        ))
        .merge(create_replica_route(&cluster, &page_selector, |request: &ReadPages| {
            (request.segment, request.page_numbers.first().copied().unwrap_or_default())
        }))
        .merge(create_replica_route(&cluster, &page_selector, |request: &ReadBlocks| {
            let page_number = request.reads.first().and_then(|read| read.page_numbers.first());
            (request.segment, page_number.copied().unwrap_or_default())
        }))
        .merge(create_replica_route(&cluster, &digest_selector, |request: &ComparePositions| {
            (request.segment, request.pages.start)
        }))
}

/// Returns the default response for a tenant of a former cluster with more partitions.
async fn query_former_tenant<R: TenantRequest<Response: Default>>(
    cluster: &Cluster,
    request: R,
) -> Result<R::Response> {
    let partition_id = cluster.locate_tenant(request.get_tenant_id());
    if cluster.get_map().list_replica_addresses(partition_id).is_empty() {
        return Ok(Default::default());
    }
    cluster.query_tenant(&request).await
}

/// `get_target` returns the request's segment, and the stripe that selects among its replicas.
fn create_replica_route<M: Message>(
    cluster: &Cluster,
    selector: &Arc<ReplicaSelector>,
    get_target: fn(&M) -> (SegmentKey, u32),
) -> Router<Arc<RestState>> {
    let selector = selector.clone();
    create_route(cluster, move |context: RequestContext, cluster, request: M| {
        let (selector, target) = (selector.clone(), get_target(&request));
        async move {
            let token = get_bearer_token(&context.headers);
            context
                .state
                .authenticator
                .audit_read(token, target.0.tenant_id, None, "BACKUP")
                .await?;
            Ok(send_to_replica(cluster, selector, target, None, request).await?.1)
        }
    })
}

fn create_route<M: Message, F: Future<Output = Result<M::Response>> + Send>(
    cluster: &Cluster,
    handler: impl Fn(RequestContext, Cluster, M) -> F + Clone + Send + Sync + 'static,
) -> Router<Arc<RestState>> {
    let cluster = cluster.clone();
    let serve_request = async move |State(state): State<Arc<RestState>>, request: Request| {
        let (mut parts, body) = request.into_parts();
        let context = RequestContext::new(state, &mut parts);
        context.wait_for_keys().await?;
        context.require_admin(None)?;
        context.check_token_and_role()?;
        let body = (to_bytes(body, MAX_BODY_BYTES).await)
            .map_err(|cause| error!(InvalidArgument, "cannot read the request body: {cause}"))?;
        // The client decides how long its body takes.
        context.wait_for_keys().await?;
        context.require_admin(None)?;
        let message = codec::decode(&body).map_err(|cause| error!(InvalidArgument, "{cause}"))?;
        // The audit log gets the start and the end of a backup, and of each tenant's restore.
        if ![
            SummarizeTenants::METHOD,
            CompleteBackup::METHOD,
            BeginRestore::METHOD,
            ImportSigningKeys::METHOD,
            SubmitRecord::METHOD,
        ]
        .contains(&M::METHOD)
        {
            context.exempt_from_audit();
        }
        RestResult::Ok(codec::encode(&handler(context, cluster, message).await?))
    };
    Router::new().route(&format!("{HTTP_PATH_PREFIX}{}", M::METHOD), post(serve_request))
}

async fn summarize_tenants(
    context: RequestContext,
    cluster: Cluster,
    request: SummarizeTenants,
) -> Result<Vec<TenantSummary>> {
    context.set_audit_detail(&"start a backup");
    let directory = &context.state.cluster;
    let (entries, partition_ids) = match request {
        SummarizeTenants::Named(name) => {
            context.set_audit_tenant(&name);
            (vec![directory.query_controller(&ResolveTenant { name }).await?], None)
        }
        SummarizeTenants::After { cursor: after, partition_ids } => {
            if after.is_some() {
                context.exempt_from_audit();
            }
            let request = ListTenants { deleted: false, after, limit: MAX_TENANTS_PER_SUMMARY };
            (directory.query_controller(&request).await?, partition_ids)
        }
    };
    let is_requested = |&id: &TenantId| {
        partition_ids.as_ref().is_none_or(|ids| ids.contains(&cluster.locate_tenant(id)))
    };
    let tenant_ids = entries.iter().map(|entry| entry.id).filter(is_requested).collect();
    let create_request = |partition_id, tenant_ids| GetTenantStatuses { partition_id, tenant_ids };
    let mut statuses = BTreeMap::new();
    for (tenant_ids, result) in cluster.query_tenants(tenant_ids, create_request).await {
        match result {
            Err(error) if error.code == ErrorCode::Unavailable => {}
            result => statuses.extend(tenant_ids.into_iter().zip(result?)),
        }
    }
    let summarize_tenant = |DirectoryEntry { id, name, created_at, .. }| {
        let status = statuses.get(&id).copied().unwrap_or(TenantStatus::Unavailable);
        TenantSummary { name, id, partition_id: cluster.locate_tenant(id), created_at, status }
    };
    Ok(entries.into_iter().map(summarize_tenant).collect())
}

async fn begin_restore(
    context: RequestContext,
    _: Cluster,
    BeginRestore { name, source, engine, page_size }: BeginRestore,
) -> Result<(TenantId, RecordOutcome)> {
    context.set_audit_tenant(&name);
    context.set_audit_detail(&"start a restore");
    validate_tenant_name(&name)?;
    let RestState { cluster, postgres, .. } = &*context.state;
    if let Engine::Postgres { major_version } = engine {
        // The client would retry `Unavailable`, but only an operator can make PostgreSQL usable.
        (postgres.select_engine(Some(major_version)).await)
            .map_err(|cause| error!(InvalidArgument, "{}", cause.message))?;
    }
    let settings = TenantSettings {
        retention_seconds: 0,
        default_ttl_seconds: None,
        quota: Quota::MAX,
        is_restoring: true,
    };
    let request_key = generate_random_key(&context);
    let request = CreateTenant { request_key, name: name.clone(), engine, settings };
    let entry = match cluster.submit_to_controller(&request).await {
        Err(error) if error.code == ErrorCode::AlreadyExists => {
            cluster.query_controller(&ResolveTenant { name }).await?
        }
        result => result?,
    };
    context.state.authenticator.refresh_tenant_name(&entry.name, entry.id).await?;
    let record = Record::RestoreBackup(RestoreStep::Begin { source, engine, page_size });
    Ok((entry.id, append_record(&context, entry.id, record).await?))
}

async fn submit_record(
    context: RequestContext,
    _: Cluster,
    SubmitRecord { tenant_id, record }: SubmitRecord,
) -> Result<RecordOutcome> {
    if let Record::RestoreBackup(
        RestoreStep::Finish { .. } | RestoreStep::FinishWithKnownParents { .. },
    ) = record
    {
        context.set_audit_detail(&format!("finish the restore of tenant_id={tenant_id}"));
        return append_record(&context, tenant_id, record).await;
    }
    ensure!(
        record.is_part_of_restore() || matches!(record, Record::ChangePin { .. }),
        InvalidArgument,
        "the record is not part of a backup or restore"
    );
    let result = append_record(&context, tenant_id, record).await;
    if !result.as_ref().is_err_and(|error| error.code == ErrorCode::PermissionDenied) {
        context.exempt_from_audit();
    }
    result
}

/// Every admin token has the role `backup` on these routes, so the catalog lets none write to a live tenant.
async fn append_record(
    context: &RequestContext,
    tenant_id: TenantId,
    record: Record,
) -> Result<RecordOutcome> {
    let principal =
        Principal::AdminToken { key_id: context.get_token_key()?.id, role: AdminRole::Backup };
    context.state.client.append_record(tenant_id, principal, record, None).await
}

/// Tries each replica at most once, healthy ones first, in an order that `stripe` selects. If
/// `preferred_node_id` is a healthy replica, it tries only that one.
async fn send_to_replica<M: Message>(
    cluster: Cluster,
    selector: Arc<ReplicaSelector>,
    (segment, stripe): (SegmentKey, u32),
    preferred_node_id: Option<NodeId>,
    request: M,
) -> Result<(NodeId, M::Response)> {
    let mut replicas = cluster.query_tenant(&ListReplicas { segment }).await?;
    if replicas.is_empty() {
        let request = IsTenantDeleted { tenant_id: segment.tenant_id };
        let is_deleted = cluster.query_tenant(&request).await?;
        ensure!(!is_deleted, TenantNotFound, "the tenant of segment {segment} has been deleted");
    }
    let map = cluster.get_map();
    let is_healthy =
        |node_id| map.get_node(node_id).is_some_and(|it| it.state == NodeState::Healthy);
    if let Some(node_id) = preferred_node_id.filter(|&id| replicas.contains(&id) && is_healthy(id))
    {
        replicas = vec![node_id];
    }
    let seed = mix_bits(segment.tenant_id.0 ^ u64::from(segment.index.0) << 32 ^ u64::from(stripe));
    replicas.sort_by_key(|&node_id| (!is_healthy(node_id), mix_bits(seed ^ u64::from(node_id.0))));
    let result = selector.send_to_any(replicas, |node_id| {
        cluster.send_to_node(node_id, &request).map_ok(move |response| (node_id, response))
    });
    result.await.map_err(|error| error.add_context(format_args!("cannot read segment {segment}")))
}
