//! Compares random operations with a map of paths, and crashes after every commit.

use pagefork_fuzz::Random;
use pagefork_pagefs::{Changes, Domain, PAGE_SIZE};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};

use crate::fixture::{Fixture, Tree, create_image_tree, split_path};

const DIRECTORY_PATHS: [&str; 5] =
    ["base/a", "base/a/b", "base/pgsql_tmp", "pg_snapshots", "pg_wal/archive_status"];
const FIXED_DIRECTORY_PATHS: [&str; 3] = ["base", "global", "pg_wal"];
const FILE_NAMES: [&str; 6] =
    ["x", "y", "t3_9", "pg_internal.init", "AAAAAAAAAAAAAAAAAAAAAAAA", "BBBBBBBBBBBBBBBBBBBBBBBB"];

fn get_domain(path: &str) -> Domain {
    let local_parts = ["pgsql_tmp", "pg_snapshots/", "t3_9", "pg_internal.init"];
    if path.starts_with("pg_wal/") {
        Domain::Wal
    } else if local_parts.iter().any(|part| path.contains(part)) {
        Domain::Local
    } else {
        Domain::Data
    }
}

fn is_segment(path: &str) -> bool {
    matches!(split_path(path), ("pg_wal", name) if name.len() == 24)
}

struct Commit {
    changes: Changes,
    tree: Tree,
    removed_segments: Vec<String>,
}

struct Model {
    random: Random,
    fixture: Fixture,
    tree: Tree,
    /// Removed segments that must still survive a crash.
    hidden_segments: Tree,
    committed_tree: Tree,
    commits_in_flight: [Option<Commit>; 2],
}

impl Model {
    fn new(seed: u64, mut fixture: Fixture) -> Self {
        println!("seed={seed}");
        let tree = fixture.read_tree().unwrap();
        Self {
            random: Random::seed_from_u64(seed),
            fixture,
            committed_tree: tree.clone(),
            tree,
            hidden_segments: Tree::new(),
            commits_in_flight: [None, None],
        }
    }

    fn choose_file_path(&mut self) -> String {
        let directories = [&DIRECTORY_PATHS[..], &FIXED_DIRECTORY_PATHS].concat();
        let directory = directories.choose(&mut self.random).unwrap();
        format!("{directory}/{}", FILE_NAMES.choose(&mut self.random).unwrap())
    }

    fn choose_offset(&mut self) -> usize {
        let page_count = *[1, 3, 20].choose(&mut self.random).unwrap();
        let offset = self.random.random_range(0..page_count * PAGE_SIZE);
        if self.random.random() { offset } else { offset.next_multiple_of(PAGE_SIZE) }
    }

    fn can_create(&self, path: &str) -> bool {
        let (parent, _) = split_path(path);
        (parent.is_empty() || self.tree.contains_key(parent))
            && !self.hidden_segments.contains_key(path)
    }

    fn create_file(&mut self, path: &str, is_directory: bool) {
        let is_expected = self.can_create(path) && !self.tree.contains_key(path);
        assert_eq!(self.fixture.create_file(path, is_directory).is_ok(), is_expected, "{path}");
        if is_expected {
            self.tree.insert(path.to_owned(), (!is_directory).then(Vec::new));
        }
    }

    fn remove_file(&mut self, path: &str, is_directory: bool) {
        let is_empty = !self.tree.keys().any(|other| split_path(other).0 == path);
        let is_expected = is_empty && self.tree.contains_key(path);
        assert_eq!(self.fixture.remove_file(path, is_directory).is_ok(), is_expected, "{path}");
        if is_expected {
            self.hidden_segments.extend(self.tree.remove_entry(path).filter(|_| is_segment(path)));
        }
    }

    fn rename_file(&mut self, path: &str, new_path: &str) {
        let is_expected = self.tree.contains_key(path)
            && self.can_create(new_path)
            && get_domain(path) == get_domain(new_path)
            && !is_segment(path)
            && !(is_segment(new_path) && self.tree.contains_key(new_path));
        let result = self.fixture.rename_file(path, new_path);
        assert_eq!(result.is_ok(), is_expected, "{path} to {new_path}: {result:?}");
        if is_expected {
            let content = self.tree.remove(path).unwrap();
            self.tree.insert(new_path.to_owned(), content);
        }
    }

    /// Begins or ends a commit.
    fn advance_commit(&mut self, domain: Domain) {
        let Some(commit) = self.commits_in_flight[domain as usize].take() else {
            let mut tree = self.tree.clone();
            tree.extend(self.hidden_segments.clone());
            tree.retain(|path, _| get_domain(path) == domain);
            let removed_segments =
                self.hidden_segments.keys().filter(|_| domain == Domain::Data).cloned().collect();
            let changes = self.fixture.freeze_changes(domain);
            self.commits_in_flight[domain as usize] =
                Some(Commit { changes, tree, removed_segments });
            return;
        };
        self.fixture.apply_changes(domain, commit.changes);
        self.hidden_segments.retain(|path, _| !commit.removed_segments.contains(path));
        self.committed_tree.retain(|path, _| get_domain(path) != domain);
        self.committed_tree.extend(commit.tree);
        assert!(self.fixture.reopen().read_tree().unwrap() == self.committed_tree);
    }

    fn run_step(&mut self) {
        let (path, offset) = (self.choose_file_path(), self.choose_offset());
        let directory_path = DIRECTORY_PATHS.choose(&mut self.random).unwrap();
        match self.random.random_range(0..40) {
            0..3 => self.create_file(directory_path, true),
            3 => self.remove_file(directory_path, true),
            4..12 => self.create_file(&path, false),
            12..15 => self.remove_file(&path, false),
            15..19 => {
                let new_path = self.choose_file_path();
                self.rename_file(&path, &new_path);
            }
            19..30 => {
                let (length, step) = (self.choose_offset() + 1, self.random.random_range(0..4));
                let data = Vec::from_iter((offset..).take(length).map(|i| (i * step % 251) as u8));
                let result = self.fixture.write_file(&path, offset, &data);
                assert_eq!(result.is_ok(), self.tree.contains_key(&path));
                if let Some(Some(content)) = self.tree.get_mut(&path) {
                    content.resize(content.len().max(offset + length), 0);
                    content[offset..][..length].copy_from_slice(&data);
                }
            }
            30..35 => {
                let result = self.fixture.set_file_size(&path, offset);
                assert_eq!(result.is_ok(), self.tree.contains_key(&path));
                self.tree.get_mut(&path).into_iter().flatten().for_each(|c| c.resize(offset, 0));
            }
            35..37 => self.advance_commit(Domain::Wal),
            37..39 => self.advance_commit(Domain::Data),
            _ if self.random.random_ratio(1, 8) => {
                (self.fixture, self.tree) = (self.fixture.reopen(), self.committed_tree.clone());
                (self.hidden_segments, self.commits_in_flight) = Default::default();
            }
            _ => assert!(self.fixture.read_tree().unwrap() == self.tree),
        }
        assert_eq!(self.fixture.read_file(&path).ok(), self.tree.get(&path).cloned().flatten());
    }
}

#[test]
fn match_model_on_a_base_image() {
    let tree = create_image_tree(0xab);
    for seed in 0..40 {
        let mut model = Model::new(seed, Fixture::create_from_image(&tree));
        assert!(model.tree == tree);
        (0..300).for_each(|_| model.run_step());
    }
}

#[test]
fn match_model_with_a_crash_after_every_commit() {
    for seed in 0..20 {
        let mut model = Model::new(seed, Fixture::create());
        (0..1500).for_each(|_| model.run_step());

        for (path, content) in model.tree.clone().into_iter().rev() {
            if !FIXED_DIRECTORY_PATHS.contains(&path.as_str()) {
                model.remove_file(&path, content.is_none());
            }
        }
        for domain in [Domain::Wal, Domain::Data] {
            if model.commits_in_flight[domain as usize].is_some() {
                model.advance_commit(domain);
            }
        }
        model.fixture.commit_all();
        let Fixture { pages, file_system, budget, .. } = model.fixture;
        let count_bytes = |page: &[u8]| page.iter().filter(|&&byte| byte != 0).count();
        let remaining_bytes: usize = pages.values().map(|page| count_bytes(page)).sum();
        assert!(remaining_bytes < 1000, "{remaining_bytes} bytes of removed files remain");
        drop(file_system);
        assert_eq!(budget.get_used_bytes(), 0);
    }
}
