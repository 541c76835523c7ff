//! Puts into words the conditions of a step that are not triples: what was absent, counted, computed or tested.

use tessera_expression::Aggregate;
use tessera_rules::{Aggregation, Element, Expression, Group, Reads, Slot, UpperRule};

use crate::atom::Binding;
use crate::terms::TermTexts;

const XSD: &str = "^^<http://www.w3.org/2001/XMLSchema#";

/// Writes the conditions of one solution of a rule.
pub(super) struct ConditionWriter<'w> {
    pub rule: &'w UpperRule,
    pub binding: &'w Binding,
    pub texts: &'w TermTexts,
}

impl ConditionWriter<'_> {
    pub fn tested(&self, condition: &Expression) -> String {
        format!("tested: {}{}", one_line(condition), self.with(&condition.inputs))
    }

    pub fn computed(&self, variable: usize, value: &Expression) -> String {
        format!("computed: {}{}", self.result(variable, &one_line(value)), self.with(&value.inputs))
    }

    pub fn absent(&self, reads: Reads, body: &[Element]) -> String {
        let place = if reads == Reads::Base { " from the base graph" } else { "" };
        format!("absent{place}: {}", self.body(body))
    }

    /// For a group of so many `members`, of which some are `shown` as premises.
    pub fn counted(&self, group: &Group, members: u64, shown: usize) -> String {
        let result = |Aggregation { result, function, argument }: &Aggregation| {
            let argument = match *argument {
                None => "*".to_owned(),
                Some(variable) if *function == Aggregate::Count => {
                    format!("DISTINCT {}", self.name(variable))
                }
                Some(variable) => self.name(variable),
            };
            self.result(*result, &format!("{function}({argument})")) + ", "
        };
        let results = String::from_iter(group.aggregations.iter().map(result));
        let matches = if members == 1 { "1 match".to_owned() } else { format!("{members} matches") };
        let shown = if (shown as u64) < members { format!(" ({shown} are shown)") } else { String::new() };
        format!("counted: {results}over {matches}{shown} of {}", self.body(&group.body))
    }

    fn result(&self, variable: usize, expression: &str) -> String {
        format!("{} = {expression} = {}", self.name(variable), self.term(&Slot::Variable(variable)))
    }

    /// Elements, with the values of the variables that have one outside them.
    fn body(&self, body: &[Element]) -> String {
        let element = |element: &Element| match element {
            Element::Atom(atom) => Some(atom.each_ref().map(|slot| self.term(slot)).join(" ")),
            Element::Filter(condition) => Some(format!("FILTER({})", one_line(condition))),
            Element::Set(variable, value) if self.name(*variable).starts_with('?') => {
                Some(format!("SET({} := {})", self.name(*variable), one_line(value)))
            }
            _ => None,
        };
        let expressions = body.iter().filter(|element| !matches!(element, Element::Atom(_)));
        Vec::from_iter(body.iter().filter_map(element)).join(" . ")
            + &self.with(expressions.flat_map(Element::slots))
    }

    /// The values of the written variables among `inputs`, and among the inputs of those that were not written.
    fn with<'s>(&self, inputs: impl IntoIterator<Item = &'s Slot>) -> String {
        let mut variables = Vec::from_iter(inputs.into_iter().flat_map(Slot::variables).copied());
        for element in self.rule.body.iter().rev() {
            if let Element::Set(variable, value) = element
                && variables.contains(variable)
                && !self.name(*variable).starts_with('?')
            {
                variables.extend(value.inputs.iter().flat_map(Slot::variables));
            }
        }
        variables.sort_unstable();
        variables.dedup();
        variables
            .retain(|&variable| self.binding[variable].is_some() && self.name(variable).starts_with('?'));
        let values =
            variables.into_iter().map(|at| format!("{} = {}", self.name(at), self.term(&Slot::Variable(at))));
        let values = Vec::from_iter(values).join(" and ");
        if values.is_empty() { values } else { format!(", with {values}") }
    }

    fn name(&self, variable: usize) -> String {
        self.rule.show(&Slot::Variable(variable))
    }

    /// Its value if it has one, and briefly if that is of a type of XML Schema.
    fn term(&self, slot: &Slot) -> String {
        let value = slot.variables().first().and_then(|&variable| self.binding[variable]);
        let text = value.map_or_else(|| self.rule.show(slot), |id| self.texts.string(id));
        match text.strip_suffix('>').and_then(|text| text.rsplit_once(XSD)) {
            Some((quoted, "integer" | "boolean")) => quoted.trim_matches('"').to_owned(),
            Some((quoted, datatype)) => format!("{quoted}^^xsd:{datatype}"),
            None => text,
        }
    }
}

fn one_line(expression: &Expression) -> String {
    Vec::from_iter(expression.text.lines().map(str::trim)).join(" ")
}
