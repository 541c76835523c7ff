//! Turns a regular expression of XPath into one of the `regex` crate that matches the same.
//!
//! What XPath does not have, such as `\b` or `(?i)`, is passed on as it is.

use std::{borrow::Cow, iter::Peekable, str::Chars};

const NAME_START: &str = concat!(
    r":A-Z_a-z\xC0-\xD6\xD8-\xF6\xF8-\u02FF\u0370-\u037D\u037F-\u1FFF\u200C\u200D\u2070-\u218F\u2C00-\u2FEF",
    r"\u3001-\uD7FF\uF900-\uFDCF\uFDF0-\uFFFD\x{10000}-\x{EFFFF}"
);
const NAME_REST: &str = r"\-.0-9\xB7\u0300-\u036F\u203F\u2040";

/// The library knows scripts, but no blocks. These are the common ones.
const BLOCKS: [(&str, u32, u32); 24] = [
    ("BasicLatin", 0, 0x7F),
    ("Latin-1Supplement", 0x80, 0xFF),
    ("LatinExtended-A", 0x100, 0x17F),
    ("LatinExtended-B", 0x180, 0x24F),
    ("CombiningDiacriticalMarks", 0x300, 0x36F),
    ("Greek", 0x370, 0x3FF),
    ("GreekandCoptic", 0x370, 0x3FF),
    ("Cyrillic", 0x400, 0x4FF),
    ("Armenian", 0x530, 0x58F),
    ("Hebrew", 0x590, 0x5FF),
    ("Arabic", 0x600, 0x6FF),
    ("Devanagari", 0x900, 0x97F),
    ("Thai", 0xE00, 0xE7F),
    ("LatinExtendedAdditional", 0x1E00, 0x1EFF),
    ("GreekExtended", 0x1F00, 0x1FFF),
    ("GeneralPunctuation", 0x2000, 0x206F),
    ("SuperscriptsandSubscripts", 0x2070, 0x209F),
    ("CurrencySymbols", 0x20A0, 0x20CF),
    ("Arrows", 0x2190, 0x21FF),
    ("MathematicalOperators", 0x2200, 0x22FF),
    ("Hiragana", 0x3040, 0x309F),
    ("Katakana", 0x30A0, 0x30FF),
    ("CJKUnifiedIdeographs", 0x4E00, 0x9FFF),
    ("HangulSyllables", 0xAC00, 0xD7AF),
];

/// In XPath no line follows a newline that ends the text. So under the flag `m` this byte is put after it, which is no UTF-8.
/// Nothing matches it, and neither `$` nor [`LINE_START`] matches before it.
const NO_LINE: u8 = 0xFF;
/// One of `\b` and `\B` holds after any newline, unless what follows is no UTF-8.
const LINE_START: &str = r"(?:^(?:\b|\B))";

/// What a translated pattern must be matched against.
pub(crate) fn haystack<'a>(text: &'a str, flags: &str) -> Cow<'a, [u8]> {
    match flags.contains('m') && text.ends_with('\n') {
        true => [text.as_bytes(), &[NO_LINE]].concat().into(),
        false => text.as_bytes().into(),
    }
}

/// The text of a [`haystack`] in which parts have been replaced.
pub(crate) fn text_of(mut haystack: Vec<u8>) -> Option<String> {
    haystack.pop_if(|last| *last == NO_LINE);
    String::from_utf8(haystack).ok()
}

/// Fails with what `pattern` has that the library cannot do. The flags `i`, `m` and `s` must still be given to that.
pub(crate) fn translate(pattern: &str, flags: &str) -> Result<String, &'static str> {
    if flags.contains('q') {
        return Ok(regex::escape(pattern));
    }
    let (mut out, mut rest) = (String::new(), pattern.chars().peekable());
    // What closes each open class. One that is followed by a subtraction is closed early.
    let (mut classes, mut has_dot_flag) = (Vec::new(), flags.contains('s'));
    while let Some(character) = rest.next() {
        let skips_spaces = flags.contains('x') && classes.is_empty();
        match (character, classes.last_mut()) {
            (' ' | '\t' | '\r' | '\n', None) if skips_spaces => {}
            ('\\', class) => {
                while rest.next_if(|it| skips_spaces && " \t\r\n".contains(*it)).is_some() {}
                out += &escape(&mut rest, flags.contains('i'), class.is_some())?;
            }
            ('.', None) if !has_dot_flag => out += r"[^\n\r]",
            ('^', None) if flags.contains('m') => out += LINE_START,
            ('(', None) if rest.peek() == Some(&'?') => {
                has_dot_flag |= rest.clone().skip(1).take_while(char::is_ascii_lowercase).any(|it| it == 's');
                out.push('(');
            }
            ('[', Some(_)) if rest.peek() == Some(&':') && !out.ends_with("]--") => {
                out.push('[');
                classes.push("]");
            }
            ('[', _) => {
                // The library would negate the difference, and not just its first part.
                out += "[[";
                out.extend(rest.next_if_eq(&'^'));
                // With the second bracket, `[:alpha:]` would be a class of POSIX.
                out.extend(rest.next_if(|it| "]:".contains(*it)).into_iter().flat_map(|it| ['\\', it]));
                classes.push("]]");
            }
            ('-', Some(end @ &mut "]]")) if rest.peek() == Some(&'[') => {
                out += "]--";
                *end = "]";
            }
            (']', Some(_)) => out.extend(classes.pop()),
            // Two of any of these are an operator to the library.
            ('-', Some(_)) if out.ends_with(['[', '-']) && !out.ends_with(r"\[") && !out.ends_with(r"\-") => {
                out += r"\-"
            }
            ('&' | '~', Some(_)) => out.extend(['\\', character]),
            _ => out.push(character),
        }
    }
    Ok(out)
}

/// Reads what follows a backslash.
fn escape(rest: &mut Peekable<Chars>, ignores_case: bool, is_in_class: bool) -> Result<String, &'static str> {
    let Some(letter) = rest.next() else { return Ok(r"\".into()) };
    let is_negated = letter.is_ascii_uppercase();
    let class = |members: &str, is_negated| format!("[{}{members}]", if is_negated { "^" } else { "" });
    Ok(match letter {
        '1'..='9' if !is_in_class => return Err("a back-reference"),
        's' | 'S' => class(r" \t\n\r", is_negated),
        'w' | 'W' => class(r"\p{P}\p{Z}\p{C}", !is_negated),
        'i' | 'I' => class(NAME_START, is_negated),
        'c' | 'C' => class(&[NAME_START, NAME_REST].concat(), is_negated),
        'p' | 'P' if rest.next_if_eq(&'{').is_some() => {
            let name = String::from_iter(std::iter::from_fn(|| rest.next_if(|it| *it != '}')));
            let members = match name.strip_prefix("Is") {
                Some(block) if rest.next().is_some() => {
                    let known = BLOCKS.iter().find(|it| it.0 == block);
                    let (_, first, last) = known.ok_or("a rare Unicode block")?;
                    format!(r"\x{{{first:X}}}-\x{{{last:X}}}")
                }
                _ => format!(r"\p{{{name}{}", String::from_iter(rest.next())),
            };
            // In XPath a category keeps its case.
            match ignores_case {
                true if !is_in_class => format!("(?-i:{})", class(&members, is_negated)),
                true if ["Lu", "Ll", "Lt"].contains(&&*name) => {
                    return Err("a category of case in a class under the flag i");
                }
                _ => class(&members, is_negated),
            }
        }
        _ => format!(r"\{letter}"),
    })
}
