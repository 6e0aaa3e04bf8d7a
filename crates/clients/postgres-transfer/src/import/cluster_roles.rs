//! Adapts the statements of `pg_dumpall --roles-only` to a branch, which has the roles of its tokens
//! and permits no other superuser.

use crate::splitter::split_keywords;

/// A new role lacks these, and naming the absence can need a superuser.
const DEFAULT_ATTRIBUTES: [&str; 3] = ["NOSUPERUSER", "NOREPLICATION", "NOBYPASSRLS"];
const UNSUPPORTED_ATTRIBUTES: [&str; 2] = ["SUPERUSER", "REPLICATION"];

fn is_built_in_role(name: &str) -> bool {
    matches!(name.trim_matches('"'), "postgres" | "pagefork_admin" | "pagefork_reader")
}

/// Returns what replaces `sql`, which is empty if nothing must run.
pub fn adapt_role_statement(sql: &str) -> Option<String> {
    let keywords = split_keywords(sql);
    match Vec::from_iter(keywords.iter().map(String::as_str))[..] {
        ["create", "role", name]
        | ["alter", "role", name, "with", ..]
        | ["grant", _, "to", name, ..]
        | ["grant", _, "on", "parameter", _, "to", name, ..]
            if is_built_in_role(name) =>
        {
            Some(String::new())
        }
        // On the dump's server, the superuser had the privileges of every role.
        ["create", "role", _] => Some(format!("{} ROLE SESSION_USER", sql.trim_end_matches(';'))),
        ["alter", "role", name, "with", ..] => {
            let (command, attributes) = sql.split_at_checked(format!("ALTER ROLE {name}").len())?;
            let mut attributes = attributes.to_owned();
            for attribute in DEFAULT_ATTRIBUTES.iter().chain(&UNSUPPORTED_ATTRIBUTES) {
                let word = format!(" {attribute}");
                if UNSUPPORTED_ATTRIBUTES.contains(attribute) && attributes.contains(&word) {
                    eprintln!(
                        "warning: role {} is imported without {attribute}",
                        name.escape_debug()
                    );
                }
                attributes = attributes.replacen(&word, "", 1);
            }
            Some(format!("{command}{attributes}"))
        }
        ["grant", _, "to", .., "granted", "by", _] => {
            Some(sql.rsplit_once(" GRANTED BY ")?.0.into())
        }
        _ => None,
    }
}
