//! Takes up the rows that an exchange has brought: sorts them, reads the texts that they need, and goes on with each.

use tessera_store::Id;

use super::{
    Join, functions,
    lookup::Site,
    matcher::Matcher,
    sink::{Sink, StepId},
    texts, tuples,
};
use crate::{
    dataflow::Delivery,
    operators::rows::{self, Rows},
    plan::Operator,
};

/// How many cells of shipped rows are sorted and matched at a time.
const ROW_CELLS_MAX: usize = 1 << 21;

impl Join<'_, '_, '_> {
    /// Matches shipped rows at `sites`. Workers that get the same messages cut them into the same portions.
    pub(super) fn carry_on(&mut self, deliveries: Vec<Delivery<Rows<StepId>>>, sites: &[Site]) {
        let mut deliveries = deliveries.into_iter().peekable();
        while deliveries.peek().is_some() {
            let (mut portion, mut cells) = (Vec::new(), 0);
            while let Some(delivery) = deliveries.next_if(|_| cells < ROW_CELLS_MAX) {
                cells += portion.push_mut(delivery.open()).cells.len();
            }
            portion.sort_by_key(|rows| rows.purpose);
            for messages in portion.chunk_by_mut(|a, b| a.purpose == b.purpose) {
                self.costs.switch_to(Some(messages[0].purpose.plan));
                self.match_rows(messages, sites);
            }
        }
        self.costs.switch_to(None);
    }

    fn match_rows(&mut self, messages: &mut [Rows<StepId>], sites: &[Site]) {
        let step_id = messages[0].purpose;
        let (plan, layout) = (self.plans[step_id.plan], step_id.row(self.plans));
        let step = &plan.steps[step_id.step];
        let ((mut cells, sets), width) = (rows::combine(layout, messages), rows::width(layout));
        let literals = texts::needed(plan, layout, &cells);
        self.texts[1].clear();
        texts::read(&literals, self.store, &mut self.texts[1]);
        if let (Operator::AddToIndex { .. }, Some(site)) = (&step.operator, sites.first()) {
            site.count(cells.len() / width);
            let texts = Vec::from_iter(
                literals.iter().map(|&it| (it, self.text(it).expect("it was fetched").clone())),
            );
            self.index_rows.texts.extend(texts);
            return self.index_rows.cells.append(&mut cells);
        }
        for site in sites {
            let mut matcher = Matcher::new(step_id.plan, plan, site);
            matcher.expect_keys(step_id.step, || {
                cells.chunks_exact(width).map(|row| rows::column(row, 0)).collect()
            });
            site.count(cells.len() / width);
            let made = match &step.operator {
                Operator::MakeTuple { columns, .. } => {
                    let owner = (self.store, site.partition.index);
                    Some((
                        columns[0].subject,
                        tuples::number((layout, columns), plan.registers.clone(), &cells, owner),
                    ))
                }
                Operator::Evaluate(evaluation) => evaluation.output.map(|output| {
                    let text = |term| &self.text(term).expect("it was fetched")[..];
                    (
                        output,
                        functions::make_terms(
                            (layout, evaluation),
                            plan.registers.clone(),
                            &cells,
                            site,
                            text,
                        ),
                    )
                }),
                _ => None,
            };
            for (place, group) in rows::groups(layout, &cells).enumerate() {
                if self.is_exhausted() {
                    break;
                }
                let fill = |registers: &mut [Id]| {
                    rows::unpack(layout, group, registers);
                    made.iter().for_each(|(register, ids)| registers[*register] = ids[place]);
                };
                matcher.resume(step_id, fill, |values| values.unpack(layout, group, &sets), self);
            }
            matcher.finish(self);
        }
    }
}
