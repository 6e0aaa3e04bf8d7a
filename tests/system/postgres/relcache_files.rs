//! A login takes the descriptors of the system catalogs from the node's `initdb`, and their rows from its own database.

use futures_util::future::join_all;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use tokio_postgres::Client;

use crate::{
    fixture::*,
    volume_files::{VolumeFiles, get_node_directory},
};

/// The planner takes `reltuples` from the descriptor. An index scan needs its file number.
const INSPECT_CATALOGS: [&str; 3] = [
    "EXPLAIN SELECT * FROM pg_attribute",
    "EXPLAIN SELECT * FROM pg_shdepend",
    "SELECT string_agg(amname || ' ' || opcname, ' ' ORDER BY amname, opcname) FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod
        WHERE opcintype = 'integer'::regtype AND 1 = ANY (SELECT id FROM items)",
];

async fn inspect_catalogs(session: &Client) -> Vec<String> {
    join_all(INSPECT_CATALOGS.map(|sql| run_query(session, sql))).await
}

fn has_rebuilt_files(fixture: &Fixture) -> bool {
    VolumeFiles::find_newest(fixture).has_file("global/pg_internal.init")
}

pub async fn follow_changes_of_the_catalogs(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let parent_session = fixture.connect(0, "main").await;
    run_query(&parent_session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let create_tables = |prefix: &str, count: u32| {
        format!(
            "DO $$ BEGIN FOR n IN 1..{count} LOOP EXECUTE format('CREATE TABLE {prefix}%s (a int)', n); END LOOP; END $$"
        )
    };
    let (few_tables, many_tables) = (create_tables("few", 50), create_tables("many", 2000));
    let steps = [
        (vec![], false),
        (vec![&few_tables, "ANALYZE pg_attribute"], false),
        (vec!["VACUUM FULL pg_opclass", "REINDEX SYSTEM postgres", "VACUUM FULL pg_class"], false),
        // The new rows of the catalogs follow those of all tables.
        (vec![&many_tables, "VACUUM FULL", "ANALYZE pg_attribute"], true),
    ];
    for (index, (statements, is_rebuild_expected)) in steps.into_iter().enumerate() {
        for sql in statements {
            run_query(&parent_session, sql).await;
        }
        // Autovacuum can change the parent's statistics after the fork.
        for attempt in 0.. {
            let expected = inspect_catalogs(&parent_session).await;
            // The commit also flushes autovacuum's WAL.
            run_query(&parent_session, "SELECT pg_current_xact_id()").await;
            let name = format!("fork-{index}-{attempt}");
            fixture.fork_branch("main", &name, None).await;
            let fork_results = inspect_catalogs(&fixture.connect(0, &name).await).await;
            let parent_results = inspect_catalogs(&fixture.connect(0, "main").await).await;
            if inspect_catalogs(&parent_session).await == expected {
                assert_eq!([&fork_results, &parent_results], [&expected; 2], "step {index}");
                break;
            }
        }
        assert_eq!(has_rebuilt_files(&fixture), is_rebuild_expected, "step {index}");
    }
    Ok(())
}

pub async fn log_in_during_rewrites_of_the_catalogs(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let expected = run_query(&session, INSPECT_CATALOGS[2]).await;
    let rewrite_catalogs = async {
        for _ in 0..20 {
            for table in ["pg_opclass", "pg_am", "pg_class", "pg_operator"] {
                run_query(&session, &format!("VACUUM FULL {table}")).await;
            }
        }
    };
    let log_in = async || loop {
        let session = fixture.connect(0, "main").await;
        assert_eq!(run_query(&session, INSPECT_CATALOGS[2]).await, expected);
    };
    tokio::select! {
        () = rewrite_catalogs => {}
        _ = async { tokio::join!(log_in(), log_in(), log_in()) } => {}
    }
    assert!(!has_rebuilt_files(&fixture));
    Ok(())
}

pub async fn publish_files_without_a_new_tenant(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.cluster.restart_node(fixture.get_node_id(0)).await.unwrap();
    let start_fork = async |name: String| {
        fixture.fork_branch("main", &name, None).await;
        let _session = fixture.connect(0, &name).await;
        has_rebuilt_files(&fixture)
    };
    assert!(start_fork("first".into()).await);
    for index in 0..15 {
        start_fork(format!("fork-{index}")).await;
    }
    let directory = get_node_directory(&fixture, "relcache");
    let has_local_file = async || {
        let mut paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.any(|path| path.extension().is_some_and(|it| it == "local"))
    };
    wait_until(has_local_file, TEST_TIMEOUT).await;
    assert!(!start_fork("last".into()).await);
    Ok(())
}
