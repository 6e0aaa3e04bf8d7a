//! Finds the oldest layers of a segment that share almost no pages, as those of an appending load do.
//!
//! Merging them would free no space and save no read, because a lookup skips a layer that lacks its page. The
//! result is only in memory, and is found again after a restart or a rewrite of those layers.

use pagefork_types::Result;
use roaring::RoaringBitmap;

use crate::{
    Segment,
    block_reader::{BlockReader, ReadPurpose},
    lookup::Layer,
};

/// Disjoint layers have at most one repeated version or discard for this many distinct pages.
const PAGES_PER_REPEATED_VERSION: u64 = 8;

impl Segment {
    /// Returns the number of leading layers that [`Self::find_disjoint_layers`] has accepted.
    pub fn count_disjoint_layers(&self) -> usize {
        let (state, location) = (self.state.read(), *self.last_disjoint_location.lock());
        let is_last = |layer: &Layer| location.is_some() && layer.get_location() == location;
        state.stack.layers.iter().position(is_last).map_or(0, |index| index + 1)
    }

    /// Returns the most leading layers that are large and few enough to stay unmerged.
    pub fn count_disjoint_candidates(&self) -> usize {
        self.list_candidate_counts(&self.state.read().stack.layers).last().unwrap_or(0)
    }

    /// Reads the root block of each candidate. Blocks.
    pub fn find_disjoint_layers(&self) -> Result<()> {
        let stack = self.state.read().stack.clone();
        let mut reader = BlockReader::new(&self.files, ReadPurpose::Lookup(self.key.tenant_id));
        let (mut pages, mut version_count) = (RoaringBitmap::new(), 0);
        let (mut previous_count, mut last_location) = (0, None);
        for count in self.list_candidate_counts(&stack.layers) {
            for layer in stack.layers[previous_count..count].iter().filter_map(Layer::as_file) {
                pages |= &layer.load_root(&self.files, &mut reader)?.pages;
                version_count += layer.summary.version_count + layer.summary.discard_count;
            }
            previous_count = count;
            if version_count <= pages.len() + pages.len() / PAGES_PER_REPEATED_VERSION {
                last_location = stack.layers[count - 1].get_location();
            }
        }
        *self.last_disjoint_location.lock() = last_location;
        Ok(())
    }

    /// Returns, in ascending order, the lengths of the prefixes whose last layer and whose average one are large.
    fn list_candidate_counts(&self, layers: &[Layer]) -> impl Iterator<Item = usize> {
        let options = &self.files.options;
        let (min_bytes, mut total_bytes) = (options.min_disjoint_layer_bytes, 0);
        let layers = layers.iter().map_while(Layer::as_file).take(options.max_disjoint_layers);
        layers.zip(1..).filter_map(move |(layer, count)| {
            let size_bytes = layer.object.location.length;
            total_bytes += size_bytes;
            (size_bytes.min(total_bytes / count as u64) >= min_bytes).then_some(count)
        })
    }
}
