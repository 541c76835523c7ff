# Lines that end in a carriage return alone were not cut

**Shown by** `input-carriage-returns-drop-the-file`: an OBO file became the value of its first tag, and in N-Triples one bad line took the good ones with it.

**Cause.** Lines were cut only at LF: in OBO, N-Triples and N-Quads, and also in SSSOM's metadata and where a syntax is told from its first line.

**Fix.** One reader, `rdf/line_ends`, turns each lone CR into LF before anything looks for lines. Offsets stay, so files are still read in parallel. Such a file is
also no longer one line of over 16 MiB, which `--skip-bad-lines` skipped whole.

**Tests.** `a_line_may_end_in_a_carriage_return` in `owl/tests/syntaxes`, and `a_bad_line_takes_no_others_with_it_however_lines_end` in `rdf/tests/reading`.
`a_stream_is_cut_to_fit_its_budget_or_refused` expected 50,000 lines with CR to be refused as one line. They are now read, and a line of control characters takes their place.

**Cost.** One more `memchr` over the input. A stray CR inside a line of OBO now ends that line, as in the OWL API.
