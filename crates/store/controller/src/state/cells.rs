//! Groups the storage nodes into cells, and gives each cell its share of partitions and query nodes.
//!
//! A cell splits when it reaches twice `SPLIT_CELL_SIZE`, and is dissolved below `MIN_CELL_SIZE`.
//! Otherwise a storage node keeps its cell, because a change of cell moves data.

use std::collections::BTreeMap;

use pagefork_protocol::cluster::{ClusterMap, NodeInfo, NodeRole, NodeState};
use pagefork_types::{CellId, NodeId, PartitionId};

/// Marks a new entry. No published map contains it.
pub(super) const UNASSIGNED_CELL_ID: CellId = CellId(u32::MAX);
const SPLIT_CELL_SIZE: usize = 12;
const MIN_CELL_SIZE: usize = 6;
/// A cell's share of the small tenants is a whole number of partitions, so cells stay few and large
/// while there are few partitions.
const MIN_PARTITIONS_PER_CELL: usize = 4;

type Cells<'a> = BTreeMap<CellId, Vec<&'a NodeInfo>>;

/// The entries whose cell differs from the map's.
pub(super) struct CellChanges {
    pub nodes: Vec<(NodeId, CellId)>,
    pub partitions: Vec<(PartitionId, CellId)>,
}

pub(super) fn plan_cells(map: &ClusterMap) -> CellChanges {
    let cells = group_storage_nodes(map);
    let cell_sizes = cells.iter().map(|(&cell_id, nodes)| (cell_id, nodes.len())).collect();
    let mut partition_cell_ids: Vec<_> = map.partitions.iter().map(|it| it.cell_id).collect();
    let partition_counts = balance_items(&mut partition_cell_ids, cell_sizes);

    let query_nodes: Vec<_> = (map.list_nodes(NodeRole::Query))
        .filter(|node| node.state != NodeState::Lost && !node.assignment.is_draining)
        .collect();
    let mut query_cell_ids: Vec<_> = query_nodes.iter().map(|it| it.assignment.cell_id).collect();
    balance_items(&mut query_cell_ids, partition_counts);

    let storage_nodes = (cells.into_iter())
        .flat_map(|(cell_id, nodes)| nodes.into_iter().map(move |node| (node, cell_id)));
    let nodes = storage_nodes.chain(query_nodes.into_iter().zip(query_cell_ids));
    let partitions = map.partitions.iter().zip(partition_cell_ids);
    CellChanges {
        nodes: nodes
            .filter(|(node, cell_id)| node.assignment.cell_id != *cell_id)
            .map(|(node, cell_id)| (node.id, cell_id))
            .collect(),
        partitions: partitions
            .filter(|(partition, cell_id)| partition.cell_id != *cell_id)
            .map(|(partition, cell_id)| (partition.id, cell_id))
            .collect(),
    }
}

fn group_storage_nodes(map: &ClusterMap) -> Cells<'_> {
    let mut cells = Cells::new();
    for node in map.list_nodes(NodeRole::Storage).filter(|node| !node.assignment.is_draining) {
        cells.entry(node.assignment.cell_id).or_default().push(node);
    }
    let new_nodes = cells.remove(&UNASSIGNED_CELL_ID).unwrap_or_default();
    new_nodes.into_iter().for_each(|node| add_to_cell(&mut cells, node));

    while cells.len() > 1
        && let Some((&cell_id, _)) = cells.iter().rfind(|(_, nodes)| nodes.len() < MIN_CELL_SIZE)
    {
        let nodes = cells.remove(&cell_id).expect("the cell exists");
        nodes.into_iter().for_each(|node| add_to_cell(&mut cells, node));
    }

    while cells.len() < map.partitions.len() / MIN_PARTITIONS_PER_CELL
        && let Some(nodes) = cells.values_mut().max_by_key(|nodes| nodes.len())
        && nodes.len() >= 2 * SPLIT_CELL_SIZE
    {
        // Each half receives half of every failure domain.
        nodes.sort_by_key(|node| (&node.descriptor.failure_domain, node.id));
        let new_half = nodes.iter().copied().skip(1).step_by(2).collect();
        *nodes = nodes.iter().copied().step_by(2).collect();
        let last_id = cells.keys().next_back().expect("a cell was split");
        cells.insert(CellId(last_id.0 + 1), new_half);
    }
    cells
}

/// Chooses the cell with the fewest nodes of the same failure domain, and then the smallest.
fn add_to_cell<'a>(cells: &mut Cells<'a>, node: &'a NodeInfo) {
    let domain = &node.descriptor.failure_domain;
    let best_cell = cells.iter().min_by_key(|(_, members)| {
        let is_in_domain = |member: &&&NodeInfo| member.descriptor.failure_domain == *domain;
        (members.iter().filter(is_in_domain).count(), members.len())
    });
    let cell_id = best_cell.map(|(&cell_id, _)| cell_id).unwrap_or_default();
    cells.entry(cell_id).or_default().push(node);
}

/// Changes as few of `cell_ids` as it takes to make each cell's share of them nearly proportional to
/// its weight. Returns the number of items in each cell.
fn balance_items(
    cell_ids: &mut [CellId],
    mut weights: BTreeMap<CellId, usize>,
) -> BTreeMap<CellId, usize> {
    weights.retain(|_, weight| *weight > 0);
    if weights.is_empty() {
        weights.insert(CellId::default(), 1);
    }
    let mut counts: BTreeMap<_, usize> = weights.keys().map(|&cell_id| (cell_id, 0)).collect();
    for cell_id in &*cell_ids {
        counts.entry(*cell_id).and_modify(|count| *count += 1);
    }
    let get_density = |cell_id: CellId, count: usize| (count << 20) / weights[&cell_id];
    loop {
        let densities = counts.iter().map(|(&id, &count)| (get_density(id, count + 1), id));
        let (new_density, target_id) = densities.min().expect("weights is not empty");
        let find_surplus_item = || {
            let sources = counts.iter().filter(|&(_, &count)| count > 0);
            let (density, source_id) =
                sources.map(|(&id, &count)| (get_density(id, count - 1), id)).max()?;
            cell_ids.iter().rposition(|&id| id == source_id).filter(|_| density >= new_density)
        };
        let unassigned_item = cell_ids.iter().position(|cell_id| !counts.contains_key(cell_id));
        let Some(index) = unassigned_item.or_else(find_surplus_item) else { return counts };
        counts.entry(std::mem::replace(&mut cell_ids[index], target_id)).and_modify(|it| *it -= 1);
        counts.entry(target_id).and_modify(|count| *count += 1);
    }
}
