use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::{Catalog, Event, Refusal};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandingShapes {
    pub number: u64,
    pub infer: bool,
    pub may_vary: bool,
    #[serde(with = "crate::fourth::stored::shared_bytes")]
    pub packed: Arc<[u8]>,
}

impl Catalog {
    pub fn settle_lost_shapes(&mut self, changes: &[Event]) {
        let is_of_shapes = |event: &&Event| matches!(event, Event::ShapesSet { .. });
        let restored = changes.iter().find(is_of_shapes);
        let overruled = self.lost.events.iter().filter(is_of_shapes).filter(|lost| Some(*lost) <= restored);
        Vec::from_iter(overruled.cloned()).into_iter().for_each(|event| self.settle(event));
    }

    pub fn set_shapes(&mut self, shapes: &StandingShapes, is_restored: bool) -> Result<(), Refusal> {
        if !is_restored {
            self.check_serving()?;
            let number = shapes.number.max(self.shapes.number.saturating_add(1));
            self.shapes = StandingShapes { number, ..shapes.clone() };
        } else if shapes.number > self.shapes.number {
            self.shapes = shapes.clone();
        }
        Ok(())
    }
}
