//! What frames carry decodes or is refused, and no series of commands crashes the catalog. That would
//! stop every node, and again at each start, since they all apply the same log.
#![no_main]

use tessera_catalog::Catalog;
use tessera_query::{Reply, Request};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = postcard::from_bytes::<Request>(bytes);
    let _ = postcard::from_bytes::<Reply>(bytes);
    let _ = postcard::from_bytes::<Catalog>(bytes);
    tessera_fuzz::apply_commands(None, bytes);
});
