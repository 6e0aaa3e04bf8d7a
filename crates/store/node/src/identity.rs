//! The file that binds a data directory to one role, address, join secret and founding of the cluster.
//!
//! Format: a metadata file named `identity` that holds an [`Identity`] and a [`BootstrapId`]. A node reads
//! it first. Its version makes the releases without cluster versions refuse the directory instead of repairing it.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use pagefork_membership::{MAP_FILE_NAME, SharedBootstrapId};
use pagefork_platform::{Environment, FileSystem, MetadataFormat};
use pagefork_protocol::cluster::NodeRole;
use pagefork_types::{BootstrapId, ErrorCode, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::{NodeConfig, get_role_name};

const FILE_NAME: &str = "identity";
const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFNODEID", version: 11 };
/// These have the same content. A node replaces such a file at once, so that its release refuses the directory.
const SAME_CONTENT_VERSIONS: [u32; 8] = [3, 4, 5, 6, 7, 8, 9, 10];
/// These hold only an [`Identity`]. A node replaces such a file before it writes anything else.
const PREVIOUS_VERSIONS: [u32; 2] = [1, 2];
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Lets the directory of a stopped query node join as a new node, with its queued audit events. Blocks.
pub fn reset_query_identity(file_system: &dyn FileSystem, data_directory: &Path) -> Result<()> {
    for name in [MAP_FILE_NAME, FILE_NAME] {
        match file_system.remove_file(&data_directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.and_then(|()| file_system.sync_directory(data_directory))?,
        }
    }
    Ok(())
}

#[derive(Clone, Serialize, Deserialize)]
struct Identity {
    cluster_id: u64,
    role: NodeRole,
    address: String,
}

pub(crate) struct IdentityFile {
    /// Its network presents `bootstrap_id`.
    pub environment: Environment,
    pub bootstrap_id: SharedBootstrapId,
    path: PathBuf,
    identity: Identity,
    /// `None` unless the file exists and has the current version.
    stored_bootstrap_id: Option<BootstrapId>,
}

impl IdentityFile {
    /// Creates the data directory if it is missing, and fails if it belongs to another node.
    pub async fn open(environment: Environment, config: &NodeConfig) -> Result<Self> {
        let NodeConfig { descriptor, cluster_id, data_directory, .. } = config.clone();
        let identity = Identity { cluster_id, role: descriptor.role, address: descriptor.address };
        let path = data_directory.join(FILE_NAME);
        let (file_system, job_path) = (environment.file_system.clone(), path.clone());
        let expected_identity = identity.clone();
        let read_content = move || {
            file_system.create_directory(&data_directory)?;
            for version in PREVIOUS_VERSIONS {
                let format = MetadataFormat { version, ..FORMAT };
                if let Ok(Some(identity)) = format.read_file::<Identity>(&*file_system, &job_path) {
                    return Ok(Some((identity, None)));
                }
            }
            for version in SAME_CONTENT_VERSIONS {
                let format = MetadataFormat { version, ..FORMAT };
                if let Ok(Some(content)) =
                    format.read_file::<(Identity, BootstrapId)>(&*file_system, &job_path)
                {
                    content.0.check_match(&expected_identity)?;
                    FORMAT.replace_small_file(&*file_system, &job_path, &content)?;
                }
            }
            match FORMAT.read_file(&*file_system, &job_path) {
                // The cached cluster map supplies the bootstrap ID.
                Err(error) if error.code == ErrorCode::Corrupt => {
                    tracing::warn!(%error, "replacing the identity file");
                    Ok(None)
                }
                result => result.map(|content| content.map(|(identity, id)| (identity, Some(id)))),
            }
        };
        let content = environment.run_blocking(read_content).await?;
        let bootstrap_id = SharedBootstrapId::new(match &content {
            Some((stored_identity, stored_bootstrap_id)) => {
                stored_identity.check_match(&identity).map_err(|error| {
                    let directory = config.data_directory.display();
                    error.add_context(format_args!("cannot use data directory {directory}"))
                })?;
                stored_bootstrap_id.unwrap_or(BootstrapId::Legacy)
            }
            None => BootstrapId::Unknown,
        });
        let network = bootstrap_id.attach_to_network(environment.network.clone());
        let environment = Environment { network, ..environment };
        let stored_bootstrap_id = content.and_then(|(_, bootstrap_id)| bootstrap_id);
        let mut file = Self { environment, bootstrap_id, path, identity, stored_bootstrap_id };
        if file.bootstrap_id.get_id() == BootstrapId::Legacy {
            file.write_changes().await?;
        }
        Ok(file)
    }

    pub async fn write_changes(&mut self) -> Result<()> {
        let bootstrap_id = self.bootstrap_id.get_id();
        if self.stored_bootstrap_id != Some(bootstrap_id) {
            let (file_system, path) = (self.environment.file_system.clone(), self.path.clone());
            let content = (self.identity.clone(), bootstrap_id);
            let write = move || FORMAT.replace_small_file(&*file_system, &path, &content);
            self.environment.run_blocking(write).await?;
            self.stored_bootstrap_id = Some(bootstrap_id);
        }
        Ok(())
    }

    /// Writes each later bootstrap ID, until the file holds a final one.
    pub async fn follow_bootstrap_id(mut self) {
        let mut bootstrap_ids = self.environment.network.subscribe_to_bootstrap_id();
        while !self.stored_bootstrap_id.is_some_and(BootstrapId::is_final) {
            let _ = bootstrap_ids.wait_for(|&id| Some(id) != self.stored_bootstrap_id).await;
            if let Err(error) = self.write_changes().await {
                tracing::warn!(%error, "cannot store the bootstrap ID; retrying");
                tokio::time::sleep(WRITE_RETRY_DELAY).await;
            }
        }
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
