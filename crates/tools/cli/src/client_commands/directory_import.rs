//! `pagefork import --directory`: one tenant for each database file.
//!
//! It keeps no state. A file counts as imported if its tenant's `main` has the same content.

use std::{
    collections::BTreeMap,
    fs::File,
    io::Read,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use pagefork_sdk::{ApiClient, ApiError, CreateTenantRequest};
use pagefork_sqlite_format::header::MAGIC;
use pagefork_sqlite_transfer::{Import, ImportSource, TransferSummary, create_progress_bar};
use pagefork_types::{MAIN_BRANCH, validate_tenant_name};
use serde::Serialize;
use walkdir::WalkDir;

use super::output::{Output, escape_text};

/// A file with one of these is reported as a failure if it is neither a database nor a dump.
const EXTENSIONS: [&str; 5] = ["db", "db3", "sql", "sqlite", "sqlite3"];
const COMPANION_SUFFIXES: [&str; 3] = ["-journal", "-shm", "-wal"];

#[derive(Serialize)]
struct FileReport {
    file: String,
    tenant: Option<String>,
    #[serde(flatten)]
    outcome: Outcome,
}

#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum Outcome {
    Imported(TransferSummary),
    AlreadyImported(TransferSummary),
    Skipped { message: &'static str },
    Failed { message: String },
}

struct Candidate {
    path: PathBuf,
    tenant: String,
    size_bytes: u64,
}

pub async fn import_directory(
    client: &ApiClient,
    directory: &Path,
    job_count: u16,
    checks_integrity: bool,
    output: &mut Output,
) -> Result<()> {
    // Fails once, instead of once for each file, without the admin token.
    client.get_cluster_status().await?;
    let (mut candidates, mut reports) = list_candidates(directory)?;
    ensure!(!candidates.is_empty(), "{directory:?} contains no SQLite database and no .sql file");
    let progress = create_progress_bar().with_message("Importing");
    progress.set_length(candidates.iter().map(|candidate| candidate.size_bytes).sum());
    reports.iter().for_each(|report| print_problem(report, &progress));

    let mut file_counts = BTreeMap::<_, usize>::new();
    for candidate in &candidates {
        *file_counts.entry(candidate.tenant.clone()).or_default() += 1;
    }
    // The largest files start first, so that none of them runs alone at the end.
    candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.size_bytes));
    let import_candidate = |Candidate { path, tenant, size_bytes }| {
        let (client, file_count) = (client.clone(), file_counts[&tenant]);
        tokio_util::task::AbortOnDropHandle::new(tokio::spawn(async move {
            let result = async {
                ensure!(file_count == 1, "{file_count} files have the tenant name {tenant:?}");
                import_file(&client, &path, &tenant, checks_integrity).await
            };
            let outcome = (result.await)
                .unwrap_or_else(|error| Outcome::Failed { message: format!("{error:#}") });
            let file = path.display().to_string();
            (FileReport { file, tenant: Some(tenant), outcome }, size_bytes)
        }))
    };
    let mut results =
        stream::iter(candidates).map(import_candidate).buffer_unordered(job_count.into());
    while let Some(result) = results.next().await {
        let (report, size_bytes) = result?;
        print_problem(&report, &progress);
        progress.inc(size_bytes);
        reports.push(report);
    }
    progress.finish_and_clear();

    reports.sort_by(|left, right| left.file.cmp(&right.file));
    let mut counts = [0; 4];
    for report in &reports {
        counts[match report.outcome {
            Outcome::Imported(_) => 0,
            Outcome::AlreadyImported(_) => 1,
            Outcome::Skipped { .. } => 2,
            Outcome::Failed { .. } => 3,
        }] += 1;
    }
    let [imported, existing, skipped, failed] = counts;
    let message = format!(
        "{imported} imported, {existing} already imported, {skipped} skipped, {failed} failed."
    );
    output.print_message(&reports, &message)?;
    ensure!(failed == 0, "{failed} files failed; correct them and run the command again");
    Ok(())
}

/// Returns the files to import, and reports on the others.
fn list_candidates(directory: &Path) -> Result<(Vec<Candidate>, Vec<FileReport>)> {
    ensure!(directory.is_dir(), "{directory:?} is not a directory");
    let (mut candidates, mut reports) = (Vec::new(), Vec::new());
    let is_visible = |entry: &walkdir::DirEntry| {
        entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b".")
    };
    for entry in WalkDir::new(directory).follow_links(true).into_iter().filter_entry(is_visible) {
        let (path, result) = match entry {
            Ok(entry) if entry.file_type().is_file() => {
                let result = inspect_file(entry.path(), directory);
                (entry.into_path(), result)
            }
            Ok(_) => continue,
            Err(error) => (error.path().unwrap_or(directory).to_owned(), Err(error.into())),
        };
        let file = path.display().to_string();
        let outcome = match result {
            Ok(Ok(candidate)) => {
                candidates.push(candidate);
                continue;
            }
            _ if COMPANION_SUFFIXES.iter().any(|suffix| file.ends_with(suffix)) => continue,
            Ok(Err(message)) => Outcome::Skipped { message },
            Err(error) => Outcome::Failed { message: format!("{error:#}") },
        };
        reports.push(FileReport { file, tenant: None, outcome });
    }
    Ok((candidates, reports))
}

/// The inner error is the reason to skip the file.
fn inspect_file(path: &Path, directory: &Path) -> Result<Result<Candidate, &'static str>> {
    let (file, mut prefix) = (File::open(path)?, Vec::new());
    let size_bytes = file.metadata()?.len();
    file.take(MAGIC.len() as u64).read_to_end(&mut prefix)?;
    let has_known_extension = (path.extension())
        .is_some_and(|extension| EXTENSIONS.iter().any(|it| extension.eq_ignore_ascii_case(it)));
    if size_bytes == 0 {
        return Ok(Err("the file is empty"));
    }
    if !has_known_extension && prefix != MAGIC {
        return Ok(Err("the file is not a SQLite database"));
    }
    let name = path.strip_prefix(directory)?;
    let name = if has_known_extension { &name.with_extension("") } else { name };
    let tenant = name.to_string_lossy().replace('/', "-");
    Ok(Ok(Candidate { path: path.to_owned(), tenant, size_bytes }))
}

async fn import_file(
    client: &ApiClient,
    path: &Path,
    tenant: &str,
    checks_integrity: bool,
) -> Result<Outcome> {
    validate_tenant_name(tenant).context("rename the file, or import it by itself")?;
    let source = ImportSource::Path(path.to_owned());
    let mut import =
        Import::prepare_source(source, checks_integrity, ProgressBar::hidden()).await?;
    let is_conflict = |error: &ApiError| error.get_code() == Some("already_exists");
    match client.create_tenant(&CreateTenantRequest::new(tenant)).await {
        Ok(_) => {}
        Err(error) if is_conflict(&error) => {
            if let Some(summary) = import.find_stored_copy(client, tenant, MAIN_BRANCH).await? {
                return Ok(Outcome::AlreadyImported(summary));
            }
        }
        Err(error) => return Err(error.into()),
    }
    match import.upload_and_verify(client, tenant, MAIN_BRANCH).await {
        Err(error) if error.downcast_ref().is_some_and(is_conflict) => {
            anyhow::bail!("tenant {tenant:?} is not empty, and its content differs from the file")
        }
        result => result.map(Outcome::Imported),
    }
}

fn print_problem(report: &FileReport, progress: &ProgressBar) {
    let (verb, message) = match &report.outcome {
        Outcome::Skipped { message } => ("skipped", *message),
        Outcome::Failed { message } => ("cannot import", message.as_str()),
        Outcome::Imported(_) | Outcome::AlreadyImported(_) => return,
    };
    progress.suspend(|| eprintln!("{verb} {:?}: {}", report.file, escape_text(message)));
}
