//! Entries as bytes for another node. Brief ones take about 12 for 24, short ones 16, and any others go as they are.

use crate::Entry;
use crate::entry::{BRIEF_SHIFT, IS_OLD, SPARE_SHIFT};

const PLAIN: u8 = 0;
/// Each of these forms has so many bytes of an entry, and then the distance from the place before.
const BRIEF: u8 = 10;
const SHORT: u8 = 14;

/// [`decode`] gives the same `entries` back.
pub fn encode(entries: &[Entry]) -> Vec<u8> {
    if entries.iter().all(|it| Entry::from_brief(it.to_brief()) == *it) {
        return write::<BRIEF>(entries, |it| it.to_brief() >> BRIEF_SHIFT);
    } else if entries.iter().any(|it| it.shortened() != *it || it.deletes()) {
        return [&[PLAIN], bytemuck::cast_slice(entries)].concat();
    }
    // Eight bytes of the value, five of the key and the flags, and one more of the sum.
    write::<SHORT>(entries, |entry| {
        let head = entry.key >> 24 | u64::from(entry.is_old()) << 1 | u64::from(entry.is_structure());
        u128::from(entry.value) | u128::from(head) << 64 | u128::from(entry.tail >> SPARE_SHIFT) << 104
    })
}

fn write<const FORM: u8>(entries: &[Entry], fixed: impl Fn(&Entry) -> u128) -> Vec<u8> {
    let (mut bytes, mut before) = (Vec::with_capacity(1 + (usize::from(FORM) + 3) * entries.len()), 0);
    bytes.push(FORM);
    for entry in entries {
        bytes.extend_from_slice(&fixed(entry).to_le_bytes()[..FORM.into()]);
        let step = entry.place().wrapping_sub(std::mem::replace(&mut before, entry.place())) as i64;
        let mut rest = (step << 1 ^ step >> 63) as u64;
        while rest >= 0x80 {
            bytes.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        bytes.push(rest as u8);
    }
    bytes
}

/// `None` if the `bytes` make no sense.
pub fn decode(bytes: &[u8]) -> Option<Vec<Entry>> {
    match bytes.split_first()? {
        (&PLAIN, bytes) => {
            bytes.chunks(size_of::<Entry>()).map(|it| bytemuck::try_pod_read_unaligned(it).ok()).collect()
        }
        (&BRIEF, bytes) => {
            read::<BRIEF>(bytes, |all, place| Entry::from_brief(all << BRIEF_SHIFT | u128::from(place)))
        }
        (&SHORT, bytes) => read::<SHORT>(bytes, |all, place| {
            let head = (all >> 64) as u64;
            let tail = ((all >> 104) as u64) << SPARE_SHIFT | ((head >> 1 & 1) * IS_OLD) | place;
            Entry { key: head >> 2 << 26 | head & 1, value: all as u64, tail }
        }),
        _ => None,
    }
}

fn read<const FORM: u8>(mut bytes: &[u8], entry: impl Fn(u128, u64) -> Entry) -> Option<Vec<Entry>> {
    let (mut entries, mut place) = (Vec::with_capacity(bytes.len() / (usize::from(FORM) + 1)), 0_u64);
    while !bytes.is_empty() {
        let (mut all, step): (_, i64);
        all = [0; 16];
        all[..FORM.into()].copy_from_slice(bytes.split_off(..FORM.into())?);
        (step, bytes) = postcard::take_from_bytes(bytes).ok()?;
        place = place.checked_add_signed(step).filter(|it| *it < IS_OLD)?;
        entries.push(entry(u128::from_le_bytes(all), place));
    }
    Some(entries)
}

#[test]
fn any_entries_are_read_back() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut entry = |at: u64| {
        let (hash, place) =
            (random.u128(..), [50 * at, random.u64(..IS_OLD)][usize::from(at.is_multiple_of(99))]);
        if random.bool() {
            Entry::of_structure(hash, random.bool(), place)
        } else {
            Entry::of_subject(crate::entry::kept_sum(hash, random.u128(..)), random.u128(..), place)
        }
    };
    let whole = Vec::from_iter((0..1000).map(&mut entry));
    let short = Vec::from_iter(whole.iter().map(|it| it.shortened()));
    assert!(encode(&short).len() < 16 * short.len());
    let brief = Vec::from_iter(
        (0..1000).map(|at| Entry::brief_of_subject([at as u8; 14], random.u128(..), 3, 50 * at)),
    );
    assert!(encode(&brief).len() < 12 * brief.len());
    for entries in [whole, short, brief] {
        let bytes = encode(&entries);
        assert_eq!((decode(&bytes), decode(&bytes[..bytes.len() - 1])), (Some(entries), None));
    }
}
