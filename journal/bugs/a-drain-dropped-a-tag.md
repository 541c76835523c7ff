# A drain dropped a tagged version whose files all existed

**Found** by the review of 0.4, with `drain-drops-tagged-version`. A draining node and one other were away for a few seconds too long, and the tag answered 410 for good.

**Cause.** A closure was given up if all holders of a segment were gone and one was draining. The flag was taken to mean a removal, but a drain sets it too, and the other holder was not asked.

**Fix.** A closure is beyond repair only once each holder of some segment has said that it lacks it, or has been removed. A removal never needed the shortcut. While a tagged version waits for such holders, the status counts its segments as missing.

**Test.** `an_earlier_version_is_kept_while_its_holders_may_return`, in `catalog/tests/refusals.rs`. It used to assert the bug.
