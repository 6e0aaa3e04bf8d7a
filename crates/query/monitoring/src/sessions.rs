use std::time::Duration;

use pagefork_protocol::tenant::Principal;
use serde::{Deserialize, Serialize};

pub const MAX_SQL_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
pub struct SessionReport {
    pub id: u64,
    pub phase: SessionPhase,
    pub holds_lock: bool,
    /// The running or last statement, with the duration of `phase`.
    pub statement: StatementReport,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct StatementReport {
    pub branch: String,
    pub principal: Principal,
    pub sql: String,
    pub duration: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionPhase {
    Active,
    Idle,
    IdleInTransaction,
}
