//! Lets a fuzzer at what one process of the dataflow sends another.

use crate::{
    broadcast::UPDATES,
    candidates::{CANDIDATES, PRODUCTS},
    cardinalities::COUNTS,
    exchange::{Channel, Packet, Payload},
    join::ROWS,
    numbering::TERMS,
};

/// The part of a message that is ours; timely puts a header before it.
#[derive(serde::Deserialize)]
pub struct Envelopes(Packet);

impl Envelopes {
    /// Decodes every message as its receiver would, for a channel of each encoding.
    pub fn open(self) {
        fn decode<T: Payload>(_: Channel<T>, bytes: &[u8]) {
            T::decode(bytes);
        }
        for (channel, bytes) in self.0.into_encoded() {
            match channel % 6 {
                0 => decode(CANDIDATES, &bytes),
                1 => decode(PRODUCTS, &bytes),
                2 => decode(ROWS, &bytes),
                3 => decode(UPDATES, &bytes),
                4 => decode(COUNTS, &bytes),
                _ => decode(TERMS, &bytes),
            }
        }
    }
}
