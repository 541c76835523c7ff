//! Gives the fuzzer access to the decoding of what one process of the dataflow sends another.

use tessera_store::{Entry, Id};

use crate::{
    dataflow::{Channel, Packet, Payload},
    operators::{PRODUCTS, ROWS},
    state::{Count, Update},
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
                0 => drop(Vec::<Entry>::decode(&bytes)),
                1 => decode(PRODUCTS, &bytes),
                2 => decode(ROWS, &bytes),
                3 => drop(Vec::<Update>::decode(&bytes)),
                4 => drop(Vec::<(Id, Count)>::decode(&bytes)),
                _ => drop(Vec::<u8>::decode(&bytes)),
            }
        }
    }
}
