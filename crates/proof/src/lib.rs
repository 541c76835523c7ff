//! Finds out why a fact is in a closure, and [`audit`]s whole closures.
//! Shares no code with the engine, and runs record nothing for it.
//!
//! Both match the bodies of rules against the finished closure, with `join`. An audit starts from the stored triples, and checks
//! that the conclusions are there. A proof starts from a conclusion, and works backwards. A closure does not say which fact
//! came first, so `search` must avoid circular proofs. `lower` adds equality to this, and `upper` adds strata, blank nodes
//! and conditions.

mod atom;
pub mod audit;
mod axioms;
mod join;
mod lookups;
mod lower;
mod notes;
mod proof;
mod rules;
mod search;
pub mod sources;
mod terms;
mod upper;

use tessera_query::{Closure, Error};
use tessera_rules::RuleSet;

pub use lower::Prover;
pub use notes::layer_notes;
pub use proof::{Axiom, Fact, Origin, Proof, Reason, Step, Verdict};

/// A proof of `fact` for a person to read: one whose steps of `owl-el` have their [`Step::axioms`].
pub fn explain(closure: &Closure, rules: &RuleSet, fact: &Fact) -> Result<Verdict, Error> {
    // Facts with a blank predicate serve as premises, but are not part of what users see.
    if !fact[1].starts_with('<') {
        return Ok(Verdict::Absent);
    }
    let lower = &lower::lower_layer(closure, rules);
    let mut prover = Prover::new(lower, rules)?;
    let verdict = match prover.prove(fact)? {
        Verdict::Absent if !rules.upper.is_empty() => {
            upper::UpperProver::new(closure, lower, &rules.upper)?.explain(&mut prover, fact)?
        }
        other => other,
    };
    Ok(match verdict {
        Verdict::Proved(proof) => Verdict::Proved(proof.with_axioms(lower, rules)?),
        other => other,
    })
}
