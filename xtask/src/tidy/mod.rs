//! Checks the rules of the code map in docs/internals/architecture.md, and the serialized types.

mod crate_order;
mod import_cycles;

use anyhow::{Result, ensure};
use cargo_metadata::MetadataCommand;

use crate::{
    layouts,
    sources::{get_directory, get_group, read_sources},
};

pub fn check_workspace() -> Result<()> {
    let metadata = MetadataCommand::new().no_deps().exec()?;
    let mut violations = layouts::list_violations(&metadata)?;
    for package in &metadata.packages {
        let directory = get_directory(package);
        let sources = read_sources(&directory.join("src"))?;
        let mut messages = crate_order::list_violations(package, directory);
        for cycle in import_cycles::find_cycles(&sources)? {
            messages.push(format!("these modules import each other: {}", cycle.join(", ")));
        }
        if get_group(directory) == Some("store") {
            let matches = sources.iter().filter(|(_, text)| names_engine(text));
            messages.extend(matches.map(|(path, _)| format!("{path:?} names a SQL engine")));
        }
        violations.extend(messages.iter().map(|message| format!("{}: {message}", package.name)));
    }
    ensure!(violations.is_empty(), "the layout has violations:\n{}", violations.join("\n"));
    Ok(())
}

fn names_engine(source: &str) -> bool {
    source.split("mod tests {").next().is_some_and(|code| code.contains("Engine::"))
}
