//! A sequence value that a committed transaction has taken is never returned again.

use crate::{database_copies::query_database, fixture::*};

/// A transaction that stays open has written the WAL record that covers the values.
pub async fn keep_committed_values_in_forks(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (uncommitted, session) =
        (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    run_query(&uncommitted, "BEGIN").await;
    for (name, other_column) in [("without_id", "0"), ("with_id", "pg_current_xact_id()")] {
        run_query(&session, &format!("CREATE SEQUENCE {name}")).await;
        let sql = format!("SELECT nextval('{name}'), {other_column}");
        assert_eq!(run_query(&uncommitted, &sql).await, "1");
        assert_eq!(run_query(&session, &sql).await, "2");
        let lsn = run_query(&session, "SELECT pagefork_lsn()").await.parse().unwrap();
        fixture.fork_branch("main", name, Some(lsn)).await;
        let value: u64 = run_query(&fixture.connect(0, name).await, &sql).await.parse().unwrap();
        assert!(value > 2, "{name}: value={value}");
    }
    Ok(())
}

/// The flush must not ask for the header of a WAL page that has no record yet.
pub async fn commit_at_wal_boundaries(major_version: u8) -> TestResult {
    const FILL_PAGES: &str = "DO $$ DECLARE boundary_count integer := 0; BEGIN
        PERFORM nextval('ids');
        COMMIT;
        WHILE boundary_count < 3 LOOP
            PERFORM pg_logical_emit_message(false, '', repeat('x', (random() * 64)::integer));
            IF (pg_current_wal_insert_lsn() - '0/0') % 8192 = 24 THEN
                PERFORM nextval('ids');
                COMMIT;
                boundary_count := boundary_count + 1;
            END IF;
        END LOOP; END $$";
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE SEQUENCE ids").await;
    run_query(&session, FILL_PAGES).await;
    assert_eq!(run_query(&session, "SELECT nextval('ids')").await, "5");
    Ok(())
}

/// Each statement copies a sequence whose next values are covered only by the original's WAL record.
/// A new fork persists no checkpoint that would hide this.
pub async fn keep_committed_values_of_copied_sequences(major_version: u8) -> TestResult {
    const INSERT_ROWS: &str = "INSERT INTO items SELECT FROM generate_series(1, 5)";
    let fixture = Fixture::start(major_version).await?;
    run_query(&fixture.connect(0, "main").await, "CREATE DATABASE seed").await;
    let mut failed_statements = Vec::new();
    for (branch, copy_sql, database) in [
        ("template", "CREATE DATABASE clone TEMPLATE seed", "clone"),
        ("start", "ALTER SEQUENCE items_id_seq START WITH 2", "seed"),
        ("identity", "ALTER TABLE items ALTER id SET START WITH 2", "seed"),
        (
            "savepoint",
            "BEGIN; SAVEPOINT copy; ALTER SEQUENCE items_id_seq START WITH 2;
            INSERT INTO items DEFAULT VALUES; COMMIT",
            "seed",
        ),
    ] {
        fixture.fork_branch("main", branch, None).await;
        let sql =
            format!("CREATE TABLE items (id integer GENERATED ALWAYS AS IDENTITY); {INSERT_ROWS}");
        query_database(&fixture, branch, "seed", &sql).await;
        query_database(&fixture, branch, "seed", copy_sql).await;
        let sql = format!("{INSERT_ROWS}; COMMIT; SELECT pagefork_lsn()");
        let lsn = query_database(&fixture, branch, database, &sql).await.parse().unwrap();
        let child = format!("{branch}-child");
        fixture.fork_branch(branch, &child, Some(lsn)).await;
        let sql = "SELECT nextval('items_id_seq') > max(id) FROM items";
        if query_database(&fixture, &child, database, sql).await != "t" {
            failed_statements.push(copy_sql);
        }
    }
    assert!(failed_statements.is_empty(), "{failed_statements:#?}");
    Ok(())
}
