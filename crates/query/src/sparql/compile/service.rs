//! `SERVICE`. Nothing is known of another endpoint's data, so it keeps the place that the user gave it among the other parts.

use spargebra::{algebra::GraphPattern, term::NamedNodePattern};

use super::{
    Compiler, Line, Vars,
    atoms::{Atom, Kind, Nested, Wait},
};
use crate::{
    Error,
    error::Result,
    sparql::{
        algebra::{Part, certain, in_scope},
        plan::{Place, Service, Step},
        row::Term,
        service::{ServiceCall, pattern_and_text},
        unicode::decode_name,
    },
};

impl Compiler<'_> {
    pub(super) fn service(
        &mut self,
        line: &mut Line,
        name: &NamedNodePattern,
        inside: &GraphPattern,
        silent: bool,
    ) -> Result<()> {
        let endpoint = match name {
            NamedNodePattern::NamedNode(iri) => {
                if !silent {
                    self.facts.closure.call_service(ServiceCall::Check(iri.as_str().to_owned()))?;
                }
                Place::Constant(Term::new(iri))
            }
            NamedNodePattern::Variable(name) if line.maybe.contains(&self.variable(name)) => {
                Place::Variable(self.variable(name))
            }
            NamedNodePattern::Variable(name) => {
                return Err(Error::BadQuery(format!(
                    "SERVICE {name} must come after a pattern that binds {name}"
                )));
            }
        };
        let (pattern, text) = pattern_and_text(inside)?;
        let named =
            in_scope(pattern).into_iter().map(|it| (decode_name(it.as_str()).into(), self.variable(it)));
        let mut columns = Vec::from_iter(named);
        columns.sort();
        let (answered, always) = (self.variables(in_scope(pattern)), self.variables(certain(pattern)));

        line.decode(answered.iter().copied().chain(endpoint.variable()).collect::<Vars>());
        let (text, certain) = (text.into(), always.iter().copied().collect());
        line.steps.push(Step::Service(Box::new(Service { endpoint, silent, text, columns, certain })));
        for known in [&mut line.maybe, &mut line.told_apart, &mut line.decoded] {
            known.extend(&answered);
        }
        line.certain.extend(always.into_iter().filter(|_| !silent));
        Ok(())
    }
}

/// Has each atom with a `SERVICE` wait for all before it, and the patterns after it wait for that one.
pub(super) fn keep_places(atoms: &mut [Atom]) {
    let mut last_service = None;
    for (position, atom) in atoms.iter_mut().enumerate() {
        let awaited = match atom.kind {
            Kind::Nested(Nested { pattern, .. })
            | Kind::Optional(pattern, _)
            | Kind::Minus { right: pattern, .. }
                if Part::Pattern(pattern).has_service() =>
            {
                last_service = Some(position);
                (0..position).collect()
            }
            Kind::Filter(..) | Kind::Bind(..) => continue,
            _ if last_service.is_none() => continue,
            _ => Vec::from_iter(last_service),
        };
        atom.waits.push(Wait { variable: None, atoms: awaited });
    }
}
