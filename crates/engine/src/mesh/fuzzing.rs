//! Lets a fuzzer at what one process of the dataflow sends another.

use super::{Body, lane::Envelope, parcel::Packing};

/// The part of a message that is ours; timely puts a header before it.
#[derive(serde::Deserialize)]
pub struct Envelopes(Vec<Envelope>);

impl Envelopes {
    /// Opens every parcel as its receiver would.
    pub fn open(self) {
        let envelopes = self.0.into_iter();
        for mut parcel in envelopes.flat_map(|envelope| envelope.parcels) {
            // As when it overflows into a file.
            if parcel.tag % 2 == 1 {
                parcel.body.pack();
            }
            match parcel.body {
                Body::Entries(_) | Body::Packed(Packing::Run, _) => {
                    parcel.body.append_entries_to(&mut Vec::new())
                }
                _ => drop(parcel.body.into_words()),
            }
        }
    }
}
