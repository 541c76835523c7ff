# `admin remove` took the wrong one of two members with one address

**How it showed.** `consensus-remove-wrong-node`: a live node had moved to a dead one's address, and removing that address retired the live one.

**Cause.** The command took the first member with the address.

**Fix.** `admin remove` and `admin drain` refuse such an address, list the members that have it, and ask for a number.

**Test.** `an_address_that_two_members_have_names_neither` (membership).
