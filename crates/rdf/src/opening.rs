//! The prefixes that a document declares at its start.
//!
//! They only serve to show terms to people, so a look at the text is enough, and it is the same for every syntax.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::sync::{Arc, LazyLock, Mutex};

use regex::bytes::Regex;

use crate::{Error, Format};

const OPENING_BYTES: usize = 64 << 10;

/// Turtle, XML, OWL functional syntax, OWL/XML and OBO. Each has two groups: the prefix and its namespace.
static DECLARATION: LazyLock<Regex> = LazyLock::new(|| {
    let (prefix, iri) = ("((?:[a-z][a-z0-9_-]{0,31})?)", r"([a-z]+:[!#-%(-;=?-\[\]_a-z~]{1,200})");
    let syntaxes = [
        format!(r"(?:^|[\s@])prefix\s+{prefix}:\s*<{iri}>"),
        format!(r#"\sxmlns:{prefix}\s*=\s*["']{iri}["']"#),
        format!(r"Prefix\(\s*{prefix}:\s*=\s*<{iri}>"),
        format!(r#"<Prefix\s+name="{prefix}"\s+IRI="{iri}""#),
        format!(r"\nidspace: +{prefix} +{iri}"),
    ];
    Regex::new(&format!("(?i-u){}", syntaxes.join("|"))).expect("a regular expression")
});

/// That of XML, or one that begins with a `#` where no IRI has one. The group is what comes before that.
static COMMENT: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s-u)<!--.*?(?:-->|$)|(^|\s[.;,]?|>[.)]?)#[^\r\n]*").expect("a regular expression")
});

/// The start of a text that is being read elsewhere.
#[derive(Clone, Debug, Default)]
pub struct Opening(Arc<Mutex<Vec<u8>>>);

impl Opening {
    /// The start of the file at `path`.
    pub fn of_file(path: &Path) -> Result<Self, Error> {
        let (opening, (_, compression)) = (Self::default(), Format::of_path(path)?);
        io::copy(
            &mut opening.of(compression.unpack(File::open(path)?)).take(OPENING_BYTES as u64),
            &mut io::sink(),
        )?;
        Ok(opening)
    }

    /// That of a `text`.
    pub fn of_text(text: &str) -> Self {
        Self(Arc::new(Mutex::new(text.bytes().take(OPENING_BYTES).collect())))
    }

    /// Each prefix that has been read so far, with its namespace.
    pub fn prefixes(&self) -> Vec<(String, String)> {
        let text = self.0.lock().expect("no reader panicked");
        let text = COMMENT.replace_all(&text, b"$1");
        let pairs = DECLARATION.captures_iter(&text).map(|found| found.extract::<2>().1);
        pairs.map(|pair| pair.map(|it| String::from_utf8_lossy(it).into_owned()).into()).collect()
    }

    /// `text`, whose start is noted here as it is read.
    pub(crate) fn of<R: Read>(&self, text: R) -> impl Read + use<R> {
        Noting { text, opening: self.clone() }
    }
}

struct Noting<R> {
    text: R,
    opening: Opening,
}

impl<R: Read> Read for Noting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.text.read(buffer)?;
        let mut noted = self.opening.0.lock().expect("no reader panicked");
        let room = OPENING_BYTES - noted.len();
        noted.extend_from_slice(&buffer[..read.min(room)]);
        Ok(read)
    }
}

#[test]
fn declarations_are_found_in_each_syntax() {
    let text = r#"@prefix : <e:0/> . PREFIX a:<e:1#> <rdf:RDF xmlns="e:no" xmlns:b='e:2' xmlns:no="&e;x">
        Prefix(c:=<e:3>) <Prefix name="d-1" IRI="e:4"/> @prefix no: <relative/> .
        # @prefix : <e:no/> .
        <e:s> <e:p> <e:o>.# @prefix : <e:no/> .
        <e:s> <e:p> 1 .# @prefix : <e:no/> .
        <!-- xmlns:no="e:no"
        xmlns:nor="e:no" --> # PREFIX no: <e:no>
idspace: E e:5 "text""#;
    let opening = Opening::default();
    io::copy(&mut opening.of(text.as_bytes()), &mut io::sink()).unwrap();
    let found = Vec::from_iter(opening.prefixes().into_iter().map(|(prefix, iri)| format!("{prefix}={iri}")));
    assert_eq!(found, ["=e:0/", "a=e:1#", "b=e:2", "c=e:3", "d-1=e:4", "E=e:5"]);
}
