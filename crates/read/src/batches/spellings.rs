//! Finds a term's name inside longer texts, which `erase` cannot delete and so must name.
//!
//! A text that has a whole IRI certainly names it. One that has only the IRI's last part, or a literal's text, may mean something else.

use std::collections::BTreeSet;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use serde::{Deserialize, Serialize};

/// Nobody quotes a longer name, and it would take much memory to look for.
const NAME_BYTES_MAX: usize = 2048;
const LISTED_MAX: usize = 20;
const SHOWN_BYTES_MAX: usize = 1000;

/// How a text has a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    Similar,
    Certain,
}

/// The names of some terms.
pub(super) struct Spellings {
    names: Vec<(String, Likeness)>,
    finder: AhoCorasick,
}

/// The first few places of each likeness.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Places {
    pub certain: BTreeSet<String>,
    pub similar: BTreeSet<String>,
}

impl Spellings {
    /// For `terms` in canonical text.
    pub fn of(terms: &BTreeSet<String>) -> Self {
        let is_telling = |name: &&str| name.len() >= if name.contains(char::is_alphabetic) { 3 } else { 5 };
        let mut names = BTreeSet::new();
        for term in terms.iter().filter(|term| term.len() <= NAME_BYTES_MAX) {
            let iri = term.strip_prefix('<').and_then(|it| it.strip_suffix('>'));
            let last_part = iri.and_then(|it| it.trim_end_matches('/').rsplit(['/', '#', ':']).next());
            let part = last_part.or_else(|| Some(term.strip_prefix('"')?.rsplit_once('"')?.0));
            names.extend(iri.map(|it| (it.to_owned(), Likeness::Certain)));
            names.extend(part.filter(is_telling).map(|it| (it.to_owned(), Likeness::Similar)));
        }
        let mut builder = AhoCorasick::builder();
        builder.ascii_case_insensitive(true).kind(Some(AhoCorasickKind::NoncontiguousNFA));
        let finder = builder.build(names.iter().map(|it| &it.0)).expect("the terms fit in a request");
        Self { names: names.into_iter().collect(), finder }
    }

    /// `donor-70` does not have `donor-7`, and `ann-marie` is only similar to `ann`. So is `Ann_(queen)` to `Ann`.
    pub fn in_text(&self, text: &str) -> Option<Likeness> {
        let likeness = |found: aho_corasick::Match| {
            let (name, likeness) = &self.names[found.pattern()];
            let (before, after) = (&text[..found.start()], &text[found.end()..]);
            let follows_escape = ["\\n", "\\r", "\\t"].iter().any(|escape| before.ends_with(escape));
            let is_apart = (follows_escape || !before.ends_with(is_spaced)) && !after.starts_with(is_spaced);
            let goes_on = continues_name(after, before.ends_with('<'))
                || (!name.ends_with(is_spaced) && after.starts_with(char::is_alphanumeric));
            is_apart
                .then(|| if goes_on || text[found.range()] != *name { Likeness::Similar } else { *likeness })
        };
        self.finder.find_overlapping_iter(text).filter_map(likeness).max()
    }

    /// The greatest likeness among some texts.
    pub fn in_any<'a>(&self, texts: impl IntoIterator<Item = &'a String>) -> Option<Likeness> {
        texts.into_iter().filter_map(|text| self.in_text(text)).max()
    }
}

/// Whether the text `after` an IRI lengthens the IRI's last part. Unless all of it `is_one_iri`, a comma or the like may end that instead.
fn continues_name(after: &str, is_one_iri: bool) -> bool {
    let is_mark = |it: char| !it.is_alphanumeric() && !it.is_whitespace() && !"/#?:&;=@<>\"\\".contains(it);
    let (marks, rest) = after.split_at(after.len() - after.trim_start_matches(is_mark).len());
    if is_one_iri {
        return !marks.is_empty() || rest.starts_with(char::is_alphanumeric);
    }
    rest.starts_with(is_spaced) && (marks.contains('_') || marks.chars().all(|it| "-.%~+".contains(it)))
}

/// Whether it is a digit, or a letter with case. Other scripts, such as Japanese, may put no spaces around a name.
fn is_spaced(character: char) -> bool {
    character.is_numeric() || character.is_lowercase() || character.is_uppercase()
}

impl Places {
    pub fn note(&mut self, likeness: Option<Likeness>, place: impl FnOnce() -> String) {
        let Some(likeness) = likeness else { return };
        let list = if likeness == Likeness::Certain { &mut self.certain } else { &mut self.similar };
        let place = place();
        let shown = &place[..place.floor_char_boundary(SHOWN_BYTES_MAX)];
        list.insert(format!("{shown}{}", if shown.len() < place.len() { "..." } else { "" }));
        if list.len() > LISTED_MAX {
            list.pop_last();
        }
    }

    pub fn add(&mut self, Self { certain, similar }: Self) {
        certain.into_iter().for_each(|place| self.note(Some(Likeness::Certain), || place));
        similar.into_iter().for_each(|place| self.note(Some(Likeness::Similar), || place));
    }
}

#[test]
fn a_name_counts_only_where_it_stands_apart() {
    use Likeness::{Certain, Similar};
    let spellings =
        Spellings::of(&["<x:donor-7>", "<x:p/12>", "\"Ada King\"@en", "_:b1"].map(String::from).into());
    for (text, likeness) in [
        ("\"see x:donor-7.\"", Some(Certain)),
        ("\"see\\nx:donor-7\"", Some(Certain)),
        ("<x:donor-7/sample>", Some(Certain)),
        ("<x:donor-7-b>", Some(Similar)),
        ("<x:donor-7_(explorer)>", Some(Similar)),
        ("<x:donor-7,_Jr.>", Some(Similar)),
        ("<x:donor-7's>", Some(Similar)),
        ("<x:donor-7郎>", Some(Similar)),
        ("\"see x:donor-7_(explorer)\"", Some(Similar)),
        ("\"x:donor-7,x:donor-8\"", Some(Certain)),
        ("<x:donor-7&tab=result>", Some(Certain)),
        ("<x:donor-7_&_Sons>", Some(Similar)),
        ("Donor-7.ttl-3fa9", Some(Similar)),
        ("\"for ada king, née Byron\"", Some(Similar)),
        ("<x:donor-70>", None),
        ("\"12 b1 Nevada Kings\"", None),
    ] {
        assert_eq!(spellings.in_text(text), likeness, "{text}");
    }
}
