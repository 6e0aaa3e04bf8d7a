//! Fails a seed in which a storage node fences a segment as diverged.
//!
//! No seed's faults make the log lose an acknowledged record, so every fence is a violation. A restart
//! clears a fence, and polling would miss a short one, so the check observes the node's log event.

use tracing::{Event, Level, Subscriber};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, registry::LookupSpan};

/// Its only other error event, a malformed record, is a violation too.
/// `planted-bugs/false-divergence.patch` tests that a fence has this target.
const FENCE_EVENT_TARGET: &str = "pagefork_storage::ingest";

struct FenceCheck;

impl<S: Subscriber> Layer<S> for FenceCheck {
    fn on_event(&self, event: &Event, _: Context<S>) {
        panic!("a storage node fenced a segment or rejected a malformed record: {event:?}");
    }
}

pub fn create_fence_check<S: Subscriber + for<'a> LookupSpan<'a>>() -> impl Layer<S> {
    FenceCheck.with_filter(Targets::new().with_target(FENCE_EVENT_TARGET, Level::ERROR))
}
