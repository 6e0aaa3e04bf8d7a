//! The admin token on a query node whose directory mirror has missed that a tenant was deleted and
//! created again. On a real cluster that state lasts too briefly to test.

use std::sync::Arc;

use pagefork_auth::{Access, Authenticator};
use pagefork_membership::Cluster;
use pagefork_platform::Environment;
use pagefork_protocol::{
    cluster::{ClusterMap, NodeDescriptor, NodeInfo, NodeRole, PartitionInfo},
    directory::{DirectoryChanges, DirectoryEntry, ResolveTenant, WatchDirectory},
    keys::{GetTokenKeys, TokenKeys},
    lookup::GetBranch,
    routing::Routed,
};
use pagefork_rpc::{JoinSecret, Router, RpcClient};
use pagefork_types::{NodeId, PartitionId, TenantId, error};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

const DELETED_ID: TenantId = TenantId(1);
const LIVE_ID: TenantId = TenantId(2);
/// A forced recovery of the controller lost this tenant's creation, so the log still accepts its ID.
const LOST_ID: TenantId = TenantId(3);

/// Acts as controller and log. Notifies `mirror_filled` once the mirror holds `stale_id`.
fn create_router(mirror_filled: Arc<Notify>, stale_id: TenantId) -> Router {
    let mut router = Router::default();
    router.add_route(mirror_filled, move |mirror_filled, request: WatchDirectory| async move {
        if request.known_version > 0 {
            mirror_filled.notify_one();
            std::future::pending::<()>().await;
        }
        Ok(DirectoryChanges { version: 1, changes: vec![("acme".into(), Some(stale_id))] })
    });
    router.add_route((), async |(), GetTokenKeys| Ok(TokenKeys::default()));
    router.add_route((), async |(), ResolveTenant { name }| {
        let (engine, created_at) = Default::default();
        Ok(DirectoryEntry { id: LIVE_ID, name, engine, created_at, restorable_until: None })
    });
    router.add_route((), async |(), routed: Routed<GetBranch>| match routed.request.tenant_id {
        LIVE_ID | LOST_ID => Err(error!(BranchNotFound, "main was deleted")),
        _ => Err(error!(TenantNotFound, "the tenant was deleted")),
    });
    router
}

fn create_map(address: String) -> ClusterMap {
    let descriptor = NodeDescriptor {
        role: NodeRole::Log,
        address,
        failure_domain: "a".into(),
        public_url: None,
    };
    ClusterMap {
        nodes: vec![NodeInfo::new(NodeId(1), descriptor)],
        partitions: vec![PartitionInfo::new(PartitionId(0), vec![NodeId(1)])],
        ..ClusterMap::default()
    }
}

/// Returns an authenticator whose mirror holds `stale_id`, and the admin token.
async fn create_stale_authenticator(stale_id: TenantId) -> (Authenticator, String) {
    let environment = Environment::from_os();
    let network = environment.network.clone();
    let listener = network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().unwrap();
    let mirror_filled = Arc::new(Notify::new());
    tokio::spawn(create_router(mirror_filled.clone(), stale_id).serve(listener));
    let (_map_sender, map) = watch::channel(Arc::new(create_map(address.clone())));
    let cluster = Cluster::new(RpcClient::new(network), vec![address], map);
    let secret = JoinSecret::parse(&"a".repeat(32)).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let authenticator =
        Authenticator::start(&secret, &environment, cluster, directory.path()).await;
    let token = authenticator.get_signer().create_admin_token();
    mirror_filled.notified().await;
    (authenticator, token)
}

#[tokio::test]
async fn authenticate_for_recreated_tenant() {
    let (authenticator, token) = create_stale_authenticator(DELETED_ID).await;
    assert_eq!(authenticator.authenticate(Some(&token), "acme").await.unwrap().tenant_id, LIVE_ID);
    let get_tenant_id = async |access: Access| Ok(access.tenant_id);
    let cached_id = authenticator.run_with_access(Some(&token), "acme", get_tenant_id).await;
    assert_eq!(cached_id, Ok(LIVE_ID));
}

#[tokio::test]
async fn retry_operation_once_for_recreated_tenant() {
    let (authenticator, token) = create_stale_authenticator(DELETED_ID).await;
    let attempted_ids = Mutex::new(Vec::new());
    let result = authenticator.run_with_access(Some(&token), "acme", async |access| {
        attempted_ids.lock().push(access.tenant_id);
        Err::<(), _>(error!(TenantNotFound, "the tenant was deleted"))
    });
    assert!(result.await.unwrap_err().message.contains("\"acme\""));
    assert_eq!(*attempted_ids.lock(), [DELETED_ID, LIVE_ID]);
}

#[tokio::test]
async fn replace_lost_tenant_after_name_refresh() {
    let (authenticator, token) = create_stale_authenticator(LOST_ID).await;
    authenticator.refresh_tenant_name("acme", LIVE_ID).await.unwrap();
    assert_eq!(authenticator.authenticate(Some(&token), "acme").await.unwrap().tenant_id, LIVE_ID);
}

#[tokio::test]
async fn keep_live_tenant_after_name_refresh_with_older_id() {
    let (authenticator, token) = create_stale_authenticator(LIVE_ID).await;
    authenticator.refresh_tenant_name("acme", LOST_ID).await.unwrap();
    assert_eq!(authenticator.authenticate(Some(&token), "acme").await.unwrap().tenant_id, LIVE_ID);
}
