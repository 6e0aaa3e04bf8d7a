//! An authenticated session: finds or becomes the branch's owner, and logs in to its instance.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use pagefork_client::{BranchAddress, ConnectionPermit};
use pagefork_platform::Stream;
use pagefork_protocol::tenant::Principal;
use pagefork_types::{Error, ErrorCode, Result, TenantId, ensure, error};
use serde::{Deserialize, Serialize};
use tokio::time;

use crate::{
    Service,
    forwarding::RemoteSession,
    registry::{InstanceLease, acquire_instance},
    relay::relay_session,
    server::{Backend, Role},
    wire::{self, Parameters},
};

/// Bounds the attempts to find an owner while the ownership keeps changing.
const MAX_ROUTING_ATTEMPTS: usize = 8;
const MAX_FORWARD_COUNT: u8 = 3;
/// A revoked token must stop working within 5 s.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct SessionRequest {
    #[serde(with = "BranchAddressFields")]
    pub branch: BranchAddress,
    pub database: Bytes,
    /// The other parameters of the startup packet.
    pub settings: Parameters,
    /// How many nodes have forwarded it.
    pub forward_count: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "BranchAddress")]
struct BranchAddressFields {
    tenant_id: TenantId,
    principal: Principal,
    name: String,
}

pub enum Route {
    Local { lease: InstanceLease, role: Role, permit: ConnectionPermit },
    Remote(RemoteSession),
}

/// Serves `client` until either side closes the connection or `termination` completes.
pub async fn serve_session(
    service: &Arc<Service>,
    mut client: Box<dyn Stream>,
    request: SessionRequest,
    termination: impl Future<Output = Error>,
) {
    let result = match Box::pin(route_session(service, &request)).await {
        Ok(Route::Local { lease, role, permit: _permit }) => {
            let termination = async {
                tokio::select! {
                    error = termination => error,
                    error = wait_for_revocation(service, &request.branch) => error,
                }
            };
            serve_local_session(service, &mut client, &request, &lease, role, termination).await
        }
        Ok(Route::Remote(session)) => session.forward_client(&mut client, termination).await,
        Err(error) => Err(error),
    };
    if let Err(error) = result {
        wire::send_fatal_error(&mut client, &error).await;
    }
}

/// Checks the token's scope. Takes the branch over from an owner that does not respond, which is
/// always safe because the catalog fences that owner.
pub async fn route_session(service: &Arc<Service>, request: &SessionRequest) -> Result<Route> {
    ensure!(
        request.forward_count <= MAX_FORWARD_COUNT,
        Unavailable,
        "the branch's owner changed {MAX_FORWARD_COUNT} times during the connection attempt"
    );
    for _ in 0..MAX_ROUTING_ATTEMPTS {
        let info = service.client.find_owner(&request.branch).await?;
        crate::get_major_version(info.snapshot.engine)?;
        if let Some(owner) = info.owner.as_ref().filter(|owner| owner.address != service.address) {
            match RemoteSession::open(service, &owner.address, request).await {
                Ok(session) => return Ok(Route::Remote(session)),
                Err(error) => tracing::info!(owner.address, %error, "taking over a branch"),
            }
        }
        let role = if info.snapshot.is_writable { Role::Owner } else { Role::Reader };
        let tenant_id = request.branch.tenant_id;
        let permit = service.client.get_tenant_quota(tenant_id).acquire_connection().await?;
        match acquire_instance(service, tenant_id, info).await {
            Ok(lease) => return Ok(Route::Local { lease, role, permit }),
            Err(error) if error.code == ErrorCode::HeadMoved => {}
            Err(error) => return Err(error),
        }
    }
    Err(error!(Unavailable, "the branch had no stable owner in {MAX_ROUTING_ATTEMPTS} attempts"))
}

async fn serve_local_session(
    service: &Service,
    client: &mut Box<dyn Stream>,
    request: &SessionRequest,
    lease: &InstanceLease,
    role: Role,
    termination: impl Future<Output = Error>,
) -> Result<()> {
    let start_time = Instant::now();
    let login = lease.server.open_connection(role, &request.database, &request.settings).await;
    // A backend on a fenced volume reports an I/O error, unless it is killed first.
    let login = lease.server.volume.check_is_unfenced().and(login)?;
    let Some(cancel_key) = login.cancel_key else {
        // A deposed owner's refusal may come from outdated catalogs.
        lease.server.volume.confirm_ownership(start_time).await?;
        return wire::send_bytes(client, &login.response).await;
    };
    let mut backend = Backend::new(lease.server.clone(), login.stream, cancel_key);
    let _registration = service.cancel_keys.add_key(cancel_key, &lease.server);
    let _session_count = service.metrics.count_session();
    wire::send_bytes(client, &login.response).await?;
    let (volume, has_read_lease) = (&lease.server.volume, service.options.has_read_lease);
    match relay_session(client, backend.get_stream(), volume, has_read_lease, termination).await {
        // The server says nothing when it is killed.
        Ok(true) => lease.get_stop_reason().map_or(Ok(()), Err),
        result => result.map(drop),
    }
}

/// Runs on the owner, which cannot serve at all while it cannot reach the catalog.
async fn wait_for_revocation(service: &Service, branch: &BranchAddress) -> Error {
    loop {
        time::sleep(REVOCATION_CHECK_INTERVAL).await;
        match Box::pin(service.client.find_owner(branch)).await {
            Err(error)
                if matches!(
                    error.code,
                    ErrorCode::Unauthenticated | ErrorCode::PermissionDenied
                ) =>
            {
                return error;
            }
            _ => {}
        }
    }
}
