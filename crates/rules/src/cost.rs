//! Keeps the time and memory that a rule file takes in proportion to its size.
//!
//! The parser copies a prefix for each use, a subject for each object and a formula for each head, and reads
//! an unfinished term anew whenever it is given more. So each of these is paid for, in bytes.

use oxttl::n3::LowLevelN3Parser;

use crate::Refusal;

/// Terse facts cost about 50 times their text, and rules less.
const EXPANSION_MAX: usize = 128;
const FREE_BYTES: usize = 256 << 10;
/// What the parser keeps for an open bracket.
const BRACKET_BYTES: usize = 256;

/// What a file may still cost.
pub(crate) struct Allowance {
    left_bytes: usize,
    /// Of the prefixes and the base.
    longest_declared_bytes: usize,
    /// At most how much text the parser has that is not yet a whole term.
    unfinished_bytes: usize,
    may_be_in_long_string: bool,
}

impl Allowance {
    pub fn for_text(text: &str) -> Self {
        let left_bytes = FREE_BYTES + EXPANSION_MAX * text.len();
        Self { left_bytes, longest_declared_bytes: 0, unfinished_bytes: 0, may_be_in_long_string: false }
    }

    pub fn spend(&mut self, bytes: usize) -> Result<(), Refusal> {
        self.left_bytes = self.left_bytes.checked_sub(bytes).ok_or(Refusal::Expands(EXPANSION_MAX))?;
        Ok(())
    }

    /// Pays for `piece` before the parser sees it. Only its end may be a line's or an IRI's.
    pub fn before(&mut self, piece: &str) -> Result<(), Refusal> {
        self.unfinished_bytes += piece.len();
        self.may_be_in_long_string |= has_long_quotes(piece);
        let uses = piece.matches([':', '<']).count();
        let brackets = piece.matches(['(', '[', '{']).count();
        // Scanning a byte costs far less than keeping it.
        self.spend(uses * self.longest_declared_bytes + brackets * BRACKET_BYTES + self.unfinished_bytes / 16)
    }

    /// Takes note of what the parser made of `piece`: if any statement, all terms before it are finished.
    pub fn after(&mut self, piece: &str, any: bool, parser: &LowLevelN3Parser) -> Result<(), Refusal> {
        if any {
            (self.unfinished_bytes, self.may_be_in_long_string) = (piece.len(), has_long_quotes(piece));
        }
        if piece.ends_with('\n') && !self.may_be_in_long_string {
            self.unfinished_bytes = 0;
        }
        if !piece.ends_with('>') {
            return Ok(());
        }
        let declared = parser.prefixes().map(|(_, iri)| iri).chain(parser.base_iri());
        let (count, longest) =
            declared.fold((0, 0), |(count, longest), iri| (count + 1, iri.len().max(longest)));
        self.longest_declared_bytes = longest;
        self.spend(count)
    }
}

fn has_long_quotes(text: &str) -> bool {
    text.contains("'''") || text.contains(r#"""""#)
}
