# A relative IRI meant something else on each node

**How it showed.** `input-relative-iri-depends-on-node`: the same update saved other triples on another node, so its retry was a 409.

**Cause.** The base was the node's own address.

**Fix.** It is `http://tessera.invalid/` everywhere. The W3C's protocol tests ask for some base, so such IRIs are not refused.

**Tests.** `a_relative_iri_is_the_same_on_every_node` in `cli/tests/sparql/as_sent.rs`.

**Cost.** What 0.2 saved keeps the node's address, and must now be written in full.
