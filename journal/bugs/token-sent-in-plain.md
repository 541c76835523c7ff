# A token was sent in plain

**Shown by** `security-token-sent-in-plain`. **Cause:** an address without a scheme always meant `http://`.

**Fix.** It means `https://` if authorities are given, or if another address says so. That goes for the default address too. An explicit `http://` is obeyed.

**Test.** The last line of `clients_can_use_tls`.
