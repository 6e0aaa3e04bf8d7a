use std::sync::{Arc, Weak};

use axum::{
    Json,
    extract::{self, Query, rejection::QueryRejection},
};
use pagefork_diff::{MemoryLimit, describe_postgres_schema};
use pagefork_postgres_transfer::select_database;
use serde::Deserialize;
use serde_json::json;

use crate::{
    error::NeonResult,
    project::{Project, State},
};

const MEMORY_LIMIT: MemoryLimit = MemoryLimit { max_bytes: 16 << 20 };

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SchemaParameters {
    db_name: String,
}

/// The text lists the definitions that `branch diff` compares. It is not a script, because `pg_dump` would run
/// outside a sandbox. A tenant reads one schema at a time.
pub async fn get_schema(
    project: Project,
    extract::State(state): extract::State<Arc<State>>,
    parameters: Result<Query<SchemaParameters>, QueryRejection>,
) -> NeonResult {
    let branch = project.fetch_branch().await?;
    let url = select_database(&branch.url, Some(&parameters?.db_name));
    let lock = {
        let mut locks = state.schema_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&branch.tenant_id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(branch.tenant_id, Arc::downgrade(&lock));
        lock
    };
    let _guard = lock.lock().await;
    Ok(Json(json!({ "sql": describe_postgres_schema(&project.client, &url, MEMORY_LIMIT).await? })))
}
