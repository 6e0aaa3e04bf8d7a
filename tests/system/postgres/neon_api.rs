//! Neon's API, through the unmodified `neonctl` and through the requests of Neon's create-branch action.

use std::{env, fs};

use pagefork_sdk::{Method, TokenAccess};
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
    fixture.admin.revoke_token(TENANT, &api_key.id).await.unwrap();
    assert_contains(&try_psql(&main_url, "").await.unwrap_err(), "revoked");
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

    let host = get_json(&format!("/{id}/endpoints")).await.1["endpoints"][0]["host"].take();
    let password = get_json(&format_path(&id)).await.1["password"].as_str().unwrap().to_owned();
    let url = format!("postgresql://neondb_owner@{}/postgres", host.as_str().unwrap());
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
