//! Names the settings of a machine that prevent sandboxes, for which the kernel gives only an errno.

use std::{fs, ops::Range, path::Path};

use pagefork_sandbox::SANDBOX_USER_IDS;
use pagefork_types::{Error, Result, ensure};
use rustix::process::geteuid;

/// Root in an unprivileged container usually has only 65,536 IDs.
pub fn check_id_maps() -> Result<()> {
    for path in ["/proc/self/uid_map", "/proc/self/gid_map"] {
        let lacks_ids =
            fs::read_to_string(path).is_ok_and(|map| !contains_ids(&map, SANDBOX_USER_IDS));
        ensure!(
            !(lacks_ids && geteuid().is_root()),
            InvalidArgument,
            "cannot create a sandbox for PostgreSQL: a query node that is root needs the IDs \
             {SANDBOX_USER_IDS:?} in {path}; map them into its container, or run it as another user"
        );
    }
    Ok(())
}

fn contains_ids(map: &str, ids: Range<u32>) -> bool {
    map.lines().any(|line| {
        let fields = Vec::from_iter(line.split_whitespace().flat_map(str::parse::<u64>));
        matches!(fields[..], [first_id, _, count] if first_id <= ids.start.into() && first_id + count >= ids.end.into())
    })
}

/// `error` is that of the creation of a sandbox.
pub fn add_apparmor_hint(mut error: Error) -> Error {
    if !geteuid().is_root() {
        error.message += describe_apparmor_restrictions("/".as_ref());
    }
    error
}

fn describe_apparmor_restrictions(root_directory: &Path) -> &'static str {
    let path = root_directory.join("proc/sys/kernel/apparmor_restrict_unprivileged_userns");
    if fs::read_to_string(path).is_ok_and(|text| text.trim() == "1") {
        "; AppArmor restricts user namespaces, so pagefork needs a profile with the rule `userns,`"
    } else {
        ""
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_the_ids_of_sandboxes() {
        assert!(contains_ids("         0          0 4294967295\n", SANDBOX_USER_IDS));
        assert!(!contains_ids("0 1000 1\n1 100000 65536\n", SANDBOX_USER_IDS));
    }

    #[test]
    fn name_apparmor_only_if_it_restricts() {
        let root_directory = tempfile::tempdir().unwrap();
        let directory = root_directory.path().join("proc/sys/kernel");
        fs::create_dir_all(&directory).unwrap();
        for value in ["0\n", "1\n"] {
            fs::write(directory.join("apparmor_restrict_unprivileged_userns"), value).unwrap();
            assert_eq!(
                describe_apparmor_restrictions(root_directory.path()).contains("AppArmor"),
                value == "1\n"
            );
        }
    }
}
