//! Reads the formats that earlier releases stored. Nothing writes them.

mod manifest;
pub(crate) mod retained_set;
