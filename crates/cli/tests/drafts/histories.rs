//! Random histories of live changes and drafts, against the reference reasoner. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use fastrand::Rng;

use crate::Site;

const STEPS: usize = 60;
const RDFS: &str = "http://www.w3.org/2000/01/rdf-schema#";
const OWL: &str = "http://www.w3.org/2002/07/owl#";
const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";

#[derive(Clone)]
enum Change {
    /// An id, a graph, whether that is cleared first, and the triples to add or to delete there.
    Batch(String, String, bool, Vec<(bool, String)>),
    Withdrawal(String),
    Rules(&'static str),
}

/// The quads that some changes leave, and their rules.
fn replay(changes: &[Change]) -> (BTreeSet<(String, String)>, &'static str) {
    let is_withdrawn = |id| changes.iter().any(|it| matches!(it, Change::Withdrawal(other) if other == id));
    let (mut quads, mut rules) = (BTreeSet::<(String, String)>::new(), "owl-horst");
    for change in changes {
        match change {
            Change::Batch(id, graph, clears, rows) if !is_withdrawn(id) => {
                quads.retain(|(_, other)| !clears || other != graph);
                for (adds, triple) in rows {
                    let quad = (triple.clone(), graph.clone());
                    _ = if *adds { quads.insert(quad) } else { quads.remove(&quad) };
                }
            }
            Change::Rules(name) => rules = name,
            _ => {}
        }
    }
    (quads, rules)
}

/// Each step has terms of its own, so drafts give the same ids to different ones.
pub fn triple(random: &mut Rng, step: usize) -> String {
    let mut thing = || {
        if random.u8(..5) == 0 { format!("<x:new-{step}>") } else { format!("<x:t{}>", random.u8(..7)) }
    };
    let (one, other) = (thing(), thing());
    let [class, upper] = [(); 2].map(|()| format!("<x:C{}>", random.u8(..4)));
    match random.u8(..12) {
        0..3 => format!("{one} {TYPE} {class}"),
        3..5 => format!("{class} <{RDFS}subClassOf> {upper}"),
        5 | 6 => format!("{one} <{OWL}sameAs> {other}"),
        7 => format!("<x:p> {TYPE} <{OWL}{}Property>", ["Transitive", "Functional"][random.usize(..2)]),
        _ => format!("{one} <x:p> {other}"),
    }
}

pub fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("TESSERA_SEEDS").unwrap_or_else(|_| "0..3".into());
    let (from, to) = seeds.split_once("..").expect("TESSERA_SEEDS is FROM..TO");
    from.parse().unwrap()..to.parse().unwrap()
}

/// A random withdrawal may be refused only if its batch is a release that a later one `has_replaced`.
pub fn is_withdrawn_by(answer: &tessera_testkit::cluster::Answer, has_replaced: bool) -> bool {
    let is_refused = answer.status == 409 && answer.text.contains("only the latest release");
    assert!(answer.status == 202 || is_refused && has_replaced, "{answer:?}");
    answer.status == 202
}

/// The rows that turn one closure into another.
pub fn patch(from: &BTreeSet<String>, to: &BTreeSet<String>) -> BTreeSet<String> {
    let deleted = from.difference(to).map(|line| format!("D {line}"));
    to.difference(from).map(|line| format!("A {line}")).chain(deleted).collect()
}

impl Site {
    /// What the reference reasoner makes of the triples of some quads.
    pub fn reference(&self, quads: &BTreeSet<(String, String)>, options: &str) -> BTreeSet<String> {
        let path = self.directory().join("asserted.nt");
        fs::write(&path, String::from_iter(quads.iter().map(|(triple, _)| format!("{triple} .\n")))).unwrap();
        self.lines(&format!("reference {options} {}", path.display()))
    }

    /// The triples of the named graphs, each with its graph.
    pub fn quads(&self, options: &str) -> BTreeSet<(String, String)> {
        let rows = self.ok(&format!("query {options}"), "SELECT ?s ?p ?o ?g { GRAPH ?g { ?s ?p ?o } }");
        let quads = rows.lines().skip(1).map(|row| row.rsplit_once('\t').unwrap());
        quads
            .map(|(triple, graph)| (triple.replace('\t', " "), graph[1..graph.len() - 1].to_owned()))
            .collect()
    }
}

struct History {
    site: Site,
    random: Rng,
    live: Vec<Change>,
    /// How many of those the latest version has.
    published: usize,
    /// How many of them each draft's base has, and the draft's own.
    drafts: BTreeMap<String, (usize, Vec<Change>)>,
    step: usize,
    publications: usize,
}

impl History {
    fn seen_from(&self, draft: Option<&str>) -> Vec<Change> {
        match draft.map(|name| self.drafts.get(name)) {
            Some(Some((base, own))) => [&self.live[..*base], own].concat(),
            Some(None) => self.live[..self.published].to_vec(),
            None => self.live.clone(),
        }
    }

    fn random_change(&mut self, draft: Option<&str>) -> Change {
        let (before, id) = (self.seen_from(draft), format!("batch-{}", self.step));
        let ids = Vec::from_iter(
            before.iter().filter_map(|it| if let Change::Batch(id, ..) = it { Some(id) } else { None }),
        );
        let graph = format!("x:g{}", self.random.u8(..2));
        let held = replay(&before).0.into_iter().filter(|(_, other)| *other == graph);
        let mut some = Vec::from_iter(held.map(|(triple, _)| triple));
        some.retain(|_| self.random.bool());
        let new =
            Vec::from_iter((0..self.random.usize(1..5)).map(|_| (true, triple(&mut self.random, self.step))));
        let with = |adds| some.iter().map(|triple| (adds, triple.clone())).chain(new.clone()).collect();
        match self.random.u8(..14) {
            0 | 1 if !ids.is_empty() => Change::Withdrawal(ids[self.random.usize(..ids.len())].clone()),
            2 => Change::Rules(["rdfs", "owl-horst", "owl-horst"][self.random.usize(..3)]),
            3..6 => Change::Batch(id, graph, false, with(false)),
            6..9 => Change::Batch(id, graph, true, with(true)),
            _ => Change::Batch(id, graph, false, new),
        }
    }

    fn change(&mut self, draft: Option<&str>) {
        let (change, to) =
            (self.random_change(draft), draft.map(|name| format!("draft={name}")).unwrap_or_default());
        let answer = match &change {
            Change::Batch(id, graph, clears, rows) => {
                let is_patch = rows.iter().any(|(adds, _)| !adds);
                let code = |adds: bool| if is_patch { ["D ", "A "][usize::from(adds)] } else { "" };
                let text =
                    String::from_iter(rows.iter().map(|(adds, it)| format!("{}{it} .\n", code(*adds))));
                let format = if is_patch { "application/rdf-patch" } else { "application/n-triples" };
                self.site.ask(
                    "PUT",
                    &format!("/batches/{id}?graph={graph}&{}&{to}", meaning(*clears)),
                    format,
                    &text,
                )
            }
            Change::Withdrawal(id) => self.site.ask("DELETE", &format!("/batches/{id}?{to}"), "", ""),
            Change::Rules(name) => self.site.ask(
                "PUT",
                &format!("/admin/rules?{to}"),
                "application/json",
                &format!(r#"[{{"name": "{name}"}}]"#),
            ),
        };
        if let Change::Withdrawal(id) = &change {
            let own = draft.and_then(|name| self.drafts.get(name)).into_iter().flat_map(|it| &it.1);
            let releases = self.live.iter().chain(own).filter_map(|it| match it {
                Change::Batch(id, graph, true, _) => Some((id, graph)),
                _ => None,
            });
            if !is_withdrawn_by(&answer, has_successor(releases, id)) {
                return;
            }
        }
        assert!(answer.status < 300, "step {}: {answer:?}", self.step);
        match draft {
            Some(name) => {
                self.drafts.entry(name.to_owned()).or_insert((self.published, Vec::new())).1.push(change)
            }
            None => self.live.push(change),
        }
    }

    fn closure(&self, changes: &[Change], form: &str) -> BTreeSet<String> {
        let (quads, rules) = replay(changes);
        self.site.reference(&quads, &format!("{form} --rules {rules}"))
    }

    fn check_draft(&mut self, name: &str) {
        let (form, step) = (["", "--canonical"][self.random.usize(..2)], self.step);
        let changes = self.seen_from(Some(name));
        let (base, closure) =
            (self.closure(&self.live[..self.drafts[name].0], form), self.closure(&changes, form));
        assert_eq!(self.site.lines(&format!("export {form} --draft {name}")), closure, "step {step}");
        assert_eq!(
            self.site.lines(&format!("diff {form} --draft {name}")),
            patch(&base, &closure),
            "step {step}"
        );
        assert_eq!(self.site.quads(&format!("--draft {name}")), replay(&changes).0);
    }

    /// No flag publishes a release over a newer one, and that is all that the `refusal` may be about.
    fn discard_overtaken(&mut self, name: &str, refusal: &str) {
        let is_named = |change: &Change| {
            matches!(change, Change::Batch(id, graph, true, _)
                if refusal.contains(&format!("release of <{graph}> has changed, and its batch {id} has")))
        };
        assert!(self.drafts.remove(name).unwrap().1.iter().any(is_named), "{refusal}");
        self.site.ok("draft discard", name);
        self.published = self.live.len();
    }

    fn take_step(&mut self) {
        let name = &format!("draft-{}", self.random.u8(..3));
        match self.random.u8(..20) {
            0..4 => self.change(None),
            4..6 => {
                self.site.ok("run", "");
                self.published = self.live.len();
            }
            14..17 if self.drafts.contains_key(name) => {
                self.site.ok("run --draft", name);
                self.drafts.get_mut(name).unwrap().0 = self.published;
            }
            17 | 18 if self.drafts.contains_key(name) => {
                // The model of writes says which drafts conflict. Here each is meant to overwrite what it meets.
                if self.site.ask("POST", &format!("/drafts/{name}/publish"), "", "").status != 200 {
                    let words = format!("draft publish --if-match {}", self.site.latest());
                    let output = self.site.command(&crate::arguments(&words, name)).output().unwrap();
                    if !output.status.success() {
                        return self.discard_overtaken(name, &String::from_utf8_lossy(&output.stderr));
                    }
                }
                self.live.extend(self.drafts.remove(name).unwrap().1);
                self.published = self.live.len();
                self.publications += 1;
            }
            19 if self.drafts.remove(name).is_some() => _ = self.site.ok("draft discard", name),
            _ => self.change(Some(name)),
        }
        if self.drafts.contains_key(name) && self.random.u8(..3) > 0 {
            self.check_draft(name);
        }
        assert_eq!(
            self.site.lines("export"),
            self.closure(&self.live[..self.published], ""),
            "step {}",
            self.step
        );
    }
}

#[test]
fn drafts_and_versions_are_the_closures_of_their_changes() {
    let mut publications = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let (site, random, (live, drafts)) = (Site::start(3), Rng::with_seed(seed), Default::default());
        let mut history = History { site, random, live, published: 0, drafts, step: 0, publications };
        for step in 0..STEPS {
            history.step = step;
            history.take_step();
        }
        history.drafts.clone().keys().for_each(|name| history.check_draft(name));
        // The batches of published drafts must be what their closures were made of.
        history.site.ok("run", "");
        history.site.ok("verify", "");
        history.site.ok("run --rebuild", "");
        assert_eq!(history.site.lines("export"), history.closure(&history.live, ""));
        publications = history.publications;
    }
    assert!(publications >= seeds().count(), "only {publications} drafts were published");
}

/// The parameters by which a batch has just the effect of its rows, after it `clears` its graph or not.
pub fn meaning(clears: bool) -> &'static str {
    if clears { "replace=true&again=true&tenth=false" } else { "edit=true" }
}

/// Whether a publication was refused with this `text` for a live change that its draft had not seen.
pub fn is_unseen(text: &str) -> bool {
    text.contains("has not seen")
}

/// Whether `id` is among these `releases`, each an id with its graph, and a later one is of the same graph.
pub fn has_successor<'a>(releases: impl Iterator<Item = (&'a String, &'a String)>, id: &str) -> bool {
    let mut from_it = releases.skip_while(|(other, _)| *other != id);
    from_it.next().is_some_and(|(_, graph)| from_it.any(|(_, other)| other == graph))
}

/// A graph and a triple that a change writes. `None` stands for all.
pub type Written = (Option<String>, Option<String>);

/// Whether some live changes and a draft's write one row, without which they cannot conflict.
pub fn meet(live: &[Written], own: &[Written]) -> bool {
    let overlap =
        |one: &Option<String>, other: &Option<String>| one.is_none() || other.is_none() || one == other;
    live.iter().any(|one| own.iter().any(|other| overlap(&one.0, &other.0) && overlap(&one.1, &other.1)))
}
