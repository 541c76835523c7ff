//! Shapes at once those structures of a chunk that seem to lie wholly within it, so that their rows need not be kept.
//!
//! That is only a guess. If one of them turns out to have a node in another chunk, its chunk is [read again](crate::structures::Structures::join).

use crate::Hasher;
use crate::hashed::BlankRows;
use crate::shapes::{NO_NODE, Row, shapes};
use crate::structures::join;

/// A structure with a row so near to either end of its chunk may well go on in the next.
const EDGE_ROWS_MAX: usize = 256;
/// If more than this share of the rows is in doubt, the file is taken to be in no useful order.
const DOUBTFUL_DIVISOR: usize = 4;

impl BlankRows {
    pub(crate) fn settle(&mut self, hasher: &Hasher) {
        if self.rows.is_empty() || !self.deleted.is_empty() {
            return;
        }
        let (mut roots, mut roles) =
            (Vec::from_iter(0..self.labels.len() as u32), vec![0_u8; self.labels.len()]);
        for &Row { ends, .. } in &self.rows {
            for (end, role) in ends.into_iter().zip([1, 2]) {
                roles.get_mut(end as usize).into_iter().for_each(|roles| *roles |= role);
            }
            if !ends.contains(&NO_NODE) {
                join(&mut roots, ends);
            }
        }
        // A node that is only a subject, or only an object, often has its other rows elsewhere.
        let mut is_doubtful = vec![false; roots.len()];
        for node in 0..roots.len() {
            roots[node] = roots[roots[node] as usize];
            is_doubtful[roots[node] as usize] |= roles[node] != 3;
        }
        let (root, edge) =
            (|row: &Row| roots[row.first_node()] as usize, EDGE_ROWS_MAX.min(self.rows.len() / 32));
        let edges = self.rows[..edge].iter().chain(&self.rows[self.rows.len() - edge..]);
        edges.for_each(|row| is_doubtful[root(row)] = true);
        let mut doubtful = Vec::from_iter(self.rows.extract_if(.., |row| is_doubtful[root(row)]));
        if doubtful.len() * DOUBTFUL_DIVISOR > doubtful.len() + self.rows.len() {
            doubtful.append(&mut self.rows);
        } else {
            self.settled = shapes(hasher, &mut self.rows, &roots, self.labels.iter().map(|it| *it as u64));
        }
        (self.rows, self.roots) = (doubtful, roots);
    }
}
