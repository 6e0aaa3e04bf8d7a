//! A minimal S3 server on loopback that misbehaves.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
};

use object_store::RetryConfig;
use pagefork_test_support::assert_contains;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    net::TcpListener,
};

use crate::{fixture::*, proxy::read_head_and_body};

type Objects = BTreeMap<String, Vec<u8>>;

static REFUSAL_COUNT: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    IgnoreRanges,
    FailRoots,
    /// A root is stored, but gets the status 504. Its retry is refused.
    TimeOutRoots,
    /// More requests in succession fail than the client library retries by default.
    RefuseFirstRequests,
}

fn handle_request(objects: &mut Objects, fault: Fault, head: &str, body: Vec<u8>) -> Vec<u8> {
    let [method, target, ..] = head.split(' ').collect::<Vec<_>>()[..] else { panic!("{head}") };
    let key = target.trim_start_matches("/bucket/");
    let range = head.lines().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let (status, body) = match (method, range) {
        ("PUT", _) if fault == Fault::FailRoots && key.starts_with("backups/") => {
            // A status from 500 would be retried for minutes.
            ("400 ".into(), Vec::new())
        }
        ("PUT", _) if fault == Fault::TimeOutRoots && key.starts_with("backups/") => {
            let is_retry = objects.insert(key.into(), body).is_some();
            (if is_retry { "400 " } else { "504 " }.into(), Vec::new())
        }
        _ if fault == Fault::RefuseFirstRequests
            && REFUSAL_COUNT.fetch_add(1, Ordering::Relaxed)
                <= RetryConfig::default().max_retries =>
        {
            ("503 ".into(), Vec::new())
        }
        ("PUT", _) => {
            objects.insert(key.into(), body);
            ("200 ".into(), Vec::new())
        }
        ("DELETE", _) => {
            objects.remove(key);
            ("200 ".into(), Vec::new())
        }
        _ if target.contains("list-type") => {
            let keys =
                objects.keys().filter(|key| target.contains(&format!("prefix={}", &key[..5])));
            let entries = String::from_iter(keys.map(|key| {
                format!("<Contents><Key>{key}</Key><Size>0</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>")
            }));
            ("200 ".into(), format!("<ListBucketResult>{entries}</ListBucketResult>").into())
        }
        (_, Some((first, last))) if fault != Fault::IgnoreRanges => (
            format!("206 \r\ncontent-range: bytes {first}-{last}/{}", objects[key].len()),
            objects[key][first.parse().unwrap()..=last.parse().unwrap()].to_vec(),
        ),
        _ => ("200 ".into(), objects[key].clone()),
    };
    let head = format!("HTTP/1.1 {status}\r\netag: 1\r\ncontent-length: {}\r\n\r\n", body.len());
    [head.into_bytes(), body].concat()
}

async fn start_server(fault: Fault) -> (Location, Arc<Mutex<Objects>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let objects = Arc::<Mutex<Objects>>::default();
    let server_objects = objects.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut stream, objects) = (BufReader::new(stream), server_objects.clone());
            tokio::spawn(async move {
                while let Some((head, body)) = read_head_and_body(&mut stream).await {
                    let response = handle_request(&mut objects.lock().unwrap(), fault, &head, body);
                    let _ = stream.write_all(&response).await;
                }
            });
        }
    });
    let variables = vec![
        ("AWS_ENDPOINT_URL", endpoint.clone()),
        ("AWS_METADATA_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "key".into()),
        ("AWS_SECRET_ACCESS_KEY", "secret".into()),
    ];
    (Location { url: "s3://bucket".into(), variables, ..Location::create_directory() }, objects)
}

pub async fn refuse_a_server_that_ignores_ranges() {
    let (cluster, (location, objects)) =
        tokio::join!(start_cluster("1MiB"), start_server(Fault::IgnoreRanges));
    load_tenant(&cluster.client, "acme", 1).await;
    assert_contains(&location.capture_error(&cluster, "create").await, "status 206");
    assert!(objects.lock().unwrap().is_empty());
}

pub async fn keep_the_lock_after_an_unconfirmed_root() {
    let cluster = start_cluster("1MiB").await;
    load_tenant(&cluster.client, "acme", 1).await;
    for (fault, has_root) in [(Fault::FailRoots, false), (Fault::TimeOutRoots, true)] {
        let (location, objects) = start_server(fault).await;
        assert_contains(
            &location.capture_error(&cluster, "create").await,
            "backup object backups/",
        );
        assert_eq!(objects.lock().unwrap().keys().any(|key| key.starts_with("backups/")), has_root);
        let error = location.capture_error(&cluster, "delete --keep 1 --yes").await;
        assert_contains(&error, "`backup create` is running");
    }
}

pub async fn retry_until_the_timeout() {
    let (cluster, (location, _)) =
        tokio::join!(start_cluster("1MiB"), start_server(Fault::RefuseFirstRequests));
    load_tenant(&cluster.client, "acme", 1).await;
    location.run_command(&cluster, "create").await;
}
