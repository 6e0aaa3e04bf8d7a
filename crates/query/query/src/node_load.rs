//! The load by which forks are placed on this node.

use std::sync::Arc;

use pagefork_membership::{LocalNode, QueryLoad};
use pagefork_postgres::PostgresService;
use pagefork_sqlite::SqliteEngine;
use pagefork_store_client::Client;
use pagefork_types::TenantId;

use crate::readiness::Readiness;

pub(crate) struct NodeLoadSource {
    pub readiness: Arc<Readiness>,
    pub client: Client,
    pub engine: SqliteEngine,
    pub postgres: PostgresService,
}

impl LocalNode for NodeLoadSource {
    fn measure_load(&self) -> Option<QueryLoad> {
        self.readiness
            .check_is_in_service()
            .ok()
            .filter(|()| self.client.is_storage_reachable() && self.client.is_log_reachable())?;
        let load = self.engine.measure_load();
        Some(QueryLoad {
            level: load.level.max(self.postgres.measure_load()) as f32,
            may_refuse_forks: load.may_refuse_forks || self.postgres.may_refuse_forks(),
            has_reads: load.has_reads,
        })
    }

    fn try_admit_fork(&self, tenant_id: TenantId) -> bool {
        self.postgres.try_admit_fork(tenant_id) && self.engine.try_admit_fork(tenant_id)
    }
}
