//! A simulated clock, network and disk, with fault injection.
