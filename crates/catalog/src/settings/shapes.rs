//! The standing shapes. They belong to no version: the latest ones apply to every version that can be read.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_api::VersionVector;

use crate::inputs::rivals::Winner;
use crate::{Catalog, Refusal};

/// The SHACL shapes against which a cluster validates its versions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandingShapes {
    /// Rises with each change, and is no less than its time. So it also orders a backup's shapes and a cluster's. 0 before the first.
    pub number: u64,
    /// Whether they are for the closure's canonical form, and not for what is asserted.
    pub infer: bool,
    /// Whether their results depend on more than the version, such as the time. Nothing can then be kept of a validation.
    pub may_vary: bool,
    /// The shapes graph, which only nodes know how to read. Empty if there are no shapes.
    #[serde(with = "crate::stored::shared_bytes")]
    pub packed: Arc<[u8]>,
    /// The changes of shapes that this one has known of.
    #[serde(default)]
    pub seen: VersionVector,
}

impl StandingShapes {
    /// Whether these are other shapes, and were set with no knowledge of the `earlier` ones.
    pub fn overrule(&self, earlier: &Self) -> bool {
        (self.infer, &self.packed) != (earlier.infer, &earlier.packed)
            && !self.vector().covers(&earlier.vector())
    }

    fn vector(&self) -> VersionVector {
        self.seen.or_of(self.number)
    }
}

impl Catalog {
    /// The standing shapes, if there are any.
    pub fn standing_shapes(&self) -> Option<&StandingShapes> {
        Some(&self.settings.shapes).filter(|it| !it.packed.is_empty())
    }

    /// Those of a backup count only if they were set later than the cluster's.
    pub(crate) fn restore_shapes(&mut self, theirs: &StandingShapes, winner: Winner) -> Result<(), Refusal> {
        if theirs.number <= self.settings.shapes.number {
            return Ok(());
        }
        let (own, other) = (self.settings.shapes.vector(), theirs.vector());
        let seen = own.with(&other);
        if !theirs.overrule(&self.settings.shapes)
            || winner.is_backup([&own, &other], || "the shapes".to_owned())?
        {
            self.settings.shapes = StandingShapes { seen, ..theirs.clone() };
            self.settings.access_changes += 1;
        } else {
            let number = theirs.number.saturating_add(1);
            (self.settings.shapes.number, self.settings.shapes.seen) =
                (number, seen.with(&self.vector_of(number)));
        }
        Ok(())
    }

    pub(crate) fn set_shapes(&mut self, shapes: &StandingShapes) -> Result<(), Refusal> {
        self.check_serving()?;
        let number = shapes.number.max(self.settings.shapes.number.saturating_add(1));
        let seen = self.settings.shapes.vector().with(&self.vector_of(number));
        self.settings.shapes = StandingShapes { number, seen, ..shapes.clone() };
        // A draft that waits for datasets has been validated against the old ones.
        self.give_up_publication(shapes.number);
        self.settings.access_changes += 1;
        Ok(())
    }
}
