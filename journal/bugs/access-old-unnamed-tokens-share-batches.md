# Unnamed tokens of release 0.4 still shared their batches

**Found as** what [the first fix](access-unnamed-writers-share-batches.md) left. Release 0.4 named such a token `token-RIGHTS~RANDOM`, and all with the same rights had one holder. Our advice to renew one under its own name kept that going.

**Fix.** A token with such a name gets 401, and `tessera token` does not issue one. The error says which name keeps the old batches, for the one writer who is to have them.

We first meant to make the whole name the holder. But a batch's stored id ends in a hash of its holder, so each such job's next retry would silently have become a second batch.

**Test.** `a_token_whose_made_up_name_shares_batches_is_refused`.

**Cost.** Those tokens must be issued again.
