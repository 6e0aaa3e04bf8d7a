//! Bad input, damaged objects and interrupted commands.

use std::{fs, time::SystemTime};

use pagefork_protocol::backup::SummarizeTenants;
use pagefork_sdk::CreateTenantRequest;
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, assert_contains, wait_until};

use crate::fixture::*;

pub async fn refuse_bad_input() {
    let (cluster, mut location) = (start_cluster("1MiB").await, Location::create_directory());
    let token = load_tenant(&cluster.client, "acme", 1).await;
    for (token, expected_status) in [(token.as_str(), 403), ("", 401)] {
        let request = SummarizeTenants::Named("acme".into());
        let result = send_request(&cluster.create_client(0, token), &request).await;
        assert_eq!(result.unwrap_err().get_status(), Some(expected_status));
    }
    assert_contains(&location.capture_error(&cluster, "restore").await, "has no backup");
    location.run_command(&cluster, "create").await;
    cluster.client.create_tenant(&CreateTenantRequest::new("empty")).await.unwrap();
    for (arguments, expected_text) in [
        ("create --tenant missing", "does not exist"),
        ("restore 9-0", "does not exist"),
        ("restore --tenant missing", "no backup contains"),
        ("restore --tenant acme --as empty", "never overwrites"),
        ("restore --tenant acme --as a/b", "name"),
        ("restore --tenant acme --tenant empty --as x", "exactly one tenant"),
        ("delete ../backups --yes", "does not exist"),
    ] {
        assert_contains(&location.capture_error(&cluster, arguments).await, expected_text);
    }
    location.run_command(&cluster, "create --tenant empty").await;
    location.run_command(&cluster, "restore --tenant empty --as copy").await;
    cluster.client.execute_script("copy", "main", "CREATE TABLE t(a)").await.unwrap();
    location.url += "/missing";
    assert_contains(&location.capture_error(&cluster, "list").await, "cannot open the directory");
}

pub async fn report_damaged_objects() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let client = &cluster.client;
    load_tenant(client, "acme", 400).await;
    let id = get_id(&location.run_command(&cluster, "create").await);
    let arguments = format!("restore {id} --tenant acme --as copy");
    let paths = location.list_files("");
    assert_eq!(paths.len(), 6, "a root, a manifest, and an index and a pack for each segment");
    for path in paths {
        let (bytes, name) = (fs::read(&path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[bytes.len() / 2] ^= 1;
        for content in [Some(&corrupt_bytes[..]), Some(&bytes[..bytes.len() - 1]), Some(&[]), None]
        {
            content.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            assert_contains(&location.capture_error(&cluster, &arguments).await, name);
            assert_contains(&location.capture_error(&cluster, &format!("verify {id}")).await, name);
            assert!(client.execute_sql("copy", "main", "SELECT 1").await.is_err());
        }
        fs::write(&path, bytes).unwrap();
    }
    assert_contains(&client.get_tenant("copy").await.unwrap_err().to_string(), "incomplete");
    let second_id = get_id(&location.run_command(&cluster, "create").await);
    assert_eq!(
        location
            .run_command(&cluster, &format!("list {second_id}"))
            .await
            .as_array()
            .unwrap()
            .len(),
        1
    );
    location.run_command(&cluster, &arguments).await;
    assert_eq!(read_rows(client, "copy", "main").await, read_rows(client, "acme", "main").await);

    // A deletion cannot tell which objects a damaged backup uses.
    fs::write(&location.list_files("manifest")[0], "").unwrap();
    let error = location.capture_error(&cluster, &format!("delete {id} --yes")).await;
    assert_contains(&error, "nothing was deleted");
    // The failed restores retain their source for a day.
    location.backdate_roots(25);
    location.run_command(&cluster, "create --full").await;
    location.run_command(&cluster, "delete --keep 1 --yes").await;
    location.run_command(&cluster, "verify").await;
}

pub async fn replace_damaged_objects() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    location.run_command(&cluster, "create").await;
    for (prefix, is_changed) in
        [("pack", false), ("pack", true), ("index", false), ("index", true), ("manifest", true)]
    {
        for path in location.list_files(prefix) {
            let mut bytes = fs::read(&path).unwrap();
            let index = bytes.len() / 2;
            bytes[index] = bytes[index].wrapping_add(1);
            fs::write(path, bytes).unwrap();
        }
        if is_changed {
            update_rows(&cluster.client, "acme", "main", "id = 1").await;
        }
        // The copy of a changed tenant reads its previous metadata, whether or not a verification is due.
        let interval = if is_changed && prefix != "pack" { "7d" } else { "0" };
        let report =
            location.run_command(&cluster, &format!("create --verify-interval {interval}")).await;
        assert_contains(report["previous_backup_errors"][0].as_str().unwrap(), prefix);
        location.run_command(&cluster, "verify").await;
    }
}

pub async fn build_on_no_missing_or_truncated_object() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    location.run_command(&cluster, "create").await;
    for (prefix, is_truncated, is_changed) in [
        ("pack", false, false),
        ("pack", false, true),
        ("pack", true, false),
        ("pack", true, true),
        ("index", false, false),
        ("index", true, false),
        ("manifest", true, false),
    ] {
        location.run_command(&cluster, "create").await;
        let [path] = &location.list_files(prefix)[..] else { panic!("expected one {prefix}") };
        let (bytes, name) = (fs::read(path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        match is_truncated {
            true => fs::write(path, &bytes[..bytes.len() - 1]).unwrap(),
            false => fs::remove_file(path).unwrap(),
        }
        let error = location.capture_error(&cluster, "delete --keep 1 --yes").await;
        assert_contains(&error, "nothing was deleted");
        assert_contains(&error, name);

        if is_changed {
            update_rows(&cluster.client, "acme", "main", "id = 1").await;
        }
        let report = location.run_command(&cluster, "create --verify-interval 1000000d").await;
        assert_contains(&report["previous_backup_errors"].to_string(), name);
        if prefix == "pack" {
            // A damaged backup that remains beside an intact newer one does not stop the expiry.
            location.run_command(&cluster, "delete --keep 2 --yes").await;
        }
        location.run_command(&cluster, "delete --keep 1 --yes").await;
        location.run_command(&cluster, "verify").await;
    }
}

pub async fn keep_the_only_intact_backup() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    let intact_id = get_id(&location.run_command(&cluster, "create").await);
    let intact_packs = location.list_files("pack");
    location.run_command(&cluster, "create --full").await;
    for path in location.list_files("pack").iter().filter(|path| !intact_packs.contains(path)) {
        fs::remove_file(path).unwrap();
    }
    let error = location.capture_error(&cluster, "delete --keep 1 --yes").await;
    assert_contains(&error, "nothing was deleted");
    location.run_command(&cluster, &format!("verify {intact_id}")).await;
}

pub async fn separate_nested_locations() {
    let (cluster, outer) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 1).await;
    let outer_id = get_id(&outer.run_command(&cluster, "create").await);
    let inner_locations = ["tenants", "tenants/acme", "backups", "locks"].map(|path| Location {
        url: format!("{}/{path}", outer.url),
        ..Location::create_directory()
    });
    for inner in &inner_locations {
        inner.run_command(&cluster, "create").await;
    }
    fs::write(format!("{}/locks/locks/create-0", outer.url), "").unwrap();
    assert_eq!(outer.run_command(&cluster, "list").await.as_array().unwrap().len(), 1);
    outer.run_command(&cluster, &format!("delete {outer_id} --yes")).await;
    for inner in &inner_locations {
        inner.run_command(&cluster, "verify").await;
    }
}

/// A paused storage node holds each command at a point from which it cannot finish.
pub async fn survive_killed_commands() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    let (client, storage_id) = (&cluster.client, cluster.list_node_ids(NodeRole::Storage)[0]);
    load_tenant(client, "acme", 600).await;
    let first = location.run_command(&cluster, "create").await;
    let expected_rows = read_rows(client, "acme", "main").await;
    update_rows(client, "acme", "main", "true").await;

    cluster.pause_node(storage_id).unwrap();
    let mut backup = location.create_command(&cluster, "create").spawn().unwrap();
    wait_until(async || !location.list_files("create-").is_empty(), TEST_TIMEOUT).await;
    let deletion = format!("delete {} --yes", get_id(&first));
    assert_contains(
        &location.capture_error(&cluster, &deletion).await,
        "`backup create` is running",
    );
    backup.kill().await.unwrap();

    let arguments = "restore --tenant acme --as copy";
    let mut restore = location.create_command(&cluster, arguments).spawn().unwrap();
    let is_incomplete = async || {
        client.get_tenant("copy").await.is_err_and(|error| error.to_string().contains("incomplete"))
    };
    wait_until(is_incomplete, TEST_TIMEOUT).await;
    restore.kill().await.unwrap();
    cluster.resume_node(storage_id).unwrap();
    assert!(is_incomplete().await);
    assert_eq!(location.run_command(&cluster, arguments).await["id"], first["id"]);
    assert_eq!(read_rows(client, "copy", "main").await, expected_rows);

    // The killed command's lock does not stop a backup, and stops a deletion only until it expires.
    location.run_command(&cluster, "create --tenant acme").await;
    let lock = fs::File::open(&location.list_files("create-")[0]).unwrap();
    lock.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let deletion = location.run_command(&cluster, &deletion).await;
    assert!(deletion["freed_bytes"].as_u64() > Some(300 * ROW_BYTES), "{deletion}");
    location.run_command(&cluster, "restore --tenant acme --as last").await;
    assert_eq!(read_rows(client, "last", "main").await, read_rows(client, "acme", "main").await);
}

pub async fn outlast_node_restarts() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 600).await;
    let expected_rows = read_rows(&cluster.client, "acme", "main").await;
    let node_ids = [NodeRole::Query, NodeRole::Log, NodeRole::Storage]
        .map(|role| cluster.list_node_ids(role)[0]);
    cluster.pause_node(node_ids[2]).unwrap();
    let restart_nodes = async {
        wait_until(async || !location.list_files("create-").is_empty(), TEST_TIMEOUT).await;
        cluster.kill_nodes(&node_ids).await;
        for node_id in node_ids {
            cluster.start_node(node_id).await.unwrap();
        }
    };
    tokio::join!(location.run_command(&cluster, "create"), restart_nodes);
    location.run_command(&cluster, "restore --tenant acme --as copy").await;
    assert_eq!(
        read_rows(
            &cluster.create_client(0, &cluster.get_description().admin_token),
            "copy",
            "main"
        )
        .await,
        expected_rows
    );
}

pub async fn replace_a_damaged_root() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    let id = get_id(&location.run_command(&cluster, "create").await);
    fs::write(&location.list_files(&id)[0], "").unwrap();
    let report = location.run_command(&cluster, "create").await;
    assert_contains(report["previous_backup_errors"][0].as_str().unwrap(), &id);
    location.run_command(&cluster, "verify").await;
}

pub async fn remove_partially_written_objects() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    let id = get_id(&location.run_command(&cluster, "create").await);
    let paths = [("pack", "#1"), (&id, "#2"), ("pack", ".copy#1")]
        .map(|(prefix, suffix)| format!("{}{suffix}", location.list_files(prefix)[0].display()));
    paths.iter().for_each(|path| fs::write(path, "12345").unwrap());
    assert_eq!(location.run_command(&cluster, "delete --keep 1 --yes").await["freed_bytes"], 10);
    assert_eq!(paths.map(|path| fs::exists(path).unwrap()), [false, false, true]);
    location.run_command(&cluster, "verify").await;
}

pub async fn refuse_a_postgres_tenant_permanently_without_postgres() {
    use pagefork_protocol::{backup::BeginRestore, tenant::Engine};
    let cluster = pagefork_test_support::TestCluster::start_with_config(BINARY_PATH, |config| {
        pagefork_test_support::use_single_nodes(config);
        config.query.extra_arguments.push("--postgres-bin-dir=/".to_owned());
    })
    .await;
    let engine = Engine::Postgres { major_version: 18 };
    let request = BeginRestore { name: "acme".into(), source: 0, engine, page_size: 8192 };
    let error = send_request(&cluster.client, &request).await.unwrap_err();
    assert_eq!(error.get_code(), Some("invalid_argument"), "{error}");
    assert_contains(&error.to_string(), "no PostgreSQL server");
}

pub async fn build_on_no_corrupt_pack_by_default() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 20).await;
    location.run_command(&cluster, "create").await;
    let path = &location.list_files("pack")[0];
    fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap();
    location.run_command(&cluster, "create").await;
    location.run_command(&cluster, "verify").await;
}

pub async fn refuse_a_restore_that_cannot_write_its_marker() {
    let (cluster, location) = (start_cluster("1MiB").await, Location::create_directory());
    load_tenant(&cluster.client, "acme", 2).await;
    location.run_command(&cluster, "create").await;
    // Root ignores permissions, but can create no object below a regular file.
    let lock_directory = location.directory.path().join("locks");
    fs::remove_dir(&lock_directory).unwrap();
    fs::write(lock_directory, "").unwrap();
    let error = location.capture_error(&cluster, "restore --tenant acme --as copy").await;
    assert_contains(&error, "pass --read-only");
    assert_eq!(cluster.client.get_tenant("copy").await.unwrap_err().get_status(), Some(404));
    location.run_command(&cluster, "restore --tenant acme --as copy --read-only").await;
    assert_eq!(read_rows(&cluster.client, "copy", "main").await.len(), 2);
}
