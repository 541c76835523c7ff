//! Lists of packed terms, and the dictionaries that are made of them, against a plain model.

use std::collections::HashMap;

use fastrand::Rng;
use tessera_rdf::{Kind, packing::PackedTerms, term_hash};
use tessera_store::{Dictionary, HOLE, Id, Partition, Segment, TermList};

/// Some have frames that a dictionary keeps, and some have frames that are too many or too rare for that.
fn term(n: u32) -> Vec<u8> {
    let term = match n / 200 % 6 {
        0 => format!("<http://example.org/taxon_{n:09}>"),
        1 => format!("<http://www.department{}.example.org/people/Student{n}>", n / 200),
        2 => format!("\"{n}\"^^<http://www.w3.org/2001/XMLSchema#integer>"),
        3 => format!("\"the protein number {n}, é\"@x-{}", n / 50),
        4 => format!("<urn:uuid:{:08x}-29c4-1b1b-8c2c-4a43e6090fc8>", n.wrapping_mul(2_654_435_761)),
        _ => format!("_:{}{n}", "MKW".repeat(n as usize % 40)),
    };
    term.into_bytes()
}

/// Numbers the `lists`, which are each packed by themselves, and checks the ids and the texts.
fn number(lists: &[Vec<Vec<u8>>], partition: &mut Partition, model: &mut HashMap<Vec<u8>, u32>) {
    let mut asked = TermList::default();
    for (number, list) in lists.iter().enumerate() {
        asked.append(&PackedTerms::new(list.iter().map(Vec::as_slice), number % 4 < 3));
        asked.make_room(if number % 3 == 0 { 0 } else { usize::MAX });
    }
    let (distinct, positions) = asked.into_distinct();
    let known = partition.ids_of_listed(&distinct);
    let dictionary = Dictionary::of_listed(partition.term_count(), &distinct, |at| known[at].is_none(), true);
    partition.segments.push(Segment { dictionary, ..Segment::default() }.into());

    let (terms, found) = (lists.concat(), partition.ids_of_listed(&distinct));
    let ids = Vec::from_iter(positions.iter().map(|&position| found[position as usize].unwrap()));
    for (term, id) in terms.iter().zip(&ids) {
        let next = model.len() as u32;
        assert_eq!(*id, Id::new(Kind::of(term), 0, *model.entry(term.clone()).or_insert(next)));
    }
    assert_eq!((partition.term_count() as usize, ids.len()), (model.len(), terms.len()));
    assert!(distinct.kinds().eq(found.iter().map(|id| id.unwrap().kind())));
    partition.texts(&ids, |position, text| assert_eq!(text, terms[position]));
}

#[test]
fn a_term_has_one_id_however_it_was_cut() {
    let (mut rng, mut partition, mut model) =
        (Rng::with_seed(3), Partition::new(0, Vec::new()), HashMap::new());
    for (lists, length) in [(1, 0), (3, 5), (4, 300), (40, 10_000), (200, 30), (2, 50_000)] {
        let mut list = || Vec::from_iter((rng.u32(..400_000)..).take(length).map(term));
        number(&Vec::from_iter((0..lists).map(|_| list())), &mut partition, &mut model);
    }
}

#[test]
fn terms_with_one_hash_stay_apart() {
    let mut by_hash = HashMap::<u32, Vec<Vec<u8>>>::new();
    (0..500_000).map(term).for_each(|term| by_hash.entry(term_hash(&term) as u32).or_default().push(term));
    let alike = Vec::from_iter(by_hash.into_values().filter(|same| same.len() > 1).flatten());
    assert!(alike.len() > 10);
    let (mut partition, mut model) = (Partition::new(0, Vec::new()), HashMap::new());
    let some = Vec::from_iter(alike.iter().step_by(3).cloned());
    number(&[some], &mut partition, &mut model);
    number(&[alike.iter().rev().cloned().collect(), alike.clone(), alike], &mut partition, &mut model);
}

#[test]
fn an_identifier_is_stored_in_little_more_than_its_digits() {
    let terms =
        Vec::from_iter((0..50_000).map(|n| format!("<http://example.org/taxon_{n:09}>").into_bytes()));
    let terms = Vec::from_iter(terms.iter().map(Vec::as_slice));
    let [plain, packed] = [false, true].map(|compress| Dictionary::new(0, &terms, compress).memory_bytes());
    // Both have the same index. As text, a term takes 37 bytes with its length.
    assert!(plain - packed >= 50_000 * (37 - 5), "{plain} and {packed}");
}

#[test]
fn terms_that_repeat_do_not_fill_a_list() {
    let packed = |first| {
        PackedTerms::new(Vec::from_iter((first..first + 1_000).map(term)).iter().map(Vec::as_slice), true)
    };
    for (step, fit) in [(0, 50..51), (1_000, 8..14)] {
        let mut list = TermList::default();
        (0..50).for_each(|turn| _ = list.make_room(1 << 20).then(|| list.append(&packed(turn * step))));
        assert!(fit.contains(&(list.len() / 1_000)), "{} terms", list.len());
    }
}

#[test]
fn the_blank_nodes_of_many_files_take_little_more_than_what_tells_them_apart() {
    for files in [3, 1_000] {
        let label = |n: usize| {
            let file = term_hash(&(n / 100 % files).to_le_bytes());
            format!("_:tsrb{file:016x}{:08x}_node{}x{}", file >> 7 & 0xffff_ffff, 70_000 + n, n % 7)
                .into_bytes()
        };
        let terms = Vec::from_iter((0..100_000).map(label));
        let terms = Vec::from_iter(terms.iter().map(Vec::as_slice));
        let [plain, packed] =
            [false, true].map(|compress| Dictionary::new(0, &terms, compress).memory_bytes());
        // As text, a term takes over 43 bytes with its length.
        assert!(plain - packed >= 100_000 * (43 - 4), "{files} files: {plain} and {packed}");
    }
}

#[test]
fn terms_come_back_whatever_they_share_with_their_neighbours() {
    const STARTS: [&str; 6] = ["_:", "_:b_", "_:c-", "<urn:uuid:", "\"", "\"0199"];
    const PIECES: [&str; 8] =
        ["", "7", "ACGT", "ff", "QZ", "é x", "0199a2c4-29c4-7b1b-8c2c-4a43e6090fc8", "\u{ff}\"@en"];
    let mut rng = Rng::with_seed(11);
    for _ in 0..40 {
        let (mut terms, mut pieces) = (Vec::new(), Vec::<String>::new());
        let (changes, holes) = (rng.usize(1..6), rng.f64().powi(3));
        for _ in 0..rng.usize(1..20_000) {
            pieces.truncate(pieces.len().saturating_sub(rng.usize(..=changes)).min(12));
            if pieces.is_empty() {
                pieces.push(STARTS[rng.usize(..STARTS.len())].into());
            }
            for _ in 0..rng.usize(..=changes) {
                let times = if rng.usize(..300) == 0 { rng.usize(..200) } else { 1 };
                pieces.push(PIECES[rng.usize(..PIECES.len())].repeat(times));
            }
            terms.push(if rng.f64() < holes { HOLE.to_vec() } else { pieces.concat().into_bytes() });
        }
        let dictionary = Dictionary::new(0, &Vec::from_iter(terms.iter().map(Vec::as_slice)), true);
        let partition = Partition::new(0, vec![Segment { dictionary, ..Segment::default() }.into()]);
        for step in [1, 37] {
            let ids =
                Vec::from_iter((0..terms.len() as u32).step_by(step).map(|it| Id::new(Kind::Iri, 0, it)));
            let mut read = 0;
            partition.texts(&ids, |position, text| {
                assert_eq!(text, terms[position * step]);
                read += 1;
            });
            assert_eq!(read, ids.len());
        }
    }
}
