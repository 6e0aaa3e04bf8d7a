//! Opens the data that earlier releases wrote, which tests/releases holds, and data of a newer format.

mod first_release_keys;

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::{Command, ExitCode},
};

use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use libtest_mimic::{Arguments, Completion, Failed, Trial};
use pagefork_launcher::{Credentials, list_mark_directories, read_join_secret};
use pagefork_node::get_cached_map;
use pagefork_protocol::{
    audit::{AppendAuditEvents, AuditEvent},
    ticket::{IssueTicket, Ticketed},
};
use pagefork_sdk::{ApiClient, CreateTokenRequest, TokenAccess};
use pagefork_test_support::{
    ClusterDirectory, LocalCluster, LocalClusterConfig, NodeRole, TEST_TIMEOUT, TestCluster,
    assert_contains, capture_output, create_client_command, create_trial_with_requirements,
    use_single_nodes, wait_until,
};
use pagefork_types::{BootstrapId, TenantId, TokenId, codec};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
const RELEASES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/releases");
const ENGINE_REQUIREMENTS: [(&str, &[&str]); 2] =
    [("sqlite", &["curl", "jq", "xz"]), ("postgres", &["curl", "jq", "xz", "psql", "PostgreSQL"])];

fn extract_release_data(release_directory: &Path) -> Result<(fs::File, ClusterDirectory), Failed> {
    // The archive fixes the nodes' ports and the names of their marks, so only one copy can run.
    let lock_file = fs::File::create(env::temp_dir().join("pagefork-upgrade-test.lock"))?;
    lock_file.lock()?;
    let directory = ClusterDirectory::create_temporary()?;
    let (data_directory, archive_path) =
        (directory.get_path(), release_directory.join("data.tar.xz"));
    let mut extraction = Command::new("tar");
    extraction.args(["--no-same-owner", "-xf"]).arg(archive_path).current_dir(data_directory);
    assert!(extraction.status()?.success());
    // The marks of a killed run would show the archive's WALs as rolled back.
    let join_secret = read_join_secret(&Credentials::get_join_secret_path(data_directory))?;
    list_mark_directories(&join_secret)?.iter().try_for_each(fs::remove_dir_all)?;
    Ok((lock_file, directory))
}

async fn read_release_data(release_directory: PathBuf, engine: &str) -> Result<Completion, Failed> {
    let (_lock_file, directory) = extract_release_data(&release_directory)?;
    let data_directory = directory.get_path();
    let cluster = LocalCluster::start(LocalClusterConfig::new(BINARY_PATH, data_directory)).await?;
    let description = cluster.get_description();
    let script_path = Path::new(RELEASES_DIRECTORY).join("read.sh");
    let mut script = create_client_command(script_path, &description.url, &description.admin_token);
    script.arg(engine).arg(data_directory).env("PAGEFORK_BINARY", BINARY_PATH);
    let result = capture_output(&mut script).await;
    for node in &description.nodes {
        let has_bootstrap_id = async || {
            let map = get_cached_map(cluster.get_rpc_client(), &node.address).await;
            map.is_ok_and(|map| {
                matches!(map.bootstrap_id, BootstrapId::Upgraded(_) | BootstrapId::Original(_))
            })
        };
        wait_until(has_bootstrap_id, TEST_TIMEOUT).await;
    }
    cluster.stop().await;
    let previous_format = pagefork_platform::MetadataFormat { magic: *b"PFNODEID", version: 10 };
    for node in &description.nodes {
        let result = previous_format
            .read_file::<()>(&pagefork_platform::OsFileSystem, &node.data_dir.join("identity"));
        assert_contains(&result.unwrap_err().message, "a newer release");
    }

    let output = result?;
    let expected_output =
        fs::read_to_string(release_directory.join(format!("expected-{engine}.txt")))?;
    for (line, expected_line) in output.lines().zip(expected_output.lines()) {
        assert_eq!(line, expected_line);
    }
    assert_eq!(output, expected_output);
    Ok(Completion::Completed)
}

/// Returns the public ID and the value of the archive's token with `access`.
async fn read_legacy_token(
    admin: &ApiClient,
    directory: &Path,
    tenant: &str,
    access: &str,
) -> Result<(String, String), Failed> {
    let token = fs::read_to_string(directory.join(format!("tokens/{tenant}.{access}")))?;
    let payload = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1).unwrap())?;
    let claims: serde_json::Value = serde_json::from_slice(&payload)?;
    let token_id = TokenId(claims["grant"]["tenant"]["id"].as_u64().unwrap());
    let tenant_id = TenantId(admin.get_tenant(tenant).await?.id);
    Ok((format_token_id(tenant_id, token_id), token.trim().to_owned()))
}

fn format_token_id(tenant_id: TenantId, token_id: TokenId) -> String {
    let hash = digest(&SHA256, &codec::encode(&(tenant_id, token_id)));
    format!("{:016x}{:08x}", token_id.0, u32::from_le_bytes(*hash.as_ref().first_chunk().unwrap()))
}

async fn revoke_only_tokens_whose_descendants_are_known() -> Result<(), Failed> {
    const TENANT: &str = "in-wal";
    let (_lock_file, directory) =
        extract_release_data(&Path::new(RELEASES_DIRECTORY).join("1f8eafa"))?;
    let cluster =
        LocalCluster::start(LocalClusterConfig::new(BINARY_PATH, directory.get_path())).await?;
    let description = cluster.get_description();
    let admin = ApiClient::new(&description.url, &description.admin_token)?;
    let is_revoked = async |token: &str| {
        let result = admin.with_token(token).unwrap().get_branch(TENANT, "main").await;
        result.map_err(|error| assert_eq!(error.get_status(), Some(401))).is_err()
    };

    // Two tenant tokens of the archive's generation. The audit log has the event of only the first.
    let tenant_id = TenantId(admin.get_tenant(TENANT).await?.id);
    let legacy_ids = [1, 2].map(|index| format_token_id(tenant_id, TokenId::new(1, index << 16)));
    let request =
        CreateTokenRequest { access: TokenAccess::Tenant, branch: None, ttl_seconds: None };
    let event = AuditEvent {
        time: Default::default(),
        actor_tenant_id: None,
        actor: "admin:0".into(),
        tenant: Some(TENANT.into()),
        action: format!("POST /v1/tenants/{TENANT}/tokens"),
        detail: Some(serde_json::json!({ "id": legacy_ids[0], "request": request }).to_string()),
        outcome: "ok".into(),
    };
    let batch = AppendAuditEvents { batch_id: 1, events: vec![event] };
    let mut controllers =
        description.nodes.iter().filter(|node| node.role == NodeRole::Controller).cycle();
    let append_events = async || {
        let (rpc, address) = (cluster.get_rpc_client(), &controllers.next().unwrap().address);
        let Ok(ticket) = rpc.call(address, &IssueTicket, TEST_TIMEOUT).await else { return false };
        rpc.call(address, &Ticketed { ticket, request: batch.clone() }, TEST_TIMEOUT).await.is_ok()
    };
    wait_until(append_events, TEST_TIMEOUT).await;
    for id in legacy_ids {
        let error = admin.revoke_token(TENANT, &id).await.unwrap_err();
        assert_eq!(error.get_status(), Some(400));
        assert_contains(&error.to_string(), "token rotate");
    }
    for access in ["read", "fork"] {
        let (id, token) = read_legacy_token(&admin, directory.get_path(), TENANT, access).await?;
        admin.revoke_token(TENANT, &id).await?;
        assert!(is_revoked(&token).await);
    }

    let parent = admin.create_token(TENANT, &request).await?;
    let owner = admin.with_token(&parent.token)?;
    let child = owner.create_token(TENANT, &request).await?;
    let (id, token) = read_legacy_token(&admin, directory.get_path(), TENANT, "write").await?;
    for node in description.nodes.iter().filter(|node| node.role == NodeRole::Controller) {
        cluster.kill_node(node.id).await;
    }
    assert_eq!(owner.revoke_token(TENANT, &id).await.unwrap_err().get_status(), Some(503));
    assert!(!is_revoked(&token).await);
    let refusal = admin.with_token(&child.token)?.revoke_token(TENANT, &parent.id).await;
    assert_contains(&refusal.unwrap_err().to_string(), "was created from that token");
    owner.revoke_token(TENANT, &parent.id).await?;
    assert!(is_revoked(&parent.token).await && is_revoked(&child.token).await);
    cluster.stop().await;
    Ok(())
}

fn read_all_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter();
    let files = entries.map(Result::unwrap).filter(|entry| entry.file_type().is_file());
    files.map(|entry| (entry.path().to_owned(), fs::read(entry.path()).unwrap())).collect()
}

async fn refuse_newer_data_directory() -> Result<(), Failed> {
    let cluster = TestCluster::start_with_config(BINARY_PATH, use_single_nodes).await;
    for role in [NodeRole::Query, NodeRole::Storage, NodeRole::Log, NodeRole::Controller] {
        let node = cluster.get_node(cluster.list_node_ids(role)[0]);
        cluster.kill_node(node.id).await;
        let newer_format = pagefork_platform::MetadataFormat { magic: *b"PFNODEID", version: 1000 };
        let identity_path = node.data_dir.join("identity");
        newer_format.write_file(
            &pagefork_platform::OsFileSystem,
            &identity_path,
            &"another layout",
        )?;
        let files = read_all_files(&node.data_dir);

        let mut command = create_client_command(&node.command[0], "", "");
        let output = capture_output(command.args(&node.command[1..])).await.unwrap_err();
        assert_contains(&output, "format version 1000");
        assert_contains(&output, "a newer release of Pagefork wrote it");
        assert!(read_all_files(&node.data_dir) == files, "the {role:?} node changed its directory");
    }
    Ok(())
}

fn main() -> ExitCode {
    let mut trials = vec![Trial::test("refuse_newer_data_directory", || {
        tokio::runtime::Runtime::new()?.block_on(refuse_newer_data_directory())
    })];
    trials.push(create_trial_with_requirements(
        "revoke_only_tokens_whose_descendants_are_known",
        &["xz"],
        async || {
            revoke_only_tokens_whose_descendants_are_known().await?;
            Ok(Completion::Completed)
        },
    ));
    trials.push(create_trial_with_requirements(
        "first_release_keys::apply_each_key_once",
        &["tests/known_issues/install.sh"],
        async || first_release_keys::apply_each_key_once().await.map(|()| Completion::Completed),
    ));
    let entries = fs::read_dir(RELEASES_DIRECTORY).expect("cannot list the releases");
    for entry in entries.map(Result::unwrap).filter(|entry| entry.path().is_dir()) {
        trials.extend(ENGINE_REQUIREMENTS.map(|(engine, requirements)| {
            let name = format!("read_release_data::{}::{engine}", entry.file_name().display());
            let release_directory = entry.path();
            create_trial_with_requirements(name, requirements, async move || {
                read_release_data(release_directory, engine).await
            })
        }));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
