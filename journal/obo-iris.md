# The IRIs of OBO's ids, and clusters that have the old ones

## The problem
An independent test found that `MGI:MGI:97` became `obo:MGI_MGI:97`, while the OWL API, and so the ontology's OWL release, has `obo:MGI_MGI%3A97`. Data that used the release's IRIs missed the classes of the OBO file.
Mending the reader takes one line. But a cluster that 0.5 filled may have data, corrections, rules and shapes with the old IRIs, and the ontology's next release would take their classes away without a word.

## What the OWL API does
We wrote 439 small files, each with one id, tag or qualifier, had the OWL API 4.5.29 and tessera read each, and compared the graphs with blank nodes as trees. Its source was not at hand, so each rule below is from such trials.
Of the files that the OWL API reads, 153 differed under 0.5, and 55 do now. Beyond the reported cases, that found:

- Ids under an `idspace` are encoded too, the prefix is not, and `xml:` and `swrl:` are ordinary prefixes.
- A relation takes its first cross-reference to RO, or else its *last* to BFO, or else its first, even one without a prefix. We had taken the first to either.
- `inverse_of_on_instance_level` and `instance_level_is_transitive` are old spellings, so two axioms had been lost. `all_only="TRUE"` had given an existential restriction.
- A `[Typedef]` named `created_by` or `xref` had taken over that tag. Qualifiers in a list of cross-references were dropped, and an address with a comma was cut in two.

Most of the 55 are on purpose, and [the manual](../docs/reference/formats.md#owl-and-obo) has their kinds. The others are misplaced tags, and the spelling of a header's date, version or name. Two choices needed a decision:

- The OWL API turns every letter beyond ASCII into `%3F`, which makes one class of `X:é` and `X:è`. We keep them apart.
- Under `ontology: http://e/o` it makes `obo:http://e/o#r` of `r`. We were about to follow it, since 2,006 statements of SIO differed for that. Then ROBOT's OBO of the Wine ontology showed that our `http://e/o#r` is the IRI of the OWL original.

ROBOT also wrote RO, PATO, SIO, OBIB, Wine and a part of GO as OBO. PATO and GO agree in full, and RO but for 7 `seeAlso` qualifiers, which the OWL API names by what it has met earlier in the file.
OBIB is refused, as by 0.5: ROBOT writes a bare carriage return into a definition, and the OWL API cuts the definition there when it reads the file back.

## The options for old clusters
| option | why not |
|---|---|
| Always add `old owl:sameAs new`. | Every new cluster would carry the mistake. And equality is a rule set: under `rdfs`, in a dataset with its own rules, and in shapes, a link does nothing. A deletion of a row with the old IRI would not reach the new row either. |
| Refuse if the cluster has the old IRI. | It needs a look-up in the closure, the waiting batches, the drafts, the rules and the shapes, which tells a confined token of hidden terms. It misses saved queries and tomorrow's data. And the only way on is to rename everything at once. |
| Keep the old IRIs in every upgraded cluster. | That guesses. A cluster that never read OBO would get IRIs that nobody uses. |
| A flag on each request. | The command, HTTP, `/store`, Python and imports would each need it, and one job that lacked it could not be told from another's choice. |
| **Ask the operator once.** | Chosen. |

The reader computes both IRIs of an id, unless the cluster has chosen `current`. While the choice is open, the first id with two refuses the file, and names both and the two commands.
`former` keeps the rows as they were, so that corrections and rules match under any rule set, and adds the links, so that the release's IRIs work wherever equality does. The links are also the list of what to rename.
Two different cross-references of one relation get no link, since they may be different relations.

The choice is a standing setting, so backups carry it. It is open only if a record of a batch lacks the mark that 0.6 gives, which also holds after a restore or a salvage.
The price: an upgraded cluster that never read OBO is asked too, once, and only for a file with such an id. `owl/obo/former` can go when 0.5's data need no longer open.

Properties that come from tags, such as `oboInOwl:xref_analog`, are not kept. They only annotate, and the changelog lists them.

## The same file again
An id that is made from a file's bytes says nothing of how the file was read, and here the reading even depends on a setting. So a number for the reader's edition in the id would not do.
The node compares the file's triples with the saved batch instead, and a difference is a refusal that names `--again`.
