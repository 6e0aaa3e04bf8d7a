//! Recognizes the format of an import's input, and reads its locale.

use std::{
    io::Cursor,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use async_compression::tokio::bufread::{BzDecoder, GzipDecoder, XzDecoder, ZstdDecoder};
use pagefork_sqlite_format::header::{MAGIC, describe_foreign_format};
use pagefork_sqlite_transfer::sql_splitter::{BYTE_ORDER_MARK, INPUT_CHUNK_BYTES};
use tempfile::{NamedTempFile, TempPath};
use tokio::{
    fs::File,
    io::{self, AsyncRead, AsyncReadExt, BufReader},
};

use super::{
    archive_definition::ArchiveDefinition, script::DUMP_HEADER, script_database::ScriptDatabase,
};
use crate::properties::{ARCHIVE_MAGIC, DatabaseLocale, EXPORT_HEADER};

const PREFIX_BYTES: u64 = 512;
/// Bounds the part of a script that defines its database.
const MAX_LOCALE_BYTES: u64 = 1 << 20;
const TAR_MAGIC_OFFSET: usize = 257;

type Input = Box<dyn AsyncRead + Unpin>;

pub enum DumpSource {
    Script {
        input: Input,
        locale: Option<DatabaseLocale>,
        database: Option<ScriptDatabase>,
        has_dump_header: bool,
    },
    Archive(Archive),
}

pub struct Archive {
    pub path: PathBuf,
    pub definition: ArchiveDefinition,
    /// Further arguments of `pg_restore`.
    pub restore_arguments: &'static [&'static str],
    /// Deletes the copy of a stream.
    pub _temporary_path: Option<TempPath>,
}

impl DumpSource {
    /// `path` is `None` for standard input.
    pub async fn open_path(mut path: Option<&Path>) -> Result<Self> {
        let mut input: Input = match path {
            Some(path) if path.is_dir() => return Self::open_archive(path.into(), None).await,
            Some(path) => Box::new(File::open(path).await?),
            None => Box::new(io::stdin()),
        };
        let mut prefix = Vec::new();
        (&mut input).take(PREFIX_BYTES).read_to_end(&mut prefix).await?;
        if let Some(create_decoder) = find_decoder(&prefix) {
            let compressed_input = Cursor::new(std::mem::take(&mut prefix)).chain(input);
            (input, path) = (create_decoder(Box::new(compressed_input)), None);
            (&mut input)
                .take(PREFIX_BYTES)
                .read_to_end(&mut prefix)
                .await
                .context("cannot decompress it")?;
        }
        let is_tar = prefix.get(TAR_MAGIC_OFFSET..).is_some_and(|it| it.starts_with(b"ustar"));
        if !is_tar && !prefix.starts_with(ARCHIVE_MAGIC) {
            return Self::open_script(prefix, input).await;
        }
        if let Some(path) = path.filter(|path| path.is_file()) {
            return Self::open_archive(path.into(), None).await;
        }
        let (file, path) = NamedTempFile::new()?.into_parts();
        // `copy` also flushes.
        io::copy(&mut prefix.as_slice().chain(input), &mut File::from_std(file)).await?;
        Self::open_archive(path.to_path_buf(), Some(path)).await
    }

    async fn open_archive(path: PathBuf, temporary_path: Option<TempPath>) -> Result<Self> {
        let definition = ArchiveDefinition::read_archive(&path).await?;
        Ok(Self::Archive(Archive {
            path,
            definition,
            restore_arguments: &[],
            _temporary_path: temporary_path,
        }))
    }

    async fn open_script(mut prefix: Vec<u8>, mut input: Input) -> Result<Self> {
        ensure!(!prefix.is_empty(), "it is empty");
        ensure!(!prefix.starts_with(MAGIC), "it is a SQLite database, not a dump");
        if let [0xff, 0xfe, ..] | [0xfe, 0xff, ..] = prefix[..] {
            bail!("it is UTF-16; pipe it through `iconv -f UTF-16 -t UTF-8`, and import -");
        }
        if let Some(description) = describe_foreign_format(&prefix) {
            bail!("it is {description}");
        }
        let mut locale = None;
        if prefix.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&prefix).starts_with(EXPORT_HEADER) {
            (&mut input).take(MAX_LOCALE_BYTES).read_to_end(&mut prefix).await?;
            let second_line = prefix.split(|&byte| byte == b'\n').nth(1);
            locale = DatabaseLocale::parse_comment(second_line.unwrap_or_default())?;
        }
        let mut input = BufReader::new(Cursor::new(prefix).chain(input));
        let mut prefix = Vec::new();
        let database =
            ScriptDatabase::read_prefix(&mut (&mut input).take(MAX_LOCALE_BYTES), &mut prefix)
                .await?;
        let has_dump_header =
            prefix.split(|&byte| byte == b'\n').any(|line| line.trim_ascii() == DUMP_HEADER);
        Ok(Self::Script {
            input: Box::new(Cursor::new(prefix).chain(input)),
            locale,
            database,
            has_dump_header,
        })
    }

    pub fn is_dump_without_locale(&self) -> bool {
        matches!(self, Self::Script { has_dump_header: true, .. }) && self.get_locale().is_none()
    }

    /// Returns `None` for a script that is not an export and creates no database.
    pub fn get_locale(&self) -> Option<&DatabaseLocale> {
        match self {
            Self::Script { locale, database, .. } => {
                locale.as_ref().or_else(|| database.as_ref()?.locale.as_ref())
            }
            Self::Archive(archive) => archive.definition.locale.as_ref(),
        }
    }
}

fn find_decoder(prefix: &[u8]) -> Option<fn(Input) -> Input> {
    macro_rules! create_decoder {
        ($decoder:ident) => {
            Some(|input| {
                let mut decoder = $decoder::new(BufReader::with_capacity(INPUT_CHUNK_BYTES, input));
                decoder.multiple_members(true);
                Box::new(decoder)
            })
        };
    }
    match prefix {
        [0x1f, 0x8b, ..] => create_decoder!(GzipDecoder),
        [0x28, 0xb5, 0x2f, 0xfd, ..] => create_decoder!(ZstdDecoder),
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => create_decoder!(XzDecoder),
        [b'B', b'Z', b'h', ..] => create_decoder!(BzDecoder),
        _ => None,
    }
}
