//! `--key-file`.

use std::fs;

use pagefork_test_support::assert_contains;

use crate::{
    fixture::*,
    follow::{change_rows, purge_tenant, start_with_tenants},
};

pub async fn encrypt_pages_and_names() {
    // None of these has a repetition that compression could remove.
    let texts @ [tenant, branch, value] = ["quick-tenant", "brown-branch", "jumps over 1234567"];
    let (cluster, mut plain) = start_with_tenants(&[tenant]).await;
    let sql = format!("CREATE TABLE secrets AS SELECT '{value}' AS text");
    cluster.client.execute_sql(tenant, "main", &sql).await.unwrap();
    fork_branch(&cluster.client, tenant, branch, "main").await;
    let mut location = Location::create_directory();
    location.generate_key();
    for (location, is_readable) in [(&plain, true), (&location, false)] {
        location.run_command(&cluster, "create").await;
        assert_eq!(texts.map(|text| location.contains_text(text)), [is_readable; 3]);
    }
    let expected_rows = change_rows(&cluster, tenant).await;
    assert!(location.run_command(&cluster, "create").await["read_pages"].as_u64() < Some(10));
    location.run_command(&cluster, "delete --keep 1 --yes").await;

    let assert_refusal = async |location: &Location, expected_message| {
        let root_path = fs::read_dir(location.directory.path().join("backups")).unwrap().next();
        let delete_last =
            format!("delete {} --yes", root_path.unwrap().unwrap().file_name().display());
        for arguments in [
            "create",
            "create --full",
            "follow",
            "list",
            "restore",
            "delete --keep 1 --yes",
            &delete_last,
        ] {
            assert_contains(&location.capture_error(&cluster, arguments).await, expected_message);
        }
    };
    plain.generate_key();
    assert_refusal(&plain, "is not encrypted").await;
    location.generate_key();
    assert_refusal(&location, "is not the location's key").await;
    fs::write(&location.variables[1].1, "password").unwrap();
    assert_refusal(&location, "must have 64 hexadecimal digits").await;
    let key_variable = std::mem::take(&mut location.variables).remove(0);
    assert_refusal(&location, "is encrypted").await;
    location.variables.push(key_variable);
    purge_tenant(&cluster, tenant).await;
    location.run_command(&cluster, "restore").await;
    assert_eq!(read_rows(&cluster.client, tenant, "main").await, expected_rows);
    assert_eq!(location.list_files("receipt-").len(), 1);
    assert!(!location.contains_text(tenant));
}
