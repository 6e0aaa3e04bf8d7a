use serde_json::{Value, json};

use crate::fixture::*;

pub async fn run_sql_command(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let run_sql = async |arguments: &[&str]| {
        let arguments = [&["sql", TENANT, "main"], arguments].concat();
        try_command(&mut fixture.create_pagefork_command(&arguments)).await
    };
    let script = "CREATE TABLE items (id integer, price numeric, name text);
        DO $$ BEGIN INSERT INTO items VALUES (1, 0.10, 'a;b'); END $$; VACUUM items;
        SELECT *, 1.5::float AS ratio, NULL AS missing FROM items";
    let results: Value =
        serde_json::from_str(&run_sql(&["--json", script]).await.unwrap()).unwrap();
    assert_eq!(results[3]["rows"], json!([[1, "0.10", "a;b", 1.5, null]]));

    let error = run_sql(&["INSERT INTO items VALUES (2);\nSELECT 1 / 0; DELETE FROM items"]).await;
    assert_contains(&error.unwrap_err(), "line 2: ERROR: division by zero");
    assert_contains(&run_sql(&["BEGIN; DELETE FROM items"]).await.unwrap_err(), "rolled back");
    assert_contains(&run_sql(&["--lsn=1", "SELECT 1"]).await.unwrap_err(), "branch create");
    let table = run_sql(&["SELECT count(*) FROM items"]).await.unwrap();
    assert_eq!(Vec::from_iter(table.split_whitespace()), ["count", "2"]);
    Ok(())
}

pub async fn run_command_on_fork(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let client = fixture.connect(0, "main").await;
    run_query(&client, "CREATE TABLE items AS SELECT 1 AS id").await;
    let script = r#"set -e
        "$0" -XAtc "DELETE FROM items" "$DATABASE_URL"
        PGPASSWORD= "$0" -XAtc "SELECT count(*) FROM items" "$DATABASE_URL_WITH_TOKEN""#;
    let mut command =
        fixture.create_pagefork_command(&["branch", "run", TENANT, "--", "sh", "-c", script]);
    command.arg(fixture.create_command("psql").as_std().get_program());
    assert_eq!(run_command(&mut command).await, "DELETE 1\n0\n");
    assert_eq!(run_query(&client, "SELECT count(*) FROM items").await, "1");
    assert_eq!(fixture.admin.list_all_branches(TENANT, false).await.unwrap().len(), 1);
    Ok(())
}
