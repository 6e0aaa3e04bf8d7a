//! Dumps the source's schema, and runs the part that follows the rows.

use std::{collections::BTreeMap, path::Path, process::Stdio};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;
use tokio_postgres::{Client, types::Type};

use super::{
    attempt::Attempt,
    sessions::Sessions,
    state::{Claim, commit_with},
};
use crate::{
    export::create_tool_command,
    import::{DUMP_HEADER, DUMP_TRAILER, ImportConnection, ImportTransaction, run_script},
    session::{convert_error, enable_writes},
    splitter::PostgresSplitter,
};

/// The IDs in `pagefork_import.scripts`. Each further one builds an index.
const PREAMBLE_ID: i32 = 0;
const FINAL_SCRIPT_ID: i32 = 1;

fn create_dump_command(sessions: &Sessions<'_>) -> Command {
    let mut command = sessions.server.create_dump_command(sessions.source_version);
    command.arg(format!("--encoding={}", sessions.source_encoding));
    command
}

async fn read_output(command: &mut Command, name: &str) -> Result<Vec<u8>> {
    let output = command.output().await;
    let output = output.with_context(|| format!("cannot run {name}; install postgresql-client"))?;
    let message = String::from_utf8_lossy(output.stderr.trim_ascii());
    ensure!(output.status.success(), "{name} failed: {message}");
    Ok(output.stdout)
}

/// Unlike `--schema-only`, the archive refreshes materialized views.
pub async fn dump_schema(sessions: &Sessions<'_>, path: &Path) -> Result<()> {
    let mut command = create_dump_command(sessions);
    command.args(["--format=custom", "--section=pre-data", "--section=post-data", "--no-sync"]);
    command.args((!sessions.server.is_branch).then_some("--no-publications"));
    command.args(["--no-blobs", "--no-subscriptions", "--file"]).arg(path);
    read_output(&mut command, "pg_dump").await.map(drop)
}

/// Returns the scripts of `pagefork_import.scripts`, in the order of their IDs.
pub async fn list_later_scripts(archive_path: &Path, directives: &str) -> Result<Vec<Vec<u8>>> {
    let mut command = create_tool_command("pg_restore", None);
    command.args(["--section=post-data", "--no-tablespaces", "--file=-"]).arg(archive_path);
    let script = read_output(&mut command, "pg_restore").await?;
    let (mut scripts, mut script_index) = (vec![directives.into(), Vec::new()], 0);
    let mut splitter = PostgresSplitter::default();
    for line in script.split_inclusive(|&byte| byte == b'\n') {
        if splitter.is_between_statements() {
            let text = String::from_utf8_lossy(line);
            if text.starts_with('\\') || [DUMP_HEADER, DUMP_TRAILER].contains(&line.trim_ascii()) {
                continue;
            }
            if text.starts_with("-- Name: ") {
                script_index = FINAL_SCRIPT_ID as usize;
                if text.contains("; Type: INDEX; ") || text.contains("; Type: CONSTRAINT; ") {
                    script_index = scripts.len();
                    scripts.push(Vec::new());
                }
            }
        }
        scripts[script_index].extend(line);
        splitter.add_input(line);
        while splitter.take_statement()?.is_some() {}
    }
    Ok(scripts)
}

pub async fn store_scripts(target: &Client, scripts: &[Vec<u8>]) -> Result<()> {
    let sql = "INSERT INTO pagefork_import.scripts SELECT id - 1, script
        FROM pg_catalog.unnest($1) WITH ORDINALITY AS scripts (script, id)";
    let result = target.execute_typed(sql, &[(&scripts, Type::BYTEA_ARRAY)]).await;
    result.map(drop).map_err(convert_error)
}

impl Attempt<'_> {
    /// Builds the remaining indexes and the constraints that have one, each in its own transaction.
    pub async fn build_indexes(&self) -> Result<()> {
        let mut scripts = self.read_scripts().await?;
        let index_scripts = Vec::from_iter(scripts.split_off(&(FINAL_SCRIPT_ID + 1)));
        self.report_message(&format!("Building {} indexes", index_scripts.len()));
        let run_worker = async |index_scripts: &mut dyn Iterator<Item = (i32, Vec<u8>)>| {
            let connection = self.sessions.connect_for_scripts().await?;
            let mut transaction = ImportTransaction::begin_partial_dump(&connection).await?;
            run_script(&mut transaction, &scripts[&PREAMBLE_ID][..]).await?;
            commit_with(&connection.client, "").await?;
            for (id, script) in index_scripts {
                self.claim.begin_transaction(&connection.client).await?;
                run_dump_part(&mut transaction, &script).await?;
                let sql = format!("DELETE FROM pagefork_import.scripts WHERE id = {id}");
                commit_with(&connection.client, &sql).await?;
            }
            Ok(())
        };
        self.sessions.run_workers(index_scripts, run_worker).await
    }

    /// Adds the foreign keys, triggers and policies, and refreshes the materialized views. All tables must
    /// be at one position of the source. Commits with `last_sql`.
    pub async fn finish_schema(&self, last_sql: &str) -> Result<()> {
        self.report_message("Analyzing the tables, and adding foreign keys and triggers");
        self.target.batch_execute("ANALYZE").await.map_err(convert_error)?;
        let scripts = self.read_scripts().await?;
        let connection = self.sessions.connect_for_scripts().await?;
        let mut transaction = ImportTransaction::begin_partial_dump(&connection).await?;
        self.claim.check_claim(&connection.client).await?;
        run_script(&mut transaction, &scripts[&PREAMBLE_ID][..]).await?;
        transaction.is_partial_dump = false;
        run_dump_part(&mut transaction, &scripts[&FINAL_SCRIPT_ID]).await?;
        commit_with(&connection.client, last_sql).await
    }

    async fn read_scripts(&self) -> Result<BTreeMap<i32, Vec<u8>>> {
        let rows = self.target.query("SELECT id, script FROM pagefork_import.scripts", &[]).await;
        Ok(rows.map_err(convert_error)?.iter().map(|row| (row.get(0), row.get(1))).collect())
    }
}

impl Sessions<'_> {
    /// Replaces the large objects of `target` with those that `source` sees. That session must be in the
    /// transaction that has exported `snapshot_id`.
    pub async fn copy_large_objects(
        &self,
        (source, snapshot_id): (&Client, &str),
        target: &Client,
        claim: Option<Claim>,
    ) -> Result<()> {
        const FIND_OBJECT: &str = "SELECT FROM pg_largeobject_metadata LIMIT 1";
        // Each takes a lock.
        const REMOVE_OBJECTS: &str =
            "SELECT lo_unlink(oid) FROM pg_largeobject_metadata LIMIT 1000";
        let check_claim = async |client| match claim {
            Some(claim) => claim.check_claim(client).await,
            None => Ok(()),
        };
        while target.execute(FIND_OBJECT, &[]).await.map_err(convert_error)? > 0 {
            target.batch_execute("BEGIN").await.map_err(convert_error)?;
            check_claim(target).await?;
            commit_with(target, REMOVE_OBJECTS).await?;
        }
        if source.execute(FIND_OBJECT, &[]).await.map_err(convert_error)? == 0 {
            return Ok(());
        }
        let mut command = create_dump_command(self);
        command.args(["--data-only", "--blobs", "--exclude-schema=*"]);
        command.arg(format!("--snapshot={snapshot_id}")).stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot run pg_dump")?;
        let connection = self.connect_for_scripts().await?;
        let mut transaction = ImportTransaction::begin_partial_dump(&connection).await?;
        check_claim(&connection.client).await?;
        run_script(&mut transaction, child.stdout.take().expect("it is piped")).await?;
        ensure!(child.wait().await?.success(), "pg_dump cannot read the large objects");
        commit_with(&connection.client, "").await
    }

    async fn connect_for_scripts(&self) -> Result<ImportConnection> {
        let connection = ImportConnection::connect(self.api_client, self.target_url).await?;
        enable_writes(&connection.client).await.map(|()| connection)
    }
}

async fn run_dump_part(transaction: &mut ImportTransaction<'_>, script: &[u8]) -> Result<()> {
    let script = [DUMP_HEADER, script, DUMP_TRAILER, b""].join(&b'\n');
    run_script(transaction, &script[..]).await.context("cannot complete the schema")
}
