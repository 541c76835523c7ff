//! Individuals and literals. A bare word can be either, so its place decides, and it is refused if that leaves a doubt.

use super::Parser;
use crate::axioms::{Fault, Node, anonymous_individual, fault, literal, standard};
use crate::functional::unescape;

/// What may stand in a place.
#[derive(Clone, Copy, PartialEq)]
pub enum Expected {
    Individual,
    Literal,
    Either,
}

impl Parser<'_> {
    /// A value of the `property`, which may be declared in another file.
    pub fn value_of(&mut self, property: &Node) -> Result<Node, Fault> {
        let Node::Term(name) = property else { return self.value(Expected::Individual) };
        self.value(match (self.object_properties.contains(name), self.data_properties.contains(name)) {
            (true, false) => Expected::Individual,
            (false, true) => Expected::Literal,
            _ => Expected::Either,
        })
    }

    pub fn individual(&mut self) -> Result<Node, Fault> {
        self.value(Expected::Individual)
    }

    pub fn value(&mut self, expected: Expected) -> Result<Node, Fault> {
        let token = self.tokens.peek();
        let is_individual = self.individuals.contains(token);
        match (expected, bare_literal(token)) {
            (Expected::Individual, bare) if token.starts_with('"') || (bare.is_some() && !is_individual) => {
                Err(fault(format!("expected an individual, and not the literal `{token}`")))
            }
            _ if token.starts_with('"') => self.string(),
            (Expected::Literal | Expected::Either, Some((text, datatype))) => {
                self.taken(literal(text.to_owned(), None, Some(standard(datatype)))?)
            }
            (Expected::Literal, _) if !token.is_empty() => Err(fault(format!(
                "expected a literal, and not `{token:.100}`. Put it in quotes, with its datatype after ^^"
            ))),
            (Expected::Either, _) if !is_individual && resembles_literal(token) => Err(fault(format!(
                "`{token:.100}` may be a name or a literal. Write it with a prefix, or in quotes with its datatype after ^^"
            ))),
            _ if token.starts_with("_:") => self.taken(anonymous_individual(token)?),
            _ => self.name().map(Node::term),
        }
    }

    /// Takes the token that `node` was made of.
    fn taken(&mut self, node: Node) -> Result<Node, Fault> {
        self.tokens.take();
        Ok(node)
    }

    fn string(&mut self) -> Result<Node, Fault> {
        let written =
            self.tokens.peek()[1..].strip_suffix('"').ok_or_else(|| fault("a quote is not closed"))?;
        self.tokens.take();
        let language = self.tokens.peek().starts_with('@').then(|| &self.tokens.take()[1..]);
        let datatype = self.tokens.skip("^^").then(|| self.name()).transpose()?;
        literal(unescape(written), language, datatype)
    }
}

/// Whether a word could not be told from a literal, were it not declared as an individual.
pub fn resembles_literal(token: &str) -> bool {
    let unsigned = token.trim_start_matches(['+', '-', '.']);
    let word = unsigned.to_ascii_lowercase();
    unsigned.starts_with(|it: char| it.is_ascii_digit())
        || ["true", "false"].contains(&word.as_str())
        || ["inf", "infinity", "nan"].iter().any(|it| matches!(word.strip_prefix(it), Some("" | "f" | "d")))
}

/// The text and the datatype of a literal that needs no quotes.
fn bare_literal(token: &str) -> Option<(&str, &'static str)> {
    let is_number = |text: &str| {
        text.parse::<f64>().is_ok() && text.ends_with(|it: char| it.is_ascii_digit() || it == '.')
    };
    Some(match token.strip_suffix(['f', 'F']) {
        // The OWL API writes these, although the grammar lacks them.
        Some("INF" | "+INF" | "Infinity") => ("INF", "xsd:float"),
        Some("-INF" | "-Infinity") => ("-INF", "xsd:float"),
        Some(number) if number == "NaN" || is_number(number) => (number, "xsd:float"),
        _ if token == "true" || token == "false" => (token, "xsd:boolean"),
        _ if !is_number(token) => return None,
        _ if token.contains(['e', 'E']) => (token, "xsd:double"),
        _ if token.contains('.') => (token, "xsd:decimal"),
        _ => (token, "xsd:integer"),
    })
}
