//! The background work of a partition's leader. It starts with each term and ends with it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::future::join_all;
use pagefork_catalog::{Command, PartitionSettings};
use pagefork_membership::NodeContext;
use pagefork_protocol::{
    cluster::ClusterMap,
    directory::{CheckTenantsAreLive, RelistTenants},
};
use pagefork_types::PartitionId;
use tokio::{sync::Notify, time};

use crate::{
    LogConfig,
    change_feed::ChangeFeed,
    confirmations::{Confirmations, run_confirmations},
    delivery::{Delivery, run_delivery},
    moves::{correct_locations, resolve_interrupted_moves},
    partition::{LeaderState, Partition},
    quotas::run_usage_updates,
};

/// The precision of TTLs and lock leases.
const TIMER_INTERVAL: Duration = Duration::from_millis(100);
const DELETION_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The share of a node's memory budget that the backlogs of its partitions may use.
const BACKLOG_BUDGET_DIVISOR: u64 = 2;

pub(crate) async fn run_leader_terms(
    partition: Arc<Partition>,
    partition_id: PartitionId,
    context: NodeContext,
    config: LogConfig,
) {
    let mut leadership = partition.group.subscribe_to_leadership();
    let (mut previous_term, mut interruption_time) = (None, time::Instant::now());
    while let Ok(term) = leadership.wait_for(Option::is_some).await.map(|term| *term) {
        // A term is interrupted whenever the followers are silent. No other leader has served meanwhile.
        if std::mem::replace(&mut previous_term, term) == term {
            partition.locks.extend_leases(interruption_time.elapsed());
        } else {
            let may_have_holders = partition.machine.0.read().catalog.has_had_tenants();
            partition.locks.clear(may_have_holders);
            partition.accounts.clear();
        }
        let delivery = Arc::new(Delivery::new(context.isolation));
        let confirmations = Arc::<Confirmations>::default();
        let restored_copies = Arc::<Notify>::default();
        partition.machine.0.write().leader = Some(LeaderState {
            change_feed: ChangeFeed::default(),
            ended_ownerships: Default::default(),
            delivery: delivery.clone(),
            confirmations: confirmations.clone(),
            restored_copies: restored_copies.clone(),
            term_nonce: context.environment.random.generate_u64(),
        });
        let serve_tenants = async {
            correct_locations(&partition, &context.cluster).await;
            tokio::select! {
                biased;
                () = install_settings(&partition, partition_id, &context, &delivery) => {}
                () = resolve_deletions(&partition, &context) => {}
                () = request_relisting(&partition, &context, &restored_copies) => {}
                () = run_timers(&partition) => {}
                () = run_confirmations(&partition, &confirmations, config.confirmation_interval) => {}
                () = run_usage_updates(&partition, &context.cluster) => {}
                () = run_delivery(&partition, delivery.clone(), &context.cluster, partition_id, &config) => {}
            }
        };
        tokio::select! {
            biased;
            _ = leadership.wait_for(|new_term| new_term.is_none() || *new_term != term) => {}
            () = serve_tenants => {}
            () = resolve_interrupted_moves(&partition, &context) => {}
        }
        partition.machine.0.write().leader = None;
        interruption_time = time::Instant::now();
        partition.locks.interrupt_waits();
        // Their expiry assumes that renewals could arrive without an interruption.
        partition.locks.node_leases.clear();
    }
}

/// Releases expired locks. In an idle partition, installs the rules and appends an entry when a catalog
/// deadline passes.
async fn run_timers(partition: &Partition) {
    loop {
        partition.locks.release_expired_locks();
        let deadline = partition.machine.0.read().catalog.get_next_deadline();
        let is_due = deadline.is_some_and(|deadline| deadline <= partition.group.get_quorum_time());
        if partition.install_rules().await.is_err()
            || !is_due
            || partition.group.propose(Command::AdvanceTime).await.is_err()
        {
            time::sleep(TIMER_INTERVAL).await;
        }
    }
}

/// Asks the controller about the deletions whose undelete a forced recovery may have lost. A recovery
/// precedes the term, so no later deletion is unconfirmed. Never returns.
async fn resolve_deletions(partition: &Partition, context: &NodeContext) {
    loop {
        let versions: BTreeMap<_, _> =
            partition.machine.0.read().catalog.list_unconfirmed_deletions().collect();
        if versions.is_empty() {
            return std::future::pending().await;
        }
        let request = CheckTenantsAreLive { tenant_ids: versions.keys().copied().collect() };
        let propose_answer = |(tenant_id, is_live)| {
            let directory_version = *versions.get(&tenant_id)?;
            let command = Command::ResolveDeletion { tenant_id, directory_version, is_live };
            Some(partition.group.propose(command))
        };
        match context.cluster.query_controller(&request).await {
            Ok(answers) => drop(join_all(answers.into_iter().filter_map(propose_answer)).await),
            Err(error) => tracing::warn!(%error, "cannot confirm the deletions of tenants"),
        }
        time::sleep(DELETION_RETRY_DELAY).await;
    }
}

/// Reports the tenants whose deletion a forced recovery may have lost. Never returns.
async fn request_relisting(partition: &Partition, context: &NodeContext, restored_copies: &Notify) {
    let request = RelistTenants { partition_id: partition.id };
    loop {
        while partition.machine.0.read().catalog.has_recovered_tenant()
            && let Err(error) = context.cluster.submit_to_controller(&request).await
        {
            tracing::warn!(%error, "cannot compare the partition's tenants with the directory");
            time::sleep(DELETION_RETRY_DELAY).await;
        }
        restored_copies.notified().await;
    }
}

/// Keeps the catalog's list of storage nodes equal to the part of the cluster map that it needs.
async fn install_settings(
    partition: &Partition,
    partition_id: PartitionId,
    context: &NodeContext,
    delivery: &Delivery,
) {
    let mut installed_inputs = None;
    loop {
        let map = context.cluster.get_map();
        let needs_other_cells = partition.machine.0.read().catalog.needs_other_cells();
        let capacity_bytes = delivery.compute_backlog_capacity(&map).unwrap_or_else(|| {
            // The previous leader's limit stays until a storage node has reported.
            let catalog = &partition.machine.0.read().catalog;
            catalog
                .list_segments()
                .next()
                .map_or(u64::MAX, |_| catalog.get_settings().max_backlog_bytes)
        });
        let inputs = Some((map.version, needs_other_cells, capacity_bytes));
        if installed_inputs != inputs {
            let mut settings = PartitionSettings::from_map(&map, partition_id);
            settings.max_backlog_bytes = compute_backlog_budget(&map, context).min(capacity_bytes);
            if !needs_other_cells {
                settings.remove_other_cells();
            }
            let is_installed = {
                let state = partition.machine.0.read();
                let installed = state.catalog.get_settings();
                installed.map_version > map.version || installed.has_same_content(&settings)
            };
            if is_installed || partition.group.propose(Command::Configure(settings)).await.is_ok() {
                installed_inputs = inputs;
            }
        }
        let mut maps = context.cluster.subscribe_to_map();
        let new_map = maps.wait_for(|new_map| new_map.version != map.version);
        let _ = time::timeout(TIMER_INTERVAL, new_map).await;
    }
}

fn compute_backlog_budget(map: &ClusterMap, context: &NodeContext) -> u64 {
    let node_id = map.find_node(&context.address).map(|node| node.id);
    let replica_ids = map.partitions.iter().flat_map(|partition| &partition.replicas);
    let hosted_count = replica_ids.filter(|&&id| Some(id) == node_id).count();
    context.memory_budget_bytes / BACKLOG_BUDGET_DIVISOR / hosted_count.max(1) as u64
}
