//! Forks every position of a random load, beside which checkpoints and persists happen at random instants.

use std::{env, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use pagefork_instance_memory::Operation;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::{task, time};
use tokio_postgres::{Client, error::SqlState};

use crate::{
    database_copies::query_database,
    fixture::*,
    recovery::{PERSIST_FILES, query_lsn, start_fork},
    volume_files::VolumeFiles,
};

/// Explores more seeds.
const SEED_COUNT_VARIABLE: &str = "PAGEFORK_RECOVERY_SEED_COUNT";
const CONCURRENT_FORK_COUNT: usize = 6;
const CREATE_TEMPLATE: &str = "CREATE TABLE events AS SELECT generate_series(1, 1000) AS id;
    CREATE INDEX ranges ON events USING brin (id) WITH (pages_per_range = 1)";
const INSERT_ROWS: &str = "CALL insert_rows('$table', 300 + $number)";
/// Each runs once for each table. A statement commits at most one
/// change of `describe_state()`.
const TABLE_STEPS: &[&[&str]] = &[
    &[INSERT_ROWS, "UPDATE $table SET value = (value + 1) % 5 WHERE id % 7 = $number % 7"],
    &["DELETE FROM $table WHERE id > (SELECT min(id) FROM $table) + $number", "VACUUM $table"],
    &[INSERT_ROWS, "VACUUM (FREEZE, ANALYZE) $table", "REINDEX INDEX $table_brin"],
    &[INSERT_ROWS, "SELECT brin_summarize_new_values('$table_brin'); TRUNCATE $table"],
    &["BEGIN; TRUNCATE $table; CALL insert_rows('$table', $number); TRUNCATE $table; ROLLBACK"],
    &["CALL create_table('$table')"],
    &["VACUUM FULL $table"],
    &["REINDEX INDEX CONCURRENTLY $table_bloom"],
    &[INSERT_ROWS, "CREATE INDEX delayed ON $table (delay_key(id))", "DROP INDEX delayed"],
    &["SELECT pg_current_xact_id()"],
];
const OTHER_STEPS: &[&[&str]] = &[
    &["ALTER TABLE items0 ALTER id TYPE bigint", "ALTER TABLE items0 ALTER id TYPE integer"],
    &["CREATE DATABASE clone TEMPLATE seed STRATEGY wal_log", "DROP DATABASE clone"],
    &["CREATE DATABASE clone TEMPLATE seed STRATEGY file_copy", "DROP DATABASE clone"],
];
/// These need page images unless a random checkpoint falls into them, so each runs several times.
const REPEATED_STEPS: &[&[&str]] = &[
    &[
        INSERT_ROWS,
        "CHECKPOINT; SELECT brin_summarize_new_values('$table_brin'); REINDEX INDEX $table_brin",
        PERSIST_FILES,
    ],
    &[
        "INSERT INTO jobs VALUES (1), (2)",
        "CHECKPOINT; DELETE FROM jobs",
        "VACUUM jobs",
        FAIL_INSERT,
        EVICT_BUFFERS,
        PERSIST_FILES,
    ],
];
/// Runs in a transaction that has a serialization conflict.
const FAIL_INSERT: &str = "INSERT INTO jobs VALUES (3)";
const EVICT_BUFFERS: &str =
    "INSERT INTO pages SELECT '' FROM generate_series(1, 6000); TRUNCATE pages";

/// The parent after a statement.
struct State {
    statement: String,
    lsn: u64,
    description: String,
    /// The last ID that a committed transaction has returned.
    transaction_id: u64,
}

fn generate_statements(random: &mut StdRng) -> Vec<String> {
    let tables = ["items0", "items1"];
    let other_steps = [OTHER_STEPS, &REPEATED_STEPS.repeat(4)].concat();
    let table_steps = TABLE_STEPS.iter().flat_map(|step| tables.map(|table| (step, table)));
    let mut steps = Vec::from_iter(table_steps.chain(other_steps.iter().map(|it| (it, tables[0]))));
    steps.shuffle(random);
    let mut statements = vec!["SELECT pg_current_xact_id()".to_owned()];
    for (step, table) in steps {
        statements.extend(step.iter().map(|sql| {
            let number = random.random_range(1..200).to_string();
            sql.replace("$table", table).replace("$number", &number)
        }));
    }
    statements
}

async fn run_statement(fixture: &Fixture, session: &Client, sql: &str) -> String {
    const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    if sql != FAIL_INSERT {
        return run_query(session, sql).await;
    }
    run_query(session, &format!("{BEGIN}; TABLE workers")).await;
    let conflict = format!("{BEGIN}; TABLE jobs; INSERT INTO workers VALUES (1); COMMIT");
    run_query(&fixture.connect(0, "dev").await, &conflict).await;
    let error = try_query(session, sql).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
    run_query(session, "ROLLBACK").await
}

/// With `probability`, returns a delay from 0.1 to 50 ms, which is about the range of the statements' durations.
fn choose_delay(random: &mut StdRng, probability: f64) -> Option<Duration> {
    let delay = Duration::from_micros(100).mul_f64(500f64.powf(random.random()));
    random.random_bool(probability).then_some(delay)
}

async fn run_after_delay(delay: Option<Duration>, operation: impl Future) {
    if let Some(delay) = delay {
        time::sleep(delay).await;
        operation.await;
    }
}

async fn run_load(fixture: &Fixture, session: &Client, seed: u64) -> Vec<State> {
    let (random, checkpoint_session) =
        (&mut StdRng::seed_from_u64(seed), fixture.connect(0, "dev").await);
    // The library's own call to the node persists the files without a flush of WAL.
    let files = Arc::new(VolumeFiles::find_newest(fixture));
    let persist_files = async || {
        let files = files.clone();
        let persist =
            task::spawn_blocking(move || files.send_request(Operation::PersistData, 0, 0));
        persist.await.unwrap().unwrap();
    };
    let (mut states, mut transaction_id) = (Vec::new(), 0);
    for statement in generate_statements(random) {
        let (result, (), ()) = tokio::join!(
            run_statement(fixture, session, &statement),
            run_after_delay(
                choose_delay(random, 0.25),
                run_query(&checkpoint_session, "CHECKPOINT")
            ),
            run_after_delay(choose_delay(random, 0.6), persist_files()),
        );
        if statement.contains("pg_current_xact_id") {
            transaction_id = result.parse().unwrap();
        }
        let lsn = query_lsn(session).await;
        let description = run_query(session, "SELECT describe_state()").await;
        states.push(State { statement, lsn, description, transaction_id });
    }
    states
}

/// `lsn` follows `old_state`, and does not follow `new_state`.
async fn check_position(
    fixture: &Fixture,
    name: &str,
    lsn: u64,
    [old_state, new_state]: [&State; 2],
) -> Result<(), String> {
    fixture.fork_branch("dev", name, Some(lsn)).await;
    let format_error = |error| format!("{error:?}");
    let session =
        connect_url(&fixture.format_url(1, name), &fixture.token).await.map_err(format_error)?;
    let query = async |sql| try_query(&session, sql).await.map_err(format_error);
    let committed_state = if lsn == new_state.lsn { new_state } else { old_state };
    let transaction_id: u64 = query("SELECT pg_current_xact_id()").await?.parse().unwrap();
    if transaction_id <= committed_state.transaction_id {
        return Err(format!("transaction_id={transaction_id} is repeated"));
    }
    let description = query("SELECT describe_state()").await?;
    if description != committed_state.description && description != new_state.description {
        return Err(format!("description={description:?}, expected {:?}", new_state.description));
    }
    query("CALL check_tables()").await?;
    if query("SELECT count(*) FROM pg_database WHERE datname = 'clone' AND datconnlimit <> -2")
        .await?
        == "1"
        && query_database(fixture, name, "clone", "SELECT brin_summarize_new_values('ranges')")
            .await
            != "0"
    {
        return Err("the copied BRIN index lacks summaries".into());
    }
    fixture.admin.delete_branch(TENANT, name, true).await.unwrap();
    Ok(())
}

pub async fn fork_every_position_of_a_random_load(major_version: u8) -> TestResult {
    for seed in 0..env::var(SEED_COUNT_VARIABLE).map_or(1, |count| count.parse().unwrap()) {
        let (fixture, session) = &start_fork(major_version).await?;
        run_query(session, include_str!("random_recovery.sql")).await;
        run_query(session, "CREATE DATABASE seed").await;
        query_database(fixture, "dev", "seed", CREATE_TEMPLATE).await;
        let states = run_load(fixture, session, seed).await;
        // A statement without a position of its own is checked at that of its predecessor.
        let positions = states.array_windows().flat_map(|[old_state, new_state]| {
            (new_state.lsn.min(old_state.lsn + 1)..=new_state.lsn)
                .map(move |lsn| (lsn, old_state, new_state))
        });
        let checks = stream::iter(positions.enumerate()).map(
            async |(index, (lsn, old_state, new_state))| {
                let error =
                    check_position(fixture, &format!("fork-{index}"), lsn, [old_state, new_state])
                        .await
                        .err()?;
                Some(format!("lsn={lsn}, statement={:?}: {error}", new_state.statement))
            },
        );
        let results: Vec<_> = checks.buffered(CONCURRENT_FORK_COUNT).collect().await;
        let failures = Vec::from_iter(results.iter().flatten());
        assert!(
            failures.is_empty(),
            "seed={seed}, position_count={}: {failures:#?}",
            results.len()
        );
    }
    Ok(())
}
