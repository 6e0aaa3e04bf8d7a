//! No process can tell a queued write from an applied one, or a page that it has read ahead from a current one.

use std::io::{IoSlice, IoSliceMut};

use pagefork_instance_memory::{
    Errno, FileStatus, MAX_QUEUED_WRITE_COUNT, OpenFlags, Operation, PAGE_BYTES,
};
use pagefork_test_support::{TEST_TIMEOUT, wait_until};

use crate::{fixture::*, volume_files::VolumeFiles};

const PATH: &str = "base/1/99999";

/// Opens [`PATH`] as handle 0. The node opens the queue at the first write, which sets page 0 to ones.
fn open_queued_file(files: &VolumeFiles) -> FileStatus {
    let mut status = files.open_file(0, PATH, OpenFlags::RDWR | OpenFlags::CREATE).unwrap();
    files.get_client().write_file(0, &[IoSlice::new(&[1; PAGE_BYTES])], 0, &mut status).unwrap();
    status
}

fn queue_page(files: &VolumeFiles, page_index: u64, byte: u8, status: &mut FileStatus) -> bool {
    let offset = page_index * PAGE_BYTES as u64;
    files.get_client().try_queue_write((0, None), &[byte; PAGE_BYTES], offset, status)
}

pub async fn apply_queued_writes_in_order(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let _session = fixture.connect(0, "main").await;
    let [first, second] = [(); 2].map(|()| VolumeFiles::find_newest(&fixture));
    let (mut first_status, mut second_status) =
        (open_queued_file(&first), open_queued_file(&second));
    let page_count = 3 * MAX_QUEUED_WRITE_COUNT;
    for page_index in 1..page_count {
        let (offset, expected_byte) = (page_index * PAGE_BYTES as u64, page_index as u8);
        let content_version = first.memory.get_content_version(first_status.inode_number, offset);
        first.get_client().refresh_status(0, &mut first_status).unwrap();
        assert!(queue_page(&first, page_index, 0xff, &mut first_status));
        assert!(queue_page(&first, 0, 0xff, &mut first_status));
        assert_ne!(
            first.memory.get_content_version(first_status.inode_number, offset),
            content_version
        );
        assert!(!queue_page(&second, page_index, expected_byte, &mut second_status));
        second.get_client().refresh_status(0, &mut second_status).unwrap();
        assert_eq!([first_status.size, second_status.size], [offset + PAGE_BYTES as u64; 2]);
        assert!(queue_page(&first, page_index, 0xfe, &mut first_status));
        assert!(queue_page(&second, page_index, expected_byte, &mut second_status));
        let mut page = [0; PAGE_BYTES];
        first.get_client().read_file(0, &mut [IoSliceMut::new(&mut page)], offset).unwrap();
        assert!(page == [expected_byte; PAGE_BYTES], "page_index={page_index}");
    }

    // Without a request, only the fallback doorbell makes the node empty the queue.
    for page_index in 0..page_count {
        let try_queue = async || queue_page(&first, page_index, 7, &mut first_status);
        wait_until(try_queue, TEST_TIMEOUT).await;
    }
    second.send_request(Operation::SetSize, 0, PAGE_BYTES as u64).unwrap();
    assert!(second.read_file(PATH) == [7; PAGE_BYTES]);
    Ok(())
}

pub async fn restart_after_an_invalid_queued_write(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, "CREATE TABLE items AS SELECT 1 AS id").await;
    let files = VolumeFiles::find_newest(&fixture);
    let mut status = open_queued_file(&files);
    files.send_request(Operation::Close, 0, 0).unwrap();
    assert!(queue_page(&files, 0, 2, &mut status));
    assert_eq!(files.send_path_request(Operation::GetPathStatus, PATH), Err(Errno::IO));
    wait_until(async || fixture.read_metric("instances").await == 0.0, TEST_TIMEOUT).await;
    assert_eq!(run_query(&fixture.connect(0, "main").await, "TABLE items").await, "1");
    Ok(())
}

/// A scan waits within a block, while another session changes the block's next pages and evicts them.
pub async fn discard_an_outdated_block_of_a_scan(major_version: u8) -> TestResult {
    const CREATE_TABLES: &str =
        "CREATE TABLE items WITH (fillfactor = 10, autovacuum_enabled = off)
            AS SELECT id, 0 AS total, repeat('x', 800) AS body FROM generate_series(0, 199) AS id;
        CREATE TABLE filler WITH (fillfactor = 10) AS SELECT id, repeat('x', 800) AS body
            FROM generate_series(0, 999) AS id;
        CREATE INDEX ON filler (id)";
    const EVICT_BUFFERS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off;
        SELECT count((SELECT body FROM filler WHERE id = n % 1000)) FROM generate_series(1, 8000) AS n";
    const UPDATE_AFTER_LOCK: &str = "UPDATE items SET total = total + 10
        WHERE CASE WHEN id = 100 THEN pg_advisory_lock(1) IS NULL ELSE id BETWEEN 101 AND 110 END";
    const COUNT_WAITERS: &str = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    let fixture =
        Fixture::start_with_arguments(major_version, &["--postgres-memory-limit=128MiB"]).await?;
    fixture.fork_branch("main", "dev", None).await;
    let (scanner, writer) = (fixture.connect(0, "dev").await, fixture.connect(0, "dev").await);
    for sql in [CREATE_TABLES, "VACUUM FREEZE items", EVICT_BUFFERS, "SELECT pg_advisory_lock(1)"] {
        run_query(&writer, sql).await;
    }
    let change_next_pages = async {
        wait_until(async || run_query(&writer, COUNT_WAITERS).await == "1", TEST_TIMEOUT).await;
        run_query(
            &writer,
            "UPDATE items SET total = 1 WHERE ctid >= '(101,0)' AND ctid < '(111,0)'",
        )
        .await;
        run_query(&writer, EVICT_BUFFERS).await;
        run_query(&writer, "SELECT pg_advisory_unlock(1)").await;
    };
    tokio::join!(run_query(&scanner, UPDATE_AFTER_LOCK), change_next_pages);
    assert_eq!(
        run_query(&scanner, "SELECT count(*) || ' ' || sum(total) FROM items").await,
        "200 110"
    );
    Ok(())
}
