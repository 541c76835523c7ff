//! Finds out why a fact is in a closure, and [`audit`]s whole closures.
//! Shares no code with the engine, and runs record nothing for it.
//!
//! A closure says what holds, but not what came first, so following rules backwards can go round in circles.
//! The work is therefore split. The `search` goes backwards through the closure and only *guesses* which
//! asserted triples matter. A small reasoner then goes `forward` from just those, recording each step.
//! Whatever is wrong with the closure or the guess, a proof that comes out is a real one.

pub mod audit;
mod axioms;
mod backward;
mod context;
mod forward;
mod matches;
mod proof;
mod ranges;
mod reapply;
mod rules;
mod search;
pub mod sources;
mod steps;
mod upper;

use tessera_query::{Closure, Error, View};
use tessera_rules::RuleSet;
use tessera_store::Id;

use backward::Backward;
pub use proof::{Axiom, Fact, Origin, Proof, Reason, Step};
use rules::Rules;
use search::Search;
use upper::Upper;
pub use upper::layer_notes;

/// Subject, predicate and object.
type Triple = [Id; 3];

/// The terms that a triple must have; `None` matches any.
type Pattern = [Option<Id>; 3];

/// What became of a question.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
pub enum Verdict {
    /// The fact is in the closure, and this is why.
    Proved(Proof),
    /// The fact is not in the closure.
    Absent,
    /// The fact is in the closure but does not follow from its asserted triples: the closure is wrong.
    Unfounded,
}

/// A proof of `fact` for a person to read: one whose steps of `owl-el` have their [`Step::axioms`].
pub fn explain(closure: &Closure, rules: &RuleSet, fact: &Fact) -> Result<Verdict, Error> {
    // Facts with a blank predicate serve as premises, but are not part of what users see.
    if !fact[1].starts_with('<') {
        return Ok(Verdict::Absent);
    }
    let lower = &lower_layer(closure, rules);
    let mut prover = Prover::new(lower, rules)?;
    let verdict = match prover.prove(fact)? {
        Verdict::Absent if !rules.upper.is_empty() => {
            Upper::new(closure, lower, &rules.upper)?.explain(&mut prover, fact)?
        }
        other => other,
    };
    Ok(match verdict {
        Verdict::Proved(proof) => Verdict::Proved(proof.with_axioms(lower, rules)?),
        other => other,
    })
}

/// A closure with no other layer keeps what it has learnt.
fn lower_layer(closure: &Closure, rules: &RuleSet) -> Closure {
    if rules.upper.is_empty() { closure.clone() } else { closure.lower_layer() }
}

/// Proves facts of the lower layer of one closure, remembering what it has read.
pub struct Prover {
    closure: Closure,
    rules: Rules,
    backward: Backward,
    keeps_lemmas: bool,
}

impl Prover {
    /// A prover for a `closure` that was computed with `rules`.
    pub fn new(closure: &Closure, rules: &RuleSet) -> Result<Self, Error> {
        let backward = Backward::new(closure.clone());
        Ok(Self {
            closure: closure.clone(),
            rules: Rules::new(closure, rules)?,
            backward,
            keeps_lemmas: false,
        })
    }

    /// Proves each helper fact once, so that a long list is not walked for each of its members. A proof then lacks the
    /// premises that an earlier one has shown, and only all proofs together have all the leaves.
    pub(crate) fn keeping_lemmas(self) -> Self {
        Self { keeps_lemmas: true, ..self }
    }

    /// Looks for a proof of `fact`, in its very terms. Fails with [`Error::OverLimit`] rather than search for ever.
    pub fn prove(&mut self, fact: &Fact) -> Result<Verdict, Error> {
        let terms = fact.each_ref().map(String::as_bytes);
        let ids = |view| -> Result<Option<Triple>, Error> {
            let [Some(s), Some(p), Some(o)] = self.closure.keys(view, &terms)?[..] else { return Ok(None) };
            Ok(Some([s, p, o]))
        };
        let Some((goal, stored)) = ids(View::Asserted)?.zip(ids(View::Stored)?) else {
            return Ok(Verdict::Absent);
        };
        if self.closure.triples(View::Stored, &[stored.map(Some)], None)?[0].is_empty() {
            return Ok(Verdict::Absent);
        }
        let Some(steps) = Search::new(&self.rules, &mut self.backward, goal, stored).run()? else {
            return Ok(Verdict::Unfounded);
        };
        let lemmas = self.keeps_lemmas.then(|| steps.helper_facts());
        let proof = steps.into_proof(&self.closure)?;
        self.backward.lemmas.extend(lemmas.into_iter().flatten());
        Ok(Verdict::Proved(proof))
    }
}
