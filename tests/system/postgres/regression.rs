//! PostgreSQL's own regression suite, on a fork and on a local server with default settings.
//!
//! Both run it as the same role, which is no superuser. So whatever differs between them is caused by
//! the proxy, the sandbox, the settings or the storage, and must be listed below.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use tokio::process::Command;

use crate::{fixture::*, local_server::LocalServer};

const SUITE_DIRECTORY: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/postgres-15-regress");
const CREATE_ROLES_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../query/postgres/assets/create_roles.sql");
/// It lists the built-in `SECURITY DEFINER` functions, and finds `pagefork_lsn`.
const EXPECTED_DIFFERENCES: [&str; 1] = ["opr_sanity"];

/// Returns the directory with each test's output. `target` holds the connection's variables.
async fn run_suite(
    fixture: &Fixture,
    target: [(&str, &str); 3],
    output_directory: &Path,
) -> PathBuf {
    let create_command = |program: &Path| -> Command {
        let mut command = fixture.create_command(program);
        // Two of the tests read `pg_authid.rolpassword`.
        command.envs(target).env("PGOPTIONS", "-cpagefork.can_read_verifiers=on");
        command
    };
    let arguments = ["--template=template0", "--maintenance-db=postgres", "regression"];
    run_command(create_command("createdb".as_ref()).args(arguments)).await;
    let mut command = create_command("../lib/pgxs/src/test/regress/pg_regress".as_ref());
    command.args(["--use-existing", "--dlpath=/", "--inputdir", SUITE_DIRECTORY]);
    command.arg(format!("--schedule={SUITE_DIRECTORY}/parallel_schedule"));
    command.arg("--bindir").arg(&fixture.installation.bin_directory);
    let output = command.arg("--outputdir").arg(output_directory).output().await.unwrap();
    println!(
        "{}",
        String::from_utf8_lossy(&output.stdout)
            .lines()
            .rfind(|line| line.contains(" of ") && line.contains(" tests failed"))
            .unwrap_or_else(|| panic!("{output:?}"))
    );
    output_directory.join("results")
}

/// Removes what depends on the run: paths, and the numbers in names such as `pg_temp_3`.
fn read_output(directory: &Path, file_name: &str) -> String {
    let bytes = fs::read(directory.join(file_name)).unwrap();
    let mut output = String::from_utf8_lossy(&bytes).replace(directory.to_str().unwrap(), "");
    for prefix in ["pg_temp_", "pg_toast_", "RI_ConstraintTrigger_a_", "RI_ConstraintTrigger_c_"] {
        let parts = output.split(prefix).map(|part| part.trim_start_matches(char::is_numeric));
        output = Vec::from_iter(parts).join(prefix);
    }
    if file_name == "sanity_check.out" {
        // On a branch, its plain `VACUUM` omits the warning about each shared catalog.
        let lines = output.lines().filter(|line| !line.starts_with("WARNING:  skipping \"pg_"));
        output = Vec::from_iter(lines).join("\n");
    }
    output
}

pub async fn match_local_server(major_version: u8) -> TestResult {
    let fixture = Fixture::start(major_version).await?;
    let script_path = format!("{TESTS_DIRECTORY}/postgres/fetch-regression-suite.sh");
    (try_command(fixture.create_command(script_path).arg(SUITE_DIRECTORY)).await).map_err(
        |output| {
            MissingRequirement(format!("cannot fetch the suite of the installed version: {output}"))
        },
    )?;
    let server = LocalServer::start(&fixture, "pagefork_admin").await;
    let arguments = ["-X", "-f", CREATE_ROLES_PATH, &server.format_url("postgres")];
    run_command(fixture.create_command("psql").args(arguments)).await;
    fixture.fork_branch("main", "fork", None).await;

    let address = fixture.get_address(0);
    let (host, port) = address.split_once(':').unwrap();
    let branch = [("PGHOST", host), ("PGPORT", port), ("PGUSER", "acme~fork")];
    let socket_directory = server.directory.path().to_str().unwrap();
    let local = [("PGHOST", socket_directory), ("PGPORT", "5432"), ("PGUSER", "postgres")];
    let output_directories =
        ["branch", "local"].map(|name| PathBuf::from(format!("{SUITE_DIRECTORY}-{name}")));
    let (branch_results, local_results) = tokio::join!(
        run_suite(&fixture, branch, &output_directories[0]),
        run_suite(&fixture, local, &output_directories[1]),
    );

    let (mut differences, mut test_count) = (BTreeSet::new(), 0);
    for entry in fs::read_dir(&local_results).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        let Some(test_name) = name.strip_suffix(".out") else { continue };
        let [branch_output, local_output] =
            [&branch_results, &local_results].map(|directory| read_output(directory, &name));
        test_count += 1;
        if branch_output != local_output {
            differences.insert(test_name.to_owned());
        }
    }
    assert!(test_count > 200, "test_count={test_count}");
    assert_eq!(Vec::from_iter(differences), EXPECTED_DIFFERENCES, "see {output_directories:?}");
    Ok(())
}
