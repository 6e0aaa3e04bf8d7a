//! Runs `initdb` on a temporary directory, so that a broken installation fails before a tenant is created.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use pagefork_sandbox::{Program, Sandbox};
use pagefork_types::{Result, ensure, error};
use tokio::{io::AsyncReadExt, sync::Mutex, time};

use crate::Installation;

const INITDB_TIMEOUT: Duration = Duration::from_secs(600);
const SUCCESS_MARKER: &str = "initdb succeeded";

/// The major versions that have passed since the node started.
#[derive(Default)]
pub struct InitdbCheck(Mutex<BTreeSet<u8>>);

impl InitdbCheck {
    pub async fn check_installation(
        &self,
        installation: &Installation,
        take_sandbox: impl Future<Output = Result<Sandbox>>,
    ) -> Result<()> {
        let (mut passed_versions, major_version) =
            (self.0.lock().await, installation.major_version);
        if passed_versions.contains(&major_version) {
            return Ok(());
        }
        let script = format!(
            "initdb --pgdata /tmp/data --auth reject --encoding UTF8 --locale C.UTF-8 --wal-segsize 1 \
             --no-sync >/dev/null && echo {SUCCESS_MARKER} >&2"
        );
        let program = Program {
            // It runs no tenant's code, and uses no volume.
            volume_name: PathBuf::new(),
            command: vec!["/bin/sh".into(), "-c".into(), script.into()],
            environment: installation.create_environment(),
            nice_increment: 0,
        };
        let (mut sandbox, mut output) = (take_sandbox.await?, Vec::new());
        let run =
            async { sandbox.start_program(&program, None).await?.read_to_end(&mut output).await };
        let result = time::timeout(INITDB_TIMEOUT, run).await;
        sandbox.destroy().await;
        result
            .map_err(|_| error!(Unavailable, "initdb did not exit within {INITDB_TIMEOUT:?}"))??;
        let output = String::from_utf8_lossy(output.trim_ascii_end());
        ensure!(
            output.ends_with(SUCCESS_MARKER),
            Unavailable,
            "initdb of major_version={major_version} fails on this query node:\n{output}"
        );
        passed_versions.insert(major_version);
        Ok(())
    }
}
