//! New tenants are copies of one `initdb`.

use crate::{
    fixture::*,
    storage::{STOP_AT_ONCE, wait_until_stopped},
};

const GET_IDENTIFIER: &str = "SELECT system_identifier FROM pg_control_system()";

pub async fn share_neither_identifier_nor_data(major_version: u8) -> TestResult {
    let fixture = Fixture::start_with_arguments(major_version, &STOP_AT_ONCE).await?;
    let first_session = fixture.connect(0, "main").await;
    run_query(&first_session, "CREATE TABLE secrets ()").await;
    let first_identifier = run_query(&first_session, GET_IDENTIFIER).await;
    drop(first_session);

    let request = create_tenant_request("other", major_version);
    let token = fixture.admin.create_tenant(&request).await.unwrap().token;
    wait_until_stopped(&fixture).await;
    // The second query node has no template, so it reads the committed copy.
    let url = format!("postgresql://other~main@{}/postgres", fixture.get_address(1));
    let second_session = connect_url(&url, &token).await.unwrap();
    assert_ne!(run_query(&second_session, GET_IDENTIFIER).await, first_identifier);
    assert_eq!(run_query(&second_session, "SELECT to_regclass('secrets') IS NULL").await, "t");
    Ok(())
}
