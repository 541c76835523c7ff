//! What a matcher needs from its caller: a place for what it derives and ships, and the texts and the index that came with
//! the rows.

use std::rc::Rc;

use tessera_rules::Operand;
use tessera_store::{Entry, Id, Span};

use super::{extremes::ListId, index::JoinIndex, values::SetValues};
use crate::{
    dataflow::{Address, Channel, Payload},
    operators::rows::Rows,
    plan::{Needed, Plan, Reduction, RowLayout},
};

pub(crate) const ROWS: Channel<Rows<StepId>> = Channel::new("rows");

/// The step at which a row goes on, and the position of its plan among those of the join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) struct StepId {
    pub plan: usize,
    pub step: usize,
    /// Which [visit](crate::plan::Intersection::visits), if the step is an intersection. A [thinned](crate::plan::Take::Thinned) look-up has two.
    pub visit: usize,
}

impl StepId {
    #[inline]
    pub fn row<'p>(self, plans: &[&'p Plan]) -> &'p RowLayout {
        plans[self.plan].steps[self.step].row_for(self.visit)
    }
}

impl Payload for Rows<StepId> {
    fn bytes(&self) -> usize {
        self.memory_bytes()
    }

    /// A cell has three ids, and so is packed as an entry is, though these are in no order.
    fn encode(&mut self) -> Vec<u8> {
        self.encode_with(|cells| Entry::pack(cells))
    }

    fn decode(bytes: &[u8]) -> Self {
        Self::from_encoded(bytes)
    }
}

pub(super) trait Sink {
    /// Whether look-ups are to see what it has been given, before that is stored.
    const HAS_FINDS: bool = false;

    fn derive(&mut self, rule: usize, triple: Entry);

    /// The same for some `triples` that have one predicate.
    fn derive_each(&mut self, rule: usize, triples: &[Entry]) {
        triples.iter().for_each(|&triple| self.derive(rule, triple));
    }

    /// Derives each of `subjects` with each of the sorted `objects`, and the predicate and flags of `like`.
    fn derive_all(&mut self, rule: usize, like: Entry, subjects: &[Id], objects: &[Id]);

    /// Ships the match in `registers` as a row. If the row has the set variable, that stands for all the `values`.
    fn ship(&mut self, step_id: StepId, to: Address, registers: &mut [Id], values: &mut SetValues);

    /// Takes the match as a member of a group.
    fn reduce(&mut self, _reduction: &Reduction, _registers: &[Id]) {
        unreachable!("only a whole join reduces");
    }

    /// Whether it has no use for more matches.
    fn is_exhausted(&self) -> bool {
        false
    }

    /// If it [has finds](Self::HAS_FINDS): some of those in `span`, by subject.
    fn finds(&mut self, _span: Span) -> Vec<Entry> {
        Vec::new()
    }

    /// The text of a literal, if it has been fetched for the rows that are being matched.
    fn text(&self, literal: Id) -> Option<&Operand>;

    /// Has the `values` of a list thinned by the time that the row which is shipped next arrives, if it can.
    fn thin_list(&mut self, _id: ListId, _needed: Needed, _values: impl Iterator<Item = Id>) {}

    fn thinned_list(&self, _id: ListId) -> Option<Rc<[Id]>> {
        None
    }

    /// The index that the running plan searches.
    fn index(&self) -> &JoinIndex;

    /// How many more triples may be derived by [doubling paths](super::Doubling).
    fn doubling_credit(&mut self) -> &mut i64;
}
