# The test of hanging disks failed now and then

**How it showed.** `only_one_long_call_is_a_hang` failed once in CI, with a hang where it expected none.

**Cause.** `hangs` looks at every thread of the process. A new test of the dictionary reads a file in the same process, and the quick looks used up that read's allowance.

**Fix.** The test has a process of its own, `store/tests/hangs.rs`, with the same assertions. The program is unchanged.
