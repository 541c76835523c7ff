//! Random histories of drafts, updates, withdrawals and blank nodes, with a dataset, sealed records, and live writes during publications.
//! `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;

use crate::Site;
use crate::histories::{has_successor, is_unseen, is_withdrawn_by, meet, seeds};
use crate::mixed_model::{
    Change, NEW, Quads, Rows, Update, blank_nodes, is_withdrawn, quad, replay, written,
};

const STEPS: usize = 50;
/// A draft with so many rows catches up with live changes.
const LARGE: usize = 10_001;

struct History {
    site: Site,
    random: Rng,
    live: Vec<Change>,
    /// How many of those each version has.
    versions: BTreeMap<u64, usize>,
    drafts: BTreeMap<String, Vec<Change>>,
    /// How many live changes there were when each draft began.
    begun: BTreeMap<String, usize>,
    /// All that the cluster has given.
    labels: BTreeSet<String>,
    step: usize,
    /// How many drafts with updates were published, and how many refused.
    verdicts: [usize; 2],
}

impl History {
    /// The reference reasoner would give the blank nodes other labels, so it gets IRIs for them.
    fn closure(&self, quads: &Quads) -> BTreeSet<String> {
        let named =
            |term: &String| term.strip_prefix("_:").map_or(term.clone(), |it| format!("<blank:{it}>"));
        let triples = quads.iter().map(|it| (it.each_ref().map(named)[..3].join(" "), String::new()));
        let pattern = regex::Regex::new("<blank:([^>]*)>").unwrap();
        self.site
            .reference(&triples.collect(), "")
            .iter()
            .map(|it| pattern.replace_all(it, "_:$1").into())
            .collect()
    }

    fn stored(&self, draft: Option<&str>) -> Quads {
        let options = draft.map(|name| format!("--draft {name}")).unwrap_or_default();
        self.site.quads(&options).iter().map(|(triple, graph)| quad(triple, graph)).collect()
    }

    fn seen_from(&self, draft: Option<&str>) -> Vec<Change> {
        let Some(name) = draft.filter(|it| self.drafts.contains_key(*it)) else { return self.live.clone() };
        let base = self.site.json("GET", &format!("/drafts/{name}"))["base"].as_u64().unwrap();
        [&self.live[..self.versions[&base]], &self.drafts[name]].concat()
    }

    fn rows_after(&self, changes: &[Change], update: &Update) -> Rows {
        let quads = replay(changes);
        update.rows(&quads, &self.closure(&quads))
    }

    /// Sends the rows so many `times`, and gives the version that has them.
    fn send(&self, id: &str, rows: &Rows, times: usize, draft: Option<&str>) -> u64 {
        let text = String::from_iter(rows.added.iter().map(|it| it[..3].join(" ") + " .\n"));
        let text = regex::Regex::new(r"_:\?<x:(\w+)>").unwrap().replace_all(&text, "_:$1").repeat(times);
        let (graph, to) =
            (&rows.added.first().unwrap()[3], draft.map(|it| format!("&draft={it}")).unwrap_or_default());
        let path =
            format!("/batches/{id}?graph={graph}&{}{to}", crate::histories::meaning(rows.cleared.is_some()));
        let answer = self.site.ask("PUT", &path, "application/n-triples", &text);
        if draft.is_none() {
            self.site.ok("run", "");
        }
        answer.json()["version"].as_u64().unwrap_or_else(|| panic!("{answer:?}"))
    }

    /// Gives the new nodes the labels that they have got. Only a release may have an old one, and only of the graph that it replaces.
    fn labelled(&mut self, rows: &Rows, before: &[Change], draft: Option<&str>) -> Rows {
        let (stored, mut replaced, mut labels) = (self.stored(draft), replay(before), BTreeMap::new());
        // That is what a draft's release will replace in the end.
        replaced.extend(replay(&self.live));
        replaced.retain(|it| Some(&it[3]) == rows.cleared.as_ref());
        for new in rows.added.iter().filter(|it| it[2].starts_with(NEW)) {
            let label =
                &stored.iter().find(|it| it[..2] == new[..2] && it[3] == new[3]).expect("it is stored")[2];
            assert!(
                self.labels.insert(label.clone()) || blank_nodes(&replaced).contains(label),
                "{new:?} is {label}"
            );
            labels.insert(&new[2], label);
        }
        let added = rows
            .added
            .iter()
            .map(|it| it.each_ref().map(|term| String::clone(labels.get(term).unwrap_or(&term))));
        Rows { added: added.collect(), ..rows.clone() }
    }

    fn change(&mut self, draft: Option<&str>) {
        let (id, to) =
            (format!("batch-{}", self.step), draft.map(|it| format!("--draft {it}")).unwrap_or_default());
        let before = self.seen_from(draft);
        let is_first = draft.is_some_and(|it| !self.drafts.contains_key(it));
        self.begun.extend(draft.filter(|_| is_first).map(|name| (name.to_owned(), self.live.len())));
        let change = match (self.random.u8(..10), self.random.choice(&before)) {
            (0, Some(Change::Batch(other, ..))) => {
                let query = draft.map(|it| format!("draft={it}")).unwrap_or_default();
                let own = draft.and_then(|name| self.drafts.get(name)).into_iter().flatten();
                let releases = self.live.iter().chain(own).filter_map(|it| match it {
                    Change::Batch(id, rows, _) => Some((id, rows.cleared.as_ref()?)),
                    Change::Withdrawal(_) => None,
                });
                let answer = self.site.ask("DELETE", &format!("/batches/{other}?{query}"), "", "");
                if !is_withdrawn_by(&answer, has_successor(releases, other)) {
                    return;
                }
                self.site.ok("run", "");
                Change::Withdrawal(other.clone())
            }
            (1..6, _) if !is_first || self.random.u8(..3) == 0 => {
                let update = Update::random(&mut self.random, self.step);
                self.site.update(&format!("--id {id} {to}"), &update.text());
                let rows = self.rows_after(&before, &update);
                Change::Batch(id, self.labelled(&rows, &before, draft), Some((update, rows)))
            }
            (choice, _) => {
                let rows = Rows::file(&mut self.random, self.step, choice % 3 > 0);
                let is_large = is_first && rows.cleared.is_none();
                self.send(&id, &rows, if is_large { LARGE.div_ceil(rows.added.len()) } else { 1 }, draft);
                Change::Batch(id, self.labelled(&rows, &before, draft), None)
            }
        };
        println!("step {}, in {draft:?}: {change:?}", self.step);
        draft.map_or(&mut self.live, |it| self.drafts.entry(it.to_owned()).or_default()).push(change);
    }

    /// Whether an update among a draft's `own` changes would have other rows after the `live` ones, with or without what the draft withdraws later.
    fn is_stale(&self, live: &[Change], own: &[Change]) -> bool {
        own.iter().enumerate().any(|(position, change)| {
            let Change::Batch(id, _, Some((update, rows))) = change else { return false };
            let later = Vec::from_iter(
                own[position..].iter().filter(|it| matches!(it, Change::Withdrawal(_))).cloned(),
            );
            let differs = |later: &[Change]| {
                self.rows_after(&[live, &own[..position], later].concat(), update) != *rows
            };
            !is_withdrawn(own, id) && (differs(&[]) || !later.is_empty() && differs(&later))
        })
    }

    fn publish(&mut self, name: &str) {
        let edits = Vec::from_iter(
            (0..self.random.u8(..3))
                .map(|n| (format!("edit-{}-{n}", self.step), Rows::plain(&mut self.random, self.step))),
        );
        let (answer, mut versions) = std::thread::scope(|scope| {
            let publisher = scope.spawn(|| self.site.ask("POST", &format!("/drafts/{name}/publish"), "", ""));
            let edit = |(id, rows): (String, Rows)| {
                (self.send(&id, &rows, 1, None), vec![Change::Batch(id, rows, None)])
            };
            let versions = BTreeMap::from_iter(edits.into_iter().map(edit));
            (publisher.join().unwrap(), versions)
        });
        println!("step {}, publishing {name} beside {versions:?}: {answer:?}", self.step);
        let (own, first) = (self.drafts[name].clone(), self.live.len());
        let published = (answer.status != 409).then(|| answer.json()["version"].as_u64().unwrap());
        versions.extend(published.map(|version| (version, own.clone())));
        for (version, changes) in versions {
            assert!(
                Some(version) != published || !self.is_stale(&self.live, &own),
                "a stale update is published"
            );
            self.live.extend(changes);
            self.versions.insert(version, self.live.len());
        }
        if published.is_none() {
            let is_stale = (first..=self.live.len()).any(|count| self.is_stale(&self.live[..count], &own));
            let all = [&self.live[..], &own].concat();
            let may_conflict = meet(&written(&self.live[self.begun[name]..], &all), &written(&own, &all));
            assert!(is_stale || may_conflict && is_unseen(&answer.text), "a sound draft is refused");
        }
        self.verdicts[usize::from(published.is_none())] +=
            usize::from(own.iter().any(|it| matches!(it, Change::Batch(_, _, Some(_)))));
        if published.is_some() || self.random.bool() {
            self.drafts.remove(name);
            self.site.ask("DELETE", &format!("/drafts/{name}"), "", "");
        }
    }

    fn check(&self, draft: Option<&str>) {
        let mut quads = replay(&self.seen_from(draft));
        assert_eq!(self.stored(draft), quads);
        if let Some(name) = draft {
            return assert_eq!(self.site.lines(&format!("export --draft {name}")), self.closure(&quads));
        }
        assert_eq!(self.site.lines("export"), self.closure(&quads));
        quads.retain(|it| it[3] != "x:g1");
        assert_eq!(self.site.lines("export --dataset part"), self.closure(&quads));
    }

    fn take_step(&mut self) {
        let name = &format!("draft-{}", self.random.u8(..2));
        match self.random.u8(..10) {
            0..3 => self.change(None),
            3..6 if self.drafts.get(name).is_some_and(|it| it.len() > 1) => self.publish(name),
            _ => self.change(Some(name)),
        }
        self.versions.entry(self.site.latest()).or_insert(self.live.len());
        self.check(None);
        if self.drafts.contains_key(name) {
            self.check(Some(name));
        }
    }
}

#[test]
fn a_draft_is_published_as_it_was_shown_exactly_if_its_updates_still_fit() {
    let mut verdicts = [0; 2];
    for seed in seeds() {
        println!("seed {seed}");
        let (site, random, (live, versions, drafts, begun, labels)) =
            (Site::sealing(1), Rng::with_seed(seed), Default::default());
        site.ok("dataset create part --graphs x:g0 x:g2", "");
        site.ok("run", "");
        let mut history = History { site, random, live, versions, drafts, begun, labels, step: 0, verdicts };
        history.versions.insert(history.site.latest(), 0);
        for step in 0..STEPS {
            history.step = step;
            history.take_step();
        }
        history.site.ok("run --rebuild", "");
        history.check(None);
        verdicts = history.verdicts;
    }
    assert!(!verdicts.contains(&0), "published and refused: {verdicts:?}");
}
