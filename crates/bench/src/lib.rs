//! Benchmarks and the demo.
