//! The kinds of faults, and their default weights.

use pagefork_protocol::cluster::NodeRole;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    PowerLoss,
    /// Between two disk operations of one blocking job.
    PowerLossDuringWrite,
    LogQuorumLoss,
    RolePowerLoss,
    ClusterPowerLoss,
    Pause,
    Isolation,
    Partition,
    OneWayPartition,
    /// Cuts one client from one server.
    LinkCut,
    ConnectionReset,
    SlowNetwork,
    /// Delays everything that one host sends or receives.
    SlowLink,
    PacketLoss,
    /// Throttles one host, and charges it for messages and handshakes.
    SlowCpu,
    SlowDisk,
    DiskErrors,
    FullDisk,
    ClockJump,
    Wipe,
    Rollback,
    BitFlip,
    /// See [`FaultInjector::lose_acknowledged_entries`].
    LostAcknowledgements,
    /// See [`FaultInjector::isolate_stale_leader`].
    StaleLeader,
}

impl Fault {
    pub fn may_disconnect_client(self, role: NodeRole) -> bool {
        use Fault::*;
        matches!(
            self,
            Isolation
                | Partition
                | OneWayPartition
                | LinkCut
                | SlowNetwork
                | PacketLoss
                | StaleLeader
        ) || (matches!(self, Pause | ConnectionReset | SlowCpu) && role == NodeRole::Query)
    }
}

pub const FAULT_WEIGHTS: [(Fault, u32); 25] = [
    (Fault::Crash, 4),
    (Fault::PowerLoss, 4),
    (Fault::PowerLossDuringWrite, 8),
    (Fault::LogQuorumLoss, 1),
    (Fault::RolePowerLoss, 2),
    (Fault::ClusterPowerLoss, 1),
    (Fault::Pause, 4),
    (Fault::Isolation, 4),
    (Fault::Partition, 2),
    (Fault::OneWayPartition, 3),
    (Fault::LinkCut, 3),
    (Fault::ConnectionReset, 6),
    (Fault::SlowNetwork, 1),
    (Fault::SlowLink, 2),
    (Fault::PacketLoss, 2),
    (Fault::SlowCpu, 2),
    (Fault::SlowDisk, 3),
    (Fault::DiskErrors, 3),
    (Fault::FullDisk, 2),
    (Fault::ClockJump, 2),
    (Fault::Wipe, 2),
    (Fault::Rollback, 2),
    (Fault::BitFlip, 2),
    (Fault::LostAcknowledgements, 2),
    (Fault::StaleLeader, 3),
];
