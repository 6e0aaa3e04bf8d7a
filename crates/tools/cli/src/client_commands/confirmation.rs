//! Asks before a destructive action.
//!
//! Invariant: names can be reused while a question is open, so the action applies only to the tenant
//! and timelines that had them when it was asked.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use pagefork_sdk::{ApiClient, Branch, Precondition};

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

/// Returns a client that acts only on the tenant with `tenant_id`.
pub fn restrict_to_tenant(client: &ApiClient, tenant_id: u64) -> ApiClient {
    client
        .with_precondition(&Precondition { tenant_id: Some(tenant_id), ..Precondition::default() })
}

/// Returns a client that acts only on `fork`, and only while that has a TTL.
pub fn restrict_to_temporary_fork(client: &ApiClient, fork: &Branch) -> ApiClient {
    client.with_precondition(&create_temporary_fork_precondition(fork))
}

pub fn create_temporary_fork_precondition(fork: &Branch) -> Precondition {
    Precondition {
        tenant_id: Some(fork.tenant_id),
        branch_id: Some(fork.id),
        has_ttl: true,
        ..Precondition::default()
    }
}

/// Returns the precondition for removing the data of `branch`.
pub async fn create_removal_precondition(
    client: &ApiClient,
    tenant: &str,
    branch: &Branch,
    purge: bool,
) -> Precondition {
    // A token that cannot read the retention period cannot restore a branch either.
    let has_retention =
        async || client.get_usage(tenant).await.is_ok_and(|it| it.retention_seconds > 0);
    Precondition {
        tenant_id: Some(branch.tenant_id),
        timeline_id: Some(branch.timeline_id),
        restorable: !purge && !branch.is_throwaway() && has_retention().await,
        ..Precondition::default()
    }
}

impl Output {
    /// Returns whether [`Self::confirm_action`] waits for an answer.
    pub fn is_interactive(&self) -> bool {
        !self.is_confirmed && io::stdin().is_terminal() && io::stderr().is_terminal()
    }

    /// Fails unless the user agrees to `action`, which is an imperative without punctuation.
    pub fn confirm_action(&self, action: &str, consequence: Consequence) -> Result<()> {
        let (action, is_permanent) = (escape_text(action), consequence == Consequence::Permanent);
        if !self.is_interactive() {
            ensure!(
                self.is_confirmed || !is_permanent,
                "{action}: this cannot be undone; pass --yes to confirm it"
            );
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
