//! The locale, settings, owner and grants of an archive's database, which `pg_restore` emits only with `--create`.

use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::{
    export::create_tool_command,
    properties::{DatabaseLocale, escape_identifier},
    splitter::{EncodedStatement, PostgresSplitter},
};

/// Its SQL is in the archive's encoding.
#[derive(Default)]
pub struct ArchiveDefinition {
    pub locale: Option<DatabaseLocale>,
    /// The `SET` statements that select the encoding and the syntax of `settings`.
    pub preamble: Vec<u8>,
    pub settings: Vec<StoredSetting>,
    /// The statements for the owner and the grants, each split at the keyword `DATABASE` and the name.
    access_statements: Vec<Vec<Vec<u8>>>,
}

/// An `ALTER DATABASE ... SET` or an `ALTER ROLE ... IN DATABASE ... SET`.
pub struct StoredSetting {
    /// Precedes the keyword `DATABASE`.
    command: Vec<u8>,
    /// Follows the keyword `SET`.
    assignment: Vec<u8>,
}

impl ArchiveDefinition {
    pub async fn read_archive(path: &Path) -> Result<Self> {
        let mut command = create_tool_command("pg_restore", None);
        // No object in the database is in this schema.
        command.args(["--create", "--schema=", "--file=-", "--"]).arg(path);
        let output =
            command.output().await.context("cannot run pg_restore; install postgresql-client")?;
        let message = String::from_utf8_lossy(output.stderr.trim_ascii());
        ensure!(output.status.success(), "pg_restore cannot read it: {message}");
        Self::parse_script(&output.stdout)
    }

    fn parse_script(script: &[u8]) -> Result<Self> {
        let (mut definition, mut splitter) = (Self::default(), PostgresSplitter::default());
        let mut separator = None;
        for line in script.split_inclusive(|&byte| byte == b'\n') {
            if splitter.is_between_statements() && line.starts_with(b"\\") {
                continue;
            }
            splitter.add_input(line);
            while let Some(EncodedStatement { bytes, .. }) = splitter.take_statement()? {
                if let Some(arguments) = bytes.strip_prefix(b"CREATE DATABASE ") {
                    let (name, options) = split_bytes(arguments, b" WITH TEMPLATE = template0")
                        .context("its CREATE DATABASE names no template")?;
                    let options = str::from_utf8(options).context("its locale is not UTF-8")?;
                    definition.locale = Some(DatabaseLocale::parse_options(options)?);
                    separator = Some([b" DATABASE ", name, b" "].concat());
                } else if let Some(separator) = &separator {
                    definition.add_statement(&bytes, separator);
                } else if bytes.starts_with(b"SET ") {
                    definition.preamble.extend([&bytes[..], b"\n"].concat());
                }
            }
        }
        Ok(definition)
    }

    /// `separator` names the database.
    fn add_statement(&mut self, sql: &[u8], separator: &[u8]) {
        let starts_with_any =
            |prefixes: &[&str]| prefixes.iter().any(|it| sql.starts_with(it.as_bytes()));
        let Some((command, arguments)) = split_bytes(sql, separator) else {
            // It selects a grantor.
            if starts_with_any(&["SET SESSION AUTHORIZATION", "RESET SESSION AUTHORIZATION"]) {
                self.access_statements.push(vec![sql.into()]);
            }
            return;
        };
        if let Some(assignment) = arguments.strip_prefix(b"SET ") {
            self.settings
                .push(StoredSetting { command: command.into(), assignment: assignment.into() });
        } else if arguments.starts_with(b"OWNER TO ") || starts_with_any(&["GRANT ", "REVOKE "]) {
            self.access_statements.push(vec![command.into(), arguments.into()]);
        }
    }

    pub fn format_access_statements(&self, database_name: &str) -> Vec<u8> {
        let target = format!(" DATABASE {} ", escape_identifier(database_name));
        let statements = self.access_statements.iter().map(|parts| parts.join(target.as_bytes()));
        statements.flat_map(|sql| [sql, b"\n".into()]).flatten().collect()
    }
}

impl StoredSetting {
    pub fn get_name(&self) -> String {
        let (name, _) = split_bytes(&self.assignment, b" TO ").unwrap_or_default();
        String::from_utf8_lossy(name).replace('"', "")
    }

    pub fn format_statement(&self, database_name: &str) -> Vec<u8> {
        let target = format!(" DATABASE {} SET ", escape_identifier(database_name));
        [&self.command, target.as_bytes(), &self.assignment, b"\n"].concat()
    }
}

fn split_bytes<'a>(bytes: &'a [u8], separator: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    let index = bytes.windows(separator.len()).position(|window| window == separator)?;
    Some((&bytes[..index], &bytes[index + separator.len()..]))
}
