use pagefork_protocol::{
    ownership::{BranchOwner, FindOwner, OwnershipClaim},
    record::{Record, RecordOutcome},
    tenant::{Position, Principal},
};
use pagefork_types::{ErrorCode, Lsn, Result};

use crate::fixture::{Fixture, TENANT_ID, get_error_code};

fn acquire_ownership(
    fixture: &mut Fixture,
    previous_epoch: Option<Lsn>,
    address: &str,
) -> Result<OwnershipClaim> {
    let timeline_id = fixture.open_snapshot("test", Position::Head)?.timeline.id;
    let record = Record::AcquireOwnership { timeline_id, previous_epoch, address: address.into() };
    match fixture.append_record(record)? {
        RecordOutcome::OwnershipAcquired { epoch, .. } => {
            Ok(OwnershipClaim { tenant_id: TENANT_ID, timeline_id, epoch })
        }
        outcome => panic!("unexpected outcome {outcome:?}"),
    }
}

fn release_ownership(fixture: &mut Fixture, claim: OwnershipClaim) {
    let OwnershipClaim { timeline_id, epoch, .. } = claim;
    fixture.append_record(Record::ReleaseOwnership { timeline_id, epoch }).unwrap();
}

fn find_owner(fixture: &Fixture, branch: &str) -> Option<BranchOwner> {
    let (tenant_id, principal) = (TENANT_ID, Principal::Admin);
    let request = FindOwner { tenant_id, principal, branch: branch.into() };
    fixture.catalog.find_owner(request).unwrap().owner
}

fn create_owned_branch() -> (Fixture, OwnershipClaim) {
    let mut fixture = Fixture::new();
    fixture.fork_branch("test", "main").unwrap();
    let claim = acquire_ownership(&mut fixture, None, "first:1").unwrap();
    assert!(fixture.catalog.find_claimed_head(claim).is_some());
    (fixture, claim)
}

#[test]
fn reject_the_commit_of_a_deposed_owner() {
    let (mut fixture, first) = create_owned_branch();
    fixture.write_branch("test", 1).unwrap();
    let delayed_commit = fixture.create_commit("test", 1);
    let result = acquire_ownership(&mut fixture, None, "second:1");
    assert_eq!(get_error_code(result), ErrorCode::HeadMoved);

    let second = acquire_ownership(&mut fixture, Some(first.epoch), "second:1").unwrap();
    let result = acquire_ownership(&mut fixture, Some(first.epoch), "third:1");
    assert_eq!(get_error_code(result), ErrorCode::HeadMoved);
    assert_eq!(get_error_code(fixture.apply_commit(delayed_commit)), ErrorCode::HeadMoved);
    assert!(
        fixture.catalog.find_claimed_head(first).is_none()
            && fixture.catalog.find_claimed_head(second).is_some()
    );

    release_ownership(&mut fixture, first);
    let expected_owner = BranchOwner { address: "second:1".into(), epoch: second.epoch };
    assert_eq!(find_owner(&fixture, "test"), Some(expected_owner));
    release_ownership(&mut fixture, second);
    assert_eq!(find_owner(&fixture, "test"), None);
    assert!(fixture.catalog.find_claimed_head(second).is_none());
}

#[test]
fn invalidate_claims_on_reset_and_deletion_but_not_on_a_fork() {
    let reset = Record::ResetBranch {
        name: "test".into(),
        source: "main".into(),
        position: Position::Head,
    };
    for record in [
        reset,
        Record::DeleteBranch { name: "test".into(), purge: false },
        Record::DeleteBranch { name: "test".into(), purge: true },
        Record::DeleteTenant { directory_version: 9, purge: false },
    ] {
        let (mut fixture, claim) = create_owned_branch();
        fixture.fork_branch("child", "test").unwrap();
        assert_eq!(find_owner(&fixture, "child"), None);
        assert!(fixture.catalog.find_claimed_head(claim).is_some());
        fixture.append_record(record).unwrap();
        assert!(fixture.catalog.find_claimed_head(claim).is_none());
    }
}

#[test]
fn fence_earlier_writers_and_owners_at_the_undelete_of_a_tenant() {
    let (mut fixture, claim) = create_owned_branch();
    let commit = fixture.create_commit("main", 1);
    fixture.append_record(Record::DeleteTenant { directory_version: 8, purge: false }).unwrap();
    fixture.append_record(Record::RestoreTenant { directory_version: 9 }).unwrap();
    assert_eq!(get_error_code(fixture.apply_commit(commit.clone())), ErrorCode::TimelineReplaced);
    assert_eq!(fixture.catalog.find_claimed_head(claim), None);
    assert_eq!(find_owner(&fixture, "test"), None);

    let undelete_lsn = fixture.open_snapshot("main", Position::Head).unwrap().undelete_lsn;
    // A repeated undelete fences nothing.
    fixture.append_record(Record::RestoreTenant { directory_version: 10 }).unwrap();
    let (timeline_id, address) = (claim.timeline_id, "second:1".into());
    let acquisition = Record::AcquireOwnership { timeline_id, previous_epoch: None, address };
    for record in [Record::Commit(commit), acquisition] {
        let mut command = fixture.create_command(record);
        command.undelete_lsn = undelete_lsn;
        fixture.apply_command(command).unwrap();
    }
    assert_eq!(find_owner(&fixture, "test").unwrap().address, "second:1");
    fixture.fork_branch("later", "main").unwrap();
    fixture.write_branch("later", 1).unwrap();
}
