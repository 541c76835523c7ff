//! Starts a plan at a partition, by reading its trigger.

use tessera_store::{Reader, Span};

use super::{Join, lookup::Site, matcher::Matcher, sink::Sink};
use crate::{algorithms::for_each_key, plan::Trigger, state::Age};

impl Join<'_, '_, '_> {
    /// Runs the plan with this `number` from each entry that its trigger has at the `site`.
    pub(super) fn start(&mut self, number: usize, site: &Site) {
        let plan = self.plans[number];
        let new_matcher = || Matcher::new(number, plan, site);
        let Some(trigger) = &plan.trigger else {
            // A rule with an empty body fires once in all.
            if site.partition.index == 0 {
                new_matcher().run_once(self);
            }
            return;
        };
        let (mut matcher, mut entries) = (None, Vec::new());
        let mut scan = |reader: &mut Reader, mut span: Span| {
            let matcher = matcher.get_or_insert_with(|| {
                self.costs.switch_to(Some(number));
                new_matcher()
            });
            span.start = span.start.max(matcher.done_before);
            while !self.is_exhausted() && reader.read(&mut span, &mut entries) {
                entries.retain(|entry| entry.is_live() || trigger.probe.age == Age::Given);
                matcher.trigger(&entries, self);
                span.start = span.start.max(matcher.done_before);
            }
        };
        let (mut reader, mut left) = (site.reader(trigger.probe.order, trigger.probe.age), Span::ALL);
        while let Some(span) = next_predicate(trigger, &mut reader, &mut left) {
            match &trigger.keys {
                Some(keys) => for_each_key(&mut reader, span, keys, |reader, _, span| scan(reader, span)),
                None => scan(&mut reader, span),
            }
        }
    }
}

/// Takes off `left` the next predicate that has entries, and that the `trigger` can match.
fn next_predicate(trigger: &Trigger, reader: &mut Reader, left: &mut Span) -> Option<Span> {
    loop {
        let wanted = match &trigger.predicates {
            Some(listed) => Span::predicate(
                *listed.get(listed.partition_point(|&it| Span::predicate(it).end <= left.start))?,
            ),
            None => Some(trigger.probe.kind.span()).filter(|span| left.start < span.end)?,
        };
        let first = reader.first_from(left.start.max(wanted.start))?;
        let found = Span::predicate(first.predicate());
        if first < wanted.end {
            left.start = found.end;
            return Some(found);
        }
        left.start = first;
    }
}
