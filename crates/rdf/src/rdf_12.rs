//! Tells RDF 1.2, which is not read, from a mistake. The user then has nothing to mend, and no bad line to skip.

use oxttl::TurtleSyntaxError;

const UNSUPPORTED: &str = "belongs to RDF 1.2, which is not supported. Write the data as RDF 1.1";

/// The message for a `feature` of RDF 1.2.
pub fn refusal(feature: &str) -> String {
    format!("{feature} {UNSUPPORTED}")
}

pub fn is_refusal(message: &str) -> bool {
    message.contains(UNSUPPORTED)
}

/// The message for an `error` in Turtle or a related syntax, given the `text` from where that error is.
pub fn message_for(error: &TurtleSyntaxError, text: &[u8]) -> String {
    let word = text.strip_prefix(b"@").unwrap_or(text).split(|byte| b" \t\r\n\"'".contains(byte)).next();
    match text {
        [b'<', b'<', ..] => refusal("a triple in << >>"),
        [b'{', b'|', ..] | [b'~', ..] => refusal("an annotation of a triple"),
        _ if word.is_some_and(|it| it.eq_ignore_ascii_case(b"version")) => refusal("a VERSION directive"),
        _ if error.message().contains("RDF 1.2") => refusal("the base direction of a literal"),
        _ => error.message().to_owned(),
    }
}
