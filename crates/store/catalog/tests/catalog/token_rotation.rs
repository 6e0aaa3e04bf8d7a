use pagefork_protocol::{
    record::Record,
    tenant::{Principal, TokenScope},
};
use pagefork_types::TokenId;

use crate::fixture::{Fixture, TENANT_ID};

fn rotate_tokens(fixture: &mut Fixture) -> Principal {
    fixture.append_record(Record::RevokeAllTokens).unwrap();
    let id = TokenId::new(fixture.get_tenant().get_info().token_generation, u64::MAX);
    Principal::Token { id, scope: TokenScope::Tenant }
}

#[test]
fn revoke_the_tokens_of_rotations_that_a_recovery_lost() {
    let mut fixture = Fixture::new();
    let surviving_catalog = fixture.catalog.clone();
    let lost_tokens = [(); 3].map(|()| rotate_tokens(&mut fixture));
    fixture.catalog = surviving_catalog;
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    assert!(fixture.catalog.find_tenant(TENANT_ID, lost_tokens[2]).is_ok());
    for _ in 0..3 {
        let new_token = rotate_tokens(&mut fixture);
        let is_admitted = |token| fixture.catalog.find_tenant(TENANT_ID, token).is_ok();
        assert!(is_admitted(new_token));
        assert_eq!(lost_tokens.map(is_admitted), [false; 3]);
    }
}

#[test]
fn refuse_to_revoke_an_initial_token_whose_descendants_may_be_unknown() {
    let revoke_token = |fixture: &mut Fixture| {
        let token_id = TokenId::new(fixture.get_tenant().get_info().token_generation, u64::MAX);
        fixture.append_record(Record::RevokeInitialToken { token_id })
    };
    revoke_token(&mut Fixture::new()).unwrap();

    let mut fixture = Fixture::with_rules(pagefork_catalog::RulesVersion::Initial);
    let info = fixture.get_tenant().get_info();
    fixture.tenant_id.0 += 1;
    let (engine, layout, settings) = (info.engine, info.layout, info.settings);
    fixture.append_record(Record::LegacyCreateTenant { engine, layout, settings }).unwrap();
    fixture.append_record(Record::RevokeAllTokens).unwrap();
    fixture.set_rules(pagefork_catalog::RulesVersion::CURRENT);
    assert!(revoke_token(&mut fixture).unwrap_err().message.contains("token rotate"));
    fixture.append_record(Record::RevokeAllTokens).unwrap();
    revoke_token(&mut fixture).unwrap();
}

#[test]
fn distinguish_new_tokens_from_those_before_an_upgrade() {
    let mut fixture = Fixture::with_rules(pagefork_catalog::RulesVersion::Initial);
    let info = fixture.get_tenant().get_info();
    fixture.tenant_id.0 += 1;
    let (engine, layout, settings) = (info.engine, info.layout, info.settings);
    fixture.append_record(Record::LegacyCreateTenant { engine, layout, settings }).unwrap();
    let legacy_id = TokenId::new(0, u64::MAX);
    fixture.append_record(Record::RevokeToken { token_id: legacy_id }).unwrap();
    fixture.set_rules(pagefork_catalog::RulesVersion::CURRENT);
    // The earlier revocation has spared the descendants, so its repetition must not succeed.
    fixture.append_record(Record::RevokeInitialToken { token_id: legacy_id }).unwrap_err();

    let (info, _) = fixture.get_tenant().describe_tenant(Principal::Admin).unwrap();
    let id = TokenId::new(info.token_generation, u64::MAX);
    assert!(!fixture.get_tenant().may_have_legacy_descendants(id));
    let principal = Principal::Token { id, scope: TokenScope::Tenant };
    assert!(fixture.catalog.find_tenant(fixture.tenant_id, principal).is_ok());
    rotate_tokens(&mut fixture);
    assert!(fixture.catalog.find_tenant(fixture.tenant_id, principal).is_err());
}

#[test]
fn reissue_no_token_after_the_loss_of_many_rotations() {
    let mut fixture = Fixture::new();
    let surviving_catalog = fixture.catalog.clone();
    let get_generation = |fixture: &Fixture| fixture.get_tenant().get_info().token_generation;
    for _ in 0..7 {
        for _ in 0..8200 {
            let Err(error) = fixture.append_record(Record::RevokeAllTokens) else { continue };
            assert_eq!(error.code, pagefork_types::ErrorCode::QuotaExceeded);
            break;
        }
        let time = fixture.catalog.get_time() + std::time::Duration::from_secs(24 * 3600);
        fixture.catalog.advance_time(time, &mut fixture.effects);
    }
    rotate_tokens(&mut fixture);
    let lost_generation = get_generation(&fixture);
    fixture.catalog = surviving_catalog;
    fixture.catalog.start_new_history(fixture.catalog.get_time(), &mut fixture.effects);
    rotate_tokens(&mut fixture);
    assert!(get_generation(&fixture) > lost_generation, "lost_generation={lost_generation}");
}
