//! In-memory layers and layer files.
