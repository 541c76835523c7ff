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
| Test it again with the tag as RFC 5646 spells it | Built in bf591aa3, and deleted. A `BIND` of such text got a hidden twin. The twin could not be joined, since a join with either of two values is no look-up, nor leave a subquery, where it would split the rows of a `DISTINCT`. It also missed spellings such as `EN-gb`. So a `MINUS` still deleted the wrong label. |
| Delete all of this, and say that `LANG` gives lower case | The standard allows it, and it is one line. But the first deletion above would be back. |
| Refuse to put a tag into other text at all | No variables to follow, but `CONCAT(?l, "@", LANG(?l))` is a common way to show a label, and is harmless there. |
| **Refuse where the tag's case would decide a match** | Chosen. The query says what it means with `LCASE` or `UCASE`. |

**The rule.** A tag has no case, and other text made from one cannot be joined, deleted or compared until the tag is given one. A constant without capitals is exempt, since lower case is then the answer in either reading.
A variable that is a tag on only one side of a `UNION` counts as such text. It had been compared by case without a word.

A rule's joins must stay look-ups, so there a bare tag from `SET` in a pattern is refused too. Only new rules are: a cluster must still read those that it has stored.

An independent test then found two more places, which had been wrong from the start: an `EXISTS` within another, and a tag as the pattern of `REGEX`. Both ignore case now. Looking for their like turned up two that are refused: cutting other text at a tag, and a `MINUS` within an `EXISTS`.

**Tests.** `query/tests/suite/languages.rs`, `a_new_rule_may_not_mind_the_case_of_a_language_tag`, and a case among those of SPARQL-RL. Five patterns that the twin had answered moved from the first test to the one of refusals.
