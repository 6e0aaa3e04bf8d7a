//! A paused relay forwards its copy of a controller's change long after another copy was applied.

use std::{slice, time::Duration};

use pagefork_protocol::{
    Request,
    cluster::{DrainNode, GetControllerStatus, NodeRole, RemoveNode, RemoveNodeOnce},
    directory::{PurgeTenant, ResolveTenant},
    keys::{ChangeTokenKeys, KeyKind},
};
use pagefork_simulated_platform::{Host, Simulation, run_simulation};
use pagefork_types::{ErrorCode, Result};
use tokio::time;

use crate::cluster::{TestCluster, TestNode, create_request};

const SETTLING_DELAY: Duration = Duration::from_secs(10);
const HOUR_MICROS: i64 = 3_600_000_000;

/// Applies `request`, and returns the paused relay that holds another copy of it.
async fn submit_past_paused_relay<R: Request + Clone>(
    simulation: &Simulation,
    cluster: &TestCluster,
    request: &R,
) -> Host {
    let (relay, result) = try_submit_past_paused_relay(simulation, cluster, request).await;
    result.unwrap();
    relay
}

async fn try_submit_past_paused_relay<R: Request + Clone>(
    simulation: &Simulation,
    cluster: &TestCluster,
    request: &R,
) -> (Host, Result<R::Response>) {
    let mut hosts = Vec::new();
    for node in &cluster.controllers {
        let (rpc, address) = (cluster.cluster.get_rpc_client(), &node.config.descriptor.address);
        let is_leader = rpc.send_request(address, &GetControllerStatus).await.is_ok();
        hosts.insert(if is_leader { 0 } else { hosts.len() }, node.host.clone());
    }
    let query_hosts = slice::from_ref(&cluster.query_host);
    simulation.partition_network(query_hosts, &hosts[..2]);
    time::sleep(SETTLING_DELAY).await;
    simulation.heal_network();
    simulation.partition_network(query_hosts, &hosts[..1]);
    time::sleep(SETTLING_DELAY).await;

    // The relay stops after it has returned the ticket, in the third of four hops.
    let (relay, hop_delay) = (hosts.remove(2), Duration::from_millis(20));
    simulation.set_network_delay(hop_delay..=hop_delay);
    let pause_relay = async {
        time::sleep(hop_delay * 4).await;
        relay.pause_process();
    };
    let (result, ()) = tokio::join!(cluster.cluster.submit_to_controller(request), pause_relay);
    simulation.set_network_delay(Duration::ZERO..=Duration::from_millis(2));
    simulation.heal_network();
    (relay, result)
}

#[test]
fn ignore_a_copy_of_a_purge_that_outlasts_its_stored_outcome() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let name = cluster.submit_request(&create_request(1, "acme")).await.unwrap().name;
        let purge = PurgeTenant { request_key: 2, name: name.clone(), tenant_id: None };
        let relay = submit_past_paused_relay(&simulation, &cluster, &purge).await;
        let entry = cluster.submit_request(&create_request(3, &name)).await.unwrap();
        time::sleep(Duration::from_secs(660)).await;
        relay.resume_process();
        time::sleep(SETTLING_DELAY).await;
        assert_eq!(cluster.submit_request(&ResolveTenant { name }).await, Ok(entry));
    });
}

#[test]
fn ignore_a_late_copy_of_a_cancelled_drain() {
    for pause_seconds in [1, 120] {
        run_simulation(0, async |simulation| {
            let cluster = TestCluster::start(&simulation).await;
            let node_id = cluster.cluster.get_map().find_node("Query0:1").unwrap().id;
            let drain = DrainNode { node_id, is_draining: true };
            let relay = submit_past_paused_relay(&simulation, &cluster, &drain).await;
            cluster.submit_request(&DrainNode { node_id, is_draining: false }).await.unwrap();
            time::sleep(Duration::from_secs(pause_seconds)).await;
            relay.resume_process();
            time::sleep(SETTLING_DELAY).await;
            assert!(!cluster.cluster.get_map().get_node(node_id).unwrap().assignment.is_draining);
        });
    }
}

#[test]
fn accept_changes_while_any_one_clock_is_wrong() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let hosts = cluster.controllers.iter().map(|node| &node.host).chain([&cluster.query_host]);
        let cases = hosts.flat_map(|host| [(host, -HOUR_MICROS), (host, HOUR_MICROS)]);
        for (request_key, (host, offset_micros)) in (0..).zip(cases) {
            host.set_clock_offset(offset_micros);
            time::sleep(SETTLING_DELAY).await;
            let request = create_request(request_key, &format!("tenant-{request_key}"));
            cluster.cluster.submit_to_controller(&request).await.unwrap();
            host.set_clock_offset(0);
        }
    });
}

#[test]
fn apply_no_late_copy_of_a_refused_removal() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let node = TestNode::new(&simulation, NodeRole::Storage, 3).start_process().await.unwrap();
        let node_id = node.get_map().find_node("Storage3:1").unwrap().id;
        let (relay, result) =
            try_submit_past_paused_relay(&simulation, &cluster, &RemoveNode { node_id }).await;
        assert_eq!(result.map_err(|error| error.code), Err(ErrorCode::NodeRequired));
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(Duration::from_secs(1)).await;
        relay.resume_process();
        time::sleep(SETTLING_DELAY).await;
        assert!(cluster.cluster.get_map().get_node(node_id).is_some());
    });
}

#[test]
fn keep_the_refusal_of_a_removal_for_its_request_key() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let node = TestNode::new(&simulation, NodeRole::Storage, 3).start_process().await.unwrap();
        let node_id = node.get_map().find_node("Storage3:1").unwrap().id;
        let remove_node = async |request_key| {
            cluster.submit_request(&RemoveNodeOnce { request_key, node_id }).await
        };
        assert_eq!(remove_node(1).await, Err(ErrorCode::NodeRequired));
        cluster.submit_request(&DrainNode { node_id, is_draining: true }).await.unwrap();
        time::sleep(SETTLING_DELAY).await;
        for _ in 0..2 {
            assert_eq!(remove_node(1).await, Err(ErrorCode::NodeRequired));
            assert_eq!(remove_node(2).await, Ok(()));
        }
    });
}

#[test]
fn keep_the_refusal_of_a_retirement_for_its_request_key() {
    run_simulation(0, async |simulation| {
        let (cluster, kind) = (TestCluster::start(&simulation).await, KeyKind::Signing);
        let key_id = cluster.cluster.get_map().token_keys.get_current_key(kind).id;
        let retire_key = async |request_key| {
            let request = ChangeTokenKeys::RetireOnce { request_key, key_id };
            cluster.submit_request(&request).await.map(drop)
        };
        assert_eq!(retire_key(1).await, Err(ErrorCode::InvalidArgument));
        let rotation = ChangeTokenKeys::Rotate { request_key: 3, kind, salt: 4, overlap: None };
        cluster.submit_request(&rotation).await.unwrap();
        assert_eq!(retire_key(1).await, Err(ErrorCode::InvalidArgument));
        assert_eq!(retire_key(2).await, Ok(()));
    });
}
