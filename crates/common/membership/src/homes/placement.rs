//! Chooses the node for a fork or a PostgreSQL start, and has that node admit it.

use std::sync::Arc;

use pagefork_types::{NodeId, TenantId};
use tokio::time::Instant;

use super::{
    ForkWork, Homes, MapRoutes, QueryLoad,
    candidates::{Candidate, choose_candidate, draw_candidates, poll_loads},
    reports::{Admission, ForkRequest},
};

/// Bounds the round trips of a refusal.
const MAX_REFUSAL_COUNT: usize = 2;
/// A burst of PostgreSQL starts can fill two nodes while others have room.
const MAX_START_REFUSAL_COUNT: usize = 4;
/// After this many nodes have had more load than expected, the next one takes the fork at any level.
const MAX_DECLINE_COUNT: usize = 2;
/// Added to the level up to which a node takes a fork, because a small gain is not worth another round trip.
const DECLINE_TOLERANCE: f32 = 0.25;
/// A permanent branch outlives any delay, and getting it names its name's home.
const PERMANENT_MOVE_PENALTY: f32 = 1.0;
/// The sessions of a moved start pass through two nodes.
const START_MOVE_PENALTY: f32 = 1.0;
/// A node with a lower [`QueryLoad::start_level`] keeps its starts, whatever other programs do to its CPUs.
const MIN_MOVING_START_LEVEL: f32 = 0.25;
/// A node with at least this [`QueryLoad::cpu_level`] almost never has a free core.
const SATURATED_CPU_LEVEL: f32 = 3.0;

#[derive(Clone, Copy)]
pub enum ForkHome {
    Local,
    Peer(NodeId),
}

impl MapRoutes {
    /// The clients of a small cluster may reach only this node, as through a tunnel or a container's port.
    fn keeps_work(&self, own_load: Option<QueryLoad>) -> bool {
        self.is_small_cluster
            && own_load.is_some_and(|load| load.read_level <= 1.0 && !load.may_refuse_forks)
    }
}

/// The inputs of one placement.
struct Placement {
    routes: Arc<MapRoutes>,
    own_load: Option<QueryLoad>,
    work: ForkWork,
    candidates: Vec<Candidate>,
    /// Whether [`QueryLoad::cpu_level`] and [`QueryLoad::machine_level`] are ignored.
    is_permanent: bool,
}

impl Homes {
    /// Precedes the placement of a fork. Another home would read more pages from the same storage nodes, so a fork that
    /// this refuses is offered to none.
    pub fn try_admit_tenant(&self, tenant_id: TenantId) -> bool {
        self.local_node.try_admit_tenant(tenant_id)
    }

    /// Returns the home that has admitted a fork, or `None` if the nodes that were asked are overloaded.
    /// A fork with a `permanent_name` prefers that name's home.
    pub async fn place_fork(
        self: &Arc<Self>,
        work: ForkWork,
        permanent_name: Option<&str>,
    ) -> Option<ForkHome> {
        let (routes, own_load) = (self.get_routes(), self.local_node.measure_load());
        let admit_locally = || self.local_node.try_admit_fork(work);
        if routes.keeps_work(own_load) {
            return self.admit_local_fork(work);
        }
        let mut candidates = self.draw_tenant_candidates(&routes, work.tenant_id);
        if let Some(&home_id) = permanent_name
            .map(|name| self.list_branch_nodes(work.tenant_id, name))
            .unwrap_or_default()
            .first()
        {
            prefer_node(&mut candidates, home_id, PERMANENT_MOVE_PENALTY);
        }
        if let Some(own_id) = routes.own_id.filter(|_| routes.is_small_cluster) {
            prefer_node(&mut candidates, own_id, 0.0);
        }
        let is_permanent = permanent_name.is_some();
        self.find_home(
            Placement { routes, own_load, work, candidates, is_permanent },
            admit_locally,
        )
        .await
    }

    /// For a client that cannot reach the other nodes.
    pub fn admit_local_fork(&self, work: ForkWork) -> Option<ForkHome> {
        self.local_node.try_admit_fork(work).then_some(ForkHome::Local)
    }

    /// Returns the address of the peer that should start a PostgreSQL instance for a login that this node has received.
    /// Unless `has_room`, this node is at or near a limit on its instances.
    pub async fn place_start(
        self: &Arc<Self>,
        tenant_id: TenantId,
        has_room: bool,
    ) -> Option<String> {
        let (routes, own_load) = (self.get_routes(), self.local_node.measure_load());
        let has_few_starts = own_load?.start_level < MIN_MOVING_START_LEVEL;
        if has_room && (has_few_starts || routes.keeps_work(own_load)) {
            return None;
        }
        // Without a load, this node is no candidate.
        let own_load = own_load.filter(|_| has_room);
        let mut candidates = self.draw_tenant_candidates(&routes, tenant_id);
        prefer_node(&mut candidates, routes.own_id?, START_MOVE_PENALTY);
        let work = ForkWork { tenant_id, needs_instance: true };
        let placement = Placement { routes, own_load, work, candidates, is_permanent: false };
        let ForkHome::Peer(node_id) = self.find_home(placement, || true).await? else {
            return None;
        };
        Some(self.cluster.get_map().get_node(node_id)?.descriptor.address.clone())
    }

    fn draw_tenant_candidates(&self, routes: &MapRoutes, tenant_id: TenantId) -> Vec<Candidate> {
        let width = self.widths.lock().get_width(tenant_id, Instant::now());
        let draw_fraction = || f32::from(self.environment.random.generate_u64() as u16) / 65536.0;
        let typical_level = self.peers.lock().get_typical_level();
        let (order, storage_level) =
            (routes.routes.order_nodes(tenant_id), self.local_node.measure_storage_level());
        draw_candidates(&order, width, typical_level, storage_level, draw_fraction)
    }

    async fn find_home(
        self: &Arc<Self>,
        Placement { routes, own_load, work, mut candidates, is_permanent }: Placement,
        admit_locally: impl Fn() -> bool,
    ) -> Option<ForkHome> {
        let is_local = |node_id| Some(node_id) == routes.own_id;
        let typical_level = {
            let peers = self.peers.lock();
            candidates.retain(|it| match is_local(it.node_id) {
                true => own_load.is_some(),
                false => !peers.has_recently_failed(it.node_id),
            });
            if is_permanent { 0.0 } else { peers.get_typical_level() }
        };
        let select_levels = |load: QueryLoad| match is_permanent {
            true => QueryLoad { cpu_level: 0.0, machine_level: 0.0, ..load },
            false => load,
        };
        poll_loads(&mut candidates, typical_level, |node_id| {
            if is_local(node_id) { own_load } else { self.poll_peer_load(node_id) }
                .map(select_levels)
        });

        self.widths.lock().update_width(
            work.tenant_id,
            &candidates,
            routes.node_count,
            Instant::now(),
        );

        // This node's limit also applies to a peer that cannot measure the log yet, whose queue may be the cause. And it
        // applies to a saturated peer, because a tenant's other requests keep arriving here, wherever its forks go.
        let is_limited = !work.needs_instance && own_load.is_some_and(|it| it.may_refuse_forks);
        let is_within_own_limit = |peer_load: QueryLoad| {
            let is_saturated =
                !routes.is_small_cluster && peer_load.cpu_level >= SATURATED_CPU_LEVEL;
            !is_limited || peer_load.has_reads && !is_saturated || admit_locally()
        };
        let max_refusal_count =
            if work.needs_instance { MAX_START_REFUSAL_COUNT } else { MAX_REFUSAL_COUNT };
        let (mut refusal_count, mut decline_count) = (0, 0);
        while let Some((index, max_level)) = choose_candidate(&candidates, typical_level) {
            let Candidate { node_id, load, .. } = candidates[index];
            let home = if is_local(node_id) {
                admit_locally().then_some(ForkHome::Local)
            } else if let Some(load) =
                load.filter(|it| !it.may_refuse_forks && !work.needs_instance)
            {
                is_within_own_limit(load).then(|| {
                    self.record_placed_fork(node_id, work);
                    ForkHome::Peer(node_id)
                })
            } else {
                let may_decline = !is_permanent && decline_count < MAX_DECLINE_COUNT;
                let max_level = may_decline.then_some(max_level + DECLINE_TOLERANCE);
                let report =
                    self.fetch_report(node_id, Some(ForkRequest { work, max_level })).await;
                let Some(report) = report else {
                    candidates.remove(index);
                    continue;
                };
                if report.admission == Admission::Declined {
                    (candidates[index].load, decline_count) =
                        (Some(report.load), decline_count + 1);
                    continue;
                }
                (report.admission == Admission::Admitted && is_within_own_limit(report.load))
                    .then_some(ForkHome::Peer(node_id))
            };
            refusal_count += 1;
            if home.is_some() || refusal_count == max_refusal_count {
                return home;
            }
            candidates.remove(index);
        }
        (refusal_count == 0 && admit_locally()).then_some(ForkHome::Local)
    }
}

/// Makes `node_id` the first candidate, and adds `penalty` to the others.
fn prefer_node(candidates: &mut Vec<Candidate>, node_id: NodeId, penalty: f32) {
    candidates.retain(|it| it.node_id != node_id);
    candidates.iter_mut().for_each(|it| it.penalty += penalty);
    candidates.insert(0, Candidate::new(node_id, 0.0));
}
