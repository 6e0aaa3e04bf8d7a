use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one history of a cluster. A cluster that is rebuilt with the same addresses and join secret
/// assigns the same node IDs, tenant IDs and LSNs again, and only this ID tells the two apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BootstrapId {
    /// A node that has not joined yet, or a program that is not a node.
    #[default]
    Unknown,
    /// A release without bootstrap IDs wrote the data.
    Legacy,
    /// The random ID that a `Legacy` cluster received after its upgrade.
    Upgraded(u64),
    /// The random ID that a cluster received before its first node joined.
    Original(u64),
}

impl BootstrapId {
    /// Returns whether a node with this ID may replace it with `successor`.
    pub fn can_advance_to(self, successor: Self) -> bool {
        match self {
            Self::Unknown => successor != Self::Unknown,
            Self::Legacy => matches!(successor, Self::Upgraded(_)),
            Self::Upgraded(_) | Self::Original(_) => false,
        }
    }

    /// Returns whether two nodes may belong to the same history.
    pub fn is_compatible_with(self, other: Self) -> bool {
        self == other || self.can_advance_to(other) || other.can_advance_to(self)
    }

    pub fn is_final(self) -> bool {
        matches!(self, Self::Upgraded(_) | Self::Original(_))
    }
}

impl fmt::Display for BootstrapId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unknown => formatter.write_str("unknown"),
            Self::Legacy => formatter.write_str("legacy"),
            Self::Upgraded(id) | Self::Original(id) => write!(formatter, "{id:016x}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::BootstrapId::{Legacy, Original, Unknown, Upgraded};

    #[test]
    fn accept_legacy_data_only_in_an_upgraded_cluster() {
        for (first, second, expected) in [
            (Unknown, Original(1), true),
            (Unknown, Legacy, true),
            (Legacy, Legacy, true),
            (Legacy, Upgraded(1), true),
            (Legacy, Original(1), false),
            (Upgraded(1), Upgraded(2), false),
            (Original(1), Original(2), false),
        ] {
            assert_eq!(first.is_compatible_with(second), expected, "{first:?}, {second:?}");
            assert_eq!(second.is_compatible_with(first), expected, "{second:?}, {first:?}");
        }
    }
}
