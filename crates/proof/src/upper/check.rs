//! An audit's checks of the upper layer: that no conclusion is missing, and that no fact has outlived its reasons.

use tessera_query::Error;
use tessera_rules::{Atom, Element, Reads, UpperRule};
use tessera_store::{Id, Order, Span};

use super::derive::atoms;
use super::{Claim, Placed, Term, Upper, Values, hold};
use crate::Triple;
use crate::audit::Findings;

/// How many matches may be tried for each fact whose reason is sought, and how many more for all together. It takes
/// more only where a head, such as a computed IRI, does not tell where to look.
const TRIES_PER_FACT: u64 = 256;
const FREE_TRIES: u64 = 1 << 22;

/// A variable by whose value a rule's solutions are shared out among the partitions.
struct Split<'a> {
    variable: usize,
    /// Every solution matches this atom, which has the variable as its key in this order.
    atom: &'a Atom,
    order: Order,
}

impl<'a> Upper<'a> {
    /// Applies every rule once more to its share of the solutions, and reports the conclusions that the closure lacks.
    pub fn find_missing(&self, partition: usize, findings: &mut Findings) -> Result<(), Error> {
        self.tries_left.set(u64::MAX);
        if partition == 0 {
            self.report_missing("DATA", self.data.iter().cloned().collect(), None, findings)?;
        }
        for &placed in &self.rules {
            let nothing = vec![None; placed.rule.variables.len()];
            let Some(Split { variable, atom, order }) = split(placed.rule) else {
                self.reapply(placed, Vec::from_iter((partition == 0).then_some(nothing)), findings)?;
                continue;
            };
            let start = |key: Id| {
                let mut values = nothing.clone();
                values[variable] = Some(Term::Stored(key));
                values
            };
            // The triples of a hub lie everywhere, but it is its owner's to check.
            let layout = self.closure.layout();
            let hubs = if order == Order::BySubject { &layout.hub_subjects } else { &layout.hubs };
            self.reapply(
                placed,
                hubs.keys().copied().filter(|hub| hub.partition() == partition).map(start).collect(),
                findings,
            )?;
            let span = match self.value(&atom[1], &nothing) {
                Some(Term::Stored(predicate)) if predicate.is_resource() => Span::predicate(*predicate),
                Some(_) => continue,
                None => Span::FACTS,
            };
            self.closure.scan(partition, order, span, |entries| {
                let fits =
                    |triple: Triple| self.matching(atom, &triple.map(Term::Stored), &nothing).is_some();
                let matches = entries.iter().filter(|entry| entry.is_live() && fits(entry.triple(order)));
                let mut keys = Vec::from_iter(matches.map(|entry| entry.key()));
                keys.dedup();
                keys.retain(|&key| !layout.is_spread(order, key));
                self.reapply(placed, keys.into_iter().map(start).collect(), findings)
            })?;
        }
        Ok(())
    }

    fn reapply(&self, placed: Placed<'a>, starts: Vec<Values>, findings: &mut Findings) -> Result<(), Error> {
        let rule = placed.rule;
        self.derived.borrow_mut().clear();
        // Such a rule may have matched a fact of a higher stratum.
        let strata = (self.constants_meet && rule.reads == Reads::OwnStratum).then_some(placed.stratum + 1);
        self.solve(placed, (rule.reads, &rule.body), starts, &mut |mut rows, _| {
            self.add_blank_nodes(placed, &mut rows)?;
            let claims =
                rows.iter().flat_map(|row| rule.head.iter().map(|atom| self.claim(atom, &row.values)));
            self.report_missing(&rule.name, claims.collect(), strata, findings)
        })
    }

    /// With `strata`, a conclusion counts only if the first so many derive it.
    fn report_missing(
        &self,
        rule: &str,
        mut claims: Vec<Claim>,
        strata: Option<usize>,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        claims.retain(|claim| self.is_allowed(claim));
        for (claim, _) in claims.iter().zip(hold(self.closure, &claims)?).filter(|(_, holds)| !holds) {
            let follows =
                |strata| Ok::<_, Error>(self.derive(std::slice::from_ref(claim), strata)?[0].is_some());
            if !findings.is_full() && strata.map_or(Ok(true), follows)? {
                findings
                    .report(format!("{rule} gives a fact that is missing: {}", self.fact(claim)?.join(" ")));
            }
        }
        Ok(())
    }

    /// Reports those of the layer's `triples` that the lower layer has too, or that nothing concludes from the closure.
    pub fn find_extra(&self, triples: &[Triple], findings: &mut Findings) -> Result<(), Error> {
        let claims = Vec::from_iter(triples.iter().map(|triple| triple.map(Term::Stored)));
        self.report("a fact is stored in both layers", &claims, hold(self.lower, &claims)?, findings)?;
        match self.within_limit(&claims, || self.ways(&claims, usize::MAX, 1))? {
            Some(ways) => {
                self.report("no rule gives a fact", &claims, ways.iter().map(Vec::is_empty), findings)
            }
            None => Ok(()),
        }
    }

    /// Derives a sample of the layer's `triples` from the lower layer. That finds facts that only support each other.
    pub fn prove_sample(&self, triples: &[Triple], findings: &mut Findings) -> Result<(), Error> {
        let claims = Vec::from_iter(triples.iter().map(|triple| triple.map(Term::Stored)));
        let Some(ways) = self.within_limit(&claims, || self.derive(&claims, usize::MAX))? else {
            findings.undecided += claims.len() as u64;
            return Ok(());
        };
        findings.proved += ways.iter().flatten().count() as u64;
        self.report("a fact has no proof", &claims, ways.iter().map(Option::is_none), findings)
    }

    fn within_limit<T>(
        &self,
        claims: &[Claim],
        work: impl FnOnce() -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        self.derived.borrow_mut().clear();
        self.tries_left.set(FREE_TRIES + TRIES_PER_FACT * claims.len() as u64);
        match work() {
            Err(Error::OverLimit(_)) => Ok(None),
            other => other.map(Some),
        }
    }

    fn report(
        &self,
        complaint: &str,
        claims: &[Claim],
        are_wrong: impl IntoIterator<Item = bool>,
        findings: &mut Findings,
    ) -> Result<(), Error> {
        for (claim, is_wrong) in claims.iter().zip(are_wrong) {
            if is_wrong && !findings.is_full() {
                findings.report(format!("{complaint}: {}", self.fact(claim)?.join(" ")));
            }
        }
        Ok(())
    }
}

/// The variable is one from which the rest can be looked up, as nothing has been computed before it. It is a group's key
/// if that is possible, so that each group is computed once.
fn split(rule: &UpperRule) -> Option<Split<'_>> {
    fn before_computing(body: &[Element]) -> impl Iterator<Item = Split<'_>> {
        let end = body.iter().position(|element| matches!(element, Element::Set(..) | Element::Group(_)));
        atoms(&body[..end.unwrap_or(body.len())]).flat_map(|atom| {
            [(0, Order::BySubject), (2, Order::ByObject)].into_iter().filter_map(move |(position, order)| {
                Some(Split { variable: *atom[position].variables().first()?, atom, order })
            })
        })
    }
    let group = rule
        .body
        .iter()
        .find_map(|element| if let Element::Group(group) = element { Some(group) } else { None });
    let is_key = |split: &Split| group.is_some_and(|group| group.keys.contains(&split.variable));
    let in_group = || group.filter(|_| matches!(rule.body[0], Element::Group(_)));
    before_computing(&rule.body)
        .min_by_key(|split| !is_key(split))
        .or_else(|| before_computing(&in_group()?.body).find(is_key))
}
