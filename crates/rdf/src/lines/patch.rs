//! The rows of RDF Patch (<https://afs.github.io/rdf-patch/>), one to a line.

use std::ops::Range;

use oxttl::TurtleParser;

use crate::{Action, BYTE_ORDER_MARK, Error, rdf_12};

/// Notices a `TX` that no `TC` closes, which is the one sign that a patch is not whole.
#[derive(Default)]
pub struct Transactions {
    /// The line of the `TX` that is open.
    open: Option<u64>,
    /// That of the first which another `TX` has followed.
    abandoned: Option<u64>,
}

impl Transactions {
    /// Takes the next whole `rows` of a patch.
    pub fn follow(&mut self, rows: &[u8], lines_before: u64) {
        let starts = std::iter::once(0).chain(memchr::memchr_iter(b'\n', rows).map(|end| end + 1));
        for (start, line) in starts.zip(lines_before + 1..) {
            let row = &rows[start..];
            let row = row.strip_prefix(BYTE_ORDER_MARK).unwrap_or(row);
            match &row[row.iter().take_while(|byte| b" \t\x0c".contains(byte)).count()..] {
                [b'T', b'X', ..] => self.abandoned = self.abandoned.or(self.open.replace(line)),
                [b'T', b'C' | b'A', ..] => self.open = None,
                _ => {}
            }
        }
    }

    /// For the end of the patch.
    pub fn check_closed(&self) -> Result<(), Error> {
        let Some(line) = self.abandoned.or(self.open) else { return Ok(()) };
        Err(Error::unusable(format!(
            "no TC closes the TX of line {line}, so the patch is cut short. Get a whole copy"
        )))
    }
}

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
    if let Some(word) = arguments.iter().find(|word| row[word.start..].starts_with(b"<<")) {
        return Err(Error::syntax(1, word.start as u64 + 1, rdf_12::refusal("a triple in << >>")));
    }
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
