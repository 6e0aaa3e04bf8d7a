//! Runs `initdb` once for each major version, so that a new tenant only copies its result. A broken
//! installation therefore fails before a tenant is created.

use std::{collections::BTreeMap, os::fd::AsRawFd, path::PathBuf, sync::Arc, time::Duration};

use pagefork_sandbox::{FILES_DIRECTORY, Program, Sandbox, SandboxPool};
use pagefork_types::{Result, error};
use pagefork_volume::Template;
use tokio::{sync::Mutex, task, time};

use crate::{
    Installation,
    relcache_files::{create_relcache_files, publish_relcache_files},
    server_log::{READY_LINE, ServerLog, stop_server},
};

const INITDB_TIMEOUT: Duration = Duration::from_secs(600);
/// A node that has made this many starts will probably make enough to repay the second that `initdb` takes.
const START_COUNT_BEFORE_INITDB: u64 = 16;

pub struct Templates {
    /// By major version. Each takes about 10 MB.
    templates: Mutex<BTreeMap<u8, Arc<Template>>>,
    start_counts: parking_lot::Mutex<BTreeMap<u8, u64>>,
    relcache_directory: PathBuf,
}

impl Templates {
    pub fn new(relcache_directory: PathBuf) -> Arc<Self> {
        Arc::new(Self {
            templates: Mutex::default(),
            start_counts: Default::default(),
            relcache_directory,
        })
    }

    /// A node that starts many instances runs `initdb` for its relcache files, even if it creates no tenant.
    pub fn record_start(self: &Arc<Self>, installation: &Installation, pool: &Arc<SandboxPool>) {
        let mut start_counts = self.start_counts.lock();
        let start_count = start_counts.entry(installation.major_version).or_default();
        *start_count += 1;
        if *start_count == START_COUNT_BEFORE_INITDB {
            let (templates, installation, pool) =
                (self.clone(), installation.clone(), pool.clone());
            tokio::spawn(async move {
                let take_sandbox = async { Ok(pool.take_sandbox().await?) };
                if let Err(error) = templates.get_template(&installation, take_sandbox).await {
                    tracing::warn!(%error, "cannot create relcache files, so PostgreSQL's first logins are slower");
                }
            });
        }
    }

    pub async fn get_template(
        &self,
        installation: &Installation,
        take_sandbox: impl Future<Output = Result<Sandbox>>,
    ) -> Result<Arc<Template>> {
        let (mut templates, major_version) =
            (self.templates.lock().await, installation.major_version);
        if let Some(template) = templates.get(&major_version) {
            return Ok(template.clone());
        }
        let template = Box::pin(create_template(
            installation,
            take_sandbox.await?,
            self.relcache_directory.clone(),
        ))
        .await?;
        Ok(templates.entry(major_version).or_insert(template.into()).clone())
    }
}

async fn create_template(
    installation: &Installation,
    mut sandbox: Sandbox,
    relcache_directory: PathBuf,
) -> Result<Template> {
    let program = Program {
        command: vec!["/bin/sh".into(), format!("{FILES_DIRECTORY}/initialize.sh").into()],
        environment: installation.create_environment(),
        nice_increment: 0,
    };
    let temporary_directory = sandbox.take_temporary_directory();
    let path = PathBuf::from(format!("/proc/self/fd/{}", temporary_directory.as_raw_fd()));
    let run = async {
        let mut log = ServerLog::new(sandbox.start_program(&program, None, None).await?);
        if log.read_until(READY_LINE).await.is_some() {
            create_relcache_files(&path).await?;
            if stop_server(&sandbox, &mut log).await {
                return Ok(());
            }
        }
        let major_version = installation.major_version;
        Err(log.create_error(&format!(
            "initdb of major_version={major_version} fails on this query node"
        )))
    };
    let result = time::timeout(INITDB_TIMEOUT, run).await;
    sandbox.destroy().await;
    result.map_err(|_| error!(Unavailable, "initdb did not exit within {INITDB_TIMEOUT:?}"))??;
    let read_template = move || {
        let _open_directory = temporary_directory;
        publish_relcache_files(&path, &relcache_directory)?;
        Template::read_directory(&path.join("data"))
    };
    task::spawn_blocking(read_template).await.map_err(std::io::Error::from)?
}
