//! Random histories of every kind of write, which hold real nodes against the [model](state). `TESSERA_SEEDS=FROM..TO` chooses the seeds.
//!
//! A new kind of write is a `Kind` with its line in `History::command`. Any other event is a row of `EVENTS`.

mod requests;
mod specification;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;

use fastrand::Rng;

use self::state::{Kind, Model, Place, Rows, Terms, Verdict, Write};
use crate::histories::seeds;
use crate::{Site, arguments};

const STEPS: usize = 50;
const NODES: usize = 3;
const GRAPHS: u8 = 2;
/// Every release has the first term, which is never erased. So none looks like a failed download.
const TERMS: u8 = 4;

const KINDS: [Kind; 18] = {
    use Kind::*;
    [
        Release,
        Release,
        Release,
        ReleaseAgain,
        SourcePatch,
        SourcePatch,
        File,
        File,
        FileAsEdit,
        FileAgain,
        Patch,
        Insert,
        Delete,
        Delete,
        DeleteEverywhere,
        Drop,
        DeleteAll,
        Move,
    ]
};

type Event = fn(&mut History);

/// Each with how often it happens.
const EVENTS: [(usize, Event); 9] = [
    (30, History::write),
    (5, History::repeat_after_edit),
    (6, History::withdraw),
    (8, History::publish),
    (1, History::discard),
    (2, History::purge),
    (2, History::erase),
    (2, History::tag),
    (2, History::move_by_backup),
];

struct History {
    site: Site,
    model: Model,
    random: Rng,
    /// What has been sent, so that it is often sent again.
    writes: Vec<Write>,
    /// Each with whether it is redacted.
    tags: BTreeMap<String, (Rows, bool)>,
    verdicts: BTreeSet<Verdict>,
}

fn option(place: Place) -> String {
    place.map(|name| format!("--draft {name}")).unwrap_or_default()
}

impl History {
    fn place(&mut self) -> Place {
        self.random.choice([None, None, None, Some("one"), Some("two")]).unwrap()
    }

    /// Runs a command, now and then while a node crashes. Says whether it has succeeded, as the `verdict` must allow.
    fn attempt(&mut self, verdict: Verdict, words: &str, last: &str) -> bool {
        println!("{words} {last}: {verdict:?}");
        let mut command = self.site.command(&arguments(words, last));
        let command = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let by_chance = (self.random.u8(..25) == 0).then(|| self.random.usize(..NODES));
        if let Some(node) = by_chance.or_else(|| self.crashes_in_purge(words)) {
            println!("node {node} crashes");
            self.site.kill(node);
            self.site.start_node(node, &[]);
            self.site.wait_ready();
        }
        let output = command.wait_with_output().unwrap();
        let (is_done, said) = (output.status.success(), String::from_utf8_lossy(&output.stderr));
        print!("{said}{}", String::from_utf8_lossy(&output.stdout));
        // That check is the last, and has a model of its own.
        if said.contains("new conflict") && verdict != Verdict::Refused {
            return self.attempt(Verdict::Done, &format!("{words} --force"), last);
        }
        if said.contains("before the cluster was restored") {
            assert!(!is_done && self.model.may_be_replay(self.writes.last().unwrap()), "{said}");
            return false;
        }
        assert!(verdict == Verdict::DoneOrRefused || is_done == (verdict != Verdict::Refused), "{said}");
        self.verdicts.insert(verdict);
        is_done
    }

    /// The words of the command, and its last argument.
    fn command(&self, Write { kind, graph, terms }: &Write) -> (String, String) {
        let triples = String::from_iter(terms.iter().map(|term| format!("<x:t{term}> <x:is> <x:here> . ")));
        let ingest =
            |options| (format!("ingest --graph x:g{graph} {options}"), self.site.file("file.ttl", &triples));
        let update = |text| ("update".to_owned(), text);
        let release = |options| {
            let parts = triples.split_inclusive(". ").enumerate();
            let files = Vec::from_iter(parts.map(|(at, text)| self.site.file(&format!("{at}.ttl"), text)));
            (format!("ingest --graph x:g{graph} --replace {options} {}", files.join(" ")), String::new())
        };
        match kind {
            Kind::Release => release(""),
            Kind::ReleaseAgain => release("--again"),
            Kind::SourcePatch => {
                let row = |term| {
                    format!(
                        "{} <x:t{term}> <x:is> <x:here> .\n",
                        if terms.contains(&term) { "A" } else { "D" }
                    )
                };
                let path = self.site.path("night.rdfp");
                std::fs::write(&path, String::from_iter((1..TERMS).map(row))).unwrap();
                (format!("ingest --force --source x:g{graph} --id patch-{}", self.writes.len()), path)
            }
            Kind::File => ingest(""),
            Kind::FileAsEdit => ingest("--edit"),
            Kind::FileAgain => ingest("--edit --again"),
            Kind::Patch => {
                let path = self.site.path("file.rdfp");
                std::fs::write(
                    &path,
                    String::from_iter(triples.split_inclusive(". ").map(|it| format!("D {it}\n"))),
                )
                .unwrap();
                (format!("ingest --graph x:g{graph}"), path)
            }
            Kind::Insert => update(format!("INSERT DATA {{ GRAPH <x:g{graph}> {{ {triples}}} }}")),
            Kind::Delete => update(format!("DELETE DATA {{ GRAPH <x:g{graph}> {{ {triples}}} }}")),
            Kind::DeleteEverywhere => update(format!("DELETE DATA {{ {triples}}}")),
            Kind::DeleteAll => update(format!("DELETE WHERE {{ GRAPH <x:g{graph}> {{ ?s ?p ?o }} }}")),
            Kind::Move => update(format!(
                "INSERT DATA {{ GRAPH <x:new> {{ {triples}}} }} ; MOVE <x:new> TO <x:g{graph}>"
            )),
            Kind::Drop => update(format!("DROP SILENT GRAPH <x:g{graph}>")),
        }
    }

    fn if_open(&self, place: Place) -> Place {
        place.filter(|name| self.site.draft_names().iter().any(|it| it == name))
    }

    fn ids(&self, place: Place) -> BTreeSet<String> {
        let place = self.if_open(place);
        let listed = self
            .site
            .json("GET", &format!("/batches?{}", place.map(|it| format!("draft={it}")).unwrap_or_default()));
        listed.as_array().unwrap().iter().map(|it| it["batch"].as_str().unwrap().to_owned()).collect()
    }

    fn write(&mut self) {
        let (place, kind) = (self.place(), self.random.choice(KINDS).unwrap());
        let terms = Terms::from_iter((0..self.random.u8(1..4)).map(|_| self.random.u8(..TERMS)));
        let new = Write { kind, graph: self.random.u8(..GRAPHS), terms };
        let recent =
            self.random.choice(self.writes.iter().rev().take(6)).filter(|_| self.random.u8(..3) == 0);
        let mut write = recent.cloned().unwrap_or(new);
        write.terms.extend(
            matches!(write.kind, Kind::Release | Kind::ReleaseAgain | Kind::SourcePatch).then_some(0),
        );
        // A draft's updates that read are evaluated again, which `mixed_histories` knows of.
        self.send(place.filter(|_| !matches!(write.kind, Kind::DeleteAll | Kind::Move)), write);
    }

    /// Chance alone would seldom send a file again just after an edit of one of its rows.
    fn repeat_after_edit(&mut self) {
        let (place, kinds) = (self.place(), [Kind::Release, Kind::FileAsEdit, Kind::Patch]);
        let terms = Terms::from([0, self.random.u8(1..TERMS)]);
        let file = Write { kind: self.random.choice(kinds).unwrap(), graph: self.random.u8(..GRAPHS), terms };
        let kind = if file.kind == Kind::Patch { Kind::Insert } else { Kind::Delete };
        let edit = Write { kind, terms: [0].into(), ..file };
        [file.clone(), edit, file].into_iter().for_each(|write| self.send(place, write));
    }

    fn send(&mut self, place: Place, write: Write) {
        self.writes.push(write.clone());
        let (verdict, (words, last)) = (self.model.judge(place, &write), self.command(&write));
        let before = &self.ids(None) | &self.ids(place);
        let is_done = self.attempt(verdict, &format!("{words} {}", option(place)), &last);
        let mut saved = &self.ids(place) - &before;
        assert!(saved.len() <= usize::from(is_done && verdict != Verdict::Unchanged), "{saved:?}");
        match saved.pop_first() {
            Some(id) => self.model.save(place, id, write),
            // It need not be saved only if it has no effect.
            None if is_done && verdict != Verdict::Unchanged => {
                let mut model = self.model.clone();
                model.save(place, String::new(), write);
                assert_eq!(
                    model.asserted(place),
                    self.model.asserted(place),
                    "it has succeeded without being saved"
                );
            }
            None => {}
        }
        self.if_open(place).into_iter().for_each(|it| self.model.open(it));
    }

    fn withdraw(&mut self) {
        let place = self.place();
        let batches = Vec::from_iter(self.model.in_force(place).cloned());
        let Some(batch) = self.random.choice(batches.into_iter().rev().take(4)) else { return };
        if self.attempt(
            self.model.judge_withdrawal(place, &batch),
            &format!("withdraw {}", option(place)),
            &batch.id,
        ) {
            self.model.withdraw(place, batch.id);
        }
    }

    fn publish(&mut self) {
        let Some(name) = self.random.choice(self.model.drafts()) else { return };
        if self.attempt(self.model.judge_publication(name), "draft publish", name) {
            self.model.end_draft(name, true);
        } else if self.random.bool() {
            self.discard_draft(name);
        }
    }

    fn discard(&mut self) {
        self.random.choice(self.model.drafts()).into_iter().for_each(|name| self.discard_draft(name));
    }

    fn discard_torn_drafts(&mut self) {
        for name in Vec::from_iter(self.model.drafts().into_iter().filter(|it| self.model.is_torn(it))) {
            self.attempt(Verdict::Refused, "draft publish", name);
            self.discard_draft(name);
        }
        for name in Vec::from_iter(self.model.drafts().into_iter().filter(|it| self.model.is_off_head(it))) {
            // Otherwise the same release has gone live.
            if self.model.judge_publication(name) == Verdict::Refused {
                self.attempt(Verdict::Refused, "draft publish", name);
                self.attempt(Verdict::Done, "diff --draft", name);
            }
            self.discard_draft(name);
        }
    }

    fn discard_draft(&mut self, name: &str) {
        self.attempt(Verdict::Done, "draft discard", name);
        self.model.end_draft(name, false);
    }

    /// The node that crashes in every third purge, each time at another moment.
    fn crashes_in_purge(&self, words: &str) -> Option<usize> {
        let is_purge = words.starts_with("admin purge") || words.starts_with("erase");
        (is_purge && self.writes.len() % 3 == 1).then_some(())?;
        std::thread::sleep(std::time::Duration::from_millis(self.writes.len() as u64 * 20));
        Some(self.writes.len() / 3 % NODES)
    }

    /// Tags outlive three of four. After every third, a node returns with the disk that it had before.
    fn purge_by(&mut self, words: &str, last: &str) {
        let (drops_tags, old_disk) = (self.writes.len().is_multiple_of(4), self.writes.len() % 3 == 2);
        let old_disk = old_disk.then_some(self.writes.len() / 3 % NODES);
        old_disk.into_iter().for_each(|node| self.site.copy_disks(&[node]));
        let keep = if words == "admin purge" && !self.tags.is_empty() { "--keep-tags" } else { "" };
        self.attempt(
            Verdict::Done,
            &format!("{words} {}", if drops_tags { "--drop-tags" } else { keep }),
            last,
        );
        if let Some(old) = old_disk {
            self.site.start_on_copied_disks(&[old]);
            (0..NODES).filter(|it| *it != old).for_each(|node| self.site.start_node(node, &[]));
        }
        self.site.wait_ready();
        self.model.purge();
        self.tags.retain(|_, _| !drops_tags);
    }

    fn purge(&mut self) {
        self.purge_by("admin purge", "");
    }

    fn erase(&mut self) {
        let Some(&(_, term @ 1..)) = self.random.choice(&self.model.asserted(None)) else { return };
        self.model.filter.insert(term);
        self.purge_by("erase --yes", &format!("<x:t{term}>"));
        for (rows, is_redacted) in self.tags.values_mut() {
            *is_redacted |= rows.extract_if(.., |row| row.1 == term).count() > 0;
        }
        for node in 0..NODES {
            let found = crate::keeping::files_with(&self.site.data(node), &format!("<x:t{term}>"));
            assert!(found.is_empty(), "{found:?}");
        }
    }

    fn tag(&mut self) {
        let name = format!("tag-{}", self.writes.len());
        if !self.tags.contains_key(&name) && self.site.latest() > 0 {
            self.attempt(Verdict::Done, "tag", &name);
            self.tags.insert(name, (self.model.asserted(None), false));
        }
    }

    /// The history goes on in a new cluster.
    fn move_by_backup(&mut self) {
        let place = self.site.path("backup");
        self.attempt(Verdict::Done, "backup", &place);
        let old = std::mem::replace(&mut self.site, Site::sealing(NODES));
        self.attempt(Verdict::Done, &format!("restore --last-seen {}", old.latest()), &place);
        self.model.restore();
        // A backup has no closures.
        self.tags.clear();
    }

    fn rows(&self, options: &str) -> Rows {
        let digit = |text: &str| text.bytes().find(u8::is_ascii_digit).unwrap() - b'0';
        self.site.quads(options).iter().map(|(triple, graph)| (digit(graph), digit(triple))).collect()
    }

    fn check(&self) {
        self.site.ok("run", "");
        assert_eq!(self.rows(""), self.model.asserted(None), "live");
        let sources = self.site.ok("sources", "");
        assert_eq!(
            Vec::from_iter((0..GRAPHS).filter(|it| sources.contains(&format!("x:g{it}")))),
            self.model.sources()
        );
        assert_eq!(self.site.draft_names(), self.model.drafts());
        for name in self.model.drafts() {
            self.site.ok("run --draft", name);
            assert_eq!(self.rows(&option(Some(name))), self.model.asserted(Some(name)), "draft {name}");
        }
        let redacted = self.site.json("GET", "/redacted-tags");
        for (tag, (rows, is_redacted)) in &self.tags {
            assert_eq!(
                (&self.rows(&format!("--version {tag}")), redacted.get(tag).is_some()),
                (rows, *is_redacted),
                "{tag}"
            );
        }
    }
}

#[test]
fn nodes_take_refuse_and_assert_what_the_model_does() {
    for seed in seeds() {
        println!("seed {seed}");
        let (site, random, (model, writes, tags, verdicts)) =
            (Site::sealing(NODES), Rng::with_seed(seed), Default::default());
        let mut history = History { site, model, random, writes, tags, verdicts };
        let events =
            Vec::from_iter(EVENTS.iter().flat_map(|&(count, event)| std::iter::repeat_n(event, count)));
        history.site.update("", "INSERT DATA {}");
        for _ in 0..STEPS {
            history.random.choice(&events).unwrap()(&mut history);
            history.discard_torn_drafts();
            history.check();
        }
        history.site.ok("verify", "");
        // The batches must be what the closures were made of.
        history.site.ok("run --rebuild", "");
        history.check();
        assert!(history.verdicts.len() > 2, "{:?}", history.verdicts);
    }
}
