//! Runs the choice of candidates on a queue model of a cluster, with reports as old as the real ones.

use std::{cell::Cell, collections::VecDeque, time::Duration};

use pagefork_types::{NodeId, TenantId, mix_bits};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::time::Instant;

use super::{
    QueryLoad,
    candidates::{TenantWidths, choose_candidate, draw_candidates, poll_loads},
    reports::{CANDIDATE_REFRESH_INTERVAL, MAX_REPORT_AGE, REFRESH_INTERVAL, TYPICAL_LEVEL_WEIGHT},
};
use crate::{QueryRoutes, query_routes::tests::create_map};

const STEP: Duration = Duration::from_millis(20);
/// A job sends its requests evenly during this many steps.
const JOB_STEP_COUNT: usize = 20;
/// Of a node with the speed 1.
const JOBS_PER_SECOND: f32 = 40.0;
/// Every node whose index is a multiple of this has a third of the speed.
const SLOW_NODE_DIVISOR: usize = 10;
/// The backlog at which [`QueryLoad::read_level`] is 1.
const READ_TARGET_SECONDS: f32 = 0.008;
const NODES_PER_PARTITION: usize = 14;
const TENANTS_PER_NODE: usize = 7;

#[derive(Default)]
struct NodeModel {
    /// The step at which each active job ends.
    job_ends: VecDeque<usize>,
    backlog_seconds: f32,
    level: f32,
    widths: TenantWidths,
    reports: FxHashMap<NodeId, (Instant, f32)>,
    typical_level: f32,
}

#[derive(Debug)]
struct Outcome {
    /// Of the backlog that a job finds on its home.
    p99_delay_seconds: f32,
    /// The share of the jobs of all but the ten busiest tenants that ran on their tenant's first two nodes.
    local_share: f32,
    reports_per_job: f32,
    /// Slow nodes do not count.
    idle_node_count: usize,
}

/// The busiest tenant has a fifth of the jobs, and the division of the nodes does not know that yet.
fn run_model(node_count: usize, utilization: f32, seconds: u32) -> Outcome {
    let map = create_map(node_count as u32, &vec![0; node_count.div_ceil(NODES_PER_PARTITION)]);
    let routes = QueryRoutes::compute(&map);
    let partition_ids = map.partitions.iter().map(|it| it.id).cycle();
    let tenant_ids = Vec::from_iter(
        partition_ids
            .zip(0..)
            .map(|(id, it)| TenantId::new(id, it))
            .take(TENANTS_PER_NODE * node_count),
    );
    let orders = Vec::from_iter(tenant_ids.iter().map(|&id| routes.order_nodes(id)));
    let get_speed =
        |index: usize| if index.is_multiple_of(SLOW_NODE_DIVISOR) { 1.0 / 3.0 } else { 1.0 };
    let capacity: f32 = (0..node_count).map(get_speed).sum::<f32>() * JOBS_PER_SECOND;
    let counter = Cell::new(0);
    let draw_fraction = || f32::from(mix_bits(counter.replace(counter.get() + 1)) as u16) / 65536.0;

    let mut nodes = Vec::from_iter((0..node_count).map(|_| NodeModel::default()));
    let (start_time, step_count) =
        (Instant::now(), (seconds * 1000 / STEP.as_millis() as u32) as usize);
    let (mut delays, mut used_node_ids) = (Vec::new(), FxHashSet::default());
    let (mut report_count, mut quiet_count, mut local_count) = (0, 0, 0);
    for step in 0..step_count {
        let (now, is_measured) = (start_time + STEP * step as u32, step >= step_count / 2);
        let levels = Vec::from_iter(nodes.iter().map(|node| node.level));
        for _ in 0..(capacity * utilization * STEP.as_secs_f32() + draw_fraction()) as usize {
            let rank = match draw_fraction() < 0.2 {
                true => 0,
                false => (tenant_ids.len() as f32).powf(draw_fraction()) as usize,
            };
            let (tenant_id, order) = (tenant_ids[rank], &orders[rank]);
            // Clients use the tenant's `query_urls`.
            let url_count = if rank < 10 { order.partition_node_ids.len() } else { 2 };
            let placer_id = order.get_node((draw_fraction() * url_count as f32) as usize);
            let placer = &mut nodes[placer_id.0 as usize - 1];
            let mut fetch_report = |placer: &mut NodeModel, node_id: NodeId, interval| {
                let level = levels[node_id.0 as usize - 1];
                let is_due = placer.reports.get(&node_id).is_none_or(|it| now - it.0 >= interval);
                if is_due && node_id != placer_id {
                    placer.reports.insert(node_id, (now, level));
                    placer.typical_level += (level - placer.typical_level) * TYPICAL_LEVEL_WEIGHT;
                    report_count += usize::from(is_measured);
                }
            };
            let create_load = |cpu_level| QueryLoad { cpu_level, ..QueryLoad::default() };
            let (width, typical_level) =
                (placer.widths.get_width(tenant_id, now), placer.typical_level);
            let mut candidates = draw_candidates(order, width, typical_level, 0.0, draw_fraction);
            poll_loads(&mut candidates, typical_level, |node_id| {
                let report = placer.reports.get(&node_id).filter(|it| now - it.0 < MAX_REPORT_AGE);
                let level =
                    if node_id == placer_id { Some(placer.level) } else { report.map(|it| it.1) };
                fetch_report(placer, node_id, CANDIDATE_REFRESH_INTERVAL);
                level.map(create_load)
            });
            placer.widths.update_width(tenant_id, &candidates, node_count, now);
            let home = loop {
                let (index, _) = choose_candidate(&candidates, typical_level).unwrap();
                let candidate = &mut candidates[index];
                if candidate.load.is_some() {
                    break *candidate;
                }
                fetch_report(placer, candidate.node_id, Duration::ZERO);
                candidate.load = Some(create_load(levels[candidate.node_id.0 as usize - 1]));
            };
            fetch_report(placer, home.node_id, REFRESH_INTERVAL);
            let node = &mut nodes[home.node_id.0 as usize - 1];
            node.job_ends.push_back(step + JOB_STEP_COUNT);
            if is_measured {
                delays.push(node.backlog_seconds);
                used_node_ids.insert(home.node_id);
                quiet_count += u32::from(rank >= 10);
                local_count +=
                    u32::from(rank >= 10 && order.partition_node_ids[..2].contains(&home.node_id));
            }
        }
        for (index, node) in nodes.iter_mut().enumerate() {
            node.job_ends.retain(|&end| end > step);
            let work_seconds = node.job_ends.len() as f32
                / (JOB_STEP_COUNT as f32 * JOBS_PER_SECOND * get_speed(index));
            node.backlog_seconds =
                (node.backlog_seconds + work_seconds - STEP.as_secs_f32()).max(0.0);
            // Roughly what the CPU probe of a one-core machine measures.
            let busy_share = ((work_seconds + node.backlog_seconds) / STEP.as_secs_f32()).min(1.0);
            let sample =
                6.0 * f32::from(draw_fraction() < busy_share) * (0.3 + 0.7 * busy_share.powi(3));
            let sample = sample + (1.0 + node.backlog_seconds / READ_TARGET_SECONDS).log2();
            node.level += (sample - node.level) * STEP.as_secs_f32() / 0.5;
        }
    }
    delays.sort_by(f32::total_cmp);
    Outcome {
        p99_delay_seconds: delays[delays.len() * 99 / 100],
        local_share: local_count as f32 / quiet_count as f32,
        reports_per_job: report_count as f32 / delays.len() as f32,
        idle_node_count: (0..node_count)
            .filter(|&it| get_speed(it) == 1.0 && !used_node_ids.contains(&NodeId(it as u32 + 1)))
            .count(),
    }
}

#[test]
fn keep_tenants_on_their_nodes_under_a_light_load() {
    let outcome = run_model(70, 0.2, 20);
    assert!(outcome.local_share > 0.9 && outcome.p99_delay_seconds < 0.01, "{outcome:?}");
}

/// The busiest tenant needs more nodes than its partition has.
#[test]
fn spread_a_busy_tenant_at_the_same_cost_in_a_cluster_of_any_size() {
    for node_count in [100, 1000] {
        let outcome = run_model(node_count, 0.6, 12);
        assert!(outcome.local_share > 0.6, "node_count={node_count} {outcome:?}");
        assert!(outcome.p99_delay_seconds < 0.25, "node_count={node_count} {outcome:?}");
        assert!(outcome.reports_per_job < 2.5, "node_count={node_count} {outcome:?}");
        // One node in e^7 is no tenant's first, and stays idle while its partition's others have little delay.
        assert!(outcome.idle_node_count <= node_count / 500, "node_count={node_count} {outcome:?}");
    }
}
