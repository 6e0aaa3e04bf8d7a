//! Runs the shell examples of the README and the manual, and checks their links.
//!
//! docs/internals/testing.md describes the comments that an example can contain.

use std::{
    env, fs,
    net::Ipv4Addr,
    path::{Path, PathBuf},
    process::ExitCode,
};

use libtest_mimic::{Arguments, Completion, Failed, Trial};
use pagefork_launcher::{ClusterDirectory, PortReservations};
use pagefork_test_support::{
    capture_output, create_client_command, create_trial_with_requirements, get_extension_path,
};

const BINARY_PATH: &str = env!("CARGO_BIN_EXE_pagefork");
const REPOSITORY_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const SKIP_MARKER: &str = "# Not run by the tests: ";
const DEFAULT_ADDRESS: &str = "127.0.0.1:7700";
const START_CLUSTER: &str = "start_cluster --log-nodes 1 --storage-nodes 1 --controller-nodes 1
    export PAGEFORK_TOKEN=$(cat pagefork-data/admin-token)";
const CREATE_TENANT: &str = r#"pagefork tenant create acme
    pagefork sql acme main "CREATE TABLE users (name TEXT); INSERT INTO users VALUES ('Ada')""#;
const CREATE_DATABASE_FILES: &str = "mkdir customers
    sqlite3 customers/initech.db 'CREATE TABLE orders (id)'
    cp customers/initech.db app.db";
/// Each text that shows in a page's script that it needs another program, with that program.
const REQUIREMENTS: [(&str, &str); 5] = [
    ("curl ", "curl"),
    ("jq ", "jq"),
    ("sqlite3 ", "sqlite3"),
    ("npm ", "Node.js, downloads"),
    ("--engine postgres", "PostgreSQL"),
];

fn list_pages() -> Vec<PathBuf> {
    let repository = Path::new(REPOSITORY_PATH);
    let entries = walkdir::WalkDir::new(repository.join("docs")).into_iter();
    let paths = entries.map(|entry| entry.unwrap().into_path());
    let pages = paths.filter(|path| path.extension().is_some_and(|extension| extension == "md"));
    pages.chain([repository.join("README.md")]).collect()
}

/// Returns the `sh` blocks without [`SKIP_MARKER`] as one script.
fn extract_script(page: &str) -> String {
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let lines = blocks.filter(|block| !block.starts_with(SKIP_MARKER)).flat_map(str::lines);
    lines.map(|line| translate_line(line) + "\n").collect()
}

fn translate_line(line: &str) -> String {
    for result in ["Output", "Error"] {
        if let Some((command, expected_text)) = line.split_once(&format!(" # {result}: ")) {
            return shlex::try_join(["assert_result", result, expected_text, command]).unwrap();
        }
    }
    match line.strip_prefix("pagefork up") {
        Some(arguments) => format!("start_cluster{arguments}"),
        None if line.starts_with("# Press Ctrl-C") => "stop_cluster".to_owned(),
        None => line.to_owned(),
    }
}

/// Returns `examples` after the commands that create what they assume.
fn prepend_setup(examples: &str) -> String {
    let mut script = vec!["set -x"];
    if examples.contains("start_cluster") {
        // Such a page starts from nothing.
        script.push("unset PAGEFORK_TOKEN");
    } else {
        script.push(START_CLUSTER);
        if !examples.contains("tenant create acme") {
            script.push(CREATE_TENANT);
        }
    }
    if examples.contains("--directory customers") {
        script.push(CREATE_DATABASE_FILES);
    }
    script.push(examples);
    script.join("\n")
}

async fn run_script(script: &str) -> Result<Completion, Failed> {
    let (directory, mut ports) =
        (ClusterDirectory::create_temporary()?, PortReservations::default());
    let address = format!("127.0.0.1:{}", ports.reserve_free_port(Ipv4Addr::LOCALHOST.into())?);
    let binary_directory = Path::new(BINARY_PATH).parent().unwrap().display();
    let mut command = create_client_command("bash", &format!("http://{address}"), "");
    command
        .args([
            "-c",
            &[include_str!("prelude.sh"), script].concat().replace(DEFAULT_ADDRESS, &address),
        ])
        .env("PATH", format!("{binary_directory}:{}", env::var("PATH")?))
        .env("REPOSITORY_PATH", REPOSITORY_PATH)
        .env("EXTENSION_PATH", get_extension_path())
        .current_dir(directory.get_path());
    capture_output(&mut command).await?;
    Ok(Completion::Completed)
}

/// Returns the anchor that GitHub gives a heading.
fn format_anchor(heading: &str) -> String {
    let text = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    text.chars()
        .filter(|&character| character.is_alphanumeric() || "-_".contains(character))
        .collect()
}

fn check_links() -> Result<(), Failed> {
    let mut broken_links = Vec::new();
    for page_path in list_pages() {
        let page = fs::read_to_string(&page_path)?;
        let links = page.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        for link in links.filter(|link| !link.contains("://")) {
            let (name, anchor) = link.split_once('#').unwrap_or((link, ""));
            let path =
                if name.is_empty() { page_path.clone() } else { page_path.with_file_name(name) };
            let has_anchor = |text: String| {
                text.lines().any(|line| line.starts_with('#') && format_anchor(line) == anchor)
            };
            let is_valid = match anchor {
                "" => path.exists(),
                _ => fs::read_to_string(path).is_ok_and(has_anchor),
            };
            if !is_valid {
                broken_links.push(format!("{}: {link}", page_path.display()));
            }
        }
    }
    if broken_links.is_empty() { Ok(()) } else { Err(broken_links.join("\n").into()) }
}

fn main() -> ExitCode {
    let mut trials = vec![Trial::test("check_links", check_links)];
    for path in list_pages() {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let examples = extract_script(&fs::read_to_string(&path).unwrap());
        if examples.is_empty() || name == "benchmarks" {
            continue;
        }
        let script = prepend_setup(&examples);
        let requirements: Vec<_> = REQUIREMENTS
            .iter()
            .filter_map(|&(text, requirement)| script.contains(text).then_some(requirement))
            .collect();
        trials.push(create_trial_with_requirements(
            format!("run_examples::{name}"),
            &requirements,
            async move || run_script(&script).await,
        ));
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
