//! Random laboratories whose records are blank nodes, which curators correct while people are erased. The source never learns of either.
//! After each step everybody else has just their own values, as corrected, and no value of an erased person is left. `TESSERA_SEED` draws others.

use std::collections::BTreeSet;

use fastrand::Rng;
use tessera_testkit::cluster::Cluster;

use super::TESSERA;
use super::erase::assert_ends;
use super::erase_releases::release;

const PEOPLE: u32 = 5;
const RECORDS: usize = 12;
const STEPS: usize = 14;

/// How a record hangs in the dump.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    /// It names its patient, and has its value in a further blank node.
    Test,
    /// The same, on a plate with others.
    Well(u32),
    /// It is the result of one of the patient's visits, which has an IRI.
    Result,
}

#[derive(Debug)]
struct Record {
    kind: Kind,
    /// Whose the source says it is, and whose it is.
    booked: u32,
    owner: u32,
    /// How often its value has been corrected.
    corrections: u32,
}

struct Laboratory {
    cluster: Cluster,
    records: Vec<Record>,
    erased: BTreeSet<u32>,
    rng: Rng,
    /// What has happened so far.
    story: Vec<String>,
}

impl Laboratory {
    fn draw(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let record = |_| {
            let (kind, owner) = (
                rng.choice([Kind::Test, Kind::Well(0), Kind::Well(1), Kind::Result]).unwrap(),
                rng.u32(..PEOPLE),
            );
            Record { kind, booked: owner, owner, corrections: 0 }
        };
        let (records, cluster) = (Vec::from_iter((0..RECORDS).map(record)), Cluster::start(TESSERA, 1));
        cluster.tessera(&["admin", "owns", "^<x:patient>"]);
        Self {
            story: vec![format!("seed {seed}: {records:?}")],
            cluster,
            records,
            erased: BTreeSet::new(),
            rng,
        }
    }

    fn night(&mut self) {
        let mut rows = Vec::from_iter((0..PEOPLE).map(|it| format!(":visit{it} :patient :p{it} .")));
        for (number, Record { kind, booked, .. }) in self.records.iter().enumerate() {
            rows.extend([
                format!("_:r{number} :reading _:v{number} ."),
                format!("_:v{number} :value '{number}.0' ."),
            ]);
            rows.push(match kind {
                Kind::Test => format!("_:r{number} :patient :p{booked} ."),
                Kind::Well(plate) => {
                    format!("_:r{number} :patient :p{booked} . _:plate{plate} :well _:r{number} .")
                }
                Kind::Result => format!(":visit{booked} :result _:r{number} ."),
            });
        }
        rows.extend((0..50).map(|it| format!(":night :is {} .", self.story.len() + it)));
        self.rng.shuffle(&mut rows);
        self.story.push("a night".into());
        release(&self.cluster, &format!("{}?graph=x:lab", self.story.len()), &rows.join("\n"));
        self.cluster.tessera(&["run"]);
    }

    fn somebody(&mut self) -> u32 {
        self.rng.choice(Vec::from_iter((0..PEOPLE).filter(|it| !self.erased.contains(it)))).unwrap()
    }

    /// Gives a record another value, or to somebody else.
    fn correct(&mut self, moves: bool) {
        let (number, other) = (self.rng.usize(..RECORDS), self.somebody());
        let Record { kind, owner, corrections, .. } = &mut self.records[number];
        if self.erased.contains(owner) || (moves && *owner == other) {
            return;
        }
        let value = |corrections: u32| format!("?v <x:value> '{number}.{corrections}'");
        let link = |owner: u32| match kind {
            Kind::Result => format!("<x:visit{owner}> <x:result> ?r"),
            _ => format!("?r <x:patient> <x:p{owner}>"),
        };
        let [old, new] =
            if moves { [*owner, other].map(link) } else { [*corrections, *corrections + 1].map(value) };
        let update = format!(
            "WITH <x:lab> DELETE {{ {old} }} INSERT {{ {new} }} WHERE {{ ?r <x:reading> ?v . {} }}",
            value(*corrections)
        );
        if moves {
            *owner = other
        } else {
            *corrections += 1
        }
        self.cluster.tessera(&["update", &update]);
        self.story.push(update);
    }

    fn erase(&mut self) {
        let (person, options) =
            (self.somebody(), [&["--no-purge"][..], &["--grace", "0s"]][self.rng.usize(..2)]);
        self.story.push(format!("erase {person} {options:?}"));
        assert_ends(
            &self.cluster,
            &[&["--unclear", "keep", &format!("<x:p{person}>")], options].concat(),
            0,
            "",
        );
        self.erased.insert(person);
    }

    fn check(&self) {
        let query = "SELECT ?value ?who { ?v <x:value> ?value OPTIONAL { ?r <x:reading> ?v ; <x:patient>|^<x:result>/<x:patient> ?who } }";
        let mut found = Vec::from_iter(
            self.cluster.tessera(&["query", "--format", "csv", query]).lines().skip(1).map(String::from),
        );
        let living = self.records.iter().enumerate().filter(|it| !self.erased.contains(&it.1.owner));
        let mut expected =
            Vec::from_iter(living.map(|(number, it)| format!("{number}.{},x:p{}", it.corrections, it.owner)));
        [&mut found, &mut expected].into_iter().for_each(|it| it.sort());
        assert_eq!(found, expected, "{:#?}", self.story);
    }

    fn live(mut self) {
        self.night();
        for _ in 0..STEPS {
            match self.rng.u32(..10) {
                0..2 => self.correct(false),
                2..5 => self.correct(true),
                5..7 if self.erased.len() < 3 => self.erase(),
                7 => {
                    self.story.push("a purge".into());
                    self.cluster.tessera(&["admin", "purge"]);
                }
                _ => self.night(),
            }
            self.check();
        }
        self.night();
        self.check();
    }
}

#[test]
fn corrected_blank_records_are_whose_the_curators_say() {
    let first = std::env::var("TESSERA_SEED").map_or(0, |it| it.parse().unwrap());
    std::thread::scope(|scope| {
        for seeds in [first..first + 4, first + 4..first + 8, first + 8..first + 12] {
            scope.spawn(|| seeds.map(Laboratory::draw).for_each(Laboratory::live));
        }
    });
}
