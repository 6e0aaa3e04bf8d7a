//! What one tenant's throttled or abandoned work may cost the others.

use pagefork_sdk::{QuotaUpdate, UpdateTenantRequest};
use pagefork_test_support::NodeRole;

use crate::{fixture::*, recovery::PERSIST_FILES, sessions::find_processes, tracer::Tracer};

async fn set_quota(fixture: &Fixture, quota: QuotaUpdate) {
    let request = UpdateTenantRequest { quota: Some(quota), ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
}

/// The stop of `main` would take over ten minutes.
pub async fn evict_another_instance_during_a_throttled_stop(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-max-instances=2"]).await?;
    let sql = "CREATE UNLOGGED TABLE staging AS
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
    Ok(())
}

/// No read can end while the storage node is paused. The backend is killed at its 2,500th request.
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
    let [_, backend] = find_processes(&fixture, &session).await;
    let arguments = ["--trace=fadvise64", "--inject=fadvise64:signal=KILL:when=2500"];
    let mut tracer = Tracer::attach(backend, arguments).await?;
    fixture.cluster.pause_node(fixture.cluster.list_node_ids(NodeRole::Storage)[0]).unwrap();
    tokio::select! {
        _ = prefetch_pages(2999) => Ok(()),
        () = tracer.wait_for_line("killed by SIGKILL") => panic!("the prefetches are unbounded"),
    }
}
