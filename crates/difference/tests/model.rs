//! Seeded releases, against a model that finds each structure's least form by trying every order of its nodes.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_difference::local::{Difference, Head, compare};
use tessera_difference::{Entry, Part, Plan, Range, Reader, Side, StoredChunk, Tally, Text};
use tessera_rdf::{Action, Chunk, ChunkBuilder};

/// Subject, predicate, object and graph. The unnamed graph is empty.
type Row = [String; 4];
/// A row or a structure, whose labels mean something only within it.
type Unit = Vec<Row>;

fn row(subject: &str, predicate: &str, object: &str) -> Row {
    [subject, predicate, object, ""].map(str::to_owned)
}

fn is_blank(term: &str) -> bool {
    term.starts_with('_')
}

fn nodes_of(rows: &[Row]) -> BTreeSet<&String> {
    rows.iter().flatten().filter(|term| is_blank(term)).collect()
}

/// Of so few terms that units are often equal, or differ in one place.
fn random_unit(random: &mut Rng) -> Unit {
    let (nodes, terms) = ([0, 0, 1, 2, 3, 4, 5][random.usize(..7)], random.u32(1..4));
    let iri = |random: &mut Rng| format!("<e:{}>", random.u32(..terms));
    let mut ends =
        Vec::from_iter((1..nodes).map(|node| [format!("_:{node}"), format!("_:{}", random.u32(..node))]));
    for _ in 0..random.u32(u32::from(nodes < 2)..4) {
        let end =
            |random: &mut Rng, blank| if blank { format!("_:{}", random.u32(..nodes)) } else { iri(random) };
        let is_link = nodes > 0 && random.bool();
        ends.push([end(random, nodes > 0), end(random, is_link)]);
    }
    Vec::from_iter(ends.into_iter().map(|mut ends| {
        random.shuffle(&mut ends);
        let [subject, object] = ends;
        [subject, iri(random), object, if random.u8(..8) == 0 { iri(random) } else { String::new() }]
    }))
}

/// The rows of some files, with new labels, repeats, and in any order.
fn deliver(units: &[Unit], night: usize, random: &mut Rng) -> Vec<Vec<Row>> {
    let mut files = vec![Vec::new(); random.usize(1..4)];
    let count = files.len();
    for (number, unit) in units.iter().enumerate() {
        let (home, salt) = (random.usize(..count), random.u32(..));
        for row in unit {
            let label = |term: &String| {
                if is_blank(term) { format!("{term}x{night}x{number}x{salt}") } else { term.clone() }
            };
            for _ in 0..if random.u8(..6) == 0 { random.u8(2..4) } else { 1 } {
                let file = if row.iter().any(|term| is_blank(term)) { home } else { random.usize(..count) };
                files[file].push(row.each_ref().map(label));
            }
        }
    }
    files
        .iter_mut()
        .filter(|_| random.bool())
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|rows| random.shuffle(rows));
    files
}

fn chunk_of(rows: &[Row]) -> Chunk {
    let mut builder = ChunkBuilder::default();
    for [subject, predicate, object, graph] in rows {
        let graph = (!graph.is_empty()).then_some(graph.as_bytes());
        builder.push(Action::Add, graph, [subject, predicate, object].map(String::as_bytes));
    }
    builder.finish()
}

fn rows_of(chunk: &Chunk) -> Vec<Row> {
    let text = |at: u32| String::from_utf8(chunk.terms.get(at as usize).to_vec()).unwrap();
    let rows = chunk.changes().flat_map(|(_, graph, triples)| {
        triples.iter().map(move |&[s, p, o]| [text(s), text(p), text(o), graph.map(text).unwrap_or_default()])
    });
    rows.collect()
}

fn stored(head: &Head) -> BTreeSet<Row> {
    head.iter().flatten().flat_map(|chunk| rows_of(&chunk.rows().unwrap())).collect()
}

fn night(head: &Head, files: &[Vec<Row>], memory_bytes: usize, random: &mut Rng) -> Difference {
    let plan =
        Plan { key: random.u128(..).to_le_bytes(), readers: random.u32(1..4), ranges: random.u32(1..6) };
    let all: usize = files.iter().map(Vec::len).sum();
    let cuts = [1 + all / 300, 2 + all / 30, 1 + all];
    let files = files.iter().map(|rows| rows.chunks(cuts[random.usize(..3)]).map(|rows| Ok(chunk_of(rows))));
    compare(plan, head, files, tempfile::tempdir().unwrap().path(), memory_bytes).unwrap()
}

fn least_form(rows: &[Row], order: &mut Vec<String>) -> Unit {
    let unranked = Vec::from_iter(nodes_of(rows).into_iter().filter(|node| !order.contains(node)));
    let forms = unranked.into_iter().map(|node| {
        order.push(node.clone());
        let form = least_form(rows, order);
        order.pop();
        form
    });
    forms.min().unwrap_or_else(|| {
        let rank = |term: &String| {
            order.iter().position(|it| it == term).map_or(term.clone(), |at| format!("_:{at}"))
        };
        Vec::from_iter(BTreeSet::from_iter(rows.iter().map(|row| row.each_ref().map(rank))))
    })
}

/// How often the `rows` have each unit.
fn census(rows: &BTreeSet<Row>) -> BTreeMap<Unit, usize> {
    let (mut units, mut counts) = (Vec::<Unit>::new(), BTreeMap::new());
    for row in rows {
        let joined = units
            .extract_if(.., |unit| unit.iter().flatten().any(|term| is_blank(term) && row.contains(term)));
        let unit = joined.flatten().chain([row.clone()]).collect();
        units.push(unit);
    }
    units.iter().for_each(|unit| *counts.entry(least_form(unit, &mut Vec::new())).or_default() += 1);
    counts
}

fn surplus(one: &BTreeMap<Unit, usize>, other: &BTreeMap<Unit, usize>) -> BTreeMap<Unit, usize> {
    let more =
        |(unit, count): (&Unit, &usize)| (unit.clone(), count.saturating_sub(*other.get(unit).unwrap_or(&0)));
    one.iter().map(more).filter(|(_, count)| *count > 0).collect()
}

#[test]
fn exactly_the_units_that_differ_come_and_go() {
    for seed in 0..40 {
        let (random, mut units, mut head) = (&mut Rng::with_seed(seed), Vec::<Unit>::new(), Head::new());
        for number in 0..6 {
            let loss = [0, 10, 10, 100][random.usize(..4)];
            units.retain(|_| random.u8(..100) >= loss);
            for _ in 0..random.usize(..40) {
                let twin = random.choice(&units).cloned().filter(|_| random.u8(..4) == 0);
                units.push(twin.unwrap_or_else(|| random_unit(random)));
            }
            let files = deliver(&units, number, random);
            let difference = night(&head, &files, [2_560, 1 << 20][random.usize(..2)], random);
            let (before, came) = (stored(&head), stored(&difference.came));
            let went = BTreeSet::from_iter(difference.went.iter().flat_map(|(_, went)| rows_of(&went.patch)));
            let (old, new) = (census(&before), census(&files.concat().into_iter().collect()));
            assert_eq!(census(&came), surplus(&new, &old), "seed {seed}, night {number}");
            assert_eq!(census(&went), surplus(&old, &new), "seed {seed}, night {number}");

            difference.apply(&mut head);
            assert_eq!(stored(&head), &(&before - &went) | &came);
            assert_eq!(census(&stored(&head)), new);
            for chunk in head.iter_mut().flatten().filter(|_| random.u8(..4) == 0) {
                *chunk = StoredChunk::new(&chunk.rows().unwrap());
            }
        }
    }
}

fn linked(links: impl IntoIterator<Item = (usize, usize)>) -> Unit {
    links.into_iter().map(|(from, to)| row(&format!("_:{from}"), "<e:next>", &format!("_:{to}"))).collect()
}

#[test]
fn a_large_or_regular_structure_stays_until_one_link_turns() {
    let cases = [
        ("a list of equal items", linked((0..20_000).map(|it| (it, it + 1)))),
        ("equal siblings", linked((1..5_000).map(|it| (0, it)))),
        ("a full tree", linked((2..4_096).map(|it| (it / 2, it)))),
        ("a ring", linked((0..5_000).map(|it| (it, (it + 1) % 5_000)))),
        (
            "diamonds at a hub",
            linked(
                (1..999)
                    .flat_map(|it| [1, 2].map(|side| [(0, 3 * it + side), (3 * it + side, 3 * it)]))
                    .flatten(),
            ),
        ),
        (
            "a torus",
            linked((0..1_600).flat_map(|it| [(it, (it + 40) % 1_600), (it, it / 40 * 40 + (it + 1) % 40)])),
        ),
        ("a wheel", linked((1..=50).flat_map(|it| [(0, it), (it, 50 + it), (it, 51 + it % 50)]))),
        ("all to all", linked((0..900).map(|it| (it / 30, 30 + it % 30)))),
    ];
    for (case, mut unit) in cases {
        let (random, mut head) = (&mut Rng::with_seed(1), Head::new());
        for number in 0..5 {
            if number == 4 {
                unit[7].swap(0, 2);
            }
            let difference = night(&head, &deliver(&[unit.clone()], number, random), 8 << 20, random);
            let counts = [stored(&difference.came).len(), usize::from(!difference.went.is_empty())];
            assert_eq!(
                counts,
                [[unit.len(), 0], [0, 0], [0, 0], [0, 0], [unit.len(), 1]][number],
                "{case}, {number}"
            );
            difference.apply(&mut head);
            assert_eq!(stored(&head).len(), unit.len(), "{case}");
        }
    }
}

#[test]
fn two_rings_are_not_one_ring_and_any_number_of_equal_structures_each_count() {
    let (random, mut head) = (&mut Rng::with_seed(2), Head::new());
    let ring = |length| linked((0..length).map(|it| (it, (it + 1) % length)));
    // (the release, rows that came, rows that the head then has)
    let nights = [
        (vec![ring(6)], 6, 6),
        (vec![ring(3); 2], 6, 6),
        (vec![ring(3); 9_000], 26_994, 27_000),
        (vec![ring(3); 8_999], 0, 26_997),
        (vec![], 0, 0),
    ];
    for (number, (units, came, left)) in nights.into_iter().enumerate() {
        let difference = night(&head, &deliver(&units, number, random), 100_000, random);
        assert_eq!(stored(&difference.came).len(), came);
        difference.apply(&mut head);
        assert_eq!(stored(&head).len(), left);
    }
}

#[test]
fn a_structure_beyond_the_memory_is_replaced_and_counted() {
    let (random, mut head) = (&mut Rng::with_seed(3), Head::new());
    let plan = Plan { key: [3; 16], readers: 1, ranges: 1 };
    let units = [linked([(0, 1)]), linked((0..100).map(|it| (it, it + 1))), linked([(0, 1), (1, 2)])];
    for (number, came) in [103, 100].into_iter().enumerate() {
        let rows = deliver(&units, number, random).concat();
        let file = rows.chunks(9).map(|rows| Ok(chunk_of(rows)));
        let difference = compare(plan, &head, [file], tempfile::tempdir().unwrap().path(), 2_560).unwrap();
        assert_eq!((stored(&difference.came).len(), difference.tally.oversized), (came, 1));
        difference.apply(&mut head);
        assert_eq!(stored(&head).len(), 103);
    }
}

#[test]
fn a_row_that_is_stored_twice_stays_or_goes_in_both_places() {
    let (random, rows) = (&mut Rng::with_seed(4), ["<e:a>", "<e:b>"].map(|it| row(it, "<e:p>", "<e:o>")));
    let mut head = vec![vec![StoredChunk::new(&chunk_of(&rows))]; 2];
    let difference = night(&head, &[rows[..1].to_vec()], 1 << 20, random);
    assert!(difference.came.is_empty());
    difference.apply(&mut head);
    assert!(head.iter().all(|part| part[0].gone == [1]));
}

/// A first release, in which one thing may go wrong.
fn load_with(fault: &str) -> std::io::Result<()> {
    let (plan, folder) = (Plan { key: [4; 16], readers: 1, ranges: 2 }, tempfile::tempdir()?);
    let release = |word| {
        let subjects = (0..40).map(|it| if it % 2 == 0 { format!("_:{it}") } else { format!("<e:{it}>") });
        chunk_of(&Vec::from_iter(subjects.map(|subject| row(&subject, "<e:p>", word))))
    };
    let (reader, mut part) = (Reader::new(plan, 0), Part::new(Side::New, folder.path(), 1 << 20));
    let mut ranges = [0, 1].map(|number| Range::new(plan, number, folder.path(), 1 << 20));
    let mut send = |range: u32, entries: &[Entry]| match fault {
        "an entry is lost" => ranges[range as usize].extend(&entries[1..]),
        "an entry comes twice" => ranges[range as usize].extend(&[entries, &entries[..1]].concat()),
        "the ranges are mixed up" => ranges[1 - range as usize].extend(entries),
        _ => ranges[range as usize].extend(entries),
    };
    let kept = release(if fault == "other text is kept" { "<e:b>" } else { "<e:a>" });
    part.push(reader.hash(Side::New, &release("<e:a>"), &[], &mut send)?, Text::Parsed(kept))?;
    let part = part.seal(&reader, &mut send)?;
    let (mut marks, mut tally) = (reader.marks(), Tally::default());
    for range in ranges {
        let is_lost = |entries: &[Entry], at| match fault {
            "a row's answer is lost" => at == 0,
            "a structure's answer is lost" => at == entries.len() - 1,
            _ => false,
        };
        tally.merge(range.finish(|_, entries| {
            (0..entries.len())
                .filter(|&at| !is_lost(entries, at))
                .try_for_each(|at| marks.extend(&entries[at..=at]))
        })?);
    }
    tally.merge(part.changes(&reader, &marks, |_| Ok(()))?);
    tally.check(u64::from(fault == "the head is not read"), 40)
}

#[test]
fn the_sums_notice_each_fault_between_the_two_ends() {
    load_with("none").unwrap();
    for fault in [
        "an entry is lost",
        "an entry comes twice",
        "the ranges are mixed up",
        "other text is kept",
        "a row's answer is lost",
        "a structure's answer is lost",
        "the head is not read",
    ] {
        assert!(load_with(fault).unwrap_err().to_string().contains("must be repeated"), "{fault}");
    }
}
