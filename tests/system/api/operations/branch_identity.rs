//! A name does not identify a branch.

use pagefork_test_support::assert_contains;

use crate::operations::fixture::Fixture;

/// Runs `pagefork branch` with each of the comma-separated `commands`, and checks the tree.
async fn assert_tree(commands: &str, expected_tree: &str) {
    let fixture = Fixture::start().await;
    for command in commands.split(',') {
        fixture.run_script(&format!("pagefork branch {}", command.trim())).await.unwrap();
    }
    assert_eq!(fixture.run_script("pagefork branch tree acme").await.unwrap(), expected_tree);
}

#[tokio::test]
async fn keep_a_deleted_parent_after_a_reset_from_the_own_history() {
    let commands = "create acme staging, create acme child --parent staging, delete acme staging,
        create acme staging, reset acme child --source child";
    assert_tree(commands, "main\n└── staging\nchild (from a former staging)\n").await;
}

#[tokio::test]
async fn keep_a_deleted_parent_after_the_undelete_of_its_predecessor() {
    let commands = "create acme old, delete acme old, create acme staging,
        create acme child --parent staging, delete acme staging, undelete acme old --new-name staging";
    assert_tree(commands, "main\n└── staging\nchild (from a former staging)\n").await;
}

#[tokio::test]
async fn keep_the_parent_after_a_reset_from_a_descendant() {
    let commands = "create acme a, create acme b --parent a, create acme c --parent b, reset acme a --source c";
    assert_tree(commands, "main\n└── a\n    └── b\n        └── c\n").await;
}

#[tokio::test]
async fn keep_the_parent_after_a_reset_from_the_child_of_a_renamed_child() {
    let commands = "create acme a, create acme former --parent a, create acme c --parent former,
        reset acme former --source a, delete acme former, undelete acme former --new-name b,
        reset acme a --source c";
    assert_tree(commands, "main\n└── a\n    └── b\n        └── c\n").await;
}

#[tokio::test]
#[ignore = "needs curl, jq"]
async fn check_every_precondition_header_line() {
    let fixture = Fixture::start().await;
    let script = r#"id=$(pagefork branch create acme job --ttl 1h --json | jq .timeline_id)
        curl -sS -X DELETE -H "Authorization: Bearer $PAGEFORK_TOKEN" -H "Pagefork-If: timeline_id=$id" \
            -H "Pagefork-If: restorable=true" "$PAGEFORK_URL/v1/tenants/acme/branches/job""#;
    assert_contains(&fixture.run_script(script).await.unwrap(), "precondition_failed");
    assert_eq!(fixture.list_branch_names(false).await, ["job", "main"]);
}

#[tokio::test]
#[ignore = "needs jq"]
async fn name_the_replaced_timeline_that_has_a_position() {
    let fixture = Fixture::start().await;
    let script = r#"pagefork branch create acme a >&2
        insert_row() { pagefork sql acme a "INSERT INTO users VALUES (1)"; pagefork branch show acme a --json; }
        first=$(insert_row); sleep 1.1; time=$(date --utc +%FT%T.%NZ); sleep 1.1; second=$(insert_row)
        pagefork branch reset acme a --lsn "$(jq .head_lsn <<<"$second")" >&2
        for position in "--lsn=$(jq .head_lsn <<<"$first")" "--timestamp=$time"; do
            pagefork branch reset acme a "$position" 2>&1 | grep -c -- "--timeline-id $(jq .timeline_id <<<"$first") "
        done
        pagefork branch undelete acme a --timeline-id "$(jq .timeline_id <<<"$first")" --new-name former >&2
        pagefork branch reset acme a --source former --timestamp "$time" >&2"#;
    assert_eq!(fixture.run_script(script).await.unwrap(), "1\n1\n");
    assert_eq!(fixture.count_users("a").await, 2);
}
