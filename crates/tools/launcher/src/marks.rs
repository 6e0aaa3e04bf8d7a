//! The directories in `/dev/shm` that hold the high-water marks of log nodes and controllers.
//!
//! Invariants:
//! - A directory's name is derived from the join secret and the boot ID. Another user therefore learns
//!   it only once the directory exists, and the sticky bit of `/dev/shm` then protects it.
//! - Only the marks of a cluster whose data is being discarded are removed.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use pagefork_platform::{FileSystem, OsFileSystem};
use pagefork_rpc::JoinSecret;
use tempfile::TempDir;

use crate::{Credentials, files::read_text_file, read_join_secret};

const TMPFS_DIRECTORY: &str = "/dev/shm";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

fn derive_name(join_secret: &JoinSecret, purpose: &str) -> String {
    hex::encode(&join_secret.derive_key(purpose)[..10])
}

fn get_cluster_prefix(join_secret: &JoinSecret) -> String {
    format!("pagefork-{}-", derive_name(join_secret, "mark directory prefix"))
}

fn get_mark_directory(join_secret: &JoinSecret, address: &str, boot_id: &str) -> PathBuf {
    let suffix = derive_name(join_secret, &format!("mark directory {} {address}", boot_id.trim()));
    Path::new(TMPFS_DIRECTORY).join(get_cluster_prefix(join_secret) + &suffix)
}

/// Returns the private mark directory of the node at `address`, after creating it if it is missing.
pub fn create_mark_directory(join_secret: &JoinSecret, address: &str) -> Result<PathBuf> {
    let path = get_mark_directory(join_secret, address, &read_text_file(Path::new(BOOT_ID_PATH))?);
    OsFileSystem.create_directory(&path)?;
    let (metadata, user_id) = (fs::symlink_metadata(&path)?, rustix::process::geteuid().as_raw());
    ensure!(
        metadata.is_dir() && metadata.uid() == user_id && metadata.mode() & 0o022 == 0,
        "{} must be a directory that only uid={user_id} can write; change its owner and mode, or \
         remove it",
        path.display()
    );
    Ok(path)
}

/// Returns the mark directories of the cluster's nodes on this machine.
pub fn list_mark_directories(join_secret: &JoinSecret) -> Result<Vec<PathBuf>> {
    let (directory, prefix) = (Path::new(TMPFS_DIRECTORY), get_cluster_prefix(join_secret));
    let names = OsFileSystem.list_directory(directory)?.into_iter();
    Ok(names.filter(|name| name.starts_with(&prefix)).map(|name| directory.join(name)).collect())
}

/// The temporary directory that holds a cluster's `join-secret`. Dropping it also removes the
/// cluster's marks, so the nodes must have stopped by then.
pub struct ClusterDirectory(pub TempDir);

impl ClusterDirectory {
    pub fn create_temporary() -> Result<Self> {
        Ok(Self(tempfile::tempdir()?))
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for ClusterDirectory {
    fn drop(&mut self) {
        let join_secret = read_join_secret(&Credentials::get_join_secret_path(self.get_path()));
        // Without a secret, no node has started.
        for path in join_secret.and_then(|secret| list_mark_directories(&secret)).iter().flatten() {
            let _ = fs::remove_dir_all(path);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    const ADDRESS: &str = "node:1";

    fn create_cluster() -> (ClusterDirectory, JoinSecret) {
        let directory = ClusterDirectory::create_temporary().unwrap();
        let credentials = Credentials::open_or_create(directory.get_path()).unwrap();
        (directory, credentials.join_secret)
    }

    #[test]
    fn ignore_the_names_of_earlier_boots_and_other_nodes() {
        let (_directory, secret) = create_cluster();
        let earlier_path = get_mark_directory(&secret, ADDRESS, "earlier boot");
        fs::create_dir(&earlier_path).unwrap();
        fs::set_permissions(&earlier_path, fs::Permissions::from_mode(0o777)).unwrap();

        let path = create_mark_directory(&secret, ADDRESS).unwrap();
        assert_ne!(path, earlier_path);
        assert_ne!(path, create_mark_directory(&secret, "node:2").unwrap());
        assert_eq!(path, create_mark_directory(&secret, ADDRESS).unwrap());
        assert_eq!(fs::metadata(&path).unwrap().mode() & 0o777, 0o700);
    }

    #[test]
    fn refuse_a_shared_directory_and_a_symbolic_link() {
        let (directory, secret) = create_cluster();
        let path = create_mark_directory(&secret, ADDRESS).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(create_mark_directory(&secret, ADDRESS).is_err());
        fs::remove_dir(&path).unwrap();
        symlink(directory.get_path(), &path).unwrap();
        assert!(create_mark_directory(&secret, ADDRESS).is_err());
    }

    #[test]
    fn remove_only_the_marks_of_the_dropped_cluster() {
        let ((directory, secret), (_other_directory, other_secret)) =
            (create_cluster(), create_cluster());
        let paths = [secret, other_secret].map(|secret| create_mark_directory(&secret, ADDRESS));
        drop(directory);
        assert_eq!(paths.map(|path| path.unwrap().exists()), [false, true]);
    }
}
