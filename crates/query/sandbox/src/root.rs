//! The file view of a sandbox: read-only libraries, a private `/tmp`, and the doorbells. `/data` is empty and
//! read-only, because the server's library sends each operation on it to the node.

use std::{
    ffi::CString,
    fs::{self, File},
    io::{self, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{OpenOptionsExt, symlink},
    },
    path::Path,
};

use anyhow::{Context, Result};
use pagefork_instance_memory::{DOORBELL_DIRECTORY, RELCACHE_DIRECTORY};
use rustix::{
    fs::Mode,
    mount::{self, MountFlags, MountPropagationFlags, UnmountFlags},
    process,
};

use crate::{channel::SpawnerConfig, huge_executable::align_segments};

pub const DATA_DIRECTORY: &str = "/data";
pub const FILES_DIRECTORY: &str = "/pagefork";
const TMPFS_FLAGS: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);

/// Builds the root that every sandbox inherits, and detaches the host's. Requires a mount namespace
/// of its own.
pub fn enter_root(config: &SpawnerConfig, files: &[(String, Vec<u8>)]) -> Result<()> {
    mount::mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
        .context("cannot make the mounts private")?;
    mount_tmpfs(&config.root_directory, "mode=755")?;
    // A kernel without huge pages refuses the option.
    let _ = mount::mount_remount(&config.root_directory, TMPFS_FLAGS, c"huge=within_size");
    process::chdir(&config.root_directory)?;
    process::umask(Mode::from_raw_mode(0o022));
    for directory in [DATA_DIRECTORY, FILES_DIRECTORY, "/dev", "/etc", "/tmp"] {
        fs::create_dir(strip_root(directory.as_ref()))?;
    }
    symlink("/tmp", "dev/shm")?;
    // The time zone database links to it, and `pg_timezone_names` fails on a dangling link.
    symlink("/usr/share/zoneinfo/UTC", "etc/localtime")?;
    symlink("/tmp/passwd", "etc/passwd")?;
    for (name, content) in files {
        fs::write(strip_root(FILES_DIRECTORY.as_ref()).join(name), content)?;
    }
    for path in config.read_only_paths.iter().filter(|path| path.exists()) {
        bind_read_only(path).with_context(|| format!("cannot mount {}", path.display()))?;
    }
    for (path, suffix) in config.file_suffixes.iter().filter(|(path, _)| strip_root(path).exists())
    {
        mount_changed_copy(path, |content| content.extend(suffix.bytes()))?;
    }
    for path in config.frequent_executables.iter().filter(|path| strip_root(path).exists()) {
        mount_changed_copy(path, |content| _ = align_segments(content))?;
    }
    for (source, target) in [
        (&config.doorbell_directory, DOORBELL_DIRECTORY),
        (&config.relcache_directory, RELCACHE_DIRECTORY),
    ] {
        let target = strip_root(target.as_ref());
        fs::create_dir(target)?;
        mount::mount_bind(source, target)
            .with_context(|| format!("cannot mount {}", source.display()))?;
        // A sandbox of an unprivileged node owns their files, and could otherwise change them or their modes.
        set_read_only(target, 0)?;
    }
    process::pivot_root(".", ".").context("cannot change the root directory")?;
    mount::unmount(".", UnmountFlags::DETACH)?;
    process::chdir("/")?;
    Ok(set_read_only("/".as_ref(), 0)?)
}

/// Mounts one sandbox's `/tmp`, with the user entry that `initdb` looks up.
pub fn mount_temporary_directory(user_id: u32, size_bytes: u64) -> Result<()> {
    mount_tmpfs("/tmp".as_ref(), &format!("size={size_bytes}"))?;
    Ok(fs::write("/tmp/passwd", format!("postgres:x:{user_id}:{user_id}::/tmp:/bin/false\n"))?)
}

/// Gives a zygote a writable data directory, which it removes before its first clone.
pub fn mount_placeholder_volume() -> Result<()> {
    mount_tmpfs(DATA_DIRECTORY.as_ref(), "mode=700")
}

fn strip_root(path: &Path) -> &Path {
    path.strip_prefix("/").unwrap_or(path)
}

fn mount_tmpfs(directory: &Path, options: &str) -> Result<()> {
    mount::mount("tmpfs", directory, "tmpfs", TMPFS_FLAGS, CString::new(options)?.as_c_str())
        .with_context(|| format!("cannot mount a tmpfs on {}", directory.display()))
}

/// Mounts the host's `path` below the working directory, unless an earlier mount contains it.
fn bind_read_only(path: &Path) -> io::Result<()> {
    let target = strip_root(path);
    if target.exists() {
        return Ok(());
    }
    if path.is_dir() {
        fs::create_dir_all(target)?;
    } else {
        fs::create_dir_all(target.parent().unwrap_or(target))?;
        File::create(target)?;
    }
    mount::mount_bind_recursive(path, target)?;
    set_read_only(target, libc::AT_RECURSIVE)
}

/// Covers the sandboxes' view of the host's `path` with a copy.
fn mount_changed_copy(path: &Path, change_content: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
    let mount_copy = || {
        let mut content = fs::read(path)?;
        change_content(&mut content);
        let copy_path = strip_root(FILES_DIRECTORY.as_ref()).join(strip_root(path));
        fs::create_dir_all(copy_path.parent().unwrap_or(&copy_path))?;
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o755).open(&copy_path)?;
        // Only the part within its size gets huge pages.
        file.set_len(content.len() as u64)?;
        file.write_all(&content)?;
        mount::mount_bind(&copy_path, strip_root(path))?;
        set_read_only(strip_root(path), 0)
    };
    mount_copy().with_context(|| format!("cannot replace {}", path.display()))
}

/// Unlike a remount, this keeps the flags that a user namespace is not permitted to clear.
fn set_read_only(path: &Path, flags: libc::c_int) -> io::Result<()> {
    let path = CString::new(path.as_os_str().as_bytes())?;
    let attributes = libc::mount_attr {
        attr_set: libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NOSUID,
        attr_clr: 0,
        propagation: 0,
        userns_fd: 0,
    };
    let size_bytes = size_of_val(&attributes);
    // SAFETY: `path` is terminated, and `attributes` is valid for `size_bytes`.
    let result = unsafe {
        let (path, attributes) = (path.as_ptr(), &raw const attributes);
        libc::syscall(libc::SYS_mount_setattr, libc::AT_FDCWD, path, flags, attributes, size_bytes)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
