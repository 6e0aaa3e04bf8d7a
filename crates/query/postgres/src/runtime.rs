//! What a node needs from its machine to run instances. It is set up on first use, so a node without
//! PostgreSQL tenants starts nothing, and a failed setup is tried again.

use std::{collections::BTreeSet, fs, io, sync::Arc};

use pagefork_sandbox::{Cgroup, Sandbox, SandboxPool, SpawnerConfig};
use pagefork_types::{Error, Result, error};
use pagefork_volume::{FileServer, FileServerConfig, Template};
use tokio::{sync::Mutex, task};

use crate::{
    Service,
    extensions::list_control_file_suffixes,
    host_restrictions::{add_apparmor_hint, check_id_maps},
    installation::{Installation, find_installations, list_sandbox_paths, select_installation},
    relcache_files::create_relcache_directory,
    templates::Templates,
    zygotes::Zygotes,
};

pub struct Runtime {
    installations: Vec<Installation>,
    /// The major versions whose servers have passed [`Installation::check_server`].
    checked_versions: Mutex<BTreeSet<u8>>,
    pub file_server: FileServer,
    pub templates: Arc<Templates>,
    pub zygotes: Zygotes,
    /// Absent if the node is not permitted to create cgroups.
    pub cgroup: Option<Cgroup>,
    spawner_config: SpawnerConfig,
    sandboxes: Mutex<Option<Arc<SandboxPool>>>,
}

impl Runtime {
    pub async fn start(service: &Service) -> Result<Self> {
        let bin_directories = service.options.bin_directories.clone();
        let installations = task::spawn_blocking(move || find_installations(&bin_directories));
        let installations = installations.await.map_err(io::Error::from)??;
        check_id_maps()?;
        let [root_directory, doorbell_directory, spill_directory, relcache_directory] =
            ["sandbox-root", "doorbells", "spill", "relcache"]
                .map(|name| service.directory.join(name));
        fs::create_dir_all(&root_directory)?;
        create_relcache_directory(&relcache_directory)?;
        let file_server_config = FileServerConfig {
            doorbell_directory: doorbell_directory.clone(),
            spill_directory,
            node_address: service.address.clone(),
            memory_budget_bytes: service.volume_memory_bytes,
            memory_share: service.volume_memory_share.clone(),
        };
        let own_cgroup = (!service.options.has_no_cgroups).then(Cgroup::find_own_cgroup);
        let file_server = FileServer::start(service.client.clone(), file_server_config)?;
        let report_cause = |cause: &anyhow::Error| {
            tracing::info!(
                "PostgreSQL instances are limited by pausing their processes, because the node \
                 cannot create cgroups ({cause:#}); for smoother limits run it as root on cgroup \
                 v1, or alone in a delegated cgroup (systemd: Delegate=yes)"
            );
        };
        let cgroup = own_cgroup
            .and_then(|result| result.and_then(Cgroup::create_root).inspect_err(report_cause).ok());
        let spawner_config = SpawnerConfig {
            root_directory,
            read_only_paths: list_sandbox_paths(&installations),
            file_suffixes: list_control_file_suffixes(
                &installations,
                &service.options.list_extensions(),
            ),
            frequent_executables: (installations.iter())
                .flat_map(|it| it.bin_directory.join("postgres").canonicalize())
                .collect(),
            doorbell_directory,
            relcache_directory: relcache_directory.clone(),
            memory_limit_bytes: service.options.memory_limit_bytes,
            cgroup_directories: cgroup.iter().flat_map(Cgroup::list_directories).collect(),
        };
        Ok(Self {
            templates: Templates::new(relcache_directory),
            zygotes: Zygotes::new(service.max_instance_count),
            installations,
            checked_versions: Mutex::default(),
            file_server,
            cgroup,
            spawner_config,
            sandboxes: Mutex::default(),
        })
    }

    /// Returns an installation that can run instances. `None` selects the default.
    pub async fn get_installation(&self, major_version: Option<u8>) -> Result<&Installation> {
        let installation = select_installation(&self.installations, major_version)?;
        let mut checked_versions = self.checked_versions.lock().await;
        if !checked_versions.contains(&installation.major_version) {
            let copy = installation.clone();
            task::spawn_blocking(move || copy.check_server()).await.map_err(io::Error::from)??;
            checked_versions.insert(installation.major_version);
        }
        Ok(installation)
    }

    /// Starts the spawner unless it is running.
    pub async fn get_sandbox_pool(&self) -> Result<Arc<SandboxPool>> {
        let mut sandboxes = self.sandboxes.lock().await;
        if let Some(pool) = sandboxes.as_ref().filter(|pool| pool.is_running()) {
            return Ok(pool.clone());
        }
        let pool = SandboxPool::start(&self.spawner_config).await.map_err(create_sandbox_error)?;
        Ok(sandboxes.insert(pool).clone())
    }

    pub async fn get_template(&self, installation: &Installation) -> Result<Arc<Template>> {
        self.templates
            .get_template(installation, self.take_sandbox(self.spawner_config.memory_limit_bytes))
            .await
    }

    pub async fn take_sandbox(&self, memory_limit_bytes: u64) -> Result<Sandbox> {
        self.get_sandbox_pool()
            .await?
            .take_sandbox_with_limit(memory_limit_bytes)
            .await
            .map_err(create_sandbox_error)
    }
}

fn create_sandbox_error(cause: io::Error) -> Error {
    add_apparmor_hint(error!(
        Unavailable,
        "cannot create a sandbox for PostgreSQL: {cause}; the query node needs Linux 5.12, and \
         either root with CAP_SYS_ADMIN or permission to create user namespaces"
    ))
}
