//! Checks the rules of the code map in docs/internals/architecture.md.

mod crate_order;
mod import_cycles;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use cargo_metadata::MetadataCommand;
use walkdir::WalkDir;

pub fn check_workspace() -> Result<()> {
    let metadata = MetadataCommand::new().no_deps().exec()?;
    let mut violations = Vec::new();
    for package in &metadata.packages {
        let directory = package.manifest_path.parent().expect("it is a file").as_std_path();
        let sources = read_sources(&directory.join("src"))?;
        let mut messages = crate_order::list_violations(package, directory);
        for cycle in import_cycles::find_cycles(&sources)? {
            messages.push(format!("these modules import each other: {}", cycle.join(", ")));
        }
        if crate_order::get_group(directory) == Some("store") {
            let matches = sources.iter().filter(|(_, text)| names_engine(text));
            messages.extend(matches.map(|(path, _)| format!("{path:?} names a SQL engine")));
        }
        violations.extend(messages.iter().map(|message| format!("{}: {message}", package.name)));
    }
    ensure!(violations.is_empty(), "the layout has violations:\n{}", violations.join("\n"));
    Ok(())
}

/// Returns the relative path and the text of each Rust file that is not a test module.
fn read_sources(source_directory: &Path) -> Result<Vec<(PathBuf, String)>> {
    let mut sources = Vec::new();
    for entry in WalkDir::new(source_directory).sort_by_file_name() {
        let path = entry?.into_path();
        let relative_path = path.strip_prefix(source_directory)?;
        let is_test = relative_path.to_string_lossy().contains("tests");
        if !is_test && path.extension().is_some_and(|extension| extension == "rs") {
            sources.push((relative_path.to_owned(), fs::read_to_string(&path)?));
        }
    }
    Ok(sources)
}

fn names_engine(source: &str) -> bool {
    source.split("mod tests {").next().is_some_and(|code| code.contains("Engine::"))
}
