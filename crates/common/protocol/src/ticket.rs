//! Makes a change of the controller apply at most once, however late a copy of its request arrives.

use pagefork_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::{Request, define_request};

/// The controller remembers a ticket's result until `deadline`, and refuses the ticket from then on. Both
/// rules compare with the time of its log, so the sender's clock takes no part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub deadline: Timestamp,
    pub nonce: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IssueTicket;
define_request!(105, IssueTicket => Ticket);

/// Every copy of one request carries the same ticket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ticketed<R> {
    pub ticket: Ticket,
    pub request: R,
}

impl<R: Request> Request for Ticketed<R> {
    const METHOD: u16 = R::METHOD;
    type Response = R::Response;
}
