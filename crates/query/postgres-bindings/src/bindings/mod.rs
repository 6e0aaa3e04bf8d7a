//! The server's declarations. `generate-bindings.sh` writes one file for each major version.

#![allow(dead_code, non_camel_case_types, non_snake_case, non_upper_case_globals, clippy::all)]
#![allow(clippy::undocumented_unsafe_blocks)]

cfg_select! {
    feature = "postgres15" => { include!("postgres15.rs"); }
    feature = "postgres16" => { include!("postgres16.rs"); }
    feature = "postgres17" => { include!("postgres17.rs"); }
    _ => { include!("postgres18.rs"); }
}

#[cfg(feature = "postgres15")]
pub type RTEPermissionInfo = RangeTblEntry;
#[cfg(feature = "postgres15")]
pub type RelFileLocator = RelFileNode;
