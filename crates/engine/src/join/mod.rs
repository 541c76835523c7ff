//! Carries out a round's plans over each partition, and ships what they derive as candidates.
//!
//! A match that needs an atom from elsewhere is shipped there as a *row* and carried on after an exchange.
//! The join is over when an exchange ends in which no worker shipped a row.

mod lookup;
mod matcher;
mod output;
mod product;

use std::cell::Cell;

use hashbrown::HashMap;
use tessera_store::{Id, Order, Span};

pub(crate) use self::output::SentFilter;
use self::{
    lookup::Site,
    matcher::Matcher,
    output::{Output, Stage},
};
use crate::{
    mesh::{Address, Channel, Delivery, Inbox},
    plan::{Age, Plan},
    worker::Worker,
};

/// How many cells of shipped rows are sorted and matched at a time.
const ROW_CELLS_MAX: usize = 1 << 21;

impl Worker<'_> {
    /// Returns the candidates for this worker's partitions.
    pub fn join(&mut self) -> Inbox {
        self.common_sets.make_room();
        let (rules, plans): (Vec<usize>, Vec<&Plan>) = self.program.plans().unzip();
        let site = |owned| Site {
            owned,
            generation: self.header.generation,
            layout: &self.header.layout,
            hub_objects: &self.hub_objects,
            mirror: &self.mirror,
            work: Cell::new(0),
        };
        let sites: Vec<Site> = self.partitions.iter().map(site).collect();
        let tell_derived =
            |plan: usize, predicate, triples| self.host.derived(rules[plan], predicate, triples);
        let mut output = Output::new(
            self.job,
            &self.header.layout,
            &mut self.mesh,
            &mut self.sent,
            &self.common_sets,
            plans.len(),
            &tell_derived,
        );
        output.leap_credit = self.pace.credit;

        let triggers = Triggers::new(&plans);
        sites.iter().for_each(|site| triggers.fire(site, &mut output));
        let mut inbox = Inbox::default();
        while output.meet(&mut inbox) {
            for site in &sites {
                let rows = inbox.take(Channel::Rows, Address::Partition(site.owned.stored.index));
                carry_on(rows, &plans, std::slice::from_ref(site), &mut output);
            }
            carry_on(inbox.take(Channel::Rows, Address::Everyone), &plans, &sites, &mut output);
        }
        self.pace.credit = output.leap_credit;

        self.figures.derived_by_rule = vec![0; self.job.rules.rules.len()];
        for (&rule, derived) in rules.iter().zip(&output.derived_by_plan) {
            self.figures.derived_by_rule[rule] += derived;
            self.figures.derived += derived;
        }
        self.figures.work += sites.iter().map(|site| site.work.get()).sum::<u64>();
        self.figures.shipped += output.shipped;
        self.credit(&rules, &mut inbox);
        inbox
    }
}

type Triggered = (Option<Id>, usize);

/// The plans by what sets them off, so that each stretch of entries is unpacked once for all of them.
struct Triggers<'a> {
    plans: &'a [&'a Plan],
    /// By whether they read all triples or only the delta, and by order: each plan's number after each predicate
    /// that it names, or after `None` if any will do. Sorted, so that it is read once beside a partition.
    index: HashMap<(bool, Order), Vec<Triggered>>,
}

impl<'a> Triggers<'a> {
    fn new(plans: &'a [&'a Plan]) -> Self {
        let mut index = HashMap::<_, Vec<_>>::new();
        for (number, plan) in plans.iter().enumerate() {
            let Some(trigger) = &plan.trigger else { continue };
            let index = index.entry((trigger.age == Age::All, trigger.order)).or_default();
            match &plan.predicates {
                Some(named) => index.extend(named.iter().map(|&predicate| (Some(predicate), number))),
                None => index.push((None, number)),
            }
        }
        index.values_mut().for_each(|index| index.sort());
        Self { plans, index }
    }

    fn fire(&self, site: &Site, output: &mut Output) {
        if site.owned.stored.index == 0 {
            for (number, plan) in self.plans.iter().enumerate().filter(|(_, plan)| plan.trigger.is_none()) {
                Matcher::new(number, plan, site).conclude_unconditionally(output);
            }
        }
        let mut entries = Vec::new();
        for (age, order) in [Age::Delta, Age::All]
            .into_iter()
            .flat_map(|age| [(age, Order::BySubject), (age, Order::ByObject)])
        {
            let Some(index) = self.index.get(&(age == Age::All, order)) else { continue };
            let (for_any, named) =
                index.split_at(index.partition_point(|(predicate, _)| predicate.is_none()));
            let (mut reader, mut named) = (site.reader(order, age), named.iter().peekable());
            for predicate in site.reader(order, age).predicates(Span::FACTS_AND_HELPERS) {
                while named.next_if(|(other, _)| *other < Some(predicate)).is_some() {}
                let fits = |&&(_, number): &&Triggered| {
                    let span = self.plans[number].trigger.as_ref().map(|trigger| trigger.predicate.span());
                    span.is_some_and(|span| {
                        (span.start..span.end).contains(&Span::predicate(predicate).start)
                    })
                };
                let for_any = for_any.iter().filter(fits);
                let triggered =
                    named.clone().take_while(|(other, _)| *other == Some(predicate)).chain(for_any);
                let mut matchers: Vec<_> =
                    triggered.map(|&(_, number)| Matcher::new(number, self.plans[number], site)).collect();
                let mut span = Span::predicate(predicate);
                while !matchers.is_empty() && reader.read(&mut span, &mut entries) {
                    site.count(entries.len());
                    entries.retain(|entry| entry.is_live());
                    matchers.iter_mut().for_each(|matcher| matcher.trigger(&entries, output));
                }
            }
        }
    }
}

/// Matches shipped rows at `sites`. Workers that get the same parcels cut them into the same portions.
fn carry_on(mut parcels: Vec<Delivery>, plans: &[&Plan], sites: &[Site], output: &mut Output) {
    parcels.sort_by_key(|parcel| parcel.tag);
    let mut parcels = parcels.into_iter().peekable();
    while let Some(tag) = parcels.peek().map(|parcel| parcel.tag) {
        let mut cells = Vec::new();
        while let Some(parcel) = parcels.next_if(|parcel| parcel.tag == tag && cells.len() < ROW_CELLS_MAX) {
            cells.extend(parcel.open().into_words().into_iter().map(Id::from_bits));
        }
        let Stage { plan: number, step } = Stage::from_tag(tag);
        let rows = matcher::in_probe_order(plans[number], step, &cells);
        sites.iter().for_each(|site| Matcher::new(number, plans[number], site).resume(step, &rows, output));
    }
}
