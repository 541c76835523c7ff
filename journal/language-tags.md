# The case of a language tag

**The problem.** Tags are stored in lower case, as RDF 1.1 allows. So `LANG(?l) = "en-GB"` never held, and `DELETE ... FILTER(LANG(?l) != "en-GB")` took the labels that it meant to keep.

| option | |
|---|---|
| Store tags as written | `"x"@en-GB` and `"x"@en-gb` would be two terms, and new data would part from what is stored. |
| Have `LANG` give the usual spelling, `en-GB` | Every program that compares with `"en-gb"` would then delete the wrong labels. |
| Refuse a comparison with a constant that has capitals | It misses `VALUES` and values from the data, and refuses a query that is right on other stores. |
| A kind of value that ignores case | It would be exact within one expression, but a `BIND` writes its value as text, and the kind is lost. |
| **Find what is a tag when the query is compiled** | Chosen, and the only one built. |

An expression is a tag if it is `LANG`, a part of a tag, or a choice among tags and constants. So is a variable that is bound to one, on every branch of a `UNION`.
`=`, `IN`, `sameTerm`, `STRSTARTS`, `STRENDS`, `CONTAINS` and `REGEX` then ignore case. Queries, updates, shapes and `.srl` rules share that code. A query without `LANG` is left as it is.

For joins we first meant to put the other side in lower case. But `DELETE { ?c :speaks ?t } WHERE { ?c :speaks ?t ... }` would then have missed its triple.
So the right side gets another variable, a test compares the two, and the variable keeps the value that was not computed. That join is no look-up any more, and costs about as many times more as there are languages.

**Tags inside other text.** `CONCAT("@", LANG(?l)) != "@en-GB"` still held. Text whose only letters are those of tags now counts as a tag: after `CONCAT`, `GROUP_CONCAT`, `REPLACE`, `ENCODE_FOR_URI` or a cast. Other text must keep its case:

| option | |
|---|---|
| Ignore case in all of it | `"Tumour@en"` would equal `"tumour@en"`, which the standard forbids. Lower-case tags it allows. |
| Evaluate it again with the tag in capitals, and ignore case where the two differ | Exact for `=`, but each search function would need code of its own. |
| **Test it again with the tag as RFC 5646 spells it** | Chosen. One rule covers every function, even `IRI` and `MD5`. It misses spellings such as `EN-gb`. A `BIND` of such text gets a hidden twin. |

**What remains.** The twin is not joined, and does not leave a subquery: a join with either of two values is no look-up, and a twin could split the rows of a `DISTINCT`.
In a `.srl` rule, a pattern that uses a tag from `SET` matches only lower case, since a rule's joins must stay look-ups. A `FILTER` there ignores case.

**Tests.** `a_tag_is_found_however_it_is_written`, and a case among those of SPARQL-RL.
