//! `pagefork import --from`, with a stock server as the source.

use std::{
    fs::{self, OpenOptions},
    io::Write,
    net::TcpListener,
    os::unix::fs::{MetadataExt, PermissionsExt, chown},
    path::Path,
    process::Stdio,
};

use pagefork_test_support::{TEST_TIMEOUT, retry_until_success, wait_until};
use tempfile::NamedTempFile;
use tokio::process::{Child, Command};
use tokio_postgres::Client;

use crate::{fixture::*, local_server::LocalServer};

/// Has the rows of every table and the values of every sequence, independently of the session's settings.
pub const DESCRIBE_DATA: &str = "SET datestyle = ISO; SET intervalstyle = postgres; SET extra_float_digits = 3; SET pagefork.raw_xml = on;
    SELECT string_agg(format('%s: %s', oid::regclass, query_to_xml(format(CASE relkind
        WHEN 'S' THEN 'SELECT last_value, is_called FROM %s'
        ELSE 'SELECT count(*), md5(string_agg(entry::text, '''' ORDER BY entry::text COLLATE \"C\")) FROM ONLY %s AS entry'
    END, oid::regclass), false, true, '')), '' ORDER BY relname)
    FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'S', 'm')";
const COUNT_SOURCE_OBJECTS: &str = "SELECT (SELECT count(*) FROM pg_replication_slots WHERE NOT temporary) + (SELECT count(*) FROM pg_publication)";
const COUNT_TARGET_SCHEMAS: &str =
    "SELECT count(*) FROM pg_namespace WHERE nspname = 'pagefork_import'";
const FOLLOWING_MESSAGE: &str = "Following the source";
pub const CREATE_ACCOUNTS: &str = "CREATE TABLE accounts (id integer PRIMARY KEY, balance integer);
    CREATE TABLE transfers (id serial PRIMARY KEY, account_id integer REFERENCES accounts);
    INSERT INTO accounts SELECT generate_series(1, 100), 0";
/// Keeps the sum of the balances equal to the number of transfers.
pub const TRANSFER: &str = "WITH account AS (UPDATE accounts SET balance = balance + 1
        WHERE id = 1 + extract(microseconds FROM now())::integer % 100 RETURNING id)
    INSERT INTO transfers (account_id) SELECT id FROM account";
pub const IS_BALANCED: &str =
    "SELECT sum(balance) = (SELECT count(*) FROM transfers) FROM accounts";

struct Migration {
    fixture: Fixture,
    server: LocalServer,
    source: Client,
}

/// A command whose outputs go to one file.
pub struct BackgroundCommand {
    pub process: Child,
    log: NamedTempFile,
}

impl BackgroundCommand {
    pub fn spawn(mut command: Command) -> Self {
        let log = NamedTempFile::new().unwrap();
        let open_log = || Stdio::from(OpenOptions::new().append(true).open(&log).unwrap());
        Self { process: command.stdout(open_log()).stderr(open_log()).spawn().unwrap(), log }
    }

    pub fn read_output(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub async fn wait_for_text(&self, text: &str) {
        let find_text =
            async || Some(self.read_output()).filter(|it| !it.contains(text)).map_or(Ok(()), Err);
        retry_until_success(find_text, TEST_TIMEOUT).await;
    }

    pub async fn wait_for_failure(&mut self) -> String {
        wait_until(async || self.process.try_wait().unwrap().is_some(), TEST_TIMEOUT).await;
        assert_eq!(self.process.wait().await.unwrap().code(), Some(1));
        self.read_output()
    }
}

fn append_settings(data_directory: &Path, settings: &str) {
    let path = data_directory.join("postgresql.auto.conf");
    writeln!(OpenOptions::new().append(true).open(path).unwrap(), "{settings}").unwrap();
}

impl Migration {
    async fn start(major_version: u8, sql: &str) -> TestResult<Self> {
        let enable_slots = |directory: &Path| append_settings(directory, "wal_level = logical");
        Self::start_with_options(major_version, &["--locale=C.UTF-8"], enable_slots, sql).await
    }

    async fn start_with_options(
        major_version: u8,
        initdb_arguments: &[&str],
        edit_directory: impl FnOnce(&Path),
        sql: &str,
    ) -> TestResult<Self> {
        let fixture = Fixture::start(major_version).await?;
        let installation = &fixture.installation;
        let server = LocalServer::start_with_options(
            installation,
            "postgres",
            initdb_arguments,
            edit_directory,
        )
        .await;
        let source = connect_url(&server.format_url("postgres"), "").await.unwrap();
        run_query(&source, sql).await;
        Ok(Self { fixture, server, source })
    }

    async fn connect_to_source(&self) -> Client {
        connect_url(&self.server.format_url("postgres"), "").await.unwrap()
    }

    fn create_command(&self, branch: &str, options: &[&str]) -> Command {
        let url = self.server.format_url("postgres");
        let mut command =
            self.fixture.create_pagefork_command(&["import", TENANT, branch, "--from", &url]);
        command.args(options);
        command
    }

    async fn run_import(&self, options: &[&str]) -> Result<String, String> {
        try_command(&mut self.create_command("main", options)).await
    }

    async fn start_following(&self) -> BackgroundCommand {
        let importer = BackgroundCommand::spawn(self.create_command("main", &["--follow"]));
        importer.wait_for_text(FOLLOWING_MESSAGE).await;
        importer
    }

    async fn wait_for_value(&self, sql: &str, expected_value: &str) {
        let (url, token) = (self.fixture.format_url(0, "main"), &self.fixture.token);
        let read_value = async || try_query(&connect_url(&url, token).await?, sql).await;
        let has_value = async || read_value().await.is_ok_and(|value| value == expected_value);
        wait_until(has_value, TEST_TIMEOUT).await;
    }

    /// Also asserts that nothing of the import remains.
    async fn assert_equal_data(&self) {
        let (source, target) =
            (self.connect_to_source().await, self.fixture.connect(0, "main").await);
        let expected_data = run_query(&source, DESCRIBE_DATA).await;
        assert_contains(&expected_data, "<md5>");
        assert_eq!(run_query(&target, DESCRIBE_DATA).await, expected_data);
        assert_eq!(run_query(&source, COUNT_SOURCE_OBJECTS).await, "0");
        assert_eq!(run_query(&target, COUNT_TARGET_SCHEMAS).await, "0");
    }

    async fn assert_equal_schemas(&self) {
        let dump_schema = async |url: String| {
            let mut command = self.fixture.create_command("pg_dump");
            run_command(command.args(["--schema-only", "--restrict-key=key", &url])).await
        };
        let expected_schema = dump_schema(self.server.format_url("postgres")).await;
        let remove_comments = |text: &str| {
            Vec::from_iter(text.lines().filter(|line| !line.starts_with("--")).map(String::from))
        };
        let schema = dump_schema(self.fixture.format_url(0, "main")).await;
        assert_eq!(remove_comments(&schema), remove_comments(&expected_schema));
    }
}

pub async fn follow_every_kind_of_change(major_version: u8) -> TestResult {
    let (schema, changes) = include_str!("live_imports.sql").split_once("-- Changes").unwrap();
    let migration = Migration::start(major_version, schema).await?;
    let mut importer = migration.start_following().await;
    run_query(&migration.source, &format!("BEGIN; {changes} COMMIT")).await;
    migration.wait_for_value("SELECT max(id) FROM children", "5000").await;
    importer.wait_for_text("applied_transactions=1").await;

    // A fork has working sequences and triggers, and cannot consume the slot.
    migration.fixture.fork_branch("main", "ci", None).await;
    let fork = migration.fixture.connect(0, "ci").await;
    let sql = "INSERT INTO orders DEFAULT VALUES; SELECT max(order_id) FROM audit";
    assert_eq!(run_query(&fork, sql).await, "7");
    let result = try_command(&mut migration.create_command("ci", &["--follow"])).await;
    assert_contains(&result.unwrap_err(), "began on another branch");
    run_command(&mut migration.create_command("ci", &["--cancel"])).await;
    assert_eq!(run_query(&fork, COUNT_TARGET_SCHEMAS).await, "0");

    run_query(&migration.source, "SELECT setval('orders_id_seq', 50, false)").await;
    migration.run_import(&["--cutover"]).await.unwrap();
    assert_contains(&importer.wait_for_failure().await, "another ");
    migration.assert_equal_data().await;
    migration.assert_equal_schemas().await;
    Ok(())
}

pub async fn resume_after_kills(major_version: u8) -> TestResult {
    let migration = Migration::start(major_version, CREATE_ACCOUNTS).await?;
    let writer = migration.connect_to_source().await;
    let writes = tokio::spawn(async move {
        let mut acknowledged_count = 0;
        while writer.batch_execute(TRANSFER).await.is_ok() {
            acknowledged_count += 1;
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        acknowledged_count
    });
    for text in ["Creating the tables", "Creating replication slot", "Building", FOLLOWING_MESSAGE]
    {
        let mut importer =
            BackgroundCommand::spawn(migration.create_command("main", &["--follow"]));
        let has_reached =
            || [text, FOLLOWING_MESSAGE].iter().any(|it| importer.read_output().contains(it));
        wait_until(async || has_reached(), TEST_TIMEOUT).await;
        importer.process.kill().await.unwrap();
    }

    let mut importer = migration.start_following().await;
    let node_id = migration.fixture.get_node_id(0);
    migration.fixture.cluster.kill_node(node_id).await;
    importer.wait_for_text("retrying").await;
    migration.fixture.cluster.start_node(node_id).await.unwrap();
    let end_sessions = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'pagefork import'";
    for fork_index in 0..3 {
        let last_id = run_query(&migration.source, "SELECT max(id) FROM transfers").await;
        migration.wait_for_value(&format!("SELECT max(id) > {last_id} FROM transfers"), "t").await;
        let name = format!("ci{fork_index}");
        migration.fixture.fork_branch("main", &name, None).await;
        let fork = migration.fixture.connect(0, &name).await;
        assert_eq!(run_query(&fork, &format!("{TRANSFER}; {IS_BALANCED}")).await, "t");
        run_query(&migration.source, end_sessions).await;
    }
    importer.process.kill().await.unwrap();

    migration.run_import(&["--cutover", "--stop-writes"]).await.unwrap();
    let acknowledged_count = writes.await.unwrap();
    migration
        .wait_for_value(&format!("SELECT count(*) >= {acknowledged_count} FROM transfers"), "t")
        .await;
    migration.assert_equal_data().await;
    assert_contains(
        &describe_error(try_query(&migration.connect_to_source().await, TRANSFER).await),
        "25006",
    );
    Ok(())
}

pub async fn resume_with_tables_of_different_snapshots(major_version: u8) -> TestResult {
    // The check delays the copy of `transfers` while a session of the branch holds the lock.
    let sql = format!(
        "{CREATE_ACCOUNTS}; {TRANSFER}; ALTER TABLE transfers ADD CHECK (pg_advisory_xact_lock_shared(1)::text = '')"
    );
    let migration = Migration::start(major_version, &sql).await?;
    let blocker = migration.fixture.connect(0, "main").await;
    run_query(&blocker, "SELECT pg_advisory_lock(1)").await;
    let mut importer = BackgroundCommand::spawn(migration.create_command("main", &["--follow"]));
    migration.wait_for_value("SELECT count(*) FROM pagefork_import.copied_tables", "1").await;
    importer.process.kill().await.unwrap();
    let sql =
        "INSERT INTO accounts VALUES (101, 1); INSERT INTO transfers (account_id) VALUES (101)";
    run_query(&migration.source, sql).await;
    drop(blocker);
    let importer = migration.start_following().await;
    assert_contains(&importer.read_output(), "Copied 1 of 2 tables");
    let sql = "SELECT count(DISTINCT snapshot_lsn) FROM pagefork_import.copied_tables";
    migration.wait_for_value(sql, "2").await;
    migration.run_import(&["--cutover"]).await.unwrap();
    migration.assert_equal_data().await;
    Ok(())
}

pub async fn copy_a_truncated_table_from_a_later_snapshot(major_version: u8) -> TestResult {
    // The one session copies the tables in this order, and waits at the first.
    let sql = "CREATE TABLE first (id integer PRIMARY KEY CHECK (pg_advisory_xact_lock_shared(1)::text = ''));
        CREATE TABLE queue (id integer PRIMARY KEY); CREATE TABLE last (id integer PRIMARY KEY);
        INSERT INTO first VALUES (1); INSERT INTO queue VALUES (1); INSERT INTO last VALUES (1)";
    let migration = Migration::start(major_version, sql).await?;
    let blocker = migration.fixture.connect(0, "main").await;
    run_query(&blocker, "SELECT pg_advisory_lock(1)").await;
    let importer =
        BackgroundCommand::spawn(migration.create_command("main", &["--follow", "--jobs=1"]));
    migration.wait_for_value("SELECT count(*) FROM pg_locks WHERE NOT granted", "1").await;
    let sql = "UPDATE queue SET id = 2; TRUNCATE queue; INSERT INTO queue VALUES (3)";
    run_query(&migration.source, sql).await;
    drop(blocker);
    importer.wait_for_text(FOLLOWING_MESSAGE).await;
    assert_contains(&importer.read_output(), "after the snapshot\nCopied 2 of 3 tables");
    migration.run_import(&["--cutover"]).await.unwrap();
    migration.assert_equal_data().await;
    Ok(())
}

pub async fn name_obstacles_before_any_change(major_version: u8) -> TestResult {
    let sql = "CREATE TABLE history (id integer);
        CREATE UNLOGGED TABLE cache (id integer PRIMARY KEY);
        CREATE TABLE derived (value integer, id integer GENERATED ALWAYS AS (value) STORED PRIMARY KEY);
        CREATE TRIGGER always BEFORE UPDATE ON cache FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        ALTER TABLE cache ENABLE ALWAYS TRIGGER always;
        SELECT lo_create(1)";
    let migration = Migration::start(major_version, sql).await?;
    for options in [&["--follow"][..], &["--follow", "--check"]] {
        let output = migration.run_import(options).await.unwrap_err();
        for expected_text in [
            "ALTER TABLE public.history REPLICA IDENTITY FULL",
            "public.cache is unlogged",
            "public.derived has the generated column id",
            "trigger always of table public.cache",
            "large objects",
        ] {
            assert_contains(&output, expected_text);
        }
    }
    // A dump has an event trigger after the rows.
    let sql = "DROP TABLE history, cache, derived; SELECT lo_unlink(1);
        CREATE TABLE notes (id integer PRIMARY KEY);
        CREATE FUNCTION ignore_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
        CREATE EVENT TRIGGER watcher ON sql_drop EXECUTE FUNCTION ignore_event()";
    run_query(&migration.source, sql).await;
    for options in [&["--follow"][..], &["--follow", "--check"]] {
        assert_contains(&migration.run_import(options).await.unwrap_err(), "event trigger");
    }
    let target = migration.fixture.connect(0, "main").await;
    assert_eq!(run_query(&target, "SELECT count(*) FROM pg_class WHERE oid >= 16384").await, "0");
    assert_eq!(run_query(&migration.source, COUNT_SOURCE_OBJECTS).await, "0");
    run_query(&migration.source, "DROP EVENT TRIGGER watcher").await;
    assert_contains(&migration.run_import(&["--follow", "--check"]).await.unwrap(), "No obstacles");
    run_query(&target, "CREATE TABLE other ()").await;
    assert_contains(&migration.run_import(&["--follow"]).await.unwrap_err(), "is not empty");
    Ok(())
}

pub async fn stop_at_schema_changes(major_version: u8) -> TestResult {
    let migration = Migration::start(major_version, CREATE_ACCOUNTS).await?;
    let source = &migration.source;
    let mut importer = migration.start_following().await;
    run_query(source, "CREATE TABLE added (id integer)").await;
    let output = importer.wait_for_failure().await;
    assert_contains(&output, "cannot follow DDL: relation public.added");
    assert_contains(&output, "retains WAL for slot pagefork_import_");

    let maintenance = [
        "VACUUM FULL",
        "REINDEX TABLE CONCURRENTLY accounts",
        "TRUNCATE transfers RESTART IDENTITY",
    ];
    for sql in ["DROP TABLE added"].into_iter().chain(maintenance) {
        run_query(source, sql).await;
    }
    let mut importer = migration.start_following().await;
    run_query(source, "ALTER TABLE accounts ADD name text; UPDATE accounts SET balance = 5").await;
    assert_contains(
        &importer.wait_for_failure().await,
        "cannot follow DDL: relation public.accounts",
    );
    migration.wait_for_value("SELECT sum(balance) FROM accounts", "0").await;
    assert_contains(&migration.run_import(&["--cutover"]).await.unwrap_err(), "cannot follow DDL");
    migration.run_import(&["--cancel"]).await.unwrap();
    assert_eq!(run_query(source, COUNT_SOURCE_OBJECTS).await, "0");
    migration.wait_for_value(COUNT_TARGET_SCHEMAS, "0").await;
    Ok(())
}

pub async fn refuse_a_wrong_cutover(major_version: u8) -> TestResult {
    let enable_features = |directory: &Path| {
        append_settings(directory, "wal_level = logical\nmax_prepared_transactions = 1");
    };
    let migration = Migration::start_with_options(
        major_version,
        &["--locale=C.UTF-8"],
        enable_features,
        CREATE_ACCOUNTS,
    )
    .await?;
    migration.start_following().await.process.kill().await.unwrap();
    let (source, target) = (&migration.source, &migration.fixture.connect(0, "main").await);

    run_query(target, "UPDATE accounts SET balance = 1 WHERE id = 1").await;
    let output = migration.run_import(&["--cutover"]).await.unwrap_err();
    assert_contains(&output, "other rows on the branch than on the source: public.accounts");
    run_query(target, "UPDATE accounts SET balance = 0 WHERE id = 1").await;

    run_query(source, &format!("BEGIN; {TRANSFER}")).await;
    assert_contains(&migration.run_import(&["--cutover"]).await.unwrap_err(), "still has writes");
    run_query(source, "PREPARE TRANSACTION 'pending'").await;
    let output = migration.run_import(&["--cutover", "--stop-writes", "--skip-row-check"]).await;
    assert_contains(&output.unwrap_err(), "The source accepts writes again");
    let source = &migration.connect_to_source().await;
    run_query(source, "COMMIT PREPARED 'pending'").await;

    run_query(target, "DELETE FROM accounts").await;
    assert_contains(&migration.run_import(&["--follow"]).await.unwrap_err(), "matches 0 rows");
    let sql = "SELECT pg_replication_slot_advance(slot_name, pg_current_wal_lsn()) FROM pg_replication_slots";
    retry_until_success(async || try_query(source, sql).await, TEST_TIMEOUT).await;
    assert_contains(&migration.run_import(&["--follow"]).await.unwrap_err(), "has advanced to");
    let sql =
        "UPDATE pagefork_import.state SET plan = replace(plan, 'pagefork_import_', 'pagefork_; ')";
    run_query(target, sql).await;
    assert_contains(&migration.run_import(&["--cancel"]).await.unwrap_err(), "invalid slot_name");
    Ok(())
}

pub async fn copy_once_without_a_slot(major_version: u8) -> TestResult {
    let sql = format!(
        "{} CREATE TABLE history AS SELECT 1 AS id; SELECT lo_from_bytea(7, 'content'); ALTER LARGE OBJECT 7 OWNER TO app",
        include_str!("live_imports.sql").split_once("-- Changes").unwrap().0
    );
    let migration =
        Migration::start_with_options(major_version, &["--locale=C"], |_| {}, &sql).await?;
    assert_contains(&migration.run_import(&["--follow"]).await.unwrap_err(), "wal_level");
    migration.run_import(&[]).await.unwrap();
    migration.assert_equal_data().await;
    migration.assert_equal_schemas().await;
    let sql =
        "SELECT lomowner::regrole || encode(lo_get(oid), 'escape') FROM pg_largeobject_metadata";
    migration.wait_for_value(sql, "appcontent").await;
    Ok(())
}

pub async fn keep_bytes_of_other_encodings(major_version: u8) -> TestResult {
    // Both characters of EUC_JP become U+2252. The bytes are not UTF-8.
    for encoding in ["EUC_JP", "SQL_ASCII"] {
        let enable_slots = |directory: &Path| append_settings(directory, "wal_level = logical");
        let arguments = ["--locale=C", "--encoding", encoding];
        let sql = r"CREATE TABLE words (word text PRIMARY KEY); INSERT INTO words VALUES (E'\xad\xf0'), (E'\xa2\xe2')";
        let migration =
            Migration::start_with_options(major_version, &arguments, enable_slots, sql).await?;
        let _importer = migration.start_following().await;
        run_query(&migration.source, r"UPDATE words SET word = word || E'\xc3\xa9''\\'").await;
        migration.run_import(&["--cutover"]).await.unwrap();
        migration.assert_equal_data().await;
    }
    Ok(())
}

pub async fn log_in_with_tls_and_hide_the_password(major_version: u8) -> TestResult {
    let create_certificate = || rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (certified_key, other_certificate) = (create_certificate(), NamedTempFile::new().unwrap());
    fs::write(&other_certificate, create_certificate().cert.pem()).unwrap();
    let enable_tls = |directory: &Path| {
        let key_path = directory.join("server.key");
        fs::write(directory.join("server.crt"), certified_key.cert.pem()).unwrap();
        fs::write(&key_path, certified_key.signing_key.serialize_pem()).unwrap();
        fs::set_permissions(&key_path, PermissionsExt::from_mode(0o600)).unwrap();
        chown(&key_path, Some(directory.metadata().unwrap().uid()), None).unwrap();
        let rules = "local all all trust\nhostssl all all 127.0.0.1/32 scram-sha-256";
        fs::write(directory.join("pg_hba.conf"), rules).unwrap();
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let settings =
            format!("wal_level = logical\nssl = on\nlisten_addresses = '127.0.0.1'\nport = {port}");
        append_settings(directory, &settings);
    };
    let sql = format!(
        "CREATE ROLE mover LOGIN REPLICATION PASSWORD 'se@cret'; ALTER DATABASE postgres OWNER TO mover;
        SET ROLE mover; {CREATE_ACCOUNTS}"
    );
    let migration =
        Migration::start_with_options(major_version, &["--locale=C.UTF-8"], enable_tls, &sql)
            .await?;
    let create_command = |password: &str, host: &str, parameters: &str, option: &str| {
        let url = format!(
            "postgresql://mover:{password}@{host}:{}/postgres?{parameters}",
            migration.server.port
        );
        migration
            .fixture
            .create_pagefork_command(&["import", TENANT, "main", "--from", &url, option])
    };
    let certificate = migration.server.directory.path().join("data/server.crt");
    let [verified, untrusted] = [&*certificate, other_certificate.path()].map(|path| {
        format!("sslmode=verify-full&channel_binding=require&sslrootcert={}", path.display())
    });
    for (password, host, parameters, expected_text) in [
        ("wrongcret", "localhost", &verified, "password authentication failed"),
        ("se%40cret", "localhost", &untrusted, "invalid peer certificate"),
        ("se%40cret", "127.0.0.1", &verified, "not valid for name"),
    ] {
        let output = try_command(&mut create_command(password, host, parameters, "--follow"))
            .await
            .unwrap_err();
        assert_contains(&output, expected_text);
        assert!(!output.contains("cret"), "{output}");
    }
    let importer =
        BackgroundCommand::spawn(create_command("se%40cret", "localhost", &verified, "--follow"));
    importer.wait_for_text(FOLLOWING_MESSAGE).await;
    let arguments =
        fs::read_to_string(format!("/proc/{}/cmdline", importer.process.id().unwrap())).unwrap();
    assert!(arguments.contains("mover@localhost") && !arguments.contains("cret"), "{arguments}");
    run_query(&migration.source, TRANSFER).await;
    run_command(&mut create_command("se%40cret", "127.0.0.1", "sslmode=require", "--cutover"))
        .await;
    migration.assert_equal_data().await;
    Ok(())
}
