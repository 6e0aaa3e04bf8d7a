//! The file that binds a data directory to one role, address and cluster.
//!
//! Format: a metadata file named `identity` that holds [`Identity`] and a [`FoundingId`]. A node reads it first, and its
//! version stands for the whole directory: a release that can store anything that its predecessor cannot
//! read raises it, so that the predecessor refuses the directory instead of repairing it.

use std::path::PathBuf;

use pagefork_platform::{Environment, MetadataFormat};
use pagefork_protocol::cluster::NodeRole;
use pagefork_types::{ErrorCode, FoundingId, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{NodeConfig, get_role_name};

const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFNODEID", version: 3 };
/// These hold only an [`Identity`]. A node replaces such a file before it writes anything else.
const PREVIOUS_VERSIONS: [u32; 2] = [1, 2];

#[derive(Serialize, Deserialize)]
struct Identity {
    cluster_id: u64,
    role: NodeRole,
    address: String,
}

pub(crate) struct IdentityFile {
    path: PathBuf,
    /// `None` if the file exists and has the current version.
    unwritten_identity: Option<Identity>,
}

impl IdentityFile {
    /// Creates the data directory if it is missing, and fails if it belongs to another node.
    pub async fn open(environment: &Environment, config: &NodeConfig) -> Result<Self> {
        let (file_system, config) = (environment.file_system.clone(), config.clone());
        let open = move || {
            let NodeConfig { descriptor, cluster_id, data_directory, .. } = config;
            let identity =
                Identity { cluster_id, role: descriptor.role, address: descriptor.address };
            file_system.create_directory(&data_directory)?;
            let path = data_directory.join("identity");
            let previous_identity = PREVIOUS_VERSIONS.into_iter().find_map(|version| {
                MetadataFormat { version, ..FORMAT }
                    .read_file::<Identity>(&*file_system, &path)
                    .ok()
                    .flatten()
            });
            let is_outdated = previous_identity.is_some();
            let stored_identity = match FORMAT.read_file(&*file_system, &path) {
                _ if is_outdated => previous_identity,
                Err(error) if error.code == ErrorCode::Corrupt => {
                    tracing::warn!(%error, "replacing the identity file");
                    None
                }
                result => result?.map(|(identity, _): (Identity, FoundingId)| identity),
            };
            if let Some(stored_identity) = &stored_identity {
                stored_identity.check_match(&identity).map_err(|error| {
                    error.add_context(format_args!(
                        "cannot use data directory {}",
                        data_directory.display()
                    ))
                })?;
            }
            Ok(Self {
                path,
                unwritten_identity: (is_outdated || stored_identity.is_none()).then_some(identity),
            })
        };
        environment.run_blocking(open).await
    }

    pub async fn write_if_missing(self, environment: &Environment) -> Result<()> {
        let Some(identity) = self.unwritten_identity else { return Ok(()) };
        let file_system = environment.file_system.clone();
        environment
            .run_blocking(move || {
                FORMAT.write_file(&*file_system, &self.path, &(identity, FoundingId::Unknown))
            })
            .await
    }
}

impl Identity {
    fn check_match(&self, requested: &Self) -> Result<()> {
        ensure!(
            self.cluster_id == requested.cluster_id,
            InvalidArgument,
            "it belongs to a cluster with another join secret"
        );
        ensure!(
            self.role == requested.role,
            InvalidArgument,
            "it belongs to a {} node, not a {} node",
            get_role_name(self.role),
            get_role_name(requested.role)
        );
        ensure!(
            self.address == requested.address,
            InvalidArgument,
            "it belongs to the node that advertises {}, not {}",
            self.address,
            requested.address
        );
        Ok(())
    }
}
