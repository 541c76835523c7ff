//! Terms that are written once and read once, at a few nanoseconds each. They cannot be read one by one, but a few are [quickly found](FrontCoded::some).
//!
//! A term begins and ends much like the last one of its *kind*, which is a hash of its namespace or its datatype. So it is written as that
//! kind, the lengths of what it shares at either end, and what lies between.

use std::hint::select_unpredictable;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use serde::{Deserialize, Serialize};

use super::{SLACK_BYTES, put};
use crate::Terms;
use crate::padded::{BLOCK_BYTES, bits_below, equal};

/// In the place of a body's length, it says that the length is listed apart.
const LONG: u8 = u8::MAX;

/// A list of terms.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct FrontCoded {
    /// For each term its kind, and the lengths of its start, its end and its body.
    #[serde(with = "serde_bytes")]
    heads: Vec<u8>,
    #[serde(with = "serde_bytes")]
    bodies: Vec<u8>,
    long_bodies: Vec<usize>,
    text_bytes: usize,
}

#[inline(always)]
fn block_at<S: Simd>(simd: S, text: &[u8], start: usize) -> Option<u8x64<S>> {
    Some(u8x64::from_slice(simd, text.get(start..)?.first_chunk::<BLOCK_BYTES>()?))
}

/// A bit for each byte that the blocks at two `starts` have in common.
#[inline(always)]
fn common<S: Simd>(simd: S, text: &[u8], starts: [usize; 2]) -> u64 {
    match (block_at(simd, text, starts[0]), block_at(simd, text, starts[1])) {
        (Some(one), Some(other)) => one.simd_eq(other).to_bitmask(),
        _ => 0,
    }
}

#[inline(always)]
fn kind_of<S: Simd>(simd: S, text: &[u8], start: usize, end: usize) -> Option<u8> {
    let block = block_at(simd, text, start)?;
    let marks = (equal(block, b'/') | equal(block, b'#') | equal(block, b':')) & bits_below(end - start);
    let namespace = BLOCK_BYTES - marks.leading_zeros() as usize;
    let (first, last) = (text[start], text[end.checked_sub(1)?]);
    let until = select_unpredictable(first == b'<', start + namespace, end);
    let sample = u64::from_le_bytes(*text[..until].last_chunk()?);
    let of_iri = select_unpredictable(namespace >= 8, sample, 0) ^ namespace as u64;
    let of_other =
        select_unpredictable(last == b'>', sample, u64::from(first) << 8 | u64::from(last == b'"'));
    Some(
        (select_unpredictable(first == b'<', of_iri, of_other).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56)
            as u8,
    )
}

impl FrontCoded {
    /// These `terms`.
    pub fn new(terms: &Terms) -> Self {
        let (text, mut long_bodies) = (&terms.text[..], Vec::new());
        let (mut heads, mut bodies) =
            (vec![[0; 4]; terms.len()], Vec::with_capacity(text.len() + SLACK_BYTES));
        dispatch!(Level::new(), simd => {
            let (mut last_of_kind, mut start) = ([(0, 0); 256], 0);
            for (&end, head) in terms.ends.iter().zip(&mut heads) {
                let kind = kind_of(simd, text, start, end).unwrap_or(0);
                let (model, model_end) = std::mem::replace(&mut last_of_kind[usize::from(kind)], (start, end));
                let most = (end - start).min(model_end - model);
                let mut before = common(simd, text, [start, model]).trailing_ones() as usize;
                if before == BLOCK_BYTES {
                    before += common(simd, text, [start + before, model + before]).trailing_ones() as usize;
                }
                let before = before.min(most);
                let ends = common(simd, text, [end.wrapping_sub(BLOCK_BYTES), model_end.wrapping_sub(BLOCK_BYTES)]);
                let after = (ends.leading_ones() as usize).min(most - before);
                let body = end - start - before - after;
                if body >= LONG.into() {
                    long_bodies.push(body);
                }
                *head = [kind, before as u8, after as u8, body.min(LONG.into()) as u8];
                super::append::<BLOCK_BYTES>(&text[start + before..], body, &mut bodies);
                start = end;
            }
        });
        Self { heads: heads.into_flattened(), bodies, long_bodies, text_bytes: text.len() }
    }

    /// About how much room it takes.
    pub fn bytes(&self) -> usize {
        self.heads.len() + self.bodies.len() + size_of_val(&*self.long_bodies)
    }

    /// Those at the positions whose bits are `wanted`.
    ///
    /// A term that shares with its model all that a later one needs of it can be left out. So this goes back through the heads, with how much
    /// of the start and of the end is still needed of each kind, and then unpacks only the few that have some of that.
    pub fn some(&self, wanted: &[u64]) -> Terms {
        let (mut few, mut are_wanted, mut bodies) = (Self::default(), Vec::new(), Vec::new());
        let (mut needs, mut end, mut long_bodies) =
            ([[0_u8; 2]; 256], self.bodies.len(), self.long_bodies.iter());
        for (number, heads) in self.heads.as_chunks().0.chunks(64).enumerate().rev() {
            let wanted = wanted.get(number).copied().unwrap_or(0);
            for (at, head @ &[kind, before, after, body]) in heads.iter().enumerate().rev() {
                let body =
                    if body == LONG { *long_bodies.next_back().expect("it was listed") } else { body.into() };
                let (need, is_wanted) = (&mut needs[usize::from(kind)], wanted >> at & 1 == 1);
                end -= body;
                if is_wanted | (need[0] > before) | (need[1] > after) {
                    *need = [before, after];
                    bodies.push((head, end..end + body));
                    are_wanted.push(is_wanted);
                }
            }
        }
        for (head, body) in bodies.into_iter().rev() {
            few.heads.extend(head);
            few.long_bodies.extend((head[3] == LONG).then_some(body.len()));
            few.text_bytes += usize::from(head[1]) + body.len() + usize::from(head[2]);
            few.bodies.extend_from_slice(&self.bodies[body]);
        }
        let mut some = Terms::default();
        few.terms().iter().zip(are_wanted.into_iter().rev()).filter(|it| it.1).for_each(|it| some.push(it.0));
        some
    }

    /// The terms. It must be as it was made.
    pub fn terms(&self) -> Terms {
        let (heads, mut text) = (self.heads.as_chunks().0, vec![0; self.text_bytes + 2 * SLACK_BYTES]);
        let (mut ends, mut long_bodies) = (vec![0; heads.len()], self.long_bodies.iter());
        dispatch!(Level::new(), _ => {
            let (mut last_of_kind, mut start, mut bodies) = ([(0, 0); 256], 0, &self.bodies[..]);
            for (&[kind, before, after, body], end) in heads.iter().zip(&mut ends) {
                let body = if body == LONG { *long_bodies.next().expect("it was listed") } else { body.into() };
                let (before, after) = (usize::from(before), usize::from(after));
                *end = start + before + body + after;
                let (model, model_end) = std::mem::replace(&mut last_of_kind[usize::from(kind)], (start, *end));
                text.copy_within(model..model + BLOCK_BYTES, start);
                if before > BLOCK_BYTES {
                    text.copy_within(model..model + before, start);
                }
                put(bodies, body, &mut text[start + before..]);
                text.copy_within(model_end - after..model_end - after + BLOCK_BYTES, *end - after);
                (start, bodies) = (*end, &bodies[body..]);
            }
        });
        text.truncate(self.text_bytes);
        Terms { text, ends }
    }
}
