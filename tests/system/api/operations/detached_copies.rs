//! `branch create --detach`, `--schema-only` and `tenant create --template` on SQLite.

use pagefork_sdk::{CreateTenantRequest, Value};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, wait_until};

use crate::operations::fixture::*;

const MASKING_SCRIPT: &str = r#"pagefork sql acme main "PRAGMA user_version = 7;
    CREATE TABLE people (id INTEGER PRIMARY KEY AUTOINCREMENT, email TEXT UNIQUE, note TEXT);
    WITH RECURSIVE numbers (n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM numbers WHERE n < 20)
    INSERT INTO people SELECT n, 'qqoriginal' || n, replace(hex(zeroblob(500)), '00', 'qqoriginal') FROM numbers;
    CREATE VIRTUAL TABLE own_search USING fts5(email); INSERT INTO own_search SELECT email FROM people;
    CREATE VIRTUAL TABLE stale_search USING fts5(email, content = 'people', content_rowid = 'id');
    INSERT INTO stale_search (stale_search) VALUES ('rebuild');
    CREATE VIEW emails AS SELECT email FROM people -- comment
    ; CREATE TRIGGER keep_emails INSTEAD OF DELETE ON emails BEGIN SELECT 1; END; ANALYZE;
    UPDATE people SET email = 'masked' || id, note = NULL; UPDATE own_search SET email = 'masked'""#;

/// Searches every page of every position that can be read.
async fn has_original_value(fixture: &Fixture, tenant: &str, branch: &str) -> bool {
    const PAGE_COUNT_BOUND: u32 = 64;
    let logical_bytes = fixture.admin.get_branch(tenant, branch).await.unwrap().logical_bytes;
    let description = fixture.admin.get_tenant(tenant).await.unwrap();
    assert!(logical_bytes <= u64::from(PAGE_COUNT_BOUND * description.page_size));
    for lsn in 0..=description.last_lsn {
        for page_number in 0..PAGE_COUNT_BOUND {
            match fixture.admin.read_page(tenant, branch, page_number, Some(lsn)).await {
                Ok(page) if String::from_utf8_lossy(&page).contains("qqoriginal") => return true,
                Err(error) if error.get_status() == Some(410) => break,
                result => drop(result.unwrap()),
            }
        }
    }
    false
}

#[tokio::test]
async fn copy_without_original_values() {
    let fixture = Fixture::start().await;
    fixture.run_script(MASKING_SCRIPT).await.unwrap();
    assert!(has_original_value(&fixture, "acme", "main").await);
    let script = format!(
        "pagefork tenant create copy --template acme; export PAGEFORK_TOKEN={}
        pagefork branch create acme detached --detach; pagefork branch create acme schema --schema-only",
        fixture.fork_token
    );
    fixture.run_script(&script).await.unwrap();

    let query_rows = async |tenant, branch, sql: &str| {
        fixture.admin.execute_sql(tenant, branch, sql).await.unwrap().rows
    };
    let schema_query =
        "SELECT type, name FROM sqlite_schema WHERE name NOT LIKE 'sqlite_stat%' ORDER BY 2";
    let content_query =
        "SELECT (SELECT count(*) FROM emails), (SELECT count(*) FROM stale_search('masked*')),
        user_version FROM pragma_user_version";
    for (tenant, branch, row_count) in
        [("acme", "detached", 20), ("acme", "schema", 0), ("copy", "main", 20)]
    {
        assert!(!has_original_value(&fixture, tenant, branch).await, "branch={branch}");
        assert_eq!(fixture.admin.get_branch(tenant, branch).await.unwrap().parent, None);
        assert_eq!(
            query_rows(tenant, branch, schema_query).await,
            query_rows("acme", "main", schema_query).await
        );
        assert_eq!(
            query_rows(tenant, branch, content_query).await,
            [[row_count, row_count, 7].map(Value::Integer)]
        );
    }
    assert_eq!(fixture.list_branch_names(false).await, ["detached", "main", "schema"]);
}

#[tokio::test]
async fn restore_a_backup_with_two_roots() {
    let fixture = Fixture::start().await;
    let script = "pagefork branch create acme detached --detach; pagefork sql acme main 'DELETE FROM users'
        pagefork backup create backups; pagefork tenant delete acme --purge --yes; pagefork backup restore backups";
    fixture.run_script(script).await.unwrap();
    assert_eq!((fixture.count_users("main").await, fixture.count_users("detached").await), (0, 1));
}

#[tokio::test]
async fn leave_nothing_after_a_failed_copy() {
    let fixture = Fixture::start().await;
    let sql = "CREATE VIRTUAL TABLE search USING fts5(name, content = 'missing')";
    fixture.admin.execute_sql("acme", "main", sql).await.unwrap();
    for script in
        ["pagefork branch create acme copy --detach", "pagefork tenant create copy --template acme"]
    {
        assert_contains(
            &fixture.run_script(script).await.unwrap_err(),
            "cannot rebuild full-text table",
        );
    }
    fixture.assert_no_change().await;
    assert_eq!(fixture.admin.list_all_tenants(false).await.unwrap().len(), 1);
}

#[tokio::test]
async fn create_main_only_from_a_complete_template_copy() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admin;
    // The quota keeps the first copy from finishing.
    let script = "pagefork sql acme main 'CREATE TABLE files AS SELECT randomblob(8 << 20)'
        pagefork tenant create killed --template acme --quota write_bytes_per_second=1024 &
        until pagefork tenant show killed; do kill -0 $!; done; kill -KILL $!
        pagefork tenant create copy --template acme --default-ttl 1h --quota max_branches=1";
    fixture.run_script(script).await.unwrap();
    let is_main_missing = async || {
        let result = admin.execute_sql("killed", "main", "SELECT 1").await;
        result.is_err_and(|error| error.get_status() == Some(404))
    };
    wait_until(is_main_missing, TEST_TIMEOUT).await;

    let branches = admin.list_all_branches("copy", false).await.unwrap();
    let states = branches.iter().map(|it| (&*it.name, it.protected, it.expires_at));
    assert_eq!(Vec::from_iter(states), [("main", true, None)]);
    let tenant = admin.get_tenant("copy").await.unwrap();
    assert_eq!((tenant.default_ttl_seconds, tenant.quota.max_branches), (Some(3600), 1));

    let (initial_branch, default_ttl_seconds) = (Some("trunk".to_owned()), Some(3600));
    let request = CreateTenantRequest::new("custom");
    let request = CreateTenantRequest { initial_branch, default_ttl_seconds, ..request };
    admin.create_tenant(&request).await.unwrap();
    let branch = admin.get_branch("custom", "trunk").await.unwrap();
    assert_eq!((branch.expires_at, branch.parent), (None, None));
}
