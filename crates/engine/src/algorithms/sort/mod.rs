//! Sorts candidates, which brings duplicates together.
//!
//! Ids are dense, so a few of an entry's bits nearly decide its place. A radix sort on those is quicker than comparing,
//! as long as the list fits in a core's own cache. Longer lists are first split in place, as in quicksort. Plain
//! numbers are sorted more quickly still in their [`narrow`] form.

mod narrow;
mod split;

use std::{hint::select_unpredictable, mem};

use bytemuck::Pod;
use fearless_simd::{Level, dispatch};
use tessera_store::{Entry, Flags};

/// Beyond this many entries, duplicates are dropped while a partition's messages are still being opened.
pub(crate) const UNCONSOLIDATED_ENTRIES_MAX: usize = 8 << 20;

/// Fewer items than this are quicker to compare.
const RADIX_ITEMS_MIN: usize = 64;
/// If one in so many items are in order at the start, they are merged with the rest.
const SORTED_SHARE: usize = 5;
const RADIX_BYTES_MAX: usize = 512 << 10;
const DIGIT_BITS_MAX: u32 = 11;
/// The radix sort goes by this many bits more than could tell the items apart. The rest is left to the ties.
const SPARE_BITS: u32 = 6;
const PIVOT_SAMPLES: usize = 31;

/// Sorts `entries` and leaves one for each triple, with the flags of all.
pub(crate) fn consolidate(entries: &mut Vec<Entry>) {
    sort_numbers(entries);
    let Some(mut kept) = entries.windows(2).position(|pair| pair[0].bare() == pair[1].bare()) else { return };
    // Free of branches, which could not be predicted.
    let mut last = entries[kept];
    for position in kept + 1..entries.len() {
        let entry = entries[position];
        let is_same = entry.bare() == last.bare();
        last = entry.with(select_unpredictable(is_same, last.flags(), Flags::NONE));
        kept += usize::from(!is_same);
        entries[kept] = last;
    }
    entries.truncate(kept + 1);
}

/// Sorts `items` that are each one `u128`, and are in the order of those.
pub(crate) fn sort_numbers<T: Pod>(items: &mut [T]) {
    keeping_start(bytemuck::cast_slice_mut(items), |&number| number, sort_plain);
}

fn sort_plain(numbers: &mut [u128]) {
    dispatch!(Level::new(), simd => narrow::sort(simd, numbers));
}

/// Does what `sort_unstable_by_key` does.
pub(crate) fn sort_by_bits<T: Copy>(items: &mut [T], bits: impl Fn(&T) -> u128 + Copy) {
    keeping_start(items, bits, |items| by_radix(items, bits));
}

/// Has `sort` sort `items`, less a long stretch at their start that is in order already.
fn keeping_start<T>(items: &mut [T], bits: impl Fn(&T) -> u128 + Copy, sort: impl Fn(&mut [T])) {
    if items.len() < RADIX_ITEMS_MIN {
        return items.sort_unstable_by_key(bits);
    }
    let Some(sorted) = items.windows(2).position(|pair| bits(&pair[0]) > bits(&pair[1])) else { return };
    if sorted >= items.len() / SORTED_SHARE {
        keeping_start(&mut items[sorted + 1..], bits, sort);
        // The stable sort merges the two sorted stretches.
        items.sort_by_key(bits);
    } else {
        sort(items);
    }
}

fn by_radix<T: Copy>(items: &mut [T], bits: impl Fn(&T) -> u128 + Copy) {
    let mut spare = items[..items.len().min(RADIX_BYTES_MAX / size_of::<T>())].to_vec();
    split(items, &mut spare, bits);
}

/// Splits `items` until they fit in `spare`.
fn split<T: Copy>(items: &mut [T], spare: &mut [T], bits: impl Fn(&T) -> u128 + Copy) {
    if items.len() <= spare.len() {
        return radix_sort(items, spare, bits);
    }
    let mut samples: [u128; PIVOT_SAMPLES] =
        std::array::from_fn(|sample| bits(&items[(2 * sample + 1) * items.len() / (2 * PIVOT_SAMPLES)]));
    let (pivot, mut below) = (*samples.select_nth_unstable(PIVOT_SAMPLES / 2).1, 0);
    for position in 0..items.len() {
        let is_below = bits(&items[position]) < pivot;
        items.swap(below, position);
        below += usize::from(is_below);
    }
    // The standard sort copes with floods of one item, and with any order.
    if below.min(items.len() - below) < items.len() / 16 {
        return items.sort_unstable_by_key(bits);
    }
    split(&mut items[..below], spare, bits);
    split(&mut items[below..], spare, bits);
}

/// Sorts by the highest bits in which the items differ, and then each group that ties on those and is out of order.
fn radix_sort<T: Copy>(items: &mut [T], spare: &mut [T], bits: impl Fn(&T) -> u128 + Copy) {
    if items.len() < RADIX_ITEMS_MIN {
        return items.sort_unstable_by_key(bits);
    }
    let (first, count_bits) = (bits(&items[0]), items.len().ilog2());
    let mut varying = items.iter().fold(0, |varying, item| varying | (bits(item) ^ first));
    let (digit_bits, mut shifts, mut taken) = (count_bits.min(DIGIT_BITS_MAX), Vec::new(), 0);
    while varying != 0 && taken < count_bits + SPARE_BITS {
        let shift = (varying.ilog2() + 1).saturating_sub(digit_bits);
        taken += (varying >> shift).count_ones();
        varying &= (1 << shift) - 1;
        shifts.push(shift);
    }

    let (mut to, mut from) = (&mut spare[..items.len()], &mut *items);
    for &shift in shifts.iter().rev() {
        // To shift all 128 bits by a variable is slow.
        match shift {
            64.. => deal(from, to, digit_bits, |item| (bits(item) >> 64) as u64 >> (shift - 64)),
            48.. => deal(from, to, digit_bits, |item| (bits(item) >> 48) as u64 >> (shift - 48)),
            _ => deal(from, to, digit_bits, |item| bits(item) as u64 >> shift),
        }
        mem::swap(&mut from, &mut to);
    }
    if shifts.len() % 2 == 1 {
        to.copy_from_slice(from);
    }

    let mut rest = items;
    while let Some(position) = rest.windows(2).position(|pair| bits(&pair[0]) > bits(&pair[1])) {
        let group = bits(&rest[position]) | varying;
        let ties = |item: &&T| bits(item) | varying == group;
        let start = position - rest[..position].iter().rev().take_while(ties).count();
        let end = position + rest[position..].iter().take_while(ties).count();
        radix_sort(&mut rest[start..end], spare, bits);
        rest = &mut rest[end..];
    }
}

/// Copies the items in the order of the low `digit_bits` of their `digit`, and keeps the order of those that tie.
#[inline(never)]
fn deal<T: Copy>(from: &[T], to: &mut [T], digit_bits: u32, digit: impl Fn(&T) -> u64) {
    let mut places = vec![0_u32; 1 << digit_bits];
    let Some(mask) = places.len().checked_sub(1) else { return };
    from.iter().for_each(|item| places[digit(item) as usize & mask] += 1);
    places.iter_mut().fold(0, |start, place| start + mem::replace(place, start));
    for item in from {
        let place = &mut places[digit(item) as usize & mask];
        to[*place as usize] = *item;
        *place += 1;
    }
}

#[test]
fn sorts_as_the_standard_sort_does() {
    let random = |number: usize| xxhash_rust::xxh3::xxh3_128(&number.to_le_bytes());
    let shapes: [(&str, &dyn Fn(usize) -> u128); 13] = [
        ("a few sorted stretches", &|number| (number % 60_001) as u128),
        ("random", &random),
        ("falling", &|number| !(number as u128)),
        ("few distinct", &|number| random(random(number) as usize % 5)),
        ("a flood of the least", &|number| if number % 9 == 0 { random(number) } else { 0 }),
        ("across the words", &|number| random(number) & 0xffff_ffff << 40),
        ("fields with gaps", &|number| random(number) & (7 << 120 | 0xfff << 58 | 3 << 44 | 0xfffff << 5)),
        ("a whole word", &|number| random(number) & (u128::from(u64::MAX) << 64)),
        ("a flood of the greatest", &|number| if number % 9 == 0 { random(number) } else { u128::MAX }),
        ("a flood of the greatest word", &|number| {
            u128::from(if number % 9 == 0 { random(number) as u64 } else { u64::MAX })
        }),
        ("every other bit", &|number| random(number) & (u128::MAX / 3)),
        ("one bit too many", &|number| random(number) & (u128::MAX >> 63 << 30)),
        ("every magnitude", &|number| random(number) >> (number % 128)),
    ];
    for (shape, item) in shapes {
        for length in (0..300).chain([1000, 32_768, 32_769, 200_000]) {
            let mut items = Vec::from_iter((0..length).map(item));
            let mut expected = items.clone();
            expected.sort_unstable();
            let mut by_bits = items.clone();
            sort_by_bits(&mut by_bits, |&item| item);
            sort_numbers(&mut items);
            assert!(items == expected && by_bits == expected, "{length} items, {shape}");
        }
    }
}

#[test]
fn duplicates_leave_one_entry_with_all_their_flags() {
    use tessera_store::Id;
    let entry = |number: u64| Entry::new(Id::MIN, Id::from_bits(number), Id::MIN);
    let flags = [Flags::NONE, Flags::ASSERTED, Flags::KEPT];
    let copies = |number: u64| flags[..=number as usize % 3].iter().map(move |&it| entry(number).with(it));
    let mut entries = Vec::from_iter((0..500).rev().flat_map(copies));
    consolidate(&mut entries);
    let all = |number| copies(number).fold(entry(number), |all, it| all.with(it.flags()));
    assert_eq!(entries, Vec::from_iter((0..500).map(all)));
}
