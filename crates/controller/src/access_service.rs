//! Serves the token keys and the audit log.

use std::sync::Arc;

use pagefork_protocol::{
    audit::ListAuditEvents,
    keys::{GetTokenKeys, TokenKeys},
};
use pagefork_rpc::Router;

use crate::{Controller, state::Command};

pub(crate) fn add_routes(controller: &Arc<Controller>, router: &mut Router) {
    router.add_route(controller.clone(), async |controller: Arc<Controller>, _: GetTokenKeys| {
        controller.group.confirm_leadership().await?;
        Ok(controller.get_token_keys())
    });
    router.add_route(controller.clone(), async |controller: Arc<Controller>, change| {
        controller.group.propose(Command::ChangeTokenKeys(change)).await??;
        Ok(controller.get_token_keys())
    });
    router.add_route(controller.clone(), async |controller: Arc<Controller>, batch| {
        controller.group.propose(Command::AppendAuditEvents(batch)).await?
    });
    router.add_route(
        controller.clone(),
        async |controller: Arc<Controller>, request: ListAuditEvents| {
            controller.group.confirm_leadership().await?;
            let audit_log = controller.state_machine.read_state().audit_log.clone();
            Ok(audit_log.list_events(&request))
        },
    );
}

impl Controller {
    fn get_token_keys(&self) -> TokenKeys {
        self.state_machine.read_state().membership.get_map().token_keys.clone()
    }
}
