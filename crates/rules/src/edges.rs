//! Finds a rule that relies on the edges of `owl-el`, so that it is refused where there are none, and does not just stay idle.
//!
//! No rule says that it reads edges. But a pattern does if both its ends are classes, and nothing else concludes its predicate.
//! What is a class is inferred like a type: from `rdfs:subClassOf` and `rdf:type`, through variables and the rules' own predicates.

use std::collections::{HashMap, HashSet};

use oxrdf::vocab::{rdf, rdfs};
use petgraph::unionfind::UnionFind;

use crate::{Atom, Rule, RuleError, Slot, UpperLayer};

/// The standard vocabularies, which have no edges.
const W3C: &str = "<http://www.w3.org/";

/// A rule of either layer.
struct Clause<'a> {
    name: &'a str,
    body: Vec<&'a Atom>,
    head: &'a [Atom],
}

/// What has a type.
#[derive(PartialEq, Eq, Hash)]
enum Typed<'a> {
    Class,
    /// After the position of its clause.
    Variable(usize, usize),
    Constant(&'a str),
    /// The subjects or the objects of a predicate, by their position in an atom.
    End(&'a str, usize),
    HelperEnd(u32, usize),
}

#[derive(Default)]
struct Types<'a> {
    numbers: HashMap<Typed<'a>, usize>,
    same: UnionFind<usize>,
}

impl<'a> Types<'a> {
    fn of(&mut self, typed: Typed<'a>) -> usize {
        let number = *self.numbers.entry(typed).or_insert_with(|| self.same.new_set());
        self.same.find_mut(number)
    }

    fn of_slot(&mut self, clause: usize, slot: &'a Slot) -> usize {
        self.of(slot.constant().map_or_else(|| Typed::Variable(clause, slot.variables()[0]), Typed::Constant))
    }
}

/// Fails if one of the rules needs edges, which the built-in set `beside` keeps `owl-el` from deriving.
pub(crate) fn check_unread(lower: &[Rule], upper: &UpperLayer, beside: &str) -> Result<(), RuleError> {
    let lower =
        lower.iter().map(|it| Clause { name: &it.name, body: it.body.iter().collect(), head: &it.head });
    let clauses = Vec::from_iter(lower.chain(upper.rules().map(|(_, it)| Clause {
        name: &it.name,
        body: it.atoms().into_iter().map(|(atom, _)| atom).collect(),
        head: &it.head,
    })));
    let [a, subclass_of] = [rdf::TYPE, rdfs::SUB_CLASS_OF].map(|iri| iri.to_string());

    // The predicates that have another source: a rule that does not read them, or a fact that declares them.
    let mut explained =
        HashSet::<&str>::from_iter(upper.data.iter().map(|[s, p, _]| if *p == a { &**s } else { p }));
    for Clause { body, head, .. } in &clauses {
        for [subject, predicate, _] in *head {
            explained.extend(subject.constant().filter(|_| predicate.constant() == Some(&a)));
            explained.extend(predicate.constant().filter(|_| body.iter().all(|atom| atom[1] != *predicate)));
        }
    }

    let concluded = clauses.iter().flat_map(|it| it.head).filter_map(|atom| atom[1].constant());
    let (own, mut types) =
        (HashSet::<&str>::from_iter(concluded.filter(|it| !it.starts_with(W3C))), Types::default());
    for (number, clause) in clauses.iter().enumerate() {
        for (atom, end) in clause.body.iter().copied().chain(clause.head).flat_map(|it| [(it, 0), (it, 2)]) {
            let place = match &atom[1] {
                Slot::Constant(p) if *p == subclass_of || *p == a && end == 2 => Typed::Class,
                Slot::Constant(p) if own.contains(&**p) => Typed::End(p, end),
                Slot::Helper { relation, .. } => Typed::HelperEnd(*relation, end),
                _ => continue,
            };
            let (place, term) = (types.of(place), types.of_slot(number, &atom[end]));
            types.same.union(place, term);
        }
    }

    let class = types.of(Typed::Class);
    for (number, clause) in clauses.iter().enumerate() {
        for [subject, predicate, object] in &clause.body {
            if let Some(predicate) = predicate.constant()
                && !predicate.starts_with(W3C)
                && !explained.contains(predicate)
                && [subject, object].iter().all(|end| types.of_slot(number, end) == class)
            {
                let [rule, predicate, beside] = [clause.name, predicate, beside].map(String::from);
                return Err(RuleError::NeedsEdges { rule, predicate, beside });
            }
        }
    }
    Ok(())
}
