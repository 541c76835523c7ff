//! An audit's checks of the upper layer: that no conclusion is missing, and that no fact has outlived its reasons.

use tessera_query::Error;
use tessera_rules::Reads;
use tessera_store::{Id, Order, Span};

use super::Findings;
use crate::atom::{Binding, NumberedAtom, Triple};
use crate::lookups::hold;
use crate::rules::{Subgoal, atoms};
use crate::upper::{ALL_STRATA, RuleInStratum, UpperProver};

/// How many matches may be tried for each fact whose reason is sought, and how many more for all together. It takes
/// more only where a head, such as a computed IRI, does not tell where to look.
const TRIES_PER_FACT: u64 = 256;
const FREE_TRIES: u64 = 1 << 22;

/// A variable by whose value a rule's solutions are shared out among the partitions.
struct PartitionKey {
    variable: usize,
    /// Every solution matches this atom, which has the variable as its key in this order.
    atom: NumberedAtom,
    order: Order,
}

impl UpperProver<'_> {
    /// Applies every rule once more to its share of the solutions, and reports the conclusions that the closure lacks.
    pub fn find_missing(&self, partition: usize, findings: &mut Findings) -> Result<(), Error> {
        let closure = &self.lookups.closure;
        if partition == 0 {
            self.report_missing("DATA", self.data.iter().copied().collect(), None, findings)?;
        }
        for rule in &self.rules {
            let unbound = &rule.numbered.unbound;
            let Some(PartitionKey { variable, atom, order }) = split(&rule.numbered.body) else {
                self.reapply(rule, (partition == 0).then(|| unbound.clone()), findings)?;
                continue;
            };
            let start = |key: Id| {
                let mut binding = unbound.clone();
                binding[variable] = Some(key);
                binding
            };
            // The triples of a hub lie everywhere, but it is its owner's to check.
            let layout = closure.layout();
            let hubs = if order == Order::BySubject { &layout.hub_subjects } else { &layout.hubs };
            self.reapply(
                rule,
                hubs.keys().copied().filter(|hub| hub.partition() == partition).map(start),
                findings,
            )?;
            let span = match atom.slots[1].value(unbound) {
                Some(predicate) if predicate.is_resource() => Span::predicate(predicate),
                Some(_) => continue,
                None => Span::FACTS,
            };
            closure.scan(partition, order, span, |entries| {
                let matches =
                    entries.iter().filter(|it| it.is_live() && atom.may_match(unbound, it.triple(order)));
                let mut keys = Vec::from_iter(matches.map(|entry| entry.key()));
                keys.dedup();
                keys.retain(|&key| !layout.is_spread(order, key));
                self.reapply(rule, keys.into_iter().map(start), findings)
            })?;
        }
        Ok(())
    }

    fn reapply(
        &self,
        RuleInStratum { stratum, written, numbered }: &RuleInStratum,
        starts: impl IntoIterator<Item = Binding>,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        self.reset(u64::MAX);
        // Such a rule may have matched a fact of a higher stratum.
        let strata = (self.may_read_ahead && written.reads == Reads::OwnStratum).then_some(stratum + 1);
        self.with_join(|join| {
            join.solve(&numbered.body, starts, &mut |mut rows| {
                self.add_blank_nodes(written, &numbered.head, &mut rows)?;
                let conclusions =
                    rows.iter().flat_map(|row| numbered.head.iter().map(|atom| atom.terms(&row.binding)));
                self.report_missing(&written.name, conclusions.collect(), strata, findings)
            })
        })
    }

    /// With `strata`, a conclusion counts only if the first so many derive it.
    fn report_missing(
        &self,
        rule: &str,
        mut conclusions: Vec<Triple>,
        strata: Option<usize>,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        conclusions.retain(|&triple| self.is_allowed(triple));
        for (&triple, holds) in conclusions.iter().zip(hold(&self.lookups.closure, &conclusions)?) {
            let follows = |strata| Ok::<_, Error>(self.prove(&[triple], strata)?[0].is_some());
            if !holds && !findings.is_full() && strata.map_or(Ok(true), follows)? {
                findings
                    .report(format!("{rule} gives a fact that is missing: {}", self.fact(triple)?.join(" ")));
            }
        }
        Ok(())
    }

    /// Reports those of the layer's `triples` that the lower layer has too, or that nothing concludes from the closure.
    pub fn find_extra(&self, triples: &[Triple], findings: &mut Findings) -> Result<(), Error> {
        self.report("a fact is stored in both layers", triples, hold(&self.lower, triples)?, findings)?;
        let found = self.within_limit(triples, || self.justifications(triples, ALL_STRATA, 1))?;
        self.report("no rule gives a fact", triples, found.iter().flatten().map(Vec::is_empty), findings)
    }

    /// Derives a sample of the layer's `triples` from the lower layer. That finds facts that only support each other.
    pub fn prove_sample(&self, triples: &[Triple], findings: &mut Findings) -> Result<(), Error> {
        let Some(last_steps) = self.within_limit(triples, || self.prove(triples, ALL_STRATA))? else {
            findings.undecided += triples.len() as u64;
            return Ok(());
        };
        findings.proved += last_steps.iter().flatten().count() as u64;
        self.report("a fact has no proof", triples, last_steps.iter().map(Option::is_none), findings)
    }

    /// `None` if the `work` takes too many tries for so many `triples`.
    fn within_limit<T>(
        &self,
        triples: &[Triple],
        work: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        self.reset(FREE_TRIES + TRIES_PER_FACT * triples.len() as u64);
        match work() {
            Err(Error::OverLimit(_)) => Ok(None),
            other => other.map(Some),
        }
    }

    fn report(
        &self,
        complaint: &str,
        triples: &[Triple],
        are_wrong: impl IntoIterator<Item = bool>,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        for (&triple, is_wrong) in triples.iter().zip(are_wrong) {
            if is_wrong && !findings.is_full() {
                findings.report(format!("{complaint}: {}", self.fact(triple)?.join(" ")));
            }
        }
        Ok(())
    }
}

/// The variable is one from which the rest can be looked up, as nothing has been computed before it. It is a group's key
/// if that is possible, so that each group is computed once.
fn split(body: &[Subgoal]) -> Option<PartitionKey> {
    fn before_computing(body: &[Subgoal]) -> impl Iterator<Item = PartitionKey> {
        let end = body.iter().position(|subgoal| matches!(subgoal, Subgoal::Set(..) | Subgoal::Group(_)));
        atoms(&body[..end.unwrap_or(body.len())]).flat_map(|atom| {
            [(0, Order::BySubject), (2, Order::ByObject)].into_iter().filter_map(move |(position, order)| {
                Some(PartitionKey { variable: atom.slots[position].variable()?, atom, order })
            })
        })
    }
    let group = body.iter().find_map(|it| if let Subgoal::Group(group) = it { Some(group) } else { None });
    let is_key = |split: &PartitionKey| group.is_some_and(|group| group.keys.contains(&split.variable));
    let in_group = || group.filter(|_| matches!(body[0], Subgoal::Group(_)));
    before_computing(body)
        .min_by_key(|split| !is_key(split))
        .or_else(|| before_computing(&in_group()?.body).find(is_key))
}
