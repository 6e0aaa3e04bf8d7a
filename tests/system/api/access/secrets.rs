//! Looks for secrets in everything that a cluster shows, at the most verbose log level.

use std::{fs, process::Stdio};

use pagefork_launcher::{ClusterDescription, ClusterDirectory};
use pagefork_sdk::{ApiClient, AuditOptions, KeyKind, Method, RotateKeyRequest, TokenAccess};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, create_client_command, wait_until};
use serde_json::{Value, json};

use crate::access::{fixture::*, routes::*};

/// Passes `token` wherever a user might by mistake, and returns the responses and error messages.
async fn misplace_token(admin: &ApiClient, token: &str) -> Vec<String> {
    let mut texts = Vec::new();
    for route in list_routes(admin).await {
        if route.template.contains("{tenant}") {
            texts.push(format!("{:?}", route.send_request(admin, token, token).await));
        }
    }
    let body = json!({"name": token, "engine": token}).to_string();
    for (method, path) in [
        (Method::POST, "/v1/tenants".to_owned()),
        (Method::GET, format!("/v1/tenants?{token}")),
        (Method::GET, format!("/{token}")),
        (Method::DELETE, format!("/v1/tenants/acme/tokens/{token}")),
        (Method::DELETE, format!("/v1/tenants/acme/branches/{token}")),
        (Method::POST, format!("/db/acme/main/v3/pipeline?authToken={token}")),
    ] {
        texts.push(format!("{:?}", admin.send_raw(method, &path, &[], body.clone()).await));
    }
    for url in
        [format!("http://user:{token}@127.0.0.1"), format!("{}?authToken={token}", admin.get_url())]
    {
        texts.push(run_pagefork(&url, token, &["tenant", "list"]).await.unwrap_err());
        texts.push(run_pagefork(&url, token, &["tenant", "--help"]).await.unwrap());
    }
    for arguments in
        [["branch", "list", token], ["tenant", "list", token], ["audit", "--token-file", token]]
    {
        texts.push(run_pagefork(admin.get_url(), token, &arguments).await.unwrap_err());
    }
    texts
}

#[tokio::test]
async fn keep_secrets_out_of_logs_arguments_errors_metrics_and_urls() {
    let directory = ClusterDirectory::create_temporary().unwrap();
    let path = directory.get_path();
    let output_file = tempfile::NamedTempFile::new().unwrap();
    let open_output = || Stdio::from(output_file.as_file().try_clone().unwrap());
    let mut command = create_client_command(BINARY_PATH, "", "");
    command.args([
        "up",
        "--listen=127.0.0.1:0",
        "--query-nodes=2",
        "--log-nodes=1",
        "--storage-nodes=1",
        "--controller-nodes=1",
    ]);
    command.arg("--data-dir").arg(path).stdout(open_output()).stderr(open_output());
    let mut up =
        command.envs([("PAGEFORK_LOG", "trace"), ("PAGEFORK_LOG_FORMAT", "json")]).spawn().unwrap();
    wait_until(async || ClusterDescription::get_path(path).exists(), TEST_TIMEOUT).await;
    let description = ClusterDescription::read_file(path).unwrap();
    let admin = ApiClient::new(&description.url, &description.admin_token).unwrap();

    let tenant = create_tenant(&admin, "acme", "content").await;
    let request = RotateKeyRequest { kind: KeyKind::Admin, overlap_seconds: Some(3600) };
    let tokens = [
        description.admin_token.clone(),
        admin.rotate_key(&request).await.unwrap().admin_token.unwrap(),
        tenant.token,
        create_token(&admin, TokenAccess::Read, None).await.token,
    ];
    let mut texts = vec![tenant.tenant.url];
    for token in &tokens {
        read_marker(&admin.with_token(token).unwrap(), "acme", "main").await.unwrap();
        let mut socket = Socket::request_marker(&description.url, "/db/acme/main/", token).await;
        assert_contains(&socket.read_responses().await, "content");
        texts.extend(misplace_token(&admin, token).await);
    }
    admin.delete_branch("acme", "target", false).await.unwrap();
    let read_audit_log =
        async || format!("{:?}", admin.list_audit_events(&AuditOptions::default()).await);
    wait_until(async || read_audit_log().await.contains("acme/branches/target"), TEST_TIMEOUT)
        .await;
    texts.extend([
        read_audit_log().await,
        admin.get_metrics().await.unwrap(),
        format!("{:?}", admin.get_cluster_status().await.unwrap()),
        format!("{:?}", admin.list_all_branches("acme", false).await.unwrap()),
        fs::read_to_string(&output_file).unwrap(),
    ]);
    let mut has_audit_line = false;
    for node in &description.nodes {
        texts.push(fs::read_to_string(format!("/proc/{}/cmdline", node.pid)).unwrap());
        let log = fs::read_to_string(&node.log_file).unwrap();
        for line in log.split_inclusive('\n').filter(|line| line.ends_with('\n')) {
            let record: Value = serde_json::from_str(line).expect(line);
            has_audit_line |= record["target"] == "audit" && record["actor"] == "admin:1";
            texts.push(line.to_owned());
        }
    }
    assert!(has_audit_line);
    up.kill().await.unwrap();

    // The signature is the secret part of a token. Its start also finds a truncated copy.
    let join_secret = fs::read_to_string(path.join("join-secret")).unwrap();
    for secret in
        tokens.iter().map(|token| token.rsplit('.').next().unwrap()).chain([&*join_secret])
    {
        for encoding in [secret[..16].to_owned(), hex::encode(&secret[..16])] {
            assert_eq!(texts.iter().find(|text| text.contains(&encoding)), None);
        }
    }
}
