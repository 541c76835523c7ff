//! Writes an axiom as Protégé shows it: in Manchester syntax, with labels for names.

use super::{Ontology, standard_name};
use crate::Fact;

/// Expressions may share parts, or loop. So many parts of an axiom are written, and the rest as `…`.
const PARTS_MAX: usize = 200;

const RESTRICTIONS: [(&str, &str); 9] = [
    ("someValuesFrom", "some"),
    ("allValuesFrom", "only"),
    ("hasValue", "value"),
    ("cardinality", "exactly"),
    ("minCardinality", "min"),
    ("maxCardinality", "max"),
    ("qualifiedCardinality", "exactly"),
    ("minQualifiedCardinality", "min"),
    ("maxQualifiedCardinality", "max"),
];

impl Ontology {
    pub(super) fn in_manchester(&self, [subject, predicate, object]: &Fact) -> String {
        let mut writer = Writer { ontology: self, parts_left: PARTS_MAX };
        let keyword = match standard_name(predicate) {
            Some("type") if let Some(members) = writer.value(subject, "members") => {
                return format!("{}: {}", writer.whole(object), writer.list(members, ", "));
            }
            Some("propertyChainAxiom") => {
                return format!("{} SubPropertyOf {}", writer.list(object, " o "), writer.whole(subject));
            }
            Some(name @ ("intersectionOf" | "unionOf" | "complementOf" | "oneOf")) => {
                return format!(
                    "{} EquivalentTo {}",
                    writer.whole(subject),
                    writer.combination(name, object)
                );
            }
            Some("equivalentClass" | "equivalentProperty") => "EquivalentTo".to_owned(),
            Some(name) if name.is_char_boundary(1) => name[..1].to_ascii_uppercase() + &name[1..],
            _ => writer.whole(predicate),
        };
        format!("{} {keyword} {}", writer.whole(subject), writer.whole(object))
    }
}

struct Writer<'a> {
    ontology: &'a Ontology,
    parts_left: usize,
}

impl<'a> Writer<'a> {
    fn value(&self, node: &str, predicate: &str) -> Option<&'a str> {
        let about = self.ontology.given.range([node.to_owned(), String::new(), String::new()]..);
        let mut about = about.take_while(|[subject, ..]| subject == node);
        about
            .find(|[_, found, _]| standard_name(found) == Some(predicate))
            .map(|[.., object]| object.as_str())
    }

    fn whole(&mut self, term: &str) -> String {
        self.expression(term).unwrap_or_else(|| self.name(term))
    }

    /// In brackets, unless it is a name.
    fn part(&mut self, term: &str) -> String {
        self.expression(term).map_or_else(|| self.name(term), |text| format!("({text})"))
    }

    fn name(&self, term: &str) -> String {
        let label = self.ontology.labels.get(term).and_then(|label| label.get(1..label.rfind('"')?));
        match (label, standard_name(term)) {
            (_, Some(name)) => name.to_owned(),
            (Some(label), _) => format!("'{label}'"),
            _ => term.to_owned(),
        }
    }

    fn expression(&mut self, node: &str) -> Option<String> {
        if !node.starts_with("_:") {
            return None;
        }
        let Some(left) = self.parts_left.checked_sub(1) else { return Some("…".to_owned()) };
        self.parts_left = left;
        if let Some(property) = self.value(node, "onProperty") {
            return Some(format!("{} {}", self.part(property), self.restriction(node)));
        }
        if self.value(node, "first").is_some() {
            return Some(self.list(node, ", "));
        }
        let kinds = ["intersectionOf", "unionOf", "complementOf", "oneOf", "inverseOf", "onDatatype"];
        let (kind, operand) = kinds.into_iter().find_map(|kind| Some((kind, self.value(node, kind)?)))?;
        Some(self.combination(kind, operand))
    }

    fn combination(&mut self, kind: &str, operand: &str) -> String {
        match kind {
            "intersectionOf" => self.list(operand, " and "),
            "unionOf" => self.list(operand, " or "),
            "oneOf" => format!("{{{}}}", self.list(operand, ", ")),
            "complementOf" => format!("not {}", self.part(operand)),
            "inverseOf" => format!("inverse {}", self.part(operand)),
            _ => format!("{}[…]", self.part(operand)),
        }
    }

    /// What follows the property.
    fn restriction(&mut self, node: &str) -> String {
        let found = RESTRICTIONS.iter().find_map(|&(kind, keyword)| Some((keyword, self.value(node, kind)?)));
        match found {
            Some((keyword @ ("some" | "only" | "value"), filler)) => {
                format!("{keyword} {}", self.part(filler))
            }
            Some((keyword, number)) => {
                let filler = self.value(node, "onClass").or(self.value(node, "onDataRange"));
                let filler = filler.map(|it| format!(" {}", self.part(it))).unwrap_or_default();
                format!("{keyword} {}{filler}", number.split('"').nth(1).unwrap_or(number))
            }
            None if self.value(node, "hasSelf").is_some() => "Self".to_owned(),
            None => "…".to_owned(),
        }
    }

    fn list(&mut self, head: &str, separator: &str) -> String {
        let (mut members, mut cell) = (Vec::new(), head);
        while let Some((member, rest)) = self.value(cell, "first").zip(self.value(cell, "rest")) {
            let Some(left) = self.parts_left.checked_sub(1) else {
                members.push("…".to_owned());
                break;
            };
            (self.parts_left, cell) = (left, rest);
            members.push(self.part(member));
        }
        members.join(separator)
    }
}
