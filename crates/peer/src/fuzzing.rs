//! Lets a fuzzer at the decoders of all the calls that this process answers, however private their types are.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Call;
use crate::addressee::Declined;

/// Decodes a message if it can, and panics unless it can then be sent on.
pub type Decoder = fn(&[u8]);

/// For the request and the reply of each call.
pub static DECODERS: Mutex<BTreeMap<&str, [Decoder; 2]>> = Mutex::new(BTreeMap::new());

pub(crate) fn register<C: Call>() {
    DECODERS
        .lock()
        .expect("no panic under the lock")
        .insert(C::NAME, [decode::<C>, decode::<Result<C::Reply, Declined>>]);
}

fn decode<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    let encode = |message: T| postcard::to_stdvec(&message).expect("what was decoded can be encoded");
    if let Ok(sent) = postcard::from_bytes(bytes).map(encode) {
        // A hash table may come out in another order.
        assert_eq!(postcard::from_bytes(&sent).map(|again| encode(again).len()), Ok(sent.len()));
    }
}
