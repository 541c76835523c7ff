//! Bounds what a batch's record takes in the catalog, until it is sealed.

use std::collections::HashSet;

use tessera_api::{Source, Transfer};
use tessera_catalog::{Catalog, texts_bytes};
use tessera_node::Error;
use tessera_rdf::Scope;

use crate::prefixes::PREFIXES_MAX;

const GRAPH_BYTES_MAX: usize = 2048;
const DIGEST_BYTES_MAX: usize = 64;
const SENDER_BYTES_MAX: usize = 512;
/// Release 0.2 recorded any name that fitted the head of a request.
const RESTORED_SENDER_BYTES_MAX: usize = 96 << 10;
/// It also recorded any list of imports that fitted there, and then those among the triples. This counts their text.
const RESTORED_IMPORTS_BYTES_MAX: usize = 128 << 10;
/// More than a document can declare, with its namespace.
const PREFIX_BYTES_MAX: usize = 512;
/// The imports that a request names, as [`texts_bytes`] counts them. A URL has room for fewer real ones.
const IMPORTS_BYTES_MAX: usize = 128 << 10;
/// An erasure purges right after its patch, so a full catalog takes no more than these.
const UNPURGED_ERASURES_MAX: usize = 100;

/// Whether even a full catalog must take another patch of `tessera erase`.
pub(crate) fn has_room_for_erasure(catalog: &Catalog) -> bool {
    let unpurged =
        catalog.inputs.batches().values().filter(|it| it.source.traces.is_erasure && it.purged.is_none());
    unpurged.count() < UNPURGED_ERASURES_MAX
}

pub(crate) fn check_graph(iri: &str) -> Result<(), Error> {
    if iri.len() > GRAPH_BYTES_MAX {
        return Err(Error::bad_input(format!("`graph` has at most {GRAPH_BYTES_MAX} bytes")));
    }
    Ok(())
}

/// For those that a request names.
pub(crate) fn check_imports(imports: &[String]) -> Result<(), Error> {
    if texts_bytes(imports) > IMPORTS_BYTES_MAX {
        return Err(Error::bad_input("`imports` names too many graphs"));
    }
    if !imports.iter().all(|iri| is_graph(iri)) {
        return Err(Error::bad_input(format!(
            "`imports` has absolute IRIs of at most {GRAPH_BYTES_MAX} bytes"
        )));
    }
    Ok(())
}

/// As much of `sender` as is recorded.
pub(crate) fn shortened_sender(sender: &str) -> String {
    sender[..sender.floor_char_boundary(SENDER_BYTES_MAX)].to_owned()
}

/// The record of a backup, without what no upload may bring. None of that is part of the batch's content.
pub(crate) fn restored(mut source: Source) -> Result<Source, Error> {
    source.graph.as_deref().map_or(Ok(()), check_graph)?;
    source.traces.reason.take_if(|it| it.len() > tessera_api::REASON_BYTES_MAX);
    source.traces.request.take_if(|digest| digest.len() > DIGEST_BYTES_MAX);
    source
        .traces
        .transfer
        .take_if(|it| it.copied.len().max(it.emptied.len()).max(it.refilled.len()) > Transfer::GRAPHS_MAX);
    source.traces.reach.take_if(|reach| crate::reach::is_too_large(reach));
    source.delivery.iter_mut().for_each(|it| drop(it.release.take_if(|id| crate::check_id(id).is_err())));
    let (mut seen, mut bytes) = (HashSet::new(), 0);
    let imports = source.imports.iter().filter(|iri| seen.insert(*iri) && is_graph(iri)).take_while(|iri| {
        bytes += iri.len() + 1;
        bytes <= RESTORED_IMPORTS_BYTES_MAX
    });
    let imports = imports.cloned().collect();
    let sender = source.sender[..source.sender.floor_char_boundary(RESTORED_SENDER_BYTES_MAX)].to_owned();
    let prefixes = std::mem::take(&mut source.prefixes.0).into_iter();
    let short = prefixes.filter(|(prefix, namespace)| prefix.len() + namespace.len() <= PREFIX_BYTES_MAX);
    source.prefixes.0 = short.take(PREFIXES_MAX).collect();
    Ok(Source { imports, sender, ..source })
}

fn is_graph(iri: &str) -> bool {
    check_graph(iri).is_ok() && Scope::of_batch("").in_graph(Some(iri)).is_ok()
}

#[test]
fn a_restore_keeps_all_the_imports_that_a_request_could_name() {
    let imports = Vec::from_iter((0..10_000).map(|n| format!("x:{n}")));
    let restored = restored(Source { imports: imports.clone(), ..Source::default() }).unwrap();
    assert!(restored.imports == imports, "{} are left", restored.imports.len());
}

#[test]
fn a_full_catalog_takes_only_a_few_erasures_between_purges() {
    let (mut catalog, mut erasure) = (Catalog::default(), tessera_catalog::Batch::default());
    erasure.source.traces.is_erasure = true;
    catalog.inputs.stage_batches().insert("erase-by-its-id-alone".to_owned(), Default::default());
    for number in 0..=UNPURGED_ERASURES_MAX {
        assert_eq!(has_room_for_erasure(&catalog), number < UNPURGED_ERASURES_MAX);
        catalog.inputs.stage_batches().insert(number.to_string(), erasure.clone().into());
    }
}
