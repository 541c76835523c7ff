//! Literals of realistic length and variety: mostly distinct, a few with escapes or accents.

use crate::rng::Rng;
use crate::term::Term;

#[rustfmt::skip]
const WORDS: &[&str] = &[
    "of", "in", "and", "the", "protein", "cell", "human", "with", "expression", "receptor",
    "kinase", "factor", "binding", "analysis", "regulation", "for", "cancer", "domain", "subunit",
    "response", "patients", "activity", "membrane", "signalling", "transport", "mitochondrial",
    "inhibitor", "clinical", "nuclear", "chronic", "synthase", "associated", "transcription",
    "putative", "family", "cohort", "randomised", "metabolism", "resistance", "immune", "hepatic",
    "α-helical", "β-catenin", "Sjögren", r#"\"orphan\""#, "5'-terminal",
];

#[rustfmt::skip]
const SYLLABLES: [&str; 32] = [
    "an", "bel", "cor", "da", "en", "fi", "gor", "ha", "is", "jo", "ka", "lin", "mar", "ne", "ov",
    "pra", "qui", "ro", "sen", "ta", "ul", "ve", "wen", "xi", "ya", "zo", "chi", "dro", "el", "mu",
    "sto", "ri",
];

/// An English phrase of `words` words on average, one in five of them a rare one.
#[derive(Clone, Copy)]
pub struct Phrase {
    pub rng: Rng,
    pub words: u64,
}

impl Term for Phrase {
    fn spell(mut self, out: &mut Vec<u8>) {
        out.push(b'"');
        spell_rare_word(&mut self.rng, out);
        for _ in 1..self.words / 2 + self.rng.below(self.words + 1) {
            out.push(b' ');
            if self.rng.one_in(5) {
                spell_rare_word(&mut self.rng, out);
            } else {
                // The lesser of two draws favours the common words, more cheaply than Zipf's law.
                let words = WORDS.len() as u64;
                WORDS[self.rng.below(words).min(self.rng.below(words)) as usize].spell(out);
            }
        }
        "\"@en".spell(out);
    }
}

/// A given name and a family name.
#[derive(Clone, Copy)]
pub struct ProperName(pub Rng);

impl Term for ProperName {
    fn spell(mut self, out: &mut Vec<u8>) {
        for before in [b'"', b' '] {
            out.push(before);
            spell_rare_word(&mut self.0, out);
        }
        out.push(b'"');
    }
}

/// Random hexadecimal digits, in `groups` of these lengths with hyphens between them.
#[derive(Clone, Copy)]
pub struct Hex {
    pub rng: Rng,
    pub groups: &'static [usize],
}

impl Term for Hex {
    fn spell(mut self, out: &mut Vec<u8>) {
        for &digits in self.groups {
            out.extend((0..digits).map(|_| b"0123456789abcdef"[self.rng.below(16) as usize]));
            out.push(b'-');
        }
        out.pop();
    }
}

fn spell_rare_word(rng: &mut Rng, out: &mut Vec<u8>) {
    let start = out.len();
    let bits = rng.next_u64() as usize;
    for syllable in 1..=2 + bits % 3 {
        SYLLABLES[(bits >> (5 * syllable)) % 32].spell(out);
    }
    out[start].make_ascii_uppercase();
}
