//! Publishes the descriptors of the system catalogs that `initdb` has cached, so that no instance has to rebuild them.
//! `relcache_files.rs` of `pagefork-postgres-runtime` reads the result.

use std::{
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use pagefork_types::{Result, ensure};
use tokio::net::UnixStream;

use crate::{
    server::{Role, SOCKET_NAME},
    wire,
};

/// The suffix of each published file, and the directory of its source. Database 1 is `template1`.
const SOURCES: [(&str, &str); 2] = [("shared", "global"), ("local", "base/1")];

/// Removes the files of an earlier run, which were never synced.
pub fn create_relcache_directory(directory: &Path) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory)?;
    fs::set_permissions(directory, Permissions::from_mode(0o755))
}

/// Logs in to the server of `assets/initialize.sh`, whose `/tmp` is `source`. Before version 18, single-user mode
/// writes no such files.
pub async fn create_relcache_files(source: &Path) -> Result<()> {
    let mut stream = UnixStream::connect(source.join(SOCKET_NAME)).await?;
    let parameters = [("user", Role::Admin.get_name()), ("database", "template1")];
    let parameters = parameters.map(|(name, value)| (name.into(), value.into())).into();
    wire::send_bytes(&mut stream, &wire::encode_startup_packet(&parameters)).await?;
    loop {
        let (message_type, body) = wire::read_message(&mut stream).await?;
        ensure!(
            message_type != wire::ERROR_RESPONSE,
            Unavailable,
            "the server refuses a login after initdb: {}",
            wire::parse_error_message(&body)
        );
        if message_type == wire::READY_FOR_QUERY {
            return Ok(());
        }
    }
}

/// Moves the files out of `source` once the server has stopped. Blocks.
pub fn publish_relcache_files(source: &Path, directory: &Path) -> io::Result<()> {
    let version = fs::read_to_string(source.join("server_version_num"))?;
    for (suffix, parent) in SOURCES {
        let source_path = source.join("data").join(parent).join("pg_internal.init");
        let content = fs::read(&source_path)?;
        fs::remove_file(source_path)?;
        let temporary_path = directory.join("unfinished");
        let write_file = || {
            fs::write(&temporary_path, content)?;
            fs::set_permissions(&temporary_path, Permissions::from_mode(0o444))?;
            fs::rename(&temporary_path, directory.join(format!("{}.{suffix}", version.trim())))
        };
        if let Err(error) = write_file() {
            tracing::warn!(%error, "cannot store a relcache file, so PostgreSQL's first logins are slower");
        }
    }
    Ok(())
}
