//! Chooses a fork's home among its tenant's nodes, and has that node admit the fork.

use std::sync::Arc;

use pagefork_types::{NodeId, TenantId};

use super::{Homes, LOAD_TOLERANCE, MapRoutes, QueryLoad, hash_branch, sort_nodes_for_branch};

/// The least total of a rate window against which a tenant's forks are compared.
const MIN_TOTAL_FORK_COUNT: u32 = 32;
/// A tenant is *busy* if it has more than one in this many of a node's forks.
const BUSY_TENANT_DIVISOR: u32 = 10;
/// A busy tenant is warm on all its nodes, so its forks move first.
const BUSY_TENANT_LOAD_TOLERANCE: f32 = 0.05;
/// Bounds the round trips of a refusal.
const MAX_REFUSAL_COUNT: usize = 2;

/// A node and its load, unless that is unknown.
type Candidate = (NodeId, Option<QueryLoad>);

impl Homes {
    /// Returns the home that has admitted a fork, or `None` if the tenant's nodes are overloaded.
    ///
    /// A fork with a `permanent_name` prefers that name's home. Any other prefers its tenant's first node, or its
    /// parent's home if the tenant is busy.
    pub async fn place_fork(
        self: &Arc<Self>,
        tenant_id: TenantId,
        parent_name: &str,
        permanent_name: Option<&str>,
    ) -> Option<ForkHome> {
        let (fork_count, total_count) = {
            let mut forks = self.forks.lock();
            (forks.add_event(tenant_id.0), forks.get_total_count())
        };
        let routes = self.get_routes();
        let MapRoutes { routes, own_id, is_small_cluster, .. } = &*routes;
        let own_load = self.local_node.measure_load();
        let admit_locally = || self.local_node.try_admit_fork(tenant_id).then_some(ForkHome::Local);
        // The clients of a small cluster may reach only this node, as through a tunnel or a container's port.
        if *is_small_cluster
            && own_load.is_some_and(|load| load.level <= 1.0 && !load.may_refuse_forks)
        {
            return admit_locally();
        }
        let is_busy = fork_count * BUSY_TENANT_DIVISOR > total_count.max(MIN_TOTAL_FORK_COUNT);
        let mut node_ids = routes.list_nodes(tenant_id);
        if let Some(name) = permanent_name.or(is_busy.then_some(parent_name)) {
            sort_nodes_for_branch(&mut node_ids, hash_branch(tenant_id, name));
        }
        node_ids.extend(own_id.filter(|id| *is_small_cluster && !node_ids.contains(id)));
        let create_candidate = |node_id| {
            if Some(node_id) == *own_id {
                return own_load.map(|load| (node_id, Some(load)));
            }
            let load = self.poll_candidate_load(node_id);
            let has_failed = load.is_none() && self.has_recently_failed(node_id);
            (!has_failed).then_some((node_id, load))
        };
        let mut candidates: Vec<_> = node_ids.into_iter().filter_map(create_candidate).collect();
        // Reports are up to an interval old. With a fixed tolerance, all forks would move at once.
        let jitter = 1.0 + f32::from(self.environment.random.generate_u64() as u8) / 128.0;
        let tolerance = if is_busy { BUSY_TENANT_LOAD_TOLERANCE } else { LOAD_TOLERANCE };
        order_candidates(&mut candidates, tolerance * jitter);

        // This node's overload may be the log's. Its limit also applies to a peer that cannot measure the log yet.
        let is_limited = own_load.is_some_and(|load| load.may_refuse_forks);
        let is_within_own_limit = |peer_load: QueryLoad| {
            !is_limited || peer_load.has_reads || self.local_node.try_admit_fork(tenant_id)
        };
        let mut refusal_count = 0;
        for (node_id, load) in candidates {
            let home = if Some(node_id) == *own_id {
                admit_locally()
            } else if let Some(load) = load.filter(|load| !load.may_refuse_forks) {
                is_within_own_limit(load).then(|| {
                    self.record_placed_fork(node_id, tenant_id);
                    ForkHome::Peer(node_id)
                })
            } else if let Some(report) = self.fetch_report(node_id, Some(tenant_id)).await {
                (report.is_fork_admitted && is_within_own_limit(report.load))
                    .then_some(ForkHome::Peer(node_id))
            } else {
                continue;
            };
            refusal_count += 1;
            if home.is_some() || refusal_count == MAX_REFUSAL_COUNT {
                return home;
            }
        }
        if refusal_count == 0 { admit_locally() } else { None }
    }
}

#[derive(Clone, Copy)]
pub enum ForkHome {
    Local,
    Peer(NodeId),
}

/// Returns the mean of all `levels` but the highest. The lowest of many noisy levels would be far below the others
/// even under an even load, and most forks would leave the node that has their pages.
fn compute_reference_level(levels: impl ExactSizeIterator<Item = f32> + Clone) -> f32 {
    let max_level = levels.clone().fold(0.0, f32::max);
    match levels.len() {
        0 | 1 => max_level,
        count => (levels.sum::<f32>() - max_level) / (count - 1) as f32,
    }
}

/// Moves the first candidate whose load is within `tolerance` of the reference level to the front. The others follow,
/// those that are most likely to admit a fork first.
fn order_candidates(candidates: &mut [Candidate], tolerance: f32) {
    let get_level = |(_, load): &Candidate| load.map_or(0.0, |load| load.level);
    let may_refuse = |(_, load): &Candidate| load.is_some_and(|load| load.may_refuse_forks);
    let max_level = compute_reference_level(candidates.iter().map(get_level)) + tolerance;
    let Some(index) = candidates.iter().position(|it| get_level(it) <= max_level) else { return };
    candidates[..=index].rotate_right(1);
    candidates[1..].sort_by(|left, right| {
        may_refuse(left).cmp(&may_refuse(right)).then(get_level(left).total_cmp(&get_level(right)))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn order_levels<const N: usize>(levels: [f32; N]) -> [u32; N] {
        let mut candidates: [Candidate; N] = std::array::from_fn(|index| {
            let level = levels[index];
            (
                NodeId(index as u32),
                Some(QueryLoad { level, may_refuse_forks: level > 1.0, has_reads: true }),
            )
        });
        order_candidates(&mut candidates, LOAD_TOLERANCE);
        candidates.map(|(node_id, _)| node_id.0)
    }

    #[test]
    fn keep_the_preferred_node_within_the_tolerance() {
        assert_eq!(order_levels([0.3, 0.2, 0.1]), [0, 2, 1]);
        assert_eq!(order_levels([0.9, 0.2, 0.1]), [1, 2, 0]);
        assert_eq!(order_levels([1.1, 2.0, 0.9]), [0, 2, 1]);
        assert_eq!(order_levels([0.7, 0.6, 0.8, 0.1]), [0, 3, 1, 2]);
        assert!(order_levels([]).is_empty());
    }
}
