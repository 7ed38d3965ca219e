//! Discrete distributions, written as `[value, weight]` lists.

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use serde::Deserialize;

/// Values with relative weights.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Vec<(T, f64)>")]
pub struct Distribution<T> {
    entries: Vec<(T, f64)>,
    weighted_index: WeightedIndex<f64>,
}

/// A list of weights is not a distribution.
#[derive(Debug, thiserror::Error)]
#[error("the weights {0:?} must be finite and not negative, and at least one must be positive")]
pub struct WeightError(Vec<f64>);

impl<T> TryFrom<Vec<(T, f64)>> for Distribution<T> {
    type Error = WeightError;

    fn try_from(mut entries: Vec<(T, f64)>) -> Result<Self, WeightError> {
        let weights: Vec<f64> = entries.iter().map(|entry| entry.1).collect();
        let weight_sum: f64 = weights.iter().sum();
        if !weight_sum.is_finite() || weights.iter().any(|&weight| weight < 0.0) {
            return Err(WeightError(weights));
        }
        entries.retain(|entry| entry.1 > 0.0);
        entries.iter_mut().for_each(|entry| entry.1 /= weight_sum);
        match WeightedIndex::new(entries.iter().map(|entry| entry.1)) {
            Ok(weighted_index) => Ok(Self { entries, weighted_index }),
            Err(_) => Err(WeightError(weights)),
        }
    }
}

impl<T: Copy> Distribution<T> {
    /// Creates the distribution that always yields `value`.
    pub fn new_constant(value: T) -> Self {
        Self::try_from(vec![(value, 1.0)]).expect("1 is a valid weight")
    }

    /// The values that have a positive weight, with their probabilities.
    pub fn entries(&self) -> &[(T, f64)] {
        &self.entries
    }

    /// Draws a value.
    pub fn sample_value(&self, random: &mut impl Rng) -> T {
        self.entries[random.sample(&self.weighted_index)].0
    }
}
