//! The recipes of docs/guide/migrations.md, on SQLite.

use pagefork_sdk::{CreateTokenRequest, TokenAccess};
use pagefork_test_support::{assert_contains, capture_output};

use crate::extension::{drivers::create_command, fixture::*};

/// Runs a shell script under `branch run`, and checks that it leaves no fork and no table.
async fn run_on_fork(script: &str) -> String {
    let (fixture, script) =
        (Fixture::start().await, format!("PATH=$(dirname \"$0\"):$PATH; {script}"));
    let arguments = ["branch", "run", "acme", "--", "sh", "-c", &script, BINARY_PATH];
    let mut command = create_command(&fixture, BINARY_PATH, &arguments).await;
    let output = capture_output(&mut command).await.unwrap_or_else(|output| panic!("{output}"));
    assert_eq!(fixture.cluster.client.list_all_branches("acme", false).await.unwrap().len(), 1);
    assert_eq!(
        fixture.query_value("SELECT count(*) FROM sqlite_schema").await,
        pagefork_sdk::Value::Integer(0)
    );
    output
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn change_a_column_of_a_parent_table() {
    run_on_fork("migration_tools/run.sh alembic drizzle-kit kysely prisma").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn run_parallel_django_tests() {
    let script = "PYTHONPATH=$PYTHONPATH:../../examples/django /usr/bin/python3 -m django test \
                  --settings=django_project.sqlite_settings --parallel=3 django_project";
    assert_contains(&run_on_fork(script).await, "Found 3 test(s)");
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn keep_the_configured_branch_out_of_django_tests() {
    let fixture = Fixture::start().await;
    let client = &fixture.cluster.client;
    let request =
        CreateTokenRequest { access: TokenAccess::Write, branch: None, ttl_seconds: None };
    let write_token = client.create_token("acme", &request).await.unwrap().token;
    let script = "PYTHONPATH=$PYTHONPATH:../../examples/django /usr/bin/python3 -m django test \
                  --settings=django_project.sqlite_settings django_project.tests.RollbackTest";
    for (token, can_fork) in [(&write_token, false), (&fixture.token, true)] {
        let mut command = create_command(&fixture, "sh", &["-c", script]).await;
        let result = capture_output(command.env("PAGEFORK_TOKEN", token)).await;
        assert_eq!(
            fixture.query_value("SELECT count(*) FROM sqlite_schema").await,
            pagefork_sdk::Value::Integer(0)
        );
        match can_fork {
            true => assert_contains(&result.unwrap(), "Found 1 test(s)"),
            false => assert_contains(&result.unwrap_err(), "a token that can create"),
        }
        assert_eq!(client.list_all_branches("acme", false).await.unwrap().len(), 1);
    }
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn move_an_open_django_alias_to_the_test_fork() {
    let script = "import django, django_project.sqlite_settings as settings
from django.db import connections
from django.test.utils import setup_databases
settings.DATABASES['audit'] = dict(settings.DATABASES['default'])
django.setup()
connections['audit'].ensure_connection()
setup_databases(verbosity=0, interactive=False)
connections['audit'].cursor().execute('CREATE TABLE events (id)')";
    let fixture = Fixture::start().await;
    let arguments =
        ["-c", r#"PYTHONPATH=$PYTHONPATH:../../examples/django /usr/bin/python3 -c "$0""#, script];
    let mut command = create_command(&fixture, "sh", &arguments).await;
    command.env("DJANGO_SETTINGS_MODULE", "django_project.sqlite_settings");
    capture_output(&mut command).await.unwrap();
    assert_eq!(
        fixture.query_value("SELECT count(*) FROM sqlite_schema").await,
        pagefork_sdk::Value::Integer(0)
    );
}

#[tokio::test]
#[ignore = "needs Ruby, Node.js, Python, g++, make, downloads"]
async fn run_tests_of_a_new_rails_application() {
    assert_contains(
        &run_on_fork("./rails-application.sh sqlite3").await,
        "2 runs, 2 assertions, 0 failures",
    );
}
