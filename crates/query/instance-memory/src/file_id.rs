//! Names the files that a [`crate::PreloadTable`] can have.

/// What follows a relation's number in a file's name, or the whole name if the number is 0.
const NAME_SUFFIXES: [&str; 5] = ["", "_fsm", "_vm", "PG_VERSION", "pg_filenode.map"];
const RELATION_SUFFIX_COUNT: usize = 3;

/// The first segment of a relation's file, or one of the two small files that each login reads. The server never
/// relies on a descriptor of such a file after its removal, so a process may defer opening it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId {
    /// 0 for the directory `global`.
    pub(crate) database_id: u32,
    pub(crate) relation_number: u32,
    pub(crate) suffix_index: u8,
}

/// Accepts only the shortest decimal form of a positive number, so that each ID has one path.
fn parse_number(digits: &[u8]) -> Option<u32> {
    str::from_utf8(digits).ok().filter(|_| matches!(digits, [b'1'..=b'9', ..]))?.parse().ok()
}

impl FileId {
    /// `names` are those of a path within the data directory.
    pub fn from_names<'a>(mut names: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let database_id = match names.next()? {
            b"global" => 0,
            b"base" => parse_number(names.next()?)?,
            _ => return None,
        };
        let name = names.next().filter(|_| names.next().is_none())?;
        let (digits, suffix) =
            name.split_at(name.iter().take_while(|byte| byte.is_ascii_digit()).count());
        let suffix_index = NAME_SUFFIXES.iter().position(|it| it.as_bytes() == suffix)?;
        let relation_number = match suffix_index < RELATION_SUFFIX_COUNT {
            true => parse_number(digits)?,
            false => digits.is_empty().then_some(0)?,
        };
        Some(Self { database_id, relation_number, suffix_index: suffix_index as u8 })
    }

    pub fn from_path(path: &[u8]) -> Option<Self> {
        Self::from_names(path.split(|&byte| byte == b'/'))
    }

    pub fn format_path(self) -> String {
        let suffix = NAME_SUFFIXES[usize::from(self.suffix_index)];
        match (self.database_id, self.relation_number) {
            (0, 0) => format!("global/{suffix}"),
            (0, number) => format!("global/{number}{suffix}"),
            (database_id, 0) => format!("base/{database_id}/{suffix}"),
            (database_id, number) => format!("base/{database_id}/{number}{suffix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn give_each_id_one_path() {
        for path in [
            "base/5/1259",
            "base/4294967295/4294967295_fsm",
            "base/1/PG_VERSION",
            "global/1_vm",
            "global/pg_filenode.map",
        ] {
            assert_eq!(FileId::from_path(path.as_bytes()).unwrap().format_path(), path);
        }
        for path in [
            "base/5",
            "base/0/1",
            "base/05/1",
            "base/+5/1",
            "base/5/0",
            "base/5/01",
            "base/5/4294967296",
            "base/5/1.1",
            "base/5/1_init",
            "base/5/_vm",
            "base/5/t3_1",
            "base/5/1PG_VERSION",
            "base/5/1/2",
            "global/",
            "global/pg_control",
            "pg_xact/1",
        ] {
            assert_eq!(FileId::from_path(path.as_bytes()), None, "{path}");
        }
    }
}
