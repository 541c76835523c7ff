//! The memory that a process takes for its links to the others.

/// What the buffers of all links of a process have together, unless that would make them larger or smaller than these.
const ALL_BUFFERS_BYTES: usize = 16 << 20;
const BUFFER_BYTES: (usize, usize) = (64 << 10, 1 << 20);
/// In each direction there is the buffer in use, and the one before it.
const BUFFERS_PER_LINK: usize = 4;
/// For a link's two threads, its encryption, and the buffers of its stream.
const OTHER_BYTES_PER_LINK: usize = 512 << 10;

/// The size of each buffer among so many processes.
pub(crate) fn buffer_bytes(processes: usize) -> usize {
    (ALL_BUFFERS_BYTES / BUFFERS_PER_LINK / processes.max(1)).clamp(BUFFER_BYTES.0, BUFFER_BYTES.1)
}

/// What the links to all others take in one of so many processes. Among many there are a few more, for a tree.
pub(super) fn links_bytes(processes: usize) -> usize {
    (processes.saturating_sub(1) + (processes / 8 * 2).min(17))
        * (BUFFERS_PER_LINK * buffer_bytes(processes) + OTHER_BYTES_PER_LINK)
}
