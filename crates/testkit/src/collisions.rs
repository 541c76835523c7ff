//! Valid IRIs that all have one XXH3 hash, of 64 or 128 bits.
//!
//! For a long text, XXH3 adds up each 8 bytes, and the product of their two halves after a key has been mixed in. If two such places
//! have the same upper half then, their lower halves can trade amounts without changing either sum.

use std::collections::BTreeMap;

/// The start of XXH3's default key.
const KEY: &str = "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221\
    b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8";
const LETTERS: &[u8] = b"abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-._~!$&()*+,;=:@";

/// `count` terms that give the same hash, if that takes `bytes_before` other bytes first, at most 60, and the same bytes after.
pub fn colliding_iris(count: usize, bytes_before: usize) -> Vec<String> {
    let key = |at: usize| {
        let at = at / 64 * 8 + at % 64;
        u8::from_str_radix(&KEY[2 * at..][..2], 16).expect("hexadecimal")
    };
    let pairs = || LETTERS.iter().flat_map(|&x| LETTERS.iter().map(move |&y| (x, y)));
    let (mut text, mut choices) = (vec![b'a'; 400], Vec::new());
    for lane in 0..8 {
        let stripes = [(1, 2), (1, 3), (1, 4), (2, 3), (2, 4), (3, 4)];
        let alike = |a: usize, b: usize| pairs().find(|(x, y)| x ^ key(a) == y ^ key(b));
        let mut places = stripes.into_iter().map(|(a, b)| (64 * a + 8 * lane, 64 * b + 8 * lane));
        let Some((a, b)) = places.find(|(a, b)| (4..8).all(|i| alike(a + i, b + i).is_some())) else {
            continue;
        };
        (4..8).for_each(|i| (text[a + i], text[b + i]) = alike(a + i, b + i).expect("it was found"));
        for (a, b) in (0..4).map(|i| (a + i, b + i)) {
            let mut by_sums = BTreeMap::<_, Vec<_>>::new();
            for (x, y) in pairs() {
                by_sums
                    .entry((x + y, u16::from(x ^ key(a)) + u16::from(y ^ key(b))))
                    .or_default()
                    .push((x, y));
            }
            choices.push((a, b, by_sums.into_values().max_by_key(Vec::len).expect("there are pairs")));
        }
    }
    let iri = |mut number: usize| {
        for (a, b, pairs) in &choices {
            (text[*a], text[*b]) = pairs[number % pairs.len()];
            number /= pairs.len();
        }
        format!("<x:{}>", String::from_utf8_lossy(&text[bytes_before + 3..]))
    };
    (0..count).map(iri).collect()
}
