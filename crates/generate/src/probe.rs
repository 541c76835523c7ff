//! Small queries with known answers, for putting a cluster under load.
//!
//! Each asks about one record of the base, and about nothing that a later night changes, so the answers hold
//! in every version. They are read off the record's own triples.

use crate::plan::Graph;
use crate::plan::kind::Kind;
use crate::rng::{Rng, scatter};
use crate::term::{LABEL, Lines, Term};
use crate::triples::deleted::Deleted;
use crate::triples::write_record;

/// Keeps these random numbers apart from those of the records.
const PURPOSE: u64 = u64::MAX;
/// No query is about a record from which one of so many real nights deletes.
const REAL_NIGHTS: u32 = 60;

/// A query, and the one line of its answer in TSV.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Probe {
    /// What sort of query it is.
    pub name: &'static str,
    /// A `SELECT`.
    pub query: String,
    /// Its only solution.
    pub answer: String,
}

impl Graph {
    /// The query `number` of an endless mix. Half of its keys follow Zipf's law; the others are cold, that is,
    /// drawn evenly from the whole base.
    pub fn probe(&self, number: u64) -> Probe {
        let mut rng = Rng::new(self.seed, PURPOSE, number);
        let kinds = [Kind::Publication, Kind::Student, Kind::Specimen, Kind::Professor];
        let kind = kinds[rng.below(kinds.len() as u64) as usize];
        let records = self.records(kind, 0).end;
        let index = if rng.one_in(2) { scatter(rng.zipf(records, 1), records) } else { rng.below(records) };
        let deleted = Deleted::by_real_nights(self, 1..=REAL_NIGHTS);
        let is_whole = |&index: &u64| deleted.records_among(kind, index..index + 1).next().is_none();
        let index = (index..records).chain(0..index).find(is_whole).unwrap_or(index);

        let mut lines = Lines::default();
        write_record(self, kind, 0, index, &mut lines);
        let lines = String::from_utf8(lines.0).expect("N-Triples is text");
        let object = |predicate: &str| {
            let rest = lines.lines().find_map(|line| line.split_once(' ')?.1.strip_prefix(predicate));
            rest.expect("a triple of the record").trim_end_matches('.').trim().to_owned()
        };
        let subject = self.name(kind, index).text();
        let (name, query, answer) = match kind {
            Kind::Publication => {
                let title = iri!(v:title);
                ("look-up", format!("SELECT ?title {{ {subject} {title} ?title }}"), object(title))
            }
            Kind::Student => {
                let (name, takes) = (iri!(v:name), iri!(v:takesCourse));
                let query = format!("SELECT ?name ?course {{ {subject} {name} ?name ; {takes} ?course }}");
                ("star", query, format!("{}\t{}", object(name), object(takes)))
            }
            Kind::Specimen => {
                let (collected_for, study) = (iri!(v:collectedFor), iri!(old:Study));
                let query =
                    format!("SELECT ?trial {{ ?trial a {study} . {subject} {collected_for} ?trial }}");
                ("join with an inferred class", query, object(collected_for))
            }
            _ => {
                let (key, office) = (iri!(v:researcherId), iri!(v:office));
                let pattern =
                    format!("?office {LABEL} ?label . ?who {office} ?office ; {key} {}", object(key));
                ("chain from a literal", format!("SELECT DISTINCT ?label {{ {pattern} }}"), object(LABEL))
            }
        };
        Probe { name, query, answer }
    }
}
