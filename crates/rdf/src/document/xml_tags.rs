//! Cuts the plainest XML into tags and texts. `None` means only that what comes next is something else, or is not all there.

/// What is left of a text.
pub struct Tags<'t>(pub &'t str);

/// One that opens an element.
#[derive(Clone, Copy)]
pub struct Tag<'t> {
    pub name: &'t str,
    /// Whether it closes it too.
    is_empty: bool,
}

fn is_of_name(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'-' | b'.')
}

/// Whether `text` is a name in ASCII, without a colon.
pub fn is_name(text: &str) -> bool {
    text.starts_with(|it: char| it.is_ascii_alphabetic() || it == '_') && text.bytes().all(is_of_name)
}

impl<'t> Tags<'t> {
    fn take_while(&mut self, is_wanted: impl Fn(u8) -> bool) -> &'t str {
        let taken;
        (taken, self.0) = self.0.split_at(self.0.bytes().take_while(|it| is_wanted(*it)).count());
        taken
    }

    fn take(&mut self, start: &str) -> Option<()> {
        self.0.strip_prefix(start).map(|rest| self.0 = rest)
    }

    /// Says whether there was any white space.
    pub fn skip_white(&mut self) -> bool {
        !self.take_while(|it| matches!(it, b' ' | b'\n' | b'\t' | b'\r')).is_empty()
    }

    /// Skips white space and comments.
    pub fn skip_space(&mut self) -> Option<()> {
        loop {
            self.skip_white();
            let Some(comment) = self.0.strip_prefix("<!--") else { return Some(()) };
            self.0 =
                comment.split_once("--").filter(|it| !it.0.starts_with(['>', '-']))?.1.strip_prefix('>')?;
        }
    }

    /// Takes a tag that opens an element, if `note` takes each of its attributes. One that is `xml:base` goes to `note_base`.
    pub fn open(
        &mut self,
        mut note: impl FnMut(&'t str, &'t str) -> Option<()>,
        note_base: &mut dyn FnMut(&'t str) -> Option<()>,
    ) -> Option<Tag<'t>> {
        self.take("<")?;
        let name = self.take_while(|it| is_of_name(it) || it == b':');
        loop {
            let has_space = self.skip_white();
            if let Some(is_empty) = self.take("/>").map(|()| true).or_else(|| self.take(">").map(|()| false))
            {
                return Some(Tag { name, is_empty });
            }
            let key = self.take_while(|it| is_of_name(it) || it == b':');
            let quote = self
                .take("=\"")
                .map(|()| b'"')
                .or_else(|| self.take("='").map(|()| b'\''))
                .filter(|_| has_space)?;
            let value = &self.0[..memchr::memchr(quote, self.0.as_bytes())?];
            self.0 = &self.0[value.len() + 1..];
            match key {
                _ if value.bytes().fold(false, |is_odd, it| is_odd | (it < b' ') | (it == b'<')) => {
                    return None;
                }
                "xml:base" => note_base(value)?,
                _ => note(key, value)?,
            }
        }
    }

    fn close(&mut self, tag: Tag) -> Option<()> {
        self.0.strip_prefix("</")?.strip_prefix(tag.name)?.strip_prefix('>').map(|rest| self.0 = rest)
    }

    /// Skips space, and the end of the element of a `tag` if that comes next. Says whether it did.
    pub fn skip_to_end_of(&mut self, tag: Tag) -> Option<bool> {
        if tag.is_empty { Some(true) } else { self.skip_space().map(|()| self.close(tag).is_some()) }
    }

    /// Takes the rest of the element of a `tag`, if that is only text.
    pub fn text_of(&mut self, tag: Tag) -> Option<&'t str> {
        if tag.is_empty {
            return Some("");
        }
        let (text, rest) = self.0.split_at(memchr::memchr(b'<', self.0.as_bytes())?);
        let mut rest = Self(rest);
        rest.close(tag)?;
        *self = rest;
        Some(text)
    }
}
