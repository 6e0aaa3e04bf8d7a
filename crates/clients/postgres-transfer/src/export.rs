//! `pagefork export` of a branch of a PostgreSQL tenant, with `pg_dump`.

use std::{
    env, fs,
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use pagefork_postgres::find_installations;
use pagefork_sdk::{ApiClient, encode_path_segment};
use pagefork_sqlite_transfer::write_output_file;
use tokio::{
    fs::File,
    io::{self, AsyncReadExt, AsyncSeekExt, AsyncWrite, AsyncWriteExt, SeekFrom},
    process::{Child, Command},
    time,
};
use tokio_postgres::Client;

use crate::{
    export_snapshot::{EnumLabels, ExportSnapshot},
    extension_tables::dump_extension_rows,
    name_resolution::dump_directives,
    properties::{
        connect_for_catalog_queries, dump_properties, dump_script_header, list_inherited_settings,
        mark_archive,
    },
    row_hashes::dump_row_hashes,
    xml_columns::RAW_XML_SETTING,
};

const MAX_ATTEMPT_COUNT: usize = 10;
const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const LIST_OTHER_DATABASES: &str = "SELECT string_agg(quote_ident(datname), ', ' ORDER BY datname)
    FROM pg_catalog.pg_database WHERE datname NOT IN ('postgres', 'template0', 'template1') AND datconnlimit <> -2";
/// The result is `bytea`, because a name in a `SQL_ASCII` database need not be UTF-8.
/// With `$1`, it has only the indexes that refuse conflicting rows.
const LIST_INVALID_CONSTRAINT_INDEXES: &str = "SELECT convert_to(
        string_agg(oid::regclass::text, ', ' ORDER BY relname), getdatabaseencoding())
    FROM pg_catalog.pg_index JOIN pg_catalog.pg_class ON oid = indexrelid
    WHERE NOT indisvalid AND (indisunique OR indisexclusion) AND relkind = 'i' AND relpersistence <> 't'
        AND relnamespace <> 'pg_toast'::regnamespace AND (indisready OR NOT $1)";
/// An extension's script runs as the bootstrap superuser, whose objects have no dependency on their owner. The views and
/// functions of `pg_stat_statements` are exempt.
const LIST_ADDED_EXTENSION_MEMBERS: &str = "WITH members AS (
        SELECT refobjid AS extension_id, classid, objid, (classid, objid) IN (
            SELECT classid, objid FROM pg_shdepend JOIN pg_database ON oid = dbid
            WHERE datname = current_database() AND deptype = 'o') AS has_tenant_owner
        FROM pg_depend WHERE deptype = 'e' AND classid IN ('pg_class'::regclass, 'pg_proc'::regclass))
    SELECT convert_to(string_agg(pg_describe_object(classid, objid, 0), ', ' ORDER BY objid), getdatabaseencoding())
    FROM members JOIN pg_extension ON oid = extension_id
    WHERE has_tenant_owner AND extension_id IN (SELECT extension_id FROM members WHERE NOT has_tenant_owner)
        AND (extname <> 'pg_stat_statements' OR objid IN (SELECT oid FROM pg_class WHERE relkind <> 'v'))";

pub struct ExportSource<'a> {
    pub url: &'a str,
    pub is_schema_only: bool,
    pub skips_invalid_indexes: bool,
    /// A copy stores the roles' settings and compares the rows itself.
    pub is_for_copy: bool,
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
    let Some(path) = path else {
        return export_script(client, source, database, &mut io::stdout(), report_warning).await;
    };
    let url = &select_database(source.url, database);
    let source = &ExportSource { url, ..source };
    let connection = connect_to_source(client, source, database.is_some(), report_warning).await?;
    let is_archive = !path.extension().is_some_and(|it| it.eq_ignore_ascii_case("sql"));
    let write = async |file: &mut File| {
        let archive =
            is_archive.then(|| file.as_fd().try_clone_to_owned()).transpose()?.map(fs::File::from);
        let mut dump = start_dump(client, connection, source, archive.as_ref()).await?;
        dump.write_dump(client, url, file).await?;
        if let Some(archive) = archive.filter(|_| !dump.properties.is_empty()) {
            mark_archive(&archive)?;
        }
        file.seek(SeekFrom::End(0)).await?;
        file.write_all(&dump.properties).await?;
        Ok(file.flush().await?)
    };
    write_output_file(path, may_overwrite, write).await
}

pub(crate) async fn export_script(
    client: &ApiClient,
    source: ExportSource<'_>,
    database: Option<&str>,
    output: &mut (impl AsyncWrite + Unpin),
    report_warning: impl FnOnce(&str),
) -> Result<()> {
    let url = &select_database(source.url, database);
    let source = &ExportSource { url, ..source };
    let connection = connect_to_source(client, source, database.is_some(), report_warning).await?;
    let mut dump = start_dump(client, connection, source, None).await?;
    dump.write_dump(client, url, output).await?;
    Ok(io::copy(&mut &dump.properties[..], output).await.map(drop)?)
}

/// Fails if a dump would be incomplete.
async fn connect_to_source(
    client: &ApiClient,
    source: &ExportSource<'_>,
    has_database_option: bool,
    report_warning: impl FnOnce(&str),
) -> Result<Client> {
    let connection = connect_for_catalog_queries(client, source.url).await?;
    let list_names = async |sql| connection.query_one_scalar::<Option<String>, _>(sql, &[]).await;
    if !has_database_option && let Some(names) = list_names(LIST_OTHER_DATABASES).await? {
        bail!(
            "a dump holds one database, and besides postgres the branch has {names:.500}; export \
             each with --database"
        );
    }
    check_dump_is_complete(&connection, source.skips_invalid_indexes, report_warning).await?;
    Ok(connection)
}

/// Fails if the database has an object that `pg_dump` omits.
pub async fn check_dump_is_complete(
    connection: &Client,
    skips_invalid_indexes: bool,
    report_warning: impl FnOnce(&str),
) -> Result<()> {
    let names =
        connection.query_one_scalar::<Option<Vec<u8>>, _>(LIST_ADDED_EXTENSION_MEMBERS, &[]);
    if let Some(names) = names.await? {
        bail!(
            "a dump would omit these objects, which were added to an extension: {:.500}\n\
             hint: run ALTER EXTENSION ... DROP for each",
            String::from_utf8_lossy(&names)
        );
    }
    let list_invalid_indexes = async |is_enforced_only: bool| {
        connection
            .query_one_scalar::<Option<Vec<u8>>, _>(
                LIST_INVALID_CONSTRAINT_INDEXES,
                &[&is_enforced_only],
            )
            .await
    };
    if !skips_invalid_indexes && let Some(names) = list_invalid_indexes(true).await? {
        bail!(
            "a dump would omit these invalid indexes, which still refuse conflicting rows: {:.500}\n\
             hint: wait for a running CREATE INDEX CONCURRENTLY, or run REINDEX INDEX or DROP INDEX; \
             export --skip-invalid-indexes omits them",
            String::from_utf8_lossy(&names)
        );
    }
    if let Some(names) = list_invalid_indexes(false).await? {
        report_warning(&format!(
            "the dump omits these invalid indexes and their unique or exclusion constraints: {}; \
             remove the conflicting rows, and run REINDEX INDEX",
            String::from_utf8_lossy(&names)
        ));
    }
    Ok(())
}

/// A `pg_dump` whose snapshot can read every table.
struct RunningDump {
    child: Child,
    /// For a script, the export's header and the first output of `child`.
    prefix: Vec<u8>,
    properties: Vec<u8>,
    enum_labels: Option<EnumLabels>,
}

/// Starts again while a table changes before `pg_dump` has locked it. Without `archive`, the dump is a script.
async fn start_dump(
    client: &ApiClient,
    mut connection: Client,
    source: &ExportSource<'_>,
    archive: Option<&fs::File>,
) -> Result<RunningDump> {
    let query = "SELECT current_setting('server_version_num')::integer / 10000, getdatabaseencoding()::text";
    let row = connection.query_one(query, &[]).await?;
    let (major_version, encoding): (i32, String) = (row.try_get(0)?, row.try_get(1)?);
    let mut attempt_count = 0;
    loop {
        let mut command = create_tool_command("pg_dump", major_version.try_into().ok());
        command.arg("--no-password").args(source.is_schema_only.then_some("--schema-only"));
        // The conversion to a stored `client_encoding` can map two characters to one.
        command.arg(format!("--encoding={encoding}"));
        match archive {
            // pg_dump appends to its standard output, and so could not write an archive's offsets.
            Some(file) => {
                file.set_len(0)?;
                command.args(["--format=custom", "--file=/dev/stdout", "--no-sync"]);
                command.stdout(file.try_clone()?)
            }
            // pg_dump 15 ignores a failure of its last write to standard output, so a script is piped.
            None => command.arg("--format=plain").stdout(Stdio::piped()),
        };
        // Only such a session can read the large objects of every role.
        let mut options = env::var_os("PGOPTIONS").unwrap_or_default();
        options.push(" -c pagefork.read_only=on");
        options.push(format!(" -c {RAW_XML_SETTING}=on"));
        command.env("PGOPTIONS", options);
        client.set_libpq_target(command.as_std_mut(), source.url);
        connection.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY").await?;
        let mut directives = dump_directives(&connection).await?;
        if !source.is_schema_only {
            directives += &dump_extension_rows(&connection).await?;
        }
        // A failure can come from a concurrent change of a table, after which the export starts again.
        let hashes = match source.is_schema_only || source.is_for_copy {
            true => Ok(String::new()),
            false => dump_row_hashes(&connection).await,
        };
        directives += hashes.as_deref().unwrap_or_default();
        let settings = match source.is_for_copy {
            true => String::new(),
            false => list_inherited_settings(&connection).await?,
        };
        let properties =
            dump_properties(&connection, archive.is_some(), &directives, &settings).await?;
        let prefix = match archive {
            Some(_) => Vec::new(),
            None => dump_script_header(&connection, &directives).await?,
        };
        let enum_labels = EnumLabels::read_labels(&connection).await?;
        let snapshot = ExportSnapshot::export_snapshot(connection).await?;
        let enum_labels = enum_labels.filter(|_| snapshot.is_some());
        command.args(snapshot.as_ref().map(|snapshot| format!("--snapshot={}", snapshot.id)));
        let child = command.spawn().context("cannot run pg_dump; install postgresql-client")?;
        let mut dump = RunningDump { child, prefix, properties, enum_labels };
        let Some(snapshot) = snapshot else { return hashes.and(Ok(dump)) };
        dump.wait_for_output(archive).await?;
        let Some(name) = snapshot.find_changed_table().await? else { return hashes.and(Ok(dump)) };
        dump.child.kill().await?;
        attempt_count += 1;
        ensure!(
            attempt_count < MAX_ATTEMPT_COUNT,
            "a table was altered or truncated at the start of each of {MAX_ATTEMPT_COUNT} attempts, \
             last {name}; repeat the export, or export a fork"
        );
        connection = connect_for_catalog_queries(client, source.url).await?;
    }
}

impl RunningDump {
    /// `pg_dump` locks every table before its first output. Also returns if it has ended.
    async fn wait_for_output(&mut self, archive: Option<&fs::File>) -> Result<()> {
        if let Some(pipe) = &mut self.child.stdout {
            pipe.take(1).read_to_end(&mut self.prefix).await?;
        }
        while let Some(file) = archive
            && file.metadata()?.len() == 0
            && self.child.try_wait()?.is_none()
        {
            time::sleep(OUTPUT_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Copies a script to `output`, waits for the end of `pg_dump`, and checks the enum labels at `url`.
    async fn write_dump(
        &mut self,
        client: &ApiClient,
        url: &str,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> Result<()> {
        if let Some(pipe) = &mut self.child.stdout {
            // `copy` also flushes.
            io::copy(&mut self.prefix.chain(pipe), output)
                .await
                .context("cannot write the dump")?;
        }
        let status = self.child.wait().await?;
        ensure!(status.success(), "pg_dump failed with {status}");
        if let Some(labels) = &self.enum_labels {
            labels.check_labels(&connect_for_catalog_queries(client, url).await?).await?;
        }
        Ok(())
    }
}
