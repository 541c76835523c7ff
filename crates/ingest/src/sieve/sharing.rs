//! Lets the sieves of several nodes work on one release. What they find only grows, so the order in which it is merged does not matter.

use tessera_api::Filtered;
use tessera_node::Error;

use super::{Found, Sieve};

impl Sieve {
    /// All that share what they find must have the same.
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    pub fn found(&self) -> Found {
        self.found.lock().clone()
    }

    /// Forgets what it has found itself.
    pub fn begin_with(&self, found: Found) {
        *self.found.lock() = found;
    }

    /// Another sieve, which knows the nodes that were `found`, and has itself left out no row yet.
    pub fn going_on_from(&self, found: Found) -> Self {
        let found = Found { filtered: Filtered::default(), links: Vec::new(), ..found };
        Self { found: parking_lot::Mutex::new(found).into(), ..self.clone() }
    }

    pub fn merge(&self, other: Found) -> Result<(), Error> {
        let mut found = self.found.lock();
        found.merge(other);
        self.check_size(&found)
    }
}

impl Found {
    pub fn is_empty(&self) -> bool {
        self.filtered.triples == 0
    }

    pub fn merge(&mut self, other: Self) {
        let Self {
            filtered,
            aliases,
            records,
            going,
            has_iris,
            hanging,
            shared,
            unclear,
            claims,
            reached,
            links,
            keys,
            trail,
        } = other;
        let Filtered { triples, hash, masked, .. } = filtered;
        self.filtered.masked += masked;
        self.filtered.triples += triples;
        self.filtered.hash = self.filtered.hash.wrapping_add(hash);
        aliases.into_iter().for_each(|(alias, marks)| *self.aliases.entry(alias).or_default() |= marks);
        self.records.extend(records);
        self.going.extend(going);
        self.has_iris |= has_iris;
        self.hanging.extend(hanging);
        self.shared.extend(shared);
        self.unclear.extend(unclear);
        self.claims.merge(claims);
        self.reached.merge(reached);
        self.links.extend(links);
        self.keys.extend(keys);
        self.trail.merge(trail);
    }
}
