# The console: a client like any other

## The problem

With a real ontology loaded, a term's page was bare ids and blank nodes that could not be clicked, and typing a label gave an error.

## Options

- **Routes of its own in the node**, such as one for a term's page. Not built: each would need roles, limits and a description, and only the console would use it.
- **SPARQL from the browser** (chosen). A class of the Ontology for Biobanking takes 42 small queries and about a second.
  The only addition is that `VALUES` can name a stored blank node, as `<urn:tessera:blank:LABEL>`. Without it a restriction cannot be fetched.

## What only pictures showed

- Aliases share their labels, so a proof read "tube 17 same as tube 17". Ids are now added wherever labels collide.
- OWL writes the same expression as a new blank node each time, and the closure makes a class a subclass of every copy. Rows that read alike are shown once.
- "Blank node, `owl:someValuesFrom`, this class" tells a curator nothing. The page now climbs to the class whose axiom that is.

## YASGUI

It is vendored unchanged, and three of its parts are replaced from outside. Its own links to share hold the endpoint and the request's settings, so a link
could send a query, with the token, elsewhere. On starting it also clears the address's fragment, by which the console chooses its page.
Its table passes each literal through an HTML parser to sort it. That ran nothing, but the browser test counts every report of the Content Security
Policy as a failure, and so found it.

## The inferred tree

A closure has every superclass of a class, and a tree wants only the closest. Storing those would need negation, and work in every run. The browser asks instead for
the subclasses with nothing strictly between, one branch at a time. That reads the superclasses of every descendant, which is quick for the Cell Ontology's 3,500 classes.
It has not been tried on a hierarchy of millions; the asserted tree remains for that.

## Editing

An edit is a SPARQL update with `If-Match`, so it needed no new route. A plain `DELETE … INSERT` would take the triple from its graph and put the correction into the unnamed one,
where the source's next release would not replace it. So the console first asks the triple's proof which graphs hold it.

### Previews
`If-Match` refused an edit after anybody's change to anything. Now an edit is an update in a draft of its own, and Save publishes that draft.

| to refuse only if the subject has changed | |
|---|---|
| Compare the subject's triples in the browser, then publish with `If-Match`, and repeat on a 412 | Under a stream of updates it may never get through. |
| A new condition on the publishing route | Only the console would use it. |
| **The update's own `WHERE` compares a sum of hashes of the subject's triples** | Chosen. Publishing already tries each update again, while live changes wait. |

SPARQL cannot hash a blank node, so the sum only counts those. It does not notice one restriction being swapped for another, unless that is the one being edited.

Pictures of the first draft page showed a violation under a bare IRI, though its proof had the label: terms were named from the latest version, and this one was only in the draft.

## Ranking

Search took the shortest labels that contain the words, so for "T cell" it preferred any short label with a "t" and a "cell". Sorting in the client cannot mend that, as
each partition keeps only 1,000 labels. The partitions now rank, and the rank is a value that queries can order by.

## Looking at every page
The editing and the narrow layout had passed their test, which checks that no page is wider than the screen. Looking at 13 pages with the Cell Ontology and one wrong axiom, at 1,280 and
390 pixels, showed what that cannot (bfe490e):

- The page of contradictions listed 172 unsatisfiable classes twice, once with no heading, and did not name the one root that the report knew.
- The front page's "largest classes" were `owl:Axiom`, `owl:Class` and `owl:Restriction`, and it gave the number of contradictions in green.
- It offered changes only between kept versions, though the cluster now keeps them for a week.
- On a phone, an answer's second column was out of sight, row 12 read as 1, and the picture of neighbours had the term itself off the screen. That picture is now left out there.
- Nothing said that a purge had stopped.
