//! Takes up the rows that an exchange has brought: sorts them, reads the texts that they need, and goes on with each.

use tessera_store::Id;

use super::{
    Join,
    extremes::thin_rows,
    functions,
    lookup::Site,
    matcher::Matcher,
    sink::{Sink, StepId},
    texts::{self, Fetched},
    tuples,
};
use crate::{
    algorithms::Sets,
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
        let (cells, sets) = rows::combine(layout, messages);
        self.texts.own = Fetched::default();
        self.texts.own.add_own(&texts::needed(plan, layout, &cells), self.store);
        if layout.texts.is_empty() || self.texts.brought.fit() && self.texts.own.fit() {
            return self.match_slice(step_id, &cells, &sets, sites);
        }
        let mut left = &cells[..];
        while !left.is_empty() && !self.is_exhausted() {
            let literals = rows::groups(layout, left).map(|group| texts::of_rows(plan, layout, group));
            let (groups, loaded) =
                texts::load_slice(&[&self.texts.brought, &self.texts.own], literals, self.store);
            let length = rows::groups(layout, left).take(groups).map(<[_]>::len).sum();
            self.texts.loaded = loaded;
            self.match_slice(step_id, left.split_off(..length).expect("they are its groups"), &sets, sites);
            self.texts.loaded.clear();
        }
    }

    /// Matches sorted rows whose texts are at hand.
    fn match_slice(&mut self, step_id: StepId, cells: &[u128], sets: &Sets, sites: &[Site]) {
        let (plan, layout) = (self.plans[step_id.plan], step_id.row(self.plans));
        let (step, width) = (&plan.steps[step_id.step], rows::width(layout));
        let thinned = (!layout.extremes.is_empty()).then(|| thin_rows(layout, cells, &self.texts));
        let dropped = thinned.as_ref().map_or(0, |left| (cells.len() - left.len()) / width);
        sites.iter().take(1).for_each(|site| site.count(dropped));
        let cells = thinned.as_deref().unwrap_or(cells);
        if let (Operator::AddToIndex { .. }, Some(site)) = (&step.operator, sites.first()) {
            site.count(cells.len() / width);
            for literal in texts::of_rows(plan, layout, cells) {
                let text = self.texts.get(literal).expect("it was fetched");
                self.index_rows.texts.add(literal, text, self.store);
            }
            return self.index_rows.cells.extend_from_slice(cells);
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
                        tuples::number((layout, columns), plan.registers.clone(), cells, owner),
                    ))
                }
                Operator::Evaluate(evaluation) => evaluation.output.map(|output| {
                    let text = |term| &self.text(term).expect("it was fetched")[..];
                    (
                        output,
                        functions::make_terms(
                            (layout, evaluation),
                            plan.registers.clone(),
                            cells,
                            site,
                            text,
                        ),
                    )
                }),
                _ => None,
            };
            for (place, group) in rows::groups(layout, cells).enumerate() {
                if self.is_exhausted() {
                    break;
                }
                let fill = |registers: &mut [Id]| {
                    rows::unpack(layout, group, registers);
                    made.iter().for_each(|(register, ids)| registers[*register] = ids[place]);
                };
                matcher.resume(step_id, fill, |values| values.unpack(layout, group, sets), self);
            }
            matcher.finish(self);
        }
    }
}
