//! The commands behind a proxy that repeats a request or loses a response.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU32, Ordering},
};

use axum::{
    Router,
    body::{Body, Bytes},
    http::{HeaderMap, Method, StatusCode, Uri},
    response::IntoResponse,
};
use pagefork_sdk::{CreateBranchRequest, CreateTenantRequest};
use pagefork_test_support::{assert_contains, capture_output, create_client_command};
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::operations::fixture::{BINARY_PATH, Fixture};

#[derive(Clone, Copy, PartialEq)]
pub enum ProxyFault {
    RepeatRequests,
    LoseCommitResponse,
    /// Replaces the response to the first request whose path has this suffix by an HTML page.
    ReplaceResponse(&'static str, StatusCode),
    /// Replaces the branch `pr-1` by a permanent one before the first change whose path has this suffix.
    ReplaceBranch(&'static str),
    /// Answers this many forks as an overloaded query node does. A delayed copy of each is applied nevertheless.
    RefuseForks(u32),
    /// Sends the first `PATCH` again after each one, without its `Idempotency-Key`.
    RepeatFirstUpdate,
}

/// Returns the URL and the task of a proxy that has `fault`.
pub fn start_proxy(
    fixture: &Fixture,
    fault: ProxyFault,
    listener: TcpListener,
) -> (String, AbortOnDropHandle<std::io::Result<()>>) {
    let is_fault_pending = Arc::new(AtomicBool::new(true));
    let fork_count = Arc::new(AtomicU32::new(0));
    let first_update = Arc::new(OnceLock::new());
    let client = fixture.admin.clone();
    let forward_request = move |method: Method, uri: Uri, headers: HeaderMap, body: Bytes| async move {
        let repeated_update = (fault == ProxyFault::RepeatFirstUpdate && method == Method::PATCH)
            .then(|| first_update.get_or_init(|| (headers["pagefork-if"].clone(), body.clone())));
        let headers = headers.iter().map(|(name, value)| (name.as_str(), value.to_str().unwrap()));
        let (headers, path) = (Vec::from_iter(headers), uri.to_string());
        if let ProxyFault::RefuseForks(count) = fault
            && path.ends_with("/branches")
            && fork_count.fetch_add(1, Ordering::SeqCst) < count
        {
            client.send_raw(method, &path, &headers, body).await.unwrap();
            let body = r#"{"code": "overloaded", "message": "repeat the request"}"#;
            return (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")], body).into_response();
        }
        if fault == ProxyFault::RepeatRequests {
            client.send_raw(method.clone(), &path, &headers, body.clone()).await.unwrap();
        }
        let take_fault =
            |suffix| path.ends_with(suffix) && is_fault_pending.swap(false, Ordering::SeqCst);
        if matches!(fault, ProxyFault::ReplaceBranch(suffix) if !method.is_safe() && take_fault(suffix))
        {
            client.delete_branch("acme", "pr-1", false).await.unwrap();
            client.create_branch("acme", &CreateBranchRequest::new("pr-1", "main")).await.unwrap();
        }
        let has_commit = String::from_utf8_lossy(&body).contains("COMMIT");
        let response = client.send_raw(method, &path, &headers, body).await.unwrap();
        if let Some((precondition, body)) = repeated_update {
            let headers = [("pagefork-if", precondition.to_str().unwrap())];
            client.send_raw(Method::PATCH, &path, &headers, body.clone()).await.unwrap();
        }
        if let ProxyFault::ReplaceResponse(suffix, status) = fault
            && take_fault(suffix)
        {
            return (status, Body::from("<h1>Error</h1>")).into_response();
        }
        let chunk = match fault == ProxyFault::LoseCommitResponse && has_commit {
            true => Err("the response is lost"),
            false => Ok(response.body),
        };
        (response.status, Body::from_stream(futures_util::stream::iter([chunk]))).into_response()
    };
    let url = format!("http://{}", listener.local_addr().unwrap());
    let server = axum::serve(listener, Router::new().fallback(forward_request));
    (url, AbortOnDropHandle::new(tokio::spawn(server.into_future())))
}

/// Runs a command with the admin token through a proxy that has `fault`.
async fn run_behind_proxy(
    fixture: &Fixture,
    fault: ProxyFault,
    arguments: &[&str],
) -> Result<String, String> {
    let (url, _server) =
        start_proxy(fixture, fault, TcpListener::bind("127.0.0.1:0").await.unwrap());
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

#[tokio::test]
async fn interpret_the_error_page_of_a_proxy() {
    let fixture = Fixture::start().await;
    let fault = ProxyFault::ReplaceResponse("/branches", StatusCode::SERVICE_UNAVAILABLE);
    run_behind_proxy(&fixture, fault, &["branch", "run", "acme", "--", "true"]).await.unwrap();
    fixture.assert_no_change().await;
    let fault = ProxyFault::ReplaceResponse("/cursor", StatusCode::BAD_GATEWAY);
    let result =
        run_behind_proxy(&fixture, fault, &["sql", "acme", "main", "DELETE FROM users"]).await;
    assert_contains(&result.unwrap_err(), "hint: the request may have been applied");
}

#[tokio::test]
async fn report_a_committed_script_as_successful_when_closing_fails() {
    let fixture = Fixture::start().await;
    let fault = ProxyFault::ReplaceResponse("/pipeline", StatusCode::SERVICE_UNAVAILABLE);
    let run_sql =
        async |sql| run_behind_proxy(&fixture, fault, &["sql", "acme", "main", sql]).await;
    run_sql("INSERT INTO users VALUES ('')").await.unwrap();
    run_sql("BEGIN; INSERT INTO users VALUES (''); COMMIT;").await.unwrap();
    for sql in ["/* a */ BEGIN; DELETE FROM users", "SAVEPOINT a; DELETE FROM users"] {
        assert_contains(&run_sql(sql).await.unwrap_err(), "may have been applied");
    }
    assert_eq!(fixture.count_users("main").await, 3);
}

#[tokio::test]
async fn repeat_a_fork_that_an_overloaded_node_refuses() {
    let fixture = Fixture::start().await;
    let arguments = ["branch", "create", "acme", "pr-1"];
    run_behind_proxy(&fixture, ProxyFault::RefuseForks(2), &arguments).await.unwrap();
    assert_eq!(fixture.list_branch_names(false).await, ["main", "pr-1"]);
}

#[tokio::test]
async fn keep_a_fork_despite_a_delayed_renewal() {
    let fixture = Fixture::start().await;
    let fail_after_renewal = r#"show_fork() { "$0" branch show acme "$PAGEFORK_BRANCH" --json; }
        first_state=$(show_fork); while [ "$(show_fork)" = "$first_state" ]; do sleep 0.2; done; exit 1"#;
    let mut arguments =
        Vec::from_iter("branch run acme --ttl 21 --keep-on-failure 2h -- sh -c".split(' '));
    arguments.extend([fail_after_renewal, BINARY_PATH]);
    let result = run_behind_proxy(&fixture, ProxyFault::RepeatFirstUpdate, &arguments).await;
    assert_contains(&result.unwrap_err(), "is kept for 7200 s");
    let fork = &fixture.admin.list_all_branches("acme", false).await.unwrap()[0];
    assert!(fork.expires_at.unwrap().duration_since(fork.created_at).as_secs() >= 7200, "{fork:?}");
}
