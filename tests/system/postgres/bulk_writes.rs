//! Commands that write pages outside shared buffers.

use rustix::process::{Signal, kill_process};

use crate::{fixture::*, sessions::find_processes, tracer::Tracer};

pub async fn keep_pages_that_are_written_after_a_checkpoint(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    for (name, command) in [("indexed", "REINDEX TABLE"), ("rewritten", "VACUUM FULL")] {
        let (session, observer) =
            (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
        let create_table = format!(
            "CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} SELECT generate_series(1, 300)"
        );
        let sql = format!("{command} {name}");
        // The first run leaves free space in the catalogs, so that the second does not extend one.
        for statement in [&create_table, &sql, "VACUUM", "CHECKPOINT"] {
            run_query(&session, statement).await;
        }

        let [_, backend] = find_processes(&fixture, &session).await;
        let tracer = Tracer::attach(backend).await?;
        let take_checkpoint = async {
            tracer.pause_at_wait_event(&observer, "DataFileExtend").await;
            run_query(&observer, "CHECKPOINT; SELECT pagefork_lsn()").await;
            kill_process(backend, Signal::CONT).unwrap();
        };
        tokio::join!(run_query(&session, &sql), take_checkpoint);

        let lsn = run_query(&session, "SELECT pagefork_lsn()").await.parse().unwrap();
        fixture.fork_branch("main", name, Some(lsn)).await;
        let sql = format!("SET enable_seqscan = off; SELECT count(*) FROM {name} WHERE id > 0");
        assert_eq!(run_query(&fixture.connect(0, name).await, &sql).await, "300", "{command}");
    }
    Ok(())
}
