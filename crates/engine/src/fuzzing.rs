//! Gives the fuzzer access to the decoding of what one process of the dataflow sends another.

use tessera_rdf::packing::PackedTerms;
use tessera_store::{Entry, Id, Quad, TermList, Tuples};

use crate::{
    dataflow::{Channel, Packet, Payload},
    load::{Changes, Ids},
    operators::{MemberCount, PRODUCTS, ROWS},
    state::{Count, Update, hubs::HUBS},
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
            match channel % 15 {
                0 => drop(Vec::<Entry>::decode(&bytes)),
                1 => decode(PRODUCTS, &bytes),
                2 => decode(ROWS, &bytes),
                3 => drop(Vec::<Update>::decode(&bytes)),
                4 => drop(Vec::<(Id, Count)>::decode(&bytes)),
                5 => _ = Quad::unpack(&Changes::decode(&bytes).packed, |_| {}),
                6 => {
                    let mut ids = Ids::decode(&bytes).reader(0);
                    while ids.next_in(0).is_some() {}
                }
                7 => decode(HUBS, &bytes),
                8 => drop(Vec::<MemberCount>::decode(&bytes)),
                9 => drop(Vec::<u128>::decode(&bytes)),
                10 => drop(Vec::<(Id, u64)>::decode(&bytes)),
                11 => drop(Vec::<(Id, Box<[u8]>)>::decode(&bytes)),
                12 => drop(TermList::from(&PackedTerms::decode(&bytes))),
                13 => drop(Tuples::decode(&bytes)),
                _ => drop(Vec::<u8>::decode(&bytes)),
            }
        }
    }
}
