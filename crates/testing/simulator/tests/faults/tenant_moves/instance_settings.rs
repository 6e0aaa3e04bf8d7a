use pagefork_protocol::{
    instances::{GetInstanceSettings, InstanceSettingsUpdate},
    record::Record,
    tenant::Principal,
};
use pagefork_simulated_platform::run_simulation;

use super::fixture::Fixture;

#[test]
fn keep_instance_settings_through_moves_and_power_losses() {
    run_simulation(0, async |simulation| {
        let (fixture, tenant) = Fixture::start(&simulation).await;
        let (tenant_id, principal, name) =
            (fixture.tenant_id, Principal::Admin, || "fork".to_owned());
        let set_sessions = |branch, count| {
            let update = InstanceSettingsUpdate { max_sessions: Some(count), ..Default::default() };
            Record::ConfigureInstances { branch, update: update.into() }
        };
        let delete_branch = |purge| Record::DeleteBranch { name: name(), purge };
        let undelete = Record::RestoreBranch { name: name(), timeline_id: None, new_name: None };
        tenant.fork_branch("fork").await.unwrap();
        for (records, expected_count) in [
            (vec![set_sessions(None, Some(5))], 5),
            (vec![set_sessions(Some(name()), Some(7))], 7),
            (vec![Record::ResetToParent { name: name() }], 7),
            (vec![delete_branch(false), undelete], 7),
            (vec![set_sessions(Some(name()), None)], 5),
            (vec![set_sessions(Some(name()), Some(9)), delete_branch(true)], 5),
        ] {
            for record in records {
                let is_purge = matches!(record, Record::DeleteBranch { purge: true, .. });
                tenant.client.append_record(tenant_id, principal, record, None).await.unwrap();
                if is_purge {
                    tenant.fork_branch("fork").await.unwrap();
                }
            }
            fixture.move_tenant().await.unwrap();
            for node in &fixture.nodes.log_nodes {
                node.host.get_disk().lose_power();
                drop(node.start_process());
            }
            for partition_id in fixture.get_partition_ids() {
                fixture.find_leader(partition_id).await;
            }
            let request = GetInstanceSettings { tenant_id, principal, branch: Some(name()) };
            let settings = fixture.nodes.cluster.query_tenant(&request).await.unwrap();
            assert_eq!(settings.max_sessions, Some(expected_count));
        }
    });
}
