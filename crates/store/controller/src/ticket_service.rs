//! Issues the tickets of changes, and proposes a change under its ticket.

use std::{sync::Arc, time::Duration};

use pagefork_protocol::ticket::{IssueTicket, Ticket};
use pagefork_types::Result;

use crate::{Controller, state::Command};

/// Exceeds the time for which a node retries a request.
const TICKET_LIFETIME: Duration = Duration::from_secs(60);

impl Controller {
    pub(crate) async fn issue_ticket(self: Arc<Self>, _: IssueTicket) -> Result<Ticket> {
        self.group.check_leadership()?;
        let current_time = self.group.wait_for_current_time().await?;
        // The state's time stays ahead after the clocks have been set back.
        let time = current_time.max(self.state_machine.read_state().get_time());
        Ok(Ticket { deadline: time + TICKET_LIFETIME, nonce: self.random.generate_u64() })
    }

    pub(crate) async fn propose_once(&self, ticket: Ticket, command: Command) -> Result<()> {
        self.group.propose(Command::ApplyOnce { ticket, command: Box::new(command) }).await?
    }
}
