//! The engine's header as the catalog keeps it.
//!
//! It ends with the edition of the reasoning and the later fields. No run is given the closure of another edition, and none would extend it.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use tessera_engine::Header;
use tessera_release::EDITION;

use crate::calls::Fault;

pub fn encode(header: &Header) -> Vec<u8> {
    let bytes =
        postcard::to_stdvec(&(header, EDITION, &header.upper.relations)).expect("a vector takes any header");
    header
        .slices
        .iter()
        .try_fold(bytes, |bytes, it| postcard::to_extend(it, bytes))
        .expect("a vector takes any header")
}

pub fn decode(bytes: &[u8]) -> Result<Header, Fault> {
    match postcard::take_from_bytes::<Header>(bytes) {
        Ok((mut header, [EDITION, relations @ ..])) => {
            let stopped = |error: postcard::Error| Fault::Stopped(error.to_string());
            let rest;
            (header.upper.relations, rest) = postcard::take_from_bytes(relations).map_err(stopped)?;
            header.slices =
                (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().map_err(stopped)?;
            Ok(header)
        }
        Ok(_) => Err(Fault::NeedsRebuild),
        Err(error) => Err(Fault::Stopped(error.to_string())),
    }
}

/// For a header within a message, which would otherwise lose the later fields.
pub fn serialize<S: Serializer>(header: &Header, serializer: S) -> Result<S::Ok, S::Error> {
    encode(header).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Header, D::Error> {
    decode(&Vec::<u8>::deserialize(deserializer)?).map_err(|fault| D::Error::custom(format!("{fault:?}")))
}

#[test]
fn a_closure_of_release_0_2_is_not_extended() {
    let mut header = Header::empty(3);
    header.upper.relations = vec![4, 0, 7];
    assert_eq!(decode(&encode(&header)), Ok(header.clone()));
    header.slices = Some(tessera_store::Slices { done: 300, width: 100 });
    assert_eq!(decode(&encode(&header)), Ok(header.clone()));
    assert_eq!(decode(&postcard::to_stdvec(&header).unwrap()), Err(Fault::NeedsRebuild));
}
