//! Which processes are connected, and the way that a message takes between two that are not.
//!
//! A small exchange costs a packet to and from each neighbour. In a grid of several columns, a message first goes along
//! its sender's row to its recipient's column, and then down that. Of 200 processes each then has about 27 neighbours,
//! at the price of a second trip for every byte.

use std::ops::Range;

/// The processes of an execution, filled in row by row. Those left over after the last full row each join an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grid {
    pub(crate) processes: usize,
    columns: usize,
}

/// One of a message's trips between processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum Hop {
    Row,
    Column,
}

/// The other end of a connection. A process that is left over may have the same neighbour for both hops, and then has two.
pub type Neighbour = (Hop, usize);

impl Grid {
    /// Every process is connected to every other.
    pub fn one_column(processes: usize) -> Self {
        Self { processes, columns: 1 }
    }

    /// The grid with the fewest connections.
    pub fn square(processes: usize) -> Self {
        Self { processes, columns: processes.isqrt() }
    }

    /// Those to which `process` needs a connection.
    pub fn neighbours(self, process: usize) -> impl Iterator<Item = Neighbour> {
        let of_hop = move |hop| self.members(hop, process).into_iter().map(move |member| (hop, member));
        self.hops().flat_map(of_hop).filter(move |(_, member)| *member != process)
    }

    /// In the order in which a message takes them.
    pub(crate) fn hops(self) -> impl Iterator<Item = Hop> {
        (self.columns > 1).then_some(Hop::Row).into_iter().chain((self.processes > 1).then_some(Hop::Column))
    }

    /// The row or column of `process`, in rising order.
    pub(crate) fn members(self, hop: Hop, process: usize) -> Vec<usize> {
        let rows = self.processes / self.columns;
        let line = |process: usize| match (hop, process.checked_sub(rows * self.columns)) {
            (Hop::Row, Some(left_over)) => left_over % rows,
            (Hop::Row, None) => process / self.columns,
            (Hop::Column, _) => process % self.columns,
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
            (Hop::Column, None) => 0..members.len(),
            (Hop::Column, Some(to)) => only(to / self.columns),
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
