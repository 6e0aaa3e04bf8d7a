//! The start of an import: it lists what prevents it, and creates the tables without rows or indexes.
//!
//! Invariant: neither server changes unless the whole schema loads on the branch.

use anyhow::{Result, ensure};
use tempfile::NamedTempFile;
use tokio_postgres::Client;

use super::{
    LiveImport,
    schema::{dump_schema, list_later_scripts, store_scripts},
    schema_hashes::{check_schema_hashes, hash_schema},
    sessions::Sessions,
    state::{Plan, State},
    tables::list_tables,
};
use crate::{
    export::check_dump_is_complete, extension_tables::dump_extension_rows, import::import_schema,
    name_resolution::dump_directives, session::convert_error,
};

pub const UPGRADE_SLOT_PREFIX: &str = "pagefork_upgrade_";
const MIN_SOURCE_VERSION: u8 = 14;
const CHECK_REPLICATION_ROLE: &str = "cannot use a replication connection; the role needs REPLICATION, and the URL must not name a pooler";

/// The source's schema, if nothing prevents its import.
pub struct SourceSchema {
    pub archive: NamedTempFile,
    directives: String,
    /// Further directives, for the tables of extensions.
    extension_rows: String,
    has_public_schema: bool,
    hashes: String,
    unfollowed_ids: Vec<u32>,
}

impl LiveImport<'_> {
    /// Returns the obstacles on the source, if there is one. Reports the warnings.
    pub(super) async fn read_schema(
        &self,
        sessions: &Sessions<'_>,
        source: &Client,
    ) -> Result<Result<SourceSchema, Vec<String>>> {
        let version = sessions.source_version;
        ensure!(
            version >= MIN_SOURCE_VERSION,
            "the source has PostgreSQL {version}, and needs {MIN_SOURCE_VERSION} or later; import a dump"
        );
        let (hashes, follows) = (hash_schema(source).await?, self.mode.uses_slot());
        let tables = list_tables(source, &sessions.encoding).await?;
        let copied_ids = Vec::from_iter(tables.iter().map(|table| table.id));
        let followed_tables = tables.iter().filter(|table| follows && table.is_followed);
        let followed_ids = Vec::from_iter(followed_tables.map(|table| table.id));
        let is_upgrade = self.server.is_branch;
        let parameters = [&copied_ids as _, &followed_ids as _, &follows as _, &is_upgrade as _];
        let rows = source.query(include_str!("list_obstacles.sql"), &parameters).await;
        let (mut obstacles, mut unfollowed_ids) = (Vec::<String>::new(), Vec::<u32>::new());
        for row in rows.map_err(convert_error)? {
            let (table_id, message): (Option<u32>, String) = (row.try_get(0)?, row.try_get(1)?);
            match table_id.filter(|_| is_upgrade) {
                Some(table_id) => {
                    unfollowed_ids.push(table_id);
                    self.report_message(&format!(
                        "warning: writes wait during a table's copy: {message}"
                    ));
                }
                None => obstacles.push(message),
            }
        }
        if follows && let Err(error) = sessions.connect_for_replication().await {
            obstacles.push(format!("{CHECK_REPLICATION_ROLE}: {}", error.root_cause()));
        }
        if !obstacles.is_empty() {
            return Ok(Err(obstacles));
        }
        let mut extension_rows = String::new();
        if is_upgrade {
            let report_warning =
                |message: &str| self.report_message(&format!("warning: {message}"));
            check_dump_is_complete(source, false, report_warning).await?;
            source.batch_execute("BEGIN").await.map_err(convert_error)?;
            extension_rows = dump_extension_rows(source).await?;
            source.batch_execute("COMMIT").await.map_err(convert_error)?;
        } else if follows {
            self.report_warnings(source, include_str!("list_warnings.sql")).await?;
        }
        let sql = "SELECT FROM pg_namespace WHERE nspname = 'public'";
        let has_public_schema = source.execute(sql, &[]).await.map_err(convert_error)? > 0;
        let archive = NamedTempFile::new()?;
        dump_schema(sessions, archive.path()).await?;
        let directives = dump_directives(source).await?;
        check_schema_hashes(&hash_schema(source).await?, &hashes)?;
        Ok(Ok(SourceSchema {
            archive,
            directives,
            extension_rows,
            has_public_schema,
            hashes,
            unfollowed_ids,
        }))
    }

    pub(super) async fn report_warnings(&self, source: &Client, sql: &str) -> Result<()> {
        for warning in source.query_scalar::<String, _>(sql, &[]).await.map_err(convert_error)? {
            self.report_message(&format!("warning: {warning}"));
        }
        Ok(())
    }

    /// The target must have no other session of this import, because its locale may have to change.
    pub(super) async fn create_tables(&self, schema: SourceSchema, process_id: i64) -> Result<()> {
        let SourceSchema {
            archive,
            directives,
            extension_rows,
            has_public_schema,
            hashes,
            unfollowed_ids,
        } = schema;
        let prefix = if self.server.is_branch { UPGRADE_SLOT_PREFIX } else { "pagefork_import_" };
        let plan = Plan {
            tenant_id: self.branch.tenant_id,
            branch_id: self.branch.id,
            timeline_id: self.branch.timeline_id,
            slot_name: (self.mode.uses_slot())
                .then(|| format!("{prefix}{:016x}", rand::random::<u64>())),
            schema_hashes: hashes,
            unfollowed_ids,
        };
        let scripts = list_later_scripts(archive.path(), &directives).await?;
        let create_state = async |target: &Client| {
            if !has_public_schema {
                target.batch_execute("DROP SCHEMA public").await.map_err(convert_error)?;
            }
            State::create_state(target, &plan, process_id).await?;
            store_scripts(target, &scripts).await
        };
        let (path, url) = (archive.path(), &self.branch.url);
        import_schema(
            self.api_client,
            url,
            path,
            &(directives + &extension_rows),
            self.options,
            create_state,
        )
        .await
    }
}
