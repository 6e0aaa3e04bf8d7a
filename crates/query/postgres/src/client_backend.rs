//! A backend that runs the statements of clients: that of a direct session, or one of a pool.

use std::{sync::Arc, time::Instant};

use pagefork_scheduler::{Stage, StageFutureExt};
use pagefork_store_client::ConnectionPermit;
use pagefork_types::Error;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Service,
    backend::Backend,
    descriptor_budget::DescriptorPermit,
    metrics::GaugeGuard,
    open_sessions::SessionRegistration,
    server::{Login, Role, Server},
    session_request::SessionRequest,
    token_lease::TokenLease,
    wire::CancelKey,
};

/// What the catalog has decided about a client's access.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Authorization {
    pub role: Role,
    pub password_origin: String,
}

pub enum LoginError {
    /// Has the server's response to the login.
    Refused(Vec<u8>),
    Failed(Error),
}

impl From<Error> for LoginError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// It is listed, and counts against the limits of its tenant, its instance and the node.
pub struct ClientBackend {
    pub backend: Backend,
    pub cancel_key: CancelKey,
    _permits: (ConnectionPermit, DescriptorPermit, OwnedSemaphorePermit),
    _listing: SessionRegistration,
    _session_count: GaugeGuard,
}

impl ClientBackend {
    /// Also returns the server's response to the login. Each commit of the backend waits for `token`.
    pub async fn open(
        service: &Service,
        server: &Arc<Server>,
        (request, token): (&SessionRequest, &TokenLease),
        Authorization { role, password_origin }: Authorization,
        permit: ConnectionPermit,
    ) -> Result<(Self, Vec<u8>), LoginError> {
        let (start_time, instance_count) = (Instant::now(), service.registry.count_instances());
        let descriptors =
            service.descriptors.acquire_permit(request.branch.tenant_id, instance_count)?;
        let _permits = (permit, descriptors, server.admit_session(request).await?);
        let login = server.open_client_connection(role, password_origin, request);
        let result = login.count_as(Stage::Instance).await;
        // A backend on a fenced volume reports an I/O error, unless it is killed first.
        let Login { mut backend, response, cancel_key } =
            server.volume.check_is_unfenced().and(result)?;
        let Some(cancel_key) = cancel_key else {
            // A deposed owner's refusal may come from outdated catalogs.
            server.volume.confirm_ownership(start_time).await?;
            return Err(LoginError::Refused(response));
        };
        backend.register_client(&server.volume, cancel_key, token.lease.clone());
        let _listing = service.open_sessions.add_session(
            Arc::downgrade(server),
            &request.branch,
            &backend.process,
            cancel_key,
        );
        let _session_count = service.metrics.count_session();
        Ok((Self { backend, cancel_key, _permits, _listing, _session_count }, response))
    }
}
