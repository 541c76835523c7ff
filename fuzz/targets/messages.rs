//! What frames carry decodes or is refused, and no series of commands crashes the catalog. That would
//! stop every node, and again at each start, since they all apply the same log.
#![no_main]

use tessera_catalog::{Catalog, Command, Profile};
use tessera_query::{Reply, Request};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = postcard::from_bytes::<Request>(bytes);
    let _ = postcard::from_bytes::<Reply>(bytes);
    let _ = postcard::from_bytes::<Catalog>(bytes);

    let (mut catalog, mut rest) = (Catalog::default(), bytes);
    let name = String::from("n");
    let node = Profile { address: name.clone(), machine: name, workers: 1, disk: 0, incarnation: 0 };
    catalog.apply(&Command::Create { nodes: vec![node], rules: Default::default() }).unwrap();
    while let Ok((command, after)) = postcard::take_from_bytes::<Command>(rest) {
        let _ = catalog.apply(&command);
        rest = after;
    }
    catalog.under_replicated();
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&catalog).unwrap()), Ok(catalog));
});
