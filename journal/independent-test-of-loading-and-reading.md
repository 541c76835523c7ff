# An independent test of loading and reading

Somebody who wrote none of 0.6 tried to break its new meaning of writes, and the mends to reads, rules and formats. The cases came from the manual and the specification,
and were other ones than the bug reports named. The aim was a loss or a wrong answer behind a status of 0.
Everything ran on one node, with a development build from just after 1c6cd0ec. No node failed, and no request raced another. Python and tokens were not tried.

## What broke
| what happened | 0.5 | why it was missed |
|---|---|---|
| Monday's release is sent again on Tuesday under a new id, and is acknowledged as unchanged. Wednesday's follows. A retry of Tuesday's request then puts the old rows back. | held | An unchanged release saves nothing, and so its id is not recorded either. |
| A release waits in a draft while a newer one goes live. The publication puts the older one over it. | the same | A publication checks updates against live changes, but not a source's head. |
| One file of a release has no bytes. The release is saved without that file's rows. | had no such releases | An empty file is valid N-Triples, and the check for a tenth counts the whole release. An empty pipe, `.gz`, OBO file or import is refused. |
| `DELETE WHERE { GRAPH <g> { ?s ?p ?o } }` takes the graph from its source, so the unchanged release fills it again. `DELETE DATA` of the same rows stays. | not tried | That update acts as a `CLEAR`, which now means more than a deletion. |
| The same graph with other labels for its blank nodes, or with repeated lines, counts as changed, and ends the edits. | the same for labels | "Unchanged" is judged on the rows as they were sent. |
| `--rules` takes a pipe without `# end`, so rules that are cut after a whole rule give a smaller closure. | the same | Data, updates and shapes got the check, and rules did not. |
| `--exec` saves although a step has failed on the left of `&&`, in `<(...)`, or in a `$(...)` that is an argument. | had no `--exec` | A shell does not stop for those, and the guide promised "any step". |
| A deletion with `CONCAT("@", LANG(?l)) != "@en-GB"` takes the label in `en-GB`. | the same | Tags are stored in lower case, and case is ignored only where a value is known to be a tag. |

The empty file was mended in a51099c3. Each of the others that is still open has a test among [the known issues](../docs/known-issues.md).

## What held
- **Releases of several files.** Their order, names and compression, a comment, and one file in place of two made no difference, and edits stayed, also over a purge and for a file of 9 MB.
  A part that was missing, a folder, a cut archive, a page of HTML, a patch or a quad of another graph was refused. Labels stayed local to a file, and `--one-scope` joined only the written ones.
  An import that was broken or empty stopped the whole release.
- **The check for a failed download** held over HTTP, in a draft, at publication, after a purge, for a source's first release, and when a few rows were repeated many times.
- **Repeated files and patches** were refused whenever some row had been undone: by a batch that still waited, in a draft, among blank nodes, and after a purge. `--again` doubled no blank node.
- **Ids.** A draft's id was refused in the live data and in another draft. A withdrawn or replaced release's id was refused by the command.
- **Pipes.** Stdin, `/dev/stdin`, `<(...)` and named pipes were refused without their last line, as were gzip, xz and bzip2 less their last four bytes, and a `# end` in the middle.
- **A cluster that 0.5 had filled** took the same job again without a change, and kept its edit and its supplement. Its OBO file with punctuation in an id was refused until a choice was made.
- **Datasets.** Inserts, patches, quads, `DROP`, `MOVE`, a withdrawal and an import that reached outside the dataset were refused, and a `DELETE` without a graph spared the others.
- **Reads** refused unknown parameters in the address and in a form. Five commands refused `--at` before the first version. `diff --asserted` and `--inferred` were right for a triple that also follows, for a withdrawal and in a dataset.
- **Language tags** were compared rightly in 20 of 21 ways. A shape's query found an alias in patterns, paths, `=`, `IN`, `sameTerm` and computed IRIs. Empty shapes and rules were refused.
- **`owl:Thing` and datatypes.** Of 37 small ontologies under `owl-rl` and `owl-el`, each gave the expected fact or contradiction, listed what it ignored, or met a limit that the manual states.
- **OBO, SSSOM and RDF/XML** gave the same triples with each kind of line end and with a byte order mark. UTF-16 was refused with a clear error.

## What is as documented or harmless, and may still surprise
- Under `--infer`, `STR(?drug)` of a term from the data is its canonical name. So a shape that forbids a namespace stops finding a term once that has an alias which sorts earlier.
- In `(tessera export; a command that fails) | tessera ingest -`, the first command's `# end` vouches for the whole pipe.
- An SSSOM confidence such as `0,3` is kept as a string without a warning, so a comparison with a number passes over it.
- `tessera batches ID` writes a patch into a pipe without `# end`, so `ingest` needs `--unframed` for it.

## A wrong guess
`owl-el` seemed to miss a superclass of `owl:Thing` and `someValuesFrom xsd:decimal`, without listing either. But it derives nothing about individuals at all, as its page says.

## A second reading of the changed tests
No change under `faults/` from cb474036 to 550ae060 makes a test less strict, and neither does b9f17b42.
- `--unframed` and the removal of a last `# end` change no triple that is compared.
- `--accept-old-disks` lifts only the new refusal for want of an archive. The salvage that must fail has it too, and so still has to fail for its damaged record, which it must name.
- The costly OBO file again has a million cross-references, and the same refusal is required. Its earlier text is now one long id, which was read in under a second.
