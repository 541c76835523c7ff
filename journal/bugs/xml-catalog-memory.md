# A small XML catalog took all memory

**How it showed.** `security-xml-catalog-memory`: `reason` aborted on a `catalog-v001.xml` of 1 MB with nested bases.

**Cause.** Each element keeps the whole path of the bases around it, in the command's own process.

**Fix.** The text and all those paths may take 32 MiB together. That also covers many entries under one long base.

**Tests.** `a_catalog_whose_bases_would_fill_the_memory_is_refused` in `owl/tests/syntaxes/imports.rs`.

**Cost.** A catalog of over some 100,000 entries is refused.
