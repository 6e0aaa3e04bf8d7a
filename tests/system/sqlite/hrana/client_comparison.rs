//! Runs random programs through each stock client, on a branch and on a local file, and compares the results.
//!
//! A *program* is a list of calls on one connection, each a method name and its statements. An *interpreter* in
//! tests/clients/comparison takes a URL or a file path, and the path of a JSON list of programs. For each program
//! it prints one line with the results of the calls. `PAGEFORK_PROGRAM_COUNT` sets the number of programs.

use pagefork_test_support::TEST_TIMEOUT;
use rand::prelude::*;

use crate::hrana::{fixture::*, stock_clients::*};

type Call = (&'static str, Vec<&'static str>);
type Program = Vec<Call>;

const SCHEMA: [&str; 3] = [
    "CREATE TABLE parents (id INTEGER PRIMARY KEY)",
    "CREATE TABLE children (id REFERENCES parents ON DELETE CASCADE)",
    "CREATE TABLE deferred_children (id REFERENCES parents DEFERRABLE INITIALLY DEFERRED)",
];
const RESET_STATEMENTS: [&str; 7] = [
    "BEGIN",
    "DELETE FROM deferred_children",
    "DELETE FROM children",
    "DELETE FROM parents",
    "INSERT INTO parents VALUES (1)",
    "INSERT INTO children VALUES (1)",
    "COMMIT",
];
const ALL_ROWS_QUERY: &str = "SELECT id FROM parents UNION ALL SELECT 100 + id FROM children \
                              UNION ALL SELECT 200 + id FROM deferred_children";
const WRITES: [&str; 8] = [
    "INSERT INTO parents VALUES (1)",
    "INSERT INTO parents VALUES (2)",
    "INSERT INTO parents VALUES (3)",
    "INSERT INTO parents VALUES (NULL)",
    "INSERT OR ROLLBACK INTO parents VALUES (1)",
    "DELETE FROM parents WHERE id = 1",
    "INSERT INTO deferred_children VALUES (2)",
    "INSERT INTO children VALUES (3)",
];
const SAVEPOINT_STATEMENTS: [&str; 3] = ["SAVEPOINT s", "RELEASE s", "ROLLBACK TO s"];
const TRANSACTION_STATEMENTS: [&str; 5] = ["BEGIN", "BEGIN", "COMMIT", "COMMIT", "ROLLBACK"];
const PRAGMAS: [&str; 2] = ["PRAGMA foreign_keys = OFF", "PRAGMA foreign_keys = ON"];

fn choose_statements(
    random: &mut StdRng,
    groups: &[&[&'static str]],
    max_count: usize,
) -> Vec<&'static str> {
    let statements = groups.concat();
    (0..random.random_range(1..=max_count)).map(|_| *statements.choose(random).unwrap()).collect()
}

/// For a Python driver, whose connection accepts every statement in every call.
fn generate_python_program(random: &mut StdRng) -> Program {
    let groups = [&WRITES[..], &WRITES, &SAVEPOINT_STATEMENTS, &TRANSACTION_STATEMENTS, &PRAGMAS];
    let mut program: Program = (0..random.random_range(3..=8))
        .map(|_| match random.random_range(0..12) {
            0..4 => ("execute", choose_statements(random, &groups, 1)),
            4..6 => ("script", choose_statements(random, &groups, 4)),
            6..8 => ("connection_script", choose_statements(random, &groups, 4)),
            8..10 => ("commit", vec![]),
            10 => ("rollback", vec![]),
            _ => ("query", vec![ALL_ROWS_QUERY]),
        })
        .collect();
    program.extend([("commit", vec![]), ("rollback", vec![])]);
    program
}

/// For a connection with SQL transaction statements. No call ends with a pragma or a savepoint, which a branch can
/// refuse.
fn generate_connection_program(random: &mut StdRng) -> Program {
    let groups = [&WRITES[..], &TRANSACTION_STATEMENTS, &SAVEPOINT_STATEMENTS, &PRAGMAS];
    let mut program: Program = (0..random.random_range(3..=8))
        .map(|_| match random.random_range(0..7) {
            0..3 => ("execute", choose_statements(random, &groups[..2], 1)),
            3..6 => {
                let mut statements = choose_statements(random, &groups, 3);
                statements.extend(choose_statements(
                    random,
                    &[&WRITES, &["COMMIT", "ROLLBACK"]],
                    1,
                ));
                ("script", statements)
            }
            _ => ("query", vec![ALL_ROWS_QUERY]),
        })
        .collect();
    program.extend(["COMMIT", "ROLLBACK"].map(|sql| ("execute", vec![sql])));
    program
}

/// For a client's transaction objects. The calls from `begin` to `commit` or `rollback` go to that object.
fn generate_transaction_program(random: &mut StdRng, methods: &[&'static str]) -> Program {
    let generate_call =
        |random: &mut StdRng, groups: &[&[&'static str]]| match *methods.choose(random).unwrap() {
            "query" => ("query", vec![ALL_ROWS_QUERY]),
            "execute" => ("execute", choose_statements(random, groups, 1)),
            method => (method, choose_statements(random, groups, 3)),
        };
    let mut program = Program::new();
    for _ in 0..random.random_range(1..=2) {
        program.extend([generate_call(random, &[&WRITES]), ("begin", vec![])]);
        for _ in 0..random.random_range(1..=4) {
            program.push(generate_call(random, &[&WRITES, &SAVEPOINT_STATEMENTS]));
        }
        program.push((if random.random_bool(0.75) { "commit" } else { "rollback" }, vec![]));
    }
    program
}

async fn compare_with_local_file(
    interpreter: &[&str],
    scheme: &str,
    generate_program: impl Fn(&mut StdRng) -> Program,
) {
    let program_count =
        std::env::var("PAGEFORK_PROGRAM_COUNT").map_or(200, |it| it.parse().unwrap());
    let mut programs = vec![vec![("script", SCHEMA.to_vec())]];
    for seed in 0..program_count {
        programs.push(vec![("script", RESET_STATEMENTS.to_vec())]);
        programs.push(generate_program(&mut StdRng::seed_from_u64(seed.into())));
        programs.push(vec![("query", vec![ALL_ROWS_QUERY])]);
    }
    let directory = tempfile::tempdir().unwrap();
    let [programs_path, file_path] =
        ["programs.json", "local.db"].map(|name| directory.path().join(name).display().to_string());
    std::fs::write(&programs_path, serde_json::to_vec(&programs).unwrap()).unwrap();

    install_clients().await;
    let fixture = Fixture::start().await;
    let (_proxy, proxy_url) = start_round_robin_proxy(&fixture).await;
    let origin = match scheme {
        "http" => proxy_url,
        _ => fixture.clients[0].get_url().replace("http", scheme),
    };
    let run_programs = async |database: String| {
        let mut command = create_command(&[interpreter, &[&database, &programs_path]].concat());
        let output = run_command(command.env("DATABASE_TOKEN", &fixture.token));
        let output = tokio::time::timeout(TEST_TIMEOUT * (1 + program_count / 50), output).await;
        let lines: Vec<_> = output.unwrap().lines().map(str::to_owned).collect();
        assert_eq!(lines.len(), programs.len());
        lines
    };
    let (expected_lines, lines) =
        tokio::join!(run_programs(file_path), run_programs(origin + MAIN_PATH));
    assert!(expected_lines.iter().any(|line| line.contains("101")), "no query returned a row");
    let differences: Vec<_> = (0..programs.len())
        .filter(|&index| lines[index] != expected_lines[index])
        .map(|index| {
            (&programs[index.saturating_sub(1)..=index], &expected_lines[index], &lines[index])
        })
        .map(|(programs, expected, actual)| {
            format!("{programs:?}\nexpected {expected}\nactual   {actual}")
        })
        .collect();
    assert!(
        differences.is_empty(),
        "{} results differ:\n{}",
        differences.len(),
        differences.join("\n")
    );
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn compare_python_libsql() {
    let interpreter = [".venv/bin/python", "comparison/interpreter.py", "libsql"];
    compare_with_local_file(&interpreter, "http", generate_python_program).await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn compare_turso_serverless() {
    let interpreter = [".venv/bin/python", "comparison/interpreter.py", "turso_serverless"];
    compare_with_local_file(&interpreter, "http", generate_python_program).await;
}

async fn compare_libsql_client(scheme: &str) {
    compare_with_local_file(&["node", "comparison/interpreter.js"], scheme, |random| {
        generate_transaction_program(random, &["execute", "execute", "query", "script", "batch"])
    })
    .await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn compare_libsql_client_over_http() {
    compare_libsql_client("http").await;
}

#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn compare_libsql_client_over_websocket() {
    compare_libsql_client("ws").await;
}

/// Removes the calls between `OR ROLLBACK` and the end of its transaction object. After such a call, the Rust
/// client's `commit()` sends no request, as docs/reference/inherent-limits.md says.
fn end_transactions_after_rollback(mut program: Program) -> Program {
    let mut follows_rollback = false;
    program.retain(|(_, statements)| {
        follows_rollback &= !statements.is_empty();
        let is_kept = !follows_rollback;
        follows_rollback |= statements.iter().any(|sql| sql.contains("OR ROLLBACK"));
        is_kept
    });
    program
}

/// The client has its own workspace, because it links another SQLite.
#[tokio::test]
#[ignore = "needs Node.js, Python, g++, make, downloads"]
async fn compare_rust_libsql() {
    let target_directory = concat!(env!("CARGO_TARGET_TMPDIR"), "/libsql-interpreter");
    let mut command =
        create_command(&[env!("CARGO"), "build", "--locked", "--target-dir", target_directory]);
    // The workspace sets options for its own SQLite, with which the client does not link.
    command.env("LIBSQLITE3_FLAGS", "");
    run_command(command.args(["--manifest-path", "comparison/rust/Cargo.toml"])).await;
    let interpreter = format!("{target_directory}/debug/libsql-interpreter");
    compare_with_local_file(&[&interpreter], "http", |random| match random.random() {
        true => generate_connection_program(random),
        false => end_transactions_after_rollback(generate_transaction_program(
            random,
            &["execute", "query", "script"],
        )),
    })
    .await;
}
