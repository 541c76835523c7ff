//! Makes every parser resolve relative IRIs as RFC 3986 says.
//!
//! The parsers of RDF, rules and SPARQL all leave that to oxiri 0.2, which keeps `.` and `..` in a base and after `//`.
//! oxiri 0.3 removes them, but has another interface. The workspace's `[patch]` puts this crate in the place of 0.2,
//! until the parsers move to 0.3 themselves.

use std::fmt;
use std::ops::Deref;

pub use newer::IriParseError;
use newer::{IriRef, IriRelativizeError};

/// An absolute IRI.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Iri<T>(T);

impl<T: Deref<Target = str>> Iri<T> {
    /// Fails unless `iri` is valid and absolute.
    pub fn parse(iri: T) -> Result<Self, IriParseError> {
        newer::Iri::parse(&*iri)?;
        Ok(Self(iri))
    }

    /// Takes `iri` to be valid and absolute.
    pub fn parse_unchecked(iri: T) -> Self {
        Self(iri)
    }

    /// What `reference` means with this base. An absolute one stays as it is written, as RDF requires.
    pub fn resolve(&self, reference: &str) -> Result<Iri<String>, IriParseError> {
        let reference = IriRef::parse(reference)?;
        Ok(Iri(if reference.is_absolute() {
            reference.as_str().to_owned()
        } else {
            self.parts().resolve(&reference)?.into_inner()
        }))
    }

    /// [`Iri::resolve`], for a `reference` that is taken to be valid.
    pub fn resolve_unchecked(&self, reference: &str) -> Iri<String> {
        let reference = IriRef::parse_unchecked(reference);
        Iri(if reference.is_absolute() {
            reference.as_str().to_owned()
        } else {
            self.parts().resolve_unchecked(&reference).into_inner()
        })
    }

    /// A reference that resolves to `other` with this base.
    pub fn relativize(
        &self,
        other: &Iri<impl Deref<Target = str>>,
    ) -> Result<IriRef<String>, IriRelativizeError> {
        self.parts().relativize(&other.parts())
    }

    /// The same IRI, borrowed.
    pub fn as_ref(&self) -> Iri<&str> {
        Iri(&self.0)
    }

    /// What follows the authority, up to any query or fragment.
    pub fn path(&self) -> &str {
        let parts = self.parts();
        let start = parts.scheme().len() + 1 + parts.authority().map_or(0, |it| 2 + it.len());
        &self.0[start..start + parts.path().len()]
    }

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Its text, as it was given.
    pub fn into_inner(self) -> T {
        self.0
    }

    fn parts(&self) -> newer::Iri<&str> {
        newer::Iri::parse_unchecked(&self.0)
    }
}

impl<T: Deref<Target = str>> Deref for Iri<T> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl<T: fmt::Debug> fmt::Debug for Iri<T> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl<T: fmt::Display> fmt::Display for Iri<T> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}
