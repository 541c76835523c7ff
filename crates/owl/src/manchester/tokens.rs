//! Cuts Manchester syntax into tokens.

/// The text that has not been read, from the start of a token on.
#[derive(Clone, Copy)]
pub struct Tokens<'a>(&'a str);

impl<'a> Tokens<'a> {
    pub fn new(mut text: &'a str) -> Self {
        loop {
            text = text.trim_start();
            let Some(comment) = text.strip_prefix('#') else { return Self(text) };
            text = comment.trim_start_matches(|it| it != '\n' && it != '\r');
        }
    }

    pub fn rest(self) -> &'a str {
        self.0
    }

    /// The next token. It is empty at the end.
    pub fn peek(self) -> &'a str {
        let text = self.0;
        let end_of = |is_end: fn(char) -> bool| text[1..].find(is_end).map_or(text.len(), |at| at + 1);
        let length = match text.as_bytes() {
            [] => 0,
            [b'"', rest @ ..] => {
                let mut escaped = false;
                let is_end = |&byte: &u8| {
                    let is_plain = !escaped;
                    escaped = is_plain && byte == b'\\';
                    is_plain && byte == b'"'
                };
                rest.iter().position(is_end).map_or(text.len(), |at| at + 2)
            }
            [b'<' | b'>', b'=', ..] | [b'^', b'^', ..] => 2,
            // A facet's `<` is followed by a number or a string, and never by a scheme.
            [b'<', next, ..] if next.is_ascii_alphabetic() => {
                let end = end_of(|it| it == '>' || it == '<' || it.is_whitespace());
                end + usize::from(text[end..].starts_with('>'))
            }
            [sign, ..] if b"()[]{},<>^".contains(sign) => 1,
            _ => {
                text.find(|it: char| it.is_whitespace() || "()[]{},<>^\"".contains(it)).unwrap_or(text.len())
            }
        };
        &text[..length]
    }

    pub fn take(&mut self) -> &'a str {
        let token = self.peek();
        *self = Self::new(&self.0[token.len()..]);
        token
    }

    /// Takes the next token if it is this one.
    pub fn skip(&mut self, token: &str) -> bool {
        self.peek() == token && !self.take().is_empty()
    }
}
