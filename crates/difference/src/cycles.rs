//! Hashes what is left of a structure once its trees are folded away, by giving its nodes ranks.
//!
//! Any ranks are sound, since the hash covers every link with the ranks of its ends. Ranks that depend on the labels only make the
//! structure seem changed. To avoid that, nodes get colours, which are refined by their neighbours' colours as in the Weisfeiler-Leman
//! test. While some nodes share a colour, one of them is singled out and the colours are refined again. That choice does not matter if
//! those nodes are images of each other under a symmetry, as they are in all but very regular graphs. There is no search.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::hash::{Hasher, Secret};
use crate::shapes::Row;

/// Bounds the time. A ring or a grid takes under ten.
const STEPS_FOR_EACH_LINK_MAX: usize = 256;

/// Of the distinct `links` of one structure, and of what each node has summed.
pub(crate) fn sum(hasher: &Hasher, links: &[Row], sum_of: impl Fn(u32) -> u128) -> u128 {
    let mut nodes = Vec::from_iter(links.iter().flat_map(|link| link.ends));
    nodes.sort_unstable();
    nodes.dedup();
    let number = |node| nodes.partition_point(|it| *it < node) as u32;
    let links = Vec::from_iter(links.iter().map(|link| Row { ends: link.ends.map(number), ..*link }));
    let ranks = ranks(&links, nodes.iter().map(|&node| sum_of(node) as u64).collect());

    let ranked = |secret, node: u32| hasher.secret(secret).wrapping_mul(u128::from(ranks[node as usize]) + 1);
    let of_nodes =
        (0..).zip(&nodes).map(|(at, &node)| sum_of(node).wrapping_add(ranked(Secret::SubjectRank, at)));
    let of_links = links.iter().map(|link| {
        let [subject, object] = link.ends;
        link.hash()
            .wrapping_add(ranked(Secret::SubjectRank, subject))
            .wrapping_add(ranked(Secret::ObjectRank, object))
    });
    let mut hashes = Vec::from_iter(of_nodes.chain(of_links));
    hasher.scramble(&mut hashes);
    hashes.into_iter().fold(0, u128::wrapping_add)
}

pub(crate) fn ranks(links: &[Row], mut colours: Vec<u64>) -> Vec<u32> {
    let mut order = Vec::from_iter(0..colours.len());
    order.sort_unstable_by_key(|&node| colours[node]);
    if order.windows(2).any(|pair| colours[pair[0]] == colours[pair[1]]) {
        colours = Colouring::new(links, colours).tell_apart();
        order.sort_unstable_by_key(|&node| colours[node]);
    }
    let mut ranks = vec![0; order.len()];
    (0..).zip(order).for_each(|(rank, node)| ranks[node] = rank);
    ranks
}

fn mix(words: [u64; 3]) -> u64 {
    xxh3_64(bytemuck::bytes_of(&words))
}

struct Colouring {
    /// Each link from both its ends, sorted: this end, the other, and a hash of the link and the direction.
    steps: Vec<(u32, u32, u64)>,
    steps_left: usize,
    colours: Vec<u64>,
    /// The nodes that share their colour with another, and how many have each such colour.
    tied: BTreeSet<(u64, u32)>,
    counts: HashMap<u64, usize>,
    /// Goes into each new colour, which thus was never in use.
    round: u64,
}

impl Colouring {
    fn new(links: &[Row], colours: Vec<u64>) -> Self {
        let both_ways = |&Row { ends: [from, to], rest }: &Row| [(from, to, rest[0]), (to, from, rest[1])];
        let mut steps = Vec::from_iter(links.iter().flat_map(both_ways));
        steps.sort_unstable();
        let steps_left = STEPS_FOR_EACH_LINK_MAX * links.len();
        let mut all = Vec::from_iter(colours.iter().copied().zip(0..));
        all.sort_unstable();
        let mut this =
            Self { steps, steps_left, colours, tied: BTreeSet::new(), counts: HashMap::new(), round: 0 };
        for class in all.chunk_by(|one, other| one.0 == other.0) {
            this.paint(class.iter().map(|it| it.1), class[0].0);
        }
        this
    }

    fn tell_apart(mut self) -> Vec<u64> {
        let mut changed = Vec::from_iter(0..self.colours.len() as u32);
        while let Some(&(colour, node)) = self.tied.first().filter(|_| self.steps_left > 0) {
            self.round += 1;
            changed = if changed.is_empty() {
                self.repaint([node].into_iter(), colour, 0);
                vec![node]
            } else {
                self.refine(&changed)
            };
        }
        self.colours
    }

    /// Splits the classes of the neighbours of the nodes whose colours have `changed`, and gives the nodes that change in turn.
    fn refine(&mut self, changed: &[u32]) -> Vec<u32> {
        let mut news = HashMap::<u32, u64>::new();
        for &node in changed {
            let onward = &self.steps[self.steps.partition_point(|step| step.0 < node)..];
            for &(_, to, link) in onward.iter().take_while(|step| step.0 == node) {
                self.steps_left = self.steps_left.saturating_sub(1);
                if self.counts.contains_key(&self.colours[to as usize]) {
                    let sum = news.entry(to).or_default();
                    *sum = sum.wrapping_add(mix([self.colours[node as usize], link, 0]));
                }
            }
        }
        let mut touched =
            Vec::from_iter(news.into_iter().map(|(node, sum)| (self.colours[node as usize], sum, node)));
        touched.sort_unstable();
        let mut changed = Vec::new();
        for class in touched.chunk_by(|one, other| one.0 == other.0) {
            let (colour, groups) = (class[0].0, class.chunk_by(|one, other| one.1 == other.1));
            // The untouched nodes keep the colour, or else the largest group does. Their neighbours need not be looked at again.
            let is_whole = self.counts.get(&colour) == Some(&class.len());
            let keeps =
                groups.clone().max_by_key(|group| group.len()).filter(|_| is_whole).map(|group| group[0].1);
            for group in groups.filter(|group| Some(group[0].1) != keeps) {
                self.repaint(group.iter().map(|it| it.2), colour, group[0].1);
                changed.extend(group.iter().map(|it| it.2));
            }
        }
        changed
    }

    /// Takes some but not all `nodes` of a `colour` into a new one, for a `reason`.
    fn repaint(&mut self, nodes: impl ExactSizeIterator<Item = u32> + Clone, colour: u64, reason: u64) {
        nodes.clone().for_each(|node| _ = self.tied.remove(&(colour, node)));
        match self.counts.remove(&colour).unwrap_or(0).saturating_sub(nodes.len()) {
            0 | 1 => self.tied.extract_if((colour, 0)..=(colour, u32::MAX), |_| true).for_each(drop),
            left => _ = self.counts.insert(colour, left),
        }
        self.paint(nodes, mix([colour, reason, self.round]));
    }

    fn paint(&mut self, nodes: impl ExactSizeIterator<Item = u32> + Clone, colour: u64) {
        nodes.clone().for_each(|node| self.colours[node as usize] = colour);
        if nodes.len() > 1 {
            self.counts.insert(colour, nodes.len());
            self.tied.extend(nodes.map(|node| (colour, node)));
        }
    }
}
