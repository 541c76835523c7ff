# A misspelt keyword of JSON-LD was dropped in silence

**Found by** an independent test of `ingest`.

**How it showed.** `"@Type"` gave no triple, and was not named in `left_out`.

**Cause.** Dropped keys are found by a lenient parser, which also passes over whatever looks like a keyword.

**Fix.** The document is searched for such keys.

**Test.** `a_misspelt_keyword_of_json_ld_is_named`.
