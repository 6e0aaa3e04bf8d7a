//! Rolling upgrades. See "Cluster versions" in docs/internals/architecture.md.

use std::{collections::BTreeSet, fmt, ops::RangeInclusive};

use pagefork_types::{NodeId, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::define_request;

/// Selects the messages that a cluster's nodes send, and the formats that they write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

/// A release that changes a message or a format adds one version, and keeps only its predecessor's newest.
const SUPPORTED_VERSIONS: RangeInclusive<ClusterVersion> = ClusterVersion(1)..=ClusterVersion(1);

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
    pub cluster_versions: RangeInclusive<ClusterVersion>,
}

impl Default for Release {
    fn default() -> Self {
        Self { name: env!("CARGO_PKG_VERSION").to_owned(), cluster_versions: SUPPORTED_VERSIONS }
    }
}

impl Release {
    pub fn check_support(&self, version: ClusterVersion) -> Result<()> {
        self.check_max_version(version)?;
        ensure!(
            version >= *self.cluster_versions.start(),
            InvalidArgument,
            "release {} needs cluster version {}, but the cluster has {version}; upgrade one release \
             at a time, and run `pagefork cluster finalize` after each",
            self.name,
            self.cluster_versions.start()
        );
        Ok(())
    }

    pub fn check_max_version(&self, version: ClusterVersion) -> Result<()> {
        ensure!(
            version <= *self.cluster_versions.end(),
            InvalidArgument,
            "release {} supports cluster versions up to {}, but version {version} is required; \
             install the release that the other nodes run",
            self.name,
            self.cluster_versions.end()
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
