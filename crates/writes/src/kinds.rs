//! How many triples of each kind some releases add, less those that they delete.

use hashbrown::HashMap;
use tessera_rdf::{Action, Chunk};

const TYPE: &[u8] = b"<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

/// A predicate, and if that is `rdf:type`, perhaps a class. Both are as N-Triples writes them.
pub type Kind = (String, Option<String>);

/// The sums for each predicate and each named class.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Kinds(HashMap<Kind, i64>);

impl Kinds {
    /// Those of one chunk.
    pub fn of(chunk: &Chunk) -> Self {
        let (mut counts, text) = (HashMap::<_, i64>::new(), |at: u32| chunk.terms.get(at as usize));
        let class_of = (0..).zip(chunk.terms.iter()).find(|it| it.1 == TYPE).map(|it| it.0);
        for (action, _, triples) in chunk.changes() {
            let sign = if action == Action::Add { 1 } else { -1 };
            for &[_, predicate, object] in triples {
                *counts.entry((predicate, None)).or_default() += sign;
                if Some(predicate) == class_of && text(object).starts_with(b"<") {
                    *counts.entry((predicate, Some(object))).or_default() += sign;
                }
            }
        }
        let text = |at| String::from_utf8_lossy(text(at)).into_owned();
        Self(
            counts
                .into_iter()
                .map(|((predicate, class), it)| ((text(predicate), class.map(text)), it))
                .collect(),
        )
    }

    /// Adds the `other` sums, times a `factor`.
    pub fn add(&mut self, other: &Self, factor: i64) {
        other.0.iter().for_each(|(kind, count)| *self.0.entry(kind.clone()).or_default() += factor * count);
    }

    /// The sum for one kind.
    pub fn get(&self, kind: &Kind) -> i64 {
        self.0.get(kind).copied().unwrap_or(0)
    }

    /// The sum for all triples.
    pub fn total(&self) -> i64 {
        self.0.iter().filter(|(kind, _)| kind.1.is_none()).map(|it| it.1).sum()
    }

    /// The kinds whose sums are negative, and by how much, the largest loss first.
    pub fn losses(&self) -> Vec<(&Kind, u64)> {
        let mut losses =
            Vec::from_iter(self.0.iter().filter(|it| *it.1 < 0).map(|(kind, it)| (kind, it.unsigned_abs())));
        losses.sort_unstable_by_key(|&(kind, lost)| (std::cmp::Reverse(lost), kind.1.is_none(), kind));
        losses
    }
}
