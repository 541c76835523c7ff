//! Random histories of releases and corrections, of named rows and of blank structures. `TESSERA_SEEDS=FROM..TO` chooses the seeds.
//!
//! The model knows only the heads and the corrections. So strangers with the same values, a purge, an erasure of somebody else,
//! a fold and a rebuild must change no state and no value. Only an erasure takes reasons, and it takes all.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_testkit::cluster::wait_until;

use crate::Site;
use crate::histories::seeds;
use crate::repeats::REPLACE;

const STEPS: usize = 30;
/// The odd patients have their value in a blank node.
const PATIENTS: usize = 8;
/// What curators put in the place of a value. Sources send it too, and all lower ones.
const RIGHT: u8 = 3;

type Head = [Option<u8>; PATIENTS];

struct Correction {
    id: String,
    reason: String,
    masked: u8,
    /// Whether it also adds [`RIGHT`].
    adds: bool,
    /// The position of the head that it was made on.
    head: usize,
}

#[derive(Default)]
struct Model {
    heads: Vec<Head>,
    /// By their patients.
    corrections: BTreeMap<usize, Correction>,
}

fn is_blank(patient: usize) -> bool {
    patient % 2 == 1
}

impl Model {
    fn now(&self, patient: usize) -> Option<u8> {
        self.heads.last().and_then(|it| it[patient])
    }

    /// Whether the row that the correction of a `patient` masks is in conflict, and whether the one that it adds is.
    fn conflicts(&self, patient: usize) -> [bool; 2] {
        let (Correction { masked, adds, head, .. }, now) = (&self.corrections[&patient], self.now(patient));
        let since = || self.heads[*head..].iter().map(|it| it[patient]);
        let has_third = now.is_some_and(|it| it != *masked && !(*adds && it == RIGHT));
        let is_back = now == Some(*masked) && since().any(|it| it != now);
        match (adds, is_blank(patient)) {
            (false, _) => [has_third || is_back, false],
            (true, false) => [has_third, now != Some(RIGHT) && since().any(|it| it == Some(RIGHT))],
            // Without its structure the added row is about nobody. A structure in between was another word on the matter.
            (true, true) => [has_third || (is_back && since().any(|it| it.is_some() && it != now)), false],
        }
    }

    fn all_conflicts(&self) -> BTreeSet<(usize, usize)> {
        let rows = self.corrections.keys().flat_map(|&patient| [(patient, 0), (patient, 1)]);
        rows.filter(|&(patient, row)| self.conflicts(patient)[row]).collect()
    }

    fn state(&self, patient: usize) -> &'static str {
        let (Correction { masked, adds, .. }, now) = (&self.corrections[&patient], self.now(patient));
        match () {
            () if self.conflicts(patient).contains(&true) => "conflict",
            () if now == Some(*masked) || (*adds && now != Some(RIGHT)) => "applies",
            () => "agreed",
        }
    }

    fn values(&self, patient: usize) -> BTreeSet<u8> {
        let (now, own) = (self.now(patient), self.corrections.get(&patient));
        let is_added = own.is_some_and(|it| it.adds && (!is_blank(patient) || now == Some(it.masked)));
        now.filter(|now| own.is_none_or(|it| it.masked != *now))
            .into_iter()
            .chain(is_added.then_some(RIGHT))
            .collect()
    }
}

struct History {
    site: Site,
    model: Model,
    random: Rng,
    /// The number of the last release or correction.
    sent: usize,
    /// The id of the head, while it can be withdrawn.
    to_withdraw: Option<String>,
    /// The number of the rows that are there only to cause a fold.
    readings: Option<usize>,
    erased: usize,
}

impl History {
    fn send(&mut self, head: Head, options: &str) -> String {
        self.sent += 1;
        let row = |name: String, is_blank: bool, value: u8| match is_blank {
            true => format!("{name} :weight [ :value {value} ; :unit :kg ] ."),
            false => format!("{name} :age {value} ."),
        };
        let mut rows = vec![format!(":lab :night {} .", self.sent)];
        rows.extend((0..PATIENTS).filter_map(|it| Some(row(format!(":p{it}"), is_blank(it), head[it]?))));
        rows.extend((0..3 * STEPS).map(|it| format!(":donor{it} a :Donor .")));
        rows.extend((0..6).map(|it| {
            row(format!(":stranger{}", self.random.u8(..9)), is_blank(it), self.random.u8(..=RIGHT))
        }));
        rows.extend(
            self.readings
                .iter()
                .flat_map(|number| (0..7000).map(move |it| format!(":sensor :read '{number}-{it}' ."))),
        );
        self.random.shuffle(&mut rows);
        let id = format!("night-{}", self.sent);
        self.site.ok(&format!("{REPLACE} --id {id} {options}"), &self.site.file("lab.ttl", &rows.join("\n")));
        self.model.heads.push(head);
        id
    }

    /// The draft is refused if, and only if, the model has a conflict that it had not `before`.
    fn publish(&self, before: &BTreeSet<(usize, usize)>) {
        if self.model.all_conflicts().is_subset(before) {
            self.site.ok("draft publish night", "");
        } else {
            let said = self.site.fails("draft publish night", "");
            assert!(said.contains("new conflict") && said.contains("Correction fix-"), "{said}");
            self.site.ok("draft publish night --force", "");
        }
    }

    fn release(&mut self) {
        let (mut head, before) = (*self.model.heads.last().unwrap(), self.model.all_conflicts());
        for (patient, value) in head.iter_mut().enumerate() {
            let masked = self.model.corrections.get(&patient).map(|it| it.masked);
            *value =
                [*value, *value, *value, masked.or(*value), None, Some(RIGHT), Some(self.random.u8(..RIGHT))]
                    [self.random.usize(..7)];
        }
        self.to_withdraw = Some(self.send(head, "--draft night"));
        self.publish(&before);
    }

    fn withdraw(&mut self) {
        let Some(id) = self.to_withdraw.take() else { return };
        let before = self.model.all_conflicts();
        self.site.ok("withdraw --draft night", &id);
        self.model.heads.pop();
        self.publish(&before);
    }

    fn correct(&mut self) {
        let is_open = |it: &usize| {
            !self.model.corrections.contains_key(it) && self.model.now(*it).is_some_and(|it| it < RIGHT)
        };
        let Some(patient) = self.random.choice(Vec::from_iter((0..PATIENTS).filter(is_open))) else { return };
        let (masked, adds) = (self.model.now(patient).unwrap(), self.random.bool());
        let (place, pattern) = match is_blank(patient) {
            true => ("?it :value".to_owned(), format!(":p{patient} :weight ?it")),
            false => (format!(":p{patient} :age"), String::new()),
        };
        let added = if adds { format!("{place} {RIGHT}") } else { String::new() };
        (self.sent, self.to_withdraw) = (self.sent + 1, None);
        let id = format!("fix-{}", self.sent);
        let text =
            format!("WITH :lab DELETE {{ {place} {masked} }} INSERT {{ {added} }} WHERE {{ {pattern} }}");
        let reason = format!("because-{id}");
        self.site.update(&format!("--id {id} --reason {reason}"), &text);
        self.model
            .corrections
            .insert(patient, Correction { id, reason, masked, adds, head: self.model.heads.len() - 1 });
    }

    /// What a purge has erased comes back only with the next release.
    fn retire(&mut self) {
        let Some(patient) = self.random.choice(self.model.corrections.keys().copied()) else { return };
        let (id, options) = (
            self.model.corrections.remove(&patient).unwrap().id,
            ["", "--draft night"][self.random.usize(..2)],
        );
        self.site.ok(&format!("corrections retire {id} {options}"), "");
        self.site.ok(if options.is_empty() { "run" } else { "draft publish night" }, "");
        self.repeat_head();
    }

    fn repeat_head(&mut self) -> String {
        let id = self.send(*self.model.heads.last().unwrap(), "");
        self.site.ok("run", "");
        self.to_withdraw = None;
        id
    }

    fn purge(&mut self) {
        self.site.ok("admin purge", "");
        self.to_withdraw = None;
    }

    fn erase(&mut self) {
        (self.erased, self.to_withdraw) = (self.erased + 1, None);
        self.site.ok("erase --yes --grace 0s", &format!("<x:donor{}>", self.erased));
        self.model.corrections.values_mut().for_each(|it| it.reason = "-".into());
    }

    fn rebuild(&mut self) {
        self.site.ok("run --rebuild", "");
    }

    fn fold(&mut self) {
        let nights = Vec::from_iter((0..7).map(|_| {
            self.readings = Some(self.sent);
            self.repeat_head()
        }));
        wait_until("one of those nights is folded", || {
            let batches = self.site.json("GET", "/admin/backup")["batches"].as_array().unwrap().clone();
            batches.iter().any(|it| nights.iter().any(|id| it["batch"] == **id) && it["folded"].is_object())
        });
        self.check("a fold");
        self.rebuild();
    }

    fn check(&self, after: &str) {
        let listed = self.site.json("GET", "/corrections")["corrections"].as_array().unwrap().clone();
        let line = |it: &serde_json::Value| {
            ["batch", "state", "reason"].map(|key| it[key].as_str().unwrap_or("-")).join(" ")
        };
        let own = self.model.corrections.iter();
        let expected =
            own.map(|(patient, it)| format!("{} {} {}", it.id, self.model.state(*patient), it.reason));
        let heads = &self.model.heads;
        assert_eq!(
            BTreeSet::from_iter(listed.iter().map(line)),
            expected.collect(),
            "after {after}: {heads:?} {listed:#?}"
        );
        let pattern = "?p :age|(:weight/:value) ?v FILTER STRSTARTS(STR(?p), 'x:p') BIND (IRI(CONCAT(STR(?p), '-', STR(?v))) AS ?x)";
        let values = (0..PATIENTS)
            .flat_map(|it| self.model.values(it).into_iter().map(move |value| format!("p{it}-{value}")));
        assert_eq!(self.site.select("", pattern), Vec::from_iter(values).join(" "), "after {after}");
    }
}

type Event = fn(&mut History);

/// Each with how often it happens.
const EVENTS: [(usize, &str, Event); 7] = [
    (9, "a release", History::release),
    (7, "a correction", History::correct),
    (2, "a withdrawal", History::withdraw),
    (2, "a retirement", History::retire),
    (2, "a purge", History::purge),
    (1, "an erasure", History::erase),
    (2, "a rebuild", History::rebuild),
];

#[test]
fn the_states_of_corrections_follow_from_the_heads_alone() {
    for seed in seeds() {
        let (site, mut random) = (Site::sealing(1), Rng::with_seed(seed));
        site.ok("admin keep-versions 2", "");
        let (first, fold_at) =
            ([(); PATIENTS].map(|()| Some(random.u8(..RIGHT))), random.usize(STEPS / 2..STEPS - 4));
        let mut history = History {
            site,
            model: Model::default(),
            random,
            sent: 0,
            to_withdraw: None,
            readings: None,
            erased: 0,
        };
        history.send(first, "");
        history.site.ok("run", "");
        let events =
            Vec::from_iter(EVENTS.iter().flat_map(|&(weight, name, event)| vec![(name, event); weight]));
        for step in 0..STEPS {
            let (name, event) = match step {
                0..3 => ("a correction", History::correct as Event),
                _ if step == fold_at => ("a fold and a rebuild", History::fold as Event),
                _ => events[history.random.usize(..events.len())],
            };
            println!("seed {seed}, step {step}: {name}");
            event(&mut history);
            history.check(name);
        }
    }
}
