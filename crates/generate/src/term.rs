//! Terms that spell themselves as canonical N-Triples, and the buffer they are spelled into.

use std::io::{self, Write};

use crate::rng::Rng;

/// A vocabulary term as N-Triples text. `v:` is the consortium's own ontology.
macro_rules! iri {
    (v: $($name:tt)?) => { iri!("https://ontology.verdant.example/core#" $(, $name)?) };
    (old: $($name:tt)?) => { iri!("http://legacy.verdant.example/2009/schema/" $(, $name)?) };
    (rdf: $($name:tt)?) => { iri!("http://www.w3.org/1999/02/22-rdf-syntax-ns#" $(, $name)?) };
    (rdfs: $($name:tt)?) => { iri!("http://www.w3.org/2000/01/rdf-schema#" $(, $name)?) };
    (owl: $($name:tt)?) => { iri!("http://www.w3.org/2002/07/owl#" $(, $name)?) };
    (skos: $($name:tt)?) => { iri!("http://www.w3.org/2004/02/skos/core#" $(, $name)?) };
    (xsd: $($name:tt)?) => { iri!("http://www.w3.org/2001/XMLSchema#" $(, $name)?) };
    ($namespace:literal) => { $namespace };
    ($namespace:literal, $name:tt) => { concat!("<", $namespace, stringify!($name), ">") };
}

pub const TYPE: &str = iri!(rdf:type);
pub const LABEL: &str = iri!(rdfs:label);
pub const SUB_CLASS_OF: &str = iri!(rdfs:subClassOf);
pub const SAME_AS: &str = iri!(owl:sameAs);
/// The largest hub object after the classes: a third of all proteins are human.
pub const HUMAN: &str = "<http://purl.proteins.example/taxonomy/9606>";

pub trait Term: Copy {
    fn spell(self, out: &mut Vec<u8>);

    fn text(self) -> String {
        let mut out = Vec::new();
        self.spell(&mut out);
        String::from_utf8(out).expect("terms are spelled from strings")
    }
}

/// Text that is already N-Triples.
impl Term for &str {
    fn spell(self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.as_bytes());
    }
}

impl Term for u64 {
    fn spell(self, out: &mut Vec<u8>) {
        itoa::Buffer::new().format(self).spell(out);
    }
}

/// Three pieces of one term, such as `("_:arm", 7, "")`.
impl<A: Term, B: Term, C: Term> Term for (A, B, C) {
    fn spell(self, out: &mut Vec<u8>) {
        self.0.spell(out);
        self.1.spell(out);
        self.2.spell(out);
    }
}

/// How a source of data names its things: the text before the identifier, and its style.
#[derive(Clone, Copy)]
pub enum Namespace {
    /// Consecutive numbers, as publications and variants have.
    Serial(&'static str),
    /// Eight letters and digits that reveal neither order nor neighbourhood.
    Accession(&'static str),
}

impl Namespace {
    /// The IRI of thing `index`. Different indices below 2^40 get different IRIs.
    pub fn name(self, seed: u64, index: u64) -> Name {
        let (Self::Serial(prefix) | Self::Accession(prefix)) = self;
        Name { namespace: self, index, key: Rng::new(seed, 0, prefix.len() as u64).next_u64() }
    }
}

#[derive(Clone, Copy)]
pub struct Name {
    namespace: Namespace,
    index: u64,
    key: u64,
}

impl Term for Name {
    fn spell(self, out: &mut Vec<u8>) {
        out.push(b'<');
        match self.namespace {
            Namespace::Serial(prefix) => (prefix, (self.key >> 40) + self.index, ">").spell(out),
            Namespace::Accession(prefix) => {
                (prefix, Accession { index: self.index, key: self.key }, ">").spell(out);
            }
        }
    }
}

/// `index` under a permutation of the 40-bit numbers chosen by `key`, in base 32.
#[derive(Clone, Copy)]
pub struct Accession {
    pub index: u64,
    pub key: u64,
}

impl Term for Accession {
    fn spell(self, out: &mut Vec<u8>) {
        const DIGITS: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
        const MASK: u64 = (1 << 40) - 1;
        assert!(self.index <= MASK, "more than 2^40 things of one kind");
        let mut bits = self.index.wrapping_add(self.key);
        for odd in [0x9e_3779_b97f, 0xbf_5847_6d1d] {
            bits = bits.wrapping_mul(odd) & MASK;
            bits ^= bits >> 20;
        }
        out.extend((0..8).map(|digit| DIGITS[(bits >> (5 * digit)) as usize % 32]));
    }
}

/// N-Triples waiting to be written.
#[derive(Default)]
pub struct Lines(pub Vec<u8>);

impl Lines {
    pub fn add(&mut self, subject: impl Term, predicate: impl Term, object: impl Term) {
        ((subject, " ", predicate), " ", (object, " .", "\n")).spell(&mut self.0);
    }

    /// Adds a patch's `D` row for each of `triples` whose number `is_deleted`, and empties `triples`.
    /// A patch cannot name the blank nodes of another batch, so triples that have any stay.
    pub fn delete(&mut self, triples: &mut Self, is_deleted: impl Fn(u64) -> bool) {
        let has_blank = |line: &[u8]| line.split(|&byte| byte == b' ').any(|term| term.starts_with(b"_:"));
        for (number, line) in (0..).zip(triples.0.split_inclusive(|&byte| byte == b'\n')) {
            if is_deleted(number) && !has_blank(line) {
                self.0.extend_from_slice(b"D ");
                self.0.extend_from_slice(line);
            }
        }
        triples.0.clear();
    }

    pub fn text(&self) -> &str {
        str::from_utf8(&self.0).expect("terms are spelled from strings")
    }

    /// Hands the lines to `out` once they are enough for a large write.
    pub fn drain_if_full(&mut self, mut out: impl Write) -> io::Result<()> {
        const WRITE_BYTES: usize = 1 << 16;
        if self.0.len() >= WRITE_BYTES {
            out.write_all(&self.0)?;
            self.0.clear();
        }
        Ok(())
    }

    pub fn finish(self, mut out: impl Write) -> io::Result<()> {
        out.write_all(&self.0)?;
        out.flush()
    }
}
