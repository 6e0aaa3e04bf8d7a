//! Rolling upgrades. See docs/internals/versions.md.

use std::{collections::BTreeSet, fmt};

use pagefork_types::{NodeId, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::define_request;

/// Selects the messages that a cluster's nodes send, the formats that they write, and the rules of its logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// A release that changes a message, a stored format or a rule of the catalog raises it by one.
    pub const NEWEST: Self = Self(1);
}

/// The version of a cluster or a data directory that has recorded none.
impl Default for ClusterVersion {
    fn default() -> Self {
        Self(1)
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Describes the binary that a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    pub max_cluster_version: ClusterVersion,
}

impl Default for Release {
    fn default() -> Self {
        Self {
            name: env!("CARGO_PKG_VERSION").to_owned(),
            max_cluster_version: ClusterVersion::NEWEST,
        }
    }
}

impl Release {
    pub fn check_support(&self, version: ClusterVersion) -> Result<()> {
        ensure!(
            version <= self.max_cluster_version,
            InvalidArgument,
            "release {} supports cluster versions up to {}, but version {version} is required; \
             install the release that the other nodes run",
            self.name,
            self.max_cluster_version
        );
        Ok(())
    }
}

/// A node of any role answers it.
#[derive(Serialize, Deserialize)]
pub struct GetRelease;
define_request!(195, GetRelease => Release);

/// Durably makes the node's data directory refuse the releases that precede this version.
#[derive(Serialize, Deserialize)]
pub struct PrepareClusterVersion(pub ClusterVersion);
define_request!(196, PrepareClusterVersion => ());

/// Has no effect if the cluster has `version` or a later one. Fails if it has a node that is not prepared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaiseClusterVersion {
    pub version: ClusterVersion,
    pub prepared_node_ids: BTreeSet<NodeId>,
}
define_request!(197, RaiseClusterVersion => ());
