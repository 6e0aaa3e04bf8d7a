//! Token leases on a query node whose log partition and controllers are mocks, in virtual time.

use std::{pin::pin, sync::Arc, time::Duration};

use pagefork_auth::{Authenticator, TenantGrant};
use pagefork_membership::Cluster;
use pagefork_protocol::{
    cluster::{ClusterMap, NodeDescriptor, NodeInfo, NodeRole, PartitionInfo},
    keys::{
        ChangeTokenKeys, ChangedTokenKeys, GetCachedTokenKeys, GetTokenKeys, KeyKind, TokenKeys,
    },
    lookup::GetBranch,
    routing::Routed,
    tenant::{Principal, TokenScope},
    ticket::{IssueTicket, Ticket, Ticketed},
};
use pagefork_rpc::{JoinSecret, Router, RpcClient};
use pagefork_simulated_platform::{Host, Simulation, run_simulation};
use pagefork_types::{ErrorCode, NodeId, PartitionId, TenantId, Timestamp, TokenId, error};
use parking_lot::Mutex;
use tokio::{sync::watch, time};

const TENANT_ID: TenantId = TenantId(1);

async fn start_server(simulation: &Simulation, name: &str, router: Router) -> Host {
    let host = simulation.add_host(name);
    let listener = host.start_process().network.listen(&format!("{name}:1")).await.unwrap();
    host.spawn_task(router.serve(listener));
    host
}

async fn start_controller(
    simulation: &Simulation,
    name: &str,
    keys: &Arc<Mutex<TokenKeys>>,
) -> Host {
    let mut router = Router::default();
    router.add_route(keys.clone(), async |keys, GetTokenKeys| Ok(keys.lock().clone()));
    router.add_route((), async |(), IssueTicket| Ok(Ticket { deadline: Timestamp(0), nonce: 0 }));
    router.add_route(keys.clone(), async |keys, change: Ticketed<ChangeTokenKeys>| {
        let keys = &mut *keys.lock();
        *keys = keys.apply_change(&change.request, Timestamp(0))?;
        Ok(ChangedTokenKeys { keys: keys.clone(), created_key: None })
    });
    start_server(simulation, name, router).await
}

/// The node learns of no rotation.
async fn start_log_node(simulation: &Simulation, is_revoked: Arc<Mutex<bool>>) {
    let mut router = Router::default();
    router.add_route(TokenKeys::default(), async |keys, GetCachedTokenKeys| {
        Ok((keys.clone(), Some(keys.version)))
    });
    router.add_route(is_revoked, async |is_revoked, _: Routed<GetBranch>| {
        match *is_revoked.lock() {
            true => Err(error!(Unauthenticated, "the token was revoked")),
            false => Err(error!(BranchNotFound, "main was deleted")),
        }
    });
    start_server(simulation, "log", router).await;
}

async fn start_query_node(simulation: &Simulation, controller_name: &str) -> Authenticator {
    let descriptor = NodeDescriptor {
        role: NodeRole::Log,
        address: "log:1".into(),
        failure_domain: "a".into(),
        public_url: None,
    };
    let map = ClusterMap {
        nodes: vec![NodeInfo::new(NodeId(1), descriptor)],
        partitions: vec![PartitionInfo::new(PartitionId(0), vec![NodeId(1)])],
        ..ClusterMap::default()
    };
    let environment = simulation.add_host(&format!("query-{controller_name}")).start_process();
    let (rpc, address) =
        (RpcClient::new(environment.network.clone()), format!("{controller_name}:1"));
    let cluster = Cluster::new(rpc, vec![address], watch::channel(Arc::new(map)).1);
    let secret = JoinSecret::parse(&"a".repeat(32)).unwrap();
    Authenticator::start(&secret, &environment, cluster, "/data".as_ref()).await
}

#[test]
fn confirm_a_token_that_needs_no_admin_lease_without_a_controller() {
    run_simulation(0, async |simulation| {
        start_log_node(&simulation, Arc::default()).await;
        let controller = start_controller(&simulation, "failing", &Arc::default()).await;
        let node = start_query_node(&simulation, "failing").await;
        let token = node.get_signer().create_admin_token();
        let mut lease = node.create_lease(&token, TENANT_ID, Principal::Admin);
        controller.crash_process();
        time::sleep(Duration::from_secs(100)).await;
        assert_eq!(lease.confirm_token().await.unwrap_err().code, ErrorCode::Unavailable);
        lease.waive_admin_lease();
        lease.confirm_token().await.unwrap();
    });
}

#[test]
fn refuse_a_rotated_admin_token_without_a_controller() {
    run_simulation(0, async |simulation| {
        let keys = Arc::default();
        start_log_node(&simulation, Arc::default()).await;
        start_controller(&simulation, "connected", &keys).await;
        let failing_controller = start_controller(&simulation, "failing", &keys).await;
        let connected_node = start_query_node(&simulation, "connected").await;
        let isolated_node = start_query_node(&simulation, "failing").await;
        let admin_token = isolated_node.get_signer().create_admin_token();
        let admin_lease = isolated_node.create_lease(&admin_token, TENANT_ID, Principal::Admin);
        time::sleep(Duration::from_secs(100)).await;
        failing_controller.crash_process();
        time::sleep(Duration::from_secs(5)).await;
        admin_lease.confirm_token().await.unwrap();

        let (kind, overlap) = (KeyKind::Admin, Some(Duration::ZERO));
        let rotation = ChangeTokenKeys::Rotate { request_key: 1, kind, salt: 1, overlap };
        let (_, is_confirmed) = connected_node.change_keys(&rotation).await.unwrap();
        let (session_result, request_result) = tokio::join!(
            admin_lease.confirm_token(),
            isolated_node.wait_for_keys(Some(&admin_token))
        );
        assert_eq!(session_result.unwrap_err().code, ErrorCode::Unavailable);
        assert_eq!(request_result.unwrap_err().code, ErrorCode::Unavailable);
        assert!(is_confirmed);

        let grant = TenantGrant {
            default_parent: None,
            tenant_id: TENANT_ID,
            tenant_name: "acme".into(),
            token_id: TokenId(1),
            scope: TokenScope::Tenant,
            creators: Default::default(),
        };
        let (tenant_token, _) = isolated_node.get_signer().create_tenant_token(grant, None);
        isolated_node.authenticate(Some(&tenant_token), "acme").await.unwrap();
    });
}

/// A WebSocket does not poll its lease while a large message waits for the tenant's SQL quota.
#[test]
fn report_a_revocation_while_another_session_is_not_polled() {
    run_simulation(0, async |simulation| {
        let is_revoked = Arc::<Mutex<bool>>::default();
        start_log_node(&simulation, is_revoked.clone()).await;
        start_controller(&simulation, "controller", &Arc::default()).await;
        let node = start_query_node(&simulation, "controller").await;
        let token = node.get_signer().create_admin_token();
        let leases = [(); 2].map(|()| node.create_lease(&token, TENANT_ID, Principal::Admin));
        let mut stalled_session = pin!(leases[0].renew_until_invalid());
        time::timeout(Duration::from_secs(10), &mut stalled_session).await.unwrap_err();
        let mut session = pin!(leases[1].renew_until_invalid());
        time::timeout(Duration::from_secs(10), &mut session).await.unwrap_err();

        *is_revoked.lock() = true;
        let error = time::timeout(Duration::from_secs(5), session).await.unwrap();
        assert_eq!(error.code, ErrorCode::Unauthenticated);
    });
}
