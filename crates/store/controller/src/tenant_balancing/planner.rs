//! Chooses the tenant moves of one round.
//!
//! Invariant: a move leaves its target well below the utilization that its source had. A steady load
//! therefore causes finitely many moves, and noise in the measurements does not reverse one.

use pagefork_protocol::tenant_moves::PartitionLoad;
use pagefork_types::{PartitionId, TenantId};

const MAX_MOVES_PER_ROUND: usize = 32;
/// The limit on a target's utilization after a move, relative to the source's before it.
const MAX_UTILIZATION_RATIO: f64 = 0.75;
/// A tenant with a smaller share of its partition's requests is not worth a pause.
const MIN_TENANT_SHARE: f64 = 0.001;

pub(super) struct Candidate {
    pub partition_id: PartitionId,
    /// In cores.
    pub capacity: f64,
    pub load: PartitionLoad,
    /// The rate in the cluster map, which outlasts a pause between two bursts.
    pub recent_rate: f64,
}

impl Candidate {
    fn compute_utilization(&self) -> f64 {
        self.load.request_rate / self.capacity
    }

    fn compute_target_utilization(&self, added_rate: f64) -> f64 {
        (self.load.request_rate.max(self.recent_rate) + added_rate) / self.capacity
    }
}

/// Returns each tenant with its target. No source has fewer than `min_utilization` requests a second per core.
pub(super) fn plan_moves(
    mut partitions: Vec<Candidate>,
    min_utilization: f64,
) -> Vec<(TenantId, PartitionId)> {
    let plan_next_move = || {
        partitions.sort_by(|left, right| {
            right.compute_utilization().total_cmp(&left.compute_utilization())
        });
        let (source_index, (tenant_index, target_index)) = (partitions.iter().enumerate())
            .take_while(|(_, source)| source.compute_utilization() >= min_utilization)
            .find_map(|(index, source)| Some((index, choose_move(source, &partitions)?)))?;
        let source = &mut partitions[source_index].load;
        let (tenant_id, rate) = source.tenant_rates.remove(tenant_index);
        source.request_rate -= rate;
        let target = &mut partitions[target_index];
        target.load.request_rate += rate;
        target.recent_rate += rate;
        Some((tenant_id, target.partition_id))
    };
    std::iter::from_fn(plan_next_move).take(MAX_MOVES_PER_ROUND).collect()
}

/// Returns the indexes of the busiest tenant that another partition has capacity for, and of that partition.
fn choose_move(source: &Candidate, partitions: &[Candidate]) -> Option<(usize, usize)> {
    let max_utilization = source.compute_utilization() * MAX_UTILIZATION_RATIO;
    let rates = source.load.tenant_rates.iter().map(|&(_, rate)| rate);
    let rates = rates.take_while(|&rate| rate >= source.load.request_rate * MIN_TENANT_SHARE);
    rates.enumerate().find_map(|(tenant_index, rate)| {
        let (target_index, utilization) = (partitions.iter())
            .map(|target| target.compute_target_utilization(rate))
            .enumerate()
            .min_by(|left, right| left.1.total_cmp(&right.1))?;
        (utilization <= max_utilization).then_some((tenant_index, target_index))
    })
}

#[cfg(test)]
mod tests {
    use pagefork_types::mix_bits;

    use super::*;

    /// Runs 1,000 rounds in which each rate varies by 10%, without the limit on a tenant's move interval.
    /// `tenants` are pairs of a rate and a partition's index. Returns how often each tenant has moved.
    fn run_rounds(tenants: &mut [(f64, usize)], capacities: &[f64]) -> Vec<u32> {
        let mut move_counts = vec![0; tenants.len()];
        for round_index in 0..1000 {
            let measure_partition = |(index, &capacity)| {
                let add_noise = |(id, &(rate, _)): (u64, &(f64, _))| {
                    let percent = 90 + mix_bits(round_index << 32 | id) % 21;
                    (TenantId(id), rate * percent as f64 / 100.0)
                };
                let members = (0..).zip(&*tenants).filter(|(_, tenant)| tenant.1 == index);
                let tenant_rates = Vec::from_iter(members.map(add_noise));
                let request_rate = tenant_rates.iter().map(|&(_, rate)| rate).sum();
                let load = PartitionLoad { request_rate, tenant_rates };
                Candidate {
                    partition_id: PartitionId(index as u32),
                    capacity,
                    load,
                    recent_rate: 0.0,
                }
            };
            let partitions = capacities.iter().enumerate().map(measure_partition).collect();
            for (TenantId(id), PartitionId(index)) in plan_moves(partitions, 2000.0) {
                tenants[id as usize].1 = index as usize;
                move_counts[id as usize] += 1;
            }
        }
        move_counts
    }

    #[test]
    fn move_the_neighbors_of_a_dominant_tenant() {
        let mut tenants = [(9000.0, 0), (500.0, 0), (100.0, 0), (1.0, 0), (500.0, 1)];
        assert_eq!(run_rounds(&mut tenants, &[1.0; 3]), [0, 1, 1, 0, 0]);
    }

    #[test]
    fn move_nothing_from_a_partition_with_spare_capacity() {
        assert_eq!(run_rounds(&mut [(3000.0, 0), (3000.0, 0)], &[4.0, 4.0]), [0, 0]);
    }

    #[test]
    fn fill_new_partitions_in_proportion_to_their_capacity() {
        let mut tenants =
            Vec::from_iter((0..200).map(|index| (20_000.0 / (index + 4) as f64, index % 2)));
        let capacities = [1.0, 1.0, 2.0, 4.0];
        let move_counts = run_rounds(&mut tenants, &capacities);
        assert_eq!(move_counts.iter().max(), Some(&1));
        let utilizations = [0, 1, 2, 3].map(|index| {
            tenants.iter().filter(|it| it.1 == index).map(|it| it.0).sum::<f64>()
                / capacities[index]
        });
        let max_utilization = utilizations.into_iter().fold(0.0, f64::max);
        assert!(utilizations.iter().all(|&it| it > 0.7 * max_utilization), "{utilizations:?}");
    }
}
