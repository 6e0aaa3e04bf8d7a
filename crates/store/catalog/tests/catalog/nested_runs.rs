use pagefork_protocol::{
    record::Record,
    tenant::{BranchInfo, Position, Principal, TenantSettingsUpdate, TokenScope},
};
use pagefork_types::{ErrorCode::*, Result, TokenId, codec};

use crate::fixture::*;

fn create_principal(scope: TokenScope) -> Principal {
    Principal::Token { id: TokenId(4), scope }
}

fn reset_to_parent(fixture: &mut Fixture, name: &str) -> Result<BranchInfo> {
    fixture.change_branch(Record::ResetToParent { name: name.into() })
}

fn list_visible_names(fixture: &Fixture) -> Vec<String> {
    let branches = fixture.get_tenant().list_branches(fixture.principal, None, 100);
    branches.into_iter().map(|branch| branch.name).collect()
}

#[test]
fn fork_and_reset_only_own_forks() {
    let mut fixture = Fixture::new();
    let parent = fixture.fork_branch("masked", "main").unwrap();
    fixture.principal = create_principal(TokenScope::Fork(Some(parent.id)));
    fixture.fork_branch("outer", "masked").unwrap();
    fixture.fork_branch("inner", "outer").unwrap();
    let lsn = fixture.write_branch("outer", 1).unwrap();
    assert_eq!(reset_to_parent(&mut fixture, "inner").unwrap().fork_lsn, lsn);

    assert_eq!(get_error_code(reset_to_parent(&mut fixture, "masked")), PermissionDenied);
    let reset = Record::ResetBranch {
        name: "inner".into(),
        source: "main".into(),
        position: Position::Head,
    };
    assert_eq!(get_error_code(fixture.append_record(reset)), BranchNotFound);
    let update =
        Record::UpdateBranch { name: "inner".into(), ttl_seconds: None, protected: Some(true) };
    assert_eq!(get_error_code(fixture.append_record(update)), PermissionDenied);
}

#[test]
fn refuse_nested_forks_in_entries_of_earlier_releases() {
    let mut fixture = Fixture::new();
    let scope = codec::decode(&codec::encode(&(3u32, None::<u64>))).unwrap();
    assert_eq!(scope, TokenScope::LegacyFork(None));
    fixture.principal = create_principal(scope);
    fixture.fork_branch("outer", "main").unwrap();
    let reset = Record::ResetBranch {
        name: "outer".into(),
        source: "main".into(),
        position: Position::Head,
    };
    assert_eq!(get_error_code(fixture.append_record(reset)), PermissionDenied);
}

#[test]
fn isolate_runs_that_share_a_token_id() {
    for retention_seconds in [0, 60].map(Some) {
        let mut fixture = Fixture::new();
        let update = TenantSettingsUpdate { retention_seconds, ..Default::default() };
        fixture.append_record(Record::UpdateTenant(update)).unwrap();
        let main_id = fixture.open_snapshot("main", Position::Head).unwrap().branch_id;
        let fork_principal = create_principal(TokenScope::Fork(Some(main_id)));
        for name in ["a", "b"] {
            fixture.principal = fork_principal;
            let run_id = fixture.fork_branch(name, "main").unwrap().id;
            fixture.fork_branch(&format!("{name}-foreign"), name).unwrap();
            fixture.principal = create_principal(TokenScope::Run(run_id));
            let worker = format!("{name}-worker");
            fixture.write_branch(name, 1).unwrap();
            fixture.fork_branch("intermediate", name).unwrap();
            fixture.fork_branch(&worker, "intermediate").unwrap();
            reset_to_parent(&mut fixture, &worker).unwrap();
            fixture.delete_branch("intermediate", true).unwrap();
            fixture.write_branch(&worker, 1).unwrap();
            assert_eq!(list_visible_names(&fixture), [name, &worker]);
            assert_eq!(get_error_code(fixture.delete_branch(name, false)), PermissionDenied);
            assert_eq!(get_error_code(reset_to_parent(&mut fixture, name)), PermissionDenied);
        }
        fixture.principal = fork_principal;
        fixture.delete_branch("a-worker", true).unwrap();
    }
}

#[test]
fn identify_the_parent_of_a_reset_by_its_id() {
    let mut fixture = Fixture::new();
    fixture.fork_branch("staging", "main").unwrap();
    let staging = reset_to_parent(&mut fixture, "staging").unwrap();
    fixture.fork_branch("dev", "staging").unwrap();
    let lsn = fixture.write_branch("staging", 1).unwrap();
    fixture.delete_branch("staging", false).unwrap();
    fixture.fork_branch("staging", "main").unwrap();
    assert_eq!(get_error_code(reset_to_parent(&mut fixture, "dev")), BranchNotFound);

    let (timeline_id, new_name) = (Some(staging.timeline_id), Some("staging-old".into()));
    fixture
        .append_record(Record::RestoreBranch { name: "staging".into(), timeline_id, new_name })
        .unwrap();
    let branch = reset_to_parent(&mut fixture, "dev").unwrap();
    assert_eq!((branch.fork_lsn, branch.parent_id), (lsn, Some(staging.id)));
    assert_eq!(get_error_code(reset_to_parent(&mut fixture, "main")), InvalidArgument);
}
