//! Small requests and bulk transfers share no run queue.

use std::{pin::pin, sync::mpsc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use pagefork_protocol::tenant::{Position, Principal, TimelineAttributes};
use pagefork_store_client::{Client, CommitBuilder};
use pagefork_types::PageRange;
use tokio::{runtime::Builder, time};

use crate::{
    format_bulk_insert, run_script,
    store::{TestStore, create_address},
};

async fn commit_pages(client: &Client, branch: &str, page_numbers: PageRange, page: &Bytes) {
    let base = client.open_snapshot(&create_address(branch), Position::Head).await.unwrap();
    let attributes = TimelineAttributes { page_count: page_numbers.end, engine_tag: 0 };
    let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
    for page_number in page_numbers {
        commit.write_page(page_number, page.clone()).await.unwrap();
    }
    commit.commit(attributes, None).await.unwrap();
}

#[test]
fn complete_only_small_requests_while_the_bulk_runtime_is_blocked() {
    let [main_runtime, bulk_runtime] = [(); 2]
        .map(|()| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());
    main_runtime.block_on(async {
        let store = TestStore::start().await;
        let script = format!("CREATE TABLE t(a); {}", format_bulk_insert(1000));
        run_script(&mut store.open_session("main"), &script).await;
        store.fork_branch("bulk", "main");
        store.fork_branch("small", "main");
        let client = store.create_client(bulk_runtime.handle().clone());
        let (resume_sender, resume_receiver) = mpsc::channel::<()>();
        bulk_runtime.spawn(async move { resume_receiver.recv() });

        let snapshot = client.open_snapshot(&create_address("main"), Position::Head).await.unwrap();
        let page = snapshot.read_page_uncached(10).await.unwrap();
        let mut cached_scan = pin!(snapshot.read_pages(0..100));
        let mut uncached_scan = pin!(snapshot.read_range_uncached(0..100));
        let mut load = pin!(commit_pages(&client, "bulk", 0..1000, &page));
        for page_number in 0..100 {
            assert!(cached_scan.as_mut().now_or_never().is_none());
            assert!(uncached_scan.as_mut().now_or_never().is_none());
            assert!(load.as_mut().now_or_never().is_none());
            let small_requests = async {
                snapshot.read_page_uncached(page_number).await.unwrap();
                commit_pages(&client, "small", page_number..page_number + 1, &page).await;
            };
            time::timeout(Duration::from_secs(60), small_requests).await.unwrap();
        }
        drop(resume_sender);

        // The blocked requests may have timed out on a slow machine, so new ones check the results.
        let pages = snapshot.read_pages(0..100).await.unwrap();
        assert!(pages[10] == page && pages == snapshot.read_range_uncached(0..100).await.unwrap());
        commit_pages(&client, "small", 0..1000, &page).await;
        assert!(store.get_header_page("small") == page);
    });
}
