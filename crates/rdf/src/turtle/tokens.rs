//! Splits Turtle into tokens. In valid text they end where those of `oxttl` do. What is inside one is not checked here.

use memchr::memchr2;

use crate::lines::plain::escape_digits;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Iri,
    /// With a prefix.
    Name,
    /// Of a blank node.
    Label,
    String,
    /// A language, `@prefix` or `@base`.
    Tag,
    Integer,
    Decimal,
    Double,
    Keyword,
    /// Punctuation. `^` stands for `^^`.
    Mark(u8),
    End,
    /// Not Turtle, or cut short.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Token<'a> {
    pub kind: Kind,
    pub text: &'a [u8],
}

impl Token<'_> {
    /// Whether it is this keyword, in any case.
    pub fn is_keyword(self, keyword: &str) -> bool {
        self.kind == Kind::Keyword && self.text.eq_ignore_ascii_case(keyword.as_bytes())
    }
}

#[derive(Clone, Copy)]
pub struct Tokens<'a> {
    pub rest: &'a [u8],
}

/// The bytes of prefixes and labels, and those of local names but the backslash.
static IN_WORD: [bool; 256] = word_bytes(b"");
static IN_LOCAL_NAME: [bool; 256] = word_bytes(b":%");

const fn word_bytes(mut others: &[u8]) -> [bool; 256] {
    let (mut table, mut byte) = ([true; 256], 0_u8);
    while byte.is_ascii() {
        table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.');
        byte += 1;
    }
    while let [other, rest @ ..] = others {
        (table[*other as usize], others) = (true, rest);
    }
    table
}

impl<'a> Tokens<'a> {
    #[inline(always)]
    pub fn next(&mut self) -> Token<'a> {
        loop {
            self.rest = &self.rest[run(self.rest, 0, |byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'))..];
            if !self.rest.starts_with(b"#") {
                break;
            }
            self.rest = &self.rest[memchr2(b'\n', b'\r', self.rest).unwrap_or(self.rest.len())..];
        }
        let (kind, length) = first_token(self.rest).unwrap_or((Kind::Unknown, 0));
        let text;
        (text, self.rest) = self.rest.split_at(length);
        Token { kind, text }
    }
}

#[inline(always)]
fn first_token(text: &[u8]) -> Option<(Kind, usize)> {
    Some(match *text {
        [] => (Kind::End, 0),
        [b'a'..=b'z' | b'A'..=b'Z' | b':' | 0x80.., ..] => name(text)?,
        [b'0'..=b'9' | b'+' | b'-', ..] | [b'.', b'0'..=b'9', ..] => number(text)?,
        [mark @ (b'.' | b';' | b',' | b'[' | b']' | b'(' | b')' | b'{' | b'}'), ..] => (Kind::Mark(mark), 1),
        [b'<', b'<', ..] => return None,
        [b'<', ..] => (Kind::Iri, first_unescaped(text, 1, b'>')? + 1),
        [b'"' | b'\'', ..] => (Kind::String, string_bytes(text)?),
        [b'^', b'^', ..] => (Kind::Mark(b'^'), 2),
        [b'@', ..] => (Kind::Tag, tag_bytes(text)?),
        [b'_', b':', b'.' | b'-', ..] => return None,
        [b'_', b':', ..] => (Kind::Label, before_dots(text, 2, run(text, 2, |byte| IN_WORD[byte as usize]))),
        _ => return None,
    })
}

/// Where the bytes that `belong` end, from `start` on.
#[inline(always)]
fn run(text: &[u8], start: usize, belong: impl Fn(u8) -> bool) -> usize {
    start + text[start..].iter().take_while(|&&byte| belong(byte)).count()
}

/// `end`, without the dots before it, back to `start`.
#[inline(always)]
fn before_dots(text: &[u8], start: usize, end: usize) -> usize {
    end - text[start..end].iter().rev().take_while(|&&byte| byte == b'.').count()
}

#[inline(always)]
fn name(text: &[u8]) -> Option<(Kind, usize)> {
    let colon = run(text, 0, |byte| IN_WORD[byte as usize]);
    match text[colon..] {
        [b':', b'.' | b'-', ..] => return Some((Kind::Name, colon + 1)),
        [b':', ..] => {}
        _ => return Some((Kind::Keyword, before_dots(text, 0, colon))),
    }
    let mut unescaped = colon + 1;
    loop {
        let end = run(text, unescaped, |byte| IN_LOCAL_NAME[byte as usize]);
        match text[end..] {
            [b'\\'] => return None,
            [b'\\', ..] => unescaped = end + 2,
            _ => return Some((Kind::Name, before_dots(text, unescaped, end))),
        }
    }
}

fn number(text: &[u8]) -> Option<(Kind, usize)> {
    let digits = |start: usize| run(text, start, |byte| byte.is_ascii_digit());
    let after_sign = |at: usize| at + usize::from(matches!(text.get(at), Some(b'+' | b'-')));
    let whole = digits(after_sign(0));
    let fraction = if text.get(whole) == Some(&b'.') { digits(whole + 1) } else { whole };
    let has_fraction = fraction > whole + 1;
    if whole == after_sign(0) && !has_fraction {
        return None;
    }
    if matches!(text.get(fraction), Some(b'e' | b'E')) {
        let exponent = after_sign(fraction + 1);
        return (digits(exponent) > exponent).then(|| (Kind::Double, digits(exponent)));
    }
    Some(if has_fraction { (Kind::Decimal, fraction) } else { (Kind::Integer, whole) })
}

/// The quotes at each end of the string that `text` begins with.
#[inline(always)]
pub fn quotes(text: &[u8]) -> usize {
    if matches!(text, [first, second, third, ..] if first == second && first == third) { 3 } else { 1 }
}

#[inline(always)]
fn string_bytes(text: &[u8]) -> Option<usize> {
    let (count, mut at) = (quotes(text), quotes(text));
    loop {
        at = first_unescaped(text, at, text[0])?;
        if count == 1 || quotes(&text[at..]) == 3 {
            return Some(at + count);
        }
        at += 1;
    }
}

/// The offset of the first `byte` from `at` on that is not escaped. After an escape that lacks digits there is none, since
/// `oxttl` takes whatever follows for them, and words its error by that.
#[inline(always)]
fn first_unescaped(text: &[u8], mut at: usize, byte: u8) -> Option<usize> {
    loop {
        at += memchr2(byte, b'\\', text.get(at..)?)?;
        if text[at] == byte {
            return Some(at);
        }
        let digits = escape_digits(*text.get(at + 1)?);
        text.get(at + 2..at + 2 + digits)?.iter().all(u8::is_ascii_hexdigit).then_some(())?;
        at += 2 + digits;
    }
}

fn tag_bytes(text: &[u8]) -> Option<usize> {
    let mut end = Some(run(text, 1, |byte| byte.is_ascii_alphabetic())).filter(|&end| end > 1)?;
    while text.get(end) == Some(&b'-') {
        end = Some(run(text, end + 1, |byte| byte.is_ascii_alphanumeric())).filter(|&it| it > end + 1)?;
    }
    Some(end)
}
