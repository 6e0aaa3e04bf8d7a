//! The uncommitted state of a file system, and the sets of changes that its owner commits.

use std::{cell::RefCell, ops::Range, sync::Arc};

use bytes::Bytes;
use pagefork_types::PageNumber;
use rustc_hash::FxHashMap;

use crate::{
    BaseImageCache, ControlState, DirtyPages, Domain, FileResult, InodeId, MemoryBudget,
    SpillBatch,
    base_image::BaseLayer,
    format::{Inode, PAGE_BYTES},
};

/// Returns a page as of the last commit, if it is at hand.
pub type PageSource<'a> = &'a dyn Fn(PageNumber) -> Option<Bytes>;

/// A domain's changes, newest first.
pub(crate) struct Layers {
    pub active: DirtyPages,
    /// The changes that are being committed.
    frozen: Option<Arc<DirtyPages>>,
}

impl Layers {
    pub fn has_page(&self, page_number: PageNumber) -> bool {
        self.active.has_page(page_number)
            || self.frozen.as_ref().is_some_and(|it| it.has_page(page_number))
    }

    pub fn read_page(&self, page_number: PageNumber) -> std::io::Result<Option<Bytes>> {
        match (self.active.read_page(page_number)?, &self.frozen) {
            (None, Some(frozen)) => frozen.read_page(page_number),
            (page, _) => Ok(page),
        }
    }
}

pub struct FileSystem {
    pub(crate) budget: Arc<MemoryBudget>,
    /// Indexed by domain.
    pub(crate) layers: [Layers; 3],
    /// Absent in a tenant of an earlier release.
    pub(crate) base_layer: Option<BaseLayer>,
    pub(crate) added_page_count: u64,
    /// The inodes that operations have used, as of the last one that succeeded. Reading one takes two pages.
    pub(crate) cached_inodes: RefCell<FxHashMap<InodeId, Inode>>,
    pub(crate) reference_counts: FxHashMap<InodeId, u64>,
    pub(crate) control: ControlState,
    pub(crate) written_wal: Option<Range<u64>>,
    pub(crate) is_new: bool,
}

/// All changes to one domain up to one instant. They must be committed atomically, and those of the
/// `Data` domain only after all earlier changes to the `Wal` domain.
pub struct Changes {
    pub pages: Arc<DirtyPages>,
    /// The size of the domain's files.
    pub used_page_count: u32,
    pub control: ControlState,
    /// The WAL segments that are not needed once these changes to the `Data` domain are committed.
    pub removed_wal_names: Vec<Bytes>,
}

impl FileSystem {
    /// Opens the file system in `source`, or creates one if its `Data` domain has never been committed.
    /// The number of pages that it reads does not depend on the number of files.
    pub fn open(
        budget: Arc<MemoryBudget>,
        images: &BaseImageCache,
        source: PageSource<'_>,
    ) -> FileResult<Self> {
        let create_layers = |_| Layers { active: DirtyPages::new(budget.clone()), frozen: None };
        let mut file_system = Self {
            layers: Domain::ALL.map(create_layers),
            budget,
            base_layer: None,
            added_page_count: 0,
            cached_inodes: RefCell::default(),
            reference_counts: FxHashMap::default(),
            control: ControlState::default(),
            written_wal: None,
            is_new: false,
        };
        file_system.run_transaction(source, |transaction| transaction.load_domains(images))?;
        Ok(file_system)
    }

    /// Returns whether [`Self::open`] created the file system.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Returns by how much relations have been extended since [`Self::open`], except during recovery.
    pub fn get_added_bytes(&self) -> u64 {
        self.added_page_count * PAGE_BYTES
    }

    /// Returns the state of `pg_control`, including uncommitted writes.
    pub fn get_control_state(&self) -> ControlState {
        self.control
    }

    /// Returns the positions of the WAL that has been written since [`Self::open`].
    pub fn get_written_wal(&self) -> Range<u64> {
        self.written_wal.clone().unwrap_or_default()
    }

    /// Returns the changes since the last [`Self::freeze_changes`].
    pub fn get_dirty_pages(&self, domain: Domain) -> &DirtyPages {
        &self.layers[domain as usize].active
    }

    /// Returns whether a write to `domain` must wait for a commit, because no space is left for its pages.
    pub fn requires_commit(&self, domain: Domain) -> bool {
        self.layers[domain as usize].active.is_full()
    }

    /// Returns whether pages beyond the memory budget wait for [`Self::begin_spill`]. Check it after each write.
    pub fn needs_spill(&self) -> bool {
        self.layers.iter().any(|layers| layers.active.needs_spill())
    }

    /// The caller writes the batch, and passes it to [`Self::end_spill`]. Operations continue meanwhile.
    pub fn begin_spill(&mut self, domain: Domain) -> Option<SpillBatch> {
        self.layers[domain as usize].active.begin_spill()
    }

    pub fn end_spill(&mut self, domain: Domain, batch: SpillBatch) {
        self.layers[domain as usize].active.end_spill(batch);
    }

    pub(crate) fn get_layers_mut(&mut self, page_number: PageNumber) -> &mut Layers {
        &mut self.layers[Domain::from_page_number(page_number) as usize]
    }

    /// Begins a commit. Operations continue meanwhile, and belong to the next one.
    pub fn freeze_changes(
        &mut self,
        domain: Domain,
        source: PageSource<'_>,
    ) -> FileResult<Changes> {
        assert!(
            domain != Domain::Local && self.layers[domain as usize].frozen.is_none(),
            "domain={domain:?} cannot begin a commit"
        );
        let (mut used_page_count, mut removed_wal_names) = (0, Vec::new());
        let active = DirtyPages::new(self.budget.clone());
        if domain == Domain::Data {
            let superblock = self.run_transaction(source, |transaction| {
                let entries = transaction.list_all_entries(InodeId::REMOVED_WAL)?;
                removed_wal_names.extend(entries.into_iter().map(|entry| entry.name));
                transaction.read_superblock(domain)
            })?;
            used_page_count = superblock.used_page_count;
            let changes = &mut self.layers[domain as usize].active;
            if let Some(base_layer) = self.base_layer.as_mut().filter(|_| !changes.is_empty()) {
                base_layer.record_changes(&superblock, changes);
            }
        }
        let layers = &mut self.layers[domain as usize];
        let pages = layers.frozen.insert(std::mem::replace(&mut layers.active, active).into());
        Ok(Changes {
            pages: pages.clone(),
            used_page_count,
            control: self.control,
            removed_wal_names,
        })
    }

    /// Ends a commit. From now on, every [`PageSource`] must include it.
    pub fn release_changes(&mut self, domain: Domain) {
        self.layers[domain as usize].frozen = None;
    }
}
