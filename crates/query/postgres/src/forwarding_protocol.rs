//! The requests that a forwarding query node sends to the owner of a session's branch.

use bytes::Bytes;
use pagefork_protocol::define_request;
use serde::{Deserialize, Serialize};

use crate::session_request::SessionRequest;

/// Random.
pub type SessionId = u64;
/// The number of earlier bytes in one direction of a session.
pub type StreamOffset = u64;
/// Counts the changes of a session's route.
pub type RouteNumber = u64;

/// Is answered at once. The instance may start afterwards.
#[derive(Serialize, Deserialize)]
pub struct OpenSession(pub SessionId, pub SessionRequest);
define_request!(420, OpenSession => ());

/// No bytes mean that the client has closed its connection.
#[derive(Serialize, Deserialize)]
pub struct SendRequestBytes(pub SessionId, pub StreamOffset, pub Bytes);
define_request!(421, SendRequestBytes => ());

/// Waits for bytes. None mean that the session has ended.
#[derive(Serialize, Deserialize)]
pub struct ReceiveResponseBytes(pub SessionId, pub StreamOffset);
define_request!(422, ReceiveResponseBytes => Bytes);

/// Returns those of the sessions that have expired.
#[derive(Serialize, Deserialize)]
pub struct RenewSessions(pub Vec<SessionId>);
define_request!(423, RenewSessions => Vec<SessionId>);

/// Is answered when the session has ended, so that the owner notices the end of the RPC connection.
#[derive(Serialize, Deserialize)]
pub struct WatchSession(pub SessionId, pub RouteNumber);
define_request!(426, WatchSession => ());
