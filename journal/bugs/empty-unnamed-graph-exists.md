# The empty unnamed graph could not be created

**How it showed.** `input-if-none-match-on-empty-default`: `If-None-Match: *` on `/store?default` was always a 412, and a `PUT` there never a 201.

**Cause.** Writes asked the question of `GET`, for which that graph always exists.

**Fix.** They ask whether it holds anything.

**Tests.** `the_unnamed_graph_can_be_created_while_it_holds_nothing` in `cli/tests/sparql/as_sent.rs`. `changes_of_many_chunks_keep_deletions_before_additions` expected the wrong 200.

**Cost.** A write to that graph looks for one of its quads first, as for any other.
