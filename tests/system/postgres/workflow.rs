//! The recipes for CI, on PostgreSQL.

use pagefork_sdk::TokenAccess;

use crate::fixture::*;

/// Runs a shell script in tests/clients, and stops at an error.
async fn run_script(fixture: &Fixture, token: &str, script: &str) -> String {
    let script = format!("PATH=$(dirname \"$0\"):$PATH\n{script}");
    let mut command = fixture.create_command("/bin/sh");
    command.args(["-ec", &script, BINARY_PATH]).current_dir(format!("{TESTS_DIRECTORY}/clients"));
    command.envs([("PAGEFORK_URL", fixture.admin.get_url()), ("PAGEFORK_TOKEN", token)]);
    run_command(command.env_remove("PGPASSWORD").env("PYTHONDONTWRITEBYTECODE", "1")).await
}

pub async fn run_migration_tools(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let token = fixture.create_token(TokenAccess::Fork, Some("main")).await.token;
    let script = r#"./install.sh
        export PYTHONPATH=$(.venv/bin/python -c 'import site; print(site.getsitepackages()[0])')
        pagefork branch run acme -- migration_tools/run.sh alembic drizzle-kit kysely
        pagefork branch run acme -- ./rails-application.sh postgresql
        pagefork branch run acme --database shop_test -- pagefork branch run acme -- printenv DATABASE_URL"#;
    let output = run_script(&fixture, &token, script).await;
    assert_contains(&output, "2 runs, 2 assertions, 0 failures");
    assert!(!output.contains("ERROR"), "{output}");
    assert!(output.ends_with("/shop_test\n"), "{output}");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
    Ok(())
}
