//! `branch tree`. A branch's parent may be deleted, and the parents that earlier releases stored can form a cycle.
//! Each branch appears once.

use std::{
    collections::{HashMap, HashSet},
    io::{self, Write},
};

use pagefork_sdk::Branch;
use serde::Serialize;

use super::output::{Output, escape_text};

#[derive(Serialize)]
struct TreeEntry<'a> {
    #[serde(flatten)]
    branch: &'a Branch,
    depth: usize,
    #[serde(skip)]
    is_last_child: bool,
}

/// The JSON form is a list in the printed order, because parsers limit how deeply objects nest.
pub fn print_tree(branches: &[Branch], output: &mut Output) -> io::Result<()> {
    let entries = order_depth_first(branches);
    if output.is_json {
        return output.print_json(&entries);
    }
    write_tree(entries, &mut output.writer)
}

fn write_tree(entries: Vec<TreeEntry>, writer: &mut impl Write) -> io::Result<()> {
    let branch_ids: HashSet<_> = entries.iter().map(|entry| Some(entry.branch.id)).collect();
    let mut indentation = Vec::new();
    for TreeEntry { branch, depth, is_last_child } in entries {
        indentation.truncate(depth.saturating_sub(1));
        let name = escape_text(&branch.name);
        match (depth, &branch.parent) {
            (0, None) => writeln!(writer, "{name}")?,
            (0, Some(parent)) => {
                let prefix = if branch_ids.contains(&branch.parent_id) { "" } else { "a former " };
                writeln!(writer, "{name} (from {prefix}{})", escape_text(parent))?;
            }
            _ => {
                let (connector, child_indentation) =
                    if is_last_child { ("└── ", "    ") } else { ("├── ", "│   ") };
                writeln!(writer, "{}{connector}{name}", indentation.concat())?;
                indentation.push(child_indentation);
            }
        }
    }
    Ok(())
}

fn order_depth_first(branches: &[Branch]) -> Vec<TreeEntry<'_>> {
    let branch_ids: HashSet<_> = branches.iter().map(|branch| branch.id).collect();
    let find_parent = |branch: &Branch| branch.parent_id.filter(|id| branch_ids.contains(id));
    let mut children_by_parent = HashMap::<u64, Vec<&Branch>>::new();
    for branch in branches {
        if let Some(parent_id) = find_parent(branch) {
            children_by_parent.entry(parent_id).or_default().push(branch);
        }
    }

    // A branch with a parent becomes a root only if a cycle kept it from being visited.
    let mut roots: Vec<_> = branches.iter().collect();
    roots.sort_by_key(|branch| (find_parent(branch).is_some(), branch.id));
    let mut visited_ids = HashSet::new();
    let mut entries = Vec::with_capacity(branches.len());
    for root in roots {
        let root_entry = TreeEntry { branch: root, depth: 0, is_last_child: true };
        let mut stack = Vec::from_iter(visited_ids.insert(root.id).then_some(root_entry));
        while let Some(entry) = stack.pop() {
            let children = children_by_parent.remove(&entry.branch.id).unwrap_or_default();
            let children = children.into_iter().rev().filter(|child| visited_ids.insert(child.id));
            stack.extend(children.enumerate().map(|(index, branch)| TreeEntry {
                branch,
                depth: entry.depth + 1,
                is_last_child: index == 0,
            }));
            entries.push(entry);
        }
    }
    entries
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn list_each_branch_of_a_cycle_once() {
        let names = ["main", "a", "b", "c"];
        let parent_ids = [None, Some(3), Some(1), Some(2)];
        let branches = Vec::from_iter(parent_ids.into_iter().enumerate().map(|(id, parent_id)| {
            let branch = json!({
                "id": id, "name": names[id], "parent_id": parent_id, "parent": parent_id.map(|id: usize| names[id]),
                "tenant_id": 1, "timeline_id": id, "fork_lsn": 0, "head_lsn": 0, "logical_bytes": 0,
                "protected": false, "created_at": "2027-01-01T00:00:00Z", "url": "",
            });
            serde_json::from_value::<Branch>(branch).unwrap()
        }));
        let mut tree = Vec::new();
        write_tree(order_depth_first(&branches), &mut tree).unwrap();
        assert_eq!(String::from_utf8(tree).unwrap(), "main\na (from c)\n└── b\n    └── c\n");
    }
}
