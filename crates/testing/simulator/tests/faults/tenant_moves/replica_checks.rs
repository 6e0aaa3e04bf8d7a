//! A move needs every replica of the source, the target and the controller.

use pagefork_simulated_platform::run_simulation;
use pagefork_types::ErrorCode;
use tokio::time;

use super::{
    fixture::{Fixture, NETWORK_DELAY},
    recoveries::{SETTLING_DURATION, force_recovery},
};

#[test]
fn refuse_a_move_while_a_replica_is_down() {
    run_simulation(0, async |simulation| {
        let (fixture, mut tenant) = Fixture::start(&simulation).await;
        let [source_id, target_id] = fixture.get_partition_ids();
        let [source, target] = [source_id, target_id].map(|id| fixture.list_replicas(id));
        for node in [&source[2], &target[2], &fixture.nodes.controllers[2]] {
            node.host.crash_process();
            let error = fixture.move_tenant().await.unwrap_err();
            assert_eq!(error.code, ErrorCode::Unavailable);
            assert!(error.message.contains(&node.config.descriptor.address), "{error}");
            fixture.check_location(source_id).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            node.start_process().await.unwrap();
        }
        fixture.move_tenant().await.unwrap();
        fixture.check_location(target_id).await;
    });
}

#[test]
fn recover_the_target_from_a_replica_that_failed_at_each_step() {
    let mut outcomes = Vec::new();
    let run_step = |step_index: u32| {
        run_simulation(0, async |simulation| {
            let (fixture, mut tenant) = Fixture::start(&simulation).await;
            let mut nodes = fixture.list_replicas(fixture.get_partition_ids()[1]);
            nodes.reverse();
            let crash_follower = async {
                time::sleep(2 * NETWORK_DELAY * step_index).await;
                nodes[0].host.get_disk().lose_power();
            };
            let is_moved = tokio::join!(biased; crash_follower, fixture.move_tenant()).1.is_ok();
            force_recovery(&nodes, &nodes[0].host.get_disk().create_copy());
            time::sleep(SETTLING_DURATION).await;
            tenant.write_pages(0..1, 1).await.unwrap();
            tenant.verify_pages().await;
            outcomes.push(is_moved);
            is_moved
        })
    };
    assert!((0..100).any(run_step));
    assert!(outcomes.len() > 5, "outcomes={outcomes:?}");
}
