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
use crate::{import::import_schema, name_resolution::dump_directives, session::convert_error};

const MIN_SOURCE_VERSION: u8 = 13;
const CHECK_REPLICATION_ROLE: &str = "cannot use a replication connection; the role needs REPLICATION, and the URL must not name a pooler";

/// The source's schema, if nothing prevents its import.
pub struct SourceSchema {
    pub archive: NamedTempFile,
    directives: String,
    hashes: String,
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
        let followed_tables = tables.iter().filter(|it| follows && it.extension_filter.is_none());
        let followed_ids = Vec::from_iter(followed_tables.map(|table| table.id));
        let parameters = [&copied_ids as _, &followed_ids as _, &follows as _];
        let obstacles = source.query_scalar(include_str!("list_obstacles.sql"), &parameters).await;
        let mut obstacles: Vec<String> = obstacles.map_err(convert_error)?;
        if follows && let Err(error) = sessions.connect_for_replication().await {
            obstacles.push(format!("{CHECK_REPLICATION_ROLE}: {}", error.root_cause()));
        }
        if !obstacles.is_empty() {
            return Ok(Err(obstacles));
        }
        if follows {
            self.report_warnings(source, include_str!("list_warnings.sql")).await?;
        }
        let archive = NamedTempFile::new()?;
        dump_schema(sessions, archive.path()).await?;
        let directives = dump_directives(source).await?;
        check_schema_hashes(&hash_schema(source).await?, &hashes)?;
        Ok(Ok(SourceSchema { archive, directives, hashes }))
    }

    pub(super) async fn report_warnings(&self, source: &Client, sql: &str) -> Result<()> {
        for warning in source.query_scalar::<String, _>(sql, &[]).await.map_err(convert_error)? {
            self.report_message(&format!("warning: {warning}"));
        }
        Ok(())
    }

    /// The target must have no other session of this import, because its locale may have to change.
    pub(super) async fn create_tables(&self, schema: SourceSchema, process_id: i64) -> Result<()> {
        let SourceSchema { archive, directives, hashes } = schema;
        let plan = Plan {
            tenant_id: self.branch.tenant_id,
            branch_id: self.branch.id,
            timeline_id: self.branch.timeline_id,
            slot_name: (self.mode.uses_slot())
                .then(|| format!("pagefork_import_{:016x}", rand::random::<u64>())),
            schema_hashes: hashes,
        };
        let scripts = list_later_scripts(archive.path(), &directives).await?;
        let create_state = async |target: &Client| {
            State::create_state(target, &plan, process_id).await?;
            store_scripts(target, &scripts).await
        };
        let (path, url) = (archive.path(), &self.branch.url);
        import_schema(self.api_client, url, path, &directives, self.options, create_state).await
    }
}
