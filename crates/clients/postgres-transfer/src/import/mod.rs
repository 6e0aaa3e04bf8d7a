//! `pagefork import` into a branch of a PostgreSQL tenant, from any of `pg_dump`'s formats.
//!
//! `pg_restore` converts an archive to a script, and this module runs the script. Unlike `psql`, it
//! executes no shell command that a script contains.
//!
//! Invariants:
//! - The import is one transaction, which commits only if the whole dump has been read.
//! - The dump's locale and settings apply before its first statement.
//! - The import's own queries resolve functions, operators and types only in `pg_catalog`, because a
//!   less privileged role may own others on the search path.

mod archive_definition;
mod cluster_roles;
mod connection;
mod grantor;
mod roles;
mod schema_import;
mod script;
mod script_database;
mod source;
mod target_database;
mod transaction;

use std::{collections::BTreeMap, path::Path, pin::pin, process::Stdio};

use anyhow::{Context, Result, ensure};
use clap::Args;
use pagefork_sdk::ApiClient;
use pagefork_sqlite_transfer::{SignalListener, run_until_signal};
use tokio::{fs::File, io};
use tokio_postgres::Client;

use self::{
    archive_definition::StoredSetting,
    script::{apply_stored_settings, run_adapted_script},
    source::{Archive, DumpSource},
    target_database::TargetDatabase,
};
pub use self::{
    connection::ImportConnection,
    schema_import::{check_schema, import_schema},
    script::{DUMP_HEADER, DUMP_TRAILER, run_script},
    target_database::has_objects,
    transaction::ImportTransaction,
};
use crate::{
    export::{create_tool_command, select_database},
    properties::{parse_session_statements, read_archive_properties},
    session::convert_error,
};

const SKIP_SETTING_MESSAGE: &str = "--skip-setting applies only to an archive of pg_dump";

#[derive(Args, Default, PartialEq)]
pub struct PostgresImportOptions {
    /// PostgreSQL: the existing database to import into [default: postgres].
    #[arg(long, value_name = "NAME", conflicts_with = "directory")]
    pub(crate) database: Option<String>,
    /// PostgreSQL: do not apply the dump's locale and encoding. Text can then sort differently.
    /// Required for a plain script of pg_dump, which has no locale.
    #[arg(long, conflicts_with = "directory")]
    skip_locale: bool,
    /// PostgreSQL: do not apply this database setting of an archive of pg_dump. Can be repeated.
    #[arg(long = "skip-setting", value_name = "NAME", conflicts_with = "directory")]
    skipped_settings: Vec<String>,
    /// PostgreSQL: accept generated columns and xml values that differ from those of the export.
    /// With --from, do not compare the tables.
    #[arg(long, conflicts_with = "directory")]
    pub(crate) skip_row_check: bool,
    /// By name. `pg_dump` names no version, so any other extension gets its default one.
    #[arg(skip)]
    extension_versions: BTreeMap<String, String>,
}

impl PostgresImportOptions {
    pub(crate) fn with_database(name: &str, skip_row_check: bool) -> Self {
        Self { database: Some(name.into()), skip_row_check, ..Self::default() }
    }

    pub(crate) fn with_extension_versions(extension_versions: BTreeMap<String, String>) -> Self {
        Self { extension_versions, ..Self::default() }
    }
}

/// `path` is `None` for standard input. Returns a position that contains the import.
pub async fn import_dump(
    api_client: &ApiClient,
    branch_url: &str,
    path: Option<&Path>,
    options: &PostgresImportOptions,
) -> Result<u64> {
    let import = async |connection: &ImportConnection,
                        source,
                        target: &TargetDatabase<'_>,
                        signals: &mut SignalListener| {
        let mut transaction =
            signals.run_until_signal(ImportTransaction::begin(connection)).await?;
        transaction.extension_versions = options.extension_versions.clone();
        transaction.skips_row_check = options.skip_row_check;
        signals.run_until_signal(load_dump(&mut transaction, source, target, options)).await?;
        let lsn = transaction.commit().await?;
        if let Err(error) = signals.run_until_signal(analyze_tables(&connection.client)).await {
            eprintln!("warning: the import was committed, but ANALYZE failed: {error:#}");
        }
        Ok(lsn)
    };
    run_with_dump_locale(api_client, branch_url, path, options, import).await
}

/// Gives the target the locale of the dump at `path`, and restores the former one if `import` fails.
async fn run_with_dump_locale<T>(
    api_client: &ApiClient,
    branch_url: &str,
    path: Option<&Path>,
    options: &PostgresImportOptions,
    import: impl AsyncFnOnce(
        &ImportConnection,
        DumpSource,
        &TargetDatabase<'_>,
        &mut SignalListener,
    ) -> Result<T>,
) -> Result<T> {
    let url = &select_database(branch_url, options.database.as_deref());
    let mut signals = SignalListener::new()?;
    let source = signals.run_until_signal(DumpSource::open_path(path)).await?;
    let target = signals.run_until_signal(TargetDatabase::read_state(api_client, url)).await?;
    let has_new_locale = apply_locale(&source, &target, options).await?;
    let mut backend_id = None;
    let import = async {
        let connection =
            signals.run_until_signal(ImportConnection::connect(api_client, url)).await?;
        if has_new_locale {
            backend_id = Some(signals.run_until_signal(connection.read_backend_id()).await?);
        }
        import(&connection, source, &target, &mut signals).await
    };
    let result = import.await;
    if result.is_err()
        && has_new_locale
        && let Err(error) = run_until_second_signal(target.restore_locale(backend_id)).await
    {
        eprintln!("warning: database {:?} keeps the dump's locale: {error:#}", target.name);
    }
    result
}

/// Returns each error that [`import_dump`] would get, except those of rows. It changes the branch, which
/// must be a temporary fork.
pub async fn check_dump(
    api_client: &ApiClient,
    branch_url: &str,
    path: Option<&Path>,
    options: &PostgresImportOptions,
) -> Result<Vec<String>> {
    let url = &select_database(branch_url, options.database.as_deref());
    // The check reads the dump twice.
    let copy = tempfile::NamedTempFile::new()?;
    let path = match path {
        Some(path) if path.is_file() || path.is_dir() => path,
        _ => {
            let mut output = File::from_std(copy.reopen()?);
            match path {
                Some(path) => io::copy(&mut File::open(path).await?, &mut output).await?,
                None => io::copy(&mut io::stdin(), &mut output).await?,
            };
            copy.path()
        }
    };
    check_source(api_client, url, options, async || DumpSource::open_path(Some(path)).await).await
}

async fn check_source(
    api_client: &ApiClient,
    url: &str,
    options: &PostgresImportOptions,
    open_source: impl AsyncFn() -> Result<DumpSource>,
) -> Result<Vec<String>> {
    let source = open_source().await?;
    let target = TargetDatabase::read_state(api_client, url).await?;
    let locale_error = apply_locale(&source, &target, options).await.err();
    let run_pass = async |source, obstacles| {
        let connection = ImportConnection::connect(api_client, url).await?;
        let mut transaction = ImportTransaction::begin(&connection).await?;
        (transaction.skips_rows, transaction.obstacles) = (true, obstacles);
        let last_error = load_dump(&mut transaction, source, &target, options).await.err();
        let obstacles = transaction.obstacles.into_iter().flatten();
        anyhow::Ok(Vec::from_iter(obstacles.chain(last_error.map(|error| format!("{error:#}")))))
    };
    // The first pass is one uncommitted transaction, so it fails exactly where the import would.
    let mut obstacles = run_pass(source, None).await?;
    if !obstacles.is_empty() {
        let all_obstacles = run_pass(open_source().await?, Some(Vec::new())).await?;
        obstacles.retain(|first| !all_obstacles.iter().any(|it| first.ends_with(it)));
        obstacles.extend(all_obstacles);
    }
    Ok(locale_error.map(|error| format!("{error:#}")).into_iter().chain(obstacles).collect())
}

/// Returns whether it has replaced the database.
async fn apply_locale(
    source: &DumpSource,
    target: &TargetDatabase<'_>,
    options: &PostgresImportOptions,
) -> Result<bool> {
    ensure!(
        options.skip_locale || !source.is_dump_without_locale(),
        "a plain script of pg_dump has neither the locale nor the settings of its database, so text could \
         sort differently in database {:?} with {}\nhint: run pg_dump with --format=custom or --create, \
         or pass --skip-locale to accept the target's",
        target.name,
        target.locale
    );
    let new_locale = (source.get_locale())
        .filter(|locale| !options.skip_locale && !locale.is_equivalent(&target.locale));
    if let Some(locale) = new_locale {
        run_until_second_signal(target.replace_locale(locale)).await.map_err(|cause| {
            anyhow::anyhow!(
                "the dump's locale is {locale}, and database {:?} cannot change to it from {}: \
                 {cause:#}\nhint: --skip-locale keeps the database's locale, in which text can sort and \
                 compare differently",
                target.name,
                target.locale
            )
        })?;
    }
    Ok(new_locale.is_some())
}

/// Lets `task` finish after one signal, so that it leaves no temporary database.
async fn run_until_second_signal(task: impl Future<Output = Result<()>>) -> Result<()> {
    let mut task = pin!(async { Ok(task.await) });
    match run_until_signal(task.as_mut()).await {
        Ok(result) => result,
        Err(_) => run_until_signal(task).await?,
    }
}

async fn load_dump(
    transaction: &mut ImportTransaction<'_>,
    source: DumpSource,
    target: &TargetDatabase<'_>,
    options: &PostgresImportOptions,
) -> Result<()> {
    match source {
        DumpSource::Script { input, database, .. } => {
            ensure!(options.skipped_settings.is_empty(), SKIP_SETTING_MESSAGE);
            if let Some(database) = database.as_ref().filter(|_| target.has_objects) {
                let error = anyhow::anyhow!(
                    "the script creates database {:?}, and database {:?}, which takes its place, is not empty",
                    database.name,
                    target.name
                );
                transaction.handle_result(Err(error)).await?;
            }
            run_adapted_script(transaction, input, database.map(|it| (it, &*target.name))).await?;
        }
        DumpSource::Archive(archive) => {
            run_archive(transaction, &archive, target, &options.skipped_settings).await?;
        }
    }
    transaction.check_block_end()
}

/// A dump has no planner statistics before version 18.
async fn analyze_tables(client: &Client) -> Result<()> {
    client.batch_execute("ANALYZE").await.map_err(convert_error)
}

async fn run_archive(
    transaction: &mut ImportTransaction<'_>,
    Archive { path, definition, restore_arguments, .. }: &Archive,
    target: &TargetDatabase<'_>,
    skipped_settings: &[String],
) -> Result<()> {
    let properties = read_archive_properties(path)?;
    ensure!(properties.is_empty() || skipped_settings.is_empty(), SKIP_SETTING_MESSAGE);
    // Unlike an export, an archive of pg_dump can hold one table for a database that is in use.
    let may_change_settings = !target.has_objects || !properties.is_empty();
    run_script(transaction, &definition.preamble[..]).await?;
    for setting in &definition.settings {
        let name = setting.get_name();
        if !skipped_settings.iter().any(|skipped_name| skipped_name.eq_ignore_ascii_case(&name)) {
            let result = store_setting(transaction, setting, &target.name, may_change_settings);
            let result = result.await.with_context(|| {
                format!("cannot apply a setting of its database; --skip-setting={name:?} omits it")
            });
            transaction.handle_result(result).await?;
        }
    }
    apply_stored_settings(transaction).await?;
    run_script(transaction, parse_session_statements(&properties)?.as_bytes()).await?;
    for line in properties.split(|&byte| byte == b'\n') {
        transaction.name_resolution.parse_line(line)?;
        transaction.extension_tables.parse_line(line)?;
        transaction.xml_columns.parse_line(line)?;
        transaction.row_hashes.parse_line(line)?;
    }

    let mut command = create_tool_command("pg_restore", None);
    command.args(*restore_arguments).args(["--file=-", "--"]).arg(path).stdout(Stdio::piped());
    let mut child = command.spawn().context("cannot run pg_restore; install postgresql-client")?;
    run_script(transaction, child.stdout.take().expect("it is piped")).await?;
    ensure!(child.wait().await?.success(), "pg_restore cannot read it");
    // An export's own script has the owner and the grants.
    let script = match properties.is_empty() && !target.has_objects {
        true => definition.format_access_statements(&target.name),
        false => properties,
    };
    run_script(transaction, &script[..]).await.context("in the database's settings and grants")
}

async fn store_setting(
    transaction: &mut ImportTransaction<'_>,
    setting: &StoredSetting,
    database_name: &str,
    may_change_value: bool,
) -> Result<()> {
    const HASH_SETTINGS: &str = "SELECT pg_catalog.md5(ARRAY(
        SELECT entry FROM pg_catalog.pg_db_role_setting AS entry ORDER BY setdatabase, setrole
    )::pg_catalog.text)";
    let client = transaction.client;
    let hash_settings = async || -> Result<String> {
        Ok(client.query_typed_one(HASH_SETTINGS, &[]).await.map_err(convert_error)?.try_get(0)?)
    };
    let previous_hash = hash_settings().await?;
    run_script(transaction, &setting.format_statement(database_name)[..]).await?;
    ensure!(
        may_change_value || hash_settings().await? == previous_hash,
        "database {database_name:?} is not empty and has another value; change it with ALTER DATABASE"
    );
    Ok(())
}
