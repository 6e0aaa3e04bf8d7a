//! Range tombstones.

use std::{collections::BTreeSet, convert::Infallible};

use pagefork_types::{Lsn, PageNumber, TimelineId};
use serde::{Deserialize, Serialize};

use crate::lineage::Ancestry;

/// Makes the pages `start..end` zeros on a timeline, before the writes at the same LSN.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Discard {
    pub timeline_id: TimelineId,
    pub lsn: Lsn,
    pub start: PageNumber,
    pub end: PageNumber,
}

pub(crate) type DiscardSet = BTreeSet<Discard>;

/// Returns the LSN of the newest discard of `page_number` that `ancestry` sees in `min_lsn..=max_lsn`.
pub(crate) fn find_discard(
    discards: &DiscardSet,
    ancestry: &Ancestry,
    page_number: PageNumber,
    min_lsn: Lsn,
    mut max_lsn: Lsn,
) -> Option<Lsn> {
    while !discards.is_empty() {
        let Ok(visible) = ancestry.find_visible(max_lsn, |step| {
            let (start, end) = (PageNumber::MAX, PageNumber::MAX);
            let bound = Discard { timeline_id: step.timeline_id, lsn: step.max_lsn, start, end };
            let last = discards.range(..=bound).next_back();
            Ok::<_, Infallible>(last.map(|discard| (discard.timeline_id, discard)))
        });
        let (step, newest) = visible?;
        let candidates = discards.range(..=newest).rev();
        for discard in candidates.take_while(|discard| discard.timeline_id == step.timeline_id) {
            if discard.lsn < min_lsn {
                return None;
            }
            if (discard.start..discard.end).contains(&page_number) {
                return Some(discard.lsn);
            }
        }
        max_lsn = Lsn(step.timeline_id.0.checked_sub(1)?);
    }
    None
}
