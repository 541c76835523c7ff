//! What it means for a label to have some words. Both are *folded* first, so that case, accents and Unicode's forms make no difference.

use std::borrow::Cow;

use icu_normalizer::DecomposingNormalizerBorrowed;
use icu_normalizer::properties::CanonicalCombiningClassMapBorrowed;
use memchr::memmem::Finder;

/// Within a phrase, these stand between the words, and so many at most.
const SEPARATORS: [char; 3] = [' ', '_', '-'];
const SEPARATORS_MAX: usize = 8;
/// One ligature can stand for a sentence. What would make a text more than so many times as long is left out.
const GROWTH_MAX: usize = 4;
/// No search has so many, and a label with more is taken to contain anything until it has been read.
pub(crate) const LONG_BYTES: usize = 1 << 14;

/// Appends `text` to `folded`, in lower case and without accents.
pub(crate) fn fold(text: &str, folded: &mut String) {
    let start = folded.len();
    if text.is_ascii() {
        folded.push_str(text);
        return folded[start..].make_ascii_lowercase();
    }
    let decomposed = DecomposingNormalizerBorrowed::new_nfkd().normalize_iter(text.chars());
    for letter in decomposed.flat_map(char::to_lowercase) {
        match letter {
            _ if folded.len() - start > GROWTH_MAX * text.len().max(256) => return,
            '\u{ad}' | '\u{34f}' | '\u{640}' => {}
            _ if is_accent(letter) => {}
            '\u{2010}'..='\u{2015}' | '\u{2212}' => folded.push('-'),
            // Unicode does not take these apart.
            'ß' => folded.push_str("ss"),
            'æ' => folded.push_str("ae"),
            'œ' => folded.push_str("oe"),
            'ø' => folded.push('o'),
            'ł' => folded.push('l'),
            'đ' => folded.push('d'),
            'ħ' => folded.push('h'),
            'ŧ' => folded.push('t'),
            'ǥ' => folded.push('g'),
            'ı' => folded.push('i'),
            'ς' => folded.push('σ'),
            '’' => folded.push('\''),
            other => folded.push(other),
        }
    }
}

/// Accents, and the vowel marks that writers of Hebrew, Arabic and Syriac leave out. The marks of the other classes, such as
/// those of Indic scripts and of kana, make another letter.
fn is_accent(letter: char) -> bool {
    matches!(CanonicalCombiningClassMapBorrowed::new().get_u8(letter), 1 | 10..=36 | 200..)
}

/// The folded form of a word that may be an id, such as `OBI_0000655` or `GO:0005634`: it has a digit, and something more.
pub(crate) fn as_id(word: &str) -> Option<String> {
    (word.len() > 1 && word.bytes().any(|byte| byte.is_ascii_digit())).then(|| {
        let mut id = String::new();
        fold(word, &mut id);
        if id.contains(':') { id.replace(':', "_") } else { id }
    })
}

/// What follows the last `/` or `#` of an IRI, or else all of it.
fn last_part(term: &str) -> Option<&str> {
    term.strip_prefix('<')?.strip_suffix('>')?.rsplit(['/', '#']).next()
}

/// Whether the folded `id` is all of an IRI, or what follows a `/`, `#`, `:` or `=` in it.
pub(crate) fn ends_in_id(term: &[u8], id: &str) -> bool {
    let iri = str::from_utf8(&term[1..term.len() - 1]).ok();
    let ends = std::iter::successors(iri, |end| Some(end.split_once(['/', '#', ':', '='])?.1));
    ends.filter(|end| end.len() <= GROWTH_MAX * id.len()).any(|end| as_id(end).is_some_and(|end| end == id))
}

/// Appends to `folded` the value of a literal, or the last part of an IRI that may end in an id.
pub(crate) fn fold_term(term: &[u8], folded: &mut String) -> Option<()> {
    let text = str::from_utf8(term).ok()?;
    if let Some(part) = last_part(text) {
        folded.push_str(&as_id(part)?);
        return Some(());
    }
    let value = match text.contains('\\').then(|| tessera_rdf::from_text(term)) {
        Some(Ok(oxrdf::Term::Literal(literal))) => Cow::Owned(literal.destruct().0),
        _ => Cow::Borrowed(text[1..].rsplit_once('"')?.0),
    };
    fold(&value, folded);
    Some(())
}

fn is_in_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

/// The runs of letters and digits in a text. A label of rank 0 to 2 has all those of the words, whatever joins them.
pub(crate) fn tokens(text: &str) -> impl Iterator<Item = &str> {
    text.split(|letter: char| !letter.is_alphanumeric()).filter(|token| !token.is_empty())
}

/// How many characters a folded text has, if separators in a row count as one. For a long text it is its bytes.
pub(crate) fn length(text: &str) -> u32 {
    if text.len() > LONG_BYTES {
        return text.len() as u32;
    }
    let is_separator = |byte: u8| SEPARATORS.contains(&byte.into());
    let repeats = text.as_bytes().windows(2).filter(|pair| is_separator(pair[0]) && is_separator(pair[1]));
    (text.chars().count() - repeats.count()) as u32
}

/// The folded words of a search.
pub(crate) struct WordMatcher<'a> {
    pub words: &'a [String],
    finders: Vec<Finder<'a>>,
}

impl<'a> WordMatcher<'a> {
    pub fn new(words: &'a [String]) -> Self {
        Self { words, finders: words.iter().map(Finder::new).collect() }
    }

    /// Whether `bytes` contain all the words.
    pub fn are_in(&self, bytes: &[u8]) -> bool {
        self.finders.iter().all(|word| word.find(bytes).is_some())
    }

    /// For a folded `label` that contains all the words. It is 0 if it is just the phrase, 1 if it has the phrase as whole words,
    /// 2 if it has each word whole, 3 if it has the phrase with the last word unfinished, and otherwise 4.
    pub fn rank(&self, label: &str) -> i8 {
        let of_phrase = |(start, rest): (usize, &str)| {
            Some(match self.words[1..].iter().try_fold(rest, after_next_word)? {
                "" if start == 0 => 0,
                rest if rest.starts_with(is_in_word) => 3,
                _ => 1,
            })
        };
        let is_whole = |word: &Finder| beginnings(label, word).any(|(_, rest)| !rest.starts_with(is_in_word));
        match beginnings(label, &self.finders[0]).filter_map(of_phrase).min() {
            Some(rank @ ..=1) => rank,
            _ if self.finders.iter().all(is_whole) => 2,
            rank => rank.unwrap_or(4),
        }
    }
}

/// Where `word` is in `label` with no letter before it, and what follows it there.
fn beginnings<'a>(label: &'a str, word: &Finder) -> impl Iterator<Item = (usize, &'a str)> {
    let mut from = Some(0);
    let found = std::iter::from_fn(move || {
        let start = from? + word.find(&label.as_bytes()[from?..])?;
        let mut gaps = label[start..].match_indices(|letter| !is_in_word(letter));
        from = gaps.next().map(|(offset, gap)| start + offset + gap.len());
        Some((start, &label[start + word.needle().len()..]))
    });
    found.filter(|&(start, _)| !label[..start].ends_with(is_in_word))
}

fn after_next_word<'a>(text: &'a str, word: &String) -> Option<&'a str> {
    let rests = std::iter::successors(Some(text), |rest| rest.strip_prefix(SEPARATORS));
    rests.skip(1).take(SEPARATORS_MAX).find_map(|rest| rest.strip_prefix(word))
}
