use pagefork_sdk::{
    CreateBranchRequest, ListOptions, Method, UpdateBranchRequest, encode_path_segment,
};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use serde_json::json;

use crate::rest_api::fixture::*;

#[tokio::test]
async fn fork_with_defaults_and_isolate_writes() {
    let fixture = Fixture::start().await;
    let head_lsn = fixture.insert_item("main", "before").await;
    let (status, fork) = send_request(&fixture.owners[1], "POST", BRANCHES_PATH, "").await;
    assert_eq!((status, &fork["parent"]), (201, &json!("main")));
    assert_eq!((&fork["fork_lsn"], &fork["head_lsn"]), (&json!(head_lsn), &json!(head_lsn)));
    let name = fork["name"].as_str().unwrap();
    fixture.fork_branch("sibling", "main").await;

    fixture.insert_item("main", "parent").await;
    let commit_lsn = fixture.insert_item(name, "child").await;
    assert_eq!(fixture.list_items("main").await, ["before", "parent"]);
    assert_eq!(fixture.list_items(name).await, ["before", "child"]);
    assert_eq!(fixture.list_items("sibling").await, ["before"]);
    assert_eq!(fixture.owners[1].get_branch(TENANT, name).await.unwrap().head_lsn, commit_lsn);

    let orphan = CreateBranchRequest::new("orphan", "missing");
    assert_rejected(
        fixture.owners[1].create_branch(TENANT, &orphan).await,
        404,
        "branch_not_found",
    );
}

#[tokio::test]
async fn address_git_branch_names_by_url() {
    let fixture = Fixture::start().await;
    let names =
        ["feature/ABC-12", "renovate/@types/node-20.x", "größe/分支", "a%2Fb#1+&", "x/reset"];
    for name in names {
        fixture.fork_branch(name, "main").await;
        fixture.insert_item(name, name).await;
        for owner in &fixture.owners {
            let branch = owner.get_branch(TENANT, name).await.unwrap();
            assert_eq!(branch.name, name);
            let path = branch.url.strip_prefix(owner.get_url()).expect("the URL names this node");
            assert!(path.is_ascii() && path.ends_with('/') && !path.contains(['@', '#']), "{path}");
            let body =
                json!({"requests": [{"type": "execute", "stmt": {"sql": "SELECT * FROM items"}}]});
            let (_, response) =
                send_request(owner, "POST", &format!("{path}v2/pipeline"), &body.to_string()).await;
            assert_eq!(response["results"][0]["response"]["result"]["rows"][0][0]["value"], name);
        }
        let path = format!("{BRANCHES_PATH}/{}", encode_path_segment(name));
        assert_eq!(send_request(&fixture.owners[1], "DELETE", &path, "").await.0, 204);
        assert_eq!(send_request(&fixture.owners[0], "GET", &path, "").await.0, 404);
    }

    let (path, headers) = (format!("{BRANCHES_PATH}/main"), [("host", "db.test:8080")]);
    let response = fixture.owners[0].send_raw(Method::GET, &path, &headers, "").await.unwrap();
    let branch: pagefork_sdk::Branch = response.parse_json().unwrap();
    assert_eq!(branch.url, "http://db.test:8080/db/acme/main/");
}

#[tokio::test]
async fn reject_duplicate_name_unless_if_not_exists() {
    let fixture = Fixture::start().await;
    let [first, second] = &fixture.owners;
    let body = r#"{"name": "ci", "ttl_seconds": 600, "if_not_exists": true}"#;
    let (status, created) = send_request(first, "POST", BRANCHES_PATH, body).await;
    assert_eq!(status, 201);
    fixture.insert_item("ci", "kept").await;
    let (status, existing) = send_request(second, "POST", BRANCHES_PATH, body).await;
    assert_eq!((status, &existing["id"]), (200, &created["id"]));
    let [old_expiry, new_expiry]: [jiff::Timestamp; 2] =
        [created, existing].map(|branch| branch["expires_at"].as_str().unwrap().parse().unwrap());
    assert!(new_expiry > old_expiry);
    assert_eq!(fixture.list_items("ci").await, ["kept"]);

    fixture.fork_branch("other", "main").await;
    for body in [r#"{"name": "ci"}"#, r#"{"name": "ci", "parent": "other", "if_not_exists": true}"#]
    {
        let (status, error) = send_request(second, "POST", BRANCHES_PATH, body).await;
        assert_eq!((status, &error["code"]), (409, &json!("already_exists")));
    }
}

#[tokio::test]
async fn apply_repeated_branch_request_once() {
    let fixture = Fixture::start().await;
    let create_clients =
        |key| fixture.owners.each_ref().map(|owner| owner.with_idempotency_key(key).unwrap());
    let [first, second] = create_clients("fork");
    let request = CreateBranchRequest::default();
    let (left, right) =
        tokio::join!(first.create_branch(TENANT, &request), second.create_branch(TENANT, &request));
    let name = left.unwrap().name;
    assert_eq!(right.unwrap().name, name);
    assert_eq!(first.get_usage(TENANT).await.unwrap().fork_count, 1);
    let other_request = CreateBranchRequest::new("other", "main");
    assert_rejected(second.create_branch(TENANT, &other_request).await, 400, "invalid_argument");

    let [first, second] = create_clients("delete");
    first.delete_branch(TENANT, &name, true).await.unwrap();
    let successor = fixture.fork_branch(&name, "main").await;
    second.delete_branch(TENANT, &name, true).await.unwrap();
    assert_eq!(second.get_branch(TENANT, &name).await.unwrap().id, successor.id);
}

#[tokio::test]
async fn page_through_branches_while_they_change() {
    let fixture = Fixture::start().await;
    let mut expected_names = Vec::from_iter((0..1100).map(|index| format!("b/{index:04}")));
    for names in expected_names.chunks(50) {
        futures_util::future::join_all(names.iter().map(|name| fixture.fork_branch(name, "main")))
            .await;
    }
    expected_names.push("main".into());
    let branches = fixture.owners[1].list_all_branches(TENANT, false).await.unwrap();
    assert_eq!(Vec::from_iter(branches.into_iter().map(|branch| branch.name)), expected_names);

    let mut options = ListOptions { limit: Some(100), ..Default::default() };
    let mut names = Vec::new();
    for owner in fixture.owners.iter().cycle() {
        let page = owner.list_branches(TENANT, &options).await.unwrap();
        assert_eq!(page.branches.len(), if page.next_cursor.is_some() { 100 } else { 1 });
        names.extend(page.branches.into_iter().map(|branch| branch.name));
        let Some(cursor) = page.next_cursor else { break };
        options.cursor = Some(cursor);
        owner.delete_branch(TENANT, names.last().unwrap(), false).await.unwrap();
    }
    assert_eq!(names, expected_names);

    let mut options = ListOptions { limit: Some(6), deleted: true, cursor: None };
    for expected_count in [6, 5] {
        let page = fixture.owners[0].list_branches(TENANT, &options).await.unwrap();
        assert_eq!(page.branches.len(), expected_count);
        options.cursor = page.next_cursor;
    }
    assert_eq!(options.cursor, None);
}

#[tokio::test]
async fn expire_branch_and_keep_its_child() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[1];
    for name in ["expiring", "kept"] {
        let request = CreateBranchRequest {
            ttl_seconds: Some(3600),
            ..CreateBranchRequest::new(name, "main")
        };
        owner.create_branch(TENANT, &request).await.unwrap();
    }
    fixture.insert_item("expiring", "inherited").await;
    fixture.fork_branch("child", "expiring").await;
    for (name, ttl_seconds) in [("kept", None), ("expiring", Some(1))] {
        let update = UpdateBranchRequest { ttl_seconds: Some(ttl_seconds), protected: None };
        let branch = owner.update_branch(TENANT, name, &update).await.unwrap();
        assert_eq!(branch.expires_at.is_some(), ttl_seconds.is_some());
    }

    wait_until(async || owner.get_branch(TENANT, "expiring").await.is_err(), TEST_TIMEOUT).await;
    assert_rejected(owner.get_branch(TENANT, "expiring").await, 404, "branch_not_found");
    assert_eq!(owner.list_all_branches(TENANT, true).await.unwrap(), []);
    assert_eq!(owner.get_branch(TENANT, "kept").await.unwrap().expires_at, None);
    assert_eq!(fixture.list_items("child").await, ["inherited"]);
}

#[tokio::test]
async fn read_raw_pages_from_storage() {
    let fixture = Fixture::start().await;
    let owner = &fixture.owners[0];
    let first_lsn = fixture.insert_item("main", "first-marker").await;
    let head_lsn = fixture.insert_item("main", "second-marker").await;
    let path = format!("{BRANCHES_PATH}/main/pages/0");
    let response = owner.send_raw(Method::GET, &path, &[], "").await.unwrap();
    assert_eq!(response.headers["content-type"], "application/octet-stream");
    assert_eq!((response.get_lsn(), response.body.len()), (Some(head_lsn), 4096));
    assert!(response.body.starts_with(b"SQLite format 3\0"));

    for (lsn, has_second_marker) in [(Some(first_lsn), false), (Some(head_lsn), true), (None, true)]
    {
        let page = owner.read_page(TENANT, "main", 1, lsn).await.unwrap();
        let text = String::from_utf8_lossy(&page);
        assert!(text.contains("first-marker"));
        assert_eq!(text.contains("second-marker"), has_second_marker);
    }
    for page_number in [2, u32::MAX - 1] {
        assert_eq!(
            owner.read_page(TENANT, "main", page_number, None).await.unwrap(),
            [0; 4096][..]
        );
    }
    let future_page = owner.read_page(TENANT, "main", 0, Some(head_lsn + 1000)).await;
    assert_rejected(future_page, 400, "invalid_argument");
    fixture.fork_branch("fork", "main").await;
    let early_page = owner.read_page(TENANT, "fork", 0, Some(first_lsn)).await;
    assert_rejected(early_page, 410, "position_not_retained");

    // This node wrote the page and has it cached.
    fixture.cluster.kill_nodes(&fixture.cluster.list_node_ids(NodeRole::Storage)).await;
    assert_rejected(owner.read_page(TENANT, "main", 1, None).await, 503, "unavailable");
    assert_rejected(owner.get_usage(TENANT).await, 503, "unavailable");
}
