//! Measures each step of staging on one core, and gives its least time in three turns: `staging FILE PIECE_KIB...`

use std::time::Instant;

use tessera_difference::{Hasher, Part};
use tessera_rdf::{Budget, Format, Pieces, Scope};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Outcome<T> = Result<T, Box<dyn std::error::Error>>;

fn main() -> Outcome<()> {
    let mut arguments = std::env::args().skip(1);
    let path = std::path::PathBuf::from(arguments.next().ok_or("name a file")?);
    println!("piece KiB, then ns a row: read, parse, hash and pack, write, seal, read back");
    for kibibytes in arguments {
        let turns =
            (0..3).map(|_| stage(&path, kibibytes.parse::<usize>()? << 10)).collect::<Outcome<Vec<_>>>()?;
        let least = (0..6).map(|step| turns.iter().map(|it| it[step]).fold(f64::MAX, f64::min));
        println!("{kibibytes:>6} {:.0?}", Vec::from_iter(least));
    }
    Ok(())
}

fn stage(path: &std::path::Path, piece_bytes: usize) -> Outcome<[f64; 6]> {
    let ((format, compression), scope) =
        (Format::of_path(path)?, Scope::of_batch("b").in_graph(Some("x:graph"))?);
    let pieces = Pieces::new(std::fs::File::open(path)?, format, compression, scope, &Budget::unlimited());
    let (mut pieces, hasher) = (pieces.with_piece_bytes(piece_bytes), Hasher::new([1; 16]));
    let (mut part, mut seconds) = (Part::new(&std::env::temp_dir(), 100 << 20), [0.0; 6]);
    while let Some(piece) = timed(&mut seconds[0], || pieces.next()) {
        let chunk = timed(&mut seconds[1], || piece?.parse())?;
        let hashed = timed(&mut seconds[2], || hasher.hash(chunk))?;
        timed(&mut seconds[3], || part.push(&hashed))?;
    }
    let part = timed(&mut seconds[4], || part.seal(&hasher))?;
    timed(&mut seconds[5], || part.chunks().try_for_each(|chunk| chunk.map(drop)))?;
    Ok(seconds.map(|it| 1e9 * it / part.rows() as f64))
}

fn timed<T>(seconds: &mut f64, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *seconds += start.elapsed().as_secs_f64();
    result
}
