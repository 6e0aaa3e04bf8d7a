//! Stock consumers stream a branch's changes.

use std::{cell::Cell, collections::BTreeSet, fs, process::Stdio, time::Duration};

use futures_util::future::join_all;
use pagefork_sdk::{ResetBranchRequest, TokenAccess, UpdateTenantRequest};
use pagefork_test_support::{NodeRole, TEST_TIMEOUT, wait_until};
use tempfile::NamedTempFile;
use tokio::{process::Child, time};
use tokio_postgres::Client;

use crate::{fixture::*, local_server::LocalServer, storage_quota::set_storage_quota};

const CREATE_TABLE: &str = "CREATE TABLE items (name text PRIMARY KEY, revision integer DEFAULT 0)";
const CREATE_SLOT: &str = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')";
const COUNT_SLOTS: &str = "SELECT count(*) FROM pg_replication_slots";
/// The tests' rows have names that begin and end with these, which `pgoutput` sends as text.
const NAME_DELIMITERS: [&str; 2] = ["<row ", ">"];

async fn set_logical_replication(fixture: &Fixture, branch: &str, value: bool) {
    let option = format!("--logical-replication={value}");
    let arguments = ["branch", "update", TENANT, branch, &option];
    run_command(&mut fixture.create_pagefork_command(&arguments)).await;
}

/// Returns a replication token of `main`, which publishes the table `items`.
async fn start_publisher(major_version: u8) -> TestResult<(Fixture, String)> {
    let fixture = Fixture::start(major_version).await?;
    let session = fixture.connect(0, "main").await;
    run_query(&session, &format!("{CREATE_TABLE}; CREATE PUBLICATION everything FOR ALL TABLES"))
        .await;
    set_logical_replication(&fixture, "main", true).await;
    let token = fixture.create_token(TokenAccess::Replication, Some("main")).await.token;
    Ok((fixture, token))
}

async fn connect_with_token(fixture: &Fixture, node_index: usize, token: &str) -> Client {
    connect_url(&fixture.format_url(node_index, "main"), token).await.unwrap()
}

async fn run_replication_command(
    fixture: &Fixture,
    (branch, token): (&str, &str),
    text: &str,
) -> Result<String, String> {
    let url = fixture.format_url(0, branch) + "?replication=database";
    let mut command = fixture.create_command("psql");
    try_command(command.env("PGPASSWORD", token).args([&url, "-XAtc", text])).await
}

fn format_url_of_both_nodes(fixture: &Fixture, token: &str) -> String {
    let hosts = [0, 1].map(|index| fixture.get_address(index)).join(",");
    format!("postgresql://{TENANT}~main:{token}@{hosts}/postgres")
}

/// A `pg_recvlogical` of the slot `feed`.
struct Receiver {
    process: Child,
    output_file: NamedTempFile,
}

impl Receiver {
    fn start(fixture: &Fixture, token: &str, arguments: &[&str]) -> Self {
        let output_file = NamedTempFile::new().unwrap();
        let mut command = fixture.create_command("pg_recvlogical");
        command.args([
            "--dbname",
            &format_url_of_both_nodes(fixture, token),
            "--slot=feed",
            "--start",
        ]);
        command.args(["-oproto_version=1", "-opublication_names=everything", "-F1", "-s1"]);
        command.args(arguments).arg("--file").arg(output_file.path()).stderr(Stdio::piped());
        Self { process: command.spawn().unwrap(), output_file }
    }

    fn list_names(&self) -> BTreeSet<String> {
        let bytes = fs::read(&self.output_file).unwrap();
        find_names(&String::from_utf8_lossy(&bytes))
    }

    async fn wait_for_name(&self, name: &str) {
        wait_until(async || self.list_names().contains(name), TEST_TIMEOUT).await;
    }

    async fn wait_for_error(self) -> String {
        let output = time::timeout(TEST_TIMEOUT, self.process.wait_with_output()).await;
        String::from_utf8(output.unwrap().unwrap().stderr).unwrap()
    }
}

fn find_names(text: &str) -> BTreeSet<String> {
    let [prefix, suffix] = NAME_DELIMITERS;
    text.split(prefix).skip(1).flat_map(|rest| Some(rest.split_once(suffix)?.0.into())).collect()
}

fn format_insert(name: &str) -> String {
    let [prefix, suffix] = NAME_DELIMITERS;
    format!("INSERT INTO items VALUES ('{prefix}{name}{suffix}')")
}

async fn restart_owner(fixture: &Fixture, node_index: usize) {
    fixture.cluster.kill_node(fixture.get_node_id(node_index)).await;
    fixture.connect(1 - node_index, "main").await;
    fixture.cluster.start_node(fixture.get_node_id(node_index)).await.unwrap();
    fixture.cluster.wait_until_serving().await.unwrap();
}

pub async fn stream_every_commit_through_kills_of_the_owner(major_version: u8) -> TestResult {
    const LIST_ROWS: &str = "SELECT string_agg(name || revision, '' ORDER BY name) FROM items";
    let (fixture, token) = start_publisher(major_version).await?;
    let server = LocalServer::start(&fixture, "postgres").await;
    let subscriber = connect_url(&server.format_url("postgres"), "").await.unwrap();
    let url = format_url_of_both_nodes(&fixture, &token);
    run_query(&connect_with_token(&fixture, 0, &token).await, CREATE_SLOT).await;
    run_query(&fixture.connect(0, "main").await, &format_insert("before the copy")).await;
    // Its row holds the subscriber in its first copy until the first kill. The later kills follow that copy's end,
    // at which a stock subscriber cannot recover from a lost connection.
    let blocker = connect_url(&server.format_url("postgres"), "").await.unwrap();
    run_query(&subscriber, CREATE_TABLE).await;
    run_query(&blocker, &format!("BEGIN; {}", format_insert("before the copy"))).await;
    for sql in [
        "ALTER SYSTEM SET wal_retrieve_retry_interval = '200ms'",
        "SELECT pg_reload_conf()",
        &format!("CREATE SUBSCRIPTION copy CONNECTION '{url}' PUBLICATION everything"),
    ] {
        run_query(&subscriber, sql).await;
    }
    let receiver = Receiver::start(&fixture, &token, &[]);

    for (round, owner_index) in [0, 1, 0].into_iter().enumerate() {
        let write_rows = async |writer_index: usize| {
            let session = fixture.connect(writer_index % 2, "main").await;
            for number in 0.. {
                let name = format!("{round}-{writer_index}-{number}");
                // The checkpoint lets the slots advance, and `VACUUM` then removes catalog rows.
                let statements = match (writer_index, number % 4) {
                    // The held copy has a lock on the table.
                    (0, 1) if round > 0 => "ALTER TABLE items ALTER revision SET DEFAULT 0".into(),
                    (0, 2) => "CHECKPOINT".into(),
                    (0, 3) => "VACUUM pg_class, pg_attribute".into(),
                    (1, 1) => format!("BEGIN; {}; ROLLBACK", format_insert(&name)),
                    (1, 2) => {
                        "UPDATE items SET revision = revision + 1 WHERE name LIKE '%-0>'".into()
                    }
                    _ => format!("SET synchronous_commit = off; {}", format_insert(&name)),
                };
                if try_query(&session, &statements).await.is_err() {
                    return;
                }
            }
        };
        let kill_owner = async {
            receiver.wait_for_name(&format!("{round}-0-12")).await;
            let copy_state = match round {
                0 => "pg_locks WHERE NOT granted",
                _ => "pg_subscription_rel WHERE srsubstate = 'r'",
            };
            crate::sessions::wait_for_row_count(&subscriber, copy_state, 1).await;
            restart_owner(&fixture, owner_index).await;
        };
        tokio::join!(join_all((0..3).map(write_rows)), kill_owner);
        run_query(&blocker, "ROLLBACK").await;
    }

    let session = fixture.connect(0, "main").await;
    run_query(&session, &format_insert("last")).await;
    let expected_rows = run_query(&session, LIST_ROWS).await;
    receiver.wait_for_name("last").await;
    assert_eq!(receiver.list_names(), find_names(&expected_rows));
    let has_last_row =
        async || find_names(&run_query(&subscriber, LIST_ROWS).await).contains("last");
    wait_until(has_last_row, TEST_TIMEOUT).await;
    assert_eq!(run_query(&subscriber, LIST_ROWS).await, expected_rows);
    run_query(&subscriber, "DROP SUBSCRIPTION copy").await;
    Ok(())
}

pub async fn keep_each_change_of_a_slot_after_a_kill(major_version: u8) -> TestResult {
    const LIST_SLOTS: &str = "SELECT string_agg(concat_ws(' ', slot_name, catalog_xmin, restart_lsn), ',') FROM pg_replication_slots";
    const CONSUME_CHANGES: &str = "SELECT count(*) FROM pg_logical_slot_get_binary_changes(
        'feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')";
    let (fixture, token) = start_publisher(major_version).await?;
    let drop_slot = "SELECT pg_drop_replication_slot('feed')";
    let mut previous_slots = String::new();
    for (round, sql) in [CREATE_SLOT, CONSUME_CHANGES, drop_slot].into_iter().enumerate() {
        let owner_index = round % 2;
        let writer = fixture.connect(owner_index, "main").await;
        run_query(&writer, &format_insert(&round.to_string())).await;
        // A checkpoint logs the running transactions, which lets a slot advance. Its persist must have ended.
        run_query(&writer, "CHECKPOINT; SET pagefork.debug_persist_files = on").await;
        let session = connect_with_token(&fixture, owner_index, &token).await;
        run_query(&session, sql).await;
        let expected_slots = run_query(&session, LIST_SLOTS).await;
        assert_ne!(expected_slots, previous_slots);
        restart_owner(&fixture, owner_index).await;
        previous_slots = run_query(&fixture.connect(0, "main").await, LIST_SLOTS).await;
        assert_eq!(previous_slots, expected_slots, "sql={sql}");
    }
    Ok(())
}

pub async fn send_no_commit_before_it_is_durable(major_version: u8) -> TestResult {
    let (fixture, token) = start_publisher(major_version).await?;
    run_query(&connect_with_token(&fixture, 0, &token).await, CREATE_SLOT).await;
    let (receiver, session) =
        (Receiver::start(&fixture, &token, &[]), fixture.connect(0, "main").await);
    run_query(&session, &format_insert("first")).await;
    receiver.wait_for_name("first").await;
    run_query(
        &session,
        &format!("SET synchronous_commit = off; BEGIN; {}", format_insert("second")),
    )
    .await;
    let log_node_id = fixture.cluster.list_node_ids(NodeRole::Log)[0];
    fixture.cluster.pause_node(log_node_id).unwrap();
    tokio::join!(run_query(&session, "COMMIT"), async {
        time::sleep(Duration::from_secs(1)).await;
        assert!(!receiver.list_names().contains("second"));
        fixture.cluster.resume_node(log_node_id).unwrap();
    });
    receiver.wait_for_name("second").await;
    Ok(())
}

pub async fn keep_slots_only_on_their_own_timeline(major_version: u8) -> TestResult {
    let (fixture, token) = start_publisher(major_version).await?;
    let describe_branch = async |url: &str, token: &str| {
        let sql = format!("SELECT current_setting('wal_level') || ' ' || ({COUNT_SLOTS})");
        run_query(&connect_url(url, token).await.unwrap(), &sql).await
    };
    let (main_url, admin_token) =
        (fixture.format_url(0, "main"), fixture.cluster.get_description().admin_token);
    let create_slot =
        async || run_query(&connect_with_token(&fixture, 0, &token).await, CREATE_SLOT).await;
    create_slot().await;

    let url = fixture.fork_branch("main", "fork", None).await;
    assert_eq!(describe_branch(&url, &fixture.token).await, "replica 0");
    let url = fixture.fork_branch("main", "publisher", None).await;
    set_logical_replication(&fixture, "publisher", true).await;
    assert_eq!(describe_branch(&url, &fixture.token).await, "logical 0");

    let directory = tempfile::tempdir().unwrap();
    for arguments in
        [&["backup", "create"][..], &["backup", "restore", "--tenant=acme", "--as=copy"]]
    {
        let mut command = fixture.create_pagefork_command(arguments);
        run_command(command.env("PAGEFORK_TOKEN", &admin_token).arg(directory.path())).await;
    }
    let url = fixture.admin.get_branch("copy", "main").await.unwrap().url;
    assert_eq!(describe_branch(&url, &admin_token).await, "logical 0");
    assert_eq!(describe_branch(&main_url, &token).await, "logical 1");

    let request = ResetBranchRequest { source: Some("main".into()), ..Default::default() };
    run_command(&mut fixture.create_pagefork_command(&[
        "branch",
        "update",
        TENANT,
        "main",
        "--protected=false",
    ]))
    .await;
    fixture.admin.reset_branch(TENANT, "main", &request).await.unwrap();
    assert_eq!(describe_branch(&main_url, &token).await, "logical 0");

    // The slot must not return with a gap, although the instance in between takes no checkpoint.
    create_slot().await;
    set_logical_replication(&fixture, "main", false).await;
    assert_eq!(describe_branch(&main_url, &token).await, "replica 0");
    run_query(&fixture.connect(0, "main").await, &format_insert("unpublished")).await;
    fixture.cluster.kill_node(fixture.get_node_id(0)).await;
    let mut command = fixture.create_pagefork_command(&[
        "branch",
        "update",
        TENANT,
        "main",
        "--logical-replication",
    ]);
    run_command(command.env("PAGEFORK_URL", &fixture.cluster.get_description().query_urls[1]))
        .await;
    assert_eq!(describe_branch(&fixture.format_url(1, "main"), &token).await, "logical 0");
    Ok(())
}

pub async fn permit_only_logical_replication_with_pgoutput(major_version: u8) -> TestResult {
    let (fixture, token) = start_publisher(major_version).await?;
    for token in [&token, &fixture.token] {
        let run = async |text| run_replication_command(&fixture, ("main", token), text).await;
        run("CREATE_REPLICATION_SLOT feed LOGICAL pgoutput").await.unwrap();
        for (text, expected_text) in [
            ("BASE_BACKUP", "physical replication"),
            ("START_REPLICATION 0/1000000", "physical replication"),
            ("CREATE_REPLICATION_SLOT other PHYSICAL", "physical replication"),
            ("SELECT pg_create_physical_replication_slot('other')", "read-only token"),
            ("CREATE_REPLICATION_SLOT other LOGICAL test_decoding", "output plugin"),
            ("SELECT pg_create_logical_replication_slot('other', 'plpgsql')", "output plugin"),
            (
                "SELECT pg_copy_logical_replication_slot('feed', 'other', true, 'test_decoding')",
                "output plugin",
            ),
            ("SET output_plugin_libraries = test_decoding", "permission denied"),
            ("SELECT rolpassword FROM pg_authid", "permission denied"),
            ("DELETE FROM items", "read-only"),
        ] {
            assert_contains(&run(text).await.unwrap_err(), expected_text);
        }
        run("DROP_REPLICATION_SLOT feed").await.unwrap();
        assert_eq!(run(COUNT_SLOTS).await.unwrap(), "0\n");
    }

    for (access, expected_text) in
        [(TokenAccess::Read, "read-only token"), (TokenAccess::Write, "replication")]
    {
        let token = fixture.create_token(access, None).await.token;
        let result = run_replication_command(&fixture, ("main", &token), "IDENTIFY_SYSTEM").await;
        assert_contains(&result.unwrap_err(), "--access replication");
        let url = fixture.format_url(0, "main") + "?options=-cpagefork.can_use_slots%3Don";
        let result = try_query(&connect_url(&url, &token).await.unwrap(), CREATE_SLOT).await;
        assert_contains(&describe_error(result), expected_text);
    }
    fixture.fork_branch("main", "fork", None).await;
    for (token, expected_text) in [(&fixture.token, "--logical-replication"), (&token, "not exist")]
    {
        let result = run_replication_command(&fixture, ("fork", token), "IDENTIFY_SYSTEM").await;
        assert_contains(&result.unwrap_err(), expected_text);
    }
    let mut command = fixture.create_command("pg_basebackup");
    command.args([
        "--dbname",
        &fixture.format_url(0, "main"),
        "--target=blackhole",
        "--wal-method=none",
    ]);
    assert_contains(&try_command(&mut command).await.unwrap_err(), "physical replication");

    let session = fixture.connect(0, "main").await;
    if major_version == 15 {
        run_query(&session, "GRANT pagefork_reader TO postgres").await;
        for sql in [CREATE_SLOT, "SELECT pg_create_physical_replication_slot('other')"] {
            let result = try_query(&session, &format!("SET ROLE pagefork_reader; {sql}")).await;
            assert_contains(&describe_error(result), "need a replication token");
        }
        let options = "?options=-cpagefork.read_only%3Don%20-cpagefork.can_use_slots%3Don";
        let reader = connect_url(&(fixture.format_url(0, "main") + options), &fixture.token).await;
        let sql = format!("SET ROLE pagefork_reader; {CREATE_SLOT}");
        assert_contains(
            &describe_error(try_query(&reader.unwrap(), &sql).await),
            "read-only token",
        );
    }
    let sql = "CREATE ROLE app; GRANT app TO postgres; GRANT CREATE ON DATABASE postgres TO app;
        SET ROLE app; CREATE PUBLICATION other FOR ALL TABLES";
    assert_contains(&describe_error(try_query(&session, sql).await), "42501 must be superuser");
    let sql = "SELECT pubowner::regrole || ' ' || refobjid::regrole FROM pg_publication JOIN pg_shdepend ON objid = oid";
    assert_eq!(run_query(&session, sql).await, "postgres postgres");
    run_query(&session, "DROP PUBLICATION everything").await;
    Ok(())
}

pub async fn end_a_stream_at_a_revocation_or_a_restart(major_version: u8) -> TestResult {
    let (fixture, token) = start_publisher(major_version).await?;
    run_query(&connect_with_token(&fixture, 0, &token).await, CREATE_SLOT).await;
    let session = fixture.connect(0, "main").await;
    let start_receiver = async |token: &str, name| {
        let sql = "SELECT active FROM pg_replication_slots";
        wait_until(async || run_query(&session, sql).await == "f", TEST_TIMEOUT).await;
        let receiver = Receiver::start(&fixture, token, &["--no-loop"]);
        run_query(&session, &format_insert(name)).await;
        receiver.wait_for_name(name).await;
        receiver
    };
    let revoked_token = fixture.create_token(TokenAccess::Replication, None).await;
    let receiver = start_receiver(&revoked_token.token, "first").await;
    fixture.admin.revoke_token(TENANT, &revoked_token.id).await.unwrap();
    assert_contains(&receiver.wait_for_error().await, "revoked");

    let receiver = start_receiver(&token, "second").await;
    set_logical_replication(&fixture, "main", false).await;
    assert_contains(&receiver.wait_for_error().await, "settings");
    Ok(())
}

pub async fn count_retained_wal_against_the_quota(major_version: u8) -> TestResult {
    const MAX_STORAGE_BYTES: u64 = 64 << 20;
    /// Writes 4 MiB of WAL that does not compress, and no row.
    const WRITE_WAL: &str = "SELECT count(pg_logical_emit_message(true, '', sha512(int8send(id) || random()::text::bytea)))
        FROM generate_series(1, 32768) AS id";
    let (fixture, token) = start_publisher(major_version).await?;
    let request = UpdateTenantRequest { retention_seconds: Some(0), ..Default::default() };
    fixture.admin.update_tenant(TENANT, &request).await.unwrap();
    set_storage_quota(&fixture, MAX_STORAGE_BYTES).await;
    let (consumer, writer) =
        (connect_with_token(&fixture, 0, &token).await, fixture.connect(0, "main").await);
    run_query(&consumer, CREATE_SLOT).await;
    let refusal = Cell::new(None);
    let is_refused = async || {
        run_query(&writer, "CHECKPOINT").await;
        try_query(&writer, WRITE_WAL).await.map_err(|error| refusal.set(Some(error))).is_err()
    };
    wait_until(is_refused, TEST_TIMEOUT).await;
    assert_contains(&describe_error(refusal.take().map_or(Ok(()), Err)), "53100");

    run_query(&consumer, "SELECT pg_drop_replication_slot('feed')").await;
    run_query(&writer, "CHECKPOINT").await;
    wait_until(async || try_query(&writer, &format_insert("last")).await.is_ok(), TEST_TIMEOUT)
        .await;
    Ok(())
}
