//! Compiles the allocator without its large pages, with which a run takes up to 40% more memory (journal/speed.md).
//!
//! `libmimalloc-sys` takes that setting only from `CFLAGS`, which `cargo install --git` does not read from `.cargo/config.toml`.
//! So its source is compiled here again. The linker meets this copy first, and then needs nothing of the other.

use std::{env, path::PathBuf};

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    let include = PathBuf::from(env::var_os("DEP_MIMALLOC_INCLUDE_DIR").expect("libmimalloc-sys sets it"));
    cc::Build::new()
        .file(include.join("../src/static.c"))
        .include(&include)
        .define("MI_ENABLE_LARGE_PAGES", "0")
        // MIMALLOC_VERBOSE=1 prints this, which tells the copies apart.
        .define("MI_GIT_DESCRIBE", "no_large_pages")
        .define("MI_DEBUG", "0")
        .define("MI_BUILD_RELEASE", None)
        .define("NDEBUG", None)
        .flag_if_supported("-ftls-model=initial-exec")
        .warnings(false)
        .compile("allocator");
}
