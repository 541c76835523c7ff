# `export --dataset` of a dropped version asked whether the server is a tessera node

The record of a dataset's version that is no longer kept has no size and no rules, since those go with the closure. The commands read the whole record only to learn its number, and failed to parse it.
It was found with a tag that had outlived a purge, but held for every dropped version, and for `diff` and `verify` too.

They now read the number alone, so the node's own refusal is shown. Defaults for the two fields would have let some other command print a size of 0.
