//! `backup restore --keep-tokens`.

use futures_util::{StreamExt, stream};
use pagefork_protocol::backup::{ExportSigningKeys, MAX_TOKENS_PER_MESSAGE};
use pagefork_sdk::{
    AdminRole, CreateAdminTokenRequest, CreateTokenRequest, KeyKind, Method, PageOptions,
    RotateKeyRequest, Token, TokenAccess,
};
use pagefork_test_support::{TEST_TIMEOUT, TestCluster, assert_contains, wait_until};

use crate::{
    fixture::*,
    follow::{purge_tenant, start_with_tenants},
    proxy::ProxiedRequest,
};

async fn start_with_encryption(names: &[&str]) -> (TestCluster, Location) {
    let (cluster, mut location) = start_with_tenants(names).await;
    location.generate_key();
    (cluster, location)
}

async fn create_token(cluster: &TestCluster, access: TokenAccess, branch: Option<&str>) -> Token {
    let request = CreateTokenRequest { access, branch: branch.map(Into::into), ttl_seconds: None };
    cluster.client.create_token("acme", &request).await.unwrap()
}

/// Returns `w` for each of `branches` that `token` can write, `r` if it can only read it, and otherwise `-`.
async fn probe_access(cluster: &TestCluster, token: &str, branches: &[&str]) -> String {
    let (client, mut modes) = (cluster.create_client(0, token), String::new());
    for branch in branches {
        let can_run = async |sql| client.execute_sql("acme", branch, sql).await.is_ok();
        modes.push(
            match (
                can_run("SELECT id FROM t").await,
                can_run("UPDATE t SET data = randomblob(9)").await,
            ) {
                (_, true) => 'w',
                (true, false) => 'r',
                (false, false) => '-',
            },
        );
    }
    modes
}

/// Omits the checksums, which depend on the tenant's ID.
async fn list_token_ids(cluster: &TestCluster) -> Vec<String> {
    let (mut ids, mut options) = (Vec::new(), PageOptions::default());
    loop {
        let page = cluster.client.list_tokens("acme", &options).await.unwrap();
        ids.extend(page.tokens.iter().map(|token| token.id[..16].to_owned()));
        options.cursor = page.next_cursor;
        if options.cursor.is_none() {
            return ids;
        }
    }
}

pub async fn keep_scopes_and_revocations_through_two_restores() {
    let (mut cluster, location) = start_with_encryption(&[]).await;
    let mut tokens = vec![load_tenant(&cluster.client, "acme", 2).await];
    let mut branches = vec!["main".to_owned()];
    let revoked_later = create_token(&cluster, TokenAccess::Write, None).await;
    let mut former_clusters = Vec::new();
    for round in 0..2 {
        let [parent, fork, run, later] =
            ["parent", "fork", "run", "later"].map(|name| format!("{name}{round}"));
        fork_branch(&cluster.client, "acme", &parent, "main").await;
        for (access, child) in [
            (TokenAccess::Read, None),
            (TokenAccess::Write, None),
            (TokenAccess::Fork, Some(&fork)),
            (TokenAccess::Run, Some(&run)),
        ] {
            let token = create_token(&cluster, access, Some(&parent)).await.token;
            if let Some(child) = child {
                fork_branch(&cluster.create_client(0, &token), "acme", child, &parent).await;
            }
            tokens.push(token);
        }
        let revoked = create_token(&cluster, TokenAccess::Tenant, None).await;
        let request =
            CreateTokenRequest { access: TokenAccess::Read, branch: None, ttl_seconds: None };
        let derived =
            cluster.create_client(0, &revoked.token).create_token("acme", &request).await.unwrap();
        location.run_command(&cluster, "create").await;
        cluster.client.revoke_token("acme", &revoked.id).await.unwrap();
        assert_eq!(location.run_command(&cluster, "create").await["changed_tenant_count"], 1);
        tokens.extend([revoked.token, derived.token]);
        branches.extend([parent.clone(), fork.clone(), run, later.clone()]);

        let target = start_replacement_cluster(&cluster).await;
        location.run_command(&target, "restore --keep-tokens").await;
        assert_eq!(list_token_ids(&target).await, list_token_ids(&cluster).await);
        let parent_id = target.client.get_branch("acme", &parent).await.unwrap().id;
        assert_eq!(
            target.client.get_branch("acme", &fork).await.unwrap().parent_id,
            Some(parent_id)
        );
        let (names, mut all_modes) =
            (Vec::from_iter(branches.iter().map(String::as_str)), Vec::new());
        for cluster in [&cluster, &target] {
            fork_branch(&cluster.client, "acme", &later, "main").await;
            for token in &tokens {
                all_modes.push(probe_access(cluster, token, &names).await);
            }
        }
        let (expected_modes, modes) = all_modes.split_at(tokens.len());
        assert_eq!(modes, expected_modes);
        assert!(
            modes
                .iter()
                .map(|it| &it[..5])
                .take(7)
                .eq(["wwwww", "-r---", "-w---", "--w--", "-w-w-", "-----", "-----"]),
            "{modes:?}"
        );
        // Dropping a cluster removes the log nodes' marks of every cluster with its join secret.
        former_clusters.push(std::mem::replace(&mut cluster, target));
    }

    cluster.client.revoke_token("acme", &revoked_later.id).await.unwrap();
    assert_eq!(probe_access(&cluster, &revoked_later.token, &["main"]).await, "-");
    let keys = cluster.client.list_keys().await.unwrap();
    let key_id = keys.iter().find(|key| !key.current).unwrap().id;
    cluster.client.retire_key(key_id).await.unwrap();
    location.run_command(&cluster, "restore --keep-tokens").await;
    // The retired key is that of one of the two former clusters.
    let probe_both = async || {
        probe_access(&cluster, &tokens[1], &["parent0"]).await
            + &probe_access(&cluster, &tokens[7], &["parent1"]).await
    };
    assert!(matches!(probe_both().await.as_str(), "r-" | "-r"));
    cluster.client.rotate_tokens("acme").await.unwrap();
    assert_eq!(probe_both().await, "--");
}

pub async fn keep_later_revocations_in_a_restore_in_place() {
    let (cluster, location) = start_with_encryption(&["acme"]).await;
    let revoked = create_token(&cluster, TokenAccess::Write, None).await;
    let backup_id = get_id(&location.run_command(&cluster, "create").await);
    let kept = create_token(&cluster, TokenAccess::Read, Some("main")).await;
    cluster.client.revoke_token("acme", &revoked.id).await.unwrap();
    location.run_command(&cluster, "create").await;
    for _ in 0..2 {
        purge_tenant(&cluster, "acme").await;
        assert_eq!(probe_access(&cluster, &kept.token, &["main"]).await, "-");
        location.run_command(&cluster, &format!("restore {backup_id} --keep-tokens")).await;
        wait_until(
            async || probe_access(&cluster, &kept.token, &["main"]).await == "r",
            TEST_TIMEOUT,
        )
        .await;
        assert_eq!(probe_access(&cluster, &revoked.token, &["main"]).await, "-");
    }

    // Only the restored tenant has this revocation.
    cluster.client.revoke_token("acme", &kept.id).await.unwrap();
    location.run_command(&cluster, "create").await;
    purge_tenant(&cluster, "acme").await;
    location.run_command(&cluster, &format!("restore {backup_id} --keep-tokens")).await;
    assert_eq!(probe_access(&cluster, &kept.token, &["main"]).await, "-");
}

pub async fn refuse_the_tokens_of_other_tenants() {
    let (source, location) = start_with_encryption(&[]).await;
    let former_token = load_tenant(&source.client, "acme", 2).await;
    let former_id = source.client.get_tenant("acme").await.unwrap().id;
    purge_tenant(&source, "acme").await;
    let token = load_tenant(&source.client, "acme", 2).await;
    load_tenant(&source.client, "other", 2).await;
    location.run_command(&source, "create").await;
    let lost_token = source.client.rotate_tokens("acme").await.unwrap().token;

    let unrelated = start_cluster("1MiB").await;
    assert_contains(
        &location.capture_error(&unrelated, "restore --keep-tokens").await,
        "need the join secret",
    );
    assert!(unrelated.client.get_tenant("acme").await.is_err());

    let target = start_replacement_cluster(&source).await;
    load_tenant(&target.client, "acme", 2).await;
    assert_eq!(target.client.get_tenant("acme").await.unwrap().id, former_id);
    location.run_command(&target, "restore --keep-tokens --tenant other").await;
    assert_eq!(probe_access(&target, &former_token, &["main"]).await, "-");
    for (option, expected_mode) in [("", "-"), ("--keep-tokens", "w")] {
        purge_tenant(&target, "acme").await;
        location.run_command(&target, &format!("restore {option}")).await;
        let output =
            location.create_command(&target, "restore --keep-tokens").output().await.unwrap();
        let warnings = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{warnings}");
        assert_eq!(warnings.contains("\"acme\" was already restored without"), option.is_empty());
        assert_eq!(probe_access(&target, &token, &["main"]).await, expected_mode);
        assert_eq!(probe_access(&target, &former_token, &["main"]).await, "-");
    }
    // This begins the generation that the lost rotation began.
    target.client.rotate_tokens("acme").await.unwrap();
    assert_eq!(probe_access(&target, &lost_token, &["main"]).await, "-");
}

pub async fn restore_more_tokens_than_one_message_holds() {
    let (source, location) = start_with_encryption(&["acme"]).await;
    let create_and_revoke = async |_| {
        create_token(&source, TokenAccess::Read, None).await;
        let token = create_token(&source, TokenAccess::Tenant, None).await;
        source.client.revoke_token("acme", &token.id).await.unwrap();
        (token.id, token.token)
    };
    let revocations = stream::iter(0..MAX_TOKENS_PER_MESSAGE + 1).map(create_and_revoke);
    let mut revoked_tokens: Vec<_> = revocations.buffer_unordered(2).collect().await;
    revoked_tokens.sort();
    location.run_command(&source, "create").await;
    let target = start_replacement_cluster(&source).await;
    location.run_command(&target, "restore --keep-tokens").await;
    assert_eq!(list_token_ids(&target).await, list_token_ids(&source).await);
    for (_, token) in &revoked_tokens[MAX_TOKENS_PER_MESSAGE - 1..] {
        assert_eq!(probe_access(&target, token, &["main"]).await, "-");
    }
}

/// No backup has these revocations.
pub async fn keep_the_revocations_of_deleted_tenants() {
    let (cluster, location) = start_with_encryption(&["acme"]).await;
    let mut tokens = Vec::new();
    for _ in 0..3 {
        tokens.push(create_token(&cluster, TokenAccess::Write, None).await);
    }
    location.run_command(&cluster, "create").await;
    let replace_tenant = async || {
        let response = cluster.client.send_raw(Method::DELETE, "/v1/tenants/acme", &[], "").await;
        response.unwrap().check_status().unwrap();
        location.run_command(&cluster, "restore --keep-tokens").await;
        let mut modes = String::new();
        for token in &tokens {
            // SQL can select the deleted tenant for two more seconds.
            modes.push(if can_get_branch(&cluster, &token.token).await { 'w' } else { '-' });
        }
        modes
    };
    // The first revocation is in the backup's tenant, and the others are in its restored copies.
    for (token, expected_modes) in tokens.iter().zip(["-ww", "--w"]) {
        cluster.client.revoke_token("acme", &token.id).await.unwrap();
        assert_eq!(replace_tenant().await, expected_modes);
    }
    cluster.client.rotate_tokens("acme").await.unwrap();
    assert_eq!(replace_tenant().await, "---");
}

/// Returns the ID of a new `full` admin token, and a token of the tenant that it has created.
async fn create_token_with_admin(cluster: &TestCluster, name: &str) -> (u64, Token) {
    let request = CreateAdminTokenRequest { name: name.into(), role: AdminRole::Full };
    let admin = cluster.client.create_admin_token(&request).await.unwrap();
    let request =
        CreateTokenRequest { access: TokenAccess::Write, branch: None, ttl_seconds: None };
    let client = cluster.create_client(0, &admin.token.unwrap());
    (admin.id, client.create_token("acme", &request).await.unwrap())
}

pub async fn separate_the_admin_tokens_of_two_clusters() {
    let (source, location) = start_with_encryption(&["acme"]).await;
    let mut former_tokens = Vec::new();
    for name in ["a", "b", "c"] {
        former_tokens.push(create_token_with_admin(&source, name).await);
    }
    let backup_id = get_id(&location.run_command(&source, "create").await);
    source.client.revoke_admin_token(former_tokens[1].0).await.unwrap();
    location.run_command(&source, "create").await;

    let target = start_replacement_cluster(&source).await;
    location.run_command(&target, &format!("restore {backup_id} --keep-tokens")).await;
    assert_eq!(list_token_ids(&target).await, list_token_ids(&source).await);
    let new_tokens =
        [create_token_with_admin(&target, "b").await, create_token_with_admin(&target, "c").await];
    assert_eq!([new_tokens[0].0, new_tokens[1].0], [former_tokens[1].0, former_tokens[2].0]);
    target.client.revoke_admin_token(new_tokens[1].0).await.unwrap();
    let mut modes = String::new();
    for (_, token) in former_tokens.iter().chain(&new_tokens) {
        modes += &probe_access(&target, &token.token, &["main"]).await;
    }
    assert_eq!(modes, "w-ww-");
}

pub async fn keep_a_retired_key_retired() {
    let (source, location) = start_with_encryption(&["acme"]).await;
    let retired_token = create_token(&source, TokenAccess::Write, None).await.token;
    let backup_id = get_id(&location.run_command(&source, "create").await);
    let target = start_replacement_cluster(&source).await;
    location.run_command(&target, "restore --keep-tokens").await;
    assert_eq!(probe_access(&target, &retired_token, &["main"]).await, "w");

    let request = RotateKeyRequest { kind: KeyKind::Signing, overlap_seconds: Some(0) };
    source.client.rotate_key(&request).await.unwrap();
    let token = create_token(&source, TokenAccess::Write, None).await.token;
    location.run_command(&source, "create").await;
    purge_tenant(&target, "acme").await;
    location.run_command(&target, &format!("restore {backup_id} --keep-tokens")).await;
    assert_eq!(probe_access(&target, &retired_token, &["main"]).await, "-");
    assert_eq!(probe_access(&target, &token, &["main"]).await, "w");
}

/// The target never has the key while it is valid. `second` has restored the tenants before its retirement.
pub async fn keep_a_key_retired_that_another_cluster_still_lists() {
    let (first, location) = start_with_encryption(&["acme", "other"]).await;
    let retired_token = create_token(&first, TokenAccess::Write, None).await.token;
    location.run_command(&first, "create").await;
    let second = start_replacement_cluster(&first).await;
    location.run_command(&second, "restore --keep-tokens").await;
    let mut second_location = Location::create_directory();
    second_location.generate_key();
    second_location.run_command(&second, "create").await;

    let request = RotateKeyRequest { kind: KeyKind::Signing, overlap_seconds: Some(0) };
    first.client.rotate_key(&request).await.unwrap();
    let token = create_token(&first, TokenAccess::Write, None).await.token;
    location.run_command(&first, "create").await;
    let target = start_replacement_cluster(&first).await;
    location.run_command(&target, "restore --tenant acme --keep-tokens").await;
    second_location.run_command(&target, "restore --tenant other --keep-tokens").await;
    assert_eq!(probe_access(&target, &retired_token, &["main"]).await, "-");
    assert_eq!(probe_access(&target, &token, &["main"]).await, "w");
}

pub async fn keep_the_revocations_of_another_copy_of_the_source() {
    let (cluster, location) = start_with_encryption(&["acme"]).await;
    let revoked = create_token(&cluster, TokenAccess::Write, None).await;
    let kept = create_token(&cluster, TokenAccess::Write, None).await;
    let replace_tenant = async |backup_id: &str| {
        purge_tenant(&cluster, "acme").await;
        location.run_command(&cluster, &format!("restore {backup_id} --keep-tokens")).await;
        wait_until(async || can_get_branch(&cluster, &kept.token).await, TEST_TIMEOUT).await;
    };
    let source_id = get_id(&location.run_command(&cluster, "create").await);
    replace_tenant(&source_id).await;
    let copy_id = get_id(&location.run_command(&cluster, "create").await);
    replace_tenant(&source_id).await;
    cluster.client.revoke_token("acme", &revoked.id).await.unwrap();
    location.run_command(&cluster, "create").await;
    replace_tenant(&copy_id).await;
    assert!(!can_get_branch(&cluster, &revoked.token).await);
}

async fn can_get_branch(cluster: &TestCluster, token: &str) -> bool {
    cluster.create_client(0, token).get_branch("acme", "main").await.is_ok()
}

pub async fn keep_the_revocations_of_an_undeleted_source() {
    let (cluster, location) = start_with_encryption(&["acme"]).await;
    let token = create_token(&cluster, TokenAccess::Write, None).await.token;
    let send_request = async |method, path, body| {
        cluster.client.send_raw(method, path, &[], body).await.unwrap().check_status().unwrap();
    };
    location.run_command(&cluster, "create").await;
    send_request(Method::DELETE, "/v1/tenants/acme", "").await;
    location.run_command(&cluster, "restore --keep-tokens").await;
    location.run_command(&cluster, "create").await;
    purge_tenant(&cluster, "acme").await;
    send_request(Method::POST, "/v1/tenants/acme/undelete", "{}").await;
    cluster.client.rotate_tokens("acme").await.unwrap();
    send_request(Method::DELETE, "/v1/tenants/acme", "").await;
    location.run_command(&cluster, "restore --keep-tokens").await;
    cluster.client.get_branch("acme", "main").await.unwrap();
    assert!(!can_get_branch(&cluster, &token).await);
}

/// `token list` shows no creator for a token of the cluster's own admin token.
async fn find_creator_id(cluster: &TestCluster, token: &Token) -> Option<String> {
    let page = cluster.client.list_tokens("acme", &PageOptions::default()).await.unwrap();
    page.tokens.into_iter().find(|it| it.id[..16] == token.id[..16]).unwrap().creator_id
}

pub async fn keep_revocations_in_a_restore_to_the_first_cluster() {
    let (first, location) = start_with_encryption(&["acme"]).await;
    let retired_token = create_token(&first, TokenAccess::Write, None).await.token;
    let request = RotateKeyRequest { kind: KeyKind::Signing, overlap_seconds: Some(86_400) };
    first.client.rotate_key(&request).await.unwrap();
    let retire_replaced_key = async |cluster: &TestCluster| {
        let keys = cluster.client.list_keys().await.unwrap();
        let key = keys.iter().find(|key| key.retires_at.is_some()).unwrap();
        cluster.client.retire_key(key.id).await.unwrap();
    };
    let revoked = create_token_with_admin(&first, "a").await.1;
    let kept = create_token_with_admin(&first, "b").await.1;
    location.run_command(&first, "create").await;

    let second = start_replacement_cluster(&first).await;
    location.run_command(&second, "restore --keep-tokens").await;
    let creator_id = find_creator_id(&second, &revoked).await.unwrap();
    second.client.revoke_token("acme", &creator_id).await.unwrap();
    retire_replaced_key(&second).await;
    location.run_command(&second, "create").await;

    purge_tenant(&first, "acme").await;
    let error = location.capture_error(&first, "restore --keep-tokens").await;
    assert_contains(&error, "has retired this cluster's signing key");
    retire_replaced_key(&first).await;
    location.run_command(&first, "restore --keep-tokens").await;
    wait_until(async || can_get_branch(&first, &kept.token).await, TEST_TIMEOUT).await;
    assert!(!can_get_branch(&first, &revoked.token).await);
    assert!(!can_get_branch(&first, &retired_token).await);
    assert_eq!(find_creator_id(&first, &kept).await, None);
}

pub async fn revoke_no_admin_token_of_another_cluster() {
    let (first, location) = start_with_encryption(&["acme"]).await;
    let (admin_id, kept) = create_token_with_admin(&first, "a").await;
    let backup_id = get_id(&location.run_command(&first, "create").await);
    let second = start_replacement_cluster(&first).await;
    let request = CreateAdminTokenRequest { name: "a".into(), role: AdminRole::Full };
    let second_admin_id = second.client.create_admin_token(&request).await.unwrap().id;
    assert_eq!(second_admin_id, admin_id);
    second.client.revoke_admin_token(admin_id).await.unwrap();
    // The restore in place makes the admin token's ID a revoked ID of the tenant.
    for _ in 0..2 {
        location.run_command(&second, "restore --keep-tokens").await;
        location.run_command(&second, "create").await;
        purge_tenant(&second, "acme").await;
    }

    let third = start_replacement_cluster(&first).await;
    for arguments in ["", &backup_id] {
        location.run_command(&third, &format!("restore {arguments} --keep-tokens")).await;
        wait_until(async || can_get_branch(&third, &kept.token).await, TEST_TIMEOUT).await;
        purge_tenant(&third, "acme").await;
    }
}

pub async fn refuse_to_keep_tokens_without_encryption() {
    let (cluster, location) = start_with_tenants(&["acme"]).await;
    let request_count = std::cell::Cell::new(0);
    let count_request = async |request: &ProxiedRequest| {
        request_count.update(|it| it + request.decode_body::<ExportSigningKeys>().iter().count());
    };
    location.run_through_proxy(&cluster, "create", count_request).await.unwrap();
    assert_eq!(request_count.get(), 0);
    purge_tenant(&cluster, "acme").await;
    let error = location.capture_error(&cluster, "restore --keep-tokens").await;
    assert_contains(&error, "only an encrypted location");
    assert!(cluster.client.get_tenant("acme").await.is_err());
}

pub async fn keep_tokens_after_a_restore_with_another_join_secret() {
    let (source, location) = start_with_encryption(&[]).await;
    let token = load_tenant(&source.client, "acme", 2).await;
    let backup_id = get_id(&location.run_command(&source, "create").await);
    let unrelated = start_cluster("1MiB").await;
    location.run_command(&unrelated, "restore").await;
    location.run_command(&unrelated, "create").await;
    let target = start_replacement_cluster(&source).await;
    location.run_command(&target, &format!("restore {backup_id} --keep-tokens")).await;
    assert_eq!(probe_access(&target, &token, &["main"]).await, "w");
}
