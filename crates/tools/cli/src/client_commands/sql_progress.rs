//! What `pagefork sql` knows of its script's effect without another request to the server.

use std::fmt::Display;

use anyhow::{Error, Result, bail};

#[derive(Default)]
pub struct ScriptProgress {
    has_completed_statement: bool,
    /// An overestimate: a keyword also counts in a string, a comment or a trigger's body.
    may_be_in_transaction: bool,
}

impl ScriptProgress {
    pub fn record_success(&mut self, sql: &str) {
        let is_any_of = |text: &str, keywords: &[&str]| {
            keywords.iter().any(|keyword| text.eq_ignore_ascii_case(keyword))
        };
        self.has_completed_statement = true;
        self.may_be_in_transaction = if self.may_be_in_transaction {
            let text = sql.trim_matches([' ', '\t', '\r', '\n', ';']);
            !is_any_of(
                text,
                &["commit", "commit transaction", "end", "end transaction", "rollback"],
            )
        } else {
            (sql.split(|character: char| !character.is_ascii_alphabetic()))
                .any(|word| is_any_of(word, &["begin", "savepoint", "start"]))
        };
    }

    /// For the failure of a request whose first statement starts at `line_number`.
    pub fn describe_request_error(&self, error: Error, line_number: impl Display) -> Error {
        match self.has_completed_statement {
            true => {
                error.context(format!("line {line_number}, after the earlier statements succeeded"))
            }
            false => error,
        }
    }

    /// Returns the result of a script whose statements all succeeded. `is_autocommit` is the result of a
    /// further request, which fails if the node has stopped since.
    pub fn check_final_state(&self, is_autocommit: Result<bool>) -> Result<()> {
        match is_autocommit {
            Ok(false) => bail!(
                "the input ended inside a transaction, which was rolled back; end it with COMMIT"
            ),
            Err(error) if self.may_be_in_transaction => bail!(
                "every statement succeeded, but it is unknown whether the input ended inside a \
                 transaction: {error:#}\nhint: the script may have been applied; check before repeating it"
            ),
            Ok(true) | Err(_) => Ok(()),
        }
    }
}
