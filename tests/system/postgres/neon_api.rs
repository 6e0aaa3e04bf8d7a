//! Neon's API, through the unmodified `neonctl` and through the requests of Neon's create-branch action.

use std::{env, fs};

use pagefork_sdk::{Method, TokenAccess, UpdateTenantRequest};
use serde_json::{Value, json};

use crate::fixture::*;

pub async fn run_neonctl(major_version: u8) -> TestResult {
    let directory = tempfile::tempdir().unwrap();
    let [certificate_path, key_path] =
        ["certificate", "key"].map(|name| directory.path().join(name).to_str().unwrap().to_owned());
    let certified_key = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(&certificate_path, certified_key.cert.pem()).unwrap();
    fs::write(&key_path, certified_key.signing_key.serialize_pem()).unwrap();
    let arguments = ["--tls-cert", &certificate_path, "--tls-key", &key_path];
    let fixture = Fixture::start_with_arguments(major_version, &arguments).await?;
    let package_directory = format!("{TESTS_DIRECTORY}/clients/neonctl");
    run_command(
        fixture.create_command("/usr/bin/env").args(["npm", "ci"]).current_dir(&package_directory),
    )
    .await;
    let api_key = fixture.create_token(TokenAccess::Tenant, None).await;
    let try_neonctl = async |line: &str| {
        let mut command =
            fixture.create_command(format!("{package_directory}/node_modules/.bin/neonctl"));
        // Every host is this cluster, and `CI` disables the check for updates.
        command
            .env_clear()
            .env("PATH", env::var_os("PATH").unwrap())
            .env("HOME", directory.path())
            .envs([
                ("CI", "true"),
                ("NEON_API_HOST", &format!("{}/api/v2", fixture.admin.get_url())),
                ("NEON_OAUTH_HOST", fixture.admin.get_url()),
                ("NEON_API_KEY", &api_key.token),
                ("NEON_PROJECT_ID", TENANT),
                ("NODE_EXTRA_CA_CERTS", &certificate_path),
            ]);
        try_command(command.current_dir(&directory).arg("--no-analytics").args(line.split(' ')))
            .await
    };
    let run_neonctl = async |line: &str| {
        try_neonctl(line).await.unwrap_or_else(|error| panic!("{line}: {error}"))
    };
    let read_json = async |line: &str| {
        serde_json::from_str::<Value>(&run_neonctl(&format!("{line} -o json")).await).unwrap()
    };
    let try_psql = async |url: &str, sql: &str| {
        let mut command = fixture.create_command("psql");
        try_command(command.env("PGSSLROOTCERT", &certificate_path).args([
            url.trim(),
            "-XAtc",
            sql,
        ]))
        .await
    };

    let main_url = run_neonctl("connection-string").await;
    assert_contains(&main_url, "channel_binding=require");
    try_psql(&main_url, "CREATE TABLE orders AS SELECT 1 id").await.unwrap();
    let pooled_url = run_neonctl("connection-string --pooled").await;
    for (url, expected_text) in [(&main_url, "off\n"), (&pooled_url, "on\n")] {
        assert_eq!(try_psql(url, "SHOW pagefork.pooled").await.unwrap(), expected_text);
    }
    try_psql(&run_neonctl("connection-string main@2020-01-01T00:00:00Z").await, "")
        .await
        .unwrap_err();
    assert_contains(
        &try_psql(&main_url.replace('@', "x@"), "").await.unwrap_err(),
        "not the valid token",
    );
    let created = read_json("branches create --name feature/ü --suspend-timeout 300").await;
    let fork_url = created["connection_uris"][0]["connection_uri"].as_str().unwrap();
    try_psql(fork_url, "ALTER TABLE orders ADD total int DEFAULT 5").await.unwrap();
    assert_eq!(
        try_psql(&run_neonctl("connection-string feature/ü").await, "TABLE orders").await.unwrap(),
        "1|5\n"
    );
    try_psql(&main_url.replace("~main~", "~feature~%C3%BC~"), "").await.unwrap_err();
    let settings = fixture.admin.get_instance(TENANT, Some("feature/ü")).await.unwrap();
    assert_eq!(settings.idle_timeout_seconds, Some(300));
    assert_contains(&run_neonctl("branches list").await, "feature/ü");
    assert_contains(
        &run_neonctl("branches schema-diff main feature/ü").await,
        "+total integer DEFAULT 5",
    );

    run_neonctl("branches reset feature/ü --parent --preserve-under-name saved").await;
    assert_eq!(try_psql(fork_url, "TABLE orders").await.unwrap(), "1\n");
    run_neonctl("branches restore feature/ü saved").await;
    assert_eq!(try_psql(fork_url, "TABLE orders").await.unwrap(), "1|5\n");
    let time = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(1);
    run_neonctl(&format!("branches set-expiration saved --expires-at {time}")).await;
    assert!(read_json("branches get saved").await["expires_at"].is_string());
    assert!(read_json("branches set-expiration saved").await["expires_at"].is_null());

    run_neonctl("branches delete feature/ü").await;
    run_neonctl("branches create --name feature/ü").await;
    for (line, expected_text) in [
        (
            &*format!("branches delete {}", created["branch"]["id"].as_str().unwrap()),
            "no branch has the ID",
        ),
        ("branches delete main", "protected"),
        ("branches create --schema-only", "pagefork branch create --schema-only"),
        ("branches create --parent 0/1", "parent_lsn"),
        ("branches create --type read_only", "read_only"),
        ("branches create --suspend-timeout 99999999", "idle_timeout_seconds"),
        ("branches rename saved other", "unknown field `name`"),
        ("branches set-default saved", "does not serve"),
        ("connection-string --role-name app", "pagefork branch url --role"),
    ] {
        assert_contains(&try_neonctl(line).await.unwrap_err(), expected_text);
    }
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 3);
    let path = format!("/v1/tenants/{TENANT}/tokens");
    let response = fixture.admin.send_raw(Method::GET, &path, &[], "").await.unwrap();
    let mut tokens =
        serde_json::from_slice::<pagefork_sdk::TokenList>(&response.body).unwrap().tokens;
    tokens.retain(|token| token.access == TokenAccess::Write);
    assert!(!tokens.is_empty() && tokens.iter().all(|token| token.expires_at.is_some()));
    fixture.admin.revoke_token(TENANT, &api_key.id).await.unwrap();
    for url in [&main_url, &pooled_url] {
        assert_contains(&try_psql(url, "").await.unwrap_err(), "revoked");
    }
    Ok(())
}

pub async fn serve_the_create_branch_action(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let api_key = fixture.create_token(TokenAccess::Fork, Some("main")).await.token;
    let send_request = async |token: &str, method, suffix: &str, body: String| {
        let (client, path) = (
            fixture.admin.with_token(token).unwrap(),
            format!("/api/v2/projects/{TENANT}/branches{suffix}"),
        );
        let response = client
            .send_raw(method, &path, &[("content-type", "application/json")], body)
            .await
            .unwrap();
        (response.status.as_u16(), serde_json::from_slice::<Value>(&response.body).unwrap())
    };
    let get_json =
        async |suffix: &str| send_request(&api_key, Method::GET, suffix, String::new()).await;
    let main_id = get_json("?search=main&limit=10000").await.1["branches"][0]["id"].take();
    let body = json!({
        "branch": { "name": "pr/1", "parent_id": main_id },
        "endpoints": [{ "type": "read_write", "suspend_timeout_seconds": 0 }],
        "annotation_value": { "github-pr-number": "1" },
    });
    let read_token = fixture.create_token(TokenAccess::Read, None).await.token;
    let other_tenant =
        fixture.admin.create_tenant(&create_tenant_request("other", major_version)).await.unwrap();
    for (token, expected_status) in [
        ("", 401),
        (&read_token, 403),
        (&other_tenant.token, 404),
        (&api_key, 201),
        (&api_key, 409),
    ] {
        assert_eq!(
            send_request(token, Method::POST, "", body.to_string()).await.0,
            expected_status
        );
    }
    let id = get_json("?search=pr/1").await.1["branches"][0]["id"].as_str().unwrap().to_owned();
    for (suffix, expected_status) in [
        ("databases/postgres", 200),
        ("databases/neondb", 404),
        ("roles/neondb_owner", 200),
        ("roles/app", 404),
    ] {
        assert_eq!(get_json(&format!("/{id}/{suffix}")).await.0, expected_status, "{suffix}");
    }
    let format_path = |id: &str| format!("/{id}/roles/neondb_owner/reveal_password");
    assert_eq!(get_json(&format_path(main_id.as_str().unwrap())).await.0, 403);
    assert_eq!(
        send_request(&read_token, Method::GET, &format_path(&id), String::new()).await.0,
        403
    );

    let endpoint = get_json(&format!("/{id}/endpoints")).await.1["endpoints"][0].take();
    let [host, endpoint_id] = ["host", "id"].map(|name| endpoint[name].as_str().unwrap());
    let password = get_json(&format_path(&id)).await.1["password"].as_str().unwrap().to_owned();
    let url = format!("postgresql://neondb_owner@{}", host.replace('?', "/postgres?"));
    let pooled_url = url.replace(endpoint_id, &format!("{endpoint_id}-pooler"));
    for (url, expected_text) in [(&url, "off"), (&pooled_url, "on")] {
        let session = connect_url(url, &password).await.unwrap();
        assert_eq!(run_query(&session, "SHOW pagefork.pooled").await, expected_text);
    }
    run_query(&connect_url(&url, &password).await.unwrap(), "CREATE TABLE drafts ()").await;
    run_query(&fixture.connect(0, "pr~1").await, "TABLE drafts").await;
    assert_contains(
        &describe_error(connect_url(&url, &password.replace("~pr~1~", "~main~")).await),
        "3D000",
    );
    let error = describe_error(connect_url(&url, &fixture.token).await);
    assert!(error.contains("TENANT~BRANCH") && !error.contains(&fixture.token[..20]), "{error}");
    Ok(())
}

pub async fn preserve_the_data_of_a_restored_branch(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    fixture.fork_branch("main", "permanent", None).await;
    let request =
        UpdateTenantRequest { default_ttl_seconds: Some(Some(3600)), ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    fixture.fork_branch("main", "throwaway", None).await;
    let fetch_id = async |name: &str| {
        let path = format!("/api/v2/projects/{TENANT}/branches?search={name}");
        let response = fixture.admin.send_raw(Method::GET, &path, &[], "").await.unwrap();
        let list: Value = serde_json::from_slice(&response.body).unwrap();
        list["branches"][0]["id"].as_str().unwrap().to_owned()
    };
    let main_id = fetch_id("main").await;
    for (name, copy_name, has_ttl) in [("permanent", "first", false), ("throwaway", "second", true)]
    {
        let path = format!("/api/v2/projects/{TENANT}/branches/{}/restore", fetch_id(name).await);
        let restore_branch = async |copy_name: &str, timestamp: Option<&str>| {
            let body = json!({
                "source_branch_id": main_id, "source_timestamp": timestamp, "preserve_under_name": copy_name,
            });
            let headers = [("content-type", "application/json")];
            let response = fixture.admin.send_raw(Method::POST, &path, &headers, body.to_string());
            response.await.unwrap().status.as_u16()
        };
        run_query(&fixture.connect(0, name).await, "CREATE TABLE notes AS SELECT 1").await;
        assert_eq!(restore_branch("main", None).await, 409);
        assert_eq!(restore_branch(copy_name, Some("2020-01-01T00:00:00Z")).await, 410);
        assert_eq!(restore_branch(copy_name, None).await, 200);
        try_query(&fixture.connect(0, name).await, "TABLE notes").await.unwrap_err();
        assert_eq!(run_query(&fixture.connect(0, copy_name).await, "TABLE notes").await, "1");
        let copy = fixture.admin.get_branch(TENANT, copy_name).await.unwrap();
        assert_eq!(copy.expires_at.is_some(), has_ttl);
    }
    Ok(())
}
