//! Answers about the triples that options add. No night deletes any of those.

use super::list::List;
use crate::plan::Series;
use crate::plan::change::Release;
use crate::term::{SAME_AS, TYPE};
use crate::triples::catalogues::{self, EDITIONS, edition};
use crate::triples::release::{self, release_literal};
use crate::triples::remarks;
use crate::triples::samples::{self, donor, sample};

impl List<'_> {
    pub fn remarks(&mut self) {
        let total = self.graph.remarks(self.last_night).end;
        self.count("checksums of old specimens".into(), ("?x", iri!(v:checksum), "?y"), total);
        let (publication, author) = remarks::authorship(self.graph, total - 1);
        self.ask("an old publication has a new author".into(), (author, iri!(v:authorOf), publication), true);
        let note = remarks::note(self.graph, total - 1);
        self.ask("the last note is an entity".into(), (note, TYPE, iri!(v:Entity)), true);
    }

    pub fn samples(&mut self, samples: Series) {
        let (graph, total) = (self.graph, samples.of(self.last_night).end);
        self.count("samples by a chain of two".into(), ("?x", iri!(v:collectedAt), "?y"), total);
        self.count("samples by a chain of three".into(), ("?x", iri!(v:sharedWith), "?y"), total);
        if !self.deleted.is_random() {
            let gene = ("?x . ?x a", " ", iri!(v:Gene));
            let pattern = (sample(graph, total - 1), iri!(v:informsOn), gene);
            self.ask("the last sample reaches a gene".into(), pattern, true);
        }
        self.count(
            "samples in an intersection of two".into(),
            ("?x", TYPE, iri!(v:FrozenSample)),
            total.div_ceil(2),
        );
        self.count(
            "samples in an intersection of three".into(),
            ("?x", TYPE, iri!(v:UsableSample)),
            total.div_ceil(6),
        );

        let last_repeated = total / 20 * 20 - 1;
        self.count(
            "registrations of one donor, by a key".into(),
            (donor(graph, last_repeated), SAME_AS, "?x"),
            3,
        );
        self.ask("half a key is not enough".into(), (donor(graph, 1), SAME_AS, "?x"), false);

        let violating = |rule| ("?x", "<urn:tessera:violates>", ("<urn:tessera:", rule, ">"));
        let contradictory =
            (0..=self.last_night).flat_map(|night| samples::contradictory(samples, night)).count();
        self.count("samples in two disjoint classes".into(), violating("cax-adc"), contradictory as u64);
        self.count("registrations that are both the same and different".into(), violating("eq-diff1"), 3);
    }

    pub fn dependent_equalities(&mut self, pairs: Series) {
        let (graph, tonight) = (self.graph, pairs.of(self.last_night));
        // Second catalogues get this class only from the last merge of their chain.
        self.count(
            "first editions in all catalogues".into(),
            ("?x", TYPE, iri!(v:FirstEdition)),
            2 * tonight.end,
        );

        let repeated =
            |night| pairs.of(night).map(move |pair| catalogues::repeated(graph, pairs, night, pair));
        let original = catalogues::repeated(graph, pairs, self.last_night, tonight.start);
        let repeats = (0..=self.last_night).flat_map(repeated).filter(|&pair| pair == original).count();
        let oldest = |number| edition(graph, tonight.start, true, EDITIONS - number);
        self.count(
            "names of an edition at the end of a chain".into(),
            (oldest(1), SAME_AS, "?x"),
            1 + repeats as u64,
        );
        self.ask("two editions are equal".into(), (oldest(1), SAME_AS, oldest(2)), false);
    }

    pub fn source(&mut self, release: Release) {
        let (entries, number) = (0..release::entries(release), release.number.into());
        let names = |entry| 1 + u64::from(release::has_alias(entry));
        self.count(
            "assays of the source".into(),
            ("?x", TYPE, iri!(v:Assay)),
            entries.clone().map(names).sum(),
        );
        self.count("results of the source".into(), ("?x", TYPE, iri!(v:Measurement)), entries.end);
        for (name, number) in
            [("assays that are new in this release", number), ("assays left of the first release", 0)]
        {
            let added = entries.clone().filter(|&entry| release::history(release, entry).1 == number);
            self.count(name.into(), ("?x", iri!(v:addedIn), release_literal(number)), added.map(names).sum());
        }
        let first = release::assay(self.graph, Release { number: 0, ..release }, 0);
        self.ask(
            "an assay that only the first release has".into(),
            (first, TYPE, iri!(v:Entity)),
            number == 0,
        );
    }
}
