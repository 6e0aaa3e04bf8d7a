//! Adapts the statements of `pg_dumpall --roles-only` to a branch, which has the roles of its tokens
//! and permits no other superuser.

use std::collections::HashSet;

use crate::splitter::split_keywords;

/// A new role lacks these, and naming the absence can need a superuser.
const DEFAULT_ATTRIBUTES: [&str; 3] = ["NOSUPERUSER", "NOREPLICATION", "NOBYPASSRLS"];
const UNSUPPORTED_ATTRIBUTES: [&str; 2] = ["SUPERUSER", "REPLICATION"];

fn is_built_in_role(name: &str) -> bool {
    let unquoted_name = name.strip_prefix('"').and_then(|name| name.strip_suffix('"'));
    matches!(unquoted_name.unwrap_or(name), "postgres" | "pagefork_admin" | "pagefork_reader")
}

/// The state of one dump.
///
/// After each change of a role, the server lists the memberships of the session user again for the next check of a
/// privilege. So a role is created with its attributes, which needs no such check, and joined only at the end.
#[derive(Default)]
pub struct ClusterRoles {
    /// Each role and member of the earlier statements.
    memberships: HashSet<[String; 2]>,
    /// The role of the last `CREATE ROLE`, which has not run yet.
    pending_role: Option<String>,
    created_roles: Vec<String>,
}

impl ClusterRoles {
    /// Returns what must precede the dump's statement `next_sql`, which is empty at the dump's end.
    pub fn take_pending_creation(&mut self, next_sql: &str) -> Option<String> {
        let is_followed_by_attributes = |name: &mut String| {
            next_sql.get(..format!("ALTER ROLE {name} WITH").len()).is_some_and(|prefix| {
                split_keywords(prefix) == split_keywords(&format!("ALTER ROLE {name} WITH"))
            })
        };
        let name = self.pending_role.take_if(|name| !is_followed_by_attributes(name))?;
        Some(format!("CREATE ROLE {name}"))
    }

    /// Returns the last statement, because on the dump's server the superuser had the privileges of every role.
    pub fn take_final_grant(&mut self, has_self_grants: bool) -> Option<String> {
        let names = std::mem::take(&mut self.created_roles);
        (!names.is_empty()).then(|| match has_self_grants {
            true => "RESET pagefork_new_roles".into(),
            false => format!("GRANT {} TO SESSION_USER", names.join(", ")),
        })
    }
}

/// Returns what replaces `sql`, which is empty if nothing must run.
pub fn adapt_role_statement(sql: &str, roles: &mut ClusterRoles) -> Option<String> {
    // A doubled quote splits a name into two tokens.
    let is_same_name =
        |left: &String, right: &String| left.ends_with('"') && right.starts_with('"');
    let keywords =
        Vec::from_iter(split_keywords(sql).chunk_by(is_same_name).map(|parts| parts.concat()));
    match Vec::from_iter(keywords.iter().map(String::as_str))[..] {
        ["create", "role", name]
        | ["alter", "role", name, "with", ..]
        | ["grant", _, "to", name, ..]
        | ["grant", _, "on", "parameter", _, "to", name, ..]
            if is_built_in_role(name) =>
        {
            Some(String::new())
        }
        ["create", "role", name] => {
            roles.pending_role = Some(name.into());
            roles.created_roles.push(name.into());
            Some(String::new())
        }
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
            Some(match roles.pending_role.take() {
                Some(_) => format!("CREATE ROLE {name}{attributes}"),
                None => format!("{command}{attributes}"),
            })
        }
        ["grant", role, "to", member, ref options @ .., "granted", "by", _] => {
            if roles.memberships.insert([role, member].map(str::to_owned)) {
                return Some(sql.rsplit_once(" GRANTED BY ")?.0.into());
            }
            // All grants get one grantor, so a further one must only add options.
            let has_option = |option: [&str; 2]| options.windows(2).any(|pair| pair == option);
            let added_options = [
                has_option(["admin", "option"]).then_some("ADMIN OPTION"),
                has_option(["inherit", "true"]).then_some("INHERIT TRUE"),
                (!has_option(["set", "false"])).then_some("SET TRUE"),
            ];
            Some(match Vec::from_iter(added_options.into_iter().flatten()).join(", ") {
                list if list.is_empty() => list,
                list => format!("GRANT {role} TO {member} WITH {list}"),
            })
        }
        _ => None,
    }
}
