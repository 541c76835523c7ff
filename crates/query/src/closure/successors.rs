//! What the [structures](super::structures) that have come in the place of a corrected one say to its rows.

use std::collections::BTreeMap;

use tessera_api::CorrectionState;
use tessera_rdf::Kind;
use tessera_store::Id;

use super::corrections::{Judged, Placed, shown};
use super::rivals::Values;
use super::structures::{Verdict, verdict};
use crate::Closure;
use crate::error::Result;

impl Closure {
    /// Of several successors, one that is as the edit wants is taken for the true one.
    pub(super) fn judge_structures(&self, placed: &[Placed], rows: &mut [Judged]) -> Result<()> {
        let (suspects, hooks) = self.anchors(placed, u64::MAX, |_| true)?;
        for ((suspect, (_, positions)), was_replaced) in
            suspects.iter().zip(&hooks).zip(self.were_replaced(&suspects, u64::MAX)?)
        {
            for &position in positions.iter().filter(|_| was_replaced) {
                rows[position].facts.push(suspect.replacement().hash(0));
                // That was no mere gap.
                if rows[position].has_turned {
                    rows[position].state = CorrectionState::Conflict;
                }
            }
        }
        let (suspects, hooks) = self.anchors(placed, u64::MAX, |it| it.supplied_since.is_none())?;
        let is_gone = Vec::from_iter(hooks.iter().map(|it| it.1.iter().all(|at| !rows[*at].is_supplied)));
        let mut successors = BTreeMap::<Id, BTreeMap<Id, Vec<_>>>::new();
        self.for_each_value(&suspects, Values::Present, |position, value| {
            let suspect = &suspects[position];
            let node = value.keys[if suspect.pattern[0].is_some() { 2 } else { 0 }];
            if is_gone[position] && node.kind() == Kind::Blank && suspect.is_new(value) {
                let facts = &mut rows[hooks[position].1[0]].facts;
                facts.extend((!suspect.came_after_edit(value)).then(|| suspect.fact(value).hash(0)));
                let own = successors.entry(suspect.graph).or_default().entry(node).or_default();
                own.push((position, value.is_edited, shown(value)));
            }
        })?;
        let mut verdicts = vec![(Verdict::Unrelated, None); hooks.len()];
        for (graph, successors) in &successors {
            self.for_each_leaves(*graph, &Vec::from_iter(successors.keys().copied()), |nodes, leaves| {
                for (position, is_edited, link) in nodes.iter().filter_map(|it| successors.get(it)).flatten()
                {
                    let own = match verdict(hooks[*position].0, &leaves) {
                        Verdict::Conflict if *is_edited => Verdict::Settled,
                        own => own,
                    };
                    verdicts[*position] = verdicts[*position].max((own, Some(link)));
                }
            })?;
        }
        for ((_, positions), (verdict, link)) in hooks.iter().zip(verdicts) {
            let has_masks = positions.iter().any(|it| !rows[*it].adds);
            for &position in positions {
                let row = &mut rows[position];
                if verdict == Verdict::Conflict && row.adds != has_masks {
                    (row.state, row.rival) = (CorrectionState::Conflict, link.cloned());
                } else if verdict == Verdict::Agreed && row.state == CorrectionState::Applies {
                    row.state = CorrectionState::Agreed;
                }
            }
        }
        Ok(())
    }
}
