//! The PostgreSQL installations on this machine, and how a sandbox runs one.

use std::{
    env,
    ffi::OsString,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::Command,
};

use pagefork_sandbox::{DATA_DIRECTORY, FILES_DIRECTORY};
use pagefork_types::{Result, ensure, error};

/// The major version, name and content of each build of `pagefork-postgres-library`, by ascending version.
const LIBRARIES: &[(u8, &str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/libraries.rs"));
const TEXT_FILES: [(&str, &str); 5] = [
    ("postgresql.conf", include_str!("../assets/postgresql.conf")),
    ("pg_hba.conf", include_str!("../assets/pg_hba.conf")),
    ("initialize.sh", include_str!("../assets/initialize.sh")),
    ("create_roles.sql", include_str!("../assets/create_roles.sql")),
    ("prepare_database.sql", include_str!("../assets/prepare_database.sql")),
];
/// Every fork is a recovery. Earlier minor releases can fail to replay two truncations of a table, and those
/// before 15.11 create WAL segments with hard links, which the page file system lacks.
const MIN_VERSIONS: [(u8, u32); 4] = [(15, 16), (16, 12), (17, 8), (18, 2)];
/// The settings of `postgresql.conf` that a server accepts only with certain build options.
const BUILD_DEPENDENT_SETTINGS: [&str; 2] =
    ["--wal_compression=lz4", "--recovery_init_sync_method=syncfs"];
/// Debian's packages, PGDG's RPMs, then other builds. `PATH` is searched last.
const SEARCH_PATTERNS: [&str; 3] =
    ["/usr/lib/postgresql/*/bin", "/usr/pgsql-*/bin", "/opt/postgresql-*/bin"];
/// What PostgreSQL needs besides its own files. `initdb` runs the shell.
const SYSTEM_PATHS: [&str; 13] = [
    "/lib",
    "/lib64",
    "/usr/lib",
    "/usr/lib64",
    "/usr/share/zoneinfo",
    // The coordinate systems of PostGIS.
    "/usr/share/proj",
    "/usr/share/gdal",
    // Debian links control files and libraries through it.
    "/etc/alternatives",
    "/etc/ld.so.cache",
    "/bin/sh",
    "/dev/null",
    "/dev/urandom",
    "/dev/zero",
];

/// The change times of files that an upgrade of the server or of its libraries replaces.
pub type FileVersions = [Option<(i64, i64)>; 3];

#[derive(Clone, Debug)]
pub struct Installation {
    pub major_version: u8,
    /// 0 for a prerelease.
    minor_version: u32,
    /// Contains `postgres`, and client programs such as `psql` and `pg_dump`.
    pub bin_directory: PathBuf,
    library_directory: PathBuf,
    pub(crate) module_directory: PathBuf,
    pub(crate) share_directory: PathBuf,
}

/// Returns the supported servers in `bin_directories`, or if that is empty in the usual locations:
/// one for each major version, the default first. Runs `pg_config`, and so blocks.
pub fn find_installations(bin_directories: &[PathBuf]) -> Result<Vec<Installation>> {
    let mut candidates = bin_directories.to_vec();
    if candidates.is_empty() {
        for pattern in SEARCH_PATTERNS {
            let paths = Vec::from_iter(glob::glob(pattern).into_iter().flatten().flatten());
            candidates.extend(paths.into_iter().rev());
        }
        candidates.extend(env::split_paths(&env::var_os("PATH").unwrap_or_default()));
    }
    let mut installations: Vec<Installation> = Vec::new();
    for installation in candidates.iter().filter_map(|path| Installation::read(path)) {
        match installations.iter_mut().find(|it| it.major_version == installation.major_version) {
            Some(other) if other.check_minor_version().is_err() => *other = installation,
            Some(_) => {}
            None => installations.push(installation),
        }
    }
    ensure!(
        !installations.is_empty(),
        Unavailable,
        "no PostgreSQL server of version {} to {} with its pg_config is in {}; install one, as with \
         `apt install postgresql`, or pass its bin directory in --postgres-bin-dir",
        LIBRARIES[0].0,
        LIBRARIES[LIBRARIES.len() - 1].0,
        match bin_directories {
            [] => format!("{} or on PATH", SEARCH_PATTERNS.join(", ")),
            _ => format!("{bin_directories:?}"),
        }
    );
    Ok(installations)
}

/// `None` selects the default.
pub fn select_installation(
    installations: &[Installation],
    major_version: Option<u8>,
) -> Result<&Installation> {
    let is_selected = |it: &&Installation| major_version.is_none_or(|v| v == it.major_version);
    installations.iter().find(is_selected).ok_or_else(|| {
        let versions = Vec::from_iter(installations.iter().map(|it| it.major_version));
        error!(
            InvalidArgument,
            "postgres_version={} is not installed on this query node, which has {versions:?}; \
             install it and restart the node",
            major_version.unwrap_or_default()
        )
    })
}

/// Returns the host's paths that a sandbox sees.
pub fn list_sandbox_paths(installations: &[Installation]) -> Vec<PathBuf> {
    let paths = installations.iter().flat_map(|it| {
        [&it.library_directory, &it.module_directory, &it.bin_directory, &it.share_directory]
    });
    let mut paths = Vec::from_iter(SYSTEM_PATHS.iter().map(PathBuf::from).chain(paths.cloned()));
    for Installation { share_directory, module_directory, .. } in installations {
        let directories = ["", "extension", "tsearch_data"].map(|name| share_directory.join(name));
        for directory in directories.iter().chain([module_directory]) {
            add_link_targets(directory, &mut paths);
        }
    }
    paths
}

/// Adds the targets of those symbolic links in `directory` that lead to a file outside `paths`.
fn add_link_targets(directory: &Path, paths: &mut Vec<PathBuf>) {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    for target in entries.flat_map(|entry| entry.path().read_link()).map(|it| directory.join(it)) {
        let is_outside = |file: PathBuf| !paths.iter().any(|path| file.starts_with(path));
        if target.is_file() && target.canonicalize().is_ok_and(is_outside) {
            paths.push(target);
        }
    }
}

/// Returns the names and contents of the files in [`FILES_DIRECTORY`].
pub fn list_sandbox_files() -> Vec<(String, Vec<u8>)> {
    let libraries = LIBRARIES.iter().map(|&(_, name, bytes)| (name.into(), bytes.to_vec()));
    libraries.chain(TEXT_FILES.map(|(name, text)| (name.into(), text.into()))).collect()
}

/// Parses the output of `pg_config --version`, such as `PostgreSQL 15.20 (Debian)` or `PostgreSQL 18beta1`.
fn parse_version(text: &str) -> Option<(u8, u32)> {
    let is_suffix = |it: char| !it.is_ascii_digit() && it != '.';
    let mut numbers = text.strip_prefix("PostgreSQL ")?.split(is_suffix).next()?.split('.');
    Some((numbers.next()?.parse().ok()?, numbers.next().unwrap_or("0").parse().ok()?))
}

impl Installation {
    fn read(directory: &Path) -> Option<Self> {
        let output = Command::new(directory.join("pg_config"))
            .args(["--version", "--bindir", "--libdir", "--pkglibdir", "--sharedir"])
            .output();
        let text = String::from_utf8(output.ok()?.stdout).ok()?;
        let [version, bin, library, module, share] =
            Vec::from_iter(text.lines()).try_into().ok()?;
        let (major_version, minor_version) = parse_version(version)?;
        let is_supported = LIBRARIES.iter().any(|(version, ..)| *version == major_version);
        (is_supported && Path::new(bin).join("postgres").is_file()).then(|| Self {
            major_version,
            minor_version,
            bin_directory: bin.into(),
            library_directory: library.into(),
            module_directory: module.into(),
            share_directory: share.into(),
        })
    }

    fn check_minor_version(&self) -> Result<()> {
        let Self { major_version, minor_version, bin_directory, .. } = self;
        for (_, min_version) in MIN_VERSIONS.iter().filter(|it| it.0 == *major_version) {
            ensure!(
                minor_version >= min_version,
                InvalidArgument,
                "PostgreSQL {major_version}.{minor_version} in {} cannot recover every branch; upgrade it to \
                 {major_version}.{min_version} or later, and restart the query node",
                bin_directory.display()
            );
        }
        Ok(())
    }

    /// Fails if the server cannot run an instance. Runs `postgres`, and so blocks.
    pub(crate) fn check_server(&self) -> Result<()> {
        self.check_minor_version()?;
        let problem = "cannot run a branch; install a build with LZ4 and syncfs";
        self.check_settings(&BUILD_DEPENDENT_SETTINGS, problem)
    }

    /// Fails with `problem` unless the server accepts `settings`. Runs `postgres`, and so blocks.
    pub(crate) fn check_settings(&self, settings: &[&str], problem: &str) -> Result<()> {
        // With `-C` first, the server only validates its settings, and may run as root.
        let output = Command::new(self.bin_directory.join("postgres"))
            .args(["-C", "wal_compression", "-D", "/", "--config_file=/dev/null"])
            .args(settings)
            .output()?;
        ensure!(
            output.status.success(),
            InvalidArgument,
            "PostgreSQL {}.{} in {} {problem}, and restart the query node: {}",
            self.major_version,
            self.minor_version,
            self.bin_directory.display(),
            String::from_utf8_lossy(output.stderr.trim_ascii_end())
        );
        Ok(())
    }

    /// Returns the command that runs the server in a sandbox.
    pub(crate) fn create_command(&self, shared_buffer_bytes: u64) -> Vec<OsString> {
        let major_version = self.major_version;
        let mut command = vec![self.bin_directory.join("postgres").into()];
        let settings = [
            format!("--config_file={FILES_DIRECTORY}/postgresql.conf"),
            format!("--data_directory={DATA_DIRECTORY}"),
            format!("--shared_preload_libraries={}", self.format_library_path()),
            format!("--shared_buffers={}kB", shared_buffer_bytes / 1024),
        ];
        command.extend(settings.map(OsString::from));
        if major_version >= 16 {
            // A session cannot log in as a role that it created, so it must be able to `SET ROLE`.
            command.push("--createrole_self_grant=set,inherit".into());
        }
        if major_version >= 18 {
            // Saves three worker processes. The page file system reads ahead by itself.
            command.push("--io_method=sync".into());
            // That method has one read in progress, and each start initializes the handles of all processes.
            command.push("--io_max_concurrency=2".into());
        }
        command
    }

    fn format_library_path(&self) -> String {
        format!("{FILES_DIRECTORY}/pagefork_{}.so", self.major_version)
    }

    /// A package manager renames each new file into its directory, and then rewrites the loader's cache.
    pub(crate) fn read_file_versions(&self) -> FileVersions {
        let server_path = self.bin_directory.join("postgres");
        [&server_path, &self.library_directory, Path::new("/etc/ld.so.cache")]
            .map(|path| path.metadata().ok().map(|it| (it.ctime(), it.ctime_nsec())))
    }

    pub(crate) fn create_zygote_environment(&self) -> Vec<(String, OsString)> {
        let mut environment = self.create_server_environment();
        environment.push(("PAGEFORK_ZYGOTE".into(), "1".into()));
        // Each process of each clone would otherwise resolve the same symbols again.
        environment.push(("LD_BIND_NOW".into(), "1".into()));
        environment
    }

    pub(crate) fn create_server_environment(&self) -> Vec<(String, OsString)> {
        let mut environment = self.create_environment();
        environment.push(("LD_PRELOAD".into(), self.format_library_path().into()));
        environment
    }

    pub(crate) fn create_environment(&self) -> Vec<(String, OsString)> {
        let mut environment = vec![
            ("PATH".into(), self.bin_directory.clone().into()),
            // The sandbox has no /proc, without which the loader cannot expand $ORIGIN.
            ("LD_LIBRARY_PATH".into(), self.library_directory.clone().into()),
            ("TZ".into(), "UTC".into()),
        ];
        if self.major_version >= 18 {
            // The page store has its own checksums, and PostgreSQL's would WAL-log hint bits.
            environment.push(("INITDB_OPTION".into(), "--no-data-checksums".into()));
        }
        environment
    }
}
