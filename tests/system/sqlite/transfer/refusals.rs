use std::fs;

use pagefork_sdk::{CreateTokenRequest, Method, TokenAccess};
use pagefork_test_support::{TEST_TIMEOUT, assert_contains, retry_until_success};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::{io::AsyncWriteExt, net::TcpStream};

use crate::transfer::fixture::*;

const DATABASE_PATH: &str = "/v1/tenants/acme/branches/main/database";

#[tokio::test(flavor = "multi_thread")]
async fn refuse_bad_files_by_cause_and_leave_the_branch_empty() {
    let fixture = Fixture::start().await;
    fixture.create_tenant("acme").await;
    fixture.create_database("good.db", "", 1500);
    let good = fs::read(fixture.get_path("good.db")).unwrap();
    let mut ciphertext = vec![0; 8192];
    StdRng::seed_from_u64(1).fill_bytes(&mut ciphertext);
    let mut zeroed_tail = good.clone();
    zeroed_tail[good.len() / 2..].fill(0);
    let dump = "BEGIN;\nCREATE TABLE t(a);\nINSERT INTO t VALUES ('a');\n";

    for (content, expected_message) in [
        (&b""[..], "is empty"),
        (&good[..10], "truncated"),
        (&good[..60], "truncated"),
        (&good[..8192], "truncated: it has 8192 bytes"),
        (&good[..good.len() - 1], "truncated"),
        (&zeroed_tail, "corrupt"),
        (&ciphertext, "encrypted"),
        (&[&good[..16], &ciphertext].concat(), "encrypted"),
        (b"\x1f\x8b\x08\0\0\0", "gzip"),
        (b"PGDMP\x01\x0e", "PostgreSQL"),
        (b"--\n-- PostgreSQL database dump\n--\nSET a = 1;", "PostgreSQL"),
        (b"id,name\n1,a\n", "line 1: near \"id\": syntax error"),
        (dump.as_bytes(), "truncated"),
        (&dump.as_bytes()[..dump.len() - 4], "truncated at line 3"),
        (format!("{dump}ROLLBACK; -- due to errors").as_bytes(), "ROLLBACK"),
        (format!("{dump}INSERT INTO u VALUES (1);\nCOMMIT;").as_bytes(), "line 4: no such table"),
        (
            format!("CREATE TABLE u(a);\n{dump}ROLLBACK; -- due to errors\n{dump}COMMIT;")
                .as_bytes(),
            "line 5: the dump is incomplete",
        ),
        (b"CREATE TABLE t(a);\nINSERT INTO t VALUES\n(1)", "may be truncated"),
        (b"ATTACH 'other.db' AS other;", "not authorized"),
        (b"ATTACH 'other' || '.db' AS other;", "not authorized"),
        (b"CREATE TABLE t(a); VACUUM INTO 'other.db';", "authoriz"),
    ] {
        fs::write(fixture.get_path("bad"), content).unwrap();
        let error = fixture.run_pagefork(&["import", "acme", "main", "bad"]).await.unwrap_err();
        assert_contains(&error, expected_message);
    }
    assert!(!fixture.get_path("other.db").exists());
    for (file, expected_message) in [(".", "--directory"), ("missing", "No such file")] {
        let error = fixture.run_pagefork(&["import", "acme", "main", file]).await.unwrap_err();
        assert_contains(&error, expected_message);
    }

    let client = &fixture.cluster.client;
    for (query, content, expected_message) in [
        ("", &good[..good.len() - 1], "truncated"),
        ("", &ciphertext, "encrypted"),
        ("?checksum=0123456789abcdef", &good, "damaged in transit"),
    ] {
        let path = format!("{DATABASE_PATH}{query}");
        let response = client.send_raw(Method::PUT, &path, &[], content.to_vec()).await.unwrap();
        assert_contains(&response.check_status().unwrap_err().to_string(), expected_message);
    }
    assert_eq!(client.get_branch("acme", "main").await.unwrap().logical_bytes, 0);

    fs::write(fixture.get_path("bad"), zeroed_tail).unwrap();
    let arguments = ["import", "acme", "main", "bad", "--skip-integrity-check"];
    fixture.run_pagefork(&arguments).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn refuse_branch_with_tables_reader_and_tenant_over_quota() {
    let fixture = Fixture::start().await;
    let (client, arguments) = (&fixture.cluster.client, ["import", "acme", "main", "app.db"]);
    let local = fixture.create_database("app.db", "", 4000);
    fixture.create_tenant("acme").await;
    client.execute_sql("acme", "main", "CREATE TABLE t AS SELECT 'kept' AS a").await.unwrap();
    assert_contains(&fixture.run_pagefork(&arguments).await.unwrap_err(), "is not empty");
    let content = fs::read(fixture.get_path("app.db")).unwrap();
    assert_eq!(
        client.send_raw(Method::PUT, DATABASE_PATH, &[], content).await.unwrap().status,
        409
    );
    assert_eq!(fixture.query_text("acme", "main", "SELECT a FROM t").await, "kept");
    client.execute_sql("acme", "main", "DROP TABLE t").await.unwrap();

    let request = CreateTokenRequest { access: TokenAccess::Read, branch: None, ttl_seconds: None };
    let token = client.create_token("acme", &request).await.unwrap().token;
    let output = fixture.create_command(&arguments).env("PAGEFORK_TOKEN", token).output().await;
    assert_contains(&String::from_utf8_lossy(&output.unwrap().stderr), "permission_denied");

    let set_quota = async |value| {
        let arguments =
            ["tenant", "update", "acme", "--quota", &format!("max_storage_bytes={value}")];
        fixture.run_pagefork(&arguments).await.unwrap()
    };
    set_quota("100000").await;
    assert_contains(&fixture.run_pagefork(&arguments).await.unwrap_err(), "max_storage_bytes");
    set_quota("1000000000").await;
    retry_until_success(async || fixture.run_pagefork(&arguments).await, TEST_TIMEOUT).await;
    assert_eq!(fixture.summarize_branch("acme", "main").await, summarize_database(&local));
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_nothing_of_an_interrupted_upload() {
    let fixture = Fixture::start().await;
    let (token, client) = (fixture.create_tenant("acme").await, &fixture.cluster.client);
    let local = fixture.create_database("app.db", "", 100);
    local.execute("INSERT INTO t VALUES (0, hex(randomblob(12000000)))", []).unwrap();
    let content = fs::read(fixture.get_path("app.db")).unwrap();
    let mut socket = TcpStream::connect(&client.get_url()["http://".len()..]).await.unwrap();
    let head = format!(
        "PUT {DATABASE_PATH} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n",
        content.len()
    );
    socket.write_all(&[head.as_bytes(), &content[..content.len() - 1]].concat()).await.unwrap();
    assert_eq!(client.get_branch("acme", "main").await.unwrap().logical_bytes, 0);
    drop(socket);

    let import = async || fixture.run_pagefork(&["import", "acme", "main", "app.db"]).await;
    retry_until_success(import, TEST_TIMEOUT).await;
    assert_eq!(fixture.summarize_branch("acme", "main").await, summarize_database(&local));
}
