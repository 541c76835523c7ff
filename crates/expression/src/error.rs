//! Why an expression cannot be compiled, or has no value for a row.

/// The longest text that a [limited](crate::CompileOptions::is_limited) formula gives. The input has no longer terms either.
pub(crate) const VALUE_BYTES_MAX: usize = 16 << 20;

/// A [limited](crate::CompileOptions::is_limited) formula would cost too much for some row, or any formula cannot be evaluated for it. Its value for that row is unknown, so
/// whatever needed that value must fail.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverLimit {
    /// A regular expression is too large. This is how it begins.
    #[error("a regular expression in the data is too large to compile: \"{0}...\"")]
    Pattern(String),
    /// A text is too long, or a `REPLACE` could make it so.
    #[error("an expression gives a text of over {} MiB", VALUE_BYTES_MAX >> 20)]
    Text,
    /// A valid regular expression has something that cannot be evaluated. This is what, and how it begins.
    #[error("a regular expression in the data has {0}, which is not supported: \"{1}\"")]
    Unsupported(&'static str, String),
    /// A number has too many digits to compute with.
    #[error("an expression computes with a number of over {} digits", crate::numeral::DIGITS_MAX)]
    Number,
    /// A group is too large to count.
    #[error("a group has 2^64 solutions or more, which cannot be counted")]
    Count,
    /// A value with capitals is matched exactly with a language tag, or with text made from one. This is how it begins.
    #[error(
        "a language tag has no case, so it is unclear whether \"{0}\" matches one here; write LCASE(LANG(...)) and put the other \
         side in lower case too, or compare the tag itself in a FILTER"
    )]
    CaseOfTag(String),
}

impl OverLimit {
    /// For a regular expression.
    pub fn pattern(text: &str) -> Self {
        Self::Pattern(start_of(text))
    }

    pub(crate) fn unsupported(what: &'static str, pattern: &str) -> Self {
        Self::Unsupported(what, start_of(pattern))
    }
}

pub(crate) fn start_of(pattern: &str) -> String {
    pattern.chars().take(100).collect()
}

/// Why a part of a formula has no value.
pub(crate) enum NoValue {
    /// What SPARQL calls an error. `COALESCE` tries its next argument, and a `FILTER` drops the row.
    Error,
    OverLimit(Box<OverLimit>),
}

pub(crate) type Evaluated<T> = Result<T, NoValue>;

/// Why an expression cannot be evaluated on any row.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum CompileError {
    #[error("the function {0} is not supported")]
    UnknownFunction(String),
    #[error("the function {name} cannot take {arguments} arguments")]
    WrongArity { name: String, arguments: usize },
    #[error("EXISTS cannot be used here")]
    Exists,
    #[error(
        "a language tag has no case, so text made from one cannot be compared or joined here; write LCASE(LANG(...)), \
         and the tag in lower case on the other side"
    )]
    CaseOfTag,
    #[error("NOW cannot be used here, since the same input must give the same result")]
    Now,
    #[error("a regular expression in it has over 64 KiB, or takes over 10 MiB once compiled")]
    LargePattern,
    #[error("a regular expression in it has {0}, which is not supported")]
    UnsupportedPattern(&'static str),
    #[error("the regular expression \"{0}\" is not one of XPath: {1}")]
    InvalidPattern(String, String),
    #[error(
        "a regular expression, its flags and its replacement must be strings without a language, and not {0}"
    )]
    PatternType(String),
    #[error("a regular expression can have only the flags i, m, q, s and x, and not \"{0}\"")]
    Flags(String),
    #[error("REPLACE cannot take \"{0}\", which matches the empty string: write + for *")]
    EmptyMatch(String),
    #[error("the replacement \"{0}\" has a $ or a \\ that escapes nothing: put a \\ before it")]
    Replacement(String),
}
