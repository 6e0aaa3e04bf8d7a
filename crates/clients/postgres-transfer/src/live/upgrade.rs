//! `pagefork branch upgrade`, which imports a branch into an empty one of a later major version, and then gives the
//! branch that copy's pages. See journal/decisions/major-upgrades.md.
//!
//! Invariant: the copy has every commit up to one position, and the catalog switches only if that is still the
//! branch's head. The tables are complete because they are locked from before their last copy until after a
//! [`LastTransaction`]. All else is copied or compared after that transaction, which must still be the last.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use pagefork_sdk::{
    ApiClient, Branch, CreateBranchRequest, Precondition, UpdateInstanceRequest,
    UpgradeBranchRequest,
};
use pagefork_sqlite_transfer::SignalListener;
use tokio::time::{self, Instant};
use tokio_postgres::Client;

use super::{
    LiveImport, LiveImportMode, Progress, SourceServer,
    preparation::UPGRADE_SLOT_PREFIX,
    schema_hashes::hash_schema,
    sequences::Sequences,
    sessions::{Sessions, export_snapshot},
    slot::drop_slot,
    state::commit_with,
    write_pause::{LastTransaction, check_locks, end_writers, lock_tables, renew_locks},
};
use crate::{
    branch_copy::{BranchDefinition, run_statements},
    export::select_database,
    import::PostgresImportOptions,
    properties::{connect_for_catalog_queries, list_property_statements},
    session::convert_error,
};

/// A smaller branch is copied while its writes wait, unless it already has logical replication.
const MIN_FOLLOWED_BYTES: u64 = 64 << 20;
/// Each takes one of the instance's slots. Further databases are copied while writes wait.
const MAX_FOLLOWED_DATABASE_COUNT: usize = 8;
/// Removes the copy of a command that was killed and not repeated.
const COPY_TTL_SECONDS: u64 = 7 * 24 * 60 * 60;
/// After this much time in failed attempts to switch, the upgrade fails and the writes continue.
const MAX_SWITCH_RETRY_DURATION: Duration = Duration::from_secs(5);
/// Bounds the pause once the locks are lost, or no session ends the transactions that block it.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(60);
const SWITCH_RETRY_DELAY: Duration = Duration::from_millis(50);
const LIST_DATABASES_BY_SIZE: &str = "SELECT datname::text, datallowconn FROM pg_database
    WHERE datname NOT IN ('template0', 'template1') AND datconnlimit <> -2 ORDER BY pg_database_size(oid) DESC";
const LIST_OWN_SLOTS: &str = "SELECT pubname::text FROM pg_publication WHERE starts_with(pubname, $1)
    UNION SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND database = current_database()";
const DESCRIBE_PUBLICATIONS: &str = "SELECT entry::text FROM pg_publication AS entry
    UNION ALL SELECT entry::text FROM pg_publication_rel AS entry";
const LIST_WARNINGS: &str = "SELECT format('slot %s does not survive the upgrade, so its consumer must start again', slot_name)
    FROM pg_replication_slots WHERE database = current_database() AND NOT temporary
    UNION ALL SELECT format('these materialized views are computed again: %s', string_agg(oid::regclass::text, ', '))
    FROM pg_class WHERE relkind = 'm' HAVING count(*) > 0";

pub struct BranchUpgrade<'a> {
    pub api_client: &'a ApiClient,
    pub tenant: &'a str,
    pub branch: &'a Branch,
    /// Of the final request.
    pub precondition: Precondition,
    pub postgres_version: u8,
    pub job_count: usize,
    pub report_progress: &'a dyn Fn(Progress),
}

/// One database of the branch and of its copy.
struct Database {
    name: String,
    server: SourceServer,
    target_url: String,
    is_followed: bool,
}

impl BranchUpgrade<'_> {
    pub async fn run_upgrade(&self) -> Result<Branch> {
        let Self { api_client, tenant, branch, .. } = *self;
        let mut signals = SignalListener::new()?;
        (api_client.get_usage(tenant).await).context("an upgrade needs the tenant token")?;
        let settings = api_client.get_instance(tenant, Some(&branch.name)).await?;
        let copy = self.create_copy().await?;
        let must_enable_slots =
            !settings.logical_replication && branch.logical_bytes >= MIN_FOLLOWED_BYTES;
        let upgrade = async {
            if must_enable_slots {
                self.report_message("Restarting the instance with logical replication");
                self.set_logical_replication(true).await?;
            }
            self.copy_and_switch(&copy, must_enable_slots || settings.logical_replication).await
        };
        let result = signals.run_until_signal(Box::pin(upgrade)).await;
        let clean_up = async {
            if result.is_err() {
                for database in self.list_databases(&copy, false).await? {
                    self.drop_own_slots(&database).await?;
                }
            }
            if must_enable_slots {
                self.set_logical_replication(false).await?;
            }
            Ok(())
        };
        let cleanup_result = signals.run_until_signal(clean_up).await;
        if let Err(error) = self.purge_copy(&copy).await.and(cleanup_result) {
            self.report_message(&format!("warning: the cleanup is incomplete: {error:#}"));
        }
        result
    }

    fn report_message(&self, message: &str) {
        (self.report_progress)(Progress::Message(message));
    }

    /// Replaces the copy of an earlier command, which then fails if it still runs.
    async fn create_copy(&self) -> Result<Branch> {
        let prefix = format!("incomplete-upgrade-{}-", self.branch.id);
        for branch in self.api_client.list_all_branches(self.tenant, false).await? {
            if branch.name.starts_with(&prefix) && branch.is_throwaway() {
                self.purge_copy(&branch).await?;
            }
        }
        // A URL names its branch, so with the same name that command would write to the new copy.
        let name = format!("{prefix}{:08x}", rand::random::<u32>());
        let request = CreateBranchRequest {
            empty: true,
            postgres_version: Some(self.postgres_version),
            ttl_seconds: Some(COPY_TTL_SECONDS),
            ..CreateBranchRequest::new(name, &self.branch.name)
        };
        Ok(self.api_client.create_branch(self.tenant, &request).await?)
    }

    async fn purge_copy(&self, copy: &Branch) -> Result<()> {
        let client = self.api_client.with_precondition(&Precondition {
            tenant_id: Some(copy.tenant_id),
            branch_id: Some(copy.id),
            has_ttl: true,
            ..Precondition::default()
        });
        Ok(client.delete_branch(self.tenant, &copy.name, true).await?)
    }

    async fn set_logical_replication(&self, is_enabled: bool) -> Result<()> {
        let request =
            UpdateInstanceRequest { logical_replication: Some(is_enabled), ..Default::default() };
        self.api_client.update_instance(self.tenant, Some(&self.branch.name), &request).await?;
        Ok(())
    }

    async fn list_databases(&self, copy: &Branch, has_slots: bool) -> Result<Vec<Database>> {
        let source = connect_for_catalog_queries(self.api_client, &self.branch.url).await?;
        let rows = source.query(LIST_DATABASES_BY_SIZE, &[]).await.map_err(convert_error)?;
        let create_database = |(index, row): (usize, tokio_postgres::Row)| {
            let name: String = row.try_get(0)?;
            ensure!(
                row.try_get::<_, bool>(1)?,
                "database {name:?} needs ALLOW_CONNECTIONS true, to be copied"
            );
            let source_url = select_database(&self.branch.url, Some(&name));
            Ok(Database {
                server: SourceServer::from_branch_url(self.api_client, &source_url)?,
                target_url: select_database(&copy.url, Some(&name)),
                is_followed: has_slots && index < MAX_FOLLOWED_DATABASE_COUNT,
                name,
            })
        };
        rows.into_iter().enumerate().map(create_database).collect()
    }

    async fn connect<'a>(&'a self, database: &'a Database) -> Result<(Sessions<'a>, Client)> {
        Sessions::connect(&database.server, self.api_client, &database.target_url, 1).await
    }

    /// Returns a session of `database`.
    async fn drop_own_slots(&self, database: &Database) -> Result<Client> {
        let (sessions, source) = self.connect(database).await?;
        let names = source.query_scalar::<String, _>(LIST_OWN_SLOTS, &[&UPGRADE_SLOT_PREFIX]).await;
        for name in names.map_err(convert_error)? {
            drop_slot(&sessions, &source, &name).await?;
        }
        Ok(source)
    }

    async fn run_import(
        &self,
        copy: &Branch,
        database: &Database,
        mode: LiveImportMode,
        skips_row_check: bool,
    ) -> Result<()> {
        let import = LiveImport {
            api_client: self.api_client,
            tenant: self.tenant,
            branch: copy,
            server: &database.server,
            mode,
            options: &PostgresImportOptions::with_database(&database.name, skips_row_check),
            job_count: self.job_count,
            report_progress: self.report_progress,
        };
        Box::pin(import.run_import())
            .await
            .with_context(|| format!("in database {:?}", database.name))
    }

    async fn copy_and_switch(&self, copy: &Branch, has_slots: bool) -> Result<Branch> {
        let databases = self.list_databases(copy, has_slots).await?;
        let mut sources = Vec::new();
        for database in &databases {
            let source = self.drop_own_slots(database).await?;
            let warnings = source.query_scalar::<String, _>(LIST_WARNINGS, &[]).await;
            for warning in warnings.map_err(convert_error)? {
                self.report_message(&format!("warning: {warning}"));
            }
            sources.push(source);
        }
        let (definition, description) = describe_branch(&sources).await?;
        ensure!(definition.databases.len() == databases.len(), "a database was created meanwhile");
        drop(sources);
        let connect_to_copy = || connect_for_catalog_queries(self.api_client, &copy.url);
        run_statements(connect_to_copy().await?, definition.statements.clone()).await?;
        for database in &databases {
            self.report_message(&format!("Preparing database {}", database.name));
            let mode = LiveImportMode::PrepareUpgrade { follows: database.is_followed };
            self.run_import(copy, database, mode, false).await?;
        }
        // The branch's next instance recovers from this checkpoint.
        run_statements(connect_to_copy().await?, vec!["CHECKPOINT".into()]).await?;
        let followed_databases = databases.iter().filter(|database| database.is_followed);
        let mode = LiveImportMode::PrepareUpgrade { follows: true };
        try_join_all(followed_databases.map(|it| self.run_import(copy, it, mode, true))).await?;

        let (_, supervisor) = self.connect(&databases[0]).await?;
        let holders =
            try_join_all(databases.iter().map(async |it| anyhow::Ok(self.connect(it).await?.1)))
                .await?;
        self.report_message("Blocking writes");
        let start_time = Instant::now();
        let switch =
            self.switch_without_writes(copy, &databases, &holders, definition, &description);
        let supervise = async {
            // The switch itself ends these sessions.
            let Err(error) = tokio::try_join!(end_writers(&supervisor), renew_locks(&holders));
            time::sleep(SWITCH_TIMEOUT).await;
            Err(error)
        };
        let branch = tokio::select! { result = switch => result?, result = supervise => result? };
        self.report_message(&format!("Upgraded after {:.1?} without writes", start_time.elapsed()));
        Ok(branch)
    }

    async fn switch_without_writes(
        &self,
        copy: &Branch,
        databases: &[Database],
        lock_holders: &[Client],
        BranchDefinition { role_settings, final_statements, .. }: BranchDefinition,
        expected_description: &BTreeSet<String>,
    ) -> Result<Branch> {
        let (mut sessions, mut sources) = (Vec::new(), Vec::new());
        for database in databases {
            let (database_sessions, source) = self.connect(database).await?;
            sessions.push(database_sessions);
            sources.push(source);
        }
        try_join_all(lock_holders.iter().map(lock_tables)).await?;
        let mut targets = Vec::new();
        for ((database, sessions), source) in databases.iter().zip(&sessions).zip(&sources) {
            let mode = LiveImportMode::FinishUpgrade { follows: database.is_followed };
            self.run_import(copy, database, mode, false).await?;
            let target = sessions.connect_to_target().await?;
            let properties = list_property_statements(source).await?;
            target.batch_execute(&properties).await.map_err(convert_error)?;
            targets.push(target);
        }
        for statement in role_settings.iter().chain(&final_statements) {
            let result = targets[0].batch_execute(statement).await.map_err(convert_error);
            result.with_context(|| statement.clone())?;
        }

        let mut first_failure_time = None;
        loop {
            if let Some(transaction) = LastTransaction::commit_transaction(&sources[0]).await? {
                check_locks(lock_holders).await?;
                let (_, description) = describe_branch(&sources).await?;
                ensure!(
                    description == *expected_description,
                    "a role, a database or a definition has changed meanwhile; repeat the command \
                     between migrations"
                );
                for ((sessions, source), target) in sessions.iter().zip(&sources).zip(&targets) {
                    copy_unlocked_data(sessions, source, target).await?;
                }
                if let Some(branch) = self.try_switch(copy, &sources[0], transaction).await? {
                    return Ok(branch);
                }
            }
            ensure!(
                first_failure_time.get_or_insert_with(Instant::now).elapsed()
                    < MAX_SWITCH_RETRY_DURATION,
                "sessions kept writing to temporary tables, sequences or large objects for \
                 {MAX_SWITCH_RETRY_DURATION:?}; stop them, and repeat the command"
            );
            time::sleep(SWITCH_RETRY_DELAY).await;
        }
    }

    /// Returns `None` if the branch may have a commit that the copy lacks.
    async fn try_switch(
        &self,
        copy: &Branch,
        source: &Client,
        transaction: LastTransaction,
    ) -> Result<Option<Branch>> {
        let Self { api_client, tenant, branch, .. } = *self;
        let Branch { head_lsn, timeline_id, .. } =
            api_client.get_branch(tenant, &branch.name).await?;
        ensure!(timeline_id == branch.timeline_id, "the branch was reset meanwhile");
        if !transaction.is_still_last(source).await? {
            return Ok(None);
        }
        let precondition =
            Precondition { source_timeline_id: Some(copy.timeline_id), ..self.precondition };
        let request = UpgradeBranchRequest { source: copy.name.clone(), head_lsn };
        let client = api_client.with_precondition(&precondition);
        match client.upgrade_branch(tenant, &branch.name, &request).await {
            Ok(branch) => Ok(Some(branch)),
            Err(error) if error.to_string().contains("has head_lsn=") => Ok(None),
            Err(error) if error.may_be_applied() => {
                Err(error).context("the outcome is unknown; `branch show` has the branch's version")
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Returns also a description of all that no attempt copies again. `sources` has a session of each database.
async fn describe_branch(sources: &[Client]) -> Result<(BranchDefinition, BTreeSet<String>)> {
    let definition = BranchDefinition::read_definition(&sources[0]).await?;
    let BranchDefinition { statements, role_settings, final_statements, .. } = &definition;
    let mut description = BTreeSet::from_iter(
        [statements, role_settings, final_statements].into_iter().flatten().cloned(),
    );
    for (index, source) in sources.iter().enumerate() {
        let publications = source.query_scalar(DESCRIBE_PUBLICATIONS, &[]).await;
        let mut lines: Vec<String> = publications.map_err(convert_error)?;
        lines.extend(list_property_statements(source).await?.lines().map(String::from));
        let hashes: serde_json::Map<_, _> = serde_json::from_str(&hash_schema(source).await?)?;
        lines.extend(hashes.iter().map(|(name, hash)| format!("{name} {hash}")));
        description.extend(lines.iter().map(|line| format!("{index} {line}")));
    }
    Ok((definition, description))
}

/// Copies the sequences and the large objects, which no lock protects.
async fn copy_unlocked_data(
    sessions: &Sessions<'_>,
    source: &Client,
    target: &Client,
) -> Result<()> {
    let mut sequences = Sequences::list_sequences(source).await?;
    // Only the call of `nextval` that writes WAL takes a transaction ID.
    sequences.skips_logged_values = true;
    sequences.copy_values(source, target).await?;
    let snapshot_id = export_snapshot(source).await?;
    sessions.copy_large_objects((source, &snapshot_id), target, None).await?;
    commit_with(source, "").await
}
