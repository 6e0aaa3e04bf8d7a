//! The record that upgrades a branch, against a concurrent commit and power losses.

use std::time::Duration;

use pagefork_protocol::{
    record::{Fork, OrphanContent, Record},
    tenant::{Engine, Position, Principal, TimelineAttributes},
};
use pagefork_simulated_platform::run_simulation;
use pagefork_store_client::{BranchAddress, CommitBuilder};
use pagefork_types::{ErrorCode, codec};
use tokio::time;

use crate::{
    cluster::{TestCluster, create_request},
    tenant::TestTenant,
};

fn create_fork(name: &str, parent: &str) -> Fork {
    let (name, parent) = (Some(name.into()), parent.into());
    Fork { name, parent, position: Position::Head, ttl_seconds: None, if_not_exists: false }
}

#[test]
fn apply_either_an_upgrade_or_a_concurrent_commit() {
    run_simulation(0, async |simulation| {
        let cluster = TestCluster::start(&simulation).await;
        let client = TestTenant::create(&cluster, 1).await.client;
        let mut request = create_request(2, "shop");
        request.engine = Engine::Postgres { major_version: 15 };
        let (tenant_id, principal) =
            (cluster.submit_request(&request).await.unwrap().id, Principal::Admin);
        let append_record = |record| client.append_record(tenant_id, principal, record, None);
        let open_head = async |name: &str| {
            let address = BranchAddress { tenant_id, principal, name: name.into() };
            client.open_snapshot(&address, Position::Head).await.unwrap()
        };
        let (fork, content) = (create_fork("copy", "main"), OrphanContent::EmptyPostgres(18));
        append_record(Record::CreateOrphan { fork, content }).await.unwrap();

        let mut expected_versions = vec![("main".to_owned(), 15), ("copy".to_owned(), 18)];
        for (index, delays) in [[0, 0], [0, 100], [100, 0], [0, 1], [1, 0]].into_iter().enumerate()
        {
            let name = format!("branch{index}");
            append_record(Record::Fork(create_fork(&name, "main"))).await.unwrap();
            let base = open_head(&name).await;
            let head_lsn = base.get_info().lsn;
            let commit = async {
                time::sleep(Duration::from_millis(delays[0])).await;
                let mut builder = CommitBuilder::new(base, principal, Vec::new());
                builder.write_page(0, vec![1; 8192].into()).await?;
                builder.commit(TimelineAttributes { page_count: 1, engine_tag: 0 }, None).await
            };
            let upgrade = async {
                time::sleep(Duration::from_millis(delays[1])).await;
                let (name, source) = (name.clone(), "copy".into());
                append_record(Record::UpgradeBranch { name, source, head_lsn }).await
            };
            let version = match tokio::join!(commit, upgrade) {
                (Ok(_), Err(error)) if error.code == ErrorCode::PreconditionFailed => 15,
                (Err(error), Ok(_)) if error.code == ErrorCode::TimelineReplaced => 18,
                (commit, upgrade) => panic!("commit={:?} upgrade={upgrade:?}", commit.map(drop)),
            };
            let (fork, content) =
                (create_fork(&format!("empty{index}"), &name), OrphanContent::Empty);
            append_record(Record::CreateOrphan { fork, content }).await.unwrap();
            expected_versions.extend([(format!("empty{index}"), version), (name, version)]);
        }
        assert_eq!([expected_versions[5].1, expected_versions[7].1], [15, 18]);

        for node in &cluster.log_nodes {
            node.host.get_disk().lose_power();
            drop(node.start_process());
        }
        for (name, major_version) in expected_versions {
            let engine = open_head(&name).await.get_info().engine;
            assert_eq!(engine, Engine::Postgres { major_version }, "{name}");
        }
    });
}

#[test]
fn encode_orphan_content_like_the_former_flag() {
    let contents = [OrphanContent::ParentPages, OrphanContent::Empty];
    assert_eq!(codec::encode(&contents), codec::encode(&[false, true]));
}
