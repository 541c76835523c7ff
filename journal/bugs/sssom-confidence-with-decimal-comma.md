# A confidence with a decimal comma became a string

**How it showed.** Small files in eleven syntaxes, and four tables under RML, were saved again in 405 ways, as spreadsheets and editors do. In SSSOM `0,95` became a string, so `FILTER(?confidence >= 0.9)` passed over the mapping.

**Fix.** `confidence` and `similarity_score` lie between 0 and 1, so a comma in them has one meaning, and is read as the point. In a table's own columns `1,000` has two, and stays a string.

**Left alone.** Other text in those columns, such as `n/a` or full-width digits, stays a string. Under RML a key that is written `1.0` gives another IRI than `1`, as the standard asks.
