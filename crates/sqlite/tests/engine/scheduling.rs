//! Each test has one runtime thread, so any work that does not yield stops all of it.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pagefork_client::BranchAddress;
use pagefork_protocol::tenant::Position;
use pagefork_sqlite::{Arguments, Column, Row, RowVisitor, Session, SqlResult, SqliteEngine};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use pagefork_types::TenantId;
use tokio::task::{self, JoinSet};

use crate::{
    run_script,
    store::{TestStore, create_address},
};

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT i FROM n";

fn open_session(engine: &SqliteEngine, tenant_id: u64) -> Session {
    let address = BranchAddress { tenant_id: TenantId(tenant_id), ..create_address("main") };
    engine.open_session(address, Position::Head)
}

async fn run_task<F: Future<Output: Send> + Send + 'static>(
    engine: SqliteEngine,
    tenant_id: u64,
    task: F,
) -> F::Output {
    let quota = engine.get_tenant_quota(TenantId(tenant_id));
    engine.run_task(TenantId(tenant_id), &quota, task).await
}

#[derive(Clone, Default)]
struct Counter(Arc<AtomicU64>);

impl Counter {
    fn get_count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl RowVisitor for Counter {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        self.0.fetch_add(1, Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn divide_cpu_by_tenant_and_not_by_statement() {
    const ROW_COUNT: u64 = 500_000;
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.core_count = 1);
    let (row_counts, mut queries) = ([(); 2].map(|()| Counter::default()), JoinSet::new());
    let started_count = Counter::default();
    for tenant_id in [0; 500].into_iter().chain([1; 2]) {
        let mut session = open_session(&engine, tenant_id);
        let (mut rows, mut started) =
            (row_counts[tenant_id as usize].clone(), started_count.clone());
        queries.spawn(run_task(engine.clone(), tenant_id, async move {
            // LIKE moves the task to a SQL thread.
            session.execute("SELECT 'a' LIKE 'a'", Arguments::default(), &mut started).await?;
            session.execute(ENDLESS_QUERY, Arguments::default(), &mut rows).await
        }));
    }
    wait_until(async || started_count.get_count() == 502, TEST_TIMEOUT).await;
    let initial_counts = row_counts.each_ref().map(Counter::get_count);
    let get_progress = |index: usize| row_counts[index].get_count() - initial_counts[index];
    wait_until(async || get_progress(0) + get_progress(1) >= 4 * ROW_COUNT, TEST_TIMEOUT).await;
    // In the order of arrival, tenant 1 would get a 250th of the rows.
    let progress = [0, 1].map(get_progress);
    assert!(progress[1] * 4 > progress[0] && progress[0] * 4 > progress[1], "{progress:?}");
    assert!(queries.try_join_next().is_none());
    queries.shutdown().await;
}

#[tokio::test]
async fn prefer_a_protected_branch_to_the_other_branches_of_its_tenant() {
    const ROW_COUNT: u64 = 2_000_000;
    let store = TestStore::start().await;
    store.fork_branch("throwaway", "main");
    let engine = store.create_engine(|config| config.core_count = 1);
    let (row_counts, mut queries) = ([(); 2].map(|()| Counter::default()), JoinSet::new());
    let started_count = Counter::default();
    for index in [0; 200].into_iter().chain([1; 4]) {
        let mut session =
            engine.open_session(create_address(["throwaway", "main"][index]), Position::Head);
        let (mut rows, mut started) = (row_counts[index].clone(), started_count.clone());
        queries.spawn(run_task(engine.clone(), 1, async move {
            session.execute("SELECT 'a' LIKE 'a'", Arguments::default(), &mut started).await?;
            session.execute(ENDLESS_QUERY, Arguments::default(), &mut rows).await
        }));
    }
    wait_until(async || started_count.get_count() == 204, TEST_TIMEOUT).await;
    let initial_counts = row_counts.each_ref().map(Counter::get_count);
    let get_progress = |index: usize| row_counts[index].get_count() - initial_counts[index];
    wait_until(async || get_progress(0) + get_progress(1) >= ROW_COUNT, TEST_TIMEOUT).await;
    // In the order of arrival, `main` would get a 50th of the rows.
    let progress = [0, 1].map(get_progress);
    assert!(progress[1] > progress[0], "{progress:?}");
    queries.shutdown().await;
}

#[tokio::test]
async fn poll_a_light_task_ahead_of_thousands_of_runnable_ones() {
    const LIGHT_POLL_COUNT: u64 = 20;
    let store = TestStore::start().await;
    let (heavy_poll_count, mut tasks) = (Counter::default(), JoinSet::new());
    for index in 0..2000 {
        let poll_count = heavy_poll_count.clone();
        tasks.spawn(run_task(store.engine.clone(), 1 + index % 20, async move {
            loop {
                let start = Instant::now();
                while start.elapsed() < Duration::from_micros(200) {}
                poll_count.0.fetch_add(1, Relaxed);
                task::yield_now().await;
            }
        }));
    }
    wait_until(async || heavy_poll_count.get_count() > 2000, TEST_TIMEOUT).await;
    let initial_count = heavy_poll_count.get_count();
    let light_task = async {
        for _ in 0..LIGHT_POLL_COUNT {
            task::yield_now().await;
        }
    };
    task::spawn(run_task(store.engine.clone(), 0, light_task)).await.unwrap();
    // Without the gate, each of its polls would follow 2,000 others.
    let poll_count = heavy_poll_count.get_count() - initial_count;
    assert!(poll_count < LIGHT_POLL_COUNT * 100, "{poll_count}");
    tasks.shutdown().await;
}

/// Counts the results that are produced on a SQL thread.
struct ThreadObserver(usize);

impl RowVisitor for ThreadObserver {
    fn visit_columns(&mut self, _columns: &[Column]) {
        self.0 += usize::from(std::thread::current().name() == Some("sql"));
    }

    async fn visit_row(&mut self, _row: Row<'_>) -> SqlResult<()> {
        Ok(())
    }
}

#[tokio::test]
async fn run_work_that_cannot_yield_on_a_sql_thread() {
    const RUN_COUNT: usize = 20;
    let long_sql = format!("SELECT 1 -- {}", "a".repeat(40_000));
    let columns = vec![["length(a)"; 20].join(" + "); 50].join(", ");
    let wide_view = format!("CREATE TABLE t(a); CREATE VIEW v AS SELECT {columns} FROM t");
    for (schema, sql, is_expensive) in [
        ("CREATE TABLE t(a CHECK (a LIKE 'a%'))", "SELECT count(*) FROM t", false),
        ("CREATE TABLE t(a CHECK (a LIKE 'a%'))", "INSERT INTO t VALUES ('a')", true),
        ("CREATE TABLE t(a DEFAULT (trim('a', 'b')))", "INSERT INTO t DEFAULT VALUES", true),
        ("CREATE TABLE t(a); CREATE INDEX i ON t(instr(a, a))", "INSERT INTO t VALUES (1)", true),
        ("CREATE TABLE t(a, b AS (a GLOB a)); CREATE TABLE u(a)", "SELECT b FROM t", true),
        ("CREATE VIEW v AS SELECT replace('a', 'b', 'c')", "SELECT * FROM v", true),
        ("CREATE TABLE t(a)", "SELECT length(hex(zeroblob(70000)))", true),
        ("CREATE TABLE t(a)", &long_sql, true),
        (&wide_view, "SELECT * FROM v", true),
    ] {
        let store = TestStore::start().await;
        run_script(&mut store.open_session("main"), schema).await;
        let (engine, mut observer) = (store.create_engine(|_| {}), ThreadObserver(0));
        for _ in 0..RUN_COUNT {
            let (mut session, sql) = (open_session(&engine, 1), sql.to_owned());
            observer = run_task(engine.clone(), 1, async move {
                session.execute(&sql, Arguments::default(), &mut observer).await.unwrap();
                observer
            })
            .await;
        }
        assert_eq!(observer.0 == RUN_COUNT, is_expensive, "{schema}; {sql:.50}");
    }
}

#[tokio::test]
async fn yield_in_work_that_skips_the_progress_handler() {
    let store = TestStore::start().await;
    let mut session = store.open_session("main");
    run_script(&mut session, "BEGIN; SELECT 1").await;
    for sql in [
        format!("EXPLAIN SELECT 1 IN (0{})", ", 1 + 2".repeat(300_000)),
        format!("SELECT 0{}", ", length(hex(zeroblob(1000000)))".repeat(10)),
        "SELECT length(randomblob(30000000))".to_owned(),
    ] {
        let (mut poll_count, mut visitor) = (0, ());
        let is_compiled_only = sql.starts_with("EXPLAIN");
        let mut statement = pin!(async {
            match is_compiled_only {
                true => session.describe(&sql).await.map(drop),
                false => session.execute(&sql, Arguments::default(), &mut visitor).await.map(drop),
            }
        });
        let count_polls = poll_fn(|context| {
            poll_count += 1;
            statement.as_mut().poll(context)
        });
        count_polls.await.unwrap();
        assert!(poll_count > 4, "{sql:.50}: poll_count={poll_count}");
    }
}

#[tokio::test]
async fn classify_an_imported_schema_and_keep_the_result_after_a_schema_change() {
    const RUN_COUNT: usize = 20;
    for (schema, is_expensive) in [
        ("CREATE TABLE t(a); CREATE VIEW v AS SELECT a LIKE a FROM t", false),
        ("CREATE TABLE t(a); CREATE INDEX i ON t(instr(a, a))", true),
    ] {
        // The engine initializes SQLite first.
        let (store, file) = (TestStore::start().await, tempfile::NamedTempFile::new().unwrap());
        rusqlite::Connection::open(&file).unwrap().execute_batch(schema).unwrap();
        let chunks = futures_util::stream::iter([Ok(std::fs::read(file).unwrap().into())]);
        let import = store.engine.begin_import(&create_address("main")).await.unwrap();
        import.import_file(chunks, None, false).await.unwrap();
        for script in ["SELECT 1", "CREATE TABLE u(a)"] {
            run_script(&mut store.open_session("main"), script).await;
            let (engine, mut observer) = (store.create_engine(|_| {}), ThreadObserver(0));
            for _ in 0..RUN_COUNT {
                let (mut session, sql) = (open_session(&engine, 1), "INSERT INTO t VALUES (1)");
                observer = run_task(engine.clone(), 1, async move {
                    session.execute(sql, Arguments::default(), &mut observer).await.unwrap();
                    observer
                })
                .await;
            }
            assert_eq!(observer.0 == RUN_COUNT, is_expensive, "{schema}; {script}");
        }
    }
}

#[tokio::test]
async fn confine_a_panic_to_its_task() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.core_count = 1);
    // LIKE moves the task to a SQL thread.
    for sql in ["SELECT 1", "SELECT 'a' LIKE 'a'", "SELECT 'b' LIKE 'b'"] {
        let mut session = open_session(&engine, 1);
        let task = run_task(engine.clone(), 1, async move {
            session.execute(sql, Arguments::default(), &mut ()).await.unwrap();
            std::panic::panic_any(pagefork_types::is_polling_request())
        });
        let payload = tokio::spawn(task).await.unwrap_err().into_panic();
        assert_eq!(payload.downcast_ref(), Some(&true), "{sql}");
    }
}
