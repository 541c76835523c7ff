//! Random histories that fork. A restore either gives what a plain model gives, or is refused and changes nothing.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::Site;

pub type Steps<'a> = &'a dyn Fn(&Site);

/// What the batch with some number does to the one graph. No two batches add the same triple.
#[derive(Clone, Copy, Debug)]
enum Rows {
    Add,
    Replace,
    Delete(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Change {
    Batch(usize),
    /// A batch, and the step that withdrew it.
    Withdrawal(usize, usize),
}

/// One side of a fork.
#[derive(Clone, Debug, Default)]
struct Side {
    live: Vec<Change>,
    /// The step that made each open draft, by its name.
    open: BTreeMap<&'static str, usize>,
    /// The changes of each draft, even if it has ended.
    drafts: BTreeMap<usize, Vec<Change>>,
    /// The step of the last purge.
    purged_at: usize,
}

struct Story {
    random: Rng,
    rows: BTreeMap<usize, Rows>,
    step: usize,
}

fn batches(changes: &[Change]) -> impl Iterator<Item = usize> {
    changes.iter().filter_map(|it| if let Change::Batch(number) = it { Some(*number) } else { None })
}

fn is_withdrawn(changes: &[Change], batch: usize) -> bool {
    changes.iter().any(|it| matches!(it, Change::Withdrawal(number, _) if *number == batch))
}

impl Story {
    fn play(&mut self, site: &Site, side: &mut Side, steps: usize) {
        for _ in 0..steps {
            self.step += 1;
            let (step, name) = (self.step, self.random.choice([None, Some("a"), Some("b")]).unwrap());
            match (self.random.usize(..12), name.filter(|name| side.open.contains_key(name))) {
                (0, _) => {
                    site.ok("admin purge", "");
                    side.purged_at = step;
                }
                (roll @ 1..=4, Some(name)) => {
                    let words = if roll > 1 { "draft publish --force" } else { "draft discard" };
                    let output = site.command(&crate::arguments(words, name)).output().unwrap();
                    if !output.status.success() {
                        // No flag puts a release over a newer one.
                        let is_release = |it| matches!(self.rows[&it], Rows::Replace);
                        let have_one = [&side.drafts[&side.open[name]], &side.live]
                            .map(|it| batches(it).any(is_release));
                        let said = String::from_utf8_lossy(&output.stderr);
                        assert!(
                            have_one == [true; 2] && said.contains("release of <x:g> has changed"),
                            "{said}"
                        );
                        continue;
                    }
                    let changes = &side.drafts[&side.open.remove(name).unwrap()];
                    side.live.extend(changes.iter().filter(|_| roll > 1));
                }
                (roll, _) => self.change(site, side, name, roll >= 10),
            }
        }
    }

    fn change(&mut self, site: &Site, side: &mut Side, draft: Option<&'static str>, withdraws: bool) {
        let (step, query) = (self.step, draft.map(|name| format!("draft={name}")).unwrap_or_default());
        let changes = match draft {
            Some(name) => side.drafts.entry(*side.open.entry(name).or_insert(step)).or_default(),
            None => &mut side.live,
        };
        let earlier = self.random.choice(Vec::from_iter(batches(changes)));
        if let Some(batch) =
            earlier.filter(|it| withdraws && *it > side.purged_at && !is_withdrawn(changes, *it))
        {
            let answer = site.ask("DELETE", &format!("/batches/{batch}?{query}"), "text/plain", "");
            let is_release =
                |it: &usize| matches!(self.rows[it], Rows::Replace) && !is_withdrawn(changes, *it);
            if is_release(&batch)
                && batches(changes).skip_while(|it| *it != batch).skip(1).any(|it| is_release(&it))
            {
                return assert!(
                    answer.status == 409 && answer.text.contains("only the latest release"),
                    "{answer:?}"
                );
            }
            assert!(answer.status < 300, "{answer:?}");
            return changes.push(Change::Withdrawal(batch, step));
        }
        let quad = |number| format!("<x:{number}> <x:is> <x:held> <x:g> .\n");
        let (rows, more, media_type, body) = match (self.random.usize(..5), earlier) {
            (0, Some(batch)) => {
                (Rows::Delete(batch), "", "application/rdf-patch", format!("D {}", quad(batch)))
            }
            (1, _) => (
                Rows::Replace,
                "&replace=true&again=true&graph=x:g",
                "text/turtle",
                quad(step).replace("<x:g>", ""),
            ),
            _ => (Rows::Add, "&edit=true", "application/n-quads", quad(step)),
        };
        let answer = site.ask("PUT", &format!("/batches/{step}?{query}{more}"), media_type, &body);
        assert!(answer.status < 300, "{answer:?}");
        self.rows.insert(step, rows);
        changes.push(Change::Batch(step));
    }

    fn held(&self, changes: &[Change]) -> BTreeSet<usize> {
        let mut held = BTreeSet::new();
        for batch in batches(changes).filter(|it| !is_withdrawn(changes, *it)) {
            match self.rows[&batch] {
                Rows::Add => drop(held.insert(batch)),
                Rows::Replace => held = [batch].into(),
                Rows::Delete(other) => drop(held.remove(&other)),
            }
        }
        held
    }

    /// The lost changes come first. Those that both sides have made count there only if another lost batch follows them.
    fn assert_merged(&self, site: &Site, lost: &Side, since: &Side) {
        let all = [&lost.live[..], &since.live].concat();
        let is_lost = |it: &Change| {
            matches!(it, Change::Batch(number) if !is_withdrawn(&all, *number)) && !since.live.contains(it)
        };
        let (first, rest) =
            lost.live.split_at(lost.live.iter().rposition(is_lost).map_or(0, |place| place + 1));
        let mut seen = BTreeSet::new();
        let live =
            Vec::from_iter([first, &since.live, rest].concat().into_iter().filter(|it| seen.insert(*it)));
        let read = |options: &str| {
            BTreeSet::from_iter(
                site.select(options, "?x :is :held").split_whitespace().map(|it| it.parse().unwrap()),
            )
        };
        assert_eq!(read(""), self.held(&live));

        let mut drafts = BTreeMap::<usize, Vec<Change>>::new();
        for (draft, changes) in lost.drafts.iter().chain(&since.drafts) {
            let has_ended = |change, side: &Side| {
                side.open.values().all(|it| it != draft)
                    && side.drafts.get(draft).is_some_and(|it| it.contains(change))
            };
            let merged = drafts.entry(*draft).or_default();
            let left = changes
                .iter()
                .filter(|it| !merged.contains(it) && !has_ended(*it, lost) && !has_ended(*it, since));
            merged.extend(Vec::from_iter(left));
        }
        let mut expected = BTreeMap::from_iter(drafts.values().map(|it| (Vec::from_iter(batches(it)), it)));
        expected.remove(&Vec::new());
        for draft in site.json("GET", "/admin/backup")["drafts"].as_array().unwrap() {
            let own = draft["changes"].as_array().unwrap().iter().filter(|it| it["change"] == "batch");
            let own = Vec::from_iter(own.map(|it| it["batch"].as_str().unwrap().parse::<usize>().unwrap()));
            let Some(changes) = expected.remove(&own) else {
                assert!(own.is_empty(), "{} has {own:?}", draft["draft"]);
                continue;
            };
            // A purge may have made a live batch final.
            if !batches(&live).any(|batch| is_withdrawn(changes, batch)) {
                let options = format!("--draft {}", draft["draft"].as_str().unwrap());
                assert_eq!(read(&options), self.held(&[&live[..], changes].concat()), "{options}");
            }
        }
        assert!(expected.is_empty(), "the drafts with {expected:?} are missing");
    }
}

/// The one disk goes back to before the cluster had an archive, which so has all of the lost side and nothing of the other.
pub fn forked_from_archive(mut site: Site, common: Steps, lost: Steps, since: Steps) -> (Site, String) {
    let place = site.path("archive");
    common(&site);
    site.copy_disks(&[0]);
    lost(&site);
    site.ok("admin archive", &place);
    wait_until("the archive has a backup", || site.status(0)["archive"]["backup"].is_string());
    site.start_on_copied_disks(&[0]);
    since(&site);
    // The alarm may come before its answer.
    site.command(&["admin", "archive", &place, "--patience", "60"]).output().unwrap();
    wait_until("the alarm is raised", || site.get(0, "/status").text.contains("has lost"));
    (site, place)
}

fn fork_and_restore(seed: u64) {
    let story = RefCell::new(Story { random: Rng::with_seed(seed), rows: BTreeMap::new(), step: 0 });
    let [common, lost, since]: [RefCell<Side>; 3] = Default::default();
    let go_on = |site: &Site, side: &RefCell<Side>, steps| {
        side.replace(common.borrow().clone());
        story.borrow_mut().play(site, &mut side.borrow_mut(), steps);
    };
    let (nodes, fork) =
        [(3, Site::fork as fn(_, Steps, Steps, Steps) -> _), (1, forked_from_archive)][seed as usize % 2];
    let mut site = Site(Cluster::stopped(crate::TESSERA, nodes));
    site.environment.extend(seed.is_multiple_of(3).then(|| ("TESSERA_VOLUME_RECORDS".into(), "3".into())));
    site.start_all();
    site.init();
    let (mut site, place) = fork(
        site,
        &|site| story.borrow_mut().play(site, &mut common.borrow_mut(), 9),
        &|site| {
            go_on(site, &lost, 8);
            // So there is an alarm whatever those steps were. It is acknowledged by every node.
            site.ok("admin rules rdfs", "");
        },
        &|site| go_on(site, &since, 6),
    );
    let (story, lost, since) = (story.into_inner(), lost.into_inner(), since.into_inner());
    eprintln!("seed {}\n{:?}\n{lost:?}\n{since:?}", seed / 2, story.rows);

    let mut interrupted = site.command(&["restore", &place, "--last-seen", "50"]);
    let first = interrupted.env("TESSERA_FAILPOINTS", "restore-after-batch=crash").output().unwrap();
    if first.status.code().is_some_and(|code| code != 0) {
        let has_purged = lost.purged_at.max(since.purged_at) > common.borrow().purged_at;
        assert!(has_purged && String::from_utf8_lossy(&first.stderr).contains("purge"), "{first:?}");
        return assert!(site.get(0, "/status").text.contains("has lost"));
    }
    site.ok("restore --last-seen 50", &place);
    story.assert_merged(&site, &lost, &since);

    let nodes = site.running();
    site.ok("admin copies --batch", &nodes.len().to_string());
    site.ok("admin rules rdfs", "");
    site.ok("backup", &site.path("backup"));
    nodes.iter().for_each(|node| site.kill(*node));
    let mut salvage = site.command(&["salvage", "--accept-old-disks", "--to", &site.path("again")]);
    let salvaged = salvage.args(nodes.iter().map(|node| site.data(*node))).output().unwrap();
    assert!(salvaged.status.success(), "{salvaged:?}");
    let new = Site::start(1);
    new.ok("restore --last-seen 60", &site.path(["backup", "again"][seed as usize / 2 % 2]));
    story.assert_merged(&new, &lost, &since);
}

#[test]
fn a_restore_gives_what_the_model_gives_or_is_refused() {
    crate::histories::seeds().flat_map(|seed| [2 * seed, 2 * seed + 1]).for_each(fork_and_restore);
}

/// Both sides publish a draft that was purged before; one purges a draft that the other publishes; a repeated purge is sealed; and
/// of the common changes of a published draft, only those that were purged are still on record.
#[test]
fn so_it_is_with_purges_around_a_publication() {
    [28, 50, 66, 156].into_iter().for_each(fork_and_restore);
}

fn replace_by(site: &Site, day: &str) {
    let rows = ["sunday", "monday", "tuesday"]
        .map(|it| format!("{} <x:{it}> <x:is> <x:held> .\n", if it == day { 'A' } else { 'D' }));
    assert!(
        site.ask("PUT", &format!("/batches/{day}"), "application/rdf-patch", &rows.concat()).status < 300
    );
}

#[test]
fn the_last_lost_batch_counts_where_it_was_first_sent_too() {
    let (site, place) = forked_from_archive(
        Site::start(1),
        &|site| replace_by(site, "sunday"),
        &|site| {
            replace_by(site, "monday");
            site.ok("admin rules rdfs", "");
        },
        &|site| ["tuesday", "monday"].into_iter().for_each(|day| replace_by(site, day)),
    );
    site.ok("restore --last-seen 50", &place);
    assert_eq!(site.select("", "?x :is :held").trim(), "tuesday");
}

#[test]
fn a_restore_asks_if_a_later_batch_may_have_what_the_lost_side_has_erased() {
    for (erase, since) in [("erase", "MOVE :g TO :h"), ("erase --block", "INSERT DATA { :ada :is :back }")] {
        let (site, place) = forked_from_archive(
            Site::start(1),
            &|site| _ = site.update("", "INSERT DATA { GRAPH :g { :ada :is :held } }"),
            &|site| _ = site.ok(&format!("{erase} --yes"), "<x:ada>"),
            &|site| _ = site.update("", since),
        );
        let refusal = site.command(&["restore", &place, "--last-seen", "50"]).output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("lost history has erased"), "{refusal:?}");
        let refusal = site.fails("restore --last-seen 50 --accept-data-loss", &place);
        assert!(refusal.contains("lost history has erased"), "{refusal}");
        site.ok("restore --last-seen 50 --keep-lost-batches", &place);
    }
}

#[test]
fn a_restore_asks_all_that_an_option_would_answer() {
    let (site, place) = forked_from_archive(
        Site::start(1),
        &|site| _ = site.update("", "INSERT DATA { :ada :is :held . :bob :is :held }"),
        &|site| {
            site.ok("erase --block --yes", "<x:ada>");
            site.update("--id lost", "INSERT DATA { :bob :is :back }");
            site.update("--id twice", "INSERT DATA { :one :is :held }");
        },
        &|site| {
            site.ok("erase --yes", "<x:bob>");
            site.update("--id twice", "INSERT DATA { :ada :is :back }");
        },
    );
    let refusal = site.fails("restore --last-seen 50", &place);
    for question in ["the lost batch", "lost history has erased", "would still lack batch twice"] {
        assert!(refusal.contains(question), "{question}: {refusal}");
    }
    site.ok("restore --last-seen 50 --keep-lost-batches --accept-data-loss", &place);
}

#[test]
fn a_drafts_lost_change_is_salvaged_from_a_node_that_lacks_the_chunks_of_its_other_changes() {
    let add = |gene| move |site: &Site| site.add_gene("--draft night", gene);
    let (mut site, _) = Site::forked(add("common"), add("missed"), add("later"));
    let history = site.data(2).join("history");
    wait_until("the node has recorded the later change", || {
        String::from_utf8_lossy(&std::fs::read(&history).unwrap()).contains("later")
    });
    site.kill(2);
    for gene in ["common", "later"] {
        let chunks = crate::keeping::files_with(&site.data(2).join("files"), gene);
        chunks.into_iter().for_each(|it| std::fs::remove_file(it).unwrap());
    }
    let (place, new) = (site.path("of-one-node"), Site::start(1));
    site.tessera(&[
        "salvage",
        "--accept-old-disks",
        site.data(2).to_str().unwrap(),
        "--partial",
        "--to",
        &place,
    ]);
    site.start_node(2, &[]);
    for into in [&site, &new] {
        into.ok("restore --last-seen 50", &place);
    }
    assert_eq!(new.json("GET", "/admin/backup")["drafts"], serde_json::json!([]));
    assert_eq!(site.select("--draft night", "?x a :Gene").split_whitespace().count(), 3);
}
