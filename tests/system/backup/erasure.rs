//! `backup erase`.

use std::{cell::RefCell, fs};

use pagefork_protocol::backup::BeginRestore;
use pagefork_test_support::{
    TEST_TIMEOUT, TestCluster, assert_contains, capture_output, retry_until_success,
};
use serde_json::json;

use crate::{
    fixture::*,
    follow::{change_rows, purge_tenant, start_with_tenants},
    proxy::ProxiedRequest,
};

/// Returns the tenant's ID.
async fn create_tenant_with_text(cluster: &TestCluster, text: &str) -> u64 {
    load_tenant(&cluster.client, "erased", 2).await;
    let sql = format!("CREATE TABLE secrets AS SELECT '{text}' AS text");
    cluster.client.execute_sql("erased", "main", &sql).await.unwrap();
    cluster.client.get_tenant("erased").await.unwrap().id
}

pub async fn erase_a_tenant_from_every_backup() {
    let (cluster, location) = start_with_tenants(&["kept"]).await;
    let (texts, mut tenant_ids, mut backup_ids) =
        (["quick brown fox", "jumps over 1234567"], Vec::new(), Vec::new());
    for text in texts {
        tenant_ids.push(create_tenant_with_text(&cluster, text).await);
        for arguments in ["create", "create --tenant erased"] {
            backup_ids.push(get_id(&location.run_command(&cluster, arguments).await));
        }
        purge_tenant(&cluster, "erased").await;
    }
    assert_contains(
        &location.capture_error(&cluster, "erase --tenant typo --yes").await,
        "no backup contains",
    );
    assert_contains(&location.capture_error(&cluster, "erase --tenant erased").await, "--yes");
    let packs = Vec::from_iter(
        location.list_files("pack-").into_iter().map(|path| (fs::read(&path).unwrap(), path)),
    );
    location
        .run_command(&cluster, &format!("erase --tenant erased --id {} --yes", tenant_ids[0]))
        .await;
    assert_eq!(texts.map(|text| location.contains_text(text)), [false, true]);
    location.run_command(&cluster, "verify --tenant erased").await;

    // An interrupted command leaves some objects.
    packs.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert_eq!(
        location.run_command(&cluster, "erase --tenant erased --yes").await["tenant_ids"],
        json!(tenant_ids)
    );
    assert_eq!(texts.map(|text| location.contains_text(text)), [false; 2]);
    for (id, expected_count) in backup_ids.iter().zip([1, 0, 1, 0]) {
        assert_eq!(
            location.run_command(&cluster, &format!("verify {id}")).await["tenant_count"],
            expected_count
        );
    }
    assert_eq!(location.run_command(&cluster, "create").await["changed_tenant_count"], 0);
    location.run_command(&cluster, &format!("delete {} --yes", backup_ids[0])).await;
    location.run_command(&cluster, &format!("verify {}", backup_ids[2])).await;
    location.run_command(&cluster, &format!("delete {} --yes", backup_ids[1..].join(" "))).await;
    assert_eq!(fs::read_dir(location.directory.path().join("erasures")).unwrap().count(), 0);
}

pub async fn erase_tenants_beside_a_follower() {
    let (cluster, location) = start_with_tenants(&["kept", "live"]).await;
    let _follower = location.start_follower(&cluster, "");
    location.wait_for_point(&cluster).await;
    create_tenant_with_text(&cluster, "quick brown fox").await;
    let point_id = location.wait_for_point(&cluster).await;
    assert!(location.contains_text("quick brown fox"));
    purge_tenant(&cluster, "erased").await;
    for tenant in ["live", "erased"] {
        // It fails while the follower begins its next backup.
        let arguments = format!("erase --tenant {tenant} --yes");
        let erase_tenant =
            async || capture_output(&mut location.create_command(&cluster, &arguments)).await;
        retry_until_success(erase_tenant, TEST_TIMEOUT).await;
    }
    assert_eq!(
        location.run_command(&cluster, &format!("verify {point_id}")).await["tenant_count"],
        1
    );

    // A tenant that still exists is copied again.
    let expected_rows = change_rows(&cluster, "live").await;
    location.wait_for_point(&cluster).await;
    assert_eq!(location.restore_rows(&cluster, "live", "").await, expected_rows);
    assert!(!location.contains_text("quick brown fox"));
}

pub async fn refuse_to_erase_during_a_restore() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    location.run_command(&cluster, "create").await;
    let errors = RefCell::new(Vec::new());
    let try_erasure = async |request: &ProxiedRequest| {
        if request.decode_body::<BeginRestore>().is_some() {
            let error = location.capture_error(&cluster, "erase --tenant acme --yes").await;
            errors.borrow_mut().push(error);
        }
    };
    let arguments = "restore --tenant acme --as copy";
    location.run_through_proxy(&cluster, arguments, try_erasure).await.unwrap();
    assert_contains(&errors.take()[0], "`backup restore` is running");
    location.run_command(&cluster, "erase --tenant acme --yes").await;
}
