//! A script that creates its database and connects to it, as that of `pg_dump --create` does. The
//! import's target takes the place of that database.

use anyhow::{Result, ensure};
use tokio::io::{AsyncBufRead, AsyncBufReadExt};

use crate::{
    properties::{DatabaseLocale, escape_identifier},
    splitter::{EncodedStatement, PostgresSplitter, list_tokens, split_keywords},
};

pub struct ScriptDatabase {
    pub name: String,
    pub locale: Option<DatabaseLocale>,
    /// The `\connect` commands that are still expected. Only these precede every object of the script.
    connect_count: usize,
}

impl ScriptDatabase {
    /// Reads the statements of `input` up to the first that concerns neither the session nor a database,
    /// and appends them to `prefix`.
    pub async fn read_prefix(
        input: &mut (impl AsyncBufRead + Unpin),
        prefix: &mut Vec<u8>,
    ) -> Result<Option<Self>> {
        let (mut database, mut splitter) = (None::<Self>, PostgresSplitter::default());
        while let length @ 1.. = input.read_until(b'\n', prefix).await? {
            let line = &prefix[prefix.len() - length..];
            if splitter.is_between_statements() && line.trim_ascii().starts_with(b"\\") {
                if let Some(database) = &mut database {
                    database.connect_count += usize::from(database.is_connect_command(line));
                }
                continue;
            }
            splitter.add_input(line);
            while let Some(EncodedStatement { bytes, .. }) = splitter.take_statement()? {
                let sql = String::from_utf8_lossy(&bytes);
                let keywords = split_keywords(&sql);
                match Vec::from_iter(keywords.iter().map(String::as_str))[..] {
                    ["create", "database", _, ..] if database.is_none() => {
                        database = Some(Self::parse_creation(&sql)?);
                    }
                    ["set", ..] | ["select", "pg_catalog", ".", "set_config", ..] => {}
                    _ if split_at_name(&sql).is_some() => {}
                    _ => return Ok(database.filter(|it| it.connect_count > 0)),
                }
            }
        }
        Ok(database.filter(|it| it.connect_count > 0))
    }

    fn parse_creation(sql: &str) -> Result<Self> {
        let (_, name, options) = split_at_name(sql).expect("a name follows CREATE DATABASE");
        let options = options.strip_prefix(" WITH TEMPLATE = template0").unwrap_or(options);
        let has_options = !split_keywords(options).is_empty();
        let locale = has_options.then(|| DatabaseLocale::parse_options(options)).transpose()?;
        Ok(Self { name, locale, connect_count: 0 })
    }

    fn is_connect_command(&self, line: &[u8]) -> bool {
        let (line, name) = (String::from_utf8_lossy(line), &self.name);
        let Some(("\\c" | "\\connect", argument)) = line.trim().split_once(' ') else {
            return false;
        };
        let spellings = [
            name.clone(),
            format!("\"{name}\""),
            format!("-reuse-previous=on \"dbname='{name}'\""),
        ];
        spellings.iter().any(|spelling| spelling == argument.trim_end_matches(';').trim())
    }

    /// Returns whether psql's command `line` starts a new session, or `None` if it is not supported.
    pub fn take_command(&mut self, line: &[u8]) -> Option<bool> {
        let is_connect = self.is_connect_command(line);
        // `pg_dump` selects this encoding for the name in the next `\connect`.
        (self.connect_count > 0 && (is_connect || line == b"\\encoding SQL_ASCII")).then(|| {
            self.connect_count -= usize::from(is_connect);
            is_connect
        })
    }

    /// Returns what replaces `sql` if it names the script's database. That is empty for its creation.
    pub fn adapt_statement(&self, sql: &str, target_name: &str) -> Result<Option<String>> {
        let Some((prefix, _, suffix)) =
            split_at_name(sql).filter(|(_, name, _)| *name == self.name)
        else {
            return Ok(None);
        };
        if let "create" | "drop" = &*split_keywords(prefix)[0] {
            ensure!(self.connect_count > 0, "the script is connected to database {:?}", self.name);
            return Ok(Some(String::new()));
        }
        Ok(Some(format!("{prefix}{}{suffix}", escape_identifier(target_name))))
    }
}

/// Returns the text before the name of the database that `sql` concerns, that name, and the rest.
fn split_at_name(sql: &str) -> Option<(&str, String, &str)> {
    const MAX_NAME_INDEX: usize = 12;
    let tokens = Vec::from_iter(list_tokens(sql).take(MAX_NAME_INDEX + 1));
    let keywords = Vec::from_iter(tokens.iter().map(|token| token.to_ascii_lowercase()));
    let index = match Vec::from_iter(keywords.iter().map(String::as_str))[..] {
        ["drop", "database", "if", "exists", ..] => 4,
        ["alter" | "create" | "drop", "database", ..] => 2,
        ["alter", "role" | "user", _, "in", "database", ..] => 5,
        ["comment" | "grant" | "revoke", ..] => {
            keywords.windows(2).position(|pair| pair == ["on", "database"])? + 2
        }
        _ => return None,
    };
    let token = tokens.get(index)?;
    let start = token.as_ptr().addr() - sql.as_ptr().addr();
    let name = if token.starts_with('"') { token.trim_matches('"') } else { &keywords[index] };
    Some((&sql[..start], name.into(), &sql[start + token.len()..]))
}
