//! Takes releases in turn, on one thread, and prints what each costs for a delivered triple.
//!
//! `nights RELEASE...`, where each is a file or a folder of files. Scratch files go to `TMPDIR`. `MEMORY_MIB` (128), `RANGES` (4) and
//! `PIECE_MIB` (8) set the memory, the number of ranges and the text behind one chunk.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::PathBuf;

use rustix::time::{ClockId, clock_gettime};
use tessera_difference::local::{Head, compare};
use tessera_difference::{Plan, Side, StoredChunk};
use tessera_rdf::{Scope, Source};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// On Linux, how much this process has written.
fn written_bytes() -> f64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap_or(f64::NAN)
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |value| value.parse().expect("a number"))
}

fn stored_bytes(head: &Head) -> f64 {
    head.iter().flatten().map(|chunk| chunk.encoded.len() + size_of_val(&*chunk.gone)).sum::<usize>() as f64
}

fn main() -> io::Result<()> {
    let mut head = Head::new();
    for (night, release) in std::env::args_os().skip(1).map(PathBuf::from).enumerate() {
        let paths: Vec<_> = match release.is_dir() {
            true => release.read_dir()?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
            false => vec![release.clone()],
        };
        let open = |(file, path): (usize, &PathBuf)| {
            let source = Source::of_batch(path, Scope::of_batch(&format!("{night}/{file}")))?;
            Ok(source.without_patches()?.with_piece_bytes(setting("PIECE_MIB", 8) << 20))
        };
        let sources: Vec<_> = paths.iter().enumerate().map(open).collect::<io::Result<_>>()?;
        let (began, written_before, parsing_ns) = (cpu_ns(), written_bytes(), &Cell::new(0.0));
        let files = sources.into_iter().map(|source| {
            std::iter::from_fn(move || {
                let (began, chunk) = (cpu_ns(), source.next_chunk());
                parsing_ns.set(parsing_ns.get() + cpu_ns() - began);
                chunk.map_err(io::Error::from).transpose()
            })
        });
        let key = bytemuck::cast([0, 1].map(|half| RandomState::new().hash_one(half)));
        let plan = Plan { key, readers: 4, ranges: setting("RANGES", 4) as u32 };
        let difference =
            compare(plan, &head, files, &std::env::temp_dir(), setting("MEMORY_MIB", 128) << 20)?;
        let (all_ns, tally) = (cpu_ns() - began, difference.tally);

        let rows = tally.rows(Side::New).max(1) as f64;
        let came: usize =
            difference.came.iter().flatten().map(StoredChunk::row_count).sum::<io::Result<_>>()?;
        let went: usize = difference.went.iter().map(|(_, went)| went.rows.len()).sum();
        let bytes_before = stored_bytes(&head);
        difference.apply(&mut head);
        println!(
            "{}: {rows} rows, {came} came, {went} went, {} oversized; for each row {:.0} ns, of which {:.0} to unpack and parse; \
             {:.1} bytes exchanged, {:.1} spilled, {:.3} stored",
            release.display(),
            tally.oversized,
            all_ns / rows,
            parsing_ns.get() / rows,
            16.0 * tally.entries().iter().sum::<u64>() as f64 / rows,
            (written_bytes() - written_before) / rows,
            (stored_bytes(&head) - bytes_before) / rows,
        );
    }
    Ok(())
}
