//! The stages of a request, and the time that it has spent in each.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The request's own code runs, or the kernel has preempted it.
    Compute,
    /// The request can continue, but no thread has polled it yet.
    Thread,
    /// The log returns a branch's head, or confirms an owner.
    Lookup,
    /// Another writer has the branch's lock or turn.
    Lock,
    PageRead,
    Append,
    /// A rate quota, or the admission of a scan or of a statement's memory.
    Quota,
    /// A PostgreSQL instance starts, or waits for its turn to start.
    InstanceStart,
    /// A PostgreSQL process works on the request.
    Instance,
    /// The client, another query node, or a controller.
    Other,
}

impl Stage {
    pub const ALL: [Self; 10] = [
        Self::Compute,
        Self::Thread,
        Self::Lookup,
        Self::Lock,
        Self::PageRead,
        Self::Append,
        Self::Quota,
        Self::InstanceStart,
        Self::Instance,
        Self::Other,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Compute => "compute",
            Self::Thread => "thread",
            Self::Lookup => "lookup",
            Self::Lock => "lock",
            Self::PageRead => "page_read",
            Self::Append => "append",
            Self::Quota => "quota",
            Self::InstanceStart => "instance_start",
            Self::Instance => "instance",
            Self::Other => "other",
        }
    }
}

/// Nanoseconds by stage.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StageTimes(pub(crate) [u64; Stage::ALL.len()]);

impl StageTimes {
    pub const ZERO: Self = Self([0; Stage::ALL.len()]);

    pub fn add_duration(&mut self, stage: Stage, duration: Duration) {
        self[stage] += duration.as_nanos() as u64;
    }

    pub fn get_total(&self) -> Duration {
        Duration::from_nanos(self.0.iter().sum())
    }

    /// Omits the stages that took no time.
    pub fn list_durations(self) -> impl Iterator<Item = (Stage, Duration)> {
        let durations = Stage::ALL.into_iter().zip(self.0.map(Duration::from_nanos));
        durations.filter(|(_, duration)| !duration.is_zero())
    }
}

impl Index<Stage> for StageTimes {
    type Output = u64;

    fn index(&self, stage: Stage) -> &u64 {
        &self.0[stage as usize]
    }
}

impl IndexMut<Stage> for StageTimes {
    fn index_mut(&mut self, stage: Stage) -> &mut u64 {
        &mut self.0[stage as usize]
    }
}
