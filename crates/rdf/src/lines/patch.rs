//! The rows of RDF Patch (<https://afs.github.io/rdf-patch/>), one to a line.

use std::ops::Range;

use oxttl::TurtleParser;

use crate::{Action, Error};

/// What a row does, and its triple or quad as a line of N-Quads. `None` if it changes nothing.
///
/// Terms keep their columns, so that errors in the line point into the row.
pub fn read_row(row: &[u8]) -> Result<Option<(Action, Vec<u8>)>, Error> {
    let words = words(row);
    let Some((code, arguments)) = words.split_first() else { return Ok(None) };
    let refuse = |message: &str| Err(Error::syntax(1, code.start as u64 + 1, message));
    let (action, expected) = match &row[code.clone()] {
        b"A" => (Some(Action::Add), 3..=4),
        b"D" => (Some(Action::Delete), 3..=4),
        b"TX" | b"TC" => (None, 0..=0),
        b"H" => (None, 2..=2),
        b"PA" => (None, 2..=3),
        b"PD" => (None, 1..=2),
        b"TA" => return refuse("a patch that aborts a transaction cannot be saved"),
        _ => return refuse("a row begins with A, D, H, TX, TC, PA or PD"),
    };
    let is_dot = |word: &Range<usize>| &row[word.clone()] == b".";
    let terms = arguments.iter().take_while(|word| !is_dot(word)).count();
    if terms + 1 != arguments.len() || !expected.contains(&terms) {
        return refuse("the row has the wrong number of terms, or does not end in a dot");
    }
    let Some(action) = action else { return Ok(None) };

    let mut line = row.to_vec();
    line[code.clone()].fill(b' ');
    for word in arguments.iter().filter(|word| row[word.start..].starts_with(b"<_:")) {
        (line[word.start], line[word.end - 1]) = (b' ', b' ');
    }
    if let Some(literal) = written_out(&row[arguments[2].clone()]) {
        line.splice(arguments[2].clone(), literal.into_bytes());
    }
    Ok(Some((action, line)))
}

/// The full form of a number or a boolean, which a patch may write as Turtle does.
fn written_out(word: &[u8]) -> Option<String> {
    if !matches!(word[0], b'0'..=b'9' | b'+' | b'-' | b'.' | b't' | b'f') || word.contains(&b',') {
        return None;
    }
    let statement = [b"<e:s> <e:p> ", word, b" ."].concat();
    let triples: Vec<_> = TurtleParser::new().for_slice(&statement).collect::<Result<_, _>>().ok()?;
    Some(triples.first()?.object.to_string())
}

/// Where the row's code, terms and dots are, up to any comment. Whether the terms are valid is not checked.
fn words(row: &[u8]) -> Vec<Range<usize>> {
    let (mut words, mut at) = (Vec::new(), 0);
    while let Some(&first) = row.get(at).filter(|&&byte| byte != b'#') {
        let start = at;
        at += 1;
        if first.is_ascii_whitespace() {
            continue;
        }
        if first == b'"' {
            while let Some(&byte) = row.get(at).filter(|&&byte| byte != b'"') {
                at += 1 + usize::from(byte == b'\\');
            }
            at = row.len().min(at + 1);
        }
        let length_until =
            |is_end: fn(&u8) -> bool| row[at..].iter().position(is_end).unwrap_or(row.len() - at);
        if first == b'<' || row[at..].starts_with(b"^^<") {
            at = row.len().min(at + length_until(|&byte| byte == b'>') + 1);
        } else {
            at += length_until(|byte| byte.is_ascii_whitespace() || b"<\"#".contains(byte));
            at -= usize::from(at > start + 1 && row[at - 1] == b'.');
        }
        words.push(start..at);
    }
    words
}
