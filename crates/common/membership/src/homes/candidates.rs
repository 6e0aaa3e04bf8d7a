//! Draws the few nodes that one placement compares, and ranks them. It performs no I/O.
//!
//! A tenant's *width* is the number of nodes, from the start of its [`NodeOrder`], that share its forks. It integrates
//! the difference between the levels within it and beyond it, so noise does not raise it.
//!
//! Invariants:
//! - A placement compares at most five nodes, in a cluster of any size.
//! - However old the reports are, no node gets more than about twice its share of a tenant's forks.

use std::{ops::Range, time::Duration};

use pagefork_types::{NodeId, TenantId};
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use super::QueryLoad;
use crate::query_routes::NodeOrder;

/// A width grows while the levels within it exceed those beyond it by more than this, and shrinks otherwise.
const WIDTH_MARGIN: f32 = 0.4;
/// Each placement adds this times the excess over that margin to the width's logarithm.
const WIDTH_GAIN: f32 = 0.08;
const MAX_WIDTH_EXCESS: f32 = 2.0;
const WIDTH_DECAY_SECONDS: f32 = 60.0;
const WIDTH_EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
/// Each penalty is drawn from a range. The share of forks that leaves a node thus grows gradually with its delay,
/// whereas a fixed penalty would move all of them at once.
const WARM_PENALTIES: Range<f32> = 0.0..1.0;
/// The next nodes get most of what exceeds the width, so they stay partly warm.
const NEXT_PENALTIES: Range<f32> = 0.5..1.5;
const COLD_PENALTIES: Range<f32> = 1.25..2.25;
/// The penalties beyond the width double at this typical level, because higher levels also vary more.
const PENALTY_DOUBLING_LEVEL: f32 = 4.0;
/// Added for a node of another partition, whose requests would form small batches.
const FOREIGN_PENALTY: f32 = 0.25;
/// A node beyond the width has a cold cache, whose misses delay all readers of busy storage nodes. So this times the
/// storage level is added to its penalty, and to the margin of the width.
const STORAGE_PENALTY_FACTOR: f32 = 0.5;
/// One in this many of a partition's nodes can be replaced by a foreign node that is beyond every width.
const FOREIGN_NODE_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct TenantWidths {
    /// Each width above 1, and the time at which it had that value.
    widths: FxHashMap<TenantId, (f32, Instant)>,
    expiry_time: Option<Instant>,
}

fn decay_width(&(width, time): &(f32, Instant), now: Instant) -> f32 {
    (width * (-(now - time).as_secs_f32() / WIDTH_DECAY_SECONDS).exp()).max(1.0)
}

impl TenantWidths {
    pub fn get_width(&self, tenant_id: TenantId, now: Instant) -> f32 {
        self.widths.get(&tenant_id).map_or(1.0, |entry| decay_width(entry, now))
    }

    /// Does nothing unless `candidates` have a load on each side of the width.
    pub fn update_width(
        &mut self,
        tenant_id: TenantId,
        candidates: &[Candidate],
        node_count: usize,
        now: Instant,
    ) {
        let log_level = find_log_level(candidates);
        let compute_mean_level = |is_beyond_width| {
            let members = candidates.iter().filter(|it| it.is_beyond_width == is_beyond_width);
            let levels = members.filter_map(|it| {
                let is_penalized = it.is_foreign && is_beyond_width;
                let penalty = FOREIGN_PENALTY * f32::from(is_penalized) + it.storage_penalty;
                Some(it.compute_level(log_level)? + penalty)
            });
            let count = levels.clone().count();
            (count > 0).then(|| levels.sum::<f32>() / count as f32)
        };
        let (Some(inner_level), Some(outer_level)) =
            (compute_mean_level(false), compute_mean_level(true))
        else {
            return;
        };
        let excess =
            (inner_level - outer_level - WIDTH_MARGIN).clamp(-MAX_WIDTH_EXCESS, MAX_WIDTH_EXCESS);
        let width = self.get_width(tenant_id, now) * (WIDTH_GAIN * excess).exp();
        self.widths.insert(tenant_id, (width.min(node_count as f32), now));
        if self.expiry_time.is_none_or(|time| time <= now) {
            self.expiry_time = Some(now + WIDTH_EXPIRY_INTERVAL);
            self.widths.retain(|_, entry| decay_width(entry, now) > 1.0);
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Candidate {
    pub node_id: NodeId,
    /// Added to the node's levels.
    pub penalty: f32,
    /// The part of `penalty` that is due to the storage nodes' load.
    storage_penalty: f32,
    pub is_beyond_width: bool,
    pub is_foreign: bool,
    /// `None` without a recent report.
    pub load: Option<QueryLoad>,
}

impl Candidate {
    pub fn new(node_id: NodeId, penalty: f32) -> Self {
        Self {
            node_id,
            penalty,
            storage_penalty: 0.0,
            is_beyond_width: false,
            is_foreign: false,
            load: None,
        }
    }

    fn compute_level(&self, log_level: f32) -> Option<f32> {
        let load = self.load?;
        Some(QueryLoad { read_level: load.read_level.max(log_level), ..load }.sum_levels())
    }
}

/// The delay that all of the partition's nodes have may be its leader's, which a foreign node would get too.
fn find_log_level(candidates: &[Candidate]) -> f32 {
    let own_loads = candidates.iter().filter(|it| !it.is_foreign).filter_map(|it| it.load);
    own_loads.map(|load| load.read_level).reduce(f32::min).unwrap_or(0.0)
}

/// Returns two nodes within `width`, two beyond it and a foreign one, as far as they exist. The first has no penalty.
/// `draw_fraction` returns a random number from 0 to 1, exclusive.
pub(super) fn draw_candidates(
    order: &NodeOrder,
    width: f32,
    typical_level: f32,
    storage_level: f32,
    draw_fraction: impl Fn() -> f32,
) -> Vec<Candidate> {
    let (node_count, own_count) = (order.count_nodes(), order.partition_node_ids.len());
    let width = ((width + draw_fraction()) as usize).min(node_count);
    let foreign_start = own_count.max(4 * width);
    let draws = [
        (0..width, 0.0..0.0),
        (0..width, WARM_PENALTIES),
        (width..2 * width, NEXT_PENALTIES),
        (2 * width..4 * width, COLD_PENALTIES),
        (foreign_start..foreign_start + 2 + own_count / FOREIGN_NODE_DIVISOR, COLD_PENALTIES),
    ];
    let mut candidates: Vec<Candidate> = Vec::with_capacity(draws.len());
    for (indexes, penalties) in draws {
        let indexes = indexes.start..indexes.end.min(node_count);
        let offset = (draw_fraction() * indexes.len() as f32) as usize;
        let is_new =
            |&index: &usize| candidates.iter().all(|it| it.node_id != order.get_node(index));
        let Some(index) = indexes.clone().skip(offset).chain(indexes).find(is_new) else {
            continue;
        };
        let (is_beyond_width, is_foreign) = (index >= width, index >= own_count);
        let mut penalty = penalties.start + draw_fraction() * (penalties.end - penalties.start);
        let storage_penalty = STORAGE_PENALTY_FACTOR * storage_level * f32::from(is_beyond_width);
        if is_beyond_width {
            penalty += FOREIGN_PENALTY * f32::from(is_foreign) + storage_penalty;
            penalty *= 1.0 + typical_level / PENALTY_DOUBLING_LEVEL;
        }
        let node_id = order.get_node(index);
        candidates.push(Candidate {
            node_id,
            penalty,
            storage_penalty,
            is_beyond_width,
            is_foreign,
            load: None,
        });
    }
    candidates
}

/// Sets each candidate's load, but calls `poll_load` only for those that could win. So nodes without a delay
/// exchange no reports for comparison.
pub(super) fn poll_loads(
    candidates: &mut [Candidate],
    typical_level: f32,
    mut poll_load: impl FnMut(NodeId) -> Option<QueryLoad>,
) {
    let mut min_cost = f32::INFINITY;
    for candidate in candidates {
        if candidate.penalty < min_cost {
            candidate.load = poll_load(candidate.node_id);
            let level = candidate.load.map_or(typical_level, QueryLoad::sum_levels);
            min_cost = min_cost.min(level + candidate.penalty);
        }
    }
}

/// Returns the index of the cheapest candidate, and the level above which it would lose to the next.
/// `typical_level` stands for an unknown load.
pub(super) fn choose_candidate(
    candidates: &[Candidate],
    typical_level: f32,
) -> Option<(usize, f32)> {
    let log_level = find_log_level(candidates);
    let compute_cost = |it: &Candidate| {
        it.compute_level(log_level).unwrap_or(typical_level.max(log_level)) + it.penalty
    };
    let costs = candidates.iter().map(compute_cost).enumerate();
    let (index, _) = costs.clone().min_by(|left, right| left.1.total_cmp(&right.1))?;
    let next_cost = costs.filter(|it| it.0 != index).map(|it| it.1).fold(f32::INFINITY, f32::min);
    Some((index, next_cost - candidates[index].penalty))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draw_distinct_nodes_in_a_cluster_of_any_size() {
        for (node_count, width, fraction) in [0, 1, 2, 3, 7, 1000]
            .into_iter()
            .flat_map(|count| [(count, 1.0, 0.0), (count, 2.5, 0.999), (count, 2000.0, 0.5)])
        {
            let node_ids = Vec::from_iter((0..node_count).map(NodeId));
            let (own_ids, foreign_node_ids) = node_ids.split_at(node_ids.len().min(2));
            let order = NodeOrder { partition_node_ids: own_ids.to_vec(), foreign_node_ids };
            let candidates = draw_candidates(&order, width, 0.0, 0.0, || fraction);
            let drawn_ids =
                rustc_hash::FxHashSet::from_iter(candidates.iter().map(|it| it.node_id));
            assert_eq!(drawn_ids.len(), candidates.len());
            assert!(candidates.len() >= own_ids.len(), "node_count={node_count} width={width}");
        }
    }

    #[test]
    fn leave_the_partition_for_a_cpu_but_not_for_a_slow_log() {
        let choose_index = |own_load: QueryLoad| {
            let own_node = Candidate { load: Some(own_load), ..Candidate::new(NodeId(1), 0.0) };
            let foreign_node = Candidate {
                is_foreign: true,
                load: Some(QueryLoad::default()),
                ..Candidate::new(NodeId(2), 2.0)
            };
            choose_candidate(&[own_node, foreign_node], 0.0).unwrap().0
        };
        assert_eq!(choose_index(QueryLoad { read_level: 5.0, ..QueryLoad::default() }), 0);
        assert_eq!(choose_index(QueryLoad { cpu_level: 1.5, ..QueryLoad::default() }), 0);
        assert_eq!(choose_index(QueryLoad { cpu_level: 5.0, ..QueryLoad::default() }), 1);
    }

    #[test]
    fn keep_a_tenant_on_a_busier_node_while_its_storage_nodes_are_slow() {
        let order =
            NodeOrder { partition_node_ids: vec![NodeId(0), NodeId(1)], foreign_node_ids: &[] };
        let place_fork = |storage_level| {
            let (mut widths, now) = (TenantWidths::default(), Instant::now());
            let mut candidates = draw_candidates(&order, 1.0, 0.0, storage_level, || 0.5);
            for (candidate, cpu_level) in candidates.iter_mut().zip([1.5, 0.0]) {
                candidate.load = Some(QueryLoad { cpu_level, ..QueryLoad::default() });
            }
            widths.update_width(TenantId(1), &candidates, 2, now);
            (
                choose_candidate(&candidates, 0.0).unwrap().0,
                widths.get_width(TenantId(1), now) > 1.0,
            )
        };
        assert_eq!([0.0, 3.0].map(place_fork), [(1, true), (0, false)]);
    }

    fn update_width(widths: &mut TenantWidths, id: u64, levels: [f32; 2], now: Instant) {
        let candidates = [0, 1].map(|index| Candidate {
            is_beyond_width: index == 1,
            load: Some(QueryLoad { cpu_level: levels[index], ..QueryLoad::default() }),
            ..Candidate::new(NodeId(index as u32), 0.0)
        });
        widths.update_width(TenantId(id), &candidates, 8, now);
    }

    #[test]
    fn grow_a_width_for_a_lasting_difference_but_not_for_noise() {
        let (mut widths, now) = (TenantWidths::default(), Instant::now());
        for levels in [[4.0, 2.0], [2.0, 4.0]].repeat(100) {
            update_width(&mut widths, 1, levels, now);
            update_width(&mut widths, 2, [3.0, 2.0], now);
        }
        assert_eq!([1, 2].map(|id| widths.get_width(TenantId(id), now)), [1.0, 8.0]);
        update_width(&mut widths, 3, [3.0, 2.0], now + Duration::from_secs(300));
        assert_eq!(Vec::from_iter(widths.widths.into_keys()), [TenantId(3)]);
    }
}
