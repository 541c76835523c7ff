# `erase` left an IRI that was a datatype

**How it showed.** After `erase '<x:donor-7>'` said "erased", `"1"^^<x:donor-7>` was still in exports and on the disks. An IRI that was only a
datatype was taken for a misspelling.

**Cause.** A literal is one term, and both the search and the check after the purge compared whole terms.

**Fix.** The search of the chunks also finds the literals whose datatype is a term or an alias, and their triples are listed and deleted like
the others. The check finds such a datatype in chunks and in rules.

**Test.** `a_term_is_erased_where_it_is_a_datatype_too` in `cli/tests/runs/erase.rs`.

**Cost.** Every erasure reads all chunks twice. At first it took [only 4 MiB of such literals](erase-many-literals.md).
