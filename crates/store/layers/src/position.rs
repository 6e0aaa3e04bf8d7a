//! Positions on timelines, and the links between timelines.

use pagefork_protocol::retention::TimelineLink;
use pagefork_types::{Lsn, Result, TimelineId, ensure};

pub(crate) type Position = (TimelineId, Lsn);

/// The positions from `first` to `last`, inclusive. A range can span several timelines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct PositionRange {
    pub first: Position,
    pub last: Position,
}

pub(crate) fn validate_link(link: &TimelineLink) -> Result<()> {
    ensure!(
        link.parent_id.is_none_or(|parent_id| parent_id < link.id),
        InvalidArgument,
        "{link:?} must have a parent_id less than its id"
    );
    Ok(())
}
