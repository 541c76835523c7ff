//! Random hospitals in which the owner of each row is known. After an erasure the person has no row anywhere, nobody else has lost one,
//! and it makes no difference whether a night comes before the erasure or after it. `TESSERA_SEED` draws other hospitals.

use std::collections::BTreeSet;
use std::path::PathBuf;

use fastrand::Rng;
use tessera_testkit::cluster::Cluster;

use super::erase::{erase, save};
use super::erase_releases::release;
use super::erase_unsettled::assert_unsettled;
use super::purge::files_with;
use super::{TESSERA, sorted_lines};

const PEOPLE: u32 = 5;
const LAST_NIGHT: u32 = 3;
const PATHS: [&str; 4] = ["^<x:patient>", "^<x:patient>/<x:result>", "^<x:donor>", "<x:address>"];
const SCHEMA: &str = "<x:number> a <http://www.w3.org/2002/07/owl#InverseFunctionalProperty> .";
const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";
const STOPS: [&str; 4] =
    ["erase-after-block", "erase-after-redaction", "erase-before-purge", "erase-after-purge"];

/// What the rows cannot tell, so that the operator may be asked.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Twist {
    None,
    /// The person lives with a neighbour.
    SharedAddress,
    /// The first nights merge the person with the neighbour.
    WrongAlias,
    /// The ward drops the person, and the laboratory does not.
    Dropped,
    /// The person has another IRI in the first nights.
    Renamed,
}

const TWISTS: [Twist; 5] =
    [Twist::None, Twist::SharedAddress, Twist::WrongAlias, Twist::Dropped, Twist::Renamed];

#[derive(Debug)]
struct Hospital {
    seed: u64,
    twist: Twist,
    /// The one who is erased. A row is theirs if it has their [mark].
    person: u32,
    neighbour: u32,
    /// Whether the first nights give one of the neighbour's visits to the person.
    has_wrong_visit: bool,
    tagged_night: Option<u32>,
    has_drafts: bool,
    /// The night in which the laboratory sends a patch.
    patched_night: u32,
    stop: Option<&'static str>,
}

fn mark(person: u32) -> String {
    format!("of{person}_")
}

impl Hospital {
    fn draw(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let person = rng.u32(..PEOPLE);
        Self {
            seed,
            twist: TWISTS[seed as usize % TWISTS.len()],
            person,
            neighbour: (person + rng.u32(1..PEOPLE)) % PEOPLE,
            has_wrong_visit: rng.bool(),
            tagged_night: rng.choice([None, Some(0), Some(1), Some(2)]).unwrap(),
            has_drafts: rng.bool(),
            patched_night: rng.u32(1..=LAST_NIGHT),
            stop: STOPS.get(rng.usize(..=STOPS.len())).copied(),
        }
    }

    /// The ward's rows and the laboratory's.
    fn rows(&self, night: u32) -> [Vec<String>; 2] {
        let (mut ward, mut lab, is_early) = (Vec::new(), Vec::new(), night < 2);
        let (erased, neighbour) = (mark(self.person), mark(self.neighbour));
        for (person, own) in (0..PEOPLE).map(|it| (it, mark(it))) {
            let twist = if person == self.person { self.twist } else { Twist::None };
            let name =
                format!("<x:{own}{}>", if twist == Twist::Renamed && is_early { "former" } else { "self" });
            let home = if twist == Twist::SharedAddress { &neighbour } else { &own };
            let mut rows = vec![
                format!("{name} <x:number> \"{own}number\" ."),
                format!("{name} <x:at> <x:clinic> ."),
                format!("{name} <x:address> <x:{home}home> ."),
                format!("<x:{home}home> <x:says> \"{home}street\" ."),
            ];
            rows.extend(
                (twist == Twist::WrongAlias && is_early)
                    .then(|| format!("{name} {SAME_AS} <x:{neighbour}self> .")),
            );
            rows.extend((night == LAST_NIGHT).then(|| format!("{name} <x:number> \"{own}later\" .")));
            // No path leads to a letter.
            if twist == Twist::Dropped {
                rows.push(format!("<x:{own}letter> <x:about> {name} ."));
                lab.push(format!("<x:{own}letter> <x:says> \"{own}letter\" ."));
            }
            lab.extend([
                format!("<x:{own}donor> <x:number> \"{own}number\" ."),
                format!("<x:{own}sample0> <x:in> _:{own}box ."),
                format!("_:{own}box <x:says> \"{own}box\" ."),
            ]);
            for day in 0..=night {
                let (visit, result) = (format!("<x:{own}visit{day}>"), format!("<x:{own}result{day}>"));
                lab.push(format!("<x:{own}sample{day}> <x:donor> <x:{own}donor> ."));
                let has_come =
                    day == 0 || Rng::with_seed(self.seed ^ u64::from(person << 8 | day) << 32).bool();
                if has_come && (twist != Twist::Dropped || day < 2) {
                    let is_wrong = self.has_wrong_visit && is_early && day == 0 && person == self.neighbour;
                    let patient = if is_wrong { format!("<x:{erased}donor>") } else { name.clone() };
                    rows.push(format!("{visit} <x:patient> {patient} ."));
                    lab.extend([
                        format!("{visit} <x:result> {result} ."),
                        format!("{result} <x:says> \"{own}{day}\" ."),
                    ]);
                }
            }
            ward.extend(rows.into_iter().filter(|_| twist != Twist::Dropped || is_early));
        }
        ward.push(format!("<x:clinic> <x:night> \"{night}\" ."));
        [ward, lab].map(|rows| {
            let mut rows = Vec::from_iter(BTreeSet::from_iter(rows));
            Rng::with_seed(self.seed + u64::from(night)).shuffle(&mut rows);
            rows
        })
    }

    /// The steps of each path lie in two drafts.
    fn drafted(&self) -> [Vec<String>; 2] {
        let marks = || (0..PEOPLE).filter(|_| self.has_drafts).map(mark);
        let link = |own| format!("<x:{own}planned> <x:patient> <x:{own}donor> .");
        let values = |own| {
            [
                format!("<x:{own}planned> <x:result> <x:{own}early> ."),
                format!("<x:{own}early> <x:says> \"{own}\" ."),
            ]
        };
        [marks().map(link).collect(), marks().flat_map(values).collect()]
    }

    fn send(&self, cluster: &Cluster, night: u32) {
        let [ward, lab] = self.rows(night);
        release(cluster, &format!("ward-{night}?graph=x:ward"), &ward.join("\n"));
        if night == self.patched_night {
            let (patch, [_, before]) = (cluster.directory().join("lab.rdfp"), self.rows(night - 1));
            let new = lab.iter().filter(|it| !before.contains(it));
            std::fs::write(&patch, String::from_iter(new.map(|it| format!("A {it}\n")))).unwrap();
            cluster.tessera(&["ingest", "--source", "x:lab", patch.to_str().unwrap()]);
        } else {
            release(cluster, &format!("lab-{night}?graph=x:lab"), &lab.join("\n"));
        }
        cluster.tessera(&["run"]);
        if self.tagged_night == Some(night) {
            cluster.tessera(&["tag", "paper"]);
        }
    }

    /// As an operator who knows the truth, and tells it only if asked. Says whether the command got to its end.
    fn erase(&self, cluster: &Cluster, stop: Option<&str>) -> bool {
        let (person, failpoint) =
            (format!("<x:{}self>", mark(self.person)), stop.map(|it| format!("{it}=crash")));
        let run = |options: &[&str]| {
            let mut command = erase(cluster, &[&["--grace", "0s", &person], options].concat());
            command.envs(failpoint.iter().map(|it| ("TESSERA_FAILPOINTS", it))).output().unwrap()
        };
        let mut output = run(&[]);
        if output.status.code() == Some(2) && self.twist != Twist::None {
            let keeps = matches!(self.twist, Twist::SharedAddress | Twist::WrongAlias);
            output = run(&["--unclear", if keeps { "keep" } else { "erase" }]);
        }
        let (said, status) = (String::from_utf8_lossy(&output.stderr), output.status.code());
        assert!(
            status.map_or(stop.is_some(), |it| it == 0 && said.contains("\nerased: ")),
            "{self:?}: {said}"
        );
        status.is_some()
    }

    /// Gives the lines of a version or a draft that was sent these `rows`.
    fn check(&self, cluster: &Cluster, options: &[&str], rows: &[String]) -> Vec<String> {
        let (lines, erased) =
            (sorted_lines(&cluster.tessera(&[&["export"], options].concat())), mark(self.person));
        let left = Vec::from_iter(lines.iter().filter(|it| it.contains(&erased)));
        let others = Vec::from_iter(rows.iter().filter(|it| !it.contains(&erased)).cloned());
        let lost =
            Vec::from_iter(sorted_lines(&others.join("\n")).into_iter().filter(|it| !lines.contains(it)));
        assert!(left.is_empty() && lost.is_empty(), "{self:?} {options:?}\nleft: {left:#?}\nlost: {lost:#?}");
        lines
    }

    fn check_all(&self, cluster: &Cluster, night: u32) {
        self.check(cluster, &[], &self.rows(night).concat());
        if let Some(night) = self.tagged_night {
            self.check(cluster, &["--version", "paper"], &self.rows(night).concat());
        }
        assert_eq!(files_with(&cluster.data(0), &mark(self.person)), [] as [PathBuf; 0], "{self:?}");
    }

    /// Under the number that the last night has given them, and in a draft that is older than the link to its record.
    fn check_stays_out(&self, cluster: &Cluster) {
        let own = mark(self.person);
        if self.twist != Twist::Dropped {
            assert_unsettled(
                cluster,
                "new?graph=x:new",
                &format!(":new :number '{own}later' ."),
                &["<x:new>"],
            );
        }
        let rows = [format!(":late :says '{own}' ."), format!(":late :result :more . :more :says '{own}' .")];
        release(cluster, "late?graph=x:late&draft=late", &rows[self.seed as usize % 2]);
        release(cluster, "link?graph=x:link", &format!(":late :patient :{own}self . :a :b :c ."));
        let said = cluster.command(&["draft", "publish", "late"]).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains("brings <x:late>"), "{self:?}");
    }

    /// Gives the lines of the last version.
    fn live(&self, erases_first: bool) -> Vec<String> {
        let cluster = Cluster::start(TESSERA, 1);
        cluster.tessera(&[&["admin", "owns"], &PATHS[..]].concat());
        save(&cluster, "schema?graph=x:schema", SCHEMA);
        (0..LAST_NIGHT + u32::from(!erases_first)).for_each(|night| self.send(&cluster, night));
        let drafts =
            Vec::from_iter(["links", "values"].into_iter().zip(self.drafted()).filter(|_| self.has_drafts));
        for (name, rows) in &drafts {
            save(&cluster, &format!("{name}?graph=x:{name}&draft={name}"), &rows.join("\n"));
        }
        let is_done = self.erase(&cluster, self.stop);
        if is_done {
            self.check_all(&cluster, LAST_NIGHT - u32::from(erases_first));
        }
        if erases_first {
            self.send(&cluster, LAST_NIGHT);
        }
        if !is_done {
            // No kept version has the links any more.
            for night in LAST_NIGHT + 1..LAST_NIGHT + 3 {
                save(&cluster, &format!("empty-{night}"), "");
                cluster.tessera(&["run"]);
            }
            self.erase(&cluster, None);
        }
        self.check_all(&cluster, LAST_NIGHT);
        drafts.iter().for_each(|(name, _)| drop(cluster.tessera(&["draft", "publish", name])));
        self.check_stays_out(&cluster);
        self.check(&cluster, &[], &[self.rows(LAST_NIGHT), self.drafted()].concat().concat())
    }
}

#[test]
fn an_erasure_takes_the_whole_person_and_nobody_else_before_a_night_or_after_it() {
    let first = std::env::var("TESSERA_SEED").map_or(0, |it| it.parse().unwrap());
    for hospital in (first..first + 2 * TWISTS.len() as u64).map(Hospital::draw) {
        let [before, after] = std::thread::scope(|scope| {
            let hospital = &hospital;
            [true, false].map(|it| scope.spawn(move || hospital.live(it))).map(|it| it.join().unwrap())
        });
        assert_eq!(before, after, "{hospital:?}");
    }
}
