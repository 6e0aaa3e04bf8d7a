//! The operator's allowlist of extensions. A sandbox sees their control files with `trusted = true`,
//! so PostgreSQL itself installs them for a tenant. `hooks/extensions.rs` of the server's library
//! guards their scripts. See journal/decisions/postgres-extensions.md.

use std::{ffi::OsString, fs, path::PathBuf};

use crate::Installation;

/// The server's library enables tracking in a database that has the extension. A utility statement
/// can contain a password, and a saved file would show a fork the statements of its parent.
const STATEMENT_STATISTICS_ARGUMENTS: [&str; 5] = [
    "--compute_query_id=off",
    "--pg_stat_statements.track=none",
    "--pg_stat_statements.track_utility=off",
    "--pg_stat_statements.save=off",
    "--pg_stat_statements.max=1000",
];
/// The contrib extensions that open no file or connection and return no raw page, pgvector and PostGIS.
pub const DEFAULT_EXTENSIONS: &str = "address_standardizer,address_standardizer_data_us,autoinc,\
    bloom,dict_xsyn,earthdistance,insert_username,intagg,moddatetime,pg_buffercache,pg_freespacemap,\
    pg_prewarm,pg_stat_statements,pg_visibility,pgrowlocks,pgstattuple,postgis,postgis_raster,\
    postgis_sfcgal,sslinfo,vector";
/// The last value of a parameter wins.
const TRUSTED_SUFFIX: &str = "\ntrusted = true\n";

pub fn parse_extension_name(text: &str) -> Result<String, &'static str> {
    let is_valid = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte));
    is_valid.then(|| text.to_owned()).ok_or("expected the names of extensions, separated by commas")
}

/// Returns the installed control files of `names`, each with the text to append.
pub fn list_control_file_suffixes(
    installations: &[Installation],
    names: &[&str],
) -> Vec<(PathBuf, String)> {
    let paths = installations.iter().flat_map(|installation| {
        names
            .iter()
            .map(|name| installation.share_directory.join(format!("extension/{name}.control")))
    });
    paths.flat_map(fs::canonicalize).map(|path| (path, TRUSTED_SUFFIX.into())).collect()
}

/// Extends the server's `command` to preload `pg_stat_statements`.
pub fn add_preloaded_extensions(
    mut command: Vec<OsString>,
    installation: &Installation,
    names: &[&str],
) -> Vec<OsString> {
    if installation.module_directory.join("pg_stat_statements.so").exists()
        && names.contains(&"pg_stat_statements")
    {
        let is_library_list =
            |it: &&mut OsString| it.as_encoded_bytes().starts_with(b"--shared_preload_libraries=");
        command
            .iter_mut()
            .find(is_library_list)
            .expect("the server preloads a library")
            .push(",pg_stat_statements");
        command.extend(STATEMENT_STATISTICS_ARGUMENTS.map(OsString::from));
    }
    command
}
