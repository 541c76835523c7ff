//! A finished closure, and the two forms in which users see it.

use std::convert::Infallible;

use hashbrown::HashMap;
use tessera_expression::OverLimit;
use tessera_rdf::{Fingerprint, Kind, Terms};
use tessera_rules::UpperLayer;

use crate::database::Database;
use crate::{SAME_AS, Term, Triple};

/// How equal terms are shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// Every fact, with every member of each clique.
    Expanded,
    /// Every fact with canonical members only, and a line `member owl:sameAs canonical` for each other member.
    Canonical,
}

/// All that follows from some triples.
pub struct ReferenceClosure {
    terms: Terms,
    /// In representatives only.
    facts: Vec<Triple>,
    /// By representative, the members of each clique of two or more, the canonical one first.
    members: HashMap<Term, Vec<Term>>,
}

impl ReferenceClosure {
    /// From the `facts` of the lower layer, to which it adds those of the `upper`.
    pub(crate) fn new(
        mut known: Database,
        mut facts: Vec<Triple>,
        upper: &UpperLayer,
    ) -> Result<Self, OverLimit> {
        let (terms, cliques) = (known.terms.terms(), &mut known.cliques);
        let mut members = HashMap::new();
        for term in 0..terms.len() as Term {
            let representative = cliques.representative(term);
            if representative != term {
                members.entry(representative).or_insert_with(|| vec![representative]).push(term);
            }
        }
        for clique in members.values_mut() {
            // IRIs come before blank nodes, and compare without their closing bracket.
            clique.sort_by_key(|&member| {
                let text = terms.get(member as usize);
                (Kind::of(text), text.strip_suffix(b">").unwrap_or(text))
            });
        }
        if !upper.is_empty() {
            facts.extend(crate::upper::infer(upper, &facts, &mut known, &members));
        }
        known.over_limit.map_or(Ok(Self { terms: known.terms.into_terms(), facts, members }), Err)
    }

    /// Gives `visit` the subject, predicate and object of each line, once, until it fails.
    pub fn try_for_each<E>(
        &self,
        form: Form,
        mut visit: impl FnMut([&[u8]; 3]) -> Result<(), E>,
    ) -> Result<(), E> {
        let text = |term: Term| self.terms.get(term as usize);
        for fact in &self.facts {
            let [subjects, predicates, objects] = fact.each_ref().map(|term| self.spellings(term, form));
            for &predicate in predicates.iter().filter(|&&predicate| Kind::of(text(predicate)) == Kind::Iri) {
                for &subject in subjects {
                    objects.iter().try_for_each(|&object| visit([subject, predicate, object].map(text)))?;
                }
            }
        }
        if form == Form::Canonical {
            for clique in self.members.values() {
                clique[1..].iter().try_for_each(|&member| visit([member, SAME_AS, clique[0]].map(text)))?;
            }
        }
        Ok(())
    }

    /// The number of lines.
    pub fn count(&self, form: Form) -> u64 {
        let mut count = 0;
        self.for_each(form, |_| count += 1);
        count
    }

    /// The fingerprint of the canonical form.
    pub fn fingerprint(&self) -> Fingerprint {
        let mut fingerprint = Fingerprint::default();
        self.for_each(Form::Canonical, |line| fingerprint.add(line));
        fingerprint
    }

    /// The lines as N-Triples, without their line ends, for comparing small closures.
    pub fn sorted_lines(&self, form: Form) -> Vec<String> {
        let mut lines = Vec::new();
        self.for_each(form, |line| lines.push(line.map(String::from_utf8_lossy).join(" ") + " ."));
        lines.sort_unstable();
        lines
    }

    fn for_each(&self, form: Form, mut visit: impl FnMut([&[u8]; 3])) {
        let Ok(()) = self.try_for_each(form, |line| {
            visit(line);
            Ok::<(), Infallible>(())
        });
    }

    /// The terms that a representative is shown as.
    fn spellings<'a>(&'a self, representative: &'a Term, form: Form) -> &'a [Term] {
        match (self.members.get(representative), form) {
            (None, _) => std::slice::from_ref(representative),
            (Some(members), Form::Expanded) => members,
            (Some(members), Form::Canonical) => &members[..1],
        }
    }
}
