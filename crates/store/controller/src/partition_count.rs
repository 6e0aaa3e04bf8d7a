//! How many log partitions a cluster has.

use std::str::FromStr;

use pagefork_types::{Error, Result, error};
use serde::{Deserialize, Serialize};

/// Stored in the controller's state. The first two variants are encoded as an `Option<u32>` is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartitionCount {
    /// Each log node leads one partition.
    #[default]
    PerNode,
    Fixed(u32),
    /// Each log node holds one replica. Fewer leaders make larger batches, which cost less CPU.
    PerReplicaSet,
}

impl PartitionCount {
    pub(crate) fn compute_count(self, log_node_count: usize, log_replica_count: u32) -> usize {
        match self {
            Self::PerNode => log_node_count,
            Self::Fixed(count) => count as usize,
            Self::PerReplicaSet => log_node_count.div_ceil(log_replica_count as usize),
        }
    }
}

impl FromStr for PartitionCount {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "per-node" => Ok(Self::PerNode),
            "per-replica-set" => Ok(Self::PerReplicaSet),
            _ => text.parse().map(Self::Fixed).map_err(|_| {
                error!(InvalidArgument, "expected a number, per-node or per-replica-set")
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use pagefork_types::codec;

    use super::*;

    #[test]
    fn decode_the_stored_option() {
        for (stored, expected) in [(None, "per-node"), (Some(300u32), "300")] {
            let count: PartitionCount = codec::decode(&codec::encode(&stored)).unwrap();
            assert_eq!(count, expected.parse().unwrap());
        }
    }
}
