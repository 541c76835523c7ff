//! Random histories of sources that fork. A restore leaves each source with the head of one side, and loses nothing unasked.

use std::cell::RefCell;

use fastrand::Rng;

use crate::Site;
use crate::forked_histories::{Steps, forked_from_archive};

const GRAPHS: [&str; 2] = ["g", "h"];

/// What one side has done to one source.
#[derive(Clone, Debug, Default, PartialEq)]
struct Source {
    /// The releases and drops in force, each with its number and its rows.
    heads: Vec<(usize, String)>,
    /// The corrections in force, each of which adds one row.
    notes: Vec<usize>,
    /// The last step that has asked to end them.
    reset_at: usize,
}

impl Source {
    fn rows(&self) -> &str {
        self.heads.last().map_or("", |it| &it.1)
    }
}

fn release(site: &Site, graph: &str, id: &str, rows: &str) {
    let body = String::from_iter(rows.split(' ').map(|it| format!("<x:{it}> <x:is> <x:{graph}> .\n")));
    let answer =
        site.ask("PUT", &format!("/batches/{id}&graph=x:{graph}&replace=true"), "text/turtle", &body);
    assert!(answer.status < 300, "{answer:?}");
}

fn play(site: &Site, (random, step): &mut (Rng, usize), sources: &mut [Source; 2], steps: usize) {
    for _ in 0..steps {
        *step += 1;
        let (place, roll) = (usize::from(random.u8(..4) == 0), random.u8(..12));
        let (graph, source) = (GRAPHS[place], &mut sources[place]);
        eprintln!("step {step}: {roll} to {graph}");
        match (roll, source.heads.last().filter(|it| !it.1.is_empty())) {
            (0, _) => drop(site.ok("admin purge", "")),
            (1, Some(_)) => {
                site.update(&format!("--id {step}"), &format!("DROP GRAPH :{graph}"));
                source.heads.push((*step, String::new()));
                (source.notes, source.reset_at) = (Vec::new(), *step);
            }
            (2 | 3, Some((head, _))) if *head > source.reset_at && source.heads.len() > 1 => {
                // A purge may have made it final.
                if site.ask("DELETE", &format!("/batches/{head}"), "text/plain", "").status < 300 {
                    source.heads.pop();
                }
            }
            (4 | 5, Some(_)) => {
                site.update("", &format!("INSERT DATA {{ GRAPH :{graph} {{ :n{step} :notes :{graph} }} }}"));
                source.notes.push(*step);
            }
            (_, head) => {
                let some = ["a", "b", "c", "d"].into_iter().filter(|_| random.bool()).map(str::to_owned);
                let rows = Vec::from_iter(some.chain([format!("r{step}")])).join(" ");
                release(site, graph, &format!("{step}?again={}", roll == 6), &rows);
                if roll == 6 {
                    source.notes.clear();
                }
                if roll == 6 || head.is_none() {
                    source.reset_at = *step;
                }
                source.heads.push((*step, rows));
            }
        }
        site.ok("run", "");
    }
}

fn fork_and_restore(seed: u64) {
    let story = RefCell::new((Rng::with_seed(seed), 0));
    let [common, lost, since]: [RefCell<[Source; 2]>; 3] = Default::default();
    let go_on = |site: &Site, side: &RefCell<_>, steps| {
        let mut sources = common.borrow().clone();
        play(site, &mut story.borrow_mut(), &mut sources, steps);
        side.replace(sources);
    };
    let steps_since = seed as usize % 4;
    let (site, place) = forked_from_archive(
        Site::start(1),
        &|site| go_on(site, &common, 4),
        &|site| go_on(site, &lost, 4),
        &|site| go_on(site, &since, steps_since),
    );
    eprintln!("seed {seed}\n{common:?}\n{lost:?}\n{since:?}");
    let first = site.command(&["restore", &place, "--last-seen", "50"]).output().unwrap();
    if !first.status.success() {
        assert!(steps_since > 0 && site.get(0, "/status").text.contains("has lost"), "{first:?}");
        site.ok("restore --last-seen 50 --accept-data-loss", &place);
    }
    site.ok("verify", "");
    let [common, lost, since] = [common, lost, since].map(RefCell::into_inner);
    for (place, graph) in GRAPHS.into_iter().enumerate() {
        let (common, lost, since) = (&common[place], &lost[place], &since[place]);
        let rows = site.select("", &format!("?x :is :{graph}"));
        assert!(rows == lost.rows() || rows == since.rows(), "{graph} has {rows}");
        if first.status.success() {
            assert!(since.heads != common.heads || rows == lost.rows(), "{graph} has {rows}");
            assert!(lost.heads != common.heads || rows == since.rows(), "{graph} has {rows}");
            let notes = site.select("", &format!("?x :notes :{graph}"));
            let is_kept = |note: &usize| notes.split(' ').any(|it| it == format!("n{note}"));
            assert!(
                since.reset_at > common.reset_at || lost.notes.iter().all(is_kept),
                "{graph} has {notes}"
            );
        }
    }
}

#[test]
fn a_restore_leaves_each_source_with_the_head_of_one_side() {
    crate::histories::seeds().flat_map(|seed| [2 * seed, 2 * seed + 1]).for_each(fork_and_restore);
}

/// Forks, finds that the restore asks this `question`, and gives the rows after the `option` has answered it.
fn answered([common, lost, since]: [Steps; 3], question: &str, option: &str) -> String {
    let (site, place) = forked_from_archive(Site::start(1), common, lost, since);
    let refusal = site.fails("restore --last-seen 50", &place);
    assert!(refusal.contains(question), "{refusal}");
    site.ok(&format!("restore --last-seen 50 {option}"), &place);
    site.select("", "?x :is :g")
}

fn publish(site: &Site, rows: &str) {
    release(site, "g", &format!("{}?again=false", rows.replace(' ', "")), rows);
    site.ok("run", "");
}

#[test]
fn no_lost_difference_goes_on_a_withdrawn_base() {
    let steps: [Steps; 3] = [
        &|site| ["a", "b"].into_iter().for_each(|it| publish(site, it)),
        &|site| ["b c", "c d"].into_iter().for_each(|it| publish(site, it)),
        &|site| _ = site.ok("withdraw", "b"),
    ];
    assert_eq!(answered(steps, "which the cluster has withdrawn", "--accept-data-loss"), "a");
}

#[test]
fn no_lost_purge_cuts_the_base_of_a_later_release() {
    let lost = |site: &Site| {
        publish(site, "b");
        site.ok("admin purge", "");
    };
    let steps: [Steps; 3] = [&|site| publish(site, "a b"), &lost, &|site| publish(site, "a b c")];
    assert_eq!(answered(steps, "what a purge left of b", "--accept-data-loss"), "a b c");
}

#[test]
fn a_restore_asks_before_a_later_release_undoes_a_lost_correction() {
    let correct = |site: &Site| _ = site.update("", "DELETE DATA { GRAPH :g { :a :is :g } }");
    let first = |site: &Site| {
        publish(site, "a b");
        correct(site);
    };
    answered([&|_| {}, &first, &|site| publish(site, "a c")], "first of its source", "--accept-data-loss");
    let purged = |site: &Site| {
        correct(site);
        site.ok("admin purge", "");
    };
    let since = |site: &Site| ["b", "a c"].into_iter().for_each(|it| publish(site, it));
    answered(
        [&|site| publish(site, "a b"), &purged, &since],
        "had deleted and purged",
        "--keep-lost-batches",
    );
}

#[test]
fn a_restore_asks_before_a_lost_purge_destroys_a_tag() {
    let tagged = |site: &Site| {
        publish(site, "a");
        site.ok("tag", "cited");
    };
    let steps: [Steps; 3] = [&tagged, &|site| _ = site.ok("admin purge --keep-tags", ""), &|_| {}];
    answered(steps, "destroy the tagged versions cited", "--accept-data-loss");
}

#[test]
fn a_salvage_of_both_sides_gives_a_source_the_head_of_the_later() {
    let mut site = Site::start(1);
    publish(&site, "a b");
    site.copy_disks(&[0]);
    publish(&site, "c");
    site.kill(0);
    let (earlier, place) = (site.path("earlier"), site.path("both"));
    std::fs::rename(site.data(0), &earlier).unwrap();
    std::fs::create_dir(site.data(0)).unwrap();
    site.start_on_copied_disks(&[0]);
    publish(&site, "b d");
    site.kill(0);
    let new = Site::start(1);
    new.tessera(&["salvage", &earlier, site.data(0).to_str().unwrap(), "--accept-old-disks", "--to", &place]);
    new.ok("restore --last-seen 50 --keep-lost-batches", &place);
    assert_eq!(new.select("", "?x :is :g"), "b d");
}

#[test]
fn a_lost_release_whose_file_was_sent_again_counts_where_it_was_first_sent() {
    let send = |site: &Site, day: &str| {
        site.ok(
            "ingest --replace --graph x:g",
            &site.file("lab.ttl", &format!(":a :is :g . [] :is :{day} . :{day} :is :g .")),
        );
        site.ok("run", "");
    };
    let (mut site, place) = forked_from_archive(
        Site::start(1),
        &|site| send(site, "monday"),
        &|site| ["tuesday", "wednesday"].into_iter().for_each(|day| send(site, day)),
        &|site| send(site, "tuesday"),
    );
    site.ok("restore --last-seen 50", &place);
    site.ok("verify", "");
    let held = |site: &Site| [site.select("", "?x :is :g"), site.select("", "?b :is ?x FILTER isBlank(?b)")];
    assert_eq!(held(&site), ["a wednesday", "wednesday"]);
    site.restart(0, "");
    site.ok("backup", &site.path("backup"));
    site.kill(0);
    site.tessera(&[
        "salvage",
        site.data(0).to_str().unwrap(),
        "--accept-old-disks",
        "--to",
        &site.path("salvaged"),
    ]);
    for place in ["backup", "salvaged"] {
        let new = Site::start(1);
        new.ok("restore --last-seen 60", &site.path(place));
        assert_eq!(held(&new), ["a wednesday", "wednesday"]);
    }
}
