//! Copies a branch's roles and databases into an empty branch, through dumps.
//!
//! A dump has no dead row, WAL or statistic, and its import builds each index and materialized view again.
//!
//! Invariant: a copy fails unless its tables have the source's rows, and its definitions use the source's
//! operators and functions.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use async_compression::{Level, tokio::write::ZstdEncoder};
use pagefork_sqlite_transfer::BranchCopy;
use tokio::{fs::File, io::AsyncWriteExt};
use tokio_postgres::Client;

use crate::{
    export::{ExportSource, export_script, select_database},
    import::{PostgresImportOptions, import_dump},
    name_resolution::{ReferenceKind, list_differing_keys, list_references},
    properties::{connect_for_catalog_queries, list_role_settings, quote_identifier},
    row_hashes::{Scope, SourceSettings, compare_hashes},
    session::{convert_error, enable_writes},
};

/// A `datconnlimit` of -2 marks an interrupted `DROP DATABASE`.
const LIST_DATABASES: &str = "SELECT datname FROM pg_database
    WHERE datname NOT IN ('template0', 'template1') AND datconnlimit <> -2 ORDER BY oid";
/// Only a member of its owner can alter a database.
const LIST_OPENING_STATEMENTS: &str = "SELECT concat(
        CASE WHEN NOT pg_has_role(session_user, datdba, 'USAGE') THEN format('GRANT %s TO SESSION_USER; ', datdba::regrole) END,
        format('ALTER DATABASE %I ALLOW_CONNECTIONS true', datname))
    FROM pg_database WHERE datname NOT IN ('template0', 'template1') AND datconnlimit <> -2 AND NOT datallowconn";
const LIST_FINAL_STATEMENTS: &str = "SELECT format(
        'ALTER DATABASE %I IS_TEMPLATE %s ALLOW_CONNECTIONS %s; COMMENT ON DATABASE %1$I IS %4$L',
        datname, datistemplate::text, datallowconn::text, description)
    FROM pg_database, shobj_description(oid, 'pg_database') AS description
    WHERE datname NOT IN ('template0', 'template1') AND datconnlimit <> -2";
const LIST_EXTENSION_VERSIONS: &str = "SELECT extname::text, extversion
    FROM pg_extension JOIN pg_available_extensions ON name = extname WHERE extversion <> default_version";

/// What a branch has outside its databases.
pub struct BranchDefinition {
    pub databases: Vec<String>,
    /// They create the roles and the databases.
    pub statements: Vec<String>,
    pub role_settings: Vec<String>,
    pub final_statements: Vec<String>,
}

impl BranchDefinition {
    /// `source` must come from [`connect_for_catalog_queries`].
    pub async fn read_definition(source: &Client) -> Result<Self> {
        let list_texts =
            async |sql| source.query_scalar::<String, _>(sql, &[]).await.map_err(convert_error);
        let mut statements = list_texts(include_str!("list_role_statements.sql")).await?;
        let databases = list_texts(LIST_DATABASES).await?;
        let new_databases = databases.iter().filter(|name| *name != "postgres");
        statements.extend(
            new_databases.map(|name| format!("CREATE DATABASE {}", quote_identifier(name))),
        );
        Ok(Self {
            databases,
            statements,
            role_settings: list_role_settings(source).await?,
            final_statements: list_texts(LIST_FINAL_STATEMENTS).await?,
        })
    }
}

/// `copy.source` must be a temporary fork, because this allows connections to all its databases.
pub async fn copy_postgres_branch(
    copy: &BranchCopy<'_>,
    report_progress: impl Fn(&str),
) -> Result<()> {
    let source = connect_for_catalog_queries(copy.client, &copy.source.url).await?;
    let BranchDefinition { databases, statements, role_settings, final_statements } =
        BranchDefinition::read_definition(&source).await?;
    let opening_statements = source.query_scalar(LIST_OPENING_STATEMENTS, &[]).await;
    let opening_statements = opening_statements.map_err(convert_error)?;

    let connect_to_target = || connect_for_catalog_queries(copy.client, &copy.target.url);
    run_statements(source, opening_statements).await?;
    run_statements(connect_to_target().await?, statements).await?;
    for database in &databases {
        (copy_database(copy, database, &report_progress).await)
            .with_context(|| format!("cannot copy database {database:?}"))?;
    }
    // A setting of `postgres` could restrict the imports' sessions. Each dump has those that affect its data.
    run_statements(connect_to_target().await?, role_settings).await?;
    for database in &databases {
        report_progress(&format!("Checking database {database}"));
        (compare_databases(copy, database).await)
            .with_context(|| format!("cannot copy database {database:?}"))?;
    }
    run_statements(connect_to_target().await?, final_statements).await
}

/// Closes `client`, because an import that changes the locale needs the database without sessions.
pub async fn run_statements(client: Client, statements: Vec<String>) -> Result<()> {
    enable_writes(&client).await?;
    for statement in statements {
        client.batch_execute(&statement).await.map_err(convert_error).context(statement)?;
    }
    Ok(())
}

async fn copy_database(
    copy: &BranchCopy<'_>,
    database: &str,
    report_progress: &impl Fn(&str),
) -> Result<()> {
    let BranchCopy { client, source, target, is_schema_only, .. } = *copy;
    let (extension_versions, has_public_schema) = {
        let url = select_database(&source.url, Some(database));
        let connection = connect_for_catalog_queries(client, &url).await?;
        let rows = connection.query(LIST_EXTENSION_VERSIONS, &[]).await.map_err(convert_error)?;
        let schema =
            connection.query_opt("SELECT FROM pg_namespace WHERE nspname = 'public'", &[]).await;
        (
            rows.iter().map(|row| (row.get(0), row.get(1))).collect(),
            schema.map_err(convert_error)?.is_some(),
        )
    };
    let directory = tempfile::tempdir()?;
    // Uncompressed, a script can be many times larger than its database. An archive's compression is much slower.
    let path = directory.path().join("dump.sql.zst");
    let mut output = ZstdEncoder::with_quality(File::create(&path).await?, Level::Precise(1));
    report_progress(&format!("Exporting database {database}"));
    let source = ExportSource {
        url: &source.url,
        is_schema_only,
        skips_invalid_indexes: false,
        is_for_copy: true,
    };
    let report_warning = |message: &str| report_progress(&format!("warning: {message}"));
    export_script(client, source, Some(database), &mut output, report_warning).await?;
    output.shutdown().await?;
    report_progress(&format!("Importing database {database}"));
    let url = select_database(&target.url, Some(database));
    let options = PostgresImportOptions::with_extension_versions(extension_versions);
    import_dump(client, &url, Some(&path), &options).await?;
    if !has_public_schema {
        let connection = connect_for_catalog_queries(client, &url).await?;
        run_statements(connection, vec!["DROP SCHEMA public".into()]).await?;
    }
    Ok(())
}

async fn compare_databases(copy: &BranchCopy<'_>, database: &str) -> Result<()> {
    let connect = async |branch_url: &str| {
        connect_for_catalog_queries(copy.client, &select_database(branch_url, Some(database))).await
    };
    let (source, target) = tokio::try_join!(connect(&copy.source.url), connect(&copy.target.url))?;
    let settings = SourceSettings::read_current(&source).await?;
    let describe_database = async |client: Client| -> Result<_> {
        let references = list_references(&client, ReferenceKind::Any).await?;
        if copy.is_schema_only {
            return Ok((references, BTreeMap::new()));
        }
        client.batch_execute("BEGIN").await.map_err(convert_error)?;
        Ok((references, settings.hash_tables(&client, Scope::All).await?))
    };
    let ((expected_references, expected_hashes), (references, hashes)) =
        tokio::try_join!(describe_database(source), describe_database(target))?;
    let names = list_differing_keys(&references, &expected_references);
    ensure!(
        names.is_empty(),
        "the definitions of these objects would use other operators or functions: {names:.500}"
    );
    compare_hashes(&hashes, &expected_hashes, "")
}
