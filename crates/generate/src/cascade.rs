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

use crate::dice::Dice;
use crate::graph::Graph;
use crate::term::Namespace::{self, Accession};
use crate::term::{Lines, Name, TYPE, Term};

/// Two more than the 40 rounds asked for, so that it does not matter how they are counted.
pub const LAST_LAYER: u64 = 42;
/// The layer after this one is the first to be flooded.
pub const FIRST_WIDE_LAYER: u64 = 24;
pub const MARKERS_PER_STEP: u64 = 16;
const MARKERS_PER_FLOW: u64 = 32;
const FAMILIES: u64 = 16;
const WIDTH_MAX: u64 = 48;
const WIDE_FAN_IN: u64 = 22;
const NARROW_FAN_IN: u64 = 2;
/// The cascades' share of all triples.
const PER_THOUSAND: u64 = 133;
const DICE_PURPOSE: u64 = 100;

/// One of the two ways in which markers travel.
struct Flow {
    steps: Namespace,
    markers: &'static str,
    edge: &'static str,
    restriction: &'static str,
    /// Whether an edge's subject is the step that has the markers first.
    forward: bool,
}

const FLOWS: [Flow; 2] = [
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

pub const SCHEMA_TRIPLES: u64 = 2 * MARKERS_PER_FLOW * FLOWS.len() as u64;

pub fn write_schema(out: &mut Lines) {
    for flow in &FLOWS {
        for marker in (0..MARKERS_PER_FLOW).map(|number| flow.marker(number)) {
            out.add(marker, iri!(owl:onProperty), flow.edge);
            out.add(marker, flow.restriction, marker);
        }
    }
}

/// The number and dimensions of one night's cascades.
#[derive(Clone, Copy, Debug)]
pub struct Cascades {
    pub count: u64,
    wide: u64,
    has_sources: bool,
}

impl Cascades {
    pub fn for_base(triples: u64) -> Self {
        Self::fit(triples, FLOWS.len() as u64, true)
    }

    pub fn for_night(triples: u64) -> Self {
        Self::fit(triples, 1, false)
    }

    /// A small budget makes cascades narrower, down to a single chain, but never shorter.
    fn fit(triples: u64, count_min: u64, has_sources: bool) -> Self {
        let budget = triples * PER_THOUSAND / 1_000;
        let widest = Self { count: 1, wide: WIDTH_MAX, has_sources };
        let count = budget.div_ceil(widest.triples()).max(count_min);
        let mut cascades = Self { count, ..widest };
        while cascades.wide > 1 && cascades.triples() > budget {
            cascades.wide -= 1;
        }
        cascades
    }

    pub fn width(&self, layer: u64) -> u64 {
        match layer {
            0 if !self.has_sources => 0,
            ..FIRST_WIDE_LAYER => self.narrow(),
            _ => self.wide,
        }
    }

    /// The edges into `layer` of one cascade.
    pub fn edges(&self, layer: u64) -> u64 {
        1 + (self.width(layer) - 1) * self.fan_in(layer)
    }

    /// The predecessors of each step of `layer` that is off the backbone.
    fn fan_in(&self, layer: u64) -> u64 {
        if layer > FIRST_WIDE_LAYER { WIDE_FAN_IN.min(self.wide) } else { NARROW_FAN_IN.min(self.narrow()) }
    }

    pub fn steps(&self) -> u64 {
        self.count * self.steps_each()
    }

    pub fn steps_each(&self) -> u64 {
        self.narrow_steps_each() + (LAST_LAYER + 1 - FIRST_WIDE_LAYER) * self.wide
    }

    pub fn triples(&self) -> u64 {
        let edges: u64 = (1..=LAST_LAYER).map(|layer| self.edges(layer)).sum();
        self.count * (self.width(0) * MARKERS_PER_STEP + edges)
    }

    fn narrow(&self) -> u64 {
        self.wide.div_ceil(8)
    }

    fn narrow_steps_each(&self) -> u64 {
        self.width(0) + (FIRST_WIDE_LAYER - 1) * self.narrow()
    }

    /// The layer of a cascade's step number `index`, and its position there.
    fn locate(&self, index: u64) -> (u64, u64) {
        match index.checked_sub(self.narrow_steps_each()) {
            Some(index) => (FIRST_WIDE_LAYER + index / self.wide, index % self.wide),
            None => (u64::from(!self.has_sources) + index / self.narrow(), index % self.narrow()),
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

impl Cascade<'_> {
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
        (0..MARKERS_PER_STEP).map(move |place| self.marker(place))
    }

    /// A marker that travels over the same kind of edge, but not in this family.
    pub fn foreign_marker(self) -> impl Term {
        self.marker(MARKERS_PER_STEP)
    }

    fn marker(self, place: u64) -> impl Term {
        self.flow().marker((self.family() / FLOWS.len() as u64 * 4 + place) % MARKERS_PER_FLOW)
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
    fn origin(self, dice: &mut Dice) -> Self {
        if !dice.one_in(8) {
            return self;
        }
        let first = self.number % self.families();
        let relatives = (self.count() - first).div_ceil(self.families());
        let relative = (self.number / self.families() + 1 + dice.zipf(4, 1)) % relatives;
        Self { number: first + relative * self.families(), ..self }
    }

    /// A cascade of the base that is of the same family.
    fn ancestor(self, dice: &mut Dice) -> Self {
        let relatives = (self.graph.cascades(0).count - self.family()).div_ceil(self.families());
        Self { night: 0, number: self.family() + dice.below(relatives) * self.families(), ..self }
    }
}

/// Writes the markers of a source, or the edges into any other step.
pub fn write_step(graph: &Graph, night: u32, index: u64, out: &mut Lines) {
    let cascades = graph.cascades(night);
    let cascade = Cascade { graph, night, number: index / cascades.steps_each() };
    let (layer, position) = cascades.locate(index % cascades.steps_each());
    let step = cascade.step(layer, position);
    if layer == 0 {
        return cascade.markers().for_each(|marker| out.add(step, TYPE, marker));
    }

    let mut dice = Dice::new(graph.seed, DICE_PURPOSE + u64::from(night), index);
    let flow = cascade.flow();
    let mut link = |predecessor| {
        let (subject, object) = if flow.forward { (predecessor, step) } else { (step, predecessor) };
        out.add(subject, flow.edge, object);
    };
    let previous = if night > 0 && layer == 1 { cascade.ancestor(&mut dice) } else { cascade };
    if position == 0 {
        return link(previous.step(layer - 1, 0));
    }
    let width = graph.cascades(previous.night).width(layer - 1);
    let mut positions: [u64; WIDTH_MAX as usize] = std::array::from_fn(|n| n as u64);
    for drawn in 0..cascades.fan_in(layer) {
        // Drawn without replacement, so that no edge is repeated.
        positions.swap(drawn as usize, (drawn + dice.below(width - drawn)) as usize);
        link(previous.origin(&mut dice).step(layer - 1, positions[drawn as usize]));
    }
}
