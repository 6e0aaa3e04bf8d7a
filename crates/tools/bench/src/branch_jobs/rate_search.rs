//! Finds the highest arrival rate that passes a trial: doubling, then bisection.

/// The search ends when the lowest failed rate is within this factor of the highest passed one.
const PRECISION: f64 = 1.08;
/// The search gives up below the first rate divided by this.
const MAX_DIVISOR: f64 = 1024.0;

pub struct RateSearch {
    first_rate: f64,
    highest_passed_rate: Option<f64>,
    lowest_failed_rate: Option<f64>,
}

impl RateSearch {
    pub fn new(first_rate: f64) -> Self {
        Self { first_rate, highest_passed_rate: None, lowest_failed_rate: None }
    }

    /// Returns the rate of the next trial, or `None` at the end of the search.
    pub fn get_next_rate(&self) -> Option<f64> {
        match (self.highest_passed_rate, self.lowest_failed_rate) {
            (None, None) => Some(self.first_rate),
            (Some(passed), None) => Some(passed * 2.0),
            (None, Some(failed)) => {
                Some(failed / 4.0).filter(|&rate| rate >= self.first_rate / MAX_DIVISOR)
            }
            (Some(passed), Some(failed)) => {
                (failed > passed * PRECISION).then(|| (passed * failed).sqrt())
            }
        }
    }

    pub fn record_trial(&mut self, rate: f64, has_passed: bool) {
        *if has_passed { &mut self.highest_passed_rate } else { &mut self.lowest_failed_rate } =
            Some(rate);
    }

    pub fn get_highest_passed_rate(&self) -> Option<f64> {
        self.highest_passed_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_rate(capacity: f64) -> Option<f64> {
        let mut search = RateSearch::new(250.0);
        while let Some(rate) = search.get_next_rate() {
            search.record_trial(rate, rate <= capacity);
        }
        search.get_highest_passed_rate()
    }

    #[test]
    fn find_capacity_above_and_below_first_rate() {
        for capacity in [3.0, 250.0, 5200.0] {
            let rate = search_rate(capacity).unwrap();
            assert!((capacity / PRECISION..=capacity).contains(&rate), "{rate} for {capacity}");
        }
        assert_eq!(search_rate(0.0), None);
    }
}
