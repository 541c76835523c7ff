//! Which processes are connected, and the way that a message takes between two that are not.
//!
//! A small exchange costs a packet to and from each neighbour. In a grid of several columns, a message first goes along
//! its sender's row to its recipient's column, and then down that. Of 200 processes each then has about 27 neighbours,
//! at the price of a second trip for every byte.
//!
//! The processes may also form a [tree](super::tree). The last is its root, since the first nodes of a cluster mostly have the catalog to keep.

use std::{iter, ops::Range};

/// A tree has two levels below its root, unless a process would need more children than this.
const CHILDREN_MAX: usize = 16;

/// The processes of an execution, filled in row by row. Those left over after the last full row each join an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    pub(crate) processes: usize,
    columns: usize,
    /// How many children a process has in the tree, if there is one.
    pub(super) children: Option<usize>,
}

/// One of a message's trips between processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Hop {
    Row,
    Column,
    Tree,
}

/// The other end of a connection. A process that has the same neighbour for several hops has a connection for each.
pub type Neighbour = (Hop, usize);

impl Grid {
    /// Every process is connected to every other.
    pub fn one_column(processes: usize) -> Self {
        Self { processes, columns: 1, children: None }
    }

    /// The grid with the fewest connections.
    pub fn square(processes: usize) -> Self {
        Self { processes, columns: processes.isqrt(), children: None }
    }

    /// The same, with a tree for the exchanges in which little is sent.
    #[must_use]
    pub fn with_tree(self) -> Self {
        let children =
            (2..CHILDREN_MAX).find(|it| 1 + it + it * it >= self.processes).unwrap_or(CHILDREN_MAX);
        Self { children: (self.processes > 1).then_some(children), ..self }
    }

    /// Those to which `process` needs a connection.
    pub fn neighbours(self, process: usize) -> impl Iterator<Item = Neighbour> {
        let all =
            self.groups(process).flat_map(|(hop, members)| members.into_iter().map(move |it| (hop, it)));
        all.filter(move |(_, member)| *member != process)
    }

    /// The sets of processes that `process` is one of, and that are connected each to each: its row, its column, and then itself with its
    /// parent and with each of its children. Each is in rising order.
    pub(crate) fn groups(self, process: usize) -> impl Iterator<Item = (Hop, Vec<usize>)> {
        let up = self.parent(process).map(|parent| vec![process, parent]);
        let children = (0..process).rev().filter(move |it| self.parent(*it) == Some(process));
        let edges = up.into_iter().chain(children.map(move |child| vec![child, process]));
        self.hops().map(move |hop| (hop, self.members(hop, process))).chain(edges.map(|it| (Hop::Tree, it)))
    }

    /// How many neighbours a typical process has in its row and column.
    pub(super) fn width(self) -> usize {
        self.columns + self.processes / self.columns - 2
    }

    pub(super) fn parent(self, process: usize) -> Option<usize> {
        let root = self.processes - 1;
        Some(root - (root - process).checked_sub(1)? / self.children?)
    }

    /// Which of the children of `process` is the process `to`, or above it.
    pub(super) fn branch(self, process: usize, to: usize) -> Option<usize> {
        let child =
            iter::successors(Some(to), |it| self.parent(*it)).find(|it| self.parent(*it) == Some(process))?;
        Some((self.processes - 2 - child) % self.children?)
    }

    /// In the order in which a message takes them.
    fn hops(self) -> impl Iterator<Item = Hop> {
        (self.columns > 1).then_some(Hop::Row).into_iter().chain((self.processes > 1).then_some(Hop::Column))
    }

    /// The row or column of `process`, in rising order.
    fn members(self, hop: Hop, process: usize) -> Vec<usize> {
        let rows = self.processes / self.columns;
        let line = |process: usize| match (hop, process.checked_sub(rows * self.columns)) {
            (Hop::Row, Some(left_over)) => left_over % rows,
            (Hop::Row, None) => process / self.columns,
            _ => process % self.columns,
        };
        (0..self.processes).filter(|&other| line(other) == line(process)).collect()
    }

    /// The positions among the [members](Self::members) that get a message for the process `to`, or for all.
    pub(super) fn next(self, hop: Hop, members: &[usize], to: Option<usize>) -> Range<usize> {
        let only = |position| position..position + 1;
        match (hop, to) {
            (Hop::Row, None) => 0..self.columns,
            // A left-over process keeps its own messages. They may not be encoded, and so could not leave it.
            (Hop::Row, Some(to)) => only(members.binary_search(&to).unwrap_or(to % self.columns)),
            (_, None) => 0..members.len(),
            (_, Some(to)) => only(to / self.columns),
        }
    }
}

#[test]
fn a_message_reaches_each_of_its_recipients_once() {
    for grid in (1..=40).flat_map(|processes| [Grid::one_column(processes), Grid::square(processes)]) {
        let reached = |from: usize, to: Option<usize>| {
            let mut reached = grid.hops().fold(vec![from], |holders, hop| {
                let lines = holders.into_iter().map(|holder| grid.members(hop, holder));
                lines.flat_map(|members| members[grid.next(hop, &members, to)].to_vec()).collect()
            });
            reached.sort_unstable();
            reached
        };
        for from in 0..grid.processes {
            assert_eq!(reached(from, None), Vec::from_iter(0..grid.processes), "{grid:?}");
            (0..grid.processes).for_each(|to| assert_eq!(reached(from, Some(to)), [to], "{grid:?}"));
            assert!(grid.neighbours(from).all(|(hop, other)| grid.members(hop, other).contains(&from)));
        }
    }
}

#[test]
fn the_tree_leads_from_its_root_to_every_process() {
    for grid in (1..=60).chain([273, 274, 1_000]).map(|processes| Grid::square(processes).with_tree()) {
        for to in 0..grid.processes {
            let down = |process: &usize| {
                let edges =
                    grid.groups(*process).filter(|(hop, ends)| *hop == Hop::Tree && ends[1] == *process);
                Some(Vec::from_iter(edges)[grid.branch(*process, to)?].1[0])
            };
            let way = Vec::from_iter(iter::successors(Some(grid.processes - 1), down));
            assert_eq!(way.last(), Some(&to), "{grid:?}");
            assert!(way.len() <= if grid.processes <= 273 { 3 } else { 4 }, "{grid:?}");
        }
    }
}
