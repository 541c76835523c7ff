//! What the counts and the sampled degrees say about each data atom of a variant.

use std::cmp::Reverse;

use tessera_store::{Id, Order};

use super::instance::{Instance, Variant};
use crate::{
    cardinalities::Cardinalities,
    degrees::{Degrees, Question},
};

/// Of an atom with many predicates, only the largest are sampled.
const SAMPLED_PREDICATES_MAX: usize = 16;
/// The share of a predicate's growth that a constant is supposed to have had since it was counted.
const GROWTH_SHARE: f64 = 0.25;

#[derive(Clone, Copy, Debug)]
pub(super) struct Estimate {
    /// Those that the atom ranges over, whatever their subject and object.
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
    /// If this end is fixed, the share of the triples that have that term. Else 1.
    pub share: f64,
    pub is_measured: bool,
}

fn sampled_predicates(instance: &Instance, atom: usize, cardinalities: &Cardinalities) -> Vec<(Id, u64)> {
    let mut counts: Vec<_> =
        instance.counts(atom, cardinalities).map(|(id, count)| (id, count.all())).collect();
    counts.sort_by_key(|&(_, count)| Reverse(count));
    counts.truncate(SAMPLED_PREDICATES_MAX);
    counts
}

fn fixed_key(instance: &Instance, atom: usize, order: Order) -> Option<Id> {
    let [key, _] = instance.form.data[atom].ends(order);
    instance.is_fixed(key).then(|| instance.rows[0][key])
}

/// What is worth measuring before `instance` is planned. Two atoms leave too little choice.
pub(super) fn questions(instance: &Instance, cardinalities: &Cardinalities) -> Vec<Question> {
    let mut questions = Vec::new();
    for atom in (0..instance.form.data.len()).filter(|_| instance.form.data.len() > 2) {
        for (predicate, _) in sampled_predicates(instance, atom, cardinalities) {
            let question = |order| Question { predicate, order, key: fixed_key(instance, atom, order) };
            questions.extend([Order::BySubject, Order::ByObject].map(question));
        }
    }
    questions
}

pub(super) fn estimates(
    instance: &Instance,
    variant: &Variant,
    cardinalities: &Cardinalities,
    degrees: &Degrees,
) -> Vec<Estimate> {
    let estimate = |(atom, &size): (usize, &u64)| {
        let (predicates, all) = instance
            .counts(atom, cardinalities)
            .fold((0.0, 0.0), |(predicates, all), (_, count)| (predicates + 1.0, all + count.all() as f64));
        let (triples, sampled) = (size as f64, sampled_predicates(instance, atom, cardinalities));
        let end = |order| {
            let key = fixed_key(instance, atom, order);
            // Over the predicates that have been measured: their triples, keys, and triples weighted by degree.
            let (mut measured, mut keys, mut weighted, mut matches) = (0.0, 0.0, 0.0, 0.0);
            for &(predicate, now) in &sampled {
                let Some(answer) = degrees.get(predicate, order, key) else { continue };
                measured += now as f64;
                keys += answer.keys;
                weighted += answer.degree * now as f64;
                matches += answer.degree + GROWTH_SHARE * now.saturating_sub(answer.triples) as f64;
            }
            match key {
                _ if measured == 0.0 => {
                    End { keys: (all / 2.0).max(1.0), skew: 1.0, share: 1.0, is_measured: false }
                }
                Some(_) => {
                    let share = (matches * all / measured).clamp(0.5, triples) / triples;
                    End { keys: 1.0, skew: 1.0, share, is_measured: true }
                }
                None => {
                    let skew = (weighted / measured * keys / measured).max(1.0);
                    End {
                        keys: (keys * all / measured).clamp(1.0, all.max(1.0)),
                        skew,
                        share: 1.0,
                        is_measured: true,
                    }
                }
            }
        };
        Estimate {
            triples,
            predicates: f64::max(predicates, 1.0),
            ends: [Order::BySubject, Order::ByObject].map(end),
        }
    };
    variant.sizes.iter().enumerate().map(estimate).collect()
}
