# `SERVICE` passed on odd URLs

**Shown by** `security-service-passes-odd-urls`. **Cause:** what a URL added to an allowed one was checked against a list of known tricks.

**Fix.** It is checked against a list of what is harmless: a path must be UTF-8 of letters, digits and a few marks, a parameter's name must be plain, and no `;` may be added.

**Test.** New rows in `only_what_lies_at_or_below_an_allowed_url_is_covered`. **Cost:** an endpoint with other marks in its URL must be allowed in full.
