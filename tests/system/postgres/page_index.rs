//! A clone reads the pages that its tenant's recent instances have read without FUSE.

use std::fs;

use rustix::process::Pid;

use crate::{fixture::*, zygotes::start_fork};

const READ_TABLES: &str = "SELECT concat_ws(' ', (SELECT sum(id) FROM updated),
    (SELECT count(*) FROM extended), (SELECT count(*) FROM vacuumed), (SELECT count(*) FROM cache))";
/// The index scan reads more pages than `shared_buffers` holds.
const EVICT_BUFFERS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off;
    SELECT count((SELECT body FROM filler WHERE id = n % 700)) FROM generate_series(1, 5000) AS n";

fn read_entry_count(postmaster: Pid) -> u32 {
    let mut paths =
        fs::read_dir(format!("/proc/{postmaster}/fd")).unwrap().flatten().map(|it| it.path());
    let path =
        paths.find(|it| it.read_link().is_ok_and(|it| it.to_string_lossy().contains("page-index")));
    u32::from_ne_bytes(*fs::read(path.unwrap()).unwrap().first_chunk().unwrap())
}

pub async fn read_no_outdated_page_or_size(major_version: u8) -> TestResult {
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-memory-limit=128MiB"]).await?;
    let main = fixture.connect(0, "main").await;
    for name in ["TABLE updated", "TABLE extended", "TABLE vacuumed", "TABLE cache"] {
        run_query(&main, &format!("CREATE {name} AS SELECT 1 AS id FROM generate_series(1, 1000)"))
            .await;
    }
    let sql = "CREATE TABLE filler (id integer PRIMARY KEY, body text) WITH (fillfactor = 10);
        INSERT INTO filler SELECT id, repeat('x', 800) FROM generate_series(1, 700) AS id";
    run_query(&main, sql).await;

    let (mut round, mut indexed_fork_count) = (0, 0);
    while indexed_fork_count < 4 {
        round += 1;
        assert!(round < 200, "no fork has an index");
        // Only the second update is large enough for a checkpoint, so other forks replay the change.
        let condition = ["ctid = (SELECT min(ctid) FROM updated)", "true"][round % 2];
        run_query(&main, &format!("UPDATE updated SET id = id + 1 WHERE {condition}")).await;
        let sum: usize = run_query(&main, "SELECT sum(id) FROM updated").await.parse().unwrap();
        let (session, postmaster) = start_fork(&fixture, &format!("fork-{round}")).await;
        assert_eq!(run_query(&session, READ_TABLES).await, format!("{sum} 1000 1000 1000"));
        for sql in [
            "UPDATE updated SET id = id * 2",
            "INSERT INTO extended TABLE extended; INSERT INTO cache VALUES (1)",
            "DELETE FROM vacuumed",
            "VACUUM vacuumed",
            "INSERT INTO vacuumed SELECT generate_series(1, 300)",
            EVICT_BUFFERS,
        ] {
            run_query(&session, sql).await;
        }
        let other_session = fixture.connect(0, &format!("fork-{round}")).await;
        assert_eq!(
            run_query(&other_session, READ_TABLES).await,
            format!("{} 2000 300 1001", sum * 2)
        );
        indexed_fork_count += usize::from(read_entry_count(postmaster) > 100);
        fixture.admin.delete_branch(TENANT, &format!("fork-{round}"), true).await.unwrap();
    }
    Ok(())
}
