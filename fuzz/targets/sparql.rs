//! Any text is answered or refused, as a query and as an update, and stops when it is told to.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use tessera_query::sparql::{Dataset, Limits, Query, ResultKind, Step, Update};
use tessera_query::{Closure, Error, View};
use tessera_rdf::Scope;
use tessera_store::{Layout, Partition};

static CLOSURE: LazyLock<Closure> = LazyLock::new(|| {
    let partition = Partition::new(0, vec![Arc::new(tessera_fuzz::segment(false))]);
    Closure::local(Layout::new(1), vec![partition])
});

libfuzzer_sys::fuzz_target!(|text: &str| {
    let deadline = Instant::now() + Duration::from_millis(50);
    let proceed = || if Instant::now() < deadline { Ok(()) } else { Err(Error::Cancelled) };
    let limits = Limits { memory_bytes: 16 << 20, proceed: &proceed };
    let choose = |shape: ResultKind| Ok::<_, Error>(shape.formats()[text.len() % shape.formats().len()].1);
    let text = &format!("{}{text}", tessera_fuzz::PREFIXES);
    let (view, dataset) = (View::Expanded, &Dataset::default());
    let _ = Query { text, base_iri: None, view, dataset }.answer(&CLOSURE, limits, choose, &mut Vec::new());
    let update = Update { text, base_iri: None, view, dataset, deletes_only_unnamed: false };
    let step = Step {
        numbers_by_graph: true,
        number: text.len() % 2,
        scope: Scope::of_batch("fuzz"),
        has_all_graphs: true,
        moves_to_new_nodes: true,
        source_graphs: Vec::new(),
        source_iris: Vec::new(),
        names_graphs: true,
        now: UNIX_EPOCH,
        made: Default::default(),
        is_last: false,
    };
    let _ = update.changes(&step, &CLOSURE, limits, &mut |_| Ok(()));
});
