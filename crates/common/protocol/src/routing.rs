//! Requests to whichever log partition holds a tenant.

use pagefork_types::{PartitionId, TenantId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Request;

/// A request that is sent as a [`Routed`]. A partition that the tenant has left fails it with `TenantMoved`.
pub trait TenantRequest: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: u16;
    type Response: Serialize + DeserializeOwned + Send + 'static;

    fn get_tenant_id(&self) -> TenantId;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Routed<R> {
    /// The partition that holds the tenant, as far as the sender knows.
    pub partition_id: PartitionId,
    pub request: R,
}

impl<R: TenantRequest> Request for Routed<R> {
    const METHOD: u16 = R::METHOD;
    type Response = R::Response;
}

/// Implements [`TenantRequest`]: `define_tenant_request!(method, RequestType => ResponseType)`, followed by
/// the path of the field with the tenant's ID unless that is `tenant_id`.
#[macro_export]
macro_rules! define_tenant_request {
    ($method:literal, $request:ty => $response:ty) => {
        $crate::define_tenant_request!($method, $request => $response, tenant_id);
    };
    ($method:literal, $request:ty => $response:ty, $($field:tt).+) => {
        impl $crate::routing::TenantRequest for $request {
            const METHOD: u16 = $method;
            type Response = $response;

            fn get_tenant_id(&self) -> pagefork_types::TenantId {
                self.$($field).+
            }
        }
    };
}
