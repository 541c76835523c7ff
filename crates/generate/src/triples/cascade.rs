//! The long rounds and their floods of duplicates: signalling pathways and citation lineages.
//!
//! A cascade is a graph of *steps* in layers. Its sources carry 16 *marker* classes, and each
//! marker is a restriction that hands itself on along an edge: by `allValuesFrom` over `activates`
//! in a pathway, by `someValuesFrom` over `cites` in a lineage. Edges join adjacent layers only, so
//! layer n gets its markers in round n and no sooner. No transitive property or hierarchy is
//! involved, and each hop leads to another subject.
//!
//! Like a real pathway, a cascade starts narrow and then amplifies. In the wide layers a step has
//! 22 predecessors, which all bring it the same markers in the same round: 21 duplicates for each
//! new fact. Cascades are communities: seven edges in eight stay inside one, and the rest come from
//! nearby cascades of the same *family*, which have the same markers.
//!
//! Among so many edges some join two steps of one worker, which could follow them without waiting
//! for a round. So the first steps of the layers form a *backbone*, a plain chain with no other way
//! in. Of many backbones, some change workers at every hop.
//!
//! A night's cascades have no sources of their own but start from the base's. They take no other
//! edge from old data, whose markers are known already and would cut the night's rounds short.

use crate::plan::Graph;
use crate::plan::cascades::{FLOW_COUNT, LAST_LAYER, MARKERS_PER_FLOW, WIDTH_MAX};
use crate::rng::Rng;
use crate::term::Namespace::{self, Accession};
use crate::term::{Lines, Name, TYPE, Term};

const FAMILIES: u64 = 16;
const RNG_PURPOSE: u64 = 100;

/// One of the two ways in which markers travel.
struct Flow {
    steps: Namespace,
    markers: &'static str,
    edge: &'static str,
    restriction: &'static str,
    /// Whether an edge's subject is the step that has the markers first.
    forward: bool,
}

const FLOWS: [Flow; FLOW_COUNT as usize] = [
    Flow {
        steps: Accession("https://pathways.example/content/reaction/R-"),
        markers: "DownstreamOfSignal",
        edge: iri!(v:activates),
        restriction: iri!(owl:allValuesFrom),
        forward: true,
    },
    Flow {
        steps: Accession("https://literature.example/citations/report/"),
        markers: "BuildsOnFinding",
        edge: iri!(v:cites),
        restriction: iri!(owl:someValuesFrom),
        forward: false,
    },
];

impl Flow {
    fn marker(&self, number: u64) -> impl Term + use<> {
        (("<", iri!(v:), self.markers), number, ">")
    }
}

pub fn write_schema(out: &mut Lines) {
    for flow in &FLOWS {
        for marker in (0..MARKERS_PER_FLOW).map(|number| flow.marker(number)) {
            out.add(marker, iri!(owl:onProperty), flow.edge);
            out.add(marker, flow.restriction, marker);
        }
    }
}

/// One cascade of one night.
#[derive(Clone, Copy)]
pub struct Cascade<'a> {
    pub graph: &'a Graph,
    pub night: u32,
    pub number: u64,
}

impl<'a> Cascade<'a> {
    pub fn all(graph: &'a Graph, night: u32) -> impl Iterator<Item = Self> {
        (0..graph.cascades(night).count).map(move |number| Self { graph, night, number })
    }

    pub fn step(self, layer: u64, position: u64) -> Name {
        let before = match self.night {
            0 => 0,
            night => self.graph.cascades(0).count + u64::from(night - 1) * self.count(),
        };
        let index = ((before + self.number) * (LAST_LAYER + 1) + layer) * WIDTH_MAX + position;
        self.flow().steps.name(self.graph.seed, index)
    }

    /// Families of one flow have overlapping runs of its markers.
    pub fn markers(self) -> impl Iterator<Item = impl Term> {
        (0..self.graph.cascades(0).markers).map(move |place| self.marker(place))
    }

    /// A marker that travels over the same kind of edge, but not in this family.
    pub fn foreign_marker(self) -> impl Term {
        self.marker(self.graph.cascades(0).markers)
    }

    fn marker(self, place: u64) -> impl Term {
        self.flow().marker((self.family() / FLOW_COUNT * 4 + place) % MARKERS_PER_FLOW)
    }

    fn flow(self) -> &'static Flow {
        &FLOWS[self.family() as usize % FLOWS.len()]
    }

    fn count(self) -> u64 {
        self.graph.cascades(self.night).count
    }

    fn families(self) -> u64 {
        FAMILIES.min(self.graph.cascades(0).count)
    }

    fn family(self) -> u64 {
        (self.number + u64::from(self.night)) % self.families()
    }

    /// Where an edge comes from: mostly this cascade, sometimes one of its next few relatives.
    fn origin(self, rng: &mut Rng) -> Self {
        if !rng.one_in(8) {
            return self;
        }
        let first = self.number % self.families();
        let relatives = (self.count() - first).div_ceil(self.families());
        let relative = (self.number / self.families() + 1 + rng.zipf(4, 1)) % relatives;
        Self { number: first + relative * self.families(), ..self }
    }

    /// A cascade of the base that is of the same family.
    fn ancestor(self, rng: &mut Rng) -> Self {
        let relatives = (self.graph.cascades(0).count - self.family()).div_ceil(self.families());
        Self { night: 0, number: self.family() + rng.below(relatives) * self.families(), ..self }
    }
}

/// One step of a cascade.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub cascade: Cascade<'a>,
    pub layer: u64,
    pub position: u64,
}

impl<'a> Step<'a> {
    /// The step number `index` among all of `night`.
    pub fn new(graph: &'a Graph, night: u32, index: u64) -> Self {
        let cascades = graph.cascades(night);
        let (layer, position) = cascades.locate(index % cascades.steps_each());
        Self { cascade: Cascade { graph, night, number: index / cascades.steps_each() }, layer, position }
    }

    /// The inverse of [`Self::new`].
    pub fn index(self) -> u64 {
        let cascades = self.cascade.graph.cascades(self.cascade.night);
        self.cascade.number * cascades.steps_each() + cascades.steps_before(self.layer) + self.position
    }

    fn name(self) -> Name {
        self.cascade.step(self.layer, self.position)
    }

    /// The steps that have an edge to this one, which is no source, in the order in which the edges are written.
    pub fn predecessors(self) -> impl Iterator<Item = Self> {
        let Self { cascade, layer, position } = self;
        let Cascade { graph, night, .. } = cascade;
        let mut rng = Rng::new(graph.seed, RNG_PURPOSE + u64::from(night), self.index());
        let previous = if night > 0 && layer == 1 { cascade.ancestor(&mut rng) } else { cascade };
        let width = graph.cascades(previous.night).width(layer - 1);
        let mut positions: [u8; WIDTH_MAX as usize] = std::array::from_fn(|n| n as u8);
        (0..self.triples()).map(move |drawn| {
            if position == 0 {
                return Self { cascade: previous, layer: layer - 1, position };
            }
            // Drawn without replacement, so that no edge is repeated.
            positions.swap(drawn as usize, (drawn + rng.below(width - drawn)) as usize);
            let position = positions[drawn as usize].into();
            Self { cascade: previous.origin(&mut rng), layer: layer - 1, position }
        })
    }

    /// How many triples [`Self::write`] writes.
    pub fn triples(self) -> u64 {
        let cascades = self.cascade.graph.cascades(self.cascade.night);
        match (self.layer, self.position) {
            (0, _) => cascades.markers,
            (_, 0) => 1,
            (layer, _) => cascades.fan_in(layer),
        }
    }

    /// Writes the markers of a source, or the edges into any other step.
    pub fn write(self, out: &mut Lines) {
        let (step, flow) = (self.name(), self.cascade.flow());
        if self.layer == 0 {
            return self.cascade.markers().for_each(|marker| out.add(step, TYPE, marker));
        }
        for predecessor in self.predecessors().map(Self::name) {
            let (subject, object) = if flow.forward { (predecessor, step) } else { (step, predecessor) };
            out.add(subject, flow.edge, object);
        }
    }
}
