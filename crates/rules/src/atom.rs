//! Triple patterns, of which the bodies and heads of all rules are made.

/// The number of the relation that has `?s (tessera:asserted ?p) ?o` for each triple `?s ?p ?o` of the input. No rule
/// concludes it: whoever loads a triple adds it. It lets rules tell their input from their own output.
pub const ASSERTED: u32 = 1 << 31;

/// The predicate that equates terms.
pub const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";

/// One position of an atom.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    /// A position in [`Rule::variables`](crate::Rule::variables).
    Variable(usize),
    /// An IRI or a literal, in canonical N-Triples text.
    Constant(String),
    /// In place of a predicate, a relation that only the atoms that name it can see. Its facts are no part of the
    /// closure. Like any others they have no literal as subject, and equal terms replace each other in them.
    Helper {
        /// Counted from 0 across the rule set, or [`ASSERTED`].
        relation: u32,
        /// The variables in its further places. The first of them, like a predicate, holds only resources.
        arguments: Vec<usize>,
    },
}

impl Slot {
    /// The arguments of a helper relation. Any other slot has none.
    pub fn arguments(&self) -> &[usize] {
        if let Self::Helper { arguments, .. } = self { arguments } else { &[] }
    }

    /// Its text, if it is a constant.
    pub fn constant(&self) -> Option<&str> {
        if let Self::Constant(text) = self { Some(text) } else { None }
    }

    /// Whether it is the relation [`ASSERTED`].
    pub fn is_asserted(&self) -> bool {
        matches!(self, Self::Helper { relation: ASSERTED, .. })
    }

    /// The variable that it is, or the arguments that it has.
    pub fn variables(&self) -> &[usize] {
        if let Self::Variable(variable) = self { std::slice::from_ref(variable) } else { self.arguments() }
    }
}

/// A pattern for subject, predicate and object.
pub type Atom = [Slot; 3];

/// Whether some triple is an instance of both atoms. The variables for the head's `blank_nodes` differ from every constant,
/// and from each other.
pub(crate) fn can_unify(pattern: &Atom, head: &Atom, blank_nodes: &[usize]) -> bool {
    let fixed = |position: usize| {
        let in_head = !matches!(head[position], Slot::Variable(variable) if !blank_nodes.contains(&variable));
        let in_pattern = matches!(pattern[position], Slot::Constant(_));
        [in_head.then_some(&head[position]), in_pattern.then_some(&pattern[position])].into_iter().flatten()
    };
    let agree = |a: usize, b: usize| fixed(a).all(|one| fixed(b).all(|other| one == other));
    (0..3).all(|a| (a..3).all(|b| agree(a, b) || !must_be_equal([pattern, head], a, b)))
}

/// Whether a triple that is an instance of both `atoms` has one term in the positions `a` and `b`.
pub(crate) fn must_be_equal(atoms: [&Atom; 2], a: usize, b: usize) -> bool {
    let are_tied = |a: usize, b: usize| atoms.iter().any(|atom| atom[a] == atom[b]);
    (0..3).any(|between| are_tied(a, between) && are_tied(between, b))
}
