//! File systems that read their first pages from a base image.

use pagefork_pagefs::{BaseImageCache, FileError, FileResult, MemoryBudget, PAGE_SIZE};

use crate::fixture::{Fixture, Pages, create_image_tree};

fn open_fixture(pages: &Pages, images: &BaseImageCache) -> FileResult<Fixture> {
    Fixture::open_with_images(pages.clone(), MemoryBudget::new(1 << 20, Default::default()), images)
}

#[test]
fn read_no_stored_page_of_an_unchanged_file() {
    let (tree, images) = (create_image_tree(1), BaseImageCache::default());
    let [first_pages, second_pages] = [(); 2].map(|()| Fixture::create_from_image(&tree).pages);
    assert!(first_pages.len() <= 4, "{} pages are stored", first_pages.len());
    let first_read_count = open_fixture(&first_pages, &images).unwrap().read_count;
    let mut fixture = open_fixture(&second_pages, &images).unwrap();
    assert_eq!(fixture.read_count, first_read_count - 1, "the archive has one page");
    for (path, content) in tree.iter().filter(|(_, content)| content.is_some()) {
        let (id, read_count) = (fixture.find_path(path).unwrap(), fixture.read_count);
        assert!(fixture.read_inode(id).ok() == *content, "{path}");
        assert_eq!(fixture.read_count, read_count, "{path}");
    }
}

#[test]
fn keep_the_tenants_of_one_cache_apart() {
    let (trees, images) = ([1, 1, 2].map(create_image_tree), BaseImageCache::default());
    let mut fixtures = (trees.each_ref())
        .map(|tree| open_fixture(&Fixture::create_from_image(tree).pages, &images).unwrap());
    fixtures[0].write_file("base/x", PAGE_SIZE, b"row").unwrap();
    fixtures[0].remove_file("global/y", false).unwrap();
    fixtures[0].commit_all();
    let mut reopened = fixtures.map(|fixture| open_fixture(&fixture.pages, &images).unwrap());
    assert_eq!(reopened[0].read_file("base/x").unwrap()[PAGE_SIZE..][..4], *b"row\x01");
    assert!(reopened[1].read_tree().unwrap() == trees[1]);
    assert!(reopened[2].read_tree().unwrap() == trees[2]);
}

#[test]
fn refuse_an_archive_under_the_digest_of_another() {
    let (tree, images) = (create_image_tree(1), BaseImageCache::default());
    let pages = Fixture::create_from_image(&tree).pages;
    let mut forged_pages = pages.clone();
    forged_pages.extend(Fixture::create_from_image(&create_image_tree(2)).pages.pop_last());
    assert!(matches!(open_fixture(&forged_pages, &images), Err(FileError::Corrupt(_))));
    assert!(open_fixture(&pages, &images).unwrap().read_tree().unwrap() == tree);
}
