//! Keeps a cluster apart from one that was started on copies of its disks. Both have the same number, and the copy knows the
//! original's addresses.
//!
//! Invariant: a process answers the probes and heartbeats only of its own *site*. Two processes are of one site if they share a seed,
//! if one is the other's seed, or if a third is of one site with both. A disk remembers its leader's site, but only for the
//! address at which it has followed that leader. So a disk that is empty, moved or copied goes by its seeds alone.
//!
//! The site in which the cluster was created has inherited no addresses. So anyone answers its leader, which knows the members. A probe may go by
//! an old disk, whose members have given up their addresses. That is answered only by a node whose disk remembers no site.
//!
//! An old disk may also have seeds in two sites. So a process that has a chosen number passes on no other.
//!
//! No node follows a leader, or counts as a witness, but through one of those two calls.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::identity::Identity;
use crate::system::random;
use crate::{Config, Consensus, Error};

/// The number of the site in which a cluster was created.
const FIRST: u64 = 0;
/// Every heartbeat has their hashes.
const SEEDS_SENT_MAX: usize = 16;
const STRANGER_NAMED_FOR: Duration = Duration::from_secs(5);

/// What a process knows of its site.
#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    /// The hashes of its own address and of its seeds.
    addresses: BTreeSet<u64>,
    /// The random numbers that stand for the site. While it has no leader, each of its processes may have drawn one.
    numbers: BTreeSet<u64>,
    /// The one that a leader has chosen.
    pub chosen: Option<u64>,
    /// Whether a seed has another. What it has heard of leaders and commits may then be of that site.
    pub has_foreign_seed: bool,
}

impl Site {
    pub fn new(config: &Config, identity: &Identity) -> Self {
        let own = &config.address;
        let chosen = match &identity.site {
            Some((address, number)) => (address == own).then_some(*number),
            // Of the disks of release 0.4, only a voter's shows that it has not moved.
            None => identity.voters.contains(own).then_some(FIRST),
        };
        // Such a seed is another node on each machine.
        let seeds = config.seeds.iter().filter(|seed| is_loopback(own) || !is_loopback(seed));
        let addresses = seeds.take(SEEDS_SENT_MAX).chain([own]).map(|it| xxh3_64(it.as_bytes())).collect();
        Self { addresses, numbers: [chosen.unwrap_or_else(random)].into(), chosen, has_foreign_seed: false }
    }

    /// Whether to answer a call from the `other`.
    pub fn check(&self, other: &Self, is_for_member: bool) -> Result<(), Error> {
        let is_apart =
            self.numbers.is_disjoint(&self.numbers_of(other)) && self.addresses.is_disjoint(&other.addresses);
        let is_claimed = is_for_member && other.chosen == Some(FIRST);
        if is_apart && !is_claimed { Err(of_another_site()) } else { Ok(()) }
    }

    fn numbers_of(&self, other: &Self) -> BTreeSet<u64> {
        other.chosen.filter(|_| self.chosen.is_some()).map_or_else(|| other.numbers.clone(), |it| [it].into())
    }

    /// Learns from another process of the site. Once a number has been chosen, only a seed of its own can tell it of another site.
    pub fn join(&mut self, other: &Self, is_own_seed: bool) {
        match other.chosen {
            None => self.numbers.extend(&other.numbers),
            Some(number) if self.chosen.is_none() || is_own_seed => _ = self.numbers.insert(number),
            Some(_) => {}
        }
        self.chosen = self.chosen.or(other.chosen);
        self.has_foreign_seed |= is_own_seed && other.chosen.is_some() && other.chosen != self.chosen;
    }

    /// For a founder of a new cluster.
    pub fn make_first(&mut self) {
        self.numbers.insert(FIRST);
        self.chosen = Some(FIRST);
    }

    /// What a leader sends.
    pub fn choose(&mut self) -> Self {
        self.chosen = self.chosen.or(self.numbers.first().copied());
        self.clone()
    }

    pub fn follow(&mut self, leaders: &Self) {
        self.has_foreign_seed = false;
        (self.chosen, self.numbers) = (leaders.chosen, leaders.chosen.into_iter().collect());
    }
}

pub fn of_another_site() -> Error {
    Error::unavailable("the nodes have no seed in common")
}

fn is_loopback(address: &str) -> bool {
    address.starts_with("localhost:") || address.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback())
}

impl Consensus {
    /// What the disk is to remember.
    pub(crate) fn site_here(&self) -> Option<(String, u64)> {
        self.0.site.lock().chosen.map(|number| (self.0.profile.address.clone(), number))
    }

    pub(crate) fn note_stranger(&self, address: &str) {
        *self.0.stranger.lock() = Some((address.to_owned(), Instant::now()));
    }

    /// A node of another site that this one has just called, or been called by.
    pub(crate) fn stranger(&self) -> Option<String> {
        self.0.stranger.lock().clone().filter(|(_, at)| at.elapsed() < STRANGER_NAMED_FOR).map(|it| it.0)
    }
}
