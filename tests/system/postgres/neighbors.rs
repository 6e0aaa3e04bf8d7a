//! What one tenant's throttled or abandoned work may cost the others.

use std::{path::PathBuf, thread, time::Duration};

use futures_util::future::join_all;
use pagefork_sdk::{QuotaUpdate, UpdateTenantRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use tempfile::NamedTempFile;
use tokio::{process::Command, time};

use crate::{
    fixture::*, recovery::PERSIST_FILES, sessions::wait_for_row_count,
    volume_files::get_node_directory,
};

async fn set_quota(fixture: &Fixture, quota: QuotaUpdate) {
    let request = UpdateTenantRequest { quota: Some(quota), ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
}

/// The stop of `main` would take over ten minutes.
pub async fn evict_another_instance_during_a_throttled_stop(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-max-instances=2"]).await?;
    let sql = "CREATE TABLE staging AS
        SELECT gen_random_uuid() a, gen_random_uuid() b FROM generate_series(1, 500000)";
    let session = fixture.connect(0, "main").await;
    run_query(&session, sql).await;
    set_quota(
        &fixture,
        QuotaUpdate { write_bytes_per_second: Some(16 << 10), ..Default::default() },
    )
    .await;
    drop(session);
    for name in ["first", "second", "third"] {
        fixture.admin.create_tenant(&create_tenant_request(name, major_version)).await.unwrap();
    }
    // A login waits for the end of the stop.
    let login = tokio::time::timeout(Duration::from_secs(3), fixture.connect(0, "main")).await;
    assert!(login.is_err(), "the stop of main has ended, or has not begun");
    Ok(())
}

/// No read can end while the storage node is paused.
pub async fn bound_the_pending_prefetches_of_a_branch(major_version: u8) -> TestResult {
    const CREATE_TABLE: &str = "CREATE EXTENSION pg_prewarm;
        CREATE TABLE items (padding char(500)) WITH (fillfactor = 10);
        INSERT INTO items SELECT '' FROM generate_series(1, 3000)";
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "parent", None).await;
    let owner = fixture.connect(1, "parent").await;
    for sql in [CREATE_TABLE, "CHECKPOINT", PERSIST_FILES] {
        run_query(&owner, sql).await;
    }
    fixture.fork_branch("parent", "fork", None).await;
    let session = fixture.connect(0, "fork").await;
    let prefetch_pages = async |last_page: u32| {
        let sql = format!(
            "SELECT pg_prewarm('items', 'prefetch', 'main', page, page), pg_sleep(0.001)
            FROM generate_series(0, {last_page}) page"
        );
        run_query(&session, &sql).await
    };
    prefetch_pages(0).await;
    let count_pages = async || {
        let (text, prefix) =
            (fixture.admin.get_metrics().await.unwrap(), "pagefork_storage_read_pages_total ");
        text.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse::<u64>().unwrap()
    };
    let (previous_count, storage_node_id) =
        (count_pages().await, fixture.cluster.list_node_ids(NodeRole::Storage)[0]);
    fixture.cluster.pause_node(storage_node_id).unwrap();
    prefetch_pages(2999).await;
    fixture.cluster.resume_node(storage_node_id).unwrap();
    // This read follows the prefetches.
    run_query(&session, "SELECT pg_prewarm('items', 'read', 'main', 2999, 2999)").await;
    wait_until(async || count_pages().await > previous_count + 100, TEST_TIMEOUT).await;
    let page_count = count_pages().await - previous_count;
    assert!(page_count < 1000, "page_count={page_count}");
    Ok(())
}

/// A frozen file system, which is thawed and unmounted on drop.
struct StalledDisk(PathBuf);

impl StalledDisk {
    async fn mount_disk(directory: PathBuf) -> TestResult<Self> {
        let image = NamedTempFile::new().unwrap();
        let script =
            r#"mkfs.ext4 -qF "$0" 512M && mount -o loop "$0" "$1" && fsfreeze --freeze "$1""#;
        let mut command = Command::new("sh");
        command.args(["-c", script]).args([image.path(), &directory]);
        try_command(&mut command).await.map_err(MissingRequirement)?;
        Ok(Self(directory))
    }
}

impl Drop for StalledDisk {
    fn drop(&mut self) {
        let script = r#"fsfreeze --unfreeze "$0"; umount --lazy "$0""#;
        std::process::Command::new("sh").args(["-c", script]).arg(&self.0).status().unwrap();
    }
}

/// The commit can run on the CPU of a sort, and so needs the same thread of the node.
pub async fn commit_while_other_branches_spill_to_a_stalled_disk(major_version: u8) -> TestResult {
    const SORT: &str = "SELECT count(*) FROM
        (SELECT repeat('x', 500) || id FROM generate_series(1, 100000) id ORDER BY 1) sorted";
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    fixture.fork_branch("main", "sorter", None).await;
    let sort_count = (thread::available_parallelism().unwrap().get() / 8).max(2);
    let sorters = join_all((0..sort_count).map(|_| fixture.connect(0, "sorter"))).await;
    let (observer, writer) = (fixture.connect(0, "sorter").await, fixture.connect(0, "main").await);
    let disk = StalledDisk::mount_disk(get_node_directory(&fixture, "spill")).await?;
    let commit_beside_sorts = async {
        let source = "pg_stat_activity WHERE wait_event ILIKE 'BufFileWrite'";
        // The sorts also have this event before they exceed the memory budget.
        for _ in 0..30 {
            wait_for_row_count(&observer, source, sort_count).await;
            time::sleep(Duration::from_millis(100)).await;
        }
        run_query(&writer, "CREATE TABLE items AS SELECT 1 AS id").await;
        drop(disk);
    };
    let sorts = join_all(sorters.iter().map(|sorter| run_query(sorter, SORT)));
    assert_eq!(tokio::join!(sorts, commit_beside_sorts).0, vec!["100000"; sort_count]);
    Ok(())
}
