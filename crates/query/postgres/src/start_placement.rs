//! Lets a peer start the instance for a login, if this node would take much longer or has no room. The login then finds that
//! peer as the branch's owner.
//!
//! Invariant: this only saves time. If both nodes take the ownership, the catalog accepts one.

use std::time::Duration;

use pagefork_protocol::{define_request, ownership::OwnerInfo};
use serde::{Deserialize, Serialize};

use crate::{Service, owner_calls::call_responsive_owner, session_request::SessionRequest};

/// The login then waits for the peer if that has become the owner, and otherwise starts the instance itself.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const PING_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub struct StartInstance(pub SessionRequest);
define_request!(438, StartInstance => ());

/// Returns whether a peer has been asked, so that `info` is out of date.
pub async fn move_start(service: &Service, request: &SessionRequest, info: &OwnerInfo) -> bool {
    let tenant_id = request.branch.tenant_id;
    if request.forward_count > 0
        || info.owner.is_some()
        || service.registry.has_instance((tenant_id, info.snapshot.timeline.id))
    {
        return false;
    }
    let Some(homes) = service.homes.get().and_then(|homes| homes.upgrade()) else { return false };
    let has_room = service.registry.has_room(tenant_id, service.max_instance_count, 1);
    let Some(address) = homes.place_start(tenant_id, has_room).await else { return false };
    let branch = request.branch.clone();
    let request = StartInstance(SessionRequest {
        forward_count: 1,
        ..SessionRequest::create_internal(branch)
    });
    call_responsive_owner(service, &address, &request, START_TIMEOUT, PING_TIMEOUT).await;
    true
}
