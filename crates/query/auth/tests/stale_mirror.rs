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
};
use pagefork_rpc::{JoinSecret, Router, RpcClient};
use pagefork_types::{NodeId, PartitionId, TenantId, error};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

const DELETED_ID: TenantId = TenantId(1);
const LIVE_ID: TenantId = TenantId(2);

/// Acts as controller and log. Notifies `mirror_filled` once the mirror holds `DELETED_ID`.
fn create_router(mirror_filled: Arc<Notify>) -> Router {
    let mut router = Router::default();
    router.add_route(mirror_filled, async |mirror_filled, request: WatchDirectory| {
        if request.known_version > 0 {
            mirror_filled.notify_one();
            std::future::pending::<()>().await;
        }
        Ok(DirectoryChanges { version: 1, changes: vec![("acme".into(), Some(DELETED_ID))] })
    });
    router.add_route((), async |(), GetTokenKeys| Ok(TokenKeys::default()));
    router.add_route((), async |(), ResolveTenant { name }| {
        let (engine, created_at) = Default::default();
        Ok(DirectoryEntry { id: LIVE_ID, name, engine, created_at, restorable_until: None })
    });
    router.add_route((), async |(), request: GetBranch| match request.tenant_id {
        LIVE_ID => Err(error!(BranchNotFound, "main was deleted")),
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

/// Returns an authenticator whose mirror holds `DELETED_ID`, and the admin token.
async fn create_stale_authenticator() -> (Authenticator, String) {
    let environment = Environment::from_os();
    let network = environment.network.clone();
    let listener = network.listen("127.0.0.1:0").await.unwrap();
    let address = listener.get_address().unwrap();
    let mirror_filled = Arc::new(Notify::new());
    tokio::spawn(create_router(mirror_filled.clone()).serve(listener));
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
    let (authenticator, token) = create_stale_authenticator().await;
    assert_eq!(authenticator.authenticate(Some(&token), "acme").await.unwrap().tenant_id, LIVE_ID);
    let get_tenant_id = async |access: Access| Ok(access.tenant_id);
    let cached_id = authenticator.run_with_access(Some(&token), "acme", get_tenant_id).await;
    assert_eq!(cached_id, Ok(LIVE_ID));
}

#[tokio::test]
async fn retry_operation_once_for_recreated_tenant() {
    let (authenticator, token) = create_stale_authenticator().await;
    let attempted_ids = Mutex::new(Vec::new());
    let result = authenticator.run_with_access(Some(&token), "acme", async |access| {
        attempted_ids.lock().push(access.tenant_id);
        Err::<(), _>(error!(TenantNotFound, "the tenant was deleted"))
    });
    assert!(result.await.unwrap_err().message.contains("\"acme\""));
    assert_eq!(*attempted_ids.lock(), [DELETED_ID, LIVE_ID]);
}
