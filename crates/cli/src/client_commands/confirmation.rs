//! Asks before a destructive action.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};

use super::output::{Output, escape_text};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Consequence {
    /// A person is asked. A script proceeds, because the action is routine or can be undone.
    Routine,
    /// A person is asked, and a script must pass `--yes`.
    Permanent,
}

impl Consequence {
    pub fn of_deletion(purge: bool) -> Self {
        if purge { Self::Permanent } else { Self::Routine }
    }
}

impl Output {
    /// Fails unless the user agrees to `action`, which is an imperative without punctuation.
    pub fn confirm_action(&self, action: &str, consequence: Consequence) -> Result<()> {
        let (action, is_permanent) = (escape_text(action), consequence == Consequence::Permanent);
        if self.is_confirmed {
            return Ok(());
        }
        if !(io::stdin().is_terminal() && io::stderr().is_terminal()) {
            ensure!(!is_permanent, "{action}: this cannot be undone; pass --yes to confirm it");
            return Ok(());
        }
        eprint!("{action}?{} [y/N] ", if is_permanent { " This cannot be undone." } else { "" });
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        let is_agreed = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
        ensure!(is_agreed, "cancelled; nothing was changed");
        Ok(())
    }
}
