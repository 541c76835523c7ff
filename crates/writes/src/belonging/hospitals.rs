//! Random hospitals whose owners are known, sent in shuffled chunks.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_api::OwningPath;
use tessera_rdf::erasure::Key;
use tessera_rdf::{Action, Chunk, ChunkBuilder};

use super::*;

const PATHS: [&str; 5] = ["^:patient", "^:patient/:result", "^:patient/^:in+", ":address", ":mrn/^:labMrn"];
const PATIENTS: u32 = 6;

type Row = [String; 3];

fn row(text: &str) -> Row {
    let term = |word: &str| match word.strip_prefix(':') {
        Some(name) => format!("<x:{name}>"),
        None if word == "=" => String::from_utf8_lossy(SAME_AS).into_owned(),
        None => word.to_owned(),
    };
    Vec::from_iter(text.split(' ').map(term)).try_into().unwrap()
}

fn chunk_of(rows: &[Row]) -> Chunk {
    let mut chunk = ChunkBuilder::default();
    rows.iter().for_each(|it| chunk.push(Action::Add, None, it.each_ref().map(String::as_bytes)));
    chunk.finish()
}

fn rows_of(chunk: &Chunk) -> impl Iterator<Item = Row> {
    chunk.iter().map(|row| row.map(|it| String::from_utf8_lossy(it).into_owned()))
}

/// Each row, with the patient whose it is. Later nights have further visits, and other labels.
fn hospital(seed: u64, night: u32) -> BTreeMap<Row, Option<u32>> {
    let mut all = BTreeMap::new();
    for patient in 0..PATIENTS {
        let mut add = |is_theirs: bool, text: &str, visit: u32| {
            let text = text.replace('#', &format!("{patient}-{visit}")).replace('@', &patient.to_string());
            let text = text.replace("_:", &format!("_:n{night}"));
            all.extend(text.split(" . ").map(|it| (row(it), is_theirs.then_some(patient))));
        };
        add(true, ":p@ :mrn \"@\" . :p@ :at :clinic . :p@ :address _:home@ . _:home@ :street \"@\"", 0);
        add(
            true,
            "_:twin@ :number \"@\" . _:twin@ :says \"@\" . :seen@ :patient _:twin@ . :seen@ :says 1",
            0,
        );
        add(false, ":clinic :says 1 . :freezer :says 1", 0);
        for visit in 0..2 * night {
            let mut rng = Rng::with_seed(seed << 16 | u64::from(patient << 8 | visit));
            add(true, ":visit# :patient :p@ . :visit# :ward :clinic", visit);
            for (is_theirs, text) in [
                (true, ":visit# :result :r# . :r# :value _:v# . _:v# :unit _:u# . _:u# :says 1"),
                (
                    true,
                    ":order# = :visit# . :order# :result :o# . :o# :says 1 . :o# = :scan# . :scan# :says 1",
                ),
                (true, ":visit# :result _:b# . _:b# :says 1 . :visit# :result \"7\""),
                (true, ":tube# :in :visit# . :part# :in :tube# . :bit# :in :part# . :bit# :in :freezer"),
                (true, ":test# :labMrn \"@\" . :test# :says 1"),
                (false, ":run :holds :visit# . :run :result :r#"),
            ] {
                if rng.bool() {
                    add(is_theirs, text, visit);
                }
            }
        }
    }
    all
}

struct Cluster {
    known: Listed,
    rng: Rng,
}

impl Cluster {
    /// Patients 0 and 1 are blocked, with their keys.
    fn new(seed: u64, answer: Option<Answer>) -> Self {
        let paths = PATHS.map(|it| OwningPath::parse(it, |name| Some(format!("x{name}"))).unwrap());
        let mut known = Listed { paths: paths.into(), ..Listed::default() };
        for patient in 0..2 {
            let entry = Entry {
                owner: Owner(patient),
                answer,
                is_person: false,
                is_settled: false,
                is_presumed: false,
            };
            let key = Key::EMPTY.with(0, b"<x:number>", format!("\"{patient}\"").as_bytes());
            for key in [Key::sign_of(b"<x:number>"), key, key.end(true)] {
                known.entries.entry(key.iri().into()).or_default().push(entry);
            }
            known.entries.insert(format!("<x:p{patient}>").into(), vec![Entry { is_person: true, ..entry }]);
        }
        Self { known, rng: Rng::with_seed(seed) }
    }

    /// Gives the rows that stay, or else the unsettled nodes. The cluster has others `beside`, which it finds by an index.
    fn release(&mut self, mut rows: Vec<Row>, beside: &[Row]) -> Result<BTreeSet<Row>, Vec<(Doubt, String)>> {
        self.rng.shuffle(&mut rows);
        let (mut belonging, mut left) = (Belonging::default(), Vec::new());
        for rows in rows.chunks(self.rng.usize(1..200)) {
            let Sighted { stopped, leads } = sight(&chunk_of(rows), &self.known, |_| true);
            belonging.add(&leads, |_| Some(Origin::Write));
            let passed = rows.iter().enumerate().filter(|it| stopped.iter().all(|stop| stop.0 != it.0));
            left.push(chunk_of(&Vec::from_iter(passed.map(|it| it.1.clone()))));
        }
        let mut asked = Wants::default();
        while let wants = belonging.judge(&self.known, Asker::Write).wants.beyond(&mut asked, |_| true)
            && !wants.is_empty()
        {
            let mut samples = Samples::default();
            left.iter()
                .for_each(|it| belonging.add(&wants.pick(it, || &mut samples), |_| Some(Origin::Write)));
            belonging.add(&matching(beside, &wants), |_| Some(Origin::Beside));
        }
        let verdict = belonging.judge(&self.known, Asker::Write);
        if !verdict.unsettled.is_empty() {
            let named = |it: &Unsettled| (it.doubt.clone(), String::from_utf8_lossy(it.term).into_owned());
            return Err(verdict.unsettled.iter().map(named).collect());
        }
        self.block(&verdict.theirs);
        let going = Going::of(&verdict.theirs);
        let passed = left.iter().flat_map(|chunk| {
            let stops = going.stops_in(chunk);
            rows_of(chunk).zip(&chunk.triples).filter(move |it| stops(*it.1).is_none()).map(|it| it.0)
        });
        Ok(passed.collect())
    }

    /// Gives the rows that stay.
    fn erase(&mut self, rows: &[Row]) -> BTreeSet<Row> {
        let (mut belonging, mut asked) = (Belonging::default(), Wants::default());
        belonging.add(&sight(&chunk_of(rows), &self.known, |_| true).leads, |_| Some(Origin::Write));
        while let wants = belonging.judge(&self.known, Asker::Erasure).wants.beyond(&mut asked, |_| true)
            && !wants.is_empty()
        {
            belonging.add(&matching(rows, &wants), |_| Some(Origin::Write));
        }
        let (verdict, chunk) = (belonging.judge(&self.known, Asker::Erasure), chunk_of(rows));
        assert_eq!(verdict.unsettled, []);
        self.block(&verdict.theirs);
        let (stops, stopped) =
            (Going::of(&verdict.theirs).stops_in(&chunk), sight(&chunk, &self.known, |_| true).stopped);
        let stays = |at: &usize| stops(chunk.triples[*at]).is_none() && stopped.iter().all(|it| it.0 != *at);
        (0..rows.len()).filter(stays).map(|at| rows[at].clone()).collect()
    }

    fn block(&mut self, findings: &[Finding]) {
        let answer = self.known.entries.values().flatten().next().unwrap().answer;
        for finding @ &Finding { owner, is_shared: is_settled, is_presumed, .. } in findings {
            let entry =
                Entry { owner, answer, is_person: finding.class == Class::Person, is_settled, is_presumed };
            finding
                .terms_to_block()
                .into_iter()
                .for_each(|it| self.known.entries.entry(it.into()).or_default().push(entry));
        }
    }
}

fn matching(rows: &[Row], wants: &Wants) -> Chunk {
    let matches = wants.patterns().into_iter().flat_map(|(pattern, limit)| {
        let fits = move |row: &&Row| {
            pattern.iter().zip(*row).all(|it| it.0.as_ref().is_none_or(|term| term == it.1.as_bytes()))
        };
        rows.iter().filter(fits).take(limit.unwrap_or(usize::MAX)).cloned()
    });
    chunk_of(&Vec::from_iter(matches))
}

fn of_others(hospital: &BTreeMap<Row, Option<u32>>) -> BTreeSet<Row> {
    hospital.iter().filter(|it| it.1.is_none_or(|it| it >= 2)).map(|it| it.0.clone()).collect()
}

fn seeds() -> impl Iterator<Item = (u64, Option<Answer>)> {
    let first = std::env::var("TESSERA_SEED").map_or(0, |it| it.parse().unwrap());
    (first..first + 60).zip([None, Some(Answer::Keep), Some(Answer::Erase)].into_iter().cycle())
}

#[test]
fn each_night_loses_all_that_is_theirs_and_nothing_else() {
    for (seed, answer) in seeds() {
        let (mut by_releases, mut by_erasure) = (Cluster::new(seed, answer), Cluster::new(seed, answer));
        let first = hospital(seed, 1);
        assert_eq!(
            by_erasure.erase(&Vec::from_iter(first.keys().cloned())),
            of_others(&first),
            "seed {seed}"
        );
        for (night, cluster) in (1..4).flat_map(|night| [(night, 0), (night, 1)]) {
            let (all, cluster) =
                (hospital(seed, night), if cluster == 0 { &mut by_releases } else { &mut by_erasure });
            let left = cluster.release(all.keys().cloned().collect(), &[]);
            assert_eq!(left, Ok(of_others(&all)), "seed {seed}, night {night}");
        }
        let names = [by_releases, by_erasure].map(|it| Vec::from_iter(it.known.entries.into_keys()));
        assert_eq!(names[0], names[1], "seed {seed}");
    }
}

#[test]
fn a_record_stays_out_of_a_source_that_lacks_its_link_and_known_ones_are_no_leads() {
    for (seed, answer) in seeds() {
        let (mut cluster, all) = (Cluster::new(seed, answer), hospital(seed, 2));
        let (ward, lab): (Vec<_>, Vec<_>) = all.keys().cloned().partition(|it| {
            ["twin", "home", "<x:patient>", "<x:mrn>"].iter().any(|word| it.concat().contains(word))
        });
        let left = [ward, lab].map(|rows| cluster.release(rows, &[]).unwrap());
        assert_eq!(&left[0] | &left[1], of_others(&all), "seed {seed}");
        let is_plain = |it: &&Row| {
            !["_:", "<x:run>", "<x:freezer>", "<x:at>"].iter().any(|word| it.concat().contains(word))
        };
        let again = chunk_of(&Vec::from_iter(all.keys().filter(is_plain).cloned()));
        assert_eq!(
            Vec::from_iter(rows_of(&sight(&again, &cluster.known, |_| true).leads)),
            [] as [Row; 0],
            "seed {seed}"
        );
    }
}

#[test]
fn a_wrong_or_shared_link_stops_the_release_or_costs_nobody_else_a_row() {
    use Answer::{Erase, Keep};
    let key = Doubt::Key(Key::EMPTY.with(0, b"<x:number>", b"\"0\"").end(true).iri());
    // The rows that are dropped anyway, those that may be beside the release, the node, the doubt, and the answers that settle it.
    let cases = [
        (":p0 = :p4", ":p4 :says 1", ":p4", Doubt::SameAs, &[][..]),
        (":p0 :says 1", ":new :number \"0\"", ":new", key, &[]),
        (":p0 :address :home", ":p4 :address :home . :home :says 1", ":home", Doubt::Shared, &[Keep]),
        (":new :patient :p0", ":new :patient :p4", ":new", Doubt::Shared, &[Keep]),
        (":visit0-0 :result :new", ":far :result :new . :far :patient :p4", ":new", Doubt::Shared, &[Keep]),
        (":p0 :mrn \"4\"", ":p4 :says 1", "\"4\"", Doubt::Shared, &[Keep]),
        (":visit0-0 = :p4", ":p4 :says 1", ":p4", Doubt::Shared, &[Keep]),
        (":p4 :knows :p0", ":p4 :says 1", ":p4", Doubt::Unclear, &[Keep]),
        (":p0 :says 1", ":visit0-0 :patient :p4", ":visit0-0", Doubt::Blocked, &[]),
        (":p0 :gave :gift", ":gift :says 1", ":gift", Doubt::Unclear, &[Keep, Erase]),
    ];
    for ((seed, answer), (link, others, node, doubt, settling)) in
        seeds().flat_map(|it| cases.clone().map(|case| (it, case)))
    {
        let mut cluster = Cluster::new(seed, answer);
        cluster.release(hospital(seed, 1).into_keys().collect(), &[]).unwrap();
        let (all, others) = (hospital(seed, 2), Vec::from_iter(others.split(" . ").map(row)));
        let is_beside = seed % 2 == 0 && doubt == Doubt::Shared;
        let [own, beside] = if is_beside { [&[][..], &others] } else { [&others[..], &[]] };
        let outcome = cluster.release(all.keys().chain(own).cloned().chain([row(link)]).collect(), beside);
        let context = format!("seed {seed}, {answer:?}, {link}: {outcome:?}");
        if answer.is_some_and(|it| settling.contains(&it)) {
            let kept = own.iter().filter(|_| answer == Some(Keep)).cloned();
            assert_eq!(outcome, Ok(of_others(&all).into_iter().chain(kept).collect()), "{context}");
        } else {
            let doubt = if doubt == Doubt::Unclear && answer == Some(Erase) { Doubt::Shared } else { doubt };
            let node = row(&format!("{node} = {node}"))[0].clone();
            assert!(outcome.is_err_and(|it| it.contains(&(doubt, node))), "{context}");
        }
    }
}

#[test]
fn one_stranger_is_found_among_any_number_of_other_links() {
    let many = |text: &'static str| {
        (0..700).flat_map(move |it| Vec::from_iter(text.replace('#', &it.to_string()).split(" . ").map(row)))
    };
    for (rows, strangers) in [
        (many(":test# :patient :p0 . :test# :unit _:shared"), ":theirs :unit _:shared . _:shared :says 1"),
        (
            many(":visit :patient :p0 . :visit :result :r . :run# :result :r"),
            ":far :result :r . :far :patient :p4",
        ),
    ] {
        let rows = Vec::from_iter(rows.chain(strangers.split(" . ").map(row)));
        for seed in 0..5 {
            assert!(
                Cluster::new(seed, None).release(rows.clone(), &[]).is_err_and(|it| it.len() == 1),
                "{strangers}"
            );
        }
        let left = Cluster::new(0, Some(Answer::Keep)).erase(&rows);
        assert!(strangers.split(" . ").all(|it| left.contains(&row(it))), "{strangers}");
    }
}

#[test]
fn what_two_erased_people_have_stays_out_when_the_block_of_either_is_lifted() {
    // How each comes to have the record, and a row of it. One may have it by an alias.
    let cases = [
        (":p@ :address :home", ":home :says 1"),
        (":own@ :patient :p@ . :own@ :result :r", ":r :says 1"),
        (":own@ :patient :p@ . :tube :in :own@", ":part :in :tube . :part :says 1"),
        (":p@ :mrn \"x\"", ":test :labMrn \"x\" . :test :says 1"),
        (":own@ :patient :p@ . :own@ = :scan", ":scan :says 1"),
    ];
    let rows = |text: &str| Vec::from_iter(text.split(" . ").map(row));
    for ((seed, answer), (links, own)) in seeds().flat_map(|it| cases.map(|case| (it, case))) {
        let mut cluster = Cluster::new(seed, answer);
        let (first, lifted) = (cluster.rng.u8(..2), Owner(cluster.rng.u128(..2)));
        for patient in [first, 1 - first] {
            let links = rows(&links.replace('@', &patient.to_string()));
            for patch in links.chunks(cluster.rng.usize(1..3)) {
                cluster.release(patch.to_vec(), &[]).unwrap();
            }
        }
        cluster.known.entries.values_mut().for_each(|it| it.retain(|it| it.owner != lifted));
        assert_eq!(cluster.release(rows(own), &[]), Ok(BTreeSet::new()), "seed {seed}: {links}");
    }
}
