//! What a checkpoint holds besides segments.

use serde::{Deserialize, Serialize};

use crate::{Id, Layout};

/// All the state of a closure that is not in its partitions' segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Where things lie. It comes first, so that the bytes of two rounds' headers mostly differ only at the end.
    pub layout: Layout,
    /// The number of rounds in the closure's life. The segments of this generation are the delta.
    pub generation: u64,
    /// Whether the closure is complete.
    pub fixpoint: bool,
    /// The rules that must next run over all triples, because their schema or their constants have changed.
    pub unsettled: Vec<usize>,
    /// The symmetric and transitive predicates that have all their pairs, the delta's included.
    pub equivalences: Vec<Id>,
    /// The ids of the range indexes that list every live triple, the delta's included.
    pub range_indexes: Vec<u64>,
    /// While triples are being deleted: the generation of the last fixpoint. All later segments hold what has been retired.
    pub deleting_from: Option<u64>,
    /// How much of the engine's work each stored triple took when the closure last doubled, or 0.
    pub work_per_triple: u64,
    /// How far the upper layer of rules has got.
    pub upper: UpperProgress,
    /// While only some of the stored quads have been made triples of the closure. It is newer than the header's encoding, so
    /// whoever stores a header writes it afterwards.
    #[serde(skip)]
    pub slices: Option<Slices>,
}

/// How far a new closure has got with its input, which is divided by the hashes of the subjects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slices {
    /// The hashes below this are done.
    pub done: u32,
    /// A round takes at most so many more.
    pub width: u32,
}

impl Slices {
    /// All hashes are below this.
    pub const END: u32 = 1 << 16;
}

impl Header {
    /// The header of a closure that has no triples yet. If it is given the segments of another, it takes over their terms
    /// and quads, and so computes that closure anew, under any rules.
    pub fn empty(partitions: usize) -> Self {
        let (unsettled, equivalences, range_indexes, deleting_from, work_per_triple, upper) =
            Default::default();
        Self {
            layout: Layout::new(partitions),
            generation: 0,
            fixpoint: true,
            unsettled,
            equivalences,
            range_indexes,
            deleting_from,
            work_per_triple,
            upper,
            slices: None,
        }
    }
}

/// How far the upper layer has followed the lower one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpperProgress {
    /// The generation in which it was last complete, unless it has to start from nothing.
    pub complete_in: Option<u64>,
    /// The positions of its constants that were aliases at that time, each with its representative.
    pub aliases: Vec<(usize, Id)>,
    /// Where it is, while the lower layer is complete and this one is not.
    pub next: Option<UpperPosition>,
    /// The numbers under which its internal relations are stored, if a change of rules has moved them. Further relations count on
    /// from the last of these. It is newer than the header's encoding, so whoever stores a header writes it afterwards.
    #[serde(skip)]
    pub relations: Vec<u32>,
}

/// What the upper layer does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpperPosition {
    /// The component's position in the order in which they run.
    pub component: usize,
    /// How far that component has got.
    pub phase: UpperPhase,
}

/// The steps of one component of the upper layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpperPhase {
    /// It has done nothing yet.
    Starting,
    /// The delta is what the component has just retired. The number is the last generation before it began to retire.
    Retiring(u64),
    /// The delta is what it has just derived.
    Deriving,
}

impl UpperProgress {
    /// Stands among the aliases while a rule may read a named node, so that it is noticed when that ends.
    pub const NAMED_NODES: (usize, Id) = (usize::MAX, Id::MIN);

    /// Whether the data equates a node that a rule makes with another term, so that an atom may match a stratum that it must not read.
    pub fn reads_named_nodes(&self) -> bool {
        self.aliases.contains(&Self::NAMED_NODES)
    }

    /// Whether the lower layer is complete and this one is not.
    pub fn is_under_way(&self) -> bool {
        self.next.is_some()
    }
}
