//! Seeded random streams and skewed distributions.

use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};
use rand_distr::{Distribution, Zipf};

pub type Random = Xoshiro256PlusPlus;

/// Returns a stream that depends only on `seed` and `path`.
pub fn create_random(seed: u64, path: &[u64]) -> Random {
    path.iter().fold(Random::seed_from_u64(seed), |mut random, component| {
        Random::seed_from_u64(random.next_u64() ^ component)
    })
}

/// Returns `count` descending shares that follow a power law and sum to 1. The first is
/// `first_share`, or `1 / count` if that is greater.
pub fn compute_power_law_shares(count: usize, first_share: f64) -> Vec<f64> {
    let list_weights = |exponent: f64| (1..=count).map(move |rank| (rank as f64).powf(-exponent));
    let (mut low_exponent, mut high_exponent) = (0.0, 16.0);
    for _ in 0..40 {
        let exponent = (low_exponent + high_exponent) / 2.0;
        if 1.0 / list_weights(exponent).sum::<f64>() < first_share {
            low_exponent = exponent;
        } else {
            high_exponent = exponent;
        }
    }
    let total_weight: f64 = list_weights(low_exponent).sum();
    list_weights(low_exponent).map(|weight| weight / total_weight).collect()
}

/// A Zipf distribution over `0..count` whose popular values are not adjacent.
pub struct ScrambledZipf {
    ranks: Zipf<f64>,
    count: u64,
}

impl ScrambledZipf {
    /// The exponent of YCSB.
    const EXPONENT: f64 = 0.99;
    /// A prime greater than any `count`, so that multiplication permutes the ranks.
    const MULTIPLIER: u64 = 2_654_435_761;

    pub fn new(count: u64) -> Self {
        assert!((1..Self::MULTIPLIER).contains(&count), "count={count} is out of range");
        Self { ranks: Zipf::new(count as f64, Self::EXPONENT).expect("count is positive"), count }
    }

    pub fn sample_value(&self, random: &mut Random) -> u64 {
        self.ranks.sample(random) as u64 * Self::MULTIPLIER % self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_first_rank_its_share() {
        let shares = compute_power_law_shares(500, 0.2);
        assert!((shares[0] - 0.2).abs() < 1e-6);
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert_eq!(compute_power_law_shares(2, 0.2), [0.5, 0.5]);
    }
}
