//! The order in which tasks get the CPU. The tests compare amounts of work, and never durations.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures_util::{FutureExt, future::join_all};
use pagefork_executor::{check_expiry, yield_after_slice};
use pagefork_protocol::tenant::Position;
use pagefork_sqlite::{Arguments, Column, Row, RowVisitor, Session, SqlResult, SqliteEngine};
use pagefork_store_client::BranchAddress;
use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use pagefork_types::TenantId;
use tokio::{
    sync::{RwLock, oneshot},
    task::{self, JoinSet},
};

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

/// Counts the rows of one query, and adds 1 to `started_count` at its first row on a background thread.
struct QueryProgress {
    rows: Counter,
    started_count: Option<Counter>,
}

impl RowVisitor for QueryProgress {
    fn visit_columns(&mut self, _columns: &[Column]) {}

    async fn visit_row(&mut self, row: Row<'_>) -> SqlResult<()> {
        if let Some(count) = self.started_count.take_if(|_| get_thread_name() == "sql-background") {
            count.0.fetch_add(1, Relaxed);
        }
        self.rows.visit_row(row).await
    }
}

/// The slice after the query's lookup runs on a foreground thread. The kernel divides the CPU between the two
/// kinds of thread, so a comparison of rows begins only once `started_count` includes every query.
async fn run_endless_query(mut session: Session, rows: Counter, started_count: Counter) {
    spin_until_background().await;
    let mut progress = QueryProgress { rows, started_count: Some(started_count) };
    session.execute(ENDLESS_QUERY, Arguments::default(), &mut progress).await.unwrap();
}

#[tokio::test]
async fn divide_cpu_by_tenant_and_not_by_statement() {
    const ROW_COUNT: u64 = 500_000;
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (row_counts, mut queries) = ([(); 2].map(|()| Counter::default()), JoinSet::new());
    let started_count = Counter::default();
    for tenant_id in [0; 500].into_iter().chain([1; 2]) {
        let rows = row_counts[tenant_id as usize].clone();
        let query =
            run_endless_query(open_session(&engine, tenant_id), rows, started_count.clone());
        queries.spawn(run_task(engine.clone(), tenant_id, query));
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
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (row_counts, mut queries) = ([(); 2].map(|()| Counter::default()), JoinSet::new());
    let started_count = Counter::default();
    for index in [0; 200].into_iter().chain([1; 4]) {
        let session =
            engine.open_session(create_address(["throwaway", "main"][index]), Position::Head);
        let query = run_endless_query(session, row_counts[index].clone(), started_count.clone());
        queries.spawn(run_task(engine.clone(), 1, query));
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
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (heavy_poll_count, mut tasks) = (Counter::default(), JoinSet::new());
    for index in 0..2000 {
        let poll_count = heavy_poll_count.clone();
        tasks.spawn(run_task(engine.clone(), 1 + index % 20, async move {
            loop {
                let start = Instant::now();
                while start.elapsed() < Duration::from_micros(200) {}
                poll_count.0.fetch_add(1, Relaxed);
                task::yield_now().await;
            }
        }));
    }
    wait_until(async || heavy_poll_count.get_count() > 2000, TEST_TIMEOUT).await;
    // The SQL thread itself starts the light task, so the count includes the wait for its first poll.
    let poll_count = run_task(engine.clone(), 100, async move {
        let initial_count = heavy_poll_count.get_count();
        let light_task = async move {
            for _ in 0..LIGHT_POLL_COUNT {
                task::yield_now().await;
            }
            heavy_poll_count.get_count() - initial_count
        };
        run_task(engine, 0, light_task).await
    })
    .await;
    // In the order of arrival, each of its polls would follow 2,000 others.
    assert!(poll_count < LIGHT_POLL_COUNT * 100, "{poll_count}");
    tasks.shutdown().await;
}

/// The thread is held until both the waiting task and 20 new ones of its tenant are runnable.
#[tokio::test]
async fn resume_a_short_task_before_its_tenant_begins_others() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (started_count, (sender, receiver)) = (Counter::default(), oneshot::channel());
    let resumed_count = started_count.clone();
    let mut waiting_task = pin!(run_task(engine.clone(), 1, async move {
        receiver.await.unwrap();
        resumed_count.get_count()
    }));
    assert!((&mut waiting_task).now_or_never().is_none());
    let queueing_task = run_task(engine.clone(), 1, async move {
        let mut new_tasks = pin!(join_all((0..20).map(|_| {
            let started_count = started_count.clone();
            run_task(engine.clone(), 1, async move { started_count.0.fetch_add(1, Relaxed) })
        })));
        assert!((&mut new_tasks).now_or_never().is_none());
        sender.send(()).unwrap();
        new_tasks.await
    });
    assert_eq!(tokio::join!(waiting_task, queueing_task).0, 0);
}

async fn use_whole_slice() {
    while !check_expiry() {}
    tokio::task::yield_now().await;
}

/// The task's slice expires while 20 new ones of its tenant are runnable.
#[tokio::test]
async fn finish_a_short_task_that_yields_before_its_tenant_begins_others() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    // The tenant's first full slice waits for its quota.
    run_task(engine.clone(), 1, use_whole_slice()).await;
    let task = run_task(engine.clone(), 1, async move {
        let started_count = Counter::default();
        let mut new_tasks = pin!(join_all((0..20).map(|_| {
            let started_count = started_count.clone();
            run_task(engine.clone(), 1, async move { started_count.0.fetch_add(1, Relaxed) })
        })));
        assert!((&mut new_tasks).now_or_never().is_none());
        use_whole_slice().await;
        started_count.get_count()
    });
    assert_eq!(task.await, 0);
}

fn get_thread_name() -> String {
    std::thread::current().name().unwrap().to_owned()
}

async fn spin_until_background() {
    while get_thread_name() != "sql-background" {
        yield_after_slice().await;
    }
}

/// A sleeping thread stands in for one that the kernel has preempted.
#[tokio::test(flavor = "multi_thread")]
async fn keep_a_preempted_task_in_the_foreground() {
    let store = TestStore::start().await;
    let task = async {
        for _ in 0..4 {
            std::thread::sleep(std::time::Duration::from_millis(15));
            yield_after_slice().await;
        }
        get_thread_name()
    };
    assert_eq!(run_task(store.create_engine(|_| {}), 1, task).await, "sql");
}

fn get_nice_value() -> i32 {
    rustix::process::getpriority_process(None).unwrap()
}

#[tokio::test]
async fn keep_a_tenant_in_the_foreground_beside_its_only_overrun() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (is_started, is_released) = (Counter::default(), Counter::default());
    let (task_is_started, task_is_released) = (is_started.clone(), is_released.clone());
    let stuck_task = tokio::spawn(run_task(engine.clone(), 1, async move {
        task_is_started.0.store(1, Relaxed);
        while task_is_released.get_count() == 0 {}
    }));
    wait_until(async || is_started.get_count() == 1, TEST_TIMEOUT).await;
    let thread_name = run_task(engine, 1, async { get_thread_name() }).await;
    is_released.0.store(1, Relaxed);
    stuck_task.await.unwrap();
    assert_eq!(thread_name, "sql");
}

/// Each poll stands for one SQLite call that never yields, and ends only when the test ends it.
#[tokio::test]
async fn preempt_polls_that_do_not_yield() {
    const STUCK_COUNT: u64 = 6;
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (started_count, is_released) = (Counter::default(), Counter::default());
    let mut stuck_tasks = JoinSet::new();
    for index in 0..STUCK_COUNT {
        let (started_count, is_released) = (started_count.clone(), is_released.clone());
        stuck_tasks.spawn(run_task(engine.clone(), 1 + index % 2, async move {
            started_count.0.fetch_add(1, Relaxed);
            while is_released.get_count() == 0 {}
            get_nice_value()
        }));
    }
    wait_until(async || started_count.get_count() == STUCK_COUNT, TEST_TIMEOUT).await;
    let describe_thread = || async { (get_thread_name(), get_nice_value()) };
    let foreground_thread = ("sql".to_owned(), get_nice_value());
    assert_eq!(run_task(engine.clone(), 3, describe_thread()).await, foreground_thread);
    // The tenant's own requests go on too, and its next call cannot occupy a foreground thread.
    assert_eq!(run_task(engine.clone(), 1, describe_thread()).await.0, "sql-background");

    is_released.0.store(1, Relaxed);
    let nice_values = stuck_tasks.join_all().await;
    let min_nice_value = (get_nice_value() + 10).min(19);
    assert!(nice_values.iter().all(|&value| value >= min_nice_value), "{nice_values:?}");
    let is_in_foreground =
        async || run_task(engine.clone(), 1, describe_thread()).await == foreground_thread;
    wait_until(is_in_foreground, TEST_TIMEOUT).await;
}

#[tokio::test]
async fn limit_the_threads_that_one_tenant_can_occupy() {
    const MAX_STUCK_COUNT: u64 = 64;
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (started_count, release_lock) = (Counter::default(), Arc::new(RwLock::new(())));
    let (release_guard, mut tasks) = (release_lock.clone().write_owned().await, JoinSet::new());
    for _ in 0..MAX_STUCK_COUNT + 10 {
        let (started_count, release_lock) = (started_count.clone(), release_lock.clone());
        tasks.spawn(run_task(engine.clone(), 1, async move {
            // Only the newest poll spins, until the pool's one thread has been replaced.
            let number = started_count.0.fetch_add(1, Relaxed) + 1;
            while started_count.get_count() == number && release_lock.try_read().is_err() {}
            drop(release_lock.blocking_read());
        }));
    }
    wait_until(async || started_count.get_count() == MAX_STUCK_COUNT, TEST_TIMEOUT).await;
    run_task(engine.clone(), 2, spin_until_background()).await;
    assert_eq!(started_count.get_count(), MAX_STUCK_COUNT);
    drop(release_guard);
    tasks.join_all().await;
    assert_eq!(started_count.get_count(), MAX_STUCK_COUNT + 10);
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
async fn confine_a_panic_to_its_task() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    for _ in 0..2 {
        let mut session = open_session(&engine, 1);
        let task = run_task(engine.clone(), 1, async move {
            session.execute("SELECT 1", Arguments::default(), &mut ()).await.unwrap();
            std::panic::panic_any(pagefork_types::is_polling_request())
        });
        let payload = tokio::spawn(task).await.unwrap_err().into_panic();
        assert_eq!(payload.downcast_ref(), Some(&true));
    }
}

#[tokio::test]
async fn run_a_task_while_another_tenant_blocks_every_thread() {
    let store = TestStore::start().await;
    let engine = store.create_engine(|config| config.thread_count = 1);
    let (started_count, mut senders, mut blocked_tasks) =
        (Counter::default(), Vec::new(), JoinSet::new());
    for _ in 0..3 {
        let ((sender, receiver), started_count) =
            (std::sync::mpsc::channel::<()>(), started_count.clone());
        senders.push(sender);
        blocked_tasks.spawn(run_task(engine.clone(), 1, async move {
            started_count.0.fetch_add(1, Relaxed);
            receiver.recv().unwrap_err();
        }));
    }
    wait_until(async || started_count.get_count() == 3, TEST_TIMEOUT).await;
    tokio::time::timeout(TEST_TIMEOUT, run_task(engine, 2, async {})).await.unwrap();
    drop(senders);
    blocked_tasks.join_all().await;
}
