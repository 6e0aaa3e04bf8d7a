//! The test suites of two libraries, from their source distributions on PyPI.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tokio::process::Command;

use crate::postgres::Login;

const DJANGO_VERSION: &str = "5.2.20";
const SQLALCHEMY_VERSION: &str = "2.0.59";
const OTHER_PACKAGES: [&str; 2] = ["psycopg[binary]==3.3.11", "pytest==9.2.0"];
/// SQLAlchemy's tests require these.
pub const SCHEMA_SQL: &str = "CREATE SCHEMA test_schema; CREATE SCHEMA test_schema_2";

/// Workers take the modules in turn, so neighbors have similar durations.
const DJANGO_MODULES: [&str; 18] = [
    "queries",
    "model_fields",
    "prefetch_related",
    "expressions",
    "aggregation_regress",
    "aggregation",
    "delete",
    "annotations",
    "lookup",
    "many_to_one",
    "many_to_many",
    "bulk_create",
    "basic",
    "get_or_create",
    "transactions",
    "update",
    "select_related",
    "ordering",
];
const SQLALCHEMY_MODULES: [&str; 6] = [
    "test/orm/test_cascade.py",
    "test/orm/test_relationships.py",
    "test/orm/test_unitofwork.py",
    "test/orm/test_eager_relations.py",
    "test/orm/test_session.py",
    "test/orm/test_transaction.py",
];
pub const MAX_WORKER_COUNT: usize = SQLALCHEMY_MODULES.len();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Suite {
    /// 18 packages of Django's ORM tests. Most tests run in a transaction that is rolled back.
    Django,
    /// Six files of SQLAlchemy's ORM tests, which create and drop their tables and commit often.
    Sqlalchemy,
}

/// A virtual environment with the libraries, beside their unpacked sources.
pub struct Installation(PathBuf);

/// Returns the standard output, followed by the standard error.
async fn run_command(command: &mut Command) -> Result<String> {
    let program = command.as_std().get_program().display().to_string();
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output.with_context(|| format!("cannot run {program}"))?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let tail = &text[text.ceil_char_boundary(text.len().saturating_sub(4000))..];
    ensure!(output.status.success(), "{program} ended with {}:\n{tail}", output.status);
    Ok(text)
}

impl Installation {
    /// Reuses a complete installation of the same versions in `parent_directory`.
    pub async fn install_suites(parent_directory: &Path) -> Result<Self> {
        let name = format!("django-{DJANGO_VERSION}-sqlalchemy-{SQLALCHEMY_VERSION}");
        let installation = Self(std::path::absolute(parent_directory.join(name))?);
        let (directory, settings_path) =
            (&installation.0, installation.0.join("worker_settings.py"));
        if !settings_path.exists() {
            eprintln!("Installing the suites in {}", directory.display());
            fs::create_dir_all(directory)?;
            run_command(Command::new("python3").args(["-m", "venv"]).arg(directory)).await?;
            let libraries =
                [format!("Django=={DJANGO_VERSION}"), format!("SQLAlchemy=={SQLALCHEMY_VERSION}")];
            let create_pip_command = || installation.create_python_command(&["-m", "pip"]);
            run_command(create_pip_command().arg("install").args(OTHER_PACKAGES).args(&libraries))
                .await?;
            let arguments = ["download", "--no-deps", "--no-binary=Django,SQLAlchemy"];
            run_command(create_pip_command().args(arguments).args(&libraries)).await?;
            for suite in [Suite::Django, Suite::Sqlalchemy] {
                let archive_name = format!("{}.tar.gz", suite.get_source_name());
                run_command(
                    Command::new("tar").current_dir(directory).args(["-xf", &archive_name]),
                )
                .await?;
            }
        }
        fs::write(settings_path, include_str!("django_settings.py"))?;
        Ok(installation)
    }

    fn create_python_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.0.join("bin/python"));
        command.args(arguments).current_dir(&self.0).env_remove("PYTHONDONTWRITEBYTECODE");
        command
    }

    /// Runs one worker's share of the modules, and returns the number of tests that passed. Any failure is an error.
    pub async fn run_worker(
        &self,
        suite: Suite,
        (worker_index, worker_count): (usize, usize),
        login: &Login,
    ) -> Result<u64> {
        let (mut command, modules) = match suite {
            Suite::Django => {
                let arguments = [
                    "tests/runtests.py",
                    "--settings=worker_settings",
                    "--parallel=1",
                    "--noinput",
                ];
                (self.create_python_command(&arguments), &DJANGO_MODULES[..])
            }
            Suite::Sqlalchemy => {
                let url = login.url.replacen("postgresql:", "postgresql+psycopg:", 1);
                // With `-s`, the suite imports the installed library, which has the compiled extensions.
                let arguments = ["-s", "-m", "pytest", "--quiet", "--dburi", &url];
                (self.create_python_command(&arguments), &SQLALCHEMY_MODULES[..])
            }
        };
        command.args(modules.iter().skip(worker_index).step_by(worker_count));
        command.current_dir(self.0.join(suite.get_source_name()));
        command.env("PYTHONPATH", &self.0).env("DATABASE_URL", &login.url);
        command.envs(login.password.iter().map(|password| ("PGPASSWORD", password)));
        let output = run_command(&mut command).await?;
        suite.parse_passed_count(&output).with_context(|| format!("no test count in {output:?}"))
    }
}

impl Suite {
    fn get_source_name(self) -> String {
        match self {
            Self::Django => format!("django-{DJANGO_VERSION}"),
            Self::Sqlalchemy => format!("sqlalchemy-{SQLALCHEMY_VERSION}"),
        }
    }

    fn parse_passed_count(self, output: &str) -> Option<u64> {
        let parse_number_after = |prefix: &str| {
            let (_, text) = output.rsplit_once(prefix)?;
            text.split(|it: char| !it.is_ascii_digit()).next()?.parse::<u64>().ok()
        };
        match self {
            Self::Django => parse_number_after("\nRan ")?
                .checked_sub(parse_number_after("(skipped=").unwrap_or(0)),
            Self::Sqlalchemy => {
                output.rsplit_once(" passed")?.0.split_whitespace().next_back()?.parse().ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_the_tests_that_passed() {
        for (suite, output, expected_count) in [
            (
                Suite::Django,
                "---\nRan 812 tests in 4.1s\n\nOK (skipped=12, expected failures=2)",
                Some(800),
            ),
            (Suite::Django, "---\nRan 5 tests in 0.1s\n\nOK\n", Some(5)),
            (Suite::Django, "Found 5 test(s).", None),
            (Suite::Sqlalchemy, "....s [100%]\n283 passed, 4 skipped in 7.52s\n", Some(283)),
            (Suite::Sqlalchemy, "no tests ran in 0.01s", None),
        ] {
            assert_eq!(suite.parse_passed_count(output), expected_count, "output={output:?}");
        }
    }
}
