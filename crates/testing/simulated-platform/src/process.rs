//! A simulated process.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{SimulatedDisk, cpu::Cpu};

/// The identity of one process. The disk defines its lifetime, so that a crash can happen in the
/// middle of a blocking job.
#[derive(Clone)]
pub(crate) struct Process {
    pub host_name: Arc<str>,
    pub disk: SimulatedDisk,
    pub cpu: Arc<Mutex<Cpu>>,
    pub process_id: u64,
}

impl Process {
    pub fn is_alive(&self) -> bool {
        self.disk.get_process_id() == self.process_id
    }
}
