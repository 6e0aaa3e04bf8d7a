//! Unmodified clients on forks. The Python programs are in tests/clients.

use std::{
    net::Ipv4Addr,
    time::{Duration, Instant},
};

use pagefork_test_support::{TEST_TIMEOUT, wait_until};
use tempfile::TempDir;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpSocket, TcpStream},
};
use tokio_postgres::NoTls;

use crate::{fixture::*, sessions::wait_for_row_count};

const CHECK_BALANCES: &str = "SELECT (SELECT count(*) FROM pgbench_history) || ' ' ||
    ((SELECT sum(abalance) FROM pgbench_accounts) = (SELECT sum(delta) FROM pgbench_history))";

pub async fn run_stock_tools(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_program = async |program: &str, arguments: &[&str]| {
        run_command(fixture.create_command(program).args(arguments)).await
    };
    // The second node forwards these sessions.
    run_program("pgbench", &["--initialize", &fixture.format_url(1, "main")]).await;
    let url = fixture.fork_branch("main", "fork", None).await;
    for (mode, url) in [("simple", &url), ("prepared", &fixture.format_url(1, "fork"))] {
        run_program("pgbench", &["-n", "-c4", "-t50", "-M", mode, url]).await;
    }
    assert_eq!(run_program("psql", &[&url, "-XAtc", CHECK_BALANCES]).await, "400 true\n");
    run_program("pg_amcheck", &["--heapallindexed", &url]).await;

    // A dump has nothing of Pagefork's own, so it restores anywhere.
    let schema = run_program("pg_dump", &["--schema-only", &url]).await;
    assert!(!["pagefork", "amcheck", "GRANT"].iter().any(|text| schema.contains(text)), "{schema}");
    let directory = TempDir::new().unwrap();
    let dump_path = directory.path().join("dump").to_str().unwrap().to_owned();
    run_program("pg_dump", &["-Fd", "-j2", "-f", &dump_path, &fixture.format_url(1, "fork")]).await;
    run_program("psql", &[&url, "-Xc", "CREATE DATABASE restored"]).await;
    let restored_url = url.replace("/postgres", "/restored");
    run_program("pg_restore", &["--exit-on-error", "-j2", "-d", &restored_url, &dump_path]).await;
    assert_eq!(run_program("psql", &[&restored_url, "-XAtc", CHECK_BALANCES]).await, "400 true\n");

    let main = fixture.connect(0, "main").await;
    assert_eq!(run_query(&main, "SELECT count(*) FROM pgbench_history").await, "0");
    Ok(())
}

pub async fn run_python(fixture: &Fixture, url: &str, arguments: &[&str]) -> String {
    let directory = format!("{TESTS_DIRECTORY}/clients");
    run_command(&mut fixture.create_command(format!("{directory}/install.sh"))).await;
    let mut command = fixture.create_command(format!("{directory}/.venv/bin/python"));
    run_command(command.current_dir(directory).env("DATABASE_URL", url).args(arguments)).await
}

pub async fn run_psycopg(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    for (node_index, name) in ["direct", "forwarded"].into_iter().enumerate() {
        fixture.fork_branch("main", name, None).await;
        let session = fixture.connect(0, name).await;
        run_python(&fixture, &fixture.format_url(node_index, name), &["psycopg_client.py"]).await;
        assert_eq!(run_query(&session, "SELECT count(*) FROM accounts").await, "50002");
    }
    Ok(())
}

pub async fn run_neon_driver(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let directory = format!("{TESTS_DIRECTORY}/clients");
    run_command(&mut fixture.create_command(format!("{directory}/install.sh"))).await;
    let mut command = fixture.create_command("/usr/bin/env");
    command.current_dir(directory).env("DATABASE_URL", fixture.format_url(1, "main"));
    run_command(command.args(["node", "neon-serverless.js"])).await;
    let session = fixture.connect(0, "main").await;
    assert_eq!(run_query(&session, "SELECT count(*) FROM notes").await, "3");
    Ok(())
}

pub async fn run_django(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_django = async |url: &str, arguments: &[&str]| {
        let prefix = ["-m", "django", arguments[0], "--settings=django_project.settings"];
        run_python(&fixture, url, &[&prefix, &arguments[1..]].concat()).await
    };
    run_django(&fixture.format_url(0, "main"), &["migrate", "django_project", "0001"]).await;
    let url = fixture.fork_branch("main", "feature/balance", None).await;
    assert_contains(&run_django(&url, &["migrate"]).await, "django_project.0002_add_balance... OK");
    // It creates a test database, and copies it for each worker.
    let output = run_django(&url, &["test", "django_project", "--parallel=3", "--noinput"]).await;
    assert_contains(&output, "Found 3 test(s)");
    let main = fixture.connect(0, "main").await;
    assert_eq!(run_query(&main, "SELECT count(*) FROM django_migrations").await, "1");

    // This backend gives each worker a fork. The tests truncate the tables of their database.
    run_query(&main, "INSERT INTO django_project_account (name) VALUES ('Grace')").await;
    let script = "DATABASE_URL=$0 PYTHONPATH=../../examples/django PYTHONDONTWRITEBYTECODE=1 PGPASSWORD=$PAGEFORK_TOKEN \
        .venv/bin/python -m django test --settings=django_project.fork_settings $1";
    for (parent, tests, is_passed) in [
        ("main", "django_project.tests.RollbackTest", false),
        ("feature~balance", "--parallel=3 django_project", true),
    ] {
        let mut command = fixture.create_command("/bin/sh");
        command.args(["-c", script, &fixture.format_url(0, parent), tests]);
        command.env("PAGEFORK_URL", fixture.admin.get_url()).env("PAGEFORK_TOKEN", &fixture.token);
        let result = try_command(command.current_dir(format!("{TESTS_DIRECTORY}/clients"))).await;
        // The tests expect no account, so they fail on the forks of `main`.
        assert_eq!(result.is_ok(), is_passed, "{result:?}");
        result.err().inspect(|output| assert_contains(output, "AssertionError: 1 != 0"));
        assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 2);
    }
    assert_eq!(run_query(&main, "SELECT name FROM django_project_account").await, "Grace");
    Ok(())
}

pub async fn cancel_through_any_node(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    for (session_node_index, cancel_node_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let session = fixture.connect(session_node_index, "main").await;
        let cancel_statement = async {
            let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
            wait_until(async || run_query(&observer, query).await == "1", TEST_TIMEOUT).await;
            let stream = TcpStream::connect(fixture.get_address(cancel_node_index)).await.unwrap();
            session.cancel_token().cancel_query_raw(stream, NoTls).await.unwrap();
        };
        let (result, ()) =
            tokio::join!(try_query(&session, "SELECT pg_sleep(1000)"), cancel_statement);
        assert_contains(&describe_error(result), "57014");
    }
    Ok(())
}

/// At 128 wrong keys a second, these requests would take longer than the statement.
pub async fn cancel_after_many_wrong_keys(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let observer = fixture.connect(0, "main").await;
    for node_index in [0, 1] {
        let connect_from_other_address = async || {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((Ipv4Addr::new(127, 0, 0, 2), 0).into()).unwrap();
            socket.connect(fixture.get_address(node_index).parse().unwrap()).await.unwrap()
        };
        let mut config: tokio_postgres::Config =
            fixture.format_url(node_index, "main").parse().unwrap();
        let login =
            config.password(&fixture.token).connect_raw(connect_from_other_address().await, NoTls);
        let (session, connection) = login.await.unwrap();
        tokio::spawn(connection);
        let (result, ()) = tokio::join!(try_query(&session, "SELECT pg_sleep(25)"), async {
            wait_for_row_count(&observer, "pg_stat_activity WHERE wait_event = 'PgSleep'", 1).await;
            send_wrong_keys(&fixture, node_index, 5000).await;
            session
                .cancel_token()
                .cancel_query_raw(connect_from_other_address().await, NoTls)
                .await
                .unwrap();
        });
        assert_contains(&describe_error(result), "57014");
    }
    Ok(())
}

/// At 256 wrong keys a second, these requests take almost 4 s.
pub async fn limit_wrong_keys_from_the_session_address(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let (observer, session) = (fixture.connect(0, "main").await, fixture.connect(0, "main").await);
    let (_, start_time) = tokio::join!(try_query(&session, "SELECT pg_sleep(25)"), async {
        wait_for_row_count(&observer, "pg_stat_activity WHERE wait_event = 'PgSleep'", 1).await;
        let start_time = Instant::now();
        send_wrong_keys(&fixture, 0, 1000).await;
        session.cancel_token().cancel_query(NoTls).await.unwrap();
        start_time
    });
    let duration = start_time.elapsed();
    assert!(duration > Duration::from_secs(2), "1000 keys were compared within {duration:?}");
    Ok(())
}

/// The sockets are not bound. A bound one reserves its port for all destinations until a minute after its close,
/// so a few runs would use up the machine's ephemeral ports.
async fn send_wrong_keys(fixture: &Fixture, node_index: usize, key_count: u32) {
    const CANCEL_REQUEST_CODE: u32 = 80877102;
    let address = fixture.get_address(node_index);
    for key in 0..key_count {
        let packet = [16, CANCEL_REQUEST_CODE, 0, key].map(u32::to_be_bytes).concat();
        TcpStream::connect(&address).await.unwrap().write_all(&packet).await.unwrap();
    }
}
