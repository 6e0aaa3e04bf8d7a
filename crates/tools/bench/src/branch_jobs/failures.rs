//! When jobs failed, and with which messages. A job of the peak profile can fail minutes after its arrival.

use std::{collections::BTreeMap, ops::Range, time::SystemTime};

use serde::{Deserialize, Serialize};

use crate::harness::get_unix_seconds;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Failures {
    counts_by_unix_second: BTreeMap<u64, u64>,
    /// A word with a digit is replaced, because it is a job's own name or number.
    pub counts_by_message: BTreeMap<String, u64>,
}

impl Failures {
    pub fn record_failure(&mut self, message: &str, time: SystemTime) {
        let replace_name = |word| if str::contains(word, char::is_numeric) { "_" } else { word };
        let message = Vec::from_iter(message.split(' ').map(replace_name)).join(" ");
        *self.counts_by_message.entry(message).or_default() += 1;
        *self.counts_by_unix_second.entry(get_unix_seconds(time) as u64).or_default() += 1;
    }

    pub fn add_failures(&mut self, other: &Self) {
        for (second, count) in &other.counts_by_unix_second {
            *self.counts_by_unix_second.entry(*second).or_default() += count;
        }
        for (message, count) in &other.counts_by_message {
            *self.counts_by_message.entry(message.clone()).or_default() += count;
        }
    }

    pub fn count_in_period(&self, unix_seconds: Range<u64>) -> u64 {
        self.counts_by_unix_second.range(unix_seconds).map(|(_, count)| count).sum()
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn group_failures_by_time_and_by_message_without_names() {
        let [mut sum, mut other] = [(); 2].map(|()| Failures::default());
        sum.record_failure("job-1: Fork: unavailable", UNIX_EPOCH + Duration::from_secs(59));
        other.record_failure("job-2: Fork: unavailable", UNIX_EPOCH + Duration::from_secs(60));
        sum.add_failures(&other);
        assert_eq!([0..60, 0..61, 61..120].map(|period| sum.count_in_period(period)), [1, 2, 0]);
        assert_eq!(sum.counts_by_message, [("_ Fork: unavailable".to_owned(), 2)].into());
    }
}
