//! Finds the stanzas that have the same kind and id.

use hashbrown::{HashMap, HashSet};

use super::lines::Stanza;
use tessera_rdf::term_hash;

/// Stanzas are known by their offsets in the text.
#[derive(Default)]
pub struct Repeats {
    /// For the first stanza of an id, the later ones, each with the lines before it.
    of_first: HashMap<usize, Vec<(usize, u64)>>,
    later: HashSet<usize>,
}

/// Each stanza of `text`, after its offset.
pub fn stanzas(text: &str) -> impl Iterator<Item = (usize, Stanza<'_>)> {
    let (mut end, mut lines_before) = (0, 0);
    std::iter::from_fn(move || {
        let (offset, stanza) = (end, Stanza::first_of(&text[end..], lines_before));
        end += stanza.text.len();
        lines_before += stanza.text.lines().count() as u64;
        (end > offset).then_some((offset, stanza))
    })
}

impl Repeats {
    pub fn of(text: &str) -> Self {
        // Only those with the same hash are compared, as there may be millions of ids.
        let hashed = stanzas(text).filter_map(|(offset, stanza)| {
            Some((term_hash(stanza.word("id")?.as_bytes()), offset, stanza.lines_before))
        });
        let (mut hashed, mut repeats) = (Vec::from_iter(hashed), Self::default());
        hashed.sort_unstable();
        for alike in hashed.chunk_by(|a, b| a.0 == b.0).filter(|alike| alike.len() > 1) {
            let mut firsts = HashMap::new();
            for &(_, offset, lines_before) in alike {
                let stanza = Stanza::first_of(&text[offset..], lines_before);
                let first = *firsts.entry((stanza.kind, stanza.word("id"))).or_insert(offset);
                if first != offset {
                    repeats.of_first.entry(first).or_default().push((offset, lines_before));
                    repeats.later.insert(offset);
                }
            }
        }
        repeats
    }

    /// The `stanza` at `offset` with its repeats, unless it is one itself.
    pub fn joined<'a>(&self, text: &'a str, offset: usize, stanza: Stanza<'a>) -> Option<Stanza<'a>> {
        let later = self.of_first.get(&offset).into_iter().flatten();
        let repeats =
            later.map(|&(offset, lines_before)| Stanza::first_of(&text[offset..], lines_before)).collect();
        (!self.later.contains(&offset)).then_some(Stanza { repeats, ..stanza })
    }
}
