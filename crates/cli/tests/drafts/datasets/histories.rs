//! Random histories with datasets, against the reference reasoner. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Stdio;
use std::time::Duration;

use fastrand::Rng;

use super::changes::{Change, GRAPHS, is_replaced, random_rows, replay};
use crate::Site;
use crate::histories::{patch, seeds};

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
            6..9 => {
                let batch = batch.naming_graphs();
                site.save(&batch, "--draft edit");
                site.ok("run --draft edit", "");
                drafted.push(batch);
            }
            9..12 if !drafted.is_empty() => {
                live.append(drafted);
                self.publish(&["draft", "publish", "edit"]);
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

    /// A node may be killed meanwhile.
    fn publish(&mut self, command: &[&str]) {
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
        let said = String::from_utf8_lossy(&ended.stderr);
        // The model of writes says which drafts conflict.
        if crate::histories::is_unseen(&said) {
            return self.publish(&[command, &["--force"]].concat());
        }
        assert!(ended.status.success(), "{command:?}: {said}");
        self.check();
    }

    fn check(&mut self) {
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
        let (site, random, (live, drafted, datasets)) =
            (Site::sealing(3), Rng::with_seed(seed), Default::default());
        let mut history = History { site, random, live, purged: 0, drafted, rules: RULES[0], datasets };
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
