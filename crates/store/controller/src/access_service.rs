//! Serves the token keys and the audit log.

use std::sync::Arc;

use pagefork_protocol::{
    audit::{FindLastSuccess, ListAuditEvents},
    keys::{ChangeTokenKeys, ChangedTokenKeys, GetTokenKeys, TokenKeys},
    ticket::Ticketed,
};
use pagefork_rpc::Router;
use pagefork_types::ensure;

use crate::{Controller, state::Command};

pub(crate) fn add_routes(controller: &Arc<Controller>, router: &mut Router) {
    router.add_route(controller.clone(), async |controller: Arc<Controller>, _: GetTokenKeys| {
        controller.group.confirm_leadership().await?;
        ensure!(
            controller.state_machine.read_state().membership.get_settings().is_some(),
            Unavailable,
            "the cluster has no keys until its founding is complete"
        );
        Ok(controller.get_token_keys())
    });
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            let command = Command::ChangeTokenKeys(ChangeTokenKeys::clone(&request));
            let (command, request_key) = match request {
                ChangeTokenKeys::Rotate { request_key, .. } => {
                    (Command::RotateTokenKey(request), Some(request_key))
                }
                ChangeTokenKeys::Retire { .. } | ChangeTokenKeys::Import(_) => (command, None),
                ChangeTokenKeys::RetireOnce { request_key, .. }
                | ChangeTokenKeys::RevokeOnce { request_key, .. } => {
                    (Command::ApplyWithKey { request_key, command: command.into() }, None)
                }
            };
            controller.propose_once(ticket, command).await?;
            let created_key = request_key
                .and_then(|key| controller.state_machine.read_state().find_created_key(key));
            Ok(ChangedTokenKeys { keys: controller.get_token_keys(), created_key })
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, Ticketed { ticket, request }| {
            controller.propose_once(ticket, Command::AppendAuditEvents(request)).await
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, request: ListAuditEvents| {
            controller.group.confirm_leadership().await?;
            let audit_log = controller.state_machine.read_state().audit_log.clone();
            Ok(audit_log.list_events(&request))
        },
    );
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, FindLastSuccess { action }| {
            controller.group.confirm_leadership().await?;
            let audit_log = controller.state_machine.read_state().audit_log.clone();
            Ok(audit_log.find_last_success(&action))
        },
    );
}

impl Controller {
    fn get_token_keys(&self) -> TokenKeys {
        self.state_machine.read_state().membership.get_map().token_keys.clone()
    }
}
