//! An optional ID in eight bytes, which keeps an idle timeline small.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// Holds the ID's complement, so `u64::MAX` reads as `None`. It is serialized as an `Option<u64>`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "Option<u64>", into = "Option<u64>")]
pub(crate) struct OptionalId(Option<NonZeroU64>);

impl OptionalId {
    pub fn get_value(self) -> Option<u64> {
        self.0.map(|complement| !complement.get())
    }
}

impl From<Option<u64>> for OptionalId {
    fn from(id: Option<u64>) -> Self {
        Self(id.and_then(|id| NonZeroU64::new(!id)))
    }
}

impl From<OptionalId> for Option<u64> {
    fn from(id: OptionalId) -> Self {
        id.get_value()
    }
}
