//! A real S3-compatible server on loopback: SeaweedFS.

use std::{env, fs, net::TcpListener, path::PathBuf, process::Stdio};

use object_store::{ObjectStoreExt, aws::AmazonS3Builder};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, retry_until_success};
use serde_json::json;
use tokio::process::Command;

use crate::{fixture::*, recovery::lose_cluster_and_restore};

pub const SECRET_KEY: &str = "secret-key-of-the-test";
/// No outgoing connection takes a port of this address between its selection and the server's start.
const HOST: &str = "127.0.0.83";

fn find_server() -> Option<PathBuf> {
    let search_path = env::var_os("PATH").unwrap_or_default();
    let directories = env::split_paths(&search_path).chain(["/opt/seaweedfs/bin".into()]);
    directories.map(|directory| directory.join("weed")).find(|path| path.is_file())
}

/// The location lacks `AWS_SECRET_ACCESS_KEY`.
pub async fn start_bucket() -> (Location, impl Sized) {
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
        tempfile::TempPath::try_from_path(format!("/tmp/seaweedfs-{service}-grpc-{port}.sock"))
            .unwrap()
    });
    let port_options = services
        .into_iter()
        .flat_map(|service| [format!("-{service}.port"), format!("-{service}.port.grpc")]);
    let server =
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
    location.store = Box::new(builder.with_bucket_name("bucket").build().unwrap());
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
    (location, (server, socket_paths))
}

pub async fn recover_from_bucket() {
    let (mut location, _server) = start_bucket().await;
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
