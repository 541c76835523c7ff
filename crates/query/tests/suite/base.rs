//! Relative IRIs in a query.

use tessera_query::View;

use crate::fixture::{LIMITS, Metered, ask, chunk};

#[test]
fn dot_segments_of_a_base_are_removed() {
    let closure = Metered::build(&[chunk(":s :p :o .")], 1, usize::MAX).reader();
    let query = "BASE <http://e/a/.././b> PREFIX r: <o> \
        SELECT (IRI('c') AS ?iri) { <s> <//e/a/../p> r: }";
    assert_eq!(ask(&closure, View::Expanded, LIMITS, query).unwrap(), ["?iri", "<http://e/c>"]);
}
