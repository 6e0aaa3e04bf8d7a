//! Runs `initdb` once for each major version, so that a new tenant only copies its result. A broken
//! installation therefore fails before a tenant is created.

use std::{collections::BTreeMap, os::fd::AsRawFd, sync::Arc, time::Duration};

use pagefork_sandbox::{FILES_DIRECTORY, Program, Sandbox};
use pagefork_types::{Result, ensure, error};
use pagefork_volume::Template;
use tokio::{io::AsyncReadExt, sync::Mutex, task, time};

use crate::Installation;

const INITDB_TIMEOUT: Duration = Duration::from_secs(600);
/// The last line of `assets/initialize.sh`.
const SUCCESS_MARKER: &str = "initdb succeeded";

/// By major version. Each takes about 10 MB.
#[derive(Default)]
pub struct Templates(Mutex<BTreeMap<u8, Arc<Template>>>);

impl Templates {
    pub async fn get_template(
        &self,
        installation: &Installation,
        take_sandbox: impl Future<Output = Result<Sandbox>>,
    ) -> Result<Arc<Template>> {
        let (mut templates, major_version) = (self.0.lock().await, installation.major_version);
        if let Some(template) = templates.get(&major_version) {
            return Ok(template.clone());
        }
        let template = Box::pin(create_template(installation, take_sandbox.await?)).await?;
        Ok(templates.entry(major_version).or_insert(template.into()).clone())
    }
}

async fn create_template(installation: &Installation, mut sandbox: Sandbox) -> Result<Template> {
    let program = Program {
        command: vec!["/bin/sh".into(), format!("{FILES_DIRECTORY}/initialize.sh").into()],
        environment: installation.create_environment(),
        nice_increment: 0,
    };
    let (temporary_directory, mut output) = (sandbox.take_temporary_directory(), Vec::new());
    let run =
        async { sandbox.start_program(&program, None, None).await?.read_to_end(&mut output).await };
    let result = time::timeout(INITDB_TIMEOUT, run).await;
    sandbox.destroy().await;
    result.map_err(|_| error!(Unavailable, "initdb did not exit within {INITDB_TIMEOUT:?}"))??;
    let output = String::from_utf8_lossy(output.trim_ascii_end());
    ensure!(
        output.ends_with(SUCCESS_MARKER),
        Unavailable,
        "initdb of major_version={} fails on this query node:\n{output}",
        installation.major_version
    );
    let read_template = move || {
        let path = format!("/proc/self/fd/{}/data", temporary_directory.as_raw_fd());
        Template::read_directory(path.as_ref())
    };
    task::spawn_blocking(read_template).await.map_err(std::io::Error::from)?
}
