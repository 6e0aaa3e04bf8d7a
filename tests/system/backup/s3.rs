//! A real S3-compatible server on loopback: SeaweedFS.

use std::{env, fs, net::TcpListener, path::PathBuf, process::Stdio};

use futures_util::TryStreamExt;
use object_store::{
    ClientOptions, GetOptions, ObjectStore, ObjectStoreExt,
    aws::{AmazonS3, AmazonS3Builder},
    client::{HttpConnector, HttpRequest, ReqwestConnector},
    signer::{Method, SignedUrlOptions, Signer},
};
use pagefork_test_support::{
    TEST_TIMEOUT, assert_contains, capture_output, create_client_command, retry_until_success,
};
use serde_json::json;
use tempfile::TempPath;
use tokio::process::{Child, Command};

use crate::{fixture::*, recovery::lose_cluster_and_restore};

pub const SECRET_KEY: &str = "secret-key-of-the-test";
/// No outgoing connection takes a port of this address between its selection and the server's start.
const HOST: &str = "127.0.0.83";

fn find_server() -> Option<PathBuf> {
    let search_path = env::var_os("PATH").unwrap_or_default();
    let directories = env::split_paths(&search_path).chain(["/opt/seaweedfs/bin".into()]);
    directories.map(|directory| directory.join("weed")).find(|path| path.is_file())
}

/// The server ends when this is dropped.
pub struct Server {
    _process: Child,
    _socket_paths: [TempPath; 4],
    bucket: AmazonS3,
}

/// The location's variables lack the secret key.
pub async fn start_server() -> (Location, Server) {
    let mut location = Location::create_directory();
    let directory = location.directory.path();
    let credentials = json!([{"accessKey": "key", "secretKey": SECRET_KEY}]);
    let identity = json!({"name": "test", "credentials": credentials, "actions": ["Admin"]});
    fs::write(directory.join("s3.json"), json!({"identities": [identity]}).to_string()).unwrap();
    let listeners = [(); 8].map(|()| TcpListener::bind((HOST, 0)).unwrap());
    let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
    let services = ["s3", "master", "volume", "filer"];
    // The server creates these whatever its options are.
    let socket_paths = [0, 1, 2, 3].map(|index| {
        let (service, port) = (services[index], ports[2 * index + 1]);
        TempPath::try_from_path(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock")).unwrap()
    });
    let port_options = services
        .into_iter()
        .flat_map(|service| [format!("-{service}.port"), format!("-{service}.port.grpc")]);
    let process =
        Command::new(find_server().expect("weed is neither on PATH nor in /opt/seaweedfs/bin"))
            .args(["server", "-dir=.", &format!("-ip={HOST}"), "-master.telemetry=false"])
            .args(["-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=32"])
            .args(["-volume.minFreeSpace=0", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"])
            .args(["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"])
            .args(port_options.zip(ports).map(|(option, port)| format!("{option}={port}")))
            .current_dir(directory)
            .env_clear()
            .envs([("HOME", directory), ("TMPDIR", directory)])
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();

    let endpoint = format!("http://{HOST}:{}", ports[0]);
    let builder = AmazonS3Builder::new().with_endpoint(&endpoint).with_allow_http(true);
    let builder = builder.with_access_key_id("key").with_secret_access_key(SECRET_KEY);
    let bucket = builder.with_bucket_name("bucket").build().unwrap();
    location.store = Box::new(bucket.clone());
    // The first write also creates the bucket.
    let write_probe = async || location.store.put(&"probe".into(), "x".into()).await;
    retry_until_success(write_probe, TEST_TIMEOUT).await;
    location.store.delete(&"probe".into()).await.unwrap();
    location.url = "s3://bucket/some/prefix".into();
    location.variables = vec![
        ("AWS_ENDPOINT_URL", endpoint.clone()),
        ("AWS_METADATA_ENDPOINT", endpoint),
        ("AWS_ALLOW_HTTP", "true".into()),
        ("AWS_ACCESS_KEY_ID", "key".into()),
    ];
    (location, Server { _process: process, _socket_paths: socket_paths, bucket })
}

pub async fn recover_from_bucket() {
    let (mut location, _server) = start_server().await;
    let cluster = start_cluster("1MiB").await;
    let error = location.capture_error(&cluster, "list").await;
    assert_contains(&error, "AWS_SECRET_ACCESS_KEY is not set");
    location.variables.push(("AWS_SECRET_ACCESS_KEY", format!("wrong-{SECRET_KEY}")));
    let error = location.capture_error(&cluster, "list").await;
    assert!(error.contains("SignatureDoesNotMatch") && !error.contains(SECRET_KEY), "{error}");
    drop(cluster);
    location.variables.push(("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()));
    lose_cluster_and_restore(&location).await;
}

async fn set_versioning(bucket: &AmazonS3, status: &str) {
    let options = SignedUrlOptions::new().with_query([("versioning", "")]);
    let url =
        bucket.signed_url_opts(Method::PUT, &"".into(), TEST_TIMEOUT, &options).await.unwrap();
    let body =
        format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
    let mut request = HttpRequest::new(body.into());
    (*request.method_mut(), *request.uri_mut()) = (Method::PUT, url.as_str().parse().unwrap());
    let client = ReqwestConnector::default().connect(&ClientOptions::new().with_allow_http(true));
    assert_eq!(client.unwrap().execute(request).await.unwrap().status(), 200);
}

pub async fn report_the_versions_that_a_bucket_retains() {
    let (cluster, (mut location, server)) = tokio::join!(start_cluster("1MiB"), start_server());
    location.variables.push(("AWS_SECRET_ACCESS_KEY", SECRET_KEY.into()));
    load_tenant(&cluster.client, "acme", 10).await;
    let bucket = &server.bucket;
    // The versioning's status during a backup's deletion. It also holds during the next backup's creation.
    let cases = [
        (None, false),
        (Some("Enabled"), true),
        (Some("Enabled"), true),
        (Some("Suspended"), true),
        (Some("Suspended"), false),
    ];
    for (prefix, (status, is_retained)) in cases.into_iter().enumerate() {
        location.url = format!("s3://bucket/{prefix}");
        let backup_id = get_id(&location.run_command(&cluster, "create").await);
        let objects: Vec<_> =
            bucket.list(Some(&format!("{prefix}/tenants").into())).try_collect().await.unwrap();
        let path = &objects[0].location;
        let version = bucket.head(path).await.unwrap().version.unwrap_or("null".into());
        if let Some(status) = status {
            set_versioning(bucket, status).await;
        }
        let report = location.run_command(&cluster, &format!("delete {backup_id} --yes")).await;
        let read = bucket.get_opts(path, GetOptions::new().with_version(Some(version))).await;
        assert_eq!(read.is_ok(), is_retained, "status={status:?}");
        let size_bytes: u64 = objects.iter().map(|object| object.size).sum();
        let expected_bytes = if is_retained { [0, size_bytes] } else { [size_bytes, 0] };
        assert_eq!(
            json!([report["freed_bytes"], report["retained_bytes"]]),
            json!(expected_bytes),
            "status={status:?}"
        );
    }
}

pub async fn export_usage_to_a_bucket() {
    let (cluster, (location, server)) = tokio::join!(start_cluster("1MiB"), start_server());
    let description = cluster.get_description();
    let mut command =
        create_client_command(BINARY_PATH, &description.url, &description.admin_token);
    command.args(["usage", "export", &location.url]).envs(location.variables.iter().cloned());
    command.env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
    load_tenant(&cluster.client, "acme", 10).await;
    let commit_count = cluster.client.get_usage("acme").await.unwrap().commit_count;
    for (number, expected_count) in [(1, commit_count), (2, 0)] {
        capture_output(&mut command).await.unwrap();
        let path = format!("some/prefix/{number:010}.jsonl").into();
        let bytes = server.bucket.get(&path).await.unwrap().bytes().await.unwrap();
        let line: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
        assert_eq!(line["counters"]["commit_count"], expected_count);
    }
}
