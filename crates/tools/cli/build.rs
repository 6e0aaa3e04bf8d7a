//! Aligns the binary's segments, so that `memory::map_code_with_huge_pages` can take effect.

fn main() {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size={HUGE_PAGE_BYTES}");
}
