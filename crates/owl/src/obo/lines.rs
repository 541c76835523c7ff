//! Cuts OBO text into stanzas, and their lines into values.

use crate::axioms::{Fault, fault};

/// `[Term]` and its lines, or the lines before the first such heading, whose `kind` is empty.
pub struct Stanza<'a> {
    pub kind: &'a str,
    pub text: &'a str,
    /// How many lines of the file come before it.
    pub lines_before: u64,
    /// The later stanzas of the same kind and id, whose lines count as its own.
    pub repeats: Vec<Stanza<'a>>,
}

impl<'a> Stanza<'a> {
    /// The stanza that `text` begins with.
    pub fn first_of(text: &'a str, lines_before: u64) -> Self {
        let is_heading = |line: &str| line.trim_start().starts_with('[');
        let mut lines = text.split_inclusive('\n');
        let first = lines.next().unwrap_or_default();
        let rest_bytes: usize = lines.take_while(|line| !is_heading(line)).map(str::len).sum();
        let kind = first.trim_start().strip_prefix('[').and_then(|rest| rest.split(']').next());
        Self {
            kind: kind.unwrap_or_default(),
            text: &text[..first.len() + rest_bytes],
            lines_before,
            repeats: Vec::new(),
        }
    }

    /// Each line that is no heading or comment, with its number in the file, from 0.
    pub fn lines(&self) -> impl Iterator<Item = (u64, &'a str)> {
        let parts = [self].into_iter().chain(&self.repeats);
        let lines = parts.flat_map(|part| (part.lines_before..).zip(part.text.lines().map(str::trim)));
        lines.filter(|(_, line)| !line.is_empty() && !line.starts_with(['!', '[']))
    }

    /// What follows `tag:` in each line that has that tag.
    pub fn values(&self, tag: &'a str) -> impl Iterator<Item = Values<'a>> {
        self.numbered_values(tag).map(|(_, values)| values)
    }

    pub fn numbered_values(&self, tag: &'a str) -> impl Iterator<Item = (u64, Values<'a>)> {
        let values =
            move |line: &'a str| Some(Values(line.strip_prefix(tag)?.trim_start().strip_prefix(':')?));
        self.lines().filter_map(move |(number, line)| Some((number, values(line)?)))
    }

    /// The same with the lines that have an [older](modern) spelling of `tag`.
    pub fn tagged(&self, tag: &'a str) -> impl Iterator<Item = Values<'a>> {
        let pairs = self.lines().filter_map(|(_, line)| line.split_once(':'));
        pairs.filter(move |(own, _)| modern(own.trim_end()) == tag).map(|(_, values)| Values(values))
    }

    /// The first word after the first `tag:`.
    pub fn word(&self, tag: &'a str) -> Option<String> {
        self.values(tag).next()?.word()
    }

    pub fn says(&self, tag: &'a str) -> bool {
        self.values(tag).any(|mut values| values.flag().is_ok_and(|it| it))
    }
}

/// What OBO 1.4 calls a tag of earlier versions.
pub fn modern(tag: &str) -> &str {
    match tag {
        "xref_analog" | "xref_unknown" => "xref",
        "inverse_of_on_instance_level" => "inverse_of",
        "instance_level_is_transitive" => "is_transitive",
        other => other,
    }
}

/// The rest of a line, such as `"a definition" [PMID:1] {source="x"} ! a comment`.
#[derive(Clone, Copy)]
pub struct Values<'a>(pub &'a str);

/// A cross-reference, and its description.
pub type Xref = (String, Option<String>);

/// Names and their values.
pub type Qualifiers = Vec<(String, String)>;

impl Values<'_> {
    pub fn word(&mut self) -> Option<String> {
        self.nonempty_until(&[' ', '\t', '!', '{', '[', '"'])
    }

    pub fn id(&mut self) -> Result<String, Fault> {
        self.word().ok_or_else(|| fault("expected an identifier"))
    }

    pub fn flag(&mut self) -> Result<bool, Fault> {
        let word = self.word().unwrap_or_default().to_ascii_lowercase();
        word.parse().map_err(|_| fault("expected `true` or `false`"))
    }

    /// All that comes before the qualifiers and the comment.
    pub fn text(&mut self) -> String {
        let mut text = String::new();
        self.0 = self.0.trim_start();
        loop {
            text += &self.until(&['!', '{']);
            // Many files leave the braces of a formula unescaped.
            if !self.0.starts_with('{') || self.has_qualifiers() {
                return text.trim_end().to_owned();
            }
            text.push('{');
            self.0 = &self.0[1..];
        }
    }

    pub fn rest(mut self) -> String {
        self.until(&[])
    }

    fn has_qualifiers(&self) -> bool {
        let name = self.0[1..].trim_start().split(['{', ' ']).next().unwrap_or_default();
        name.contains("=\"")
    }

    pub fn quoted(&mut self) -> Result<Option<String>, Fault> {
        if !self.skip('"') {
            return Ok(None);
        }
        let text = self.until(&['"']);
        if self.skip('"') { Ok(Some(text)) } else { Err(fault("a quote is not closed")) }
    }

    pub fn string(&mut self) -> Result<String, Fault> {
        self.quoted()?.ok_or_else(|| fault("expected a text in quotes"))
    }

    /// One that has a line of its own, and may so have commas and brackets.
    pub fn xref(&mut self) -> Result<Xref, Fault> {
        let id = self.nonempty_until(&['"', '!', '{']).ok_or_else(|| fault("expected a cross-reference"))?;
        Ok((id, self.quoted()?))
    }

    /// `[A:1 "description", B:2 {name="value"}]`, if it is there.
    pub fn xrefs(&mut self) -> Result<(Vec<Xref>, Qualifiers), Fault> {
        let (mut xrefs, mut qualifiers) = (Vec::new(), Vec::new());
        let mut has_more = self.skip('[');
        while has_more {
            let (id, description) = (self.listed_id(), self.quoted()?);
            xrefs.extend(id.map(|id| (id, description)));
            qualifiers.extend(self.qualifiers()?);
            has_more = self.skip(',');
            if !has_more && !self.skip(']') {
                return Err(fault("a list of cross-references is not closed"));
            }
        }
        Ok((xrefs, qualifiers))
    }

    /// Addresses and chemical names often have commas. One ends the id only before a space, or before a prefix and its colon.
    fn listed_id(&mut self) -> Option<String> {
        const ENDS: [char; 4] = ['"', ',', ']', '{'];
        let mut id = self.nonempty_until(&ENDS)?;
        while let Some(rest) = self.0.strip_prefix(',')
            && !rest.starts_with(|it: char| it.is_whitespace() || ENDS.contains(&it))
            && !rest
                .trim_start_matches(|it: char| it.is_alphanumeric() || "_.-".contains(it))
                .starts_with(':')
            && !rest.is_empty()
        {
            self.0 = rest;
            id.push(',');
            id += self.until(&ENDS).trim_end();
        }
        Some(id)
    }

    /// `{name="value", ...}`, if it is there.
    fn qualifiers(&mut self) -> Result<Qualifiers, Fault> {
        let mut qualifiers = Vec::new();
        if !self.skip('{') {
            return Ok(qualifiers);
        }
        while !self.skip('}') {
            let name = self.nonempty_until(&['=', '}']).filter(|_| self.skip('='));
            let name = name.ok_or_else(|| fault("expected a qualifier, as name=\"value\", or `}`"))?;
            let value = self.quoted()?.or_else(|| self.nonempty_until(&[',', '}', ' ']));
            qualifiers.push((name, value.unwrap_or_default()));
            self.skip(',');
        }
        Ok(qualifiers)
    }

    /// The qualifiers at the end of the line. Only a comment may follow them.
    pub fn end(mut self) -> Result<Qualifiers, Fault> {
        let qualifiers = self.qualifiers()?;
        match self.0.trim_start() {
            rest if rest.is_empty() || rest.starts_with('!') => Ok(qualifiers),
            rest => Err(fault(format!("expected the end of the line, and not `{rest}`"))),
        }
    }

    fn skip(&mut self, sign: char) -> bool {
        self.0.trim_start().strip_prefix(sign).inspect(|rest| self.0 = rest).is_some()
    }

    fn nonempty_until(&mut self, ends: &[char]) -> Option<String> {
        self.0 = self.0.trim_start();
        Some(self.until(ends).trim_end().to_owned()).filter(|text| !text.is_empty())
    }

    /// Unescapes the text before the first of `ends` that is not escaped.
    fn until(&mut self, ends: &[char]) -> String {
        let (mut text, mut rest) = (String::new(), self.0.chars());
        while let Some(character) = rest.next().filter(|character| !ends.contains(character)) {
            text.push(match (character == '\\').then(|| rest.next()).flatten() {
                Some('n') => '\n',
                Some('t') => '\t',
                Some('W') => ' ',
                escaped => escaped.unwrap_or(character),
            });
            self.0 = rest.as_str();
        }
        text
    }
}
