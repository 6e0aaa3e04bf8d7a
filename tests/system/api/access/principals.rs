//! No token shares its outcomes, batons or permissions with another, even if both have one ID or are admin tokens.

use futures_util::{StreamExt, stream};
use pagefork_protocol::{
    Request,
    backup::{HTTP_PATH_PREFIX, SubmitRecord},
    record::{Commit, Record},
};
use pagefork_sdk::{
    AdminRole, ApiClient, AuditOptions, CreateBranchRequest, CreateTenantRequest,
    CreateTokenRequest, KeyKind, Method, RotateKeyRequest, TokenAccess,
};
use pagefork_test_support::assert_contains;
use pagefork_types::{Lsn, TenantId, TimelineId, codec};

use crate::access::{
    admin_tokens::{create_operator, run_command},
    fixture::*,
};

fn use_constant_key(client: &ApiClient) -> ApiClient {
    client.with_idempotency_key("constant").unwrap()
}

#[tokio::test]
async fn refuse_and_audit_the_writes_of_a_restore_to_a_live_tenant() {
    let (cluster, directory) = (start_cluster().await, tempfile::tempdir().unwrap());
    create_tenant(&cluster.client, "acme", "marker").await;
    let main = cluster.client.get_branch("acme", "main").await.unwrap();
    let (tenant_id, timeline_id) = (TenantId(main.tenant_id), TimelineId(main.timeline_id));
    let truncation = Record::Commit(Commit {
        timeline_id,
        base_lsn: Lsn(main.head_lsn),
        attributes: Default::default(),
        discards: Vec::new(),
        stage_id: None,
        pages: Default::default(),
        may_use_storage_reserve: false,
    });
    let stage = Record::BeginStage { timeline_id, may_use_storage_reserve: false };
    for (name, role) in [("nightly", AdminRole::Backup), ("ada", AdminRole::Full)] {
        let client = create_operator(&cluster, name, role).await;
        for record in [truncation.clone(), stage.clone()] {
            let path = format!("{HTTP_PATH_PREFIX}{}", SubmitRecord::METHOD);
            let body = codec::encode(&SubmitRecord { tenant_id, record });
            assert_eq!(client.send_raw(Method::POST, &path, &[], body).await.unwrap().status, 403);
        }
        let location = directory.path().join(name);
        run_command(&client, &format!("backup create {}", location.display())).await.unwrap();
        let mut events =
            cluster.client.list_audit_events(&Default::default()).await.unwrap().events;
        events.retain(|it| it.actor == format!("admin:{name}"));
        assert_eq!(events.iter().filter(|it| it.outcome == "permission_denied").count(), 2);
        events.retain(|it| it.action == "BACKUP");
        assert_eq!(Vec::from_iter(events.iter().map(|it| it.tenant.as_deref())), [Some("acme")]);
    }
    assert_eq!(read_marker(&cluster.client, "acme", "main").await.unwrap(), "marker");
}

#[tokio::test]
async fn separate_the_idempotency_keys_of_tokens_with_one_id() {
    let cluster = start_cluster().await;
    create_tenant(&cluster.client, "acme", "marker").await;
    let fork_token = create_token(&cluster.client, TokenAccess::Fork, None).await.token;
    let runner = use_constant_key(&cluster.create_client(0, &fork_token));
    let create_run_token = async |client: &ApiClient, branch: &str, ttl_seconds| {
        let request = CreateTokenRequest {
            access: TokenAccess::Run,
            branch: Some(branch.into()),
            ttl_seconds,
        };
        client.create_token("acme", &request).await
    };
    let start_job = async |branch, ttl_seconds| {
        let token = create_run_token(&runner, branch, ttl_seconds).await.unwrap().token;
        use_constant_key(&cluster.create_client(0, &token))
    };
    for name in ["first", "second"] {
        create_branch(&cluster.create_client(0, &fork_token), "acme", name).await;
    }
    let jobs = [start_job("first", None).await, start_job("second", Some(600)).await];
    let error = create_run_token(&jobs[1], "first", None).await.unwrap_err();
    assert_eq!(error.get_code(), Some("branch_not_found"));

    create_run_token(&jobs[0], "first", None).await.unwrap();
    let expiring_job = start_job("first", Some(600)).await;
    assert!(create_run_token(&expiring_job, "first", None).await.unwrap().expires_at.is_some());

    let request = CreateBranchRequest::default();
    for (job, parent) in jobs.iter().zip(["first", "second"]) {
        let fork = job.create_branch("acme", &request).await.unwrap();
        assert_eq!(fork.parent.as_deref(), Some(parent));
        assert_eq!(job.create_branch("acme", &request).await.unwrap().id, fork.id);
    }

    // Each token's `tenant_not_found` is final.
    let jobs = jobs.map(|job| job.with_idempotency_key("refused").unwrap());
    cluster.client.delete_tenant("acme", false).await.unwrap();
    for job in &jobs {
        assert_eq!(job.create_branch("acme", &request).await.unwrap_err().get_status(), Some(404));
    }
    cluster.client.undelete_tenant("acme", &Default::default()).await.unwrap();
    for job in &jobs {
        assert_eq!(job.create_branch("acme", &request).await.unwrap_err().get_status(), Some(412));
    }
}

#[tokio::test]
async fn separate_the_idempotency_keys_of_admin_tokens() {
    let cluster = start_cluster().await;
    create_tenant(&cluster.client, "acme", "marker").await;
    let ada = use_constant_key(&create_operator(&cluster, "ada", AdminRole::Full).await);
    let first_token = use_constant_key(&cluster.client).rotate_tokens("acme").await.unwrap();
    let second_token = ada.rotate_tokens("acme").await.unwrap();
    assert_ne!(first_token.id, second_token.id);
    assert_eq!(ada.rotate_tokens("acme").await.unwrap().id, second_token.id);
}

#[tokio::test]
async fn separate_the_idempotency_keys_of_an_admin_token_and_its_successor() {
    let cluster = start_cluster().await;
    let mut admin = use_constant_key(&cluster.client);
    for _ in 0..2 {
        admin.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
        admin.get_tenant("acme").await.unwrap();
        admin.delete_tenant("acme", true).await.unwrap();
        let request = RotateKeyRequest { kind: KeyKind::Admin, overlap_seconds: None };
        let token = admin.rotate_key(&request).await.unwrap().admin_token.unwrap();
        assert_eq!(admin.list_keys().await.unwrap_err().get_status(), Some(401));
        admin = use_constant_key(&admin.with_token(&token).unwrap());
    }
}

#[tokio::test]
async fn refuse_the_baton_of_another_admin_token() {
    let cluster = start_cluster().await;
    create_tenant(&cluster.client, "acme", "marker").await;
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    let grace = create_operator(&cluster, "grace", AdminRole::Full).await;
    let mut stream = ada.open_stream("acme", "main");
    stream.execute("BEGIN").await.unwrap();
    stream.set_client(&grace);
    assert_contains(&stream.execute("COMMIT").await.unwrap_err().to_string(), "baton");
}

#[tokio::test]
async fn revoke_the_tokens_that_a_full_admin_token_has_obtained() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    create_tenant(admin, "acme", "marker").await;
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    let grace = create_operator(&cluster, "grace", AdminRole::Full).await;
    let rotated_token = ada.rotate_tokens("acme").await.unwrap().token;
    let revoked_tokens = [
        create_token(&cluster.create_client(0, &rotated_token), TokenAccess::Read, None)
            .await
            .token,
        create_token(&ada, TokenAccess::Write, None).await.token,
        ada.create_tenant(&CreateTenantRequest::new("beta")).await.unwrap().token,
        rotated_token,
    ];
    let kept_token = create_token(&grace, TokenAccess::Read, None).await;
    let key_id = admin.list_admin_tokens().await.unwrap()[0].id;
    for _ in 0..2 {
        admin.revoke_admin_token(key_id).await.unwrap();
    }
    let mut tokens = admin.list_tokens("acme", &Default::default()).await.unwrap().tokens;
    tokens.retain(|it| it.created_at.is_some());
    assert_eq!(Vec::from_iter(tokens.iter().map(|it| &it.id)), [&kept_token.id]);
    assert_eq!(admin.list_keys().await.unwrap().len(), 2);
    let request = RotateKeyRequest { kind: KeyKind::Admin, overlap_seconds: None };
    admin.rotate_key(&request).await.unwrap();
    for token in revoked_tokens {
        let client = cluster.create_client(0, &token);
        assert_eq!(client.send_raw(Method::GET, "/v1/token", &[], "").await.unwrap().status, 401);
    }
    read_marker(&cluster.create_client(0, &kept_token.token), "acme", "main").await.unwrap();
}

#[tokio::test]
async fn evict_only_the_audit_events_of_the_admin_token_that_has_the_most() {
    const MAX_EVENT_COUNT: usize = 50_000;
    let cluster = start_cluster().await;
    cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    let prometheus = &create_operator(&cluster, "prometheus", AdminRole::Metrics).await;
    let send_refused_request = async |_| {
        assert_eq!(
            prometheus.delete_tenant("other", true).await.unwrap_err().get_status(),
            Some(403)
        )
    };
    stream::iter(0..MAX_EVENT_COUNT).for_each_concurrent(256, send_refused_request).await;
    let options = AuditOptions { tenant: Some("acme".into()), ..Default::default() };
    let events = cluster.client.list_audit_events(&options).await.unwrap().events;
    assert_eq!(Vec::from_iter(events.iter().map(|it| &it.action)), ["POST /v1/tenants"]);
}

#[tokio::test]
async fn list_a_token_with_its_signed_expiry() {
    let cluster = start_cluster().await;
    cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    let request =
        CreateTokenRequest { access: TokenAccess::Read, branch: None, ttl_seconds: Some(600) };
    let token = cluster.client.create_token("acme", &request).await.unwrap();
    let tokens = cluster.client.list_tokens("acme", &Default::default()).await.unwrap().tokens;
    assert_eq!(tokens.iter().find(|it| it.id == token.id).unwrap().expires_at, token.expires_at);
}

#[tokio::test]
async fn list_a_fork_token_after_the_purge_of_its_branch() {
    let cluster = start_cluster().await;
    create_tenant(&cluster.client, "acme", "marker").await;
    let token = create_token(&cluster.client, TokenAccess::Fork, Some("target")).await;
    let request = CreateBranchRequest::new("job", "target");
    cluster.create_client(0, &token.token).create_branch("acme", &request).await.unwrap();
    for (branch, is_listed) in [("target", true), ("job", false)] {
        cluster.client.delete_branch("acme", branch, true).await.unwrap();
        let tokens = cluster.client.list_tokens("acme", &Default::default()).await.unwrap().tokens;
        assert_eq!(tokens.iter().any(|it| it.id == token.id), is_listed, "branch={branch}");
    }
}

#[tokio::test]
async fn list_no_admin_token_as_a_creator() {
    let cluster = start_cluster().await;
    cluster.client.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    let token = create_token(&ada, TokenAccess::Read, None).await;
    let tokens = ada.list_tokens("acme", &Default::default()).await.unwrap().tokens;
    assert_eq!(tokens.iter().find(|it| it.id == token.id).unwrap().creator_id, None);
}

#[tokio::test]
async fn audit_a_token_that_has_ended_with_its_admin_token() {
    let cluster = start_cluster().await;
    let admin = &cluster.client;
    let ada = create_operator(&cluster, "ada", AdminRole::Full).await;
    let tenant = ada.create_tenant(&CreateTenantRequest::new("acme")).await.unwrap();
    run_command(admin, "admin-token revoke ada").await.unwrap();
    cluster.create_client(0, &tenant.token).delete_branch("acme", "main", true).await.unwrap_err();
    let event = &admin.list_audit_events(&Default::default()).await.unwrap().events[0];
    assert_eq!(
        [&event.actor, &event.outcome],
        [&format!("token:{}", tenant.token_id), "unauthenticated"]
    );
}
