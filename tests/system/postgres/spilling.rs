//! Pages beyond a query node's memory budget, while its disk has little space.

use std::fs;

use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use crate::{fixture::*, volume_files::get_node_directory};

/// A missing spill directory stands in for a full disk.
pub async fn keep_running_when_pages_cannot_spill(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    let session = fixture.connect(0, "main").await;
    fs::remove_dir(get_node_directory(&fixture, "spill")).unwrap();
    let write_pages = async |persistence: &str, page_count: u32| {
        let sql = format!(
            "CREATE {persistence} TABLE pages (content text) WITH (fillfactor = 10);
            INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, {page_count}); CHECKPOINT"
        );
        try_query(&session, &sql).await
    };
    assert_contains(&describe_error(write_pages("TEMPORARY", 50_000).await), "53100");
    write_pages("", 4000).await.unwrap();
    assert_eq!(run_query(&session, "SELECT count(*) FROM pages").await, "4000");
    fixture.fork_branch("main", "fork", None).await;
    let fork_session = fixture.connect(1, "fork").await;
    assert_eq!(run_query(&fork_session, "SELECT count(*) FROM pages").await, "4000");
    Ok(())
}

pub async fn leave_the_disk_reserve_free(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TEMPORARY TABLE pages (content text) WITH (fillfactor = 10)").await;
    let directory = get_node_directory(&fixture, "spill");
    mount("tmpfs", &directory, "tmpfs", MountFlags::empty(), c"size=32m")
        .map_err(|cause| MissingRequirement(format!("cannot mount a tmpfs: {cause}")))?;
    let sql = "INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, 50000)";
    let result = try_query(&session, sql).await;
    let volume = rustix::fs::statvfs(&directory).unwrap();
    unmount(&directory, UnmountFlags::DETACH).unwrap();
    assert_contains(&describe_error(result), "53100");
    assert!(volume.f_bavail >= volume.f_blocks / 16, "f_bavail={}", volume.f_bavail);
    Ok(())
}

/// Each instance can take half of the remaining space.
pub async fn expect_failure_one_tenant_takes_all_temporary_space(major_version: u8) -> TestResult {
    const CREATE_PAGES: &str = "CREATE TEMPORARY TABLE pages (content text) WITH (fillfactor = 10)";
    let insert_pages = |count| {
        format!("INSERT INTO pages SELECT repeat('x', 1000) FROM generate_series(1, {count})")
    };
    let fixture = Fixture::start_with_arguments(major_version, &["--memory-budget=256MiB"]).await?;
    let request = create_tenant_request("other", major_version);
    let other = fixture.admin.create_tenant(&request).await.unwrap();
    let other_session = connect_url(&other.tenant.url, &other.token).await.unwrap();
    let directory = get_node_directory(&fixture, "spill");
    mount("tmpfs", &directory, "tmpfs", MountFlags::empty(), c"size=96m")
        .map_err(|cause| MissingRequirement(format!("cannot mount a tmpfs: {cause}")))?;
    let use_table = format!("{CREATE_PAGES}; {}; DROP TABLE pages", insert_pages(4000));
    let first_result = try_query(&other_session, &use_table).await;
    let mut sessions = Vec::new();
    for name in (0..7).map(|index| format!("fork{index}")) {
        fixture.fork_branch("main", &name, None).await;
        let session = sessions.push_mut(fixture.connect(0, &name).await);
        run_query(session, CREATE_PAGES).await;
        try_query(session, &insert_pages(50_000)).await.unwrap_err();
    }
    let second_result = try_query(&other_session, &use_table).await;
    unmount(&directory, UnmountFlags::DETACH).unwrap();
    first_result.unwrap();
    assert_contains(&describe_error(second_result), "53100");
    Ok(())
}
