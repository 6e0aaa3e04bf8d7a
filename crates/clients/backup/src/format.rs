//! The stored format, version 8. `deserialize_since` marks each field that an earlier version lacks.
//!
//! | Path | Content |
//! |---|---|
//! | `backups/ID` | [`Root`] |
//! | `archive/ID/POINT` | [`Point`]. See [`PointName`] |
//! | `tenants/KEY/manifest-OBJECT` | [`Manifest`] |
//! | `tenants/KEY/tokens-OBJECT` | A list of `TokenInfo` |
//! | `tenants/KEY/index-OBJECT` | [`SegmentContent`] |
//! | `tenants/KEY/pack-OBJECT` | The header, then blocks. A block is a `PageBatch`. |
//! | `erasures/OBJECT` | [`Erasure`] |
//! | `locks/KIND-OBJECT` | Empty |
//!
//! The header is [`MAGIC`] and the version as a little-endian `u32`. A metadata object is the header,
//! its value in `pagefork_types::codec` as a size-prefixed LZ4 block, and a little-endian CRC-64/NVME
//! of its path and the preceding bytes. A block's CRC-64/NVME is in its [`BlockLocation`].
//!
//! In an encrypted location, a metadata object's version has [`ENCRYPTION_FLAG`], and each LZ4 block and each block
//! of a pack is a message of `encryption.rs`. Checksums cover the ciphertext, which distinguishes damage from a wrong key.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Context, Result, bail, ensure};
use crc_fast::{CrcAlgorithm::Crc64Nvme, Digest};
use object_store::path::Path;
use pagefork_protocol::{
    backup::{ExportedKeys, TenantDescription, TenantSummary},
    revocations::KeyStates,
};
use pagefork_types::{
    BootstrapId, Lsn, PageNumber, PageRange, SegmentIndex, TenantId, TimelineId, Timestamp, codec,
    define_extensions,
};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    encryption::{EncryptionKey, KeyMismatch},
    tree::Tree,
};

const MAGIC: &[u8; 8] = b"PFBACKUP";
const FORMAT_VERSION: u32 = 8;
const ENCRYPTION_FLAG: u32 = 1 << 31;

pub const ROOT_DIRECTORY: &str = "backups";
pub const ARCHIVE_DIRECTORY: &str = "archive";
pub const ERASURE_DIRECTORY: &str = "erasures";
pub const TENANT_DIRECTORY: &str = "tenants";

/// Random, so that no two writers use one path.
pub type ObjectId = u128;
/// The upper half of an [`ObjectId`]. The objects of one archive share it, so `delete` need not read the points.
pub type ObjectTag = u64;
/// The ID of the lock that one run of a follower holds.
pub type FollowerId = u128;

pub fn generate_object_id(tag: ObjectTag) -> ObjectId {
    ObjectId::from(tag) << u64::BITS | ObjectId::from(rand::random::<u64>())
}

pub fn get_object_tag(id: ObjectId) -> ObjectTag {
    (id >> u64::BITS) as ObjectTag
}

/// Distinguishes tenants with the same name, and those of different clusters with the same ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TenantKey {
    pub id: TenantId,
    pub created_at: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ObjectKind {
    Manifest,
    Index,
    Pack,
    Tokens,
}

impl fmt::Display for ObjectKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Manifest => "manifest",
            Self::Index => "index",
            Self::Pack => "pack",
            Self::Tokens => "tokens",
        })
    }
}

impl From<&TenantSummary> for TenantKey {
    fn from(summary: &TenantSummary) -> Self {
        Self { id: summary.id, created_at: summary.created_at }
    }
}

impl TenantKey {
    pub fn format_directory(self) -> String {
        format!("{TENANT_DIRECTORY}/{:016x}-{:016x}", self.id.0, self.created_at.0)
    }

    pub fn format_path(self, kind: ObjectKind, object_id: ObjectId) -> Path {
        format!("{}/{kind}-{object_id:032x}", self.format_directory()).into()
    }
}

/// Returns `None` for a path that [`TenantKey::format_path`] cannot produce, such as that of an object
/// of a location inside this one.
pub fn parse_object_id(path: &Path) -> Option<ObjectId> {
    let (key, file_name) = path.as_ref().split_once('/')?.1.split_once('/')?;
    let ((id, time), (kind, object_id)) = (key.split_once('-')?, file_name.split_once('-')?);
    let key = TenantKey {
        id: TenantId(u64::from_str_radix(id, 16).ok()?),
        created_at: Timestamp(u64::from_str_radix(time, 16).ok()?),
    };
    let kinds = [ObjectKind::Manifest, ObjectKind::Index, ObjectKind::Pack, ObjectKind::Tokens];
    let kind = kinds.into_iter().find(|candidate| candidate.to_string() == kind)?;
    ObjectId::from_str_radix(object_id, 16).ok().filter(|&id| key.format_path(kind, id) == *path)
}

/// An intact object that this release cannot interpret.
#[derive(Debug, thiserror::Error)]
#[error(
    "backup object {path} has format version {version}, so a newer release of Pagefork wrote it; \
     this release reads version {FORMAT_VERSION}"
)]
pub struct NewerFormat {
    path: Path,
    version: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Root {
    pub created_at: Timestamp,
    /// The sorted names that were requested. Empty for a backup of the whole cluster.
    pub selection: Vec<String>,
    /// Sorted by name.
    pub tenants: Vec<TenantEntry>,
    /// The response to `GetMapVersion` when the tenants were listed.
    #[serde(deserialize_with = "codec::deserialize_since::<2, _, _>")]
    pub map_version: Option<u64>,
    /// The tenants of the location's earlier backups whose deletion the log confirmed, and those of
    /// `tenants` that had been deleted and undeleted.
    #[serde(deserialize_with = "codec::deserialize_since::<4, _, _>")]
    pub deleted_tenant_ids: BTreeSet<TenantId>,
    /// The tenants that existed, but could not be copied. A restore takes them from another backup.
    #[serde(deserialize_with = "codec::deserialize_since::<5, _, _>")]
    pub failed_tenants: Vec<FailedTenant>,
    /// Identifies the cluster if it is final.
    #[serde(deserialize_with = "codec::deserialize_since::<6, _, _>")]
    pub bootstrap_id: BootstrapId,
    #[serde(deserialize_with = "codec::deserialize_since::<7, _, _>")]
    pub extensions: RootExtensions,
    /// The reader has removed these tenants, and must remove them from the points too.
    #[serde(skip)]
    pub erased_keys: FxHashSet<TenantKey>,
}

define_extensions! {
    #[derive(Debug)]
    pub struct RootExtensions {
        /// The cluster's keys after the tenants were copied. An unchanged tenant keeps its manifest, so that cannot
        /// have them.
        0 => pub keys: Option<KeyStates>,
        /// Only an encrypted location has them. Otherwise its reader could sign tokens with a retired join secret.
        1 => pub signing_keys: Option<ExportedKeys>,
        /// Present if a follower wrote the root, and so may have added points to it.
        2 => pub archive: Option<Archive>,
        /// The tenants whose copy may lack commits from before `created_at`, each with the time until which it is
        /// complete. For one of `failed_tenants`, that is a time at which it was not live yet.
        3 => pub lagging_tenants: Vec<(TenantKey, Timestamp)>,
    }
}

impl Root {
    /// Earlier releases could record both a tenant that was deleted during `create` and the next holder of its
    /// name. Keeps only the latter, and returns such names.
    pub fn remove_replaced_tenants(&mut self) -> Vec<String> {
        // A deleted tenant is omitted instead of failing, so a failed tenant is the later one.
        let copies = self.tenants.iter().map(|it| (it.name.clone(), false, it.key));
        let failures = self.failed_tenants.iter().map(|it| (it.name.clone(), true, it.key));
        let mut holders: Vec<_> = copies.chain(failures).collect();
        holders.sort_by_cached_key(|(name, has_failed, key)| {
            (name.clone(), *has_failed, key.created_at)
        });
        let (names, keys): (Vec<_>, Vec<_>) = (holders.windows(2))
            .filter(|pair| pair[0].0 == pair[1].0)
            .map(|pair| (pair[0].0.clone(), pair[0].2))
            .unzip();
        self.tenants.retain(|tenant| !keys.contains(&tenant.key));
        self.failed_tenants.retain(|tenant| !keys.contains(&tenant.key));
        names
    }

    pub fn get_follower_id(&self) -> Option<FollowerId> {
        self.extensions.archive.as_ref().map(|archive| archive.follower_id)
    }

    /// Returns whether the object may have been written for one of this backup's points.
    pub fn is_archived_object(&self, id: ObjectId) -> bool {
        self.extensions
            .archive
            .as_ref()
            .is_some_and(|archive| archive.object_tags.contains(&get_object_tag(id)))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    pub follower_id: FollowerId,
    /// Each object that a point uses has one of these tags, or is used by the root.
    pub object_tags: BTreeSet<ObjectTag>,
}

/// Removes tenants from the backups that existed or were being extended. A later backup copies them anew.
#[derive(Debug, Serialize, Deserialize)]
pub struct Erasure {
    pub keys: Vec<TenantKey>,
    pub backup_ids: BTreeSet<String>,
    /// Each stops before its next point, but may first write another root.
    pub follower_ids: BTreeSet<FollowerId>,
}

/// The changes to the root since the previous point. The fields without a description replace those of the [`Root`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Point {
    pub created_at: Timestamp,
    pub map_version: u64,
    pub keys: Option<KeyStates>,
    pub signing_keys: Option<ExportedKeys>,
    /// They apply before `changed_tenants`.
    pub removed_keys: Vec<TenantKey>,
    pub changed_tenants: Vec<TenantEntry>,
    /// Those of `changed_tenants` that had been deleted and undeleted.
    pub undeleted_ids: Vec<TenantId>,
    pub failed_tenants: Vec<FailedTenant>,
    pub lagging_tenants: Vec<(TenantKey, Timestamp)>,
    pub extensions: codec::NoExtensions,
}

/// A point's file name is these three numbers, separated by `-`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PointName {
    /// Consecutive from 1 within one backup.
    pub point_number: u64,
    /// Orders the point among the backups, as a root's number does.
    pub backup_number: u64,
    /// The point has no later commit.
    pub end_time: Timestamp,
}

impl PointName {
    pub fn format_path(self, backup_id: &str) -> Path {
        let name = format!("{}-{}-{}", self.point_number, self.backup_number, self.end_time.0);
        Path::from_iter([ARCHIVE_DIRECTORY, backup_id, &name])
    }

    pub fn parse(file_name: &str) -> Option<Self> {
        let numbers: Vec<u64> =
            file_name.split('-').map(|part| part.parse().ok()).collect::<Option<_>>()?;
        let [point_number, backup_number, end_micros] = numbers.try_into().ok()?;
        Some(Self { point_number, backup_number, end_time: Timestamp(end_micros) })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedTenant {
    pub name: String,
    pub key: TenantKey,
    /// The `manifest_id` of the copy from which the tenant is or was being restored, until a backup has the tenant.
    pub restore_source: Option<ObjectId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TenantEntry {
    pub name: String,
    pub key: TenantKey,
    /// See `TenantVersion::fingerprint`.
    pub fingerprint: u64,
    pub manifest_id: ObjectId,
    pub branch_count: u64,
    /// Every object of the tenant was written or verified at this time or later.
    #[serde(deserialize_with = "codec::deserialize_since::<5, _, _>")]
    pub verified_at: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The tenant's last LSN at the position of the backup.
    pub lsn: Lsn,
    pub description: TenantDescription,
    pub segments: BTreeMap<SegmentIndex, SegmentReference>,
    #[serde(deserialize_with = "codec::deserialize_since::<7, _, _>")]
    pub extensions: ManifestExtensions,
}

define_extensions! {
    #[derive(Debug)]
    pub struct ManifestExtensions {
        /// The object with the tenant's token list, which may be newer than `description`. Only an encrypted location
        /// has one, and only if the list is not empty.
        0 => pub token_list_id: Option<ObjectId>,
    }
}

impl Manifest {
    /// A segment's digests are in its reference, so they cannot show that the whole segment is missing.
    pub fn check_segments(&self) -> Result<()> {
        for (index, _) in &self.description.segments {
            ensure!(self.segments.contains_key(index), "it lacks segment_index={}", index.0);
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentReference {
    pub index_id: ObjectId,
    /// The timelines that have an interval in the index.
    pub timeline_ids: Vec<TimelineId>,
    #[serde(deserialize_with = "codec::deserialize_since::<5, _, _>")]
    pub digests: Option<DigestList>,
}

/// A segment's digests at the readable positions of the manifest's [`Tree`], by ascending position index.
///
/// A position without an entry has its predecessor's value, or else 0. An unreadable position takes the value of a
/// successor, so the list grows with the changes to the segment and not with the number of branches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DigestList(Vec<(usize, u64)>);

impl DigestList {
    /// `digests` has a value for each position.
    pub fn new(tree: &Tree, mut digests: Vec<u64>) -> Self {
        for (index, position) in tree.positions.iter().enumerate().rev() {
            if let Some(predecessor_index) = position.predecessor_index
                && !tree.positions[predecessor_index].is_readable()
            {
                digests[predecessor_index] = digests[index];
            }
        }
        let is_changed = |&(index, digest): &(usize, u64)| {
            digest != tree.positions[index].predecessor_index.map_or(0, |index| digests[index])
        };
        Self(digests.iter().copied().enumerate().filter(is_changed).collect())
    }

    /// Returns a value for each position.
    pub fn expand_digests(&self, tree: &Tree) -> Vec<u64> {
        let (mut digests, mut entries) = (Vec::new(), self.0.iter().peekable());
        for (index, position) in tree.positions.iter().enumerate() {
            let inherited_digest = position.predecessor_index.map_or(0, |index| digests[index]);
            let entry = entries.next_if(|(entry_index, _)| *entry_index == index);
            digests.push(entry.map_or(inherited_digest, |&(_, digest)| digest));
        }
        digests
    }
}

/// A position's pages are those of its timeline's intervals that end at or before it, applied in order
/// to the pages at the timeline's fork point.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SegmentContent {
    /// By timeline and last LSN.
    pub intervals: BTreeMap<(TimelineId, Lsn), Interval>,
    /// The number of pages that were written to each pack that is in use.
    pub pack_page_counts: BTreeMap<ObjectId, u32>,
}

impl SegmentContent {
    pub fn list_blocks(&self) -> impl Iterator<Item = (&BlockLocation, &VersionList)> {
        self.intervals.values().flat_map(|interval| &interval.blocks)
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    /// They apply before the blocks.
    pub discards: Vec<PageRange>,
    /// The pages to take from each block. No page is in two of them.
    pub blocks: BTreeMap<BlockLocation, VersionList>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockLocation {
    pub pack_id: ObjectId,
    pub offset: u32,
    pub length: u32,
    pub checksum: u64,
    /// Whether some pages are deltas against the fork point of the timeline that wrote them.
    #[serde(deserialize_with = "codec::deserialize_since::<5, _, _>")]
    pub has_deltas: bool,
}

/// Ascending page numbers, each as its difference from the previous one, with the version's LSN.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VersionList(Vec<(u32, Lsn)>);

impl VersionList {
    pub fn new(versions: &[(PageNumber, Lsn)]) -> Self {
        let mut previous_number = 0;
        let encode_version = |&(page_number, lsn): &(PageNumber, Lsn)| {
            (page_number - std::mem::replace(&mut previous_number, page_number), lsn)
        };
        Self(versions.iter().map(encode_version).collect())
    }

    pub fn list_versions(&self) -> impl Iterator<Item = (PageNumber, Lsn)> {
        self.0.iter().scan(0u32, |page_number, &(difference, lsn)| {
            *page_number = page_number.wrapping_add(difference);
            Some((*page_number, lsn))
        })
    }
}

pub fn create_header() -> Vec<u8> {
    [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat()
}

pub fn compute_checksum(path: &Path, bytes: &[u8]) -> u64 {
    let mut digest = Digest::new(Crc64Nvme);
    digest.update(path.as_ref().as_bytes());
    digest.update(bytes);
    digest.finalize()
}

pub fn encode_object(path: &Path, value: &impl Serialize, key: Option<&EncryptionKey>) -> Vec<u8> {
    let payload = lz4_flex::block::compress_prepend_size(&codec::encode(value));
    let (version, payload) = match key {
        Some(key) => {
            (FORMAT_VERSION | ENCRYPTION_FLAG, key.encrypt_message(path, FORMAT_VERSION, payload))
        }
        None => (FORMAT_VERSION, payload),
    };
    let mut bytes = [&MAGIC[..], &version.to_le_bytes(), &payload].concat();
    bytes.extend(compute_checksum(path, &bytes).to_le_bytes());
    bytes
}

pub fn decode_object<T: DeserializeOwned>(
    path: &Path,
    bytes: &[u8],
    key: Option<&EncryptionKey>,
) -> Result<T> {
    let (content, checksum) = bytes.split_last_chunk().context("it is truncated")?;
    let (version, payload) = (content.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk))
        .context("it is truncated, or is not an object of a backup")?;
    ensure!(
        compute_checksum(path, content) == u64::from_le_bytes(*checksum),
        "its checksum does not match, so it is corrupt or truncated"
    );
    let version = u32::from_le_bytes(*version);
    let (is_encrypted, version) = (version & ENCRYPTION_FLAG != 0, version & !ENCRYPTION_FLAG);
    ensure!(version <= FORMAT_VERSION, NewerFormat { path: path.clone(), version });
    let payload = match (key, is_encrypted) {
        (Some(key), true) => &key.decrypt_message(path, version, payload)?[..],
        (None, false) => payload,
        (None, true) => bail!(KeyMismatch::Missing),
        (Some(_), false) => bail!(KeyMismatch::Unexpected),
    };
    Ok(codec::decode_version(&lz4_flex::block::decompress_size_prepended(payload)?, version)?)
}

#[cfg(test)]
mod tests {
    use pagefork_protocol::{
        backup::{BranchDescription, TimelineDescription},
        quota::Quota,
        retention::TimelineLink,
        tenant::{Engine, TenantSettings, TimelineAttributes},
    };
    use pagefork_types::TenantLayout;

    use super::*;

    fn create_description() -> TenantDescription {
        let attributes = TimelineAttributes { page_count: 9, engine_tag: 8 };
        TenantDescription {
            engine: Engine::Postgres { major_version: 18 },
            layout: TenantLayout { page_size: 64, pages_per_segment: 10 },
            settings: TenantSettings {
                retention_seconds: 7,
                default_ttl_seconds: Some(6),
                quota: Quota::MAX.apply_update(&[1, 2, 3, 4, 5, 6, 7].map(Some)),
                is_restoring: false,
            },
            segments: vec![(SegmentIndex(0), Lsn(5))],
            timelines: vec![TimelineDescription {
                link: TimelineLink { id: TimelineId(3), parent_id: None, fork_lsn: Lsn(2) },
                fork_attributes: attributes,
                head_lsn: Lsn(5),
                head_attributes: attributes,
                branch: Some(BranchDescription {
                    name: "a".into(),
                    parent_name: None,
                    created_at: Timestamp(4),
                    is_protected: true,
                    ttl_seconds: None,
                }),
                extensions: Default::default(),
            }],
            branch_parents: None,
            pin_history: Default::default(),
            extensions: Default::default(),
        }
    }

    #[test]
    fn keep_only_the_last_holder_of_each_name() {
        let create_key = |time| TenantKey { id: TenantId(9 - time), created_at: Timestamp(time) };
        let create_entry = |(name, time): (&str, u64)| TenantEntry {
            name: name.into(),
            key: create_key(time),
            fingerprint: 0,
            manifest_id: 0,
            branch_count: 1,
            verified_at: Timestamp(0),
        };
        let failure = FailedTenant { name: "c".into(), key: create_key(4), restore_source: None };
        let mut root = Root {
            created_at: Timestamp(9),
            selection: Vec::new(),
            tenants: [("a", 2), ("a", 1), ("b", 3), ("c", 5)].map(create_entry).into(),
            map_version: None,
            deleted_tenant_ids: BTreeSet::new(),
            failed_tenants: vec![failure],
            ..Root::default()
        };
        assert_eq!(root.remove_replaced_tenants(), ["a", "c"]);
        assert_eq!(Vec::from_iter(root.tenants.iter().map(|it| it.key)), [2, 3].map(create_key));
        assert_eq!(root.failed_tenants.len(), 1);
    }

    #[test]
    fn reject_a_manifest_that_lacks_a_segment() {
        let manifest = Manifest {
            lsn: Lsn(5),
            description: create_description(),
            segments: BTreeMap::new(),
            extensions: Default::default(),
        };
        assert!(manifest.check_segments().is_err());
    }

    /// The description's types belong to the protocol. A change to them needs a new format version.
    #[test]
    fn keep_encoding_of_version_1() {
        let description = create_description();
        let expected_bytes = [
            &[1, 18, 64, 10, 7, 1, 6, 1, 2, 3, 4, 5, 6, 7, 0, 1, 0, 5][..],
            &[1, 3, 0, 2, 9, 8, 5, 9, 8, 1, 1, b'a', 0, 4, 1, 0],
        ];
        let bytes = expected_bytes.concat();
        for version in [1, 2] {
            assert_eq!(codec::decode_version(&bytes, version).as_ref(), Ok(&description));
        }
        let version_6_bytes = [&bytes[..], &[0; 3]].concat();
        assert_eq!(codec::decode_version(&version_6_bytes, 6).as_ref(), Ok(&description));
        assert_eq!(codec::encode(&description), [&bytes[..], &[0; 5]].concat());
    }

    #[test]
    fn distinguish_newer_format_from_damage() {
        let (path, mut bytes) =
            (Path::from("a"), [&MAGIC[..], &(FORMAT_VERSION + 1).to_le_bytes()].concat());
        bytes.extend(compute_checksum(&path, &bytes).to_le_bytes());
        assert!(decode_object::<u8>(&path, &bytes, None).unwrap_err().is::<NewerFormat>());
        bytes[MAGIC.len()] += 1;
        assert!(!decode_object::<u8>(&path, &bytes, None).unwrap_err().is::<NewerFormat>());
    }

    #[test]
    fn reject_damaged_and_misplaced_objects() {
        let (path, value) = (Path::from("a"), vec![7u64; 100]);
        for key in [None, Some(&EncryptionKey::new(&[1; 32]))] {
            let bytes = encode_object(&path, &value, key);
            assert_eq!(decode_object::<Vec<u64>>(&path, &bytes, key).unwrap(), value);
            let is_damaged = |path, bytes: &[u8]| {
                decode_object::<Vec<u64>>(path, bytes, key)
                    .is_err_and(|error| !error.is::<KeyMismatch>())
            };
            let other_path = Path::from("b");
            assert!(is_damaged(&other_path, &bytes));
            for index in 0..bytes.len() {
                assert!(is_damaged(&path, &bytes[..index]));
                let mut damaged_bytes = bytes.clone();
                damaged_bytes[index] ^= 2;
                assert!(is_damaged(&path, &damaged_bytes));
            }
        }
    }

    #[test]
    fn reject_an_altered_object_whose_checksum_matches() {
        let (path, key) = (Path::from("a"), EncryptionKey::new(&[1; 32]));
        let bytes = encode_object(&path, &7u8, Some(&key));
        let decode_with_checksum = |path: &Path, content: &[u8]| {
            decode_object::<u8>(
                path,
                &[content, &compute_checksum(path, content).to_le_bytes()].concat(),
                Some(&key),
            )
        };
        let content = &bytes[..bytes.len() - 8];
        assert_eq!(decode_with_checksum(&path, content).unwrap(), 7);
        assert!(decode_with_checksum(&"b".into(), content).is_err());
        for index in 0..content.len() {
            let mut altered_content = content.to_vec();
            altered_content[index] ^= 2;
            assert!(decode_with_checksum(&path, &altered_content).is_err());
        }
    }
}
