//! Reads [SPARQL 1.2 RL](https://www.w3.org/TR/sparql12-rl/), as drafted in November 2026, as the upper layer.
//!
//! One error is enough to refuse all the files. Besides what the draft forbids, it is an error to equate terms, to call
//! a function that gives another result each time, and to use RDF 1.2.

mod expressions;
mod imports;
mod parser;
mod rules;
mod strata;
mod terms;
mod tokens;
mod triples;
mod variables;

use std::collections::{HashMap, HashSet};

pub(crate) use imports::with_imports;

use self::terms::TokenReader;
use self::tokens::{LocatedError, Parsed, TokenKind};
use crate::{RuleError, RuleFile, SrlError, UpperLayer};

/// What `files` say together.
pub(crate) fn upper_layer(files: &[RuleFile]) -> Result<UpperLayer, RuleError> {
    let (mut data, mut rules, mut texts) = (Vec::new(), Vec::new(), HashSet::new());
    let mut data_nodes = HashMap::new();
    for (place, file) in files.iter().enumerate() {
        let mut document = rules::read(file).map_err(|error| error.in_file(file))?;
        for (target, offset) in document.imports {
            if !imports::is_among(&imports::name_of(file, &target), files) {
                return Err(LocatedError { offset, cause: SrlError::NotImported }.in_file(file));
            }
        }
        // One file may have come by two paths, and must not make its blank nodes twice.
        if texts.insert(&file.text) {
            // A label is a hash of the file, and another file may have been made to have that.
            for node in document.data.iter_mut().flatten().filter(|term| term.starts_with("_:")) {
                if *data_nodes.entry(node.clone()).or_insert(place) != place {
                    *node = format!("{node}f{place}");
                }
            }
            data.append(&mut document.data);
            rules.append(&mut document.rules);
        }
    }
    let mut repeats = HashMap::new();
    for rule in &mut rules {
        let repeat: &mut u128 = repeats.entry(rule.identity).or_default();
        rule.identity = rule.identity.wrapping_add(*repeat);
        *repeat += 1;
    }
    Ok(UpperLayer { data, strata: strata::stratify(rules)? })
}

/// Fails if the case in which a language tag is stored would decide whether a rule of a valid `file` fires.
pub(crate) fn check_tags(file: &RuleFile) -> Result<(), RuleError> {
    let Some(offset) = rules::read(file).ok().and_then(|it| it.minds_case_at) else { return Ok(()) };
    let cause = SrlError::Invalid("value", tessera_expression::CompileError::CaseOfTag.to_string());
    Err(LocatedError { offset, cause }.in_file(file))
}

/// Whether a valid file has no rule, no `DATA` and no import.
pub(crate) fn is_empty(file: &RuleFile) -> bool {
    rules::read(file).is_ok_and(|it| it.rules.is_empty() && it.data.is_empty() && it.imports.is_empty())
}

/// The IRIs and literals that `file` writes, in full. It need not be valid beyond its tokens and declarations.
pub(crate) fn terms_in(file: &RuleFile) -> Result<Vec<String>, RuleError> {
    let (mut reader, mut terms) = (TokenReader::new(&file.text), Vec::new());
    let mut read = || -> Parsed<()> {
        while reader.next.kind != TokenKind::End {
            if reader.next.is_iri() {
                terms.push(reader.iri()?.to_string());
            } else if let Some(literal) = reader.accept_literal()? {
                terms.push(literal.to_string());
            } else if !reader.accept_declaration()? {
                reader.take();
            }
        }
        Ok(())
    };
    read().map_err(|error| error.in_file(file))?;
    Ok(terms)
}
