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
