//! Reads each plan's trigger at a partition. Plans that scan the same entries share one pass over them.

use hashbrown::HashMap;
use tessera_store::{Entry, Id, Order, Reader, Span};

use super::{lookup::Site, matcher::Matcher, sink::Sink};
use crate::{
    algorithms::for_each_key,
    plan::{Plan, Trigger},
    state::Age,
};

/// A sink that wants to know which plan is at work.
pub(super) trait Accounting: Sink {
    fn working_on(&mut self, plan: Option<usize>);
}

/// The plans that read one age in one order.
#[derive(Default)]
struct Readers {
    by_predicate: HashMap<Id, Vec<usize>>,
    of_any_predicate: Vec<usize>,
}

pub(super) struct Triggers<'a> {
    plans: &'a [&'a Plan],
    readers: Vec<(Age, Order, Readers)>,
    without_body: Vec<usize>,
}

impl<'a> Triggers<'a> {
    /// For those of `plans` that are `due`.
    pub fn new(plans: &'a [&'a Plan], due: impl Fn(usize) -> bool) -> Self {
        let mut all = Vec::<(Age, Order, Readers)>::new();
        let mut without_body = Vec::new();
        for (number, plan) in plans.iter().enumerate().filter(|&(number, _)| due(number)) {
            let Some(Trigger { probe, predicates, .. }) = &plan.trigger else {
                without_body.push(number);
                continue;
            };
            let readers =
                match all.iter().position(|&(age, order, _)| (age, order) == (probe.age, probe.order)) {
                    Some(place) => &mut all[place].2,
                    None => &mut all.push_mut((probe.age, probe.order, Readers::default())).2,
                };
            match predicates {
                Some(listed) => {
                    listed.iter().for_each(|&it| readers.by_predicate.entry(it).or_default().push(number))
                }
                None => readers.of_any_predicate.push(number),
            }
        }
        Self { plans, readers: all, without_body }
    }

    pub fn fire(&self, site: &Site, sink: &mut impl Accounting) {
        if site.partition.index == 0 {
            for &number in &self.without_body {
                Matcher::new(number, self.plans[number], site).run_once(sink);
            }
        }
        for (age, order, readers) in &self.readers {
            let mut reader = site.reader(*order, *age);
            // Whichever list is likely to be the shorter.
            let predicates = if *age == Age::Delta || !readers.of_any_predicate.is_empty() {
                site.reader(*order, *age).predicates(Span::ALL)
            } else {
                let mut listed = Vec::from_iter(readers.by_predicate.keys().copied());
                listed.sort_unstable();
                listed
            };
            for predicate in predicates {
                let may_match = |&&number: &&usize| self.trigger(number).probe.kind.ranges_over(predicate);
                let listed = readers.by_predicate.get(&predicate).into_iter().flatten();
                let plans = listed.chain(readers.of_any_predicate.iter().filter(may_match)).copied();
                self.read((predicate, *age), plans, &mut reader, site, sink);
            }
        }
        sink.working_on(None);
    }

    fn trigger(&self, number: usize) -> &'a Trigger {
        self.plans[number].trigger.as_ref().expect("only plans with a trigger are listed")
    }

    fn read(
        &self,
        (predicate, age): (Id, Age),
        plans: impl Iterator<Item = usize>,
        reader: &mut Reader,
        site: &Site,
        sink: &mut impl Accounting,
    ) {
        let (mut span, mut entries) = (Span::predicate(predicate), Vec::new());
        if reader.first_from(span.start).is_none_or(|first| first >= span.end) {
            return;
        }
        let new_matcher = |number: usize| Matcher::new(number, self.plans[number], site);
        let read = |reader: &mut Reader, span: &mut Span, entries: &mut Vec<Entry>| {
            let found = reader.read(span, entries);
            entries.retain(|entry| entry.is_live() || age == Age::Given);
            found
        };
        let mut scanning = Vec::new();
        for number in plans {
            let Some(keys) = &self.trigger(number).keys else {
                scanning.push((number, new_matcher(number)));
                continue;
            };
            let mut matcher = None;
            for_each_key(reader, span, keys, |reader, _, mut span| {
                let matcher = matcher.get_or_insert_with(|| {
                    sink.working_on(Some(number));
                    new_matcher(number)
                });
                while !sink.is_exhausted() && read(reader, &mut span, &mut entries) {
                    matcher.trigger(&entries, sink);
                }
            });
        }
        while let Some(done_before) = scanning.iter().map(|(_, matcher)| matcher.done_before).min() {
            span.start = span.start.max(done_before);
            if sink.is_exhausted() || !read(reader, &mut span, &mut entries) {
                break;
            }
            for (number, matcher) in
                scanning.iter_mut().filter(|it| Some(&it.1.done_before) <= entries.last())
            {
                sink.working_on(Some(*number));
                matcher.trigger(&entries, sink);
            }
        }
    }
}
