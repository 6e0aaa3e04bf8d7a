use std::{fs, path::PathBuf, sync::Arc};

use futures_util::{SinkExt, StreamExt};
use pagefork_sdk::{ApiClient, ApiError, CreateTenantRequest, Value};
use pagefork_test_support::{
    NodeRole, TEST_TIMEOUT, TestCluster, assert_contains, run_sqlite_shell, use_single_nodes,
    wait_until,
};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::{ClientConfig, RootCertStore, crypto::aws_lc_rs::default_provider};
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::Message;

use crate::access::fixture::*;

/// A new CA, and a certificate for 127.0.0.1 that it has issued.
struct Certificates {
    directory: TempDir,
    roots: RootCertStore,
}

impl Certificates {
    fn generate() -> Self {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.distinguished_name.push(DnType::CommonName, "test CA");
        let issuer =
            CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let key = KeyPair::generate().unwrap();
        let leaf = CertificateParams::new(["127.0.0.1".into()]).unwrap().signed_by(&key, &issuer);
        let mut roots = RootCertStore::empty();
        roots.add(issuer.der().clone()).unwrap();
        let certificates = Self { directory: TempDir::new().unwrap(), roots };
        // As an editor on Windows saves it.
        let chain = format!("\u{feff}{}", leaf.unwrap().pem().replace('\n', "\r\n"));
        for (name, text) in [("ca", issuer.pem()), ("chain", chain), ("key", key.serialize_pem())] {
            fs::write(certificates.get_path(name), text).unwrap();
        }
        certificates
    }

    fn get_path(&self, name: &str) -> String {
        self.directory.path().join(name).to_str().unwrap().to_owned()
    }

    /// Returns a client without open connections.
    fn create_client(&self, cluster: &TestCluster) -> ApiClient {
        cluster.client.with_ca_file(&PathBuf::from(self.get_path("ca"))).unwrap()
    }

    async fn start_cluster(&self) -> TestCluster {
        TestCluster::start_with_config(BINARY_PATH, |config| {
            use_single_nodes(config);
            let (chain, key) = (self.get_path("chain"), self.get_path("key"));
            config.query.extra_arguments =
                vec!["--tls-cert".into(), chain, "--tls-key".into(), key];
        })
        .await
    }
}

#[tokio::test]
async fn serve_rest_sql_and_websockets_over_tls() {
    let certificates = Certificates::generate();
    let cluster = certificates.start_cluster().await;
    let client = certificates.create_client(&cluster);
    let url = client.get_url();
    let address = url.strip_prefix("https://").unwrap();
    let created = client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    assert_eq!(created.tenant.url, format!("{url}/db/acme/main/"));
    let nodes = client.get_cluster_status().await.unwrap().nodes;
    assert_eq!(nodes.into_iter().find_map(|node| node.url).unwrap(), url);
    let result = client.execute_sql("acme", "main", "SELECT zeroblob(3000000)").await.unwrap();
    assert_eq!(result.rows, [[Value::Blob(vec![0; 3_000_000])]]);

    let config = ClientConfig::builder_with_provider(default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(certificates.roots.clone());
    let connector = TlsConnector::from(Arc::new(config.with_no_client_auth()));
    let stream = TcpStream::connect(address).await.unwrap();
    let stream = connector.connect("127.0.0.1".try_into().unwrap(), stream).await.unwrap();
    let socket_url = format!("wss://{address}/db/acme/main/");
    let (mut socket, _) = tokio_tungstenite::client_async(socket_url, stream).await.unwrap();
    let hello = json!({"type": "hello", "jwt": created.token});
    socket.send(Message::text(hello.to_string())).await.unwrap();
    assert_contains(socket.next().await.unwrap().unwrap().to_text().unwrap(), "hello_ok");

    let plaintext_client = ApiClient::new(&format!("http://{address}"), "").unwrap();
    assert_eq!(plaintext_client.check_health().await.unwrap_err().get_code(), Some("tls_required"));
    let error = run_pagefork(url, &created.token, &["branch", "list", "acme"]).await.unwrap_err();
    assert_contains(&error, "--ca-file");
    let arguments = ["branch", "list", "acme", "--ca-file", &certificates.get_path("ca")];
    assert_contains(&run_pagefork(url, &created.token, &arguments).await.unwrap(), "main");
    let runner = ["branch", "run", "acme", "--ca-file", &certificates.get_path("ca"), "--"];
    let arguments =
        [&runner[..], &[env!("CARGO_BIN_EXE_pagefork"), "branch", "list", "acme"]].concat();
    assert_contains(&run_pagefork(url, &created.token, &arguments).await.unwrap(), "branch-");
}

#[tokio::test]
async fn use_renewed_certificate_once_its_key_matches() {
    let (old, new) = (Certificates::generate(), Certificates::generate());
    let cluster = old.start_cluster().await;
    let open_client = old.create_client(&cluster);
    open_client.check_health().await.unwrap();

    fs::rename(new.get_path("chain"), old.get_path("chain")).unwrap();
    let node = cluster.get_node(cluster.list_node_ids(NodeRole::Query)[0]);
    let has_warned = async || node.read_log_tail(100).contains("keeping the previous TLS");
    wait_until(has_warned, TEST_TIMEOUT).await;
    old.create_client(&cluster).check_health().await.unwrap();

    fs::rename(new.get_path("key"), old.get_path("key")).unwrap();
    wait_until(async || new.create_client(&cluster).check_health().await.is_ok(), TEST_TIMEOUT)
        .await;
    let result = old.create_client(&cluster).check_health().await;
    assert!(matches!(result, Err(ApiError::Connect { .. })), "{result:?}");
}

#[tokio::test]
async fn refuse_to_start_without_usable_tls() {
    let (first, second) = (Certificates::generate(), Certificates::generate());
    let (data, secret) = (first.get_path("data"), first.get_path("secret"));
    fs::write(&secret, "s".repeat(32)).unwrap();
    let (chain, other_key) = (first.get_path("chain"), second.get_path("key"));
    let node = ["node", "--role=query", "--listen=127.0.0.1:1", "--join=127.0.0.1:1"];
    for (arguments, expected_text) in [
        (vec!["up", "--listen=0.0.0.0:0"], "--allow-plaintext"),
        (vec!["up", "--listen=[::]:0"], "--allow-plaintext"),
        (
            [&node[..], &["--secret-file", &secret, "--http-listen=0.0.0.0:0"]].concat(),
            "--allow-plaintext",
        ),
        (vec!["up", "--tls-cert", &chain], "--tls-key"),
        (vec!["up", "--tls-cert", &chain, "--tls-key", &other_key], "cannot use key"),
        (vec!["up", "--tls-cert", &chain, "--tls-key", &chain], "not a PEM private key"),
        (vec!["up", "--tls-cert", &other_key, "--tls-key", &other_key], "not a PEM certificate"),
    ] {
        let arguments = [&arguments[..], &["--data-dir", &data]].concat();
        assert_contains(&run_pagefork("", "", &arguments).await.unwrap_err(), expected_text);
    }
}

#[tokio::test]
#[ignore = "needs sqlite3"]
async fn serve_the_sqlite_extension_over_tls() {
    let certificates = Certificates::generate();
    let cluster = certificates.start_cluster().await;
    let created = create_tenant(&certificates.create_client(&cluster), "acme", "secret").await;
    let run_shell = async |certificates: &Certificates| {
        let parameters = format!("&ca_file={}", certificates.get_path("ca"));
        let sql =
            "INSERT INTO markers VALUES (randomblob(3000000)); SELECT min(marker) FROM markers";
        run_sqlite_shell(&created.tenant.url, &created.token, &parameters, sql).await
    };
    assert_eq!(run_shell(&certificates).await.unwrap(), "secret\n");
    assert_contains(&run_shell(&Certificates::generate()).await.unwrap_err(), "certificate");
}
