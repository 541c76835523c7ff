# Two ordinary query texts were refused, and the manual's paging got 410

**Found by** an independent test of the clients: `client-query-texts-are-refused` and `query-second-page-gets-410`.

**Cause.** To find the well-known prefixes that a query uses, its text was split at a list of signs, which lacked `>`, `*`, `+` and others. A byte-order mark was dropped only by `query -f`.
The manual took a version for the later pages from the answer to the first, but only a read that names a version keeps it.

**Fix.** The text is split at all that cannot be in a prefix, and the parser drops the mark. The manual has the first page name its version too.
The code of paging is unchanged: to keep a version for every query with a `LIMIT` would hold disk space for readers who never come back.

**Tests.** `a_query_gets_the_prefixes_that_it_lacks_and_keeps_its_own`, and two in `python/tests/test_views.py`.
