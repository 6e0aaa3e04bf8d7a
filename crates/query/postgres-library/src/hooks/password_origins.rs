//! Stores the origin of each password: the text that the proxy gave to the session that set it.
//!
//! A role's file has a line `VERIFIER ORIGIN` for its committed password, and one for its replacement.
//! So the origin is known whether or not the commit record follows.

use std::{fs, io};

use crate::bindings::Oid;

const ORIGIN_DIRECTORY: &str = "pg_wal/pagefork.password_origins";
/// Exists if the passwords without an origin were set before role logins existed.
const REQUIREMENT_PATH: &str = "pg_wal/pagefork.password_origins.required";

fn format_path(role_id: Oid) -> String {
    format!("{ORIGIN_DIRECTORY}/{role_id}")
}

pub fn require_origins() -> io::Result<()> {
    fs::write(REQUIREMENT_PATH, "")
}

/// Returns the line of `verifier`, or `None` if that password must open nothing. The line has no origin
/// if an earlier release accepted the password.
pub fn find_line(role_id: Oid, verifier: &str) -> io::Result<Option<String>> {
    let text = match fs::read_to_string(format_path(role_id)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            return Ok((!fs::exists(REQUIREMENT_PATH)?).then(|| verifier.into()));
        }
        result => result?,
    };
    Ok(text.lines().rfind(|line| line.split(' ').next() == Some(verifier)).map(str::to_owned))
}

pub fn add_line(
    role_id: Oid,
    committed_verifier: &str,
    new_verifier: &str,
    origin: &str,
) -> io::Result<()> {
    let committed_line = find_line(role_id, committed_verifier)?.unwrap_or_default();
    let temporary_path = format!("{ORIGIN_DIRECTORY}/new");
    fs::create_dir_all(ORIGIN_DIRECTORY)?;
    fs::write(&temporary_path, format!("{committed_line}\n{new_verifier} {origin}"))?;
    fs::rename(temporary_path, format_path(role_id))
}

/// Follows the commit of the role's drop.
pub fn remove_file(role_id: Oid) -> io::Result<()> {
    fs::remove_file(format_path(role_id))
}
