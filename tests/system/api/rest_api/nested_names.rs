//! `@libsql/client` sends the requests for `/db/acme/main%2Fx` to `/db/acme/main/v2/pipeline`.

use pagefork_test_support::assert_contains;

use crate::rest_api::fixture::*;

#[tokio::test]
async fn refuse_an_ambiguous_url_while_a_nested_name_exists() {
    let fixture = Fixture::start().await;
    let admin = &fixture.admins[1];
    append_legacy_fork(&fixture, "main/x", "key").await;
    let body =
        r#"{"requests": [{"type": "execute", "stmt": {"sql": "INSERT INTO items VALUES ('a')"}}]}"#;
    let (status, error) = send_request(admin, "POST", "/db/acme/main/v2/pipeline", body).await;
    assert_eq!((status, fixture.list_items("main").await.len()), (400, 0));
    assert_contains(error["message"].as_str().unwrap(), "/db/acme/main~/");
    assert_contains(&admin.get_branch(TENANT, "main").await.unwrap().url, "/db/acme/main~/");
    assert_contains(&admin.get_tenant(TENANT).await.unwrap().url, "/db/acme/main~/");
    for path in ["main~/v2", "main/v3", "main/x/v2"] {
        assert_eq!(
            send_request(admin, "POST", &format!("/db/acme/{path}/pipeline"), body).await.0,
            200
        );
    }
    admin.delete_branch(TENANT, "main/x", true).await.unwrap();
    assert_eq!(send_request(admin, "POST", "/db/acme/main/v2/pipeline", body).await.0, 200);
    assert_eq!(fixture.list_items("main").await.len(), 3);
}
