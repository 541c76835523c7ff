# A batch that was cut behind a gateway was taken for whole

**Found by** an independent test of the fixes. [A fix](client-cut-answer-behind-nginx-is-taken-for-whole.md) had left it, and had made `batches ID` and `verify` fail behind a proxy without chunks.

**Cause.** Only answers of a version were compressed, so the others could not show their end.

**Fix.** Every streamed answer without a length is compressed, if the client accepts that.

**Test.** `a_streamed_answer_is_compressed_though_it_is_of_no_version`.
