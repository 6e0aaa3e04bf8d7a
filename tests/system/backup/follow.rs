//! `backup follow`, and restores from its points.

use std::{cell::Cell, fs, process::Stdio, time::Duration};

use jiff::Timestamp;
use pagefork_protocol::backup::{DescribePin, SummarizeTenants};
use pagefork_sdk::{AdminRole, CreateAdminTokenRequest, Method};
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, capture_output, retry_until_success,
    wait_until,
};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::process::Child;

use crate::{
    fixture::*,
    forced_recovery::{lose_changes, start_partitioned_cluster, start_recovering_cluster},
    proxy::ProxiedRequest,
};

impl Location {
    pub fn start_follower(&self, cluster: &TestCluster, options: &str) -> Child {
        self.create_command(cluster, &format!("follow {options}"))
            .stdout(Stdio::null())
            .spawn()
            .unwrap()
    }

    /// Returns the ID of a verified point that began after this call.
    pub async fn wait_for_point(&self, cluster: &TestCluster) -> String {
        let call_time = Timestamp::now();
        let verify_newest = async || {
            let output = capture_output(&mut self.create_command(cluster, "verify")).await?;
            let report: Value = serde_json::from_str(&output).unwrap();
            let time: Timestamp = report["complete_until"].as_str().unwrap().parse().unwrap();
            Some(get_id(&report)).filter(|id| time >= call_time && id.contains('.')).ok_or(output)
        };
        retry_until_success(verify_newest, TEST_TIMEOUT).await
    }

    /// Restores `tenant` under a new name, and returns the rows of its `main`.
    pub async fn restore_rows(
        &self,
        cluster: &TestCluster,
        tenant: &str,
        selector: &str,
    ) -> Vec<u32> {
        let name = format!("copy-{}", rand::random::<u32>());
        self.run_command(cluster, &format!("restore {selector} --tenant {tenant} --as {name}"))
            .await;
        read_rows(&cluster.client, &name, "main").await
    }

    async fn follow_through_proxy(
        &self,
        cluster: &TestCluster,
        options: &str,
        intercept: impl AsyncFn(&ProxiedRequest),
        test: impl Future<Output = ()>,
    ) {
        let arguments = format!("follow {options}");
        tokio::select! {
            result = self.run_through_proxy(cluster, &arguments, intercept) => panic!("{result:?}"),
            () = test => {}
        }
    }
}

pub async fn stop_follower(mut follower: Child) {
    kill_process(Pid::from_raw(follower.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    assert!(follower.wait().await.unwrap().success());
}

pub async fn start_with_tenants(names: &[&str]) -> (TestCluster, Location) {
    let cluster = start_cluster("1MiB").await;
    for name in names {
        load_tenant(&cluster.client, name, 20).await;
    }
    (cluster, Location::create_directory())
}

/// Returns the new rows.
pub async fn change_rows(cluster: &TestCluster, tenant: &str) -> Vec<u32> {
    update_rows(&cluster.client, tenant, "main", "id <= 2").await;
    read_rows(&cluster.client, tenant, "main").await
}

pub async fn purge_tenant(cluster: &TestCluster, tenant: &str) {
    let path = format!("/v1/tenants/{tenant}?purge=true");
    cluster.client.send_raw(Method::DELETE, &path, &[], "").await.unwrap().check_status().unwrap();
}

pub async fn restore_to_a_time_and_refuse_a_gap() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    location.run_command(&cluster, "create").await;
    let select_now = || format!("--timestamp {}", Timestamp::now());
    let before_archive = format!("restore {}", select_now());
    assert_contains(&location.capture_error(&cluster, &before_archive).await, "has no archive");
    let follower = location.start_follower(&cluster, "");
    let mut states = Vec::new();
    for _ in 0..2 {
        let rows = change_rows(&cluster, "acme").await;
        states.push((location.wait_for_point(&cluster).await, select_now(), rows));
    }
    stop_follower(follower).await;
    assert!(location.list_files("follow-").is_empty());
    tokio::time::sleep(Duration::from_secs(10)).await;
    let in_gap = format!("restore {}", select_now());
    let rows = change_rows(&cluster, "acme").await;
    let _follower = location.start_follower(&cluster, "");
    states.push((location.wait_for_point(&cluster).await, select_now(), rows));

    for arguments in [before_archive, in_gap, "restore --timestamp 2999-01-01T00:00:00Z".into()] {
        assert_contains(
            &location.capture_error(&cluster, &arguments).await,
            "does not cover timestamp=",
        );
    }
    for (point_id, time_option, expected_rows) in states {
        assert_eq!(location.restore_rows(&cluster, "acme", &point_id).await, expected_rows);
        assert_eq!(location.restore_rows(&cluster, "acme", &time_option).await, expected_rows);
    }
}

pub async fn list_only_changed_tenants() {
    let (cluster, location) = start_with_tenants(&["active", "idle"]).await;
    let [listing_count, pin_count] = [Cell::new(0), Cell::new(0)];
    let count_request = async |request: &ProxiedRequest| {
        listing_count
            .update(|count| count + request.decode_body::<SummarizeTenants>().iter().count());
        pin_count.update(|count| count + request.decode_body::<DescribePin>().iter().count());
    };
    let test = async {
        location.wait_for_point(&cluster).await;
        let expected_counts = [listing_count.get(), pin_count.get() + 1];
        change_rows(&cluster, "active").await;
        location.wait_for_point(&cluster).await;
        assert_eq!([listing_count.get(), pin_count.get()], expected_counts);
    };
    location.follow_through_proxy(&cluster, "", count_request, test).await;
}

pub async fn archive_other_tenants_during_a_slow_copy() {
    let (cluster, location) = start_with_tenants(&["fast", "slow"]).await;
    let (slow_id, is_blocked) =
        (cluster.client.get_tenant("slow").await.unwrap().id, Cell::new(false));
    let block_copy = async |request: &ProxiedRequest| {
        if request.decode_body::<DescribePin>().is_some_and(|it| it.tenant_id.0 == slow_id) {
            wait_until(async || !is_blocked.get(), TEST_TIMEOUT).await;
        }
    };
    let test = async {
        location.wait_for_point(&cluster).await;
        is_blocked.set(true);
        let expected_rows =
            [change_rows(&cluster, "slow").await, change_rows(&cluster, "fast").await];
        for _ in 0..3 {
            location.wait_for_point(&cluster).await;
        }
        let time_option = format!("--timestamp {}", Timestamp::now());
        let error = location.capture_error(&cluster, &format!("restore {time_option}")).await;
        assert_contains(&error, "may lack the commits of 1 tenants: \"slow\" after");
        assert_eq!(location.restore_rows(&cluster, "fast", &time_option).await, expected_rows[1]);

        // The copy began under a backup that is deleted now.
        is_blocked.set(false);
        location.wait_for_point(&cluster).await;
        assert_ne!(
            location.run_command(&cluster, "delete --keep 1 --yes").await["deleted_ids"],
            json!([])
        );
        assert_eq!(location.restore_rows(&cluster, "slow", "").await, expected_rows[0]);
    };
    location.follow_through_proxy(&cluster, "--backup-interval 7s", block_copy, test).await;
}

pub async fn omit_a_new_tenant_only_for_ten_seconds() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    let old_id = cluster.client.get_tenant("acme").await.unwrap().id;
    let block_copy = async |request: &ProxiedRequest| {
        if request.decode_body::<DescribePin>().is_some_and(|it| it.tenant_id.0 != old_id) {
            std::future::pending().await
        }
    };
    let test = async {
        location.wait_for_point(&cluster).await;
        load_tenant(&cluster.client, "new", 2).await;
        let verify_newest =
            async || capture_output(&mut location.create_command(&cluster, "verify")).await;
        wait_until(async || verify_newest().await.is_err(), TEST_TIMEOUT).await;
        assert_contains(&verify_newest().await.unwrap_err(), "failed for the tenants [\"new\"]");
        let backup_id = get_id(&location.run_command(&cluster, "list").await[0]);
        for point_number in 1.. {
            let mut command =
                location.create_command(&cluster, &format!("verify {backup_id}.{point_number}"));
            let output = command.output().await.unwrap();
            assert!(output.status.success(), "{output:?}");
            if String::from_utf8_lossy(&output.stderr).contains("had just been created") {
                break;
            }
        }
    };
    location.follow_through_proxy(&cluster, "", block_copy, test).await;
}

pub async fn archive_the_available_partitions() {
    let (cluster, replica_ids) = start_partitioned_cluster("unavailable").await;
    let (location, partition_count) = (Location::create_directory(), Cell::new(None));
    let record_listing = async |request: &ProxiedRequest| {
        if let Some(SummarizeTenants::After { partition_ids, .. }) = request.decode_body() {
            partition_count.set(partition_ids.as_ref().map(Vec::len));
        }
    };
    let test = async {
        location.wait_for_point(&cluster).await;
        let unavailable_rows = change_rows(&cluster, "unavailable").await;
        cluster.kill_nodes(&replica_ids).await;
        // The other partition's new term makes the follower list all tenants.
        let node_id =
            cluster.list_node_ids(NodeRole::Log).into_iter().find(|id| *id != replica_ids[0]);
        cluster.restart_node(node_id.unwrap()).await.unwrap();
        wait_until(async || partition_count.get() == Some(1), TEST_TIMEOUT).await;
        let available_rows = change_rows(&cluster, "older").await;
        let point_id = location.wait_for_point(&cluster).await;
        let output = location.create_command(&cluster, "verify").output().await.unwrap();
        assert_contains(&String::from_utf8_lossy(&output.stderr), "of 1 tenants: \"unavailable\"");

        cluster.start_node(replica_ids[0]).await.unwrap();
        cluster.wait_until_serving().await.unwrap();
        location.wait_for_point(&cluster).await;
        assert_eq!(location.restore_rows(&cluster, "older", &point_id).await, available_rows);
        assert_eq!(location.restore_rows(&cluster, "unavailable", "").await, unavailable_rows);
    };
    location.follow_through_proxy(&cluster, "", record_listing, test).await;
}

pub async fn catch_up_after_an_outage_of_the_location() {
    let (cluster, mut location) = start_with_tenants(&["acme"]).await;
    let [path, moved_path] = ["online", "offline"].map(|name| location.directory.path().join(name));
    location.url = path.to_str().unwrap().to_owned();
    let _follower = location.start_follower(&cluster, "");
    location.wait_for_point(&cluster).await;
    fs::rename(&path, &moved_path).unwrap();
    fs::write(&path, "not a directory").unwrap();
    let expected_rows = change_rows(&cluster, "acme").await;
    tokio::time::sleep(Duration::from_secs(8)).await;
    fs::remove_file(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    location.wait_for_point(&cluster).await;
    assert!(location.sum_object_bytes().await < 30 * ROW_BYTES, "the tenant was copied twice");
    assert_eq!(location.restore_rows(&cluster, "acme", "").await, expected_rows);
}

pub async fn delete_backups_beside_a_follower() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    let follower = location.start_follower(&cluster, "");
    let point_id = location.wait_for_point(&cluster).await;
    let arguments = format!("delete {} --yes", point_id.split_once('.').unwrap().0);
    assert_contains(&location.capture_error(&cluster, &arguments).await, "is extending backup");
    location.run_command(&cluster, "create").await;
    assert_eq!(
        location.run_command(&cluster, "delete --keep 1 --yes").await["deleted_ids"],
        json!([])
    );
    // This point is newer than the backup with the higher number.
    location.wait_for_point(&cluster).await;
    stop_follower(follower).await;

    let follower = location.start_follower(&cluster, "--backup-interval 0");
    let write_points = async {
        for _ in 0..5 {
            update_rows(&cluster.client, "acme", "main", "true").await;
            location.wait_for_point(&cluster).await;
        }
    };
    let is_finished = Cell::new(false);
    let delete_repeatedly = async {
        location.wait_for_point(&cluster).await;
        while !is_finished.get() {
            location.run_command(&cluster, "delete --keep 2 --yes").await;
        }
    };
    tokio::join!(delete_repeatedly, async {
        write_points.await;
        is_finished.set(true)
    });
    stop_follower(follower).await;
    location.run_command(&cluster, "create").await;
    assert_eq!(
        location.run_command(&cluster, "delete --keep-within 1h --yes").await["deleted_ids"],
        json!([])
    );
    location.run_command(&cluster, "delete --keep-within 0 --yes").await;
    assert!(location.sum_object_bytes().await < 30 * ROW_BYTES, "the points' objects remain");
    assert_eq!(fs::read_dir(location.directory.path().join("archive")).unwrap().count(), 0);
    assert_eq!(
        location.restore_rows(&cluster, "acme", "").await,
        read_rows(&cluster.client, "acme", "main").await
    );
}

pub async fn keep_the_points_that_a_recovery_abandoned() {
    let (cluster, location) = (start_recovering_cluster().await, Location::create_directory());
    let _follower = location.start_follower(&cluster, "");
    location.wait_for_point(&cluster).await;
    let archive_change =
        async || (change_rows(&cluster, "older").await, location.wait_for_point(&cluster).await);
    let (lost_rows, point_id) = lose_changes(&cluster, &[NodeRole::Log], archive_change).await;
    let expected_rows = change_rows(&cluster, "older").await;
    location.wait_for_point(&cluster).await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(location.restore_rows(&cluster, "older", &point_id).await, lost_rows);
    assert_eq!(location.restore_rows(&cluster, "older", "").await, expected_rows);
}

pub async fn keep_a_tenant_that_only_points_have() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    let follower = location.start_follower(&cluster, "");
    location.wait_for_point(&cluster).await;
    load_tenant(&cluster.client, "purged", 3).await;
    let expected_rows = read_rows(&cluster.client, "purged", "main").await;
    location.wait_for_point(&cluster).await;
    purge_tenant(&cluster, "purged").await;
    location.wait_for_point(&cluster).await;
    assert_eq!(location.run_command(&cluster, "verify").await["tenant_count"], 1);
    stop_follower(follower).await;
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_eq!(location.restore_rows(&cluster, "purged", "").await, expected_rows);

    location.backdate_roots(25);
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    assert_contains(
        &location.capture_error(&cluster, "verify --tenant purged").await,
        "no backup contains",
    );
}

pub async fn refuse_a_missing_or_damaged_point() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    let follower = location.start_follower(&cluster, "");
    location.wait_for_point(&cluster).await;
    location.wait_for_point(&cluster).await;
    stop_follower(follower).await;
    let path = location.list_files("1-2-").remove(0);
    fs::write(&path, "damaged").unwrap();
    assert_contains(&location.capture_error(&cluster, "restore").await, "cannot read point");
    fs::remove_file(path).unwrap();
    assert_contains(&location.capture_error(&cluster, "restore").await, ".1 is missing");
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "verify").await;
}

pub async fn report_progress_with_a_backup_token() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    let request = CreateAdminTokenRequest { name: "follower".into(), role: AdminRole::Backup };
    let token = cluster.client.create_admin_token(&request).await.unwrap();
    let mut command = location.create_command(&cluster, "follow");
    let fetch_text = async |path| {
        let response = cluster.client.send_raw(Method::GET, path, &[], "").await.unwrap();
        String::from_utf8(response.check_status().unwrap().body.into()).unwrap()
    };
    let revoke_after_progress = async {
        location.wait_for_point(&cluster).await;
        let min_seconds = Timestamp::now().as_second() + 2;
        let has_progress = async || {
            let text = fetch_text("/v1/cluster/metrics").await;
            let value = text
                .lines()
                .find_map(|line| line.strip_prefix("pagefork_last_backup_timestamp_seconds "));
            value.is_some_and(|seconds| seconds.parse::<i64>().unwrap() >= min_seconds)
        };
        wait_until(has_progress, TEST_TIMEOUT).await;
        assert_eq!(fetch_text("/v1/audit").await.matches("extend the archive").count(), 1);
        cluster.client.revoke_admin_token(token.id).await.unwrap();
    };
    let (result, ()) = tokio::join!(
        command.env("PAGEFORK_TOKEN", token.token.as_ref().unwrap()).output(),
        revoke_after_progress
    );
    let output = result.unwrap();
    assert!(!output.status.success());
    assert_contains(&String::from_utf8_lossy(&output.stderr), "retired");
}

pub async fn replace_a_copy_that_lacks_a_pack() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    location.run_command(&cluster, "create").await;
    let (follower, older_packs) =
        (location.start_follower(&cluster, ""), location.list_files("pack-"));
    location.wait_for_point(&cluster).await;
    let expected_rows = change_rows(&cluster, "acme").await;
    location.wait_for_point(&cluster).await;
    stop_follower(follower).await;
    for path in location.list_files("pack-").iter().filter(|path| !older_packs.contains(path)) {
        fs::remove_file(path).unwrap();
    }
    assert_contains(&location.capture_error(&cluster, "delete --keep 1 --yes").await, "is missing");

    let _follower = location.start_follower(&cluster, "");
    location.wait_for_point(&cluster).await;
    assert_eq!(location.restore_rows(&cluster, "acme", "").await, expected_rows);
}

/// The last point has other tenants than its root.
pub async fn follow_a_replacement_cluster() {
    let (source, location) = start_with_tenants(&["acme", "purged"]).await;
    let mut follower = location.start_follower(&source, "");
    location.wait_for_point(&source).await;
    purge_tenant(&source, "purged").await;
    load_tenant(&source.client, "new", 2).await;
    location.wait_for_point(&source).await;
    follower.kill().await.unwrap();

    let target = start_replacement_cluster(&source).await;
    location.run_command(&target, "restore --tenant acme").await;
    assert_contains(&location.capture_error(&target, "create").await, "without tenant \"new\"");
    assert_eq!(location.run_command(&target, "restore").await["restored_tenant_count"], 1);
    let _follower = location.start_follower(&target, "");
    let expected_rows = change_rows(&target, "new").await;
    location.wait_for_point(&target).await;
    assert_eq!(location.restore_rows(&target, "new", "").await, expected_rows);
}
