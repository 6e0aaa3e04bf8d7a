use pagefork_catalog::{Command, PlacementChange};
use pagefork_protocol::cluster::NodeState;
use pagefork_types::{SegmentIndex, SegmentKey};

use crate::fixture::{Fixture, TENANT_ID};

const SEGMENT: SegmentKey = SegmentKey { tenant_id: TENANT_ID, index: SegmentIndex(0) };

#[test]
fn replace_lost_replica_before_clients_use_its_successor() {
    let mut fixture = Fixture::new();
    let known_lsn = fixture.write_branch("main", 1).unwrap();
    let Fixture { catalog, effects, .. } = &mut fixture;
    let old_replicas = catalog.get_segment(SEGMENT).unwrap().replicas.clone();
    let lost_node_id = *old_replicas.iter().find(|node_id| node_id.0 != 2).unwrap();
    let mut settings = catalog.get_settings().clone();
    assert_eq!(
        settings.plan_placement_change(SEGMENT, catalog.get_segment(SEGMENT).unwrap()),
        None
    );
    settings.storage_nodes[lost_node_id.0 as usize].state = NodeState::Lost;

    let addition =
        settings.plan_placement_change(SEGMENT, catalog.get_segment(SEGMENT).unwrap()).unwrap();
    let PlacementChange::AddReplica(new_node_id) = addition else {
        panic!("unexpected change {addition:?}")
    };
    assert_eq!(
        new_node_id.0 % 3,
        lost_node_id.0 % 3,
        "the replacement must be in the vacated failure domain"
    );
    for _ in 0..2 {
        catalog
            .apply_command(
                Command::ChangePlacement { segment: SEGMENT, epoch: 0, change: addition.clone() },
                effects,
            )
            .unwrap();
    }
    assert_eq!(catalog.get_segment(SEGMENT).unwrap().replicas.len(), 4);
    assert_eq!(catalog.get_tenant(TENANT_ID).unwrap().list_segments_changed_after(known_lsn), []);

    let change =
        settings.plan_placement_change(SEGMENT, catalog.get_segment(SEGMENT).unwrap()).unwrap();
    catalog
        .apply_command(Command::ChangePlacement { segment: SEGMENT, epoch: 1, change }, effects)
        .unwrap();
    let replicas =
        &catalog.get_tenant(TENANT_ID).unwrap().list_segments_changed_after(known_lsn)[0].replicas;
    assert!(
        replicas.len() == 3 && replicas.contains(&new_node_id) && !replicas.contains(&lost_node_id)
    );
    assert_eq!(
        settings.plan_placement_change(SEGMENT, catalog.get_segment(SEGMENT).unwrap()),
        None
    );
}
