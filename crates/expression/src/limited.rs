//! Regular expressions that are compiled outside any sandbox, and so within a bound on memory.
//!
//! The library limits only the compiled size. But before it gets there, it spells out each class, such as the 800 ranges of a `\W`. So
//! those are counted first, a class at a time.

use std::{collections::HashMap, sync::Arc};

use regex_syntax::{
    ast::{self, Ast, ClassSetItem, Flag},
    hir::{Class, HirKind, translate::Translator},
};

/// Parsing takes up to some hundred times the length of a text.
pub const PATTERN_BYTES_MAX: usize = 64 << 10;
/// The same after the escapes of XPath are spelt out, which takes less for each byte.
const TRANSLATED_BYTES_MAX: usize = 8 * PATTERN_BYTES_MAX;
/// Of all classes together, at 8 to 32 bytes each. A compiled range takes more, so hardly a pattern with so many would compile.
const RANGES_MAX: usize = 1 << 20;
/// Ignoring case adds a range to a class for each of its letters that has another case. There are about so many.
const CASED_LETTERS: usize = 3000;
/// The compiled size that is tried first. Each later try has four times as much.
const SMALL_BYTES: usize = 128 << 10;
/// What the library would allow for the states that it makes while it searches.
const STATES_BYTES_MAX: usize = 2 << 20;
/// For the patterns that a thread keeps compiled.
const RECENT_BYTES_MAX: usize = 32 << 20;

/// Why a regular expression was not compiled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PatternError {
    /// It is none.
    Invalid,
    /// It would take too much memory, or is nested too deeply.
    TooLarge,
}

impl From<regex::Error> for PatternError {
    fn from(error: regex::Error) -> Self {
        if matches!(error, regex::Error::CompiledTooBig(_)) { Self::TooLarge } else { Self::Invalid }
    }
}

/// Fails if `pattern` is invalid, or passes a limit of the library's parser. Its builders report both as an error of syntax.
pub(crate) fn parse(pattern: &str) -> Result<Ast, PatternError> {
    use ast::ErrorKind::{CaptureLimitExceeded, DecimalInvalid, NestLimitExceeded};
    ast::parse::Parser::new().parse(pattern).map_err(|error| match error.kind() {
        // A count of repetitions is invalid only if it has over 32 bits.
        NestLimitExceeded(_) | CaptureLimitExceeded | DecimalInvalid => PatternError::TooLarge,
        _ => PatternError::Invalid,
    })
}

/// Compiles `pattern` to at most `bytes_max`, and also returns the most memory that it may take in use. `build` gets the library's
/// limits on the compiled size and on the states of a search.
pub fn compile_within<R>(
    pattern: &str,
    ignores_case: bool,
    bytes_max: usize,
    build: impl Fn(usize, usize) -> Result<R, regex::Error>,
) -> Result<(R, usize), PatternError> {
    if pattern.len() > TRANSLATED_BYTES_MAX || count_ranges(pattern, ignores_case)? > RANGES_MAX {
        return Err(PatternError::TooLarge);
    }
    let mut bytes = SMALL_BYTES.min(bytes_max);
    loop {
        let states_bytes = bytes.min(STATES_BYTES_MAX);
        match build(bytes, states_bytes) {
            Err(regex::Error::CompiledTooBig(_)) if bytes < bytes_max => bytes = bytes_max.min(4 * bytes),
            // There is one of each for searching forwards, and one for searching backwards.
            outcome => return Ok((outcome?, 2 * (bytes + states_bytes))),
        }
    }
}

/// About how many ranges the classes of `pattern` have.
fn count_ranges(pattern: &str, ignores_case: bool) -> Result<usize, PatternError> {
    ast::visit(
        &parse(pattern)?,
        Ranges { pattern, ignores_case, named: HashMap::new(), total: 0, letters: 0 },
    )
}

struct Ranges<'p> {
    pattern: &'p str,
    /// Whether it may, here or from an earlier place on.
    ignores_case: bool,
    /// The ranges of each class with a name, by its text.
    named: HashMap<&'p str, usize>,
    total: usize,
    /// At most how many characters the present class has.
    letters: usize,
}

impl Ranges<'_> {
    fn add_named(&mut self, class: &Ast) -> Result<(), PatternError> {
        let text = &self.pattern[class.span().start.offset..class.span().end.offset];
        if !self.named.contains_key(text) {
            let spelt =
                Translator::new().translate(self.pattern, class).map_err(|_| PatternError::Invalid)?;
            let ranges =
                if let HirKind::Class(Class::Unicode(it)) = spelt.kind() { it.ranges().len() } else { 1 };
            self.named.insert(text, ranges);
        }
        self.total += self.named[text];
        Ok(())
    }

    fn note(&mut self, flags: Option<&ast::Flags>) {
        self.ignores_case |= flags.and_then(|it| it.flag_state(Flag::CaseInsensitive)) == Some(true);
    }
}

impl ast::Visitor for Ranges<'_> {
    type Output = usize;
    type Err = PatternError;

    fn finish(self) -> Result<usize, PatternError> {
        Ok(self.total)
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<(), PatternError> {
        match part {
            Ast::Flags(set) => self.note(Some(&set.flags)),
            Ast::Group(group) => self.note(group.flags()),
            Ast::ClassPerl(_) => self.add_named(part)?,
            Ast::ClassUnicode(_) => {
                self.letters = CASED_LETTERS;
                self.add_named(part)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_post(&mut self, _: &Ast) -> Result<(), PatternError> {
        let letters = std::mem::take(&mut self.letters).min(CASED_LETTERS);
        self.total += if self.ignores_case { letters } else { 0 };
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), PatternError> {
        self.letters += match item {
            ClassSetItem::Perl(class) => {
                self.add_named(&Ast::class_perl(class.clone())).map(|()| CASED_LETTERS)?
            }
            ClassSetItem::Unicode(class) => {
                self.add_named(&Ast::class_unicode(class.clone())).map(|()| CASED_LETTERS)?
            }
            ClassSetItem::Range(range) => (range.start.c..=range.end.c).count(),
            ClassSetItem::Bracketed(class) if class.negated => CASED_LETTERS,
            ClassSetItem::Ascii(class) if class.negated => CASED_LETTERS,
            _ => 0,
        };
        Ok(())
    }
}

/// The patterns that a thread has compiled last, as many as fit its share of the memory.
#[derive(Debug)]
pub struct RecentPatterns<T> {
    /// Each with its bytes, and the newest last.
    compiled: Vec<(Arc<T>, usize)>,
}

impl<T> Default for RecentPatterns<T> {
    fn default() -> Self {
        Self { compiled: Vec::new() }
    }
}

impl<T> RecentPatterns<T> {
    /// The one that `is_wanted`. If there is none, `compile` makes it and says how much memory it takes.
    pub fn get(&mut self, is_wanted: impl Fn(&T) -> bool, compile: impl FnOnce() -> (T, usize)) -> Arc<T> {
        if let Some((known, _)) = self.compiled.iter().rfind(|it| is_wanted(&it.0)) {
            return known.clone();
        }
        let (pattern, bytes) = compile();
        let (pattern, bytes) = (Arc::new(pattern), bytes.max(4 * SMALL_BYTES));
        while !self.compiled.is_empty()
            && self.compiled.iter().map(|it| it.1).sum::<usize>() + bytes > RECENT_BYTES_MAX
        {
            self.compiled.remove(0);
        }
        self.compiled.push((pattern.clone(), bytes));
        pattern
    }
}
