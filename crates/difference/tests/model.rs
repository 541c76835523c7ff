//! Seeded releases, against a model that finds each structure's least form by trying every order of its nodes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use fastrand::Rng;
use tessera_difference::{
    Age, Entry, Gather, Hasher, Message, Part, Plan, Share, Since, Sums, Tally, Wanted, parts, scopes, wire,
};
use tessera_rdf::{Action, Chunk, ChunkBuilder, Operation, PackedChunk};

/// The chunks of each of its batches.
type Head = Vec<Vec<Chunk>>;
/// Subject, predicate, object and graph. The unnamed graph is empty.
type Row = [String; 4];
/// A row or a structure, whose labels mean something only within it.
type Unit = Vec<Row>;

/// Sums, with the key, the bytes and the age of each chunk that they were made of.
type Kept = (Vec<([u8; 16], Vec<u8>, Age)>, Arc<Sums>);

thread_local! {
    static KEPT: RefCell<Vec<Kept>> = RefCell::default();
    /// How often kept sums were used as they are, were used with later deletions, and were of no use.
    static USES: RefCell<[usize; 3]> = RefCell::default();
}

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
                if is_blank(term) {
                    format!("_:tsrb{night:024}_f{home}_{}x{number}x{salt}", &term[2..])
                } else {
                    term.clone()
                }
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

/// The rows of the `chunks` that take this `action`.
fn rows_that(action: Action, chunks: &[Chunk]) -> BTreeSet<Row> {
    chunks.iter().filter(|it| it.changes().all(|change| change.0 == action)).flat_map(rows_of).collect()
}

fn stored(head: &Head) -> BTreeSet<Row> {
    let after = |rows, batch: &Vec<Chunk>| {
        &(&rows - &rows_that(Action::Delete, batch)) | &rows_that(Action::Add, batch)
    };
    head.iter().fold(BTreeSet::new(), after)
}

/// A whole comparison on one thread, in which one thing may go wrong.
fn compare(
    (plan, memory_bytes): (Plan, usize),
    (head, is_exact): (&Head, bool),
    files: &[Vec<Chunk>],
    fault: &str,
) -> io::Result<(Vec<Chunk>, Tally)> {
    let (folder, hasher, nodes) = (tempfile::tempdir()?, Hasher::new(plan.key), plan.nodes as usize);
    let shares = Vec::from_iter((0..plan.nodes).map(|it| Share::new(plan, it, folder.path(), memory_bytes)));
    let uneven = Vec::from_iter(plan.key[..nodes].iter().map(|it| 1 + it % 5));
    shares.iter().for_each(|it| it.divide(&uneven));
    let post = |node: u32, message, entries: &[Entry]| {
        let (share, entries) = (&shares[node as usize], &wire::decode(&wire::encode(entries)).unwrap()[..]);
        match (fault, message) {
            ("an entry is lost", Message::Question) | ("an answer is lost", Message::Answer) => {
                share.receive(message, &entries[1..])
            }
            ("an entry comes twice", Message::Question) => {
                share.receive(message, &[entries, &entries[..1]].concat())
            }
            ("the nodes are mixed up", Message::Question) => {
                shares[1 - node as usize].receive(message, entries)
            }
            _ => share.receive(message, entries),
        }
    };
    let old = head
        .iter()
        .zip(1..)
        .flat_map(|(chunks, batch)| chunks.iter().map(move |it| (it, Age { batch, is_exact })));
    let texts = Vec::from_iter(head.iter().flatten().map(Chunk::encode));
    let old = Vec::from_iter(old.map(|(chunk, age)| (PackedChunk::decode(&chunk.encode()).unwrap(), age)));
    let mut read = Vec::new();
    let mut kept = KEPT.take();
    for part in parts(Vec::from_iter(old.iter().map(|it| scopes(&it.0).unwrap())).iter()) {
        if fault == "the head is not read" {
            continue;
        }
        let (share, chunks) =
            (&shares[read.len() % nodes], Vec::from_iter(part.iter().map(|at| old[*at].clone())));
        let made_of = Vec::from_iter(part.iter().map(|at| (plan.key, texts[*at].clone(), old[*at].1)));
        let is_for = |it: &&Kept| {
            made_of.starts_with(&it.0)
                && made_of.get(it.0.len()).is_none_or(|next| next.2.batch > it.0[it.0.len() - 1].2.batch)
        };
        let usable = kept.iter().rfind(is_for).map(|(own, sums)| {
            let later = &chunks[own.len()..];
            let mark = |at: &usize| (xxhash_rust::xxh3::xxh3_64(&texts[*at]), 0);
            let marks = Vec::from_iter(part[own.len()..].iter().map(mark));
            let since = share.since(sums, &marks, |at| Ok(later[at].0.clone()))?;
            USES.with_borrow_mut(|it| it[usize::from(!later.is_empty()) + usize::from(since.is_none())] += 1);
            io::Result::Ok(since.map(|since| (own.len(), sums.clone(), since)))
        });
        let (count, sums, since) = match usable.transpose()?.flatten() {
            Some(usable) => usable,
            None => {
                let sums =
                    Arc::new(share.sum(chunks.iter().cloned().map(Ok), |at| Ok(chunks[at].0.clone()))?);
                kept.push((made_of, sums.clone()));
                (chunks.len(), sums, Since::default())
            }
        };
        let ages = Vec::from_iter(chunks[..count].iter().map(|it| it.1));
        read.push((share.read_old(&sums, &ages, since, &post)?, part));
    }
    KEPT.set(kept);
    for chunks in files {
        let mut part = Part::new(folder.path(), memory_bytes);
        chunks.iter().try_for_each(|chunk| part.push(&hasher.hash(chunk.clone())?))?;
        read.push((shares[read.len() % nodes].read_new(Arc::new(part.seal(&hasher)?), &post)?, Vec::new()));
    }
    let (mut result, mut tally) = (Vec::new(), Tally::default());
    let mut gather = Gather::new(|chunk| Ok(chunk).map(|it| result.push(it)));
    if read.iter().any(|it| it.0.has_blank_nodes()) {
        shares.iter().try_for_each(|share| share.pair(true, &post, || Ok(())))?;
        read.iter().enumerate().try_for_each(|(number, it)| shares[number % nodes].narrow(&it.0, &post))?;
        shares.iter().for_each(Share::end_narrowing);
    }
    shares.iter().try_for_each(|share| share.pair(false, &post, || Ok(())))?;
    for (number, (read, part)) in read.iter().enumerate() {
        let mut picking = shares[number % nodes].picking(read, &post);
        while let Some(order) = picking.next_order()? {
            let picked = match part.get(order.number) {
                Some(at) => {
                    order.carry_out(old[at ^ usize::from(fault == "other text is read")].0.clone())?
                }
                None => picking.carry_out(&order)?,
            };
            gather.push(picking.accept(picked)?)?;
        }
        picking.finish()?;
        gather.cut()?;
    }
    shares.iter().try_for_each(|share| share.pair(false, &post, || Ok(())))?;
    for share in &shares {
        tally.merge(share.finish(|rows| gather.push(rows))?);
    }
    gather.cut()?;
    let [old_rows, new_rows] =
        [&head[..], files].map(|it| it.iter().flatten().map(|it| it.triples.len() as u64).sum());
    tally.check(old_rows, new_rows).map(|()| (result, tally))
}

fn plan(wanted: Wanted, random: &mut Rng) -> Plan {
    // Most nights have the key of the night before.
    let lasting = KEPT.with_borrow(|it| Some(it.last()?.0[0].0)).filter(|_| random.u8(..5) > 0);
    Plan {
        key: lasting.unwrap_or(random.u128(..).to_le_bytes()),
        salt: random.u128(..) | 1,
        nodes: random.u32(1..4),
        wanted,
    }
}

fn cut(files: &[Vec<Row>], random: &mut Rng) -> Vec<Vec<Chunk>> {
    let all: usize = files.iter().map(Vec::len).sum();
    let cuts = [1 + all / 300, 2 + all / 30, 1 + all];
    files.iter().map(|rows| rows.chunks(cuts[random.usize(..3)]).map(chunk_of).collect()).collect()
}

/// Adds the difference to the `head`, and gives the rows that came and went.
fn night(head: &mut Head, files: &[Vec<Row>], memory_bytes: usize, random: &mut Rng) -> [BTreeSet<Row>; 2] {
    let (plan, files) = (plan(Wanted::Difference, random), cut(files, random));
    let (batch, _) = compare((plan, memory_bytes), (head, random.u8(..4) > 0), &files, "").unwrap();
    let rows = [Action::Add, Action::Delete].map(|action| rows_that(action, &batch));
    head.push(batch);
    rows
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
        KEPT.take();
        let (random, mut units, mut head) = (&mut Rng::with_seed(seed), Vec::<Unit>::new(), Head::new());
        for number in 0..6 {
            let loss = [0, 10, 10, 100][random.usize(..4)];
            units.retain(|_| random.u8(..100) >= loss);
            for _ in 0..random.usize(..40) {
                let twin = random.choice(&units).cloned().filter(|_| random.u8(..4) == 0);
                units.push(twin.unwrap_or_else(|| random_unit(random)));
            }
            let files = deliver(&units, number, random);
            let (before, memory_bytes) = (stored(&head), [2_560, 1 << 20][random.usize(..2)]);
            let (old, new) = (census(&before), census(&files.concat().into_iter().collect()));
            let (came, went);
            if random.u8(..4) == 0 {
                let (plan, files) = (plan(Wanted::Whole, random), cut(&files, random));
                head = vec![compare((plan, memory_bytes), (&head, true), &files, "").unwrap().0];
                (came, went) = (&stored(&head) - &before, &before - &stored(&head));
            } else {
                [came, went] = night(&mut head, &files, memory_bytes, random);
            }
            assert_eq!(census(&came), surplus(&new, &old), "seed {seed}, night {number}");
            assert_eq!(census(&went), surplus(&old, &new), "seed {seed}, night {number}");
            assert_eq!(census(&stored(&head)), new);
        }
    }
    assert!(USES.take()[..2].iter().all(|it| *it > 20));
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
            let [came, went] = night(&mut head, &deliver(&[unit.clone()], number, random), 8 << 20, random);
            let counts = [came.len(), usize::from(!went.is_empty())];
            assert_eq!(
                counts,
                [[unit.len(), 0], [0, 0], [0, 0], [0, 0], [unit.len(), 1]][number],
                "{case}, {number}"
            );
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
        assert_eq!(night(&mut head, &deliver(&units, number, random), 100_000, random)[0].len(), came);
        assert_eq!(stored(&head).len(), left);
    }
}

#[test]
fn a_structure_beyond_the_memory_is_replaced_and_counted() {
    let (random, mut head) = (&mut Rng::with_seed(3), Head::new());
    let units = [linked([(0, 1)]), linked((0..100).map(|it| (it, it + 1))), linked([(0, 1), (1, 2)])];
    for (number, came) in [103, 100].into_iter().enumerate() {
        let file = deliver(&units, number, random).concat().chunks(9).map(chunk_of).collect();
        let (batch, tally) =
            compare((plan(Wanted::Difference, random), 2_560), (&head, true), &[file], "").unwrap();
        assert_eq!((rows_that(Action::Add, &batch).len(), tally.oversized), (came, 1));
        head.push(batch);
        assert_eq!(stored(&head).len(), 103);
    }
}

#[test]
fn a_row_that_is_stored_twice_may_go_and_come_and_only_changed_subjects_are_suspects() {
    let (random, rows) = (&mut Rng::with_seed(4), ["<e:a>", "<e:b>"].map(|it| row(it, "<e:p>", "<e:o>")));
    let mut head = vec![vec![chunk_of(&rows), chunk_of(&rows[1..])]];
    // (rows of the release, rows that are stored for it, suspects)
    for (count, changes, suspects) in [(1, 2, 2), (1, 0, 0), (2, 1, 5), (2, 0, 0), (1, 1, 5)] {
        let files = [vec![chunk_of(&rows[..count])]];
        let (batch, tally) =
            compare((plan(Wanted::Difference, random), 1 << 20), (&head, true), &files, "").unwrap();
        assert_eq!(
            (batch.iter().map(|it| it.triples.len()).sum::<usize>(), tally.suspects),
            (changes, suspects)
        );
        head.push(batch);
        assert!(stored(&head).iter().eq(&rows[..count]));
    }
}

#[test]
fn kept_sums_know_which_twin_has_gone_and_give_way_if_a_structure_goes_in_part_or_comes_back() {
    let label = |it: &str| format!("_:tsrb{:024}_{it}", 0);
    let twin = |it: &str| vec![row("<e:s>", "<e:p>", &label(it)), row(&label(it), "<e:q>", "<e:o>")];
    let deleting = |rows: &[Row]| {
        let operations = vec![Operation { action: Action::Delete, graph: None, triples: rows.len() as u32 }];
        vec![Chunk { operations, ..chunk_of(rows) }]
    };
    let longer = [twin("c"), vec![row(&label("c"), "<e:r>", "<e:o>")]].concat();
    let first = vec![chunk_of(&[twin("a"), twin("b"), longer.clone()].concat())];
    // (the later batches, whether the sums are of use, the rows that then go)
    let cases = [
        (vec![deleting(&twin("a"))], true, [twin("b"), longer.clone()].concat()),
        (vec![deleting(&twin("b")), deleting(&longer)], true, twin("a")),
        (vec![deleting(&twin("c"))], false, [twin("a"), twin("b")].concat()),
        (
            vec![deleting(&twin("a")), deleting(&longer), vec![chunk_of(&twin("a"))]],
            false,
            [twin("a"), twin("b")].concat(),
        ),
    ];
    let plan = Plan { key: [7; 16], salt: 1, nodes: 2, wanted: Wanted::Difference };
    for (later, is_of_use, went) in cases {
        KEPT.take();
        compare((plan, 1 << 20), (&vec![first.clone()], true), &[], "").unwrap().1.check(7, 0).unwrap();
        let (batch, _) =
            compare((plan, 1 << 20), (&[vec![first.clone()], later].concat(), true), &[], "").unwrap();
        assert_eq!(USES.take(), [0, usize::from(is_of_use), usize::from(!is_of_use)]);
        assert_eq!(rows_that(Action::Delete, &batch), went.into_iter().collect());
    }
}

#[test]
fn the_structures_of_a_subject_have_entries_only_if_it_has_changed() {
    let (random, mut head) = (&mut Rng::with_seed(8), Head::new());
    for (night, entries) in [(0, 100 + 2 * (100 + 1000)), (1, 2 * 100 + 2 * (1 + 1 + 10) + 2)] {
        let structure = |it: usize| {
            let (label, value) =
                (format!("_:tsrb{night:024}_{it}"), if it == 555 { 9999 * night } else { it });
            [row(&format!("<e:{}>", it / 10), "<e:p>", &label), row(&label, "<e:q>", &format!("<e:{value}>"))]
        };
        let files = [vec![chunk_of(&Vec::from_iter((0..1000).flat_map(structure)))]];
        let (batch, tally) =
            compare((plan(Wanted::Difference, random), 1 << 20), (&head, true), &files, "").unwrap();
        assert_eq!(tally.entries, entries, "night {night}");
        head.push(batch);
        assert_eq!(stored(&head).len(), 2000);
    }
}

#[test]
fn an_inexact_deletion_hides_no_row() {
    let (random, rows) = (&mut Rng::with_seed(5), [row("<e:a>", "<e:p>", "<e:o>")]);
    let mut head = vec![vec![chunk_of(&rows)]];
    night(&mut head, &[], 1 << 20, random);
    // The first addition is gone, so the deletion and the next addition have the sum 0.
    head = vec![head.remove(1), vec![chunk_of(&rows)]];
    let (batch, _) = compare((plan(Wanted::Difference, random), 1 << 20), (&head, false), &[], "").unwrap();
    assert!(rows_that(Action::Delete, &batch).iter().eq(&rows));
}

#[test]
fn the_sums_notice_each_fault_between_the_two_ends() {
    let plan = Plan { key: [4; 16], salt: 1, nodes: 2, wanted: Wanted::Difference };
    let chunk = |start: &str, word| {
        chunk_of(&Vec::from_iter((0..40).map(|it| row(&format!("{start}{it}>"), "<e:p>", word))))
    };
    for start in ["<e:", "_:"] {
        let head = vec![vec![chunk(start, "<e:a>"), chunk(start, "<e:b>")]];
        let with = |fault| compare((plan, 1 << 20), (&head, true), &[vec![chunk(start, "<e:c>")]], fault);
        with("none").unwrap().1.check(80, 40).unwrap();
        let faults = [
            "an entry is lost",
            "an entry comes twice",
            "the nodes are mixed up",
            "an answer is lost",
            "the head is not read",
        ];
        // Under this salt all brief sums cancel.
        let blind =
            compare((Plan { salt: 0, ..plan }, 1 << 20), (&head, true), &[vec![chunk(start, "<e:c>")]], "");
        assert_eq!(blind.is_err(), start == "<e:");
        for fault in faults {
            assert!(with(fault).unwrap_err().to_string().contains("must be repeated"), "{fault}");
        }
    }
    let head = vec![vec![chunk("<e:", "<e:a>"), chunk("<f:", "<e:a>")]];
    assert!(
        compare((plan, 1 << 20), (&head, true), &[vec![chunk("<e:", "<e:a>")]], "other text is read")
            .is_err()
    );
}

#[test]
fn a_structure_that_seems_whole_in_one_chunk_still_counts_its_rows_in_another() {
    let (random, mut head) = (&mut Rng::with_seed(6), Head::new());
    // (the value of the row that lies apart, whether it does, rows that came)
    for (number, (value, is_apart, came)) in
        [("a", true, 601), ("a", false, 0), ("a", true, 0), ("b", true, 3)].into_iter().enumerate()
    {
        let label = |it: usize| format!("_:tsrb{number:024}_{it}");
        let whole = |it| [row(&format!("<e:{it}>"), "<e:p>", &label(it)), row(&label(it), "<e:q>", "<e:o>")];
        let mut rows = Vec::from_iter((0..300).flat_map(whole));
        rows.push(row(&label(150), "<e:r>", &format!("<e:{value}>")));
        let file = rows.chunks(if is_apart { 600 } else { 601 }).map(chunk_of).collect();
        let (batch, _) =
            compare((plan(Wanted::Difference, random), 1 << 20), (&head, true), &[file], "").unwrap();
        assert_eq!(rows_that(Action::Add, &batch).len(), came, "night {number}");
        head.push(batch);
        assert_eq!(stored(&head).len(), 601);
    }
}
