//! Tests of the whole engine against the tenant model. They are unit tests because the deliberate
//! faults exist only under `cfg(test)`.

mod collected_ranges;
mod fuzz;
mod manifest_damage;
mod model;
mod replica;
mod scenarios;
