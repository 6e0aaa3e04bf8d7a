use pagefork_protocol::{
    record::Record,
    tenant::{Principal, TokenScope},
};
use pagefork_types::{ErrorCode, TokenId};

use crate::fixture::*;

#[test]
fn name_only_a_conflicting_branch_that_the_token_can_list() {
    for is_deleted in [false, true] {
        let mut fixture = Fixture::new();
        let main_id = fixture.fork_branch("a/secret", "main").unwrap().parent_id;
        if is_deleted {
            fixture.delete_branch("a/secret", false).unwrap();
        }
        for (scope, is_visible) in [
            (TokenScope::Fork(main_id), false),
            (TokenScope::Fork(None), !is_deleted),
            (TokenScope::Tenant, true),
        ] {
            fixture.principal = Principal::Token { id: TokenId(1), scope };
            let error = fixture.fork_branch("a", "main").unwrap_err();
            assert_eq!(error.code, ErrorCode::AlreadyExists);
            assert_eq!(error.message.contains("secret"), is_visible, "{scope:?}: {error}");
        }
    }
}

#[test]
fn report_a_nested_name_of_the_first_release_until_its_purge() {
    let mut fixture = Fixture::new();
    let has_nested_name = |fixture: &Fixture| {
        fixture.get_tenant().get_branch(Principal::Admin, "main").unwrap().has_nested_name
    };
    for (name, is_nested) in [("main-a", false), ("main/a/b", false), ("main/c", true)] {
        fixture.append_record(Record::LegacyFork(create_fork(name, "main"))).unwrap();
        assert_eq!(has_nested_name(&fixture), is_nested, "{name}");
    }
    fixture.delete_branch("main/c", false).unwrap();
    assert!(has_nested_name(&fixture));
    fixture.advance_time(RETENTION);
    assert!(!has_nested_name(&fixture));
}
