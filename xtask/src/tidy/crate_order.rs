//! A crate depends only on crates of its own group or of an earlier one. Its tests may use any.

use std::path::Path;

use cargo_metadata::{DependencyKind, Package};

use crate::sources::get_group;

const GROUPS: [&str; 6] = ["common", "store", "query", "clients", "tools", "testing"];

/// A crate outside the groups comes after all of them.
fn get_rank(crate_directory: &Path) -> usize {
    let group = get_group(crate_directory);
    GROUPS.iter().position(|name| group == Some(name)).unwrap_or(GROUPS.len())
}

pub fn list_violations(package: &Package, crate_directory: &Path) -> Vec<String> {
    let rank = get_rank(crate_directory);
    (package.dependencies.iter())
        .filter(|dependency| dependency.kind != DependencyKind::Development)
        .filter(|it| it.path.as_ref().is_some_and(|path| get_rank(path.as_std_path()) > rank))
        .map(|dependency| format!("its dependency {} is in a later group", dependency.name))
        .collect()
}

#[test]
fn rank_crates_by_their_group() {
    let ranks = ["crates/common/types", "crates/store/log", "crates/query/query", "xtask"];
    assert_eq!(ranks.map(|path| get_rank(Path::new(path))), [0, 1, 2, 6]);
}
