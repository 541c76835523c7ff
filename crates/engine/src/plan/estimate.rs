//! What the counts and the sampled degrees say about each data atom of a delta rule.

use tessera_store::{Id, Order};

use super::{
    instance::{Instance, Source},
    joins::Task,
};
use crate::state::{Age, Cardinalities, Degrees, Question};

/// Of an atom with many predicates, only the largest are sampled.
const SAMPLED_PREDICATES_MAX: usize = 16;
/// The share of a predicate's growth that a constant is supposed to have had since it was counted.
const GROWTH_SHARE: f64 = 0.25;

#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    /// How many triples the atom ranges over, whatever their subject and object.
    pub triples: f64,
    pub predicates: f64,
    /// Its subject and its object, by the [`Order`] that has each as its key.
    pub ends: [End; 2],
}

#[derive(Clone, Copy, Debug)]
pub(super) struct End {
    /// How many distinct terms stand here, in triples of any age.
    pub keys: f64,
    /// How many times more triples the term of a random triple has than a random term.
    pub skew: f64,
    /// If the rules name this end's terms, the share of the triples that have one of those. Else 1.
    pub share: f64,
    pub is_measured: bool,
}

fn sampled_predicates(instance: &Instance, atom: usize, cardinalities: &Cardinalities) -> Vec<(Id, u64)> {
    let mut largest = Vec::<(Id, u64)>::new();
    for (predicate, count) in instance.counts(atom, cardinalities) {
        largest.insert(largest.partition_point(|it| it.1 >= count.all()), (predicate, count.all()));
        largest.truncate(SAMPLED_PREDICATES_MAX);
    }
    largest
}

/// The terms that one end of an atom is limited to: a constant, or one from each of the rules that share the template.
fn listed_keys(instance: &Instance, atom: usize, order: Order) -> Option<Vec<Id>> {
    let ([key, _], template) = (instance.template.data[atom].ends(order), &instance.template);
    let is_of_rules = template.schema.is_empty() && instance.is_fixed(template.data[atom].predicate);
    match instance.sources[key] {
        Source::Fixed => Some(vec![instance.rows[0][key]]),
        Source::Column if is_of_rules => Some(instance.values(key)),
        _ => None,
    }
}

/// The atoms that are worth measuring, which reads blocks all over their predicates.
///
/// Two atoms leave too little choice. So do three if the first is given and only one can follow it. And if the given atom
/// says which predicate another is about, the largest predicates tell nothing of that one.
fn worth_measuring(Task { instance, delta_rule }: &Task) -> Vec<usize> {
    let data = &instance.template.data;
    let mut atoms = Vec::from_iter((0..data.len()).filter(|_| data.len() > 2));
    let Some(given) = delta_rule.ages.iter().position(|&age| age == Age::Given) else { return atoms };
    let is_given = |it| instance.sources[it] == Source::Data && data[given].registers().contains(&it);
    let followers = atoms.iter().filter(|&&it| it != given && data[it].registers().into_iter().any(is_given));
    let has_choice = data.len() > 3 || followers.count() != 1;
    atoms.retain(|&atom| has_choice && (atom == given || !is_given(data[atom].predicate)));
    if atoms == [given] { Vec::new() } else { atoms }
}

/// What is worth measuring before the `task` is planned.
pub(super) fn questions(task @ Task { instance, .. }: &Task, cardinalities: &Cardinalities) -> Vec<Question> {
    let mut questions = Vec::new();
    for atom in worth_measuring(task) {
        for order in [Order::BySubject, Order::ByObject] {
            let keys = listed_keys(instance, atom, order)
                .map_or(vec![None], |listed| listed.into_iter().map(Some).collect());
            for (predicate, _) in sampled_predicates(instance, atom, cardinalities) {
                questions.extend(keys.iter().map(|&key| Question { predicate, order, key }));
            }
        }
    }
    questions
}

pub(super) fn estimates(
    Task { instance, delta_rule }: &Task,
    cardinalities: &Cardinalities,
    degrees: &Degrees,
) -> Vec<Estimate> {
    let estimate = |(atom, &size): (usize, &u64)| {
        let (predicates, all) = instance
            .counts(atom, cardinalities)
            .fold((0.0, 0.0), |(predicates, all), (_, count)| (predicates + 1.0, all + count.all() as f64));
        let (triples, sampled) = (size as f64, sampled_predicates(instance, atom, cardinalities));
        let end = |order| {
            let measured = match listed_keys(instance, atom, order) {
                Some(listed) => listed_end(&sampled, order, &listed, [triples, all], degrees),
                None => open_end(&sampled, order, all, degrees),
            };
            measured.unwrap_or(End { keys: (all / 2.0).max(1.0), skew: 1.0, share: 1.0, is_measured: false })
        };
        Estimate {
            triples,
            predicates: f64::max(predicates, 1.0),
            ends: [Order::BySubject, Order::ByObject].map(end),
        }
    };
    delta_rule.sizes.iter().enumerate().map(estimate).collect()
}

/// Estimates an end that may be any term, for an atom that has `all` triples. `None` if no `sampled` predicate has been
/// measured.
fn open_end(sampled: &[(Id, u64)], order: Order, all: f64, degrees: &Degrees) -> Option<End> {
    // Over the predicates that have been measured: their triples, keys, and triples weighted by degree.
    let (mut measured, mut keys, mut weighted) = (0.0, 0.0, 0.0);
    for &(predicate, now) in sampled {
        let Some(answer) = degrees.get(predicate, order, None) else { continue };
        measured += now as f64;
        keys += answer.keys;
        weighted += answer.degree * now as f64;
    }
    (measured > 0.0).then(|| End {
        keys: (keys * all / measured).clamp(1.0, all.max(1.0)),
        skew: (weighted / measured * keys / measured).max(1.0),
        share: 1.0,
        is_measured: true,
    })
}

/// Estimates an end that must be one of the `listed` terms. The atom has `all` triples, and in this join ranges over
/// `triples` of them.
fn listed_end(
    sampled: &[(Id, u64)],
    order: Order,
    listed: &[Id],
    [triples, all]: [f64; 2],
    degrees: &Degrees,
) -> Option<End> {
    let (mut measured, mut keys, mut matches) = (0.0, 1, 0.0);
    for &(predicate, now) in sampled {
        let answers = || listed.iter().filter_map(|&key| degrees.get(predicate, order, Some(key)));
        let Some(then) = answers().map(|answer| answer.triples).min() else { continue };
        measured += now as f64;
        keys = answers().filter(|answer| answer.degree > 0.0).count().max(keys);
        matches += answers().map(|answer| answer.degree).sum::<f64>();
        matches += GROWTH_SHARE * now.saturating_sub(then) as f64;
    }
    let share = (matches * all / measured).clamp(0.5, triples) / triples;
    (measured > 0.0).then_some(End { keys: keys as f64, skew: 1.0, share, is_measured: true })
}
