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

## Joins compare terms again (0.7)
**The problem.** The hidden variable and its test kept neither SPARQL's scopes nor its plans. A review of 0.6 found six bugs in them: a cross product of 700 million rows where 0.5 took 0.1 s,
wrong rows from `MINUS` and `OPTIONAL`, a `SERVICE` without values, and standing shapes that no longer compiled. The estimate above, "about as many times more as there are languages", had assumed ten languages, and a table of codes has 7,000.
The rewriting is in 197bf4c5. What had to stay: `"en-GB"` never silently misses its tag.

| option | |
|---|---|
| Compare exactly, and say so | `"en-GB"` is the usual spelling, so most tables of languages would miss without a word. |
| Put the data's side in lower case, at its triple pattern | It keeps the scopes, and matches. But where that side is on the left of an `OPTIONAL` or `MINUS`, its rows come out respelt, "Ann" as "ann". And a `DELETE` would miss them. |
| Check each value as it comes to the join | A join by look-ups asks for `"en-gb"`, and never sees `"en-GB"`. To see it, the planner would have to be kept from look-ups, which changes plans again. |
| Ask the dictionary for the other spellings of each tag | Exact, but `"DE"` and `"No"` are somewhere in any large graph, so every join would be refused. |
| **Leave the pattern alone, and first ask the data for capitals** | Chosen, and the only one built. |

For each triple pattern, path and `VALUES` that can bind a joined variable, one `ASK` looks for a value with a capital, and fails with that value. Expressions and services check their own values as they come.
Without capitals both readings agree, so an answer is always SPARQL's. A test compares each plan with that of `LCASE(LANG())`, and random queries with tags are now held against `spareval`.

The same check replaced the refusal of other text at compile time. So what 0.5 answered rightly is answered again, and stored shapes need no lenient way of their own. Rules keep their refusal, since a failure there would stop runs.

**What it costs.** A join with `"en-GB"` in the data worked in 0.6, and now gets 400. One such value in a predicate refuses all joins on that predicate, even about other subjects. The question reads all objects of that predicate.
A `SERVICE` is not sent the tag, so that it cannot drop other spellings unseen. A query without `LANG` pays nothing.

**The spellings of `shapes --infer`** had the same mistake: a hidden variable that groups, `DISTINCT` and joins compared. Each place that binds a spelling now has its own variable, and groups sample theirs.
At first an ordered `DISTINCT` subquery gave canonical names, and an independent test showed a violation missed for that. It now groups beneath the order.
One that is ordered by a variable which it does not select still sees the spellings, and so does `COUNT(DISTINCT *)`.

That test also showed the price of the refusal: a standing shape that joins `LANG()` with `"en-GB"` in the data worked in 0.6, and then stopped every draft.

## With capitals, a key in lower case
| option | |
|---|---|
| A value that ignores case, in the evaluator | It would keep every plan. But look-ups, the owners' clauses, paths, hash tables and shuffles all go by a term's id, and each would have to know the other spellings. |
| Add a lower-case copy of each match at its triple pattern | It keeps the look-ups, but counts twice outside an `EXISTS`, and filters see the copy. |
| **Evaluate each side as written, and join on its value in lower case** | Chosen, and the only one built. |

The question to the data stays, so a query that was answered has the plan that it had. Only one that would be refused is compiled again (`query/sparql/compile/caseless`).
Each side of its join, `OPTIONAL`, `MINUS` or `EXISTS` becomes a subquery that hides the variable and binds the key. That differs from 0.6's rewriting in the two ways that had made its bugs:
the key is joined and not tested, so there is no cross product, and nothing is moved into or out of a side, so the scopes hold. The variable then gets back the spelling of the data, or of the left side of an `OPTIONAL`.

What makes it safe is that the rewritten query is asked the same question again. A join that could not be rewritten is still there, and is refused as before.

**What it costs.** With capitals, the data's side is not looked up by the tag. It is read whole, unless another shared variable narrows it, as `$this` does in a shape. The question reads that much already.

**Still refused beside capitals:** an `EXISTS` within another, one that needs the tag in a filter or an `OPTIONAL` of its own, an `OPTIONAL` whose condition names the tag, capitals that only a `BIND` gives, other text made from a tag,
a second join of a variable that the first has given the data's spelling, and any query with a `SERVICE` or a search.
