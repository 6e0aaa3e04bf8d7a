//! The database that a tenant's URLs name. Each new data directory of the tenant gets it.

use std::sync::Arc;

use pagefork_protocol::instances::GetDefaultDatabase;
use pagefork_types::{Result, TenantId};

use crate::{
    Service,
    server::{Role, Server},
    user_name::DEFAULT_DATABASE,
};

pub async fn fetch_default_database(service: &Service, tenant_id: TenantId) -> Result<Arc<str>> {
    if let Some(name) = service.default_databases.get(&tenant_id) {
        return Ok(name);
    }
    let database =
        Box::pin(service.cluster.query_tenant(&GetDefaultDatabase { tenant_id })).await?;
    let name = Arc::<str>::from(database.name.as_deref().unwrap_or(DEFAULT_DATABASE));
    if database.is_final {
        service.default_databases.insert(tenant_id, name.clone());
    }
    Ok(name)
}

pub async fn create_default_database(
    service: &Service,
    tenant_id: TenantId,
    server: &Server,
) -> Result<()> {
    let name = fetch_default_database(service, tenant_id).await?;
    if *name != *DEFAULT_DATABASE {
        // `validate_database_name` permits no quote.
        server
            .run_sql(Role::Owner, &DEFAULT_DATABASE.into(), format!("CREATE DATABASE \"{name}\""))
            .await?;
    }
    Ok(())
}
