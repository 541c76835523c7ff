//! Measures ways to take terms from a chunk to a dictionary: `terms FILE...`
#![allow(unsafe_code, clippy::all, clippy::too_many_lines)]
mod old;
mod v2;
use std::{collections::BTreeMap, hint::black_box};
use tessera_rdf::{packing::*, *};
use tessera_store::*;
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
unsafe extern "C" {
    fn clock_gettime(clock: i32, time: *mut [i64; 2]) -> i32;
}
fn now() -> f64 {
    let mut t = [0; 2];
    unsafe { clock_gettime(3, &mut t) };
    t[0] as f64 * 1e9 + t[1] as f64
}
#[derive(Default)]
struct Sums(BTreeMap<&'static str, (f64, f64)>);
impl Sums {
    fn time<T>(&mut self, name: &'static str, work: impl FnOnce() -> (T, usize)) -> T {
        let start = now();
        let (result, bytes) = work();
        let sum = self.0.entry(name).or_default();
        sum.0 += now() - start;
        sum.1 += bytes as f64;
        result
    }
}
const P: usize = 32;
fn main() {
    let mut table = BTreeMap::<&str, String>::new();
    for path in std::env::args().skip(1) {
        let source =
            Source::open(&[path.clone().into()], BadLines::Refuse).unwrap().with_piece_bytes(32 << 20);
        let (mut s, mut triples, layout) = (Sums::default(), 0, Layout::new(P));
        let (mut old_wire, mut new_wire) = (vec![Vec::new(); P], vec![Vec::new(); P]);
        let mut fast = zstd::bulk::Compressor::new(-1).unwrap();
        while let Some(chunk) = source.next_chunk().unwrap() {
            triples += chunk.triples.len();
            s.time("0 terms x100", || ((), 100 * chunk.terms.len()));
            let bytes = s.time("4 new: encode", || {
                let b = chunk.encode();
                let n = b.len();
                (b, n)
            });
            let back = s.time("1 chunk: decode", || (Chunk::decode(&bytes).unwrap(), 0));
            assert!(back == chunk);
            let packed = s.time("4 new: decode", || (PackedChunk::decode(&bytes).unwrap(), 0));
            s.time("4 new: triples", || {
                (black_box(packed.triples.read(usize::MAX)).is_ok(), packed.triples.bytes())
            });
            let old = s.time("3 old: encode", || {
                let b = v2::encode(&chunk);
                let n = b.len();
                (b, n)
            });
            s.time("3 old: decode", || (black_box(Chunk::decode(&old)).unwrap(), 0));
            s.time("1 chunk: of which pack", || (black_box(PackedTerms::new(chunk.terms.iter(), true)), 0));
            let lists = s.time("3 old: route", || {
                let mut l = vec![Vec::new(); P];
                for t in chunk.terms.iter() {
                    let l = &mut l[layout.partition_of(t)];
                    l.extend_from_slice(t);
                    l.push(b'\n');
                }
                (l, 0)
            });
            s.time("3 old: zstd", || {
                let mut n = 0;
                for (l, w) in lists.iter().zip(&mut old_wire) {
                    let b = fast.compress(l).unwrap();
                    n += b.len();
                    w.push((b, l.len()));
                }
                ((), n)
            });
            let lists = s.time("4 new: route", || {
                let mut l = vec![(PackedTerms::default(), vec![0; packed.terms.frames.len()]); P];
                packed.terms.for_each_text(|t, text| {
                    let (l, n) = &mut l[layout.partition_of(text)];
                    let f = t.record.frame as usize;
                    if n[f] == 0 {
                        l.frames.push(packed.terms.frames.get(f));
                        n[f] = l.frames.len() as u32;
                    }
                    l.push(n[f] - 1, t);
                });
                (l, 0)
            });
            s.time("4 new: zstd", || {
                let mut n = 0;
                for ((l, _), w) in lists.into_iter().zip(&mut new_wire) {
                    let b = l.to_bytes();
                    n += b.len();
                    w.push(b);
                }
                ((), n)
            });
        }
        let mut un = zstd::bulk::Decompressor::default();
        let mut distinct = Interner::default();
        for (old_wire, new_wire) in old_wire.iter().zip(&new_wire) {
            distinct.clear();
            s.time("3 old: unzstd, number", || {
                (
                    old_wire.iter().for_each(|(b, n)| {
                        drop(black_box(distinct.intern_lines(&un.decompress(b, *n).unwrap())))
                    }),
                    0,
                )
            });
            let terms = Vec::from_iter(distinct.terms().iter());
            s.time("3 old: dictionary", || {
                let p = old::Packer::train(&terms);
                let mut out = p.table();
                let mut index = Vec::new();
                let mut valued = Vec::new();
                for (i, t) in terms.iter().enumerate() {
                    let (n, r) = p.pack(t);
                    out.extend([r.len() as u8, n]);
                    out.extend(r);
                    index.push(term_hash(t) << 32 | i as u64);
                    valued.extend(tessera_expression::ValueKey::of(t).map(|k| k.position));
                }
                index.sort_unstable();
                valued.sort_unstable();
                let run: SortedRun = index
                    .iter()
                    .map(|b| Entry::new(Id::MIN, Id::from_bits(b >> 32), Id::from_bits(b << 32 >> 32)))
                    .collect();
                let n = out.len() + run.memory_bytes() as usize;
                ((), n)
            });
            let list = s.time("4 new: unzstd, hash", || {
                let mut list = TermList::default();
                for b in new_wire {
                    list.append(&PackedTerms::from_bytes(b).unwrap());
                }
                (list, 0)
            });
            let (list, _) = s.time("4 new: distinct", || (list.into_distinct(), 0));
            let dictionary = s.time("4 new: dictionary", || {
                let d = Dictionary::of_listed(0, &list, |_| true, true);
                let n = d.memory_bytes() as usize;
                (d, n)
            });
            let partition = Partition::new(0, vec![Segment { dictionary, ..Segment::default() }.into()]);
            let ids = s.time("5 look up all", || (partition.ids_of_listed(&list), 0));
            assert_eq!(ids.len(), terms.len());
            let ids = Vec::from_iter(ids.into_iter().map(Option::unwrap));
            partition.texts(&ids, |i, text| assert_eq!(text, terms[i]));
        }
        for (name, prefix) in [("3 old, all", "3"), ("4 new, all", "4")] {
            let sum = s.0.iter().filter(|it| it.0.starts_with(prefix)).map(|it| it.1.0).sum();
            s.0.insert(name, (sum, 0.0));
        }
        *table.entry("").or_default() += &format!("{:>13.11}", path.rsplit('/').next().unwrap());
        for (name, (ns, bytes)) in s.0 {
            *table.entry(name).or_default() +=
                &format!("{:7.0} {:5.1}", ns / triples as f64, bytes / triples as f64);
        }
    }
    for (name, row) in table {
        println!("{name:32}{row}");
    }
}
