# A proxy changed the group of a grant

**Found by** an independent test of 0.6, with `proxy-grant-of-group-with-slash-is-not-removed`. Behind an nginx that decodes paths, `admin grant /study --remove` exited with 0 and left the grant, and `admin grant /lab` let in the group `lab`.

**Cause.** The name travelled only in the path, where the proxy merged its slash with the one before.

**Fix.** `grant` and `revoke` send the name in the query too, and the node refuses a request in which the two differ. Checking the answer would have come too late, as the wrong group has its rights by then. Behind such a proxy these names fail, and have to be sent to a node.

**Test.** `a_name_that_was_changed_on_its_way_is_refused`.
