//! Searches the *places* of an erasure: the latest version, the drafts, the tagged versions and the other kept ones.
//!
//! Invariant: once a search has settled, each of its places has been told all that any has found.

use std::collections::BTreeSet;

use anyhow::Context;
use tessera_api::{Lead, LeadKind, Mentions};
use tessera_client::{Client, Error};

use super::erase_requests::{Asking, Earlier, Unclear, fits_a_request, mentions};
use crate::progress::Progress;

/// Where a search looks.
#[derive(Clone, PartialEq)]
pub enum Place {
    Live,
    Draft(String),
    Earlier(Earlier),
}

/// What one place has.
pub struct Searched {
    pub place: Place,
    pub found: Mentions,
    /// Whether it is a draft whose release a later one has overtaken. That lies on a head which may lack the links to its records.
    pub is_overtaken: bool,
    /// The nodes that somebody else has too in this tagged version, and that stay in it.
    pub spared: BTreeSet<String>,
    /// How many names, and how many leads, the search had that this place has gone by.
    told: Option<[usize; 2]>,
}

/// One set of what belongs to some people, and the places through which it has been carried. The live one comes first.
pub struct Search<'a> {
    pub client: &'a Client,
    pub choice: Option<Unclear>,
    /// The nodes that are not theirs anywhere.
    pub spared: &'a BTreeSet<String>,
    /// If a place cannot be searched, the error begins with this.
    pub outcome: &'a str,
    pub terms: BTreeSet<String>,
    pub leads: BTreeSet<Lead>,
    pub places: Vec<Searched>,
}

impl Search<'_> {
    /// Adds some `places`, and searches until none finds anything new.
    pub fn reach(&mut self, places: impl IntoIterator<Item = Place>) -> anyhow::Result<()> {
        self.places.extend(places.into_iter().map(|place| Searched {
            place,
            found: Mentions::default(),
            is_overtaken: false,
            spared: BTreeSet::new(),
            told: None,
        }));
        while let Some(at) = self.next() {
            match self.ask(at) {
                Err(error) if self.has_gone(&self.places[at].place, &error)? => {
                    // What a draft has brought may be live now.
                    self.places.remove(at);
                    self.places[0].told = None;
                }
                outcome => outcome.with_context(|| self.advice(&self.places[at].place))?,
            }
        }
        Ok(())
    }

    /// Tells all places some further `leads`.
    pub fn follow(&mut self, leads: impl IntoIterator<Item = Lead>) -> anyhow::Result<()> {
        self.leads.extend(leads);
        self.reach([])
    }

    /// A place goes by the records that it finds itself, but by names and keys only once it is told them.
    fn size(&self) -> [usize; 2] {
        let keys = self.leads.iter().filter(|it| matches!(it.kind, LeadKind::Key(_)));
        [self.terms.len() + keys.count(), self.leads.len()]
    }

    fn next(&self) -> Option<usize> {
        let size = Some(self.size());
        (0..self.places.len())
            .filter(|&at| self.places[at].told != size)
            .min_by_key(|&at| self.places[at].told)
    }

    fn ask(&mut self, at: usize) -> anyhow::Result<()> {
        let ([names, _], own, mut client) = (self.size(), &mut self.places[at], self.client);
        let (draft, mut asking) = (own.place.clone(), Asking { choice: self.choice, earlier: None });
        let in_draft;
        match draft {
            Place::Live => {}
            Place::Draft(name) => {
                tessera_failpoints::failpoint("erase-before-drafts");
                in_draft = client.in_draft(&name)?;
                client = &in_draft;
                // It gets the latest version as its base, as the purge would give it. An overtaken one cannot, but has all that it brings.
                let run = super::run::publish(client, false, &Progress::start(), |_| {});
                own.is_overtaken = run.as_ref().is_err_and(|it| status(it) == Some(409));
                if !own.is_overtaken {
                    run?;
                }
            }
            Place::Earlier(earlier) => asking.earlier = Some(earlier),
        }
        // A version that will be dropped loses nothing itself, so it takes only what is certain, and lists the rest.
        if matches!(asking.earlier, Some(Earlier::Kept(_))) {
            asking.choice = self.choice.filter(|it| *it == Unclear::Keep);
        }
        let found = mentions(client, &self.terms, (&self.leads, &(self.spared | &own.spared)), asking)?;
        if matches!(asking.earlier, Some(Earlier::Tagged(_))) && self.choice == Some(Unclear::Keep) {
            let before = own.spared.len();
            own.spared.extend(found.shared.iter().map(|it| it.term.clone()));
            if own.spared.len() > before {
                return Ok(());
            }
        }
        self.terms.extend(found.terms.iter().filter(fits_a_request).cloned());
        self.leads.extend(found.leads.iter().filter(fits_a_request).cloned());
        (own.found, own.told) = (found, Some([names, self.leads.len()]));
        Ok(())
    }

    /// Whether the `error` of a `place` is that it is no longer there, and that the search can do without it.
    fn has_gone(&self, place: &Place, error: &anyhow::Error) -> anyhow::Result<bool> {
        Ok(match place {
            Place::Draft(name) => self.client.drafts()?.iter().all(|it| it.draft != *name),
            Place::Earlier(Earlier::Tagged(version)) => !self.client.tags()?.values().any(|it| it == version),
            Place::Earlier(Earlier::Kept(_)) => status(error) == Some(410),
            Place::Live => false,
        })
    }

    fn advice(&self, place: &Place) -> String {
        let (place, way) = match place {
            Place::Live => ("the latest version".to_owned(), ""),
            Place::Draft(name) => (format!("draft {name}"), ". Try again, or discard it"),
            Place::Earlier(Earlier::Tagged(it)) => {
                (format!("version {it}"), ". Try again, or delete its tag")
            }
            Place::Earlier(Earlier::Kept(it)) => (format!("version {it}"), ". Try again"),
        };
        format!("{}, as {place} cannot be searched{way}", self.outcome)
    }

    /// What the latest version and the drafts have.
    pub fn today(&self) -> impl Iterator<Item = &Mentions> {
        self.places.iter().filter(|it| !matches!(it.place, Place::Earlier(_))).map(|it| &it.found)
    }

    /// The names, records, waypoints and values of keys.
    pub fn nodes(&self) -> BTreeSet<&String> {
        self.terms.iter().chain(self.leads.iter().map(|it| &it.term)).collect()
    }
}

pub fn status(error: &anyhow::Error) -> Option<u16> {
    error.downcast_ref().and_then(Error::status)
}
