//! Support code for tests on real clusters.
