# A secret of one byte was accepted

**Shown by** `security-short-secret-accepted`. **Cause:** there was only a warning.

**Fix.** A secret file of under 16 bytes is refused, by nodes and by `tessera token`.

**Test.** `a_secret_that_can_be_guessed_is_refused`. **Cost:** a cluster with such a secret needs a new one, and new tokens, to upgrade.
