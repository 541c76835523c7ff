//! Answers about the late rounds: which steps of the cascades a marker reaches.

use super::list::List;
use crate::plan::cascades::LAST_LAYER;
use crate::term::{TYPE, Term};
use crate::triples::cascade::{Cascade, Step};

/// For each layer of one cascade, a bit for each step that has the marker.
type Reached = [u64; LAST_LAYER as usize + 1];

impl List<'_> {
    pub fn late_rounds(&mut self, night: u32) {
        // The first two cascades have different flows.
        for cascade in Cascade::all(self.graph, night).take(2) {
            let name = |what| format!("night {night}, cascade {}: {what}", cascade.number);
            let marker = cascade.markers().next().expect("a cascade has markers").text();
            let reached = self.reached_by(&marker);
            for round in [40, LAST_LAYER] {
                let holds = reached[night as usize][cascade.number as usize][round as usize] & 1 == 1;
                self.ask(
                    name(format!("a fact of round {round}")),
                    (cascade.step(round, 0), TYPE, &*marker),
                    holds,
                );
            }
            let pattern = (cascade.step(LAST_LAYER, 0), TYPE, cascade.foreign_marker());
            self.ask(name("a marker that never arrives".into()), pattern, false);

            let steps = reached.iter().flatten().flatten().map(|layer| u64::from(layer.count_ones())).sum();
            self.count(name("all steps with its first marker".into()), ("?x", TYPE, &*marker), steps);
        }
    }

    /// By night and cascade.
    fn reached_by(&self, marker: &str) -> Vec<Vec<Reached>> {
        let mut reached: Vec<Vec<Reached>> = Vec::new();
        for night in 0..=self.last_night {
            let sizes = self.graph.cascades(night);
            reached.push(vec![[0; LAST_LAYER as usize + 1]; sizes.count as usize]);
            // The cascades whose family has the marker, each with the line on which a source is given it.
            let with_line = |cascade: Cascade<'_>| cascade.markers().position(|other| other.text() == marker);
            let carriers: Vec<_> = Cascade::all(self.graph, night)
                .filter_map(|cascade| Some((cascade, with_line(cascade)? as u64)))
                .collect();
            for layer in 0..=LAST_LAYER {
                for &(cascade, line) in &carriers {
                    let mut steps = (1 << sizes.width(layer)) - 1;
                    if self.deleted.touches_cascades() {
                        let is_reached = |&position: &u64| {
                            self.is_reached(Step { cascade, layer, position }, line, &reached)
                        };
                        steps =
                            (0..sizes.width(layer)).filter(is_reached).map(|position| 1 << position).sum();
                    }
                    reached[night as usize][cascade.number as usize][layer as usize] = steps;
                }
            }
        }
        reached
    }

    /// `reached` is complete for the layers before that of `step`.
    fn is_reached(&self, step: Step, marker_line: u64, reached: &[Vec<Reached>]) -> bool {
        if step.layer == 0 {
            return !self.deleted.has_of_step(step, marker_line);
        }
        (0..).zip(step.predecessors()).any(|(line, Step { cascade, layer, position })| {
            reached[cascade.night as usize][cascade.number as usize][layer as usize] >> position & 1 == 1
                && !self.deleted.has_of_step(step, line)
        })
    }
}
