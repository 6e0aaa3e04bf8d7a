//! The commands behind a proxy that repeats a request or loses a response.

use axum::{
    Router,
    body::{Body, Bytes},
    http::{HeaderMap, Method, Uri},
};
use pagefork_sdk::{CreateBranchRequest, CreateTenantRequest};
use pagefork_test_support::{assert_contains, capture_output, create_client_command};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::fixture::{BINARY_PATH, Fixture};

#[derive(Clone, Copy, PartialEq)]
enum ProxyFault {
    RepeatRequests,
    LoseCommitResponse,
}

/// Runs a command with the admin token through a proxy that has `fault`.
async fn run_behind_proxy(
    fixture: &Fixture,
    fault: ProxyFault,
    arguments: &[&str],
) -> Result<String, String> {
    let client = fixture.admin.clone();
    let forward_request = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let headers = headers.iter().map(|(name, value)| (name.as_str(), value.to_str().unwrap()));
        let (headers, path) = (Vec::from_iter(headers), uri.to_string());
        if fault == ProxyFault::RepeatRequests {
            client.send_raw(method.clone(), &path, &headers, body.clone()).await.unwrap();
        }
        let has_commit = String::from_utf8_lossy(&body).contains("COMMIT");
        let response = client.send_raw(method, &path, &headers, body).await.unwrap();
        let chunk = match fault == ProxyFault::LoseCommitResponse && has_commit {
            true => Err("the response is lost"),
            false => Ok(response.body),
        };
        (response.status, Body::from_stream(futures_util::stream::iter([chunk])))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = axum::serve(listener, Router::new().fallback(forward_request));
    let _server = AbortOnDropHandle::new(tokio::spawn(server.into_future()));
    let token = fixture.cluster.get_description().admin_token;
    capture_output(create_client_command(BINARY_PATH, &url, &token).args(arguments)).await
}

#[tokio::test]
async fn apply_a_repeated_deletion_once() {
    let fixture = Fixture::start().await;
    let run_command = async |arguments: &str| {
        let arguments = Vec::from_iter(arguments.split(' '));
        run_behind_proxy(&fixture, ProxyFault::RepeatRequests, &arguments).await.unwrap()
    };
    for options in ["--yes", "--yes --purge"] {
        let request = CreateBranchRequest::new("staging", "main");
        fixture.admin.create_branch("acme", &request).await.unwrap();
        fixture.admin.create_tenant(&CreateTenantRequest::new("globex")).await.unwrap();
        run_command(&format!("branch delete acme staging {options}")).await;
        run_command(&format!("tenant delete globex {options}")).await;
    }
    assert_eq!(fixture.list_branch_names(true).await, ["staging"]);
    run_command("branch undelete acme staging").await;
    run_command("tenant undelete globex").await;
}

#[tokio::test]
async fn report_an_unknown_outcome_when_the_response_to_a_commit_is_lost() {
    let fixture = Fixture::start().await;
    // The transaction has more statements than one request.
    let script = format!("BEGIN; {} COMMIT;", "INSERT INTO users VALUES ('');".repeat(1100));
    let arguments = ["sql", "acme", "main", &script];
    let output =
        run_behind_proxy(&fixture, ProxyFault::LoseCommitResponse, &arguments).await.unwrap_err();
    assert_eq!(fixture.count_users("main").await, 1101);
    assert_contains(&output, "may have been applied");
    assert!(!output.contains("rolled back"), "{output}");
}
