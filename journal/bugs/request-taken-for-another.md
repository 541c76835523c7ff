# A request was saved as other than it was sent

**How it showed.** `input-form-not-utf8-is-altered`: bytes of a form that were not UTF-8 were saved as U+FFFD. `input-partial-put-is-saved`: a body with `Content-Range` replaced a graph.

**Cause.** The decoders of forms and URLs replace such bytes, and nothing looked at the header.

**Fix.** Both are a 400 on every path. So is a `Tessera-Batch` that is not UTF-8.

**Tests.** `a_part_of_a_body_and_text_that_is_not_utf_8_are_refused` in `cli/tests/sparql/as_sent.rs`.

**Cost.** None.
