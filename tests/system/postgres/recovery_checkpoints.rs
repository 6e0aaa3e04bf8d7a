//! A clone omits the checkpoint after a short recovery.

use crate::fixture::*;

/// Each level replays the WAL of its ancestors, across the ends of their recoveries.
pub async fn recover_again_without_a_checkpoint(major_version: u8) -> TestResult {
    const READ_REDO_POSITION: &str = "SELECT redo_lsn FROM pg_control_checkpoint()";
    const READ_TABLES: &str =
        "SELECT concat_ws(' ', count(*), (SELECT count(*) FROM cache)) FROM orders";
    let fixture = Fixture::start(major_version).await?;
    let mut session = fixture.connect(0, "main").await;
    let sql =
        "CREATE TABLE orders (id serial PRIMARY KEY); CREATE UNLOGGED TABLE cache (id integer);
        CREATE TABLE filler AS SELECT generate_series(1, 20000)";
    run_query(&session, sql).await;
    // This fork waits for a checkpoint of its parent.
    fixture.fork_branch("main", "level-0", None).await;
    session = fixture.connect(0, "level-0").await;

    let (mut branch, mut omitted_count) = ("level-0".to_owned(), 0);
    for round in 1..=20 {
        let redo_position = run_query(&session, READ_REDO_POSITION).await;
        let uncommitted = fixture.connect(0, &branch).await;
        run_query(
            &uncommitted,
            "BEGIN; INSERT INTO orders DEFAULT VALUES; SELECT id FROM orders FOR SHARE",
        )
        .await;
        let sql = "INSERT INTO orders DEFAULT VALUES; INSERT INTO cache VALUES (1);
            SELECT id FROM orders FOR SHARE; COMMIT; SELECT pagefork_lsn()";
        let lsn = run_query(&session, sql).await.parse().unwrap();
        if round % 7 == 0 {
            fixture.cluster.kill_node(fixture.get_node_id(0)).await;
            fixture.cluster.start_node(fixture.get_node_id(0)).await.unwrap();
            fixture.cluster.wait_until_serving().await.unwrap();
        } else {
            let parent = std::mem::replace(&mut branch, format!("level-{round}"));
            fixture.fork_branch(&parent, &branch, Some(lsn)).await;
        }
        session = fixture.connect(0, &branch).await;
        assert_eq!(run_query(&session, READ_TABLES).await, format!("{round} 0"));
        omitted_count +=
            usize::from(run_query(&session, READ_REDO_POSITION).await == redo_position);
    }
    // A checkpointer that is still starting takes the request before it is withdrawn.
    assert!(omitted_count > 0, "every recovery ended with a checkpoint");

    let redo_position = run_query(&session, READ_REDO_POSITION).await;
    run_query(&session, "CHECKPOINT").await;
    assert_ne!(run_query(&session, READ_REDO_POSITION).await, redo_position);
    let arguments = ["--heapallindexed", &fixture.format_url(0, &branch)];
    run_command(fixture.create_command("pg_amcheck").args(arguments)).await;
    Ok(())
}

/// The node finds no init fork in the persisted files, because only the replay creates it.
pub async fn empty_an_unlogged_table_that_recovery_creates(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "parent", None).await;
    let sql = "CREATE UNLOGGED TABLE cache (id integer PRIMARY KEY); INSERT INTO cache VALUES (1);
        COMMIT; SELECT pagefork_lsn()";
    let lsn = run_query(&fixture.connect(0, "parent").await, sql).await.parse().unwrap();
    fixture.fork_branch("parent", "child", Some(lsn)).await;
    let sql = "INSERT INTO cache VALUES (1); SELECT count(*) FROM cache";
    assert_eq!(run_query(&fixture.connect(0, "child").await, sql).await, "1");
    Ok(())
}
