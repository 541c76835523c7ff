//! Has a small packet share a write to its socket with the report of progress that follows it.
//!
//! Timely wakes a socket's thread for each message. On a busy core that thread mostly runs at once, so an exchange would cross each
//! link twice. Yet no packet is opened before its sender has reported progress on the same link, so nobody waits for one that is
//! held until then. See journal/fewer-exchanges.md.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    sync::Arc,
};

use timely::communication::{allocator::zero_copy::stream::Stream, networking::MessageHeader};

use super::flow::Sluice;

/// The numbers that timely gives to the channels of a worker's first two [transports](super::transport). No link has more.
pub(super) const PACKETS: [usize; 2] = [4, 10];
/// More is worth a write of its own.
const HELD_BYTES_MAX: usize = 16 << 10;

/// A stream to which timely writes whole messages. All that passes is counted in its hop's sluice.
pub(crate) struct Corked<S> {
    stream: S,
    held: Vec<u8>,
    sluice: Arc<Sluice>,
}

impl<S> Corked<S> {
    pub fn new(stream: S, sluice: Arc<Sluice>) -> Self {
        Self { stream, held: Vec::new(), sluice }
    }
}

fn are_only_packets(mut messages: &[u8]) -> bool {
    while let Some(header) = MessageHeader::try_read(messages).filter(|it| PACKETS.contains(&it.channel)) {
        messages = &messages[header.required_bytes()..];
    }
    messages.is_empty()
}

impl<S: Write> Write for Corked<S> {
    fn write(&mut self, messages: &[u8]) -> io::Result<usize> {
        let fits = self.held.len() + messages.len() <= HELD_BYTES_MAX;
        let (joined, apart) = messages.split_at(if fits { messages.len() } else { 0 });
        self.held.extend_from_slice(joined);
        if !(fits && are_only_packets(messages)) {
            self.stream.write_all(&self.held)?;
            self.held.clear();
            self.stream.write_all(apart)?;
        }
        self.sluice.note_written(messages.len());
        Ok(messages.len())
    }

    /// Timely calls this whenever it has nothing more to write, so it leaves what is held.
    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}

impl<S: Read> Read for Corked<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.sluice.await_room();
        self.stream.read(buffer).inspect(|bytes| self.sluice.note_read(*bytes))
    }
}

impl<S: Stream> Stream for Corked<S> {
    fn try_clone(&self) -> io::Result<Self> {
        self.stream.try_clone().map(|stream| Self::new(stream, self.sluice.clone()))
    }

    fn set_nonblocking(&self, nonblocking: bool) -> io::Result<()> {
        self.stream.set_nonblocking(nonblocking)
    }

    fn shutdown(&self, how: Shutdown) -> io::Result<()> {
        self.stream.shutdown(how)
    }
}

#[test]
fn only_small_packets_wait_and_nothing_overtakes_them() {
    let (mut corked, mut all) = (Corked::new(Vec::new(), Arc::default()), Vec::new());
    // (the channel, the length, whether all is then on its way). The last is how timely ends a stream.
    for (channel, length, is_sent) in [
        (PACKETS[0], 100, false),
        (PACKETS[1], 200, false),
        (PACKETS[0] - 1, 30, true),
        (PACKETS[0], 100, false),
        (PACKETS[0], HELD_BYTES_MAX, true),
        (PACKETS[0], 100, false),
        (0, 0, true),
    ] {
        let (start, sent) = (all.len(), corked.stream.len());
        let header =
            MessageHeader { channel, length, source: 0, target_lower: 1, target_upper: 2, seqno: start };
        header.write_to(&mut all).unwrap();
        all.resize(all.len() + length, 7);
        corked.write_all(&all[start..]).and_then(|()| corked.flush()).unwrap();
        assert_eq!(corked.stream, all[..if is_sent { all.len() } else { sent }]);
    }
}
