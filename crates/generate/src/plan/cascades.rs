//! The sizes of a night's cascades: layered graphs along whose edges classes flow. `triples::cascade` explains them.

/// Two more than the 40 rounds asked for, so that it does not matter how they are counted.
pub const LAST_LAYER: u64 = 42;
/// The layer after this one is the first to be flooded.
const FIRST_WIDE_LAYER: u64 = 24;
pub const WIDTH_MAX: u64 = 48;
const WIDE_FAN_IN: u64 = 22;
const NARROW_FAN_IN: u64 = 2;
/// Markers travel by `allValuesFrom` and by `someValuesFrom`.
pub const FLOW_COUNT: u64 = 2;
pub const MARKERS_PER_FLOW: u64 = 32;
/// Each marker is a restriction of two triples.
pub const SCHEMA_TRIPLES: u64 = 2 * MARKERS_PER_FLOW * FLOW_COUNT;

/// What the flood of duplicates is made of.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// The classes that travel along each edge.
    markers: u64,
    /// The cascades' share of all triples.
    per_thousand: u64,
}

impl Flood {
    pub const SIXTEEN_CLASSES: Self = Self { markers: 16, per_thousand: 133 };
    /// Each duplicate needs an edge of its own, so there are more edges.
    pub const ONE_CLASS: Self = Self { markers: 1, per_thousand: 500 };
}

/// The number and dimensions of one night's cascades.
#[derive(Clone, Copy, Debug)]
pub struct Cascades {
    pub count: u64,
    /// The classes that each source has.
    pub markers: u64,
    wide: u64,
    has_sources: bool,
}

impl Cascades {
    pub fn for_base(triples: u64, flood: Flood) -> Self {
        Self::fit(triples, flood, FLOW_COUNT, true)
    }

    pub fn for_night(triples: u64, flood: Flood) -> Self {
        Self::fit(triples, flood, 1, false)
    }

    /// A small budget makes cascades narrower, down to a single chain, but never shorter.
    fn fit(triples: u64, flood: Flood, count_min: u64, has_sources: bool) -> Self {
        let budget = triples * flood.per_thousand / 1_000;
        let widest = Self { count: 1, markers: flood.markers, wide: WIDTH_MAX, has_sources };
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
    pub fn fan_in(&self, layer: u64) -> u64 {
        if layer > FIRST_WIDE_LAYER { WIDE_FAN_IN.min(self.wide) } else { NARROW_FAN_IN.min(self.narrow()) }
    }

    pub fn steps(&self) -> u64 {
        self.count * self.steps_each()
    }

    pub fn steps_each(&self) -> u64 {
        self.steps_before(LAST_LAYER + 1)
    }

    pub fn triples(&self) -> u64 {
        let edges: u64 = (1..=LAST_LAYER).map(|layer| self.edges(layer)).sum();
        self.count * (self.width(0) * self.markers + edges)
    }

    fn narrow(&self) -> u64 {
        self.wide.div_ceil(8)
    }

    fn narrow_steps_each(&self) -> u64 {
        self.width(0) + (FIRST_WIDE_LAYER - 1) * self.narrow()
    }

    /// The steps of one cascade in the layers before `layer`.
    pub fn steps_before(&self, layer: u64) -> u64 {
        match layer {
            0 => 0,
            1..FIRST_WIDE_LAYER => self.width(0) + (layer - 1) * self.narrow(),
            _ => self.narrow_steps_each() + (layer - FIRST_WIDE_LAYER) * self.wide,
        }
    }

    /// The layer of a cascade's step number `index`, and its position there.
    pub fn locate(&self, index: u64) -> (u64, u64) {
        match index.checked_sub(self.narrow_steps_each()) {
            Some(index) => (FIRST_WIDE_LAYER + index / self.wide, index % self.wide),
            None => (u64::from(!self.has_sources) + index / self.narrow(), index % self.narrow()),
        }
    }
}
