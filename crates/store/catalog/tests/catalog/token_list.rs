use std::time::Duration;

use pagefork_catalog::Command;
use pagefork_protocol::{
    record::Record,
    tenant::{Principal, TokenCreators, TokenScope},
    token_list::{ListTokens, TokenInfo},
};
use pagefork_types::{ErrorCode, Timestamp, TokenId, codec};

use crate::fixture::*;

fn create_token(id: u64) -> TokenInfo {
    TokenInfo {
        id: TokenId(id),
        scope: TokenScope::Tenant,
        branch_name: None,
        creators: TokenCreators::default(),
        created_at: Timestamp(0),
        expires_at: None,
    }
}

fn list_token_ids(fixture: &Fixture, now: Timestamp) -> Vec<u64> {
    let request = ListTokens {
        tenant_id: TENANT_ID,
        principal: Principal::Admin,
        now,
        after: None,
        limit: 100,
    };
    fixture.get_tenant().list_tokens(&request).unwrap().iter().map(|token| token.id.0).collect()
}

#[test]
fn remove_each_token_that_can_no_longer_be_used() {
    let mut fixture = Fixture::new();
    let scope = TokenScope::Read(Some(fixture.fork_branch("a", "main").unwrap().id));
    let (start_time, expiry_time) =
        (Timestamp(0), fixture.catalog.get_time() + Duration::from_secs(1));
    let branch_token = TokenInfo { scope, branch_name: Some("a".into()), ..create_token(3) };
    for token in [
        create_token(1),
        TokenInfo {
            creators: TokenCreators::default().append_id(TokenId(1)).unwrap(),
            ..create_token(2)
        },
        branch_token.clone(),
        TokenInfo { expires_at: Some(expiry_time), ..create_token(4) },
    ] {
        fixture.append_record(Record::RegisterToken(token.into())).unwrap();
    }
    assert_eq!(list_token_ids(&fixture, expiry_time), [1, 2, 3]);

    fixture.append_record(Record::RevokeToken { token_id: TokenId(1) }).unwrap();
    fixture.append_record(Record::ResetToParent { name: "a".into() }).unwrap();
    fixture.advance_time(RETENTION * 2);
    fixture.delete_branch("a", false).unwrap();
    assert_eq!(list_token_ids(&fixture, start_time), [3, 4]);

    fixture.advance_time(RETENTION * 2);
    let late_registration = fixture.append_record(Record::RegisterToken(branch_token.into()));
    assert_eq!(get_error_code(late_registration), ErrorCode::BranchNotFound);
    fixture.append_record(Record::RegisterToken(create_token(5).into())).unwrap();
    assert_eq!(list_token_ids(&fixture, start_time), [5]);

    fixture.append_record(Record::RevokeAllTokens).unwrap();
    fixture.append_record(Record::RegisterToken(create_token(6).into())).unwrap();
    assert_eq!(list_token_ids(&fixture, start_time), [0; 0]);
}

#[test]
fn keep_branch_tokens_and_the_forks_of_runs_in_a_forced_recovery() {
    let mut fixture = Fixture::new();
    let scope = TokenScope::Run(fixture.fork_branch("a", "main").unwrap().id);
    let token = TokenInfo { scope, branch_name: Some("a".into()), ..create_token(1) };
    fixture.append_record(Record::RegisterToken(token.into())).unwrap();
    fixture.principal = Principal::Token { id: TokenId(1), scope };
    fixture.fork_branch("worker", "a").unwrap();
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    assert_eq!(list_token_ids(&fixture, Timestamp(0)), [1]);
    fixture.write_branch("worker", 1).unwrap();
}

#[test]
fn omit_many_ended_tokens_at_once_and_remove_them_in_batches() {
    for record in [
        Record::RevokeToken { token_id: TokenId(1) },
        Record::DeleteBranch { name: "a".into(), purge: true },
    ] {
        let mut fixture = Fixture::new();
        let scope = TokenScope::Read(Some(fixture.fork_branch("a", "main").unwrap().id));
        let creators = TokenCreators::default().append_id(TokenId(1)).unwrap();
        fixture.append_record(Record::RegisterToken(create_token(2).into())).unwrap();
        for id in 10..3000 {
            let token =
                TokenInfo { scope, creators, branch_name: Some("a".into()), ..create_token(id) };
            let command =
                Command::Record(fixture.create_command(Record::RegisterToken(token.into())));
            fixture.catalog.apply_command(command, &mut fixture.effects).unwrap();
        }
        let initial_bytes = codec::encode(&fixture.catalog).len();
        fixture.append_record(record).unwrap();
        assert_eq!(list_token_ids(&fixture, Timestamp(0)), [2]);
        assert!(codec::encode(&fixture.catalog).len() > initial_bytes / 2);
        fixture.advance_time(Duration::from_secs(1));
        assert_eq!(list_token_ids(&fixture, Timestamp(0)), [2]);
        assert!(codec::encode(&fixture.catalog).len() < initial_bytes / 50);
    }
}
