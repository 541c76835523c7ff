# `erase` took only 4 MiB of a datatype's literals

**Shown by** `erase-datatype-of-many-literals`: it showed and deleted a part, purged, and then failed. With over 100,000 triples it did the same, where it should have refused.

**Cause.** The holders of the chunks sent all such literals in one reply. To bound that, each left out the rest after 4 MiB.

**Fix.** The search only says which chunks have the datatype. The node that was asked then fetches their literals in portions of 4 MiB, by their position in the chunk (`ListLiterals`).
It looks up each portion's triples and keeps only their ids. So it holds one portion at a time, and refuses as soon as there are over 100,000 triples, before anything is shown or deleted.

**Tests.** `all_literals_of_a_datatype_are_erased_at_once`, on one node and on three, and `a_datatype_with_too_many_triples_is_refused_before_anything_is_deleted`, in `cli/tests/runs/erase.rs`.

**Cost.** A chunk that has the datatype is read once more for each portion, one after the other. There is a new call between nodes. No stored format changed.
