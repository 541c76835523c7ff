//! Ports for test clusters, which many processes start at once.

use std::fs::File;
use std::net::TcpStream;

use super::wait_until;

/// Below the ports that the system hands out to outgoing connections, which could otherwise take
/// that of a node while it restarts.
const FIRST: u16 = 10_000;
const BLOCKS: u16 = 100;
const BLOCK_PORTS: u16 = 200;

/// Ports for 20 nodes, which no other test takes while this value lives.
pub struct Ports {
    first: u16,
    /// How many nodes' worth of ports are left unused at the start of the block.
    pub shift: usize,
    _lock: File,
}

impl Ports {
    /// Takes a block, once one is free.
    pub fn reserve() -> Self {
        let start = fastrand::u16(..BLOCKS);
        let firsts = (0..BLOCKS).map(|block| FIRST + (start + block) % BLOCKS * BLOCK_PORTS);
        let mut ports = None;
        wait_until("a block of ports is free", || {
            ports = firsts.clone().find_map(Self::try_block);
            ports.is_some()
        });
        ports.expect("one was found")
    }

    /// The client port of a node. The nine after it are the node's too.
    pub fn of_node(&self, node: usize) -> u16 {
        let offset = 10 * (self.shift + node);
        assert!(offset < BLOCK_PORTS.into(), "too many nodes");
        self.first + offset as u16
    }

    fn try_block(first: u16) -> Option<Self> {
        let lock = File::create(std::env::temp_dir().join(format!("tessera-ports-{first}.lock"))).ok()?;
        lock.try_lock().ok()?;
        // A listener of our own could live on for a moment in a child that another thread starts, and keep the node out.
        let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
        (first..first + BLOCK_PORTS).all(is_free).then_some(Self { first, shift: 0, _lock: lock })
    }
}
