# `cargo install --git` built another allocator than was tested

**Found by** the review of 0.4, by reading.

**Cause.** The allocator's large pages, which cost a run [26 to 42% more memory](../speed.md), were turned off by `CFLAGS` in `.cargo/config.toml`. `cargo install --git` does not read that file, and a user's own `CFLAGS` replace it.

**Options.** The allocator has no such setting at run time, and its crate has no feature for it. A copy of that crate would put its C source in this repository. To fail the build would end that way to install.

**Fix.** `crates/cli/build.rs` compiles the crate's source once more with the setting, and the linker takes that copy. The Python package still relies on the file, which `pip` does read.

**Test.** `the_allocator_is_built_without_large_pages_whatever_cargo_is_told` asks the binary which copy it has.

**Cost.** Some seconds in a first build.
