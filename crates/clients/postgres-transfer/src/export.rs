//! `pagefork export` of a branch of a PostgreSQL tenant, with `pg_dump`.

use std::{
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, bail, ensure};
use pagefork_postgres::find_installations;
use pagefork_sdk::{ApiClient, encode_path_segment};
use pagefork_sqlite_transfer::write_output_file;
use tokio::{
    fs::File,
    io::{self, AsyncSeekExt, AsyncWrite, AsyncWriteExt, SeekFrom},
    process::Command,
};

use crate::properties::{
    connect_for_catalog_queries, dump_properties, dump_script_header, has_objects, mark_archive,
};

const LIST_OTHER_DATABASES: &str = "SELECT string_agg(quote_ident(datname), ', ' ORDER BY datname)
    FROM pg_catalog.pg_database WHERE datname NOT IN (current_database(), 'postgres', 'template0', 'template1')";
const FIND_POSTGRES_DATABASE: &str =
    "SELECT (SELECT datname FROM pg_catalog.pg_database WHERE datname = 'postgres')";
const LIST_UNLOGGED_RELATIONS: &str =
    "SELECT string_agg(oid::regclass::text, ', ' ORDER BY relname)
    FROM pg_catalog.pg_class WHERE relpersistence = 'u' AND relkind IN ('r', 'S')";
/// The result is `bytea`, because a name in a `SQL_ASCII` database need not be UTF-8.
const LIST_INVALID_CONSTRAINT_INDEXES: &str = "SELECT convert_to(
        string_agg(oid::regclass::text, ', ' ORDER BY relname), getdatabaseencoding())
    FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON oid = indexrelid
    WHERE NOT indisvalid AND (indisunique OR indisexclusion) AND relkind = 'i' AND relpersistence <> 't'
        AND relnamespace <> 'pg_toast'::regnamespace";

pub struct ExportSource<'a> {
    pub url: &'a str,
    pub is_temporary_fork: bool,
    pub is_schema_only: bool,
}

/// Returns a branch's `url` for another of its databases.
pub fn select_database(url: &str, database: Option<&str>) -> String {
    let (base, query) = url.split_at(url.find('?').unwrap_or(url.len()));
    match base.rsplit_once('/').zip(database) {
        Some(((server, _), name)) => {
            format!("{server}/{}{query}", encode_path_segment(name))
        }
        None => url.to_owned(),
    }
}

/// Returns the command of a client program, from a server's installation or from `PATH`: that of
/// `major_version` if there is one, else the newest.
pub fn create_tool_command(name: &str, major_version: Option<u8>) -> Command {
    let installations = find_installations(&[]).unwrap_or_default().into_iter();
    let installed_tools = installations.map(|it| (it.major_version, it.bin_directory.join(name)));
    let path_tool = read_tool_version(name).map(|version| (version, PathBuf::from(name)));
    let tool = (path_tool.into_iter().chain(installed_tools))
        .max_by_key(|&(version, _)| (Some(version) == major_version, version));
    let mut command = Command::new(tool.map_or_else(|| name.into(), |(_, path)| path));
    command.stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Returns the major version in an output such as `pg_dump (PostgreSQL) 18.1`.
fn read_tool_version(name: &str) -> Option<u8> {
    let output = std::process::Command::new(name).arg("--version").output().ok()?;
    let version = str::from_utf8(&output.stdout).ok()?.split_whitespace().nth(2)?;
    version.split(|character: char| !character.is_ascii_digit()).next()?.parse().ok()
}

/// Writes an archive if `path` does not end in `.sql`, else a script. `None` is standard output.
pub async fn export_dump(
    client: &ApiClient,
    source: ExportSource<'_>,
    database: Option<&str>,
    path: Option<&Path>,
    may_overwrite: bool,
    report_warning: impl FnOnce(&str),
) -> Result<()> {
    let url = &select_database(source.url, database);
    let connection = connect_for_catalog_queries(client, url).await?;
    let list_names = async |sql| connection.query_one_scalar::<Option<String>, _>(sql, &[]).await;
    if database.is_none() {
        let name: String = connection.query_one_scalar("SELECT current_database()", &[]).await?;
        let mut other_names = Vec::from_iter(list_names(LIST_OTHER_DATABASES).await?);
        let unused_url = select_database(url, Some("postgres"));
        // A tenant with another default database can have dropped this one.
        if name != "postgres"
            && list_names(FIND_POSTGRES_DATABASE).await?.is_some()
            && has_objects(&connect_for_catalog_queries(client, &unused_url).await?).await?
        {
            other_names.push("postgres".into());
        }
        if !other_names.is_empty() {
            bail!(
                "a dump holds one database, and besides {name} the branch has {:.500}; export each with --database",
                other_names.join(", ")
            );
        }
    }
    if source.is_temporary_fork
        && let Some(names) = list_names(LIST_UNLOGGED_RELATIONS).await?
    {
        bail!(
            "the contents of unlogged tables and sequences are not kept for a past position: \
             {names:.500}; export without --lsn and --timestamp, or export a fork at the position, \
             in which they are empty"
        );
    }
    // A refusal would prevent the repair of the rows, and every export during `CREATE INDEX CONCURRENTLY`.
    let invalid_names: Option<Vec<u8>> =
        connection.query_one_scalar(LIST_INVALID_CONSTRAINT_INDEXES, &[]).await?;
    if let Some(names) = invalid_names {
        report_warning(&format!(
            "the dump omits these invalid indexes and their unique or exclusion constraints: {}; \
             remove the conflicting rows, and run REINDEX INDEX",
            String::from_utf8_lossy(&names)
        ));
    }
    let query = "SELECT pg_catalog.current_setting('server_version_num')::integer / 10000";
    let major_version: i32 = connection.query_one(query, &[]).await?.try_get(0)?;
    let is_script =
        path.is_none_or(|path| path.extension().is_some_and(|it| it.eq_ignore_ascii_case("sql")));
    let properties = dump_properties(&connection, !is_script).await?;
    let header = if is_script { dump_script_header(&connection).await? } else { Vec::new() };
    drop(connection);
    let mut command = create_tool_command("pg_dump", major_version.try_into().ok());
    command.args(["--no-password", if is_script { "--format=plain" } else { "--format=custom" }]);
    command.args(source.is_schema_only.then_some("--schema-only"));
    // pg_dump appends to its standard output, and so could not write an archive's offsets.
    if !is_script {
        command.args(["--file=/dev/stdout", "--no-sync"]);
    }
    client.set_libpq_target(command.as_std_mut(), url);
    // pg_dump 15 ignores a failure of its last write to standard output, so a script is piped.
    command.stdout(Stdio::piped());
    let Some(path) = path else {
        // `copy` also flushes.
        io::copy(&mut &header[..], &mut io::stdout()).await?;
        run_dump(&mut command, &mut io::stdout()).await?;
        return Ok(io::copy(&mut &properties[..], &mut io::stdout()).await.map(drop)?);
    };
    let write = async |file: &mut File| {
        io::copy(&mut &header[..], file).await?;
        if !is_script {
            command.stdout(file.as_fd().try_clone_to_owned()?);
        }
        run_dump(&mut command, file).await?;
        if !is_script && !properties.is_empty() {
            mark_archive(&file.as_fd().try_clone_to_owned()?.into())?;
        }
        file.seek(SeekFrom::End(0)).await?;
        file.write_all(&properties).await?;
        Ok(file.flush().await?)
    };
    write_output_file(path, may_overwrite, write).await
}

/// Copies the standard output of `command` to `output`, if it is piped.
async fn run_dump(command: &mut Command, output: &mut (impl AsyncWrite + Unpin)) -> Result<()> {
    let mut child = command.spawn().context("cannot run pg_dump; install postgresql-client")?;
    if let Some(pipe) = &mut child.stdout {
        io::copy(pipe, output).await.context("cannot write the dump")?;
    }
    let status = child.wait().await?;
    ensure!(status.success(), "pg_dump failed with {status}");
    Ok(())
}
