//! Finds the files of one crate that import each other with `use`, directly or through other files.
//!
//! An import of a re-exported name counts as an import of the file that defines it. A module and
//! its own submodules are one unit, so imports between them do not count.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use petgraph::{algo::tarjan_scc, graphmap::DiGraphMap};
use syn::{Item, UseTree, Visibility};

/// The segments of a path after `crate`.
type ItemPath = Vec<String>;

struct Import {
    path: ItemPath,
    is_reexport: bool,
}

/// Returns the modules of each cycle. `sources` has each file's path below `src`, and its text.
pub fn find_cycles(sources: &[(PathBuf, String)]) -> Result<Vec<Vec<String>>> {
    let mut modules = BTreeMap::new();
    for (file_path, text) in sources {
        let module = get_module_path(file_path);
        let imports =
            parse_imports(&module, text).with_context(|| format!("cannot parse {file_path:?}"))?;
        modules.entry(module).or_insert(imports);
    }
    let mut graph = DiGraphMap::<&ItemPath, ()>::new();
    for (module, imports) in &modules {
        for import in imports.iter().filter(|import| !import.is_reexport) {
            let target = find_defining_module(&modules, &import.path);
            if !target.starts_with(module) && !module.starts_with(target) {
                graph.add_edge(module, target, ());
            }
        }
    }
    let cycles = tarjan_scc(&graph).into_iter().filter(|component| component.len() > 1);
    let format_cycle = |mut cycle: Vec<&ItemPath>| {
        cycle.sort();
        cycle.iter().map(|module| module.join("::")).collect()
    };
    Ok(cycles.map(format_cycle).collect())
}

fn get_module_path(file_path: &Path) -> ItemPath {
    let path = file_path.with_extension("");
    let segments = path.iter().map(|segment| segment.to_string_lossy().into_owned());
    segments.filter(|segment| !["lib", "main", "mod"].contains(&segment.as_str())).collect()
}

fn parse_imports(module: &ItemPath, text: &str) -> Result<Vec<Import>> {
    let mut imports = Vec::new();
    for item in syn::parse_file(text)?.items {
        if let Item::Use(item) = item {
            let is_reexport = !matches!(item.vis, Visibility::Inherited);
            let paths = expand_use_tree(module.clone(), &item.tree);
            imports.extend(paths.into_iter().map(|path| Import { path, is_reexport }));
        }
    }
    Ok(imports)
}

/// A path into another crate stays below `prefix`, and so resolves to the importing module.
fn expand_use_tree(mut prefix: ItemPath, tree: &UseTree) -> Vec<ItemPath> {
    let (segment, rest) = match tree {
        UseTree::Path(path) => (&path.ident, Some(&path.tree)),
        UseTree::Name(name) => (&name.ident, None),
        UseTree::Rename(rename) => (&rename.ident, None),
        UseTree::Glob(_) => return vec![prefix],
        UseTree::Group(group) => {
            return group.items.iter().flat_map(|it| expand_use_tree(prefix.clone(), it)).collect();
        }
    };
    match segment.to_string().as_str() {
        "crate" => prefix.clear(),
        "super" => drop(prefix.pop()),
        "self" => {}
        name => prefix.push(name.to_owned()),
    }
    match rest {
        Some(rest) => expand_use_tree(prefix, rest),
        None => vec![prefix],
    }
}

fn find_defining_module<'a>(
    modules: &'a BTreeMap<ItemPath, Vec<Import>>,
    path: &[String],
) -> &'a ItemPath {
    let mut prefixes = (0..=path.len()).rev().map(|length| &path[..length]);
    let (module, imports) =
        prefixes.find_map(|prefix| modules.get_key_value(prefix)).expect("the crate has a root");
    let name = path.get(module.len());
    match imports.iter().find(|it| it.is_reexport && it.path.last() == name && it.path != path) {
        Some(reexport) => find_defining_module(modules, &reexport.path),
        None => module,
    }
}

#[test]
fn find_a_cycle_through_a_reexport_and_a_submodule() {
    let find = |leaf_text: &str| {
        let sources = [
            ("lib.rs", "pub use a::A;"),
            ("a.rs", "use crate::b::{self, c::C}; use std::fs;"),
            ("b/mod.rs", "use c::C;"),
            ("b/c.rs", leaf_text),
        ];
        find_cycles(&sources.map(|(path, text)| (path.into(), text.into()))).unwrap()
    };
    assert_eq!(find("use crate::A;"), [["a", "b::c"]]);
    assert!(find("use super::B;").is_empty());
}
