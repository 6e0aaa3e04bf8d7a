//! Runs the real nodes in a seeded simulation.
