//! Seeded fuzzing of decoders, for tests. Bad bytes must give an error, never a panic or a huge
//! allocation.
//!
//! `PAGEFORK_FUZZ_SCALE=N` runs `N` times as many cases. A case depends only on its number.

mod allocator;

use std::panic::{AssertUnwindSafe, catch_unwind};

use pagefork_protocol::Request;
use pagefork_types::{Result, codec};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use serde::{Serialize, de::DeserializeOwned};

use crate::allocator::measure_peak_bytes;

pub type Random = Xoshiro256PlusPlus;

/// No input of a fuzz test is larger than about 100 KiB.
const MAX_PEAK_BYTES: usize = 16 << 20;
const CASES_PER_TYPE: u64 = 2000;
const BOUNDARY_VALUES: [u64; 8] =
    [0, 1, 0xffff, 100 << 20, (1 << 31) - 1, u32::MAX as u64, 1 << 63, u64::MAX];

/// Runs the cases, each of which returns whether its input was accepted. Panics if one panics or uses
/// too much memory, and unless some are accepted and some rejected, which shows that the inputs reach
/// the parser.
pub fn run_cases(name: &str, case_count: u64, mut run_case: impl FnMut(&mut Random) -> bool) {
    let scale = std::env::var("PAGEFORK_FUZZ_SCALE")
        .map_or(1, |text| text.parse().expect("PAGEFORK_FUZZ_SCALE is an integer"));
    let (case_count, mut accepted_count) = (case_count * scale, 0);
    for case in 0..case_count {
        let run = || measure_peak_bytes(|| run_case(&mut Random::seed_from_u64(case)));
        let (is_accepted, peak_bytes) = catch_unwind(AssertUnwindSafe(run))
            .unwrap_or_else(|_| panic!("{name}: case={case} panicked"));
        assert!(peak_bytes <= MAX_PEAK_BYTES, "{name}: case={case} allocated {peak_bytes} bytes");
        accepted_count += u64::from(is_accepted);
    }
    assert!(
        (1..case_count).contains(&accepted_count),
        "{name}: {accepted_count} of {case_count} cases were accepted"
    );
}

/// Overwrites up to three spans of `bytes`, often with an extreme length or count.
pub fn overwrite_bytes(bytes: &mut [u8], random: &mut Random) {
    for _ in 0..random.random_range(1..=3).min(bytes.len()) {
        let offset = random.random_range(0..bytes.len());
        let replacement = generate_replacement(bytes[offset], random);
        bytes[offset..].iter_mut().zip(replacement).for_each(|(byte, value)| *byte = value);
    }
}

/// Like [`overwrite_bytes`], and may change the length. Replacing a byte by a longer integer keeps the
/// fields after it intact.
pub fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut Random) {
    let offset = random.random_range(0..=bytes.len());
    match (random.random_range(0..8), bytes.get(offset)) {
        (_, None) => bytes.push(random.random()),
        (0, _) => bytes.truncate(offset),
        (1, _) => drop(bytes.remove(offset)),
        (2..5, Some(&byte)) => {
            drop(bytes.splice(offset..=offset, generate_replacement(byte, random)))
        }
        _ => overwrite_bytes(bytes, random),
    }
}

fn generate_replacement(byte: u8, random: &mut Random) -> Vec<u8> {
    let value = *BOUNDARY_VALUES.choose(random).expect("the array is not empty");
    match random.random_range(0..6) {
        0 => vec![byte ^ 1 << random.random_range(0..8)],
        1 => vec![byte.wrapping_add_signed(random.random_range(-2..=2))],
        2 => vec![random.random()],
        3 => value.to_le_bytes()[..4 << random.random_range(0..2)].to_vec(),
        _ => codec::encode(&value),
    }
}

/// Returns the encoding of a random `T`. Small bytes are valid tags and lengths, so a string of them
/// often starts with one.
pub fn generate_encoding<T: Serialize + DeserializeOwned>(random: &mut Random) -> Vec<u8> {
    loop {
        let generate_byte = |_| {
            let bound = *[2, 2, 2, 2, 2, 4, 4, 20].choose(random).expect("the array is not empty");
            random.random_range(0..bound)
        };
        let bytes: Vec<u8> = (0..256).map(generate_byte).collect();
        if let Ok((value, _)) = postcard::take_from_bytes::<T>(&bytes) {
            return codec::encode(&value);
        }
    }
}

/// Decodes mutations of random values of `T`.
pub fn fuzz_type<T: Serialize + DeserializeOwned>() {
    run_cases(std::any::type_name::<T>(), CASES_PER_TYPE, |random| {
        let mut bytes = generate_encoding::<T>(random);
        codec::decode::<T>(&bytes).expect("a valid encoding is accepted");
        mutate_bytes(&mut bytes, random);
        codec::decode::<T>(&bytes).is_ok()
    });
}

/// Fuzzes the decoders of the request and of its response.
pub fn fuzz_request<R: Request>() {
    // A request without fields has no mutation that is valid.
    fuzz_type::<(R, u8)>();
    fuzz_type::<Result<R::Response>>();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "allocated")]
    fn detect_an_allocation_that_trusts_a_length() {
        run_cases("length prefix", 1000, |random| {
            let mut bytes = 5u32.to_le_bytes();
            overwrite_bytes(&mut bytes, random);
            let length = u32::from_le_bytes(bytes).min(100 << 20) as usize;
            std::hint::black_box(Vec::<u8>::with_capacity(length)).capacity() < 100
        });
    }
}
