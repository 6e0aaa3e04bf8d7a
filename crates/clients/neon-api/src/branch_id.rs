//! A branch's ID in Neon's format, `br-TENANT_ID-ID-NAME`. The name is hexadecimal. The ID has it because
//! the REST API finds a branch only by its name.

use pagefork_sdk::Branch;

fn format_id(tenant_id: u64, id: u64, name: &str) -> String {
    format!("br-{tenant_id}-{id}-{}", hex::encode(name))
}

pub fn format_branch_id(branch: &Branch) -> String {
    format_id(branch.tenant_id, branch.id, &branch.name)
}

pub fn format_parent_id(branch: &Branch) -> Option<String> {
    Some(format_id(branch.tenant_id, branch.parent_id?, branch.parent.as_deref()?))
}

pub fn parse_branch_name(id: &str) -> Option<String> {
    let (_, name) = id.strip_prefix("br-")?.rsplit_once('-')?;
    String::from_utf8(hex::decode(name).ok()?).ok().filter(|name| !name.is_empty())
}
