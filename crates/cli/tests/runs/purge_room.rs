//! Nights are refused for the sake of a purge only if that would free much, and may still fit.

use std::process::Command;

use tessera_testkit::cluster::{Answer, SmallDisk, retried};

use super::shortages::rows;
use super::*;

fn on_small_disk(environment: &[(&str, &str)], test: impl FnOnce(&Site)) {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "96m") else { return };
    cluster.start_node(0, environment);
    cluster.init();
    test(&Site::of(cluster));
}

/// Leaves less than the room for a purge.
fn fill(site: &Site, send: impl Fn(&str, String) -> Answer) {
    for count in [50_000, 25_000, 12_000, 8000] {
        let answer =
            send(&format!("/batches/{count}?graph=x:main"), rows(count) + "<x:a> <x:note> <x:b> .\n");
        assert_eq!(answer.status, 201, "{answer:?}");
        site.run(false);
    }
}

fn night(site: &Site, id: &str) -> Answer {
    site.put_batch(0, &format!("{id}?graph=x:main"), rows(500))
}

#[test]
fn small_deletions_and_replacements_stop_no_night() {
    on_small_disk(&[("TESSERA_VOLUME_RECORDS", "8")], |site| {
        assert_eq!(site.put_batch(0, "codes?graph=x:codes&replace=true&again=true", rows(1)).status, 201);
        fill(site, |target, text| site.send(0, "PUT", target, "application/n-triples", text));
        let updates = [
            "DELETE WHERE { GRAPH <x:main> { ?s <x:note> ?o } }",
            "DROP GRAPH <x:codes> ; DELETE DATA { GRAPH <x:main> { <x:a> <x:note> <x:c> } }",
        ];
        for (number, update) in updates.into_iter().enumerate() {
            site.tessera(&["update", update]);
            assert_eq!(night(site, &format!("night-{number}")).status, 201, "{update}");
        }
        wait_until("the first batches are sealed", || {
            site.tessera(&["update", "INSERT DATA { [] <x:p> 1 }"]);
            !retried(|| site.get(0, "/metrics")).text.contains("tessera_sealed_batches 0")
        });
        assert_eq!(night(site, "last").status, 201);
    });
}

#[test]
fn a_disk_that_other_programs_have_mostly_filled_takes_nights() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "640m") else { return };
    let others = cluster.data(0).join("others");
    cluster.start_node(0, &[("TESSERA_DISK_RESERVE", "4MiB")]);
    cluster.init();
    assert!(Command::new("fallocate").args(["-l", "544MiB"]).arg(others).status().unwrap().success());
    let site = Site::of(cluster);
    fill(&site, |target, text| site.send(0, "PUT", target, "application/n-triples", text));
    assert_eq!(night(&site, "night").status, 201);
}

#[test]
fn the_status_warns_while_a_release_still_fits_and_until_there_is_room_again() {
    on_small_disk(&[], |site| {
        let release = |id: &str, count| {
            let rows = String::from_iter((0..count).map(|number| format!("<x:{number}> <x:p> <x:o> .\n")));
            site.put_batch(0, &format!("{id}?graph=x:main&replace=true"), rows)
        };
        assert_eq!(release("monday", 150_000).status, 201);
        site.run(false);
        let warns = || site.tessera(&["status"]).contains("short of disk");
        let filler = site.data(0).join("filler");
        let room = || {
            let metrics = retried(|| site.get(0, "/metrics")).text;
            metrics
                .lines()
                .find_map(|it| it.strip_prefix("tessera_disk_room_bytes ")?.parse::<usize>().ok())
                .unwrap()
        };
        assert!(!warns());
        std::fs::write(&filler, vec![1; room() - (10 << 20)]).unwrap();
        wait_until("the status warns", warns);
        assert_eq!(release("tuesday", 150_100).status, 201);
        std::fs::remove_file(filler).unwrap();
        wait_until("it no longer does", || !warns());
    });
}

#[test]
fn staged_files_do_not_count_against_the_room_for_a_purge() {
    on_small_disk(&[("TESSERA_DISK_RESERVE", "4MiB")], |site| {
        fill(site, |target, text| site.send(0, "PUT", target, "application/n-triples", text));
        let noise = |bytes| {
            let text = String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(bytes));
            format!("<x:a> <x:text> \"{text}\" .\n")
        };
        let room = || {
            let metrics = retried(|| site.get(0, "/metrics")).text;
            metrics.lines().find_map(|it| it.strip_prefix("tessera_disk_room_bytes ")?.parse::<usize>().ok())
        };
        for file in (0..).take_while(|_| room().unwrap() > 5 << 20) {
            let target = format!("release?replace=true&graph=x:lab&file={file}");
            assert_eq!(site.put_batch(0, &target, noise(1 << 20)).status, 202);
        }
        assert_eq!(site.put_batch(0, "night?graph=x:main", noise(2 << 20)).status, 201);
    });
}

#[test]
fn patches_that_mostly_add_stop_no_night() {
    on_small_disk(&[], |site| {
        fill(site, |target, text| {
            let patch = String::from_iter(text.lines().map(|line| format!("A {line}\n")));
            site.send(0, "PUT", target, "application/rdf-patch", patch + "D <x:a> <x:note> <x:b> .\n")
        });
        assert_eq!(night(site, "night").status, 201);
    });
}

const ENDLESS_PURGES: &[(&str, &str)] = &[("TESSERA_PURGE_GRACE", "1h")];

fn cancel_a_purge(site: &Site) {
    site.tessera(&["diff", "--since", &site.status(0)["version"].to_string()]);
    site.ask("POST", "/admin/purge", &[]);
    site.tessera(&["run", "--cancel"]);
    assert_eq!(site.status(0)["unfinished_purge"], true);
}

#[test]
fn nights_go_on_after_the_purge_that_they_wait_for_has_stopped_but_not_for_an_earlier_one() {
    on_small_disk(ENDLESS_PURGES, |site| {
        site.save("first", rows(50_000).as_bytes());
        site.run(false);
        cancel_a_purge(site);
        let release = rows(4000);
        let send = |night| site.put_batch(0, &format!("{night}?graph=x:lab"), &release);
        let mut night = 0;
        // Superseded releases go by themselves, but only a purge frees withdrawn files.
        while send(night).status == 201 {
            if night > 0 {
                site.tessera(&["withdraw", &(night - 1).to_string()]);
            }
            site.run(false);
            night += 1;
        }
        assert!(send(night).text.contains("tessera admin purge"));
        cancel_a_purge(site);
        assert_eq!(send(night).status, 201);
    });
}
