//! Compares a benchmark's figures with its targets.

use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct Target {
    name: String,
    value: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    at_least: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    at_most: Option<f64>,
    met: bool,
}

impl Target {
    pub fn require_at_least(name: impl Into<String>, value: f64, bound: f64) -> Self {
        let met = value.is_finite() && value >= bound;
        Self { name: name.into(), value, at_least: Some(bound), at_most: None, met }
    }

    pub fn require_at_most(name: impl Into<String>, value: f64, bound: f64) -> Self {
        Self { name: name.into(), value, at_least: None, at_most: Some(bound), met: value <= bound }
    }
}

/// The last line of a benchmark. A wrong answer ends the benchmark with an error instead.
#[derive(Debug, Serialize)]
pub struct TargetReport<F> {
    benchmark: &'static str,
    #[serde(flatten)]
    figures: F,
    /// The pages that were read from a storage node and compared with the model.
    verified_pages: u64,
    targets_met: bool,
    targets: Vec<Target>,
}

impl<F> TargetReport<F> {
    pub fn new(
        benchmark: &'static str,
        figures: F,
        verified_pages: u64,
        targets: Vec<Target>,
    ) -> Self {
        for Target { name, value, met, .. } in &targets {
            eprintln!("{} {name}: {value:.3}", if *met { "met   " } else { "MISSED" });
        }
        let targets_met = targets.iter().all(|target| target.met);
        Self { benchmark, figures, verified_pages, targets_met, targets }
    }
}
