//! Random histories with datasets, against the reference reasoner. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::Duration;

use fastrand::Rng;

use super::changes::{Change, GRAPHS, is_replaced, random_rows, replay, written};
use crate::Site;
use crate::histories::{is_unseen, meet, patch, seeds};

const STEPS: usize = 70;
const PATTERNS: [&str; 4] = ["x:open/*", "x:open/a x:shared", "x:secret", "x:s*"];
const RULES: [&str; 2] = ["owl-horst", "rdfs"];

struct Dataset {
    patterns: &'static str,
    rules: Option<&'static str>,
    /// By version, since the last purge.
    closures: BTreeMap<u64, BTreeSet<String>>,
}

struct History {
    site: Site,
    random: Rng,
    live: Vec<Change>,
    /// How many of those a purge has made final.
    purged: usize,
    drafted: Vec<Change>,
    /// How many live changes the latest version has, and how many the draft's first base had.
    published: usize,
    base: usize,
    /// The draft's changes that were saved for the graphs that then held a triple, as they were sent.
    reading: Vec<Change>,
    rules: &'static str,
    datasets: BTreeMap<String, Dataset>,
}

impl History {
    fn take_step(&mut self, step: usize) {
        let Self { site, random, live, drafted, datasets, .. } = self;
        let batch =
            Change::Batch(format!("batch-{step}"), random_rows(random, step, &GRAPHS, &replay(live, "*")));
        let name = format!("set-{}", random.u8(..3));
        let is_refused = |id: &str| is_replaced(live, id) && site.fails("withdraw", id).contains("HTTP 409");
        match random.u8(..30) {
            _ if !datasets.contains_key(&name) && random.u8(..3) == 0 => {
                let (patterns, rules) = (PATTERNS[random.usize(..4)], RULES.get(random.usize(..5)).copied());
                let own = rules.map(|rules| format!("--rules {rules}")).unwrap_or_default();
                site.ok(&format!("dataset create {name} --graphs {patterns} {own}"), "");
                datasets.insert(name, Dataset { patterns, rules, closures: BTreeMap::new() });
            }
            0 if datasets.remove(&name).is_some() => _ = site.ok("dataset drop", &name),
            1 => {
                self.rules = RULES[random.usize(..2)];
                site.ok("admin rules", self.rules);
            }
            2 if random.bool() => {
                self.purged = live.len();
                self.publish(&["admin", "purge"]);
            }
            3..6 if let Some(Change::Batch(id, _)) = random.choice(&live[self.purged..])
                && !is_refused(id) =>
            {
                live.push(Change::Withdrawal(id.clone()));
                site.save(live.last().unwrap(), "");
            }
            6..9 => self.draft(batch),
            9..12 if !drafted.is_empty() => {
                let (unseen, all) = (&live[self.base..], [&live[..], drafted].concat());
                let own = [written(drafted, &all), written(&self.reading, &self.reading)].concat();
                let may_conflict = meet(&written(unseen, &all), &own);
                live.append(drafted);
                if let Err(said) = self.attempt(&["draft", "publish", "edit"]) {
                    let is_stale = !self.reading.is_empty() && said.contains("another effect");
                    assert!(may_conflict && (is_unseen(&said) || is_stale), "{said}");
                    return self.publish(&["draft", "publish", "edit", "--force"]);
                }
                self.check();
            }
            choice => {
                site.save(&batch, "");
                live.push(batch);
                if choice > 18 {
                    self.publish(&["run"]);
                }
            }
        }
    }

    fn draft(&mut self, mut batch: Change) {
        if batch.deletes_everywhere() {
            // So the draft reads all that the model has.
            self.publish(&["run"]);
            (!self.drafted.is_empty()).then(|| self.site.ok("run --draft edit", ""));
        }
        let sources = if self.drafted.is_empty() { "/sources" } else { "/sources?draft=edit" };
        let has_sources = self.site.json("GET", sources)[0].is_object();
        if self.drafted.is_empty() {
            (self.base, self.reading) = (self.published, Vec::new());
        }
        self.site.save(&batch, "--draft edit");
        self.site.ok("run --draft edit", "");
        if has_sources && batch.deletes_everywhere() {
            self.reading.push(batch.clone());
            batch = batch.after(&[&self.live[..], &self.drafted].concat());
        }
        self.drafted.push(batch);
    }

    fn publish(&mut self, command: &[&str]) {
        self.attempt(command).unwrap_or_else(|said| panic!("{command:?}: {said}"));
        self.check();
    }

    /// A node may be killed meanwhile.
    fn attempt(&mut self, command: &[&str]) -> Result<(), String> {
        // A purge drops some of a draft's deletions, which this model knows nothing of.
        if command[0] == "admin" && !std::mem::take(&mut self.drafted).is_empty() {
            self.site.ok("draft discard edit", "");
        }
        let client = self.site.command(command).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        if self.random.u8(..6) == 0 {
            let victim = self.random.usize(..3);
            std::thread::sleep(Duration::from_millis(self.random.u64(..400)));
            self.site.kill(victim);
            self.site.start_node(victim, &[]);
        }
        let ended = client.wait_with_output().unwrap();
        if ended.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&ended.stderr).into()) }
    }

    fn check(&mut self) {
        self.published = self.live.len();
        let (site, version) = (&self.site, self.site.latest());
        let expected =
            |patterns, rules| site.reference(&replay(&self.live, patterns), &format!("--rules {rules}"));
        assert_eq!(site.lines("export"), expected("*", self.rules));
        let is_purge = self.purged == self.live.len();
        for (name, Dataset { patterns, rules, closures }) in &mut self.datasets {
            let closure = expected(patterns, rules.unwrap_or(self.rules));
            assert_eq!(site.lines(&format!("export --dataset {name}")), closure, "{patterns} in {version}");
            assert_eq!(site.quads(&format!("--dataset {name}")), replay(&self.live, patterns));
            closures.retain(|_, _| !is_purge);
            if let Some((since, earlier)) = self.random.choice(&*closures) {
                assert_eq!(
                    site.lines(&format!("diff --dataset {name} --since {since}")),
                    patch(earlier, &closure)
                );
            }
            closures.insert(version, closure);
        }
    }
}

#[test]
fn each_dataset_is_the_closure_of_its_graphs_alone() {
    for seed in seeds() {
        let (site, random, (live, drafted, reading, datasets)) =
            (Site::sealing(3), Rng::with_seed(seed), Default::default());
        let mut history = History {
            site,
            random,
            live,
            purged: 0,
            drafted,
            published: 0,
            base: 0,
            reading,
            rules: RULES[0],
            datasets,
        };
        for step in 0..STEPS {
            println!("seed {seed}, step {step}");
            history.take_step(step);
        }
        history.publish(&["run"]);
        history.site.wait_for_copies();
        history.datasets.keys().for_each(|name| _ = history.site.ok("verify --dataset", name));
        history.publish(&["run", "--rebuild"]);
    }
}
