//! Entries as bytes for another node. Those of the first round take about 16 for 24, and any others go as they are.

use crate::Entry;
use crate::entry::{IS_OLD, SPARE_SHIFT};

const PLAIN: u8 = 0;
const SHORT: u8 = 1;
/// Five of the key and the flags, eight of the value, and one more of the sum. The distance from the place before follows.
const FIXED_BYTES: usize = 14;

/// [`decode`] gives the same `entries` back.
pub fn encode(entries: &[Entry]) -> Vec<u8> {
    if entries.iter().any(|it| it.shortened() != *it || it.deletes()) {
        return [&[PLAIN], bytemuck::cast_slice(entries)].concat();
    }
    let (mut bytes, mut before) = (Vec::with_capacity(1 + 17 * entries.len()), 0);
    bytes.push(SHORT);
    for entry in entries {
        let head = entry.key >> 24 | u64::from(entry.is_old()) << 1 | u64::from(entry.is_structure());
        let all =
            u128::from(entry.value) | u128::from(head) << 64 | u128::from(entry.tail >> SPARE_SHIFT) << 104;
        bytes.extend_from_slice(&all.to_le_bytes()[..FIXED_BYTES]);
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
    let (&form, mut bytes) = bytes.split_first()?;
    if form == PLAIN {
        return bytes
            .chunks(size_of::<Entry>())
            .map(|it| bytemuck::try_pod_read_unaligned(it).ok())
            .collect();
    }
    let (mut entries, mut place) = (Vec::with_capacity(bytes.len() / (FIXED_BYTES + 1)), 0_u64);
    while !bytes.is_empty() {
        let (mut all, step): (_, i64);
        all = [0; 16];
        all[..FIXED_BYTES].copy_from_slice(bytes.split_off(..FIXED_BYTES)?);
        (step, bytes) = postcard::take_from_bytes(bytes).ok()?;
        place = place.checked_add_signed(step).filter(|it| *it < IS_OLD)?;
        let all = u128::from_le_bytes(all);
        let head = (all >> 64) as u64;
        let tail = ((all >> 104) as u64) << SPARE_SHIFT | ((head >> 1 & 1) * IS_OLD) | place;
        entries.push(Entry { key: head >> 2 << 26 | head & 1, value: all as u64, tail });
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
    for entries in [whole, short] {
        let bytes = encode(&entries);
        assert_eq!((decode(&bytes), decode(&bytes[..bytes.len() - 1])), (Some(entries), None));
    }
}
