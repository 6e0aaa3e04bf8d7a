//! Durations and times on the command line.

use jiff::{Span, SpanRelativeTo, Timestamp};

/// Parses whole seconds (`90`) or a duration with units (`15m`, `1h30m`, `7d`).
pub fn parse_seconds(text: &str) -> Result<u64, String> {
    // jiff reads a comma before a digit as a decimal separator, which makes `3,000s` three seconds.
    if text.split(',').skip(1).any(|rest| rest.starts_with(|next: char| next.is_ascii_digit())) {
        return Err("a number must not contain a comma; write 3000s or 1.5h".into());
    }
    let parse_span = || {
        let span: Span = text.parse().ok()?;
        let duration = span.to_duration(SpanRelativeTo::days_are_24_hours()).ok()?;
        duration.as_secs().try_into().ok().filter(|_| duration.subsec_nanos() == 0)
    };
    let seconds = text.parse().ok().or_else(parse_span);
    seconds
        .ok_or_else(|| "expected whole seconds, or a duration such as 90s, 15m, 1h30m or 7d".into())
}

/// Parses an RFC 3339 time, or a duration followed by `ago`, which counts from this machine's clock.
pub fn parse_time(text: &str) -> Result<Timestamp, String> {
    let time = match text.strip_suffix(" ago") {
        Some(duration) => parse_seconds(duration.trim()).ok().and_then(|seconds| {
            Timestamp::now().checked_sub(std::time::Duration::from_secs(seconds)).ok()
        }),
        None => text.parse().ok(),
    };
    time.ok_or_else(|| {
        "expected a time with its offset, such as 2027-01-06T08:00:00Z, or a duration such as '10 minutes ago'".into()
    })
}

/// Combines an option that sets a value and a flag that removes it into a field of a PATCH request.
pub fn create_update(seconds: Option<u64>, is_removed: bool) -> Option<Option<u64>> {
    (is_removed || seconds.is_some()).then_some(seconds)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_absolute_and_relative_times() {
        assert_eq!(parse_time("1970-01-01T01:00:00+01:00"), Ok(Timestamp::UNIX_EPOCH));
        for text in ["10 minutes ago", "10m ago", "600 ago"] {
            let (start, time, end) = (Timestamp::now(), parse_time(text), Timestamp::now());
            assert!(
                (start..=end).contains(&(time.unwrap() + Span::new().minutes(10))),
                "text={text:?}"
            );
        }
        for text in ["yesterday", "2027-01-06 08:00", "10 minutes", "99999999999999999 ago"] {
            assert!(
                parse_time(text).unwrap_err().contains("2027-01-06T08:00:00Z"),
                "text={text:?}"
            );
        }
    }

    #[test]
    fn refuse_a_comma_in_a_number() {
        for text in ["3,000s", "1,000 hours", "1,5h"] {
            assert!(parse_seconds(text).is_err(), "text={text:?}");
        }
        assert!(parse_time("1,500 minutes ago").is_err());
        assert_eq!(parse_seconds("1h, 30m"), Ok(5400));
    }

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
