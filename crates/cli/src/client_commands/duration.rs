//! Durations on the command line.

use jiff::{Span, SpanRelativeTo};

/// Parses whole seconds (`90`) or a duration with units (`15m`, `1h30m`, `7d`).
pub fn parse_seconds(text: &str) -> Result<u64, String> {
    let parse_span = || {
        let span: Span = text.parse().ok()?;
        let duration = span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        duration.as_secs().try_into().ok().filter(|_| duration.subsec_nanos() == 0)
    };
    let seconds = text.parse().ok().or_else(parse_span);
    seconds
        .ok_or_else(|| "expected whole seconds, or a duration such as 90s, 15m, 1h30m or 7d".into())
}

/// Combines an option that sets a value and a flag that removes it into a field of a PATCH request.
pub fn create_update(seconds: Option<u64>, is_removed: bool) -> Option<Option<u64>> {
    (is_removed || seconds.is_some()).then_some(seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_seconds_and_units() {
        for (text, expected_seconds) in [("0", 0), ("90", 90), ("1h30m", 5400), ("7d", 604_800)] {
            assert_eq!(parse_seconds(text), Ok(expected_seconds));
        }
        for text in ["", "-5", "-5m", "1.5", "500ms", "1 month", "soon"] {
            assert!(parse_seconds(text).is_err(), "text={text:?}");
        }
    }
}
