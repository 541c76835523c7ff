//! Warnings for a run's report, about conclusions that are missing only because the layers and strata run in order.
//!
//! A rule of the lower layer never sees the upper layer's facts. And if the data equates two constants, a rule of the upper
//! layer may miss what a later stratum concludes.

use tessera_api::{LayerNotes, Unconcluded};
use tessera_query::{Closure, Error, Reply, Request, View, shortened};
use tessera_rules::{RuleSet, Slot};
use tessera_store::{Entry, Id, Order, Span};

use crate::atom::Triple;
use crate::audit::Reapplication;
use crate::rules::{LowerRules, atoms};
use crate::terms::facts;

/// How many of the upper layer's facts are tried for each atom of a head.
const SAMPLED_MAX: usize = 256;
/// If a head's predicate is a variable, the facts come from the start of so many partitions.
const SCANNED_PARTITIONS_MAX: usize = 8;

/// The notes on a `closure` that was computed with `rules`.
pub fn layer_notes(closure: &Closure, rules: &RuleSet) -> Result<LayerNotes, Error> {
    if rules.upper.is_empty() {
        return Ok(LayerNotes::default());
    }
    let constants = Vec::from_iter(rules.upper.constants());
    let ids = closure.keys(View::Stored, &Vec::from_iter(constants.iter().map(|it| it.as_bytes())))?;
    let ids: hashbrown::HashMap<&str, Option<Id>> = constants.into_iter().zip(ids).collect();
    let equated = rules
        .upper
        .read_too_early(|text| ids[text].map_or(text.to_owned(), |id| id.bits().to_string()), false);

    let (lower, sample) = (LowerRules::new(closure, rules)?, sample(closure, rules, |text| ids[text])?);
    let (mut reapplication, mut unconcluded) =
        (Reapplication::sampling(closure, &lower), Vec::<Unconcluded>::new());
    for rule in lower.as_stored.iter().filter(|rule| rule.tuple.is_none()) {
        for triples in sample.chunk_by(|one, other| one[1] == other[1]) {
            atoms(&rule.body).try_for_each(|atom| reapplication.apply_at(rule, atom, triples))?;
        }
        let fact =
            reapplication.missing.drain(..).map(|(_, triple)| triple).find(|triple| triple[1].is_resource());
        if let Some(fact) = fact.filter(|_| unconcluded.iter().all(|known| known.rule != rule.name)) {
            let example = facts(closure, &[fact])?.remove(0).map(|term| shortened(term.as_bytes()));
            unconcluded.push(Unconcluded { rule: rule.name.clone(), example });
        }
    }
    Ok(LayerNotes { unconcluded, equated_constants: equated.into_iter().flatten().collect() })
}

/// Some facts that only the upper layer has, for each way in which it concludes them. Sorted by predicate.
fn sample(closure: &Closure, rules: &RuleSet, id: impl Fn(&str) -> Option<Id>) -> Result<Vec<Triple>, Error> {
    let of_data = rules.upper.data.iter().map(|triple| triple.each_ref().map(|text| id(text)));
    let of_slot = |slot: &Slot| if let Slot::Constant(text) = slot { id(text) } else { None };
    let of_rules =
        rules.upper.rules().flat_map(|(_, rule)| &rule.head).map(|atom| atom.each_ref().map(of_slot));
    let (named, open): (Vec<_>, Vec<_>) = of_data.chain(of_rules).partition(|pattern| pattern[1].is_some());
    let patterns = Vec::from_iter(named.into_iter().map(|[s, p, o]| [s, p.map(Id::upper), o]));
    let mut facts = closure.triples(View::Stored, &patterns, Some(SAMPLED_MAX))?.concat();

    let partitions =
        0..if open.is_empty() { 0 } else { closure.layout().partitions.min(SCANNED_PARTITIONS_MAX) };
    for reply in closure
        .ask(partitions.map(|it| (it, Request::Scan(Order::BySubject, Span::UPPER_FACTS))).collect())?
    {
        let Reply::Scan(mut page, _) = reply else { continue };
        page.retain(|entry| entry.is_live());
        facts.extend(
            page.iter().step_by(page.len() / SAMPLED_MAX + 1).map(|it: &Entry| it.triple(Order::BySubject)),
        );
    }
    facts.iter_mut().for_each(|fact| fact[1] = fact[1].beneath().expect("they are the upper layer's"));
    facts.sort_unstable_by_key(|&[subject, predicate, object]| [predicate, subject, object]);
    facts.dedup();
    Ok(facts)
}
