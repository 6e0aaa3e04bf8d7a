//! Commits that the network delays beyond the revocation of their tokens.

use std::time::Duration;

use futures_util::future::join_all;
use pagefork_protocol::{
    cluster::NodeRole,
    keys::{AdminName, AdminRole, ChangeTokenKeys, KeyKind},
    record::{ForwardedWriteId, Record, RequestId},
    revocations::TokenIdentity,
    tenant::{Principal, TokenCreators, TokenScope},
};
use pagefork_simulated_platform::{Simulation, run_simulation};
use pagefork_store_client::{BranchAddress, CommitBuilder};
use pagefork_types::{ErrorCode, Result, TokenId};
use tokio::time;

use crate::{
    cluster::{RECOVERY_TIMEOUT, TestCluster, TestNode},
    tenant::{TestTenant, generate_page},
};

const REVOCATION_DELAY: Duration = Duration::from_secs(5);
/// An owner sends the commits of a revoked token for this long.
const TOKEN_LEASE_DURATION: Duration = Duration::from_millis(4500);
const TOKEN_ID: TokenId = TokenId(7);
const SIGNING_KEY_ID: u64 = 2;

#[derive(Clone, Copy, Debug)]
enum Revocation {
    Token,
    Rotation,
    SigningKey,
    AdminToken,
    CreatingAdminToken,
    OtherToken,
}

struct Fixture {
    cluster: TestCluster,
    tenant: TestTenant,
    writer_node: TestNode,
    token: TokenIdentity,
    admin_key_id: u64,
}

impl Fixture {
    async fn start(simulation: &Simulation, revocation: Revocation) -> Self {
        let cluster = TestCluster::start(simulation).await;
        let mut tenant = TestTenant::create(&cluster, 1).await;
        tenant.write_pages(0..1, 0).await.unwrap();
        let name = AdminName::parse("ada").unwrap();
        let kind = KeyKind::NamedAdmin { name, role: AdminRole::Full, creator_key_id: 1 };
        let request = ChangeTokenKeys::Rotate { request_key: 1, kind, salt: 1, overlap: None };
        let admin_key = cluster.submit_request(&request).await.unwrap().created_key.unwrap();
        let creators =
            TokenCreators::default().append_id(admin_key.get_creator_id().unwrap()).unwrap();
        let principal = Principal::from_token(TOKEN_ID, TokenScope::Write(None), creators);
        let token = match revocation {
            Revocation::AdminToken => TokenIdentity {
                principal: Principal::AdminToken { key_id: admin_key.id, role: AdminRole::Full },
                key_id: admin_key.id,
            },
            _ => TokenIdentity { principal, key_id: SIGNING_KEY_ID },
        };
        let writer_node = TestNode::new(simulation, NodeRole::Query, 1);
        Self { cluster, tenant, writer_node, token, admin_key_id: admin_key.id }
    }

    async fn revoke_token(&self, revocation: Revocation) {
        let append_record = async |record| {
            let tenant_id = self.tenant.get_main_address().tenant_id;
            self.tenant
                .client
                .append_record(tenant_id, Principal::Admin, record, None)
                .await
                .unwrap();
        };
        let change = match revocation {
            Revocation::Token => {
                return append_record(Record::RevokeToken { token_id: TOKEN_ID }).await;
            }
            Revocation::OtherToken => {
                return append_record(Record::RevokeToken { token_id: TokenId(8) }).await;
            }
            Revocation::Rotation => return append_record(Record::RevokeAllTokens).await,
            Revocation::SigningKey => {
                let (kind, overlap) = (KeyKind::Signing, Some(Duration::ZERO));
                ChangeTokenKeys::Rotate { request_key: 2, kind, salt: 2, overlap }
            }
            Revocation::AdminToken | Revocation::CreatingAdminToken => {
                ChangeTokenKeys::RevokeOnce { request_key: 2, key_id: self.admin_key_id }
            }
        };
        self.cluster.submit_request(&change).await.unwrap();
    }

    /// Commits as a PostgreSQL branch's owner does.
    async fn create_owner_commit(
        &self,
        tenant: &TestTenant,
        version: u32,
    ) -> impl Future<Output = Result<()>> + use<> {
        let base = tenant.open_head().await.unwrap();
        let attributes = base.get_info().attributes;
        let mut commit = CommitBuilder::new(base, Principal::Admin, Vec::new());
        commit.set_author_tokens(vec![self.token]);
        commit.write_page(0, generate_page(0, version)).await.unwrap();
        async move { commit.commit(attributes, None).await.map(drop) }
    }
}

/// The sender stops after its first copy, as an owner does whose lease on the token has ended.
#[test]
fn refuse_a_copy_that_arrives_five_seconds_after_the_revocation() {
    use Revocation::{AdminToken, CreatingAdminToken, OtherToken, Rotation, SigningKey, Token};
    for revocation in [Token, Rotation, SigningKey, AdminToken, CreatingAdminToken, OtherToken] {
        for delay in [TOKEN_LEASE_DURATION, REVOCATION_DELAY + Duration::from_secs(1)] {
            run_simulation(1, async |simulation| {
                let mut fixture = Fixture::start(&simulation, revocation).await;
                let mut writer = fixture.tenant.connect_through(&fixture.writer_node).await;
                writer.write_pages(0..1, 0).await.unwrap();
                let mut commit = Box::pin(fixture.create_owner_commit(&writer, 1).await);
                for node in &fixture.cluster.log_nodes {
                    simulation.delay_requests(&fixture.writer_node.host, &node.host, delay);
                }
                time::timeout(Duration::from_millis(50), &mut commit).await.unwrap_err();
                fixture.revoke_token(revocation).await;
                time::sleep(delay + Duration::from_secs(1)).await;
                let is_applied = delay <= TOKEN_LEASE_DURATION || matches!(revocation, OtherToken);
                println!("revocation={revocation:?} delay={delay:?}");
                fixture.tenant.set_versions(0..1, is_applied.into());
                fixture.tenant.verify_pages().await;
            });
        }
    }
}

#[test]
fn neither_end_nor_extend_the_grace_period_with_a_restart_or_another_revocation() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation, Revocation::Token).await;
        fixture.revoke_token(Revocation::Token).await;
        let deadline = time::Instant::now() + REVOCATION_DELAY;
        let restart_log_nodes = async |fixture: &Fixture| {
            for node in &fixture.cluster.log_nodes {
                node.host.crash_process();
                drop(node.start_process());
            }
        };
        restart_log_nodes(&fixture).await;
        fixture.create_owner_commit(&fixture.tenant, 1).await.await.unwrap();
        time::sleep_until(deadline).await;
        fixture.revoke_token(Revocation::Rotation).await;
        for _ in 0..2 {
            let result = fixture.create_owner_commit(&fixture.tenant, 2).await.await;
            assert_eq!(result.unwrap_err().code, ErrorCode::Unauthenticated);
            restart_log_nodes(&fixture).await;
        }
        fixture.tenant.set_versions(0..1, 1);
        fixture.tenant.verify_pages().await;
    });
}

#[test]
fn report_the_success_of_a_commit_whose_retry_follows_the_revocation() {
    run_simulation(1, async |simulation| {
        let mut fixture = Fixture::start(&simulation, Revocation::Token).await;
        let mut writer = fixture.tenant.connect_through(&fixture.writer_node).await;
        writer.write_pages(0..1, 0).await.unwrap();
        let commit = fixture.create_owner_commit(&writer, 1).await;
        for node in &fixture.cluster.log_nodes {
            simulation.block_link(&node.host, &fixture.writer_node.host);
        }
        let lose_response = async {
            time::sleep(Duration::from_millis(100)).await;
            fixture.revoke_token(Revocation::Token).await;
            time::sleep(REVOCATION_DELAY).await;
            simulation.reset_connections(&fixture.writer_node.host);
            simulation.heal_network();
        };
        tokio::join!(biased; commit, lose_response).0.unwrap();
        fixture.tenant.set_versions(0..1, 1);
        fixture.tenant.verify_pages().await;
    });
}

/// SQLite commits with its client's principal, alone or in a group, which may have forwarded writes.
#[test]
fn refuse_only_the_queued_commits_of_a_revoked_admin_token_or_key() {
    for (revocation, is_forwarded) in [
        (Revocation::AdminToken, false),
        (Revocation::CreatingAdminToken, false),
        (Revocation::AdminToken, true),
        (Revocation::SigningKey, false),
        (Revocation::SigningKey, true),
    ] {
        run_simulation(1, async |simulation| {
            let mut fixture = Fixture::start(&simulation, revocation).await;
            fixture.revoke_token(revocation).await;
            time::sleep(REVOCATION_DELAY + Duration::from_secs(1)).await;
            let (tenant, revoked_principal) = (&fixture.tenant, fixture.token.principal);
            let commit_through_queue = async |(version, principal)| {
                let address = BranchAddress { principal, ..tenant.get_main_address() };
                let (base, lock) =
                    tenant.client.join_write_queue(&address, RECOVERY_TIMEOUT).await?;
                let attributes = base.get_info().attributes;
                let mut commit = CommitBuilder::new(base, principal, Vec::new());
                let is_signed = matches!(revocation, Revocation::SigningKey)
                    && !Principal::is_admin(&principal);
                commit.set_signing_key(is_signed.then_some(SIGNING_KEY_ID));
                if is_forwarded {
                    let request_id = RequestId {
                        client_id: 1,
                        sequence_number: u64::from(version),
                        acknowledged_below: 0,
                        generation: 0,
                    };
                    let partition_id = tenant.client.locate_tenant(address.tenant_id);
                    commit.set_forwarded_result(
                        ForwardedWriteId { partition_id, request_id },
                        "result".into(),
                    );
                }
                commit.write_page(0, generate_page(0, version)).await?;
                commit.commit(attributes, Some(lock)).await.map(drop)
            };
            let result = commit_through_queue((9, revoked_principal)).await;
            let expected_code =
                if is_forwarded { ErrorCode::PermissionDenied } else { ErrorCode::Unauthenticated };
            assert_eq!(result.unwrap_err().code, expected_code);
            let principals =
                [Principal::Admin, Principal::Admin, Principal::Admin, revoked_principal];
            let results = join_all((1..).zip(principals).map(commit_through_queue)).await;
            assert_eq!(
                Vec::from_iter(results.into_iter().map(|it| it.map_err(|error| error.code))),
                [Ok(()), Ok(()), Ok(()), Err(ErrorCode::PermissionDenied)]
            );
            fixture.tenant.set_versions(0..1, 3);
            fixture.tenant.verify_pages().await;
        });
    }
}
