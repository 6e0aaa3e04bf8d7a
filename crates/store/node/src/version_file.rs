//! The file that keeps a release from using a data directory after the upgrade from it was finalized.
//!
//! Format: a metadata file named `cluster-version` that holds a [`ClusterVersion`]. A directory without
//! it has the default version.

use std::{path::PathBuf, sync::Arc};

use pagefork_platform::{Environment, MetadataFormat};
use pagefork_protocol::cluster_version::{
    ClusterVersion, GetRelease, PrepareClusterVersion, Release,
};
use pagefork_rpc::Router;
use pagefork_types::{ErrorCode, Result};
use parking_lot::Mutex;

use crate::NodeConfig;

const FILE_NAME: &str = "cluster-version";
const FORMAT: MetadataFormat = MetadataFormat { magic: *b"PFCLUVER", version: 1 };

pub(crate) struct VersionFile {
    environment: Environment,
    release: Release,
    path: PathBuf,
    /// Locked during a write.
    stored_version: Mutex<ClusterVersion>,
}

impl VersionFile {
    /// Fails, and writes nothing, if the directory needs a later release.
    pub async fn open(environment: Environment, config: &NodeConfig) -> Result<Arc<Self>> {
        let path = config.data_directory.join(FILE_NAME);
        let (file_system, job_path) = (environment.file_system.clone(), path.clone());
        let read_version = move || FORMAT.read_file(&*file_system, &job_path);
        let version = match environment.run_blocking(read_version).await {
            // The node stores the cluster's version again when it has joined.
            Err(error) if error.code == ErrorCode::Corrupt => ClusterVersion::default(),
            result => result?.unwrap_or_default(),
        };
        let release = config.release.clone();
        release.check_support(version).map_err(|error| error.add_context(path.display()))?;
        Ok(Arc::new(Self { environment, release, path, stored_version: Mutex::new(version) }))
    }

    pub async fn raise_version(self: Arc<Self>, version: ClusterVersion) -> Result<()> {
        self.release.check_support(version)?;
        let environment = self.environment.clone();
        let write_version = move || {
            let mut stored_version = self.stored_version.lock();
            if version > *stored_version {
                FORMAT.write_file(&*self.environment.file_system, &self.path, &version)?;
                *stored_version = version;
            }
            Ok(())
        };
        environment.run_blocking(write_version).await
    }

    pub fn add_routes(self: &Arc<Self>, router: &mut Router) {
        router.add_route(self.release.clone(), async |release, GetRelease| Ok(release));
        router.add_route(self.clone(), |file: Arc<Self>, PrepareClusterVersion(version)| {
            file.raise_version(version)
        });
    }
}
