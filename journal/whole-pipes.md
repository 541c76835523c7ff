# A pipe must show that it is whole

**The problem.** A writer that dies at the end of a line gives its reader the same bytes and the same end of file as one that has finished. So `zcat dump | tessera ingest --replace -` could replace a graph by half of itself, with status 0.
The journal had this down as something that [tessera cannot tell](repeating-a-file.md#what-tessera-cannot-tell). That is true of a bare pipe, and no reason to take one.

| a pipe is taken if | why that is proof |
|---|---|
| it is compressed | The stream has a closing mark and a checksum. |
| its last line is `# end` | A comment in N-Triples, Turtle, RDF Patch and SPARQL, so other readers do not mind it. |
| its syntax has a closing mark | XML, JSON-LD and the functional syntax. The parser refuses a cut one anyway. |
| `--exec COMMAND` writes it, and no step fails | The writer is then tessera's child. |
| `--unframed` is given | The user vouches for it. |

What counts is what the descriptor is, and not what it is called. So `-`, `/dev/stdin`, a FIFO and `<(...)` are alike, and `< FILE` and a terminal need nothing.
The check is a reader that fails where it would have ended. So each command that reads a pipe gets it from one place, and treats it as any other failed read: nothing is saved.

**Where tessera writes the line.** Only into a pipe or a socket, and only after success. Writing it always would change every exported file, and with that the ids of the batches made from them.
A program that captures tessera's output does see the line. That broke our own tests and benchmarks which counted lines, and is the main cost.

**What stays.** `gzip` closes its stream properly when its own input is cut, and `writer; echo '# end'` frames a failure: it must be `&&`. A pipe of `--rules` has only the last line to show.
A plain file that was cut at a line's end is still taken, unless the check for a failed download stops it.

**Steps that the shell passes over.** `bash -e -o pipefail` goes on after a failure left of `&&`, in `<(...)`, in a `$(...)` that is an argument, and in the background.

| option | |
|---|---|
| An `ERR` trap that subshells inherit | It does not run left of `&&` either. |
| Refuse those constructs | It takes a parser for bash, or refuses `awk 'a && b'`. |
| No shell, and tessera runs a pipeline itself | Sound, but without globs, variables and loops. |
| **A `DEBUG` trap that sees the status before each command** | Chosen. It cannot tell `a \|\| b` from `a && c; b`, so both fail, unless `b` is `true`. That is right anyway: `a` may have written half a dump. |

The first version missed `<(cat missing)`: bash turns a subshell into its last command unless a trap is set that subshells inherit. So there is an empty `ERR` trap.
A subshell reports through a file, since a signal to the main shell could come after that has been reaped. Without bash there is no `--exec`: `sh` would miss every step of a pipeline but the last.
A script that the command calls answers for its own steps.
