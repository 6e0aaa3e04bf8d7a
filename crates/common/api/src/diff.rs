//! The comparison of a branch with a base.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiffOptions {
    /// The branch with whose head to compare. The default is the fork point.
    pub base: Option<String>,
    /// Compares no rows.
    pub schema_only: bool,
    /// The PostgreSQL database to compare.
    pub database: Option<String>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BranchDiff {
    pub schema: Vec<SchemaChange>,
    /// Only the tables with changed rows.
    pub tables: Vec<TableChange>,
    /// What may differ although it is not listed. `passwords`: only the tenant and admin tokens can read those of roles.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub not_compared: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum ChangeKind {
    Added,
    Removed,
    Changed,
}

#[derive(Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SchemaChange {
    #[serde(rename = "type")]
    pub object_type: String,
    pub name: String,
    pub change: ChangeKind,
    pub base_definition: Option<String>,
    pub definition: Option<String>,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TableChange {
    pub name: String,
    pub inserted_rows: u64,
    pub updated_rows: u64,
    pub deleted_rows: u64,
}
