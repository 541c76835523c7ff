//! Keeps the buffers of a link small, since a process may have hundreds of links.
//!
//! Timely has four buffers for each, which would have 1 MiB and grow for good to hold the largest packet. Here they have a fixed size,
//! so no packet may be larger: one is split between its messages, and a message that is too large by itself is cut into [`Shred`]s.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use timely::{Bincode, communication::Bytesable};

use super::transport::{Envelope, Packet};

/// More than the encoding of a message and its envelope adds to its body.
const MESSAGE_OVERHEAD_BYTES: usize = 128;

/// A part of an encoded packet. Those of one sender follow each other on their link.
#[derive(Serialize, Deserialize)]
pub(super) struct Shred {
    sender: usize,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    is_last: bool,
}

/// Hands `send` the contents of `packet` in their order, in packets that fill about half of such a buffer at most, each with its length.
pub(super) fn split(
    packet: Packet,
    sender: usize,
    buffer_bytes: usize,
    mut send: impl FnMut(Bincode<Packet>, usize),
) {
    let bytes_max = buffer_bytes / 2;
    let mut send_whole = |packet: Packet| {
        let whole = Bincode::from(packet);
        let length = whole.length_in_bytes();
        if length <= bytes_max {
            return send(whole, length);
        }
        let encoded = postcard::to_stdvec(&whole.payload).expect("what leaves a process is encoded");
        drop(whole);
        let mut shreds = encoded.chunks(bytes_max);
        while let Some(bytes) = shreds.next() {
            let shred = Some(Shred { sender, bytes: bytes.to_vec(), is_last: shreds.len() == 0 });
            send(Packet { shred, ..Packet::default() }.into(), bytes.len());
        }
    };
    let (mut part, mut part_bytes) = (Packet::default(), 0);
    for Envelope { from, to, exchange, messages } in packet.envelopes {
        let mut is_begun = false;
        for message in messages {
            let bytes = message.body.bytes() + MESSAGE_OVERHEAD_BYTES;
            if part_bytes > 0 && part_bytes + bytes > bytes_max {
                send_whole(std::mem::take(&mut part));
                (part_bytes, is_begun) = (0, false);
            }
            part_bytes += bytes;
            match part.envelopes.last_mut().filter(|_| is_begun) {
                Some(envelope) => envelope.messages.push(message),
                None => part.envelopes.push(Envelope { from, to, exchange, messages: vec![message] }),
            }
            is_begun = true;
        }
    }
    send_whole(Packet { closings: packet.closings, wide_until: packet.wide_until, ..part });
}

/// The shreds that have come, by sender.
#[derive(Default)]
pub(super) struct Shreds(BTreeMap<usize, Vec<u8>>);

impl Shreds {
    /// What an arrival brings: itself, the packet that it completes, or nothing yet.
    pub fn open(&mut self, mut arrival: Packet) -> Option<Packet> {
        let Some(Shred { sender, bytes, is_last }) = arrival.shred.take() else { return Some(arrival) };
        self.0.entry(sender).or_default().extend(bytes);
        let encoded = is_last.then(|| self.0.remove(&sender))??;
        Some(postcard::from_bytes(&encoded).expect("a packet as it was encoded"))
    }
}

#[test]
fn any_packet_fits_the_buffers_and_arrives_in_order() {
    use super::message::{Address, Message, MessageBody};
    let bodies = |packet: Packet| {
        let of_envelope =
            |it: Envelope| it.messages.into_iter().map(move |m| (it.from, m.body.into_encoded()));
        Vec::from_iter(packet.envelopes.into_iter().flat_map(of_envelope))
    };
    let (buffer, half) = (64 << 10, 32 << 10);
    for sizes in [&[1][..], &[0; 5_000], &[half - 200, half - 50, half, half + 1], &[9, 40 * buffer, 9]] {
        let packet = || {
            let message = |(number, &bytes): (usize, &usize)| {
                let body = MessageBody::Encoded(Vec::from_iter((0..bytes).map(|it| (it + number) as u8)));
                Message { channel: u32::MAX, address: Address::Partition(number), items: 0, body }
            };
            let messages = || sizes.iter().enumerate().map(message).collect();
            let envelopes =
                (0..3).map(|from| Envelope { from, to: Some(1), exchange: 1, messages: messages() });
            let closings = [(1, Default::default())].into();
            Packet { envelopes: envelopes.collect(), closings, wide_until: 5, shred: None }
        };
        let (mut arrived, mut shreds) = (Packet::default(), Shreds::default());
        split(packet(), 7, buffer, |part, length| {
            assert!((length..half + 100).contains(&part.length_in_bytes()) && arrived.closings.is_empty());
            shreds.open(part.payload).into_iter().for_each(|it| arrived.add(it));
        });
        assert_eq!((arrived.closings.len(), arrived.wide_until), (1, 5));
        assert!(bodies(arrived) == bodies(packet()));
    }
}
