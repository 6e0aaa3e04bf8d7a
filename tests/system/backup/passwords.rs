//! The passwords of PostgreSQL roles in tenants that have kept the tokens which set them.

use pagefork_sdk::{
    AdminRole, CreateAdminTokenRequest, CreateTenantRequest, CreateTokenRequest, Engine,
    TokenAccess,
};
use pagefork_test_support::{TEST_TIMEOUT, TestCluster, wait_until};
use tokio_postgres::{Client, Config, Error, NoTls, error::SqlState};

use crate::{fixture::*, follow::purge_tenant};

const ROLES: [&str; 4] = ["early", "late", "derived", "kept"];

async fn connect_user(cluster: &TestCluster, user: &str, password: &str) -> Result<Client, Error> {
    let url = cluster.client.get_branch("acme", "main").await.unwrap().url;
    let mut config: Config = url.parse().unwrap();
    let (client, connection) = config.user(user).password(password).connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn connect_role(cluster: &TestCluster, role: &str) -> Result<Client, Error> {
    connect_user(cluster, &format!("acme~main~~{role}"), "secret").await
}

async fn create_role(cluster: &TestCluster, token: &str, role: &str) {
    let session = connect_user(cluster, "acme~main", token).await.unwrap();
    session.batch_execute(&format!("CREATE ROLE {role} LOGIN PASSWORD 'secret'")).await.unwrap();
}

async fn list_enabled_roles(cluster: &TestCluster, roles: &[&'static str]) -> Vec<&'static str> {
    let mut enabled_roles = Vec::new();
    for &role in roles {
        match connect_role(cluster, role).await {
            Ok(_) => enabled_roles.push(role),
            Err(error) => assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD), "{error:?}"),
        }
    }
    enabled_roles
}

pub async fn disable_passwords_with_their_kept_tokens() {
    let (source, mut location) = (start_cluster("1MiB").await, Location::create_directory());
    location.generate_key();
    let request =
        CreateTenantRequest { engine: Some(Engine::Postgres), ..CreateTenantRequest::new("acme") };
    source.client.create_tenant(&request).await.unwrap();
    let request = CreateAdminTokenRequest { name: "ada".into(), role: AdminRole::Full };
    let admin = source.client.create_admin_token(&request).await.unwrap();
    let admin_client = source.create_client(0, &admin.token.unwrap());
    let mut tokens = Vec::new();
    for role in ROLES {
        let client = if role == "derived" { &admin_client } else { &source.client };
        let (access, branch) = (TokenAccess::Write, Some("main".to_owned()));
        let request = CreateTokenRequest { access, branch, ttl_seconds: None };
        tokens.push(client.create_token("acme", &request).await.unwrap());
        create_role(&source, &tokens[tokens.len() - 1].token, role).await;
    }
    let backup_id = get_id(&location.run_command(&source, "create").await);
    source.client.revoke_token("acme", &tokens[0].id).await.unwrap();
    source.client.revoke_admin_token(admin.id).await.unwrap();
    location.run_command(&source, "create").await;

    let second = start_replacement_cluster(&source).await;
    location.run_command(&second, &format!("restore {backup_id} --keep-tokens")).await;
    assert_eq!(list_enabled_roles(&second, &ROLES).await, ["late", "kept"]);
    create_role(&second, &tokens[1].token, "new_late").await;
    create_role(&second, &tokens[3].token, "new_kept").await;
    let session = connect_role(&second, "late").await.unwrap();
    second.client.revoke_token("acme", &tokens[1].id).await.unwrap();
    wait_until(async || session.is_closed(), TEST_TIMEOUT).await;
    let roles = [&ROLES[..], &["new_late", "new_kept"]].concat();
    assert_eq!(list_enabled_roles(&second, &roles).await, ["kept", "new_kept"]);

    location.run_command(&second, "create").await;
    let third = start_replacement_cluster(&source).await;
    for (arguments, expected_roles) in [
        (backup_id.as_str(), &["kept"][..]),
        ("", &["kept", "new_kept"]),
        ("--keep-tokens", &["kept", "new_kept"]),
    ] {
        location.run_command(&third, &format!("restore {arguments}")).await;
        assert_eq!(list_enabled_roles(&third, &roles).await, expected_roles, "{arguments}");
        purge_tenant(&third, "acme").await;
    }

    // The second cluster retires the first one's key.
    let key = second.client.list_keys().await.unwrap().into_iter().find(|key| !key.current);
    second.client.retire_key(key.unwrap().id).await.unwrap();
    assert!(list_enabled_roles(&second, &roles).await.is_empty());
    location.run_command(&second, "create").await;
    for arguments in [&backup_id, "", "--keep-tokens"] {
        location.run_command(&third, &format!("restore {arguments}")).await;
        assert!(list_enabled_roles(&third, &roles).await.is_empty(), "{arguments}");
        purge_tenant(&third, "acme").await;
    }
}
