//! Takes a closure from one rule set to another, together with the run's first changeset.
//!
//! The earlier rules stay in force while that changeset is loaded, and while its deletion takes back what rested on the removed
//! ones. The program is then replaced, with the added rules unsettled. So a checkpoint follows the earlier rules exactly if its
//! deletion began at their last fixpoint, and needs nothing more. The [upper layer](crate::maintain::Upper) changes in its next pass.

use std::mem;

use super::Worker;
use crate::{
    execution::{Error, Execution, UpperProgress},
    plan::{Program, RuleChange},
};

/// A change of rules whose new program is not in force yet.
pub(super) struct PendingChange {
    pub change: RuleChange,
    next: Program,
}

/// The program that an execution begins with.
pub(super) fn first_program(execution: &Execution) -> Result<(Program, Option<PendingChange>), Error> {
    let (partitions, start) = (execution.owners.len(), &execution.start);
    let mut next = Program::new(&execution.rules, partitions);
    let Some(earlier) = &execution.earlier_rules else { return Ok((next, None)) };
    next.constants.extend(earlier.rules.upper.constants());
    if start.deleting_from.unwrap_or(start.generation) != earlier.generation {
        return Ok((next, None));
    }
    let change =
        RuleChange::between(&earlier.rules, &execution.rules, partitions).ok_or(Error::NeedsRebuild)?;
    let (mut program, pending) =
        (Program::of_lowered(&earlier.rules, &change.earlier), PendingChange { change, next });
    program.removed.clone_from(&pending.change.removed);
    Ok((program, Some(pending)))
}

impl PendingChange {
    /// Has the new rules' constants numbered with those of the earlier `program`, from now on.
    pub fn lend_constants(&self, program: &mut Program) {
        program.constants.extend(self.next.constants.texts());
    }
}

impl Worker<'_> {
    /// Puts the new rules in force, if a change is pending.
    pub(super) fn change_rules(&mut self) {
        let Some(PendingChange { change, next }) = self.pending.take() else { return };
        let earlier = mem::replace(&mut self.program, next);
        self.program.constants.set_as_in(&earlier.constants);
        self.update_program();
        self.program.settle(&Vec::from_iter(&change.added | &earlier.unsettled()));
        self.keep_closed(earlier.closed().to_vec());

        for (position, _) in &mut self.upper.aliases {
            *position = self.program.constants.translate(*position, &earlier.constants).unwrap_or(*position);
        }
        if self.execution.earlier_rules.as_ref().is_some_and(|it| it.rules.upper.is_empty()) {
            self.upper =
                UpperProgress { relations: mem::take(&mut self.upper.relations), ..UpperProgress::default() };
        }
    }
}
