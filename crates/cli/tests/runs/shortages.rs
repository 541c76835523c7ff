//! Nodes that are short of disk, descriptors, threads or room for bodies.

use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};
use tessera_testkit::cluster::SmallDisk;

use super::*;

impl Site {
    /// One node, on which no run ends.
    fn with_endless_runs() -> Self {
        let mut site = Self::start(1);
        site.restart(|_| vec![("TESSERA_FAILPOINTS", "worker-after-round=sleep:600000")]);
        site
    }

    fn begin_update(&self, text: &str) -> TcpStream {
        let mut socket = TcpStream::connect(self.address(0)).unwrap();
        let head = "POST /sparql HTTP/1.0\r\nhost: localhost\r\ncontent-type: application/sparql-update";
        socket
            .write_all(format!("{head}\r\ncontent-length: {}\r\n\r\n{text}", text.len()).as_bytes())
            .unwrap();
        socket
    }

    fn assert_long_query_is_answered(&self) {
        let answer = self.send(0, "POST", "/sparql", "application/sparql-query", padded("ASK {}"));
        assert_eq!(answer.status, 200, "{answer:?}");
    }
}

/// Thirty of these are more than the node has room for.
fn padded(text: &str) -> String {
    format!("{text} #{}", "-".repeat(1_000_000))
}

#[test]
fn saved_updates_hold_no_room_while_they_wait_for_their_run() {
    let (site, mut waiting) = (Site::with_endless_runs(), Vec::new());
    for n in 1..=30 {
        waiting.push(site.begin_update(&padded(&format!("INSERT DATA {{ <x:s> <x:p> {n} }}"))));
        wait_until("the update is saved", || site.status(0)["batches"] == n);
    }
    site.assert_long_query_is_answered();
}

#[test]
fn updates_that_wait_to_be_evaluated_leave_room_for_queries() {
    let site = Site::with_endless_runs();
    site.save("unpublished", b"<x:s> <x:p> <x:o> .\n");
    let (answered, answers) = std::sync::mpsc::channel();
    for _ in 0..30 {
        let (mut socket, answered) =
            (site.begin_update(&padded("DELETE WHERE { <x:s> ?p ?o }")), answered.clone());
        std::thread::spawn(move || {
            let mut answer = String::new();
            _ = socket.read_to_string(&mut answer);
            _ = answered.send(answer);
        });
    }
    let refusal = answers.recv_timeout(std::time::Duration::from_secs(120)).expect("some are refused");
    assert!(refusal.contains("busy with other long updates"), "{refusal}");
    site.assert_long_query_is_answered();
}

/// They cannot be compressed.
pub fn rows(count: usize) -> String {
    let noise = || String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(400));
    String::from_iter((0..count).map(|n| format!("<x:{n}> <x:p> \"{}\" .\n", noise())))
}

#[test]
fn nightly_replacements_stop_while_a_purge_can_still_free_the_disk() {
    let release = rows(4000);
    check_nights_stop_in_time(|site, id| {
        site.put_batch(0, &format!("{id}?graph=x:lab&replace=true&again=true"), &release)
    });
}

#[test]
fn nights_whose_values_change_stop_while_a_purge_can_still_free_the_disk() {
    check_nights_stop_in_time(|site, id| {
        site.put_batch(0, &format!("{id}?graph=x:lab&replace=true&again=true"), rows(4000))
    });
}

#[test]
fn nights_that_drop_their_graph_stop_while_a_purge_can_still_free_the_disk() {
    let quads = rows(4000).replace(" .\n", " <x:lab> .\n");
    check_nights_stop_in_time(|site, id| {
        let dropped = site.send(
            0,
            "POST",
            "/sparql?wait=false",
            "application/sparql-update",
            "DROP SILENT GRAPH <x:lab>",
        );
        assert_eq!(dropped.status, 202);
        site.send(0, "PUT", &format!("/batches/{id}"), "application/n-quads", &quads)
    });
}

#[test]
fn nights_that_drop_many_graphs_stop_while_a_purge_can_still_free_the_disk() {
    check_nights_of_many_graphs(80, |drops| vec![drops.join(";")]);
}

#[test]
fn nights_that_drop_graph_by_graph_stop_while_a_purge_can_still_free_the_disk() {
    check_nights_of_many_graphs(30, <[_]>::to_vec);
}

#[test]
fn nights_that_drop_all_named_graphs_stop_while_a_purge_can_still_free_the_disk() {
    check_nights_of_many_graphs(400, |_| vec!["DROP NAMED".to_owned()]);
}

/// Each night sends the `updates` that are made of a `DROP` for each graph, and then the same quads in another order.
fn check_nights_of_many_graphs(graphs: usize, updates: impl Fn(&[String]) -> Vec<String>) {
    let graph = |_| format!("<http://example.org/graphs/site/{:032x}>", fastrand::u128(..));
    let graphs = Vec::from_iter((0..graphs).map(graph));
    let quad = |(row, graph): (&str, &String)| row.replace(" .", &format!(" {graph} .\n"));
    let quads = Vec::from_iter(rows(4000).lines().zip(graphs.iter().cycle()).map(quad));
    let updates = updates(&Vec::from_iter(graphs.iter().map(|it| format!("DROP SILENT GRAPH {it}"))));
    check_nights_stop_in_time(|site, id| {
        for update in &updates {
            let answer = site.send(0, "POST", "/sparql?wait=false", "application/sparql-update", update);
            assert!(answer.status < 300, "{}", answer.text);
        }
        let mut quads = quads.clone();
        fastrand::shuffle(&mut quads);
        site.send(0, "PUT", &format!("/batches/{id}"), "application/n-quads", quads.concat())
    });
}

fn check_nights_stop_in_time(send: impl Fn(&Site, &str) -> tessera_testkit::cluster::Answer) {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "96m") else { return };
    cluster.start_all();
    cluster.init();
    let site = Site::of(cluster);
    site.save("first", rows(50_000).as_bytes());
    site.run(false);
    let send = |night| send(&site, &format!("night-{night}"));
    let mut night = 0;
    while send(night).status == 201 {
        site.run(false);
        night += 1;
    }
    assert!(send(night).text.contains("tessera admin purge"));
    site.save("edit", b"<x:a> <x:b> <x:c> .");
    site.await_publication(site.ask("POST", "/admin/purge", &[])["run"].as_u64().unwrap());
    assert_eq!(send(night).status, 201);
}

#[test]
fn a_load_that_has_filled_the_disk_can_be_withdrawn_and_purged() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    let Some(_disk) = SmallDisk::mount(&cluster.data(0), "64m") else { return };
    cluster.start_all();
    cluster.init();
    let site = Site::of(cluster);
    site.save("first", rows(2000).as_bytes());
    site.run(false);

    let mut saved = 0;
    for count in [10_000, 1000, 100] {
        while site.put_batch(0, &format!("load-{saved}"), rows(count)).status == 201 {
            saved += 1;
        }
    }
    assert!(site.put_batch(0, "refused", rows(10_000)).text.contains("the disk is full"));
    (0..saved).for_each(|n| drop(site.ask("DELETE", &format!("/batches/load-{n}"), &[])));
    site.await_publication(site.ask("POST", "/admin/purge", &[])["run"].as_u64().unwrap());
    site.save("after", rows(10_000).as_bytes());
    site.run(false);
}

#[test]
fn a_lack_of_descriptors_is_not_taken_for_damage() {
    let site = Site::start(1);
    let node = Pid::from_raw(site.family(0)[0].id as i32);
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(node, Resource::Nofile, none).unwrap();
    // The node says so ten times a second, and checks the catalog's files every few seconds.
    let _unheard = TcpStream::connect(site.address(0)).unwrap();
    wait_until("the shortage has lasted", || site.log(0).matches("cannot accept a client").count() > 100);
    prlimit(node, Resource::Nofile, usual).unwrap();
    site.wait_ready();
    assert!(!site.log(0).contains("written again"));
}

#[test]
fn more_updates_than_there_are_threads_get_their_counts_from_one_version() {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_FAILPOINTS", "worker-after-round=stop@1,owner-before-answer=sleep:5")]);
    let mut waiting = Vec::new();
    for n in 1..=700 {
        waiting.push(site.begin_update(&format!("INSERT DATA {{ <x:{n}> <x:p> 1 }}")));
        if n % 10 == 0 {
            wait_until("the updates are saved", || site.status(0)["batches"] == n);
        }
    }
    wait_until("they are published", || {
        for process in site.family(0).iter().filter(|it| it.is_stopped) {
            _ = kill_process(Pid::from_raw(process.id as i32).unwrap(), Signal::CONT);
        }
        site.status(0)["pending_batches"] == 0
    });
    for socket in waiting {
        let answer = std::io::read_to_string(socket).unwrap();
        assert!(answer.contains(r#""added":1"#), "{answer}");
    }
}

#[test]
fn long_queries_take_turns_and_do_not_have_each_other_killed() {
    let mut site = Site::start(1);
    site.save("first", b"<x:s> <x:p> <x:o> .\n");
    site.run(false);
    site.restart(|_| vec![("TESSERA_FAILPOINTS", "owner-before-answer=sleep:100")]);
    let values = String::from_iter((0..32_000).map(|n| format!("<http://example.org/s{n}> ")));
    let query = format!("SELECT (COUNT(*) AS ?n) {{ VALUES ?s {{ {values} }} ?s <x:p> ?o }}");
    let ask = || site.send(0, "POST", "/sparql", "application/sparql-query", &query);
    std::thread::scope(|scope| {
        for asking in Vec::from_iter((0..24).map(|_| scope.spawn(ask))) {
            let answer = asking.join().unwrap();
            assert!(
                answer.status == 200 || (answer.status == 503 && !answer.text.contains("killed")),
                "{answer:?}"
            );
        }
    });
}

#[test]
fn long_updates_do_not_have_each_other_killed_either() {
    let mut site = Site::start(1);
    site.restart(|_| vec![("TESSERA_MEMORY", "1GiB")]);
    let triples = String::from_iter((0..24_000).map(|n| format!("<x:{n}> <x:p> 1 . ")));
    let update = format!("INSERT DATA {{ {triples} }}");
    let send = || site.send(0, "POST", "/sparql", "application/sparql-update", &update);
    std::thread::scope(|scope| {
        for sending in Vec::from_iter((0..24).map(|_| scope.spawn(send))) {
            let answer = sending.join().unwrap();
            assert!(
                answer.status == 200 || (answer.status == 503 && !answer.text.contains("killed")),
                "{answer:?}"
            );
        }
    });
}

#[test]
fn a_node_with_no_room_for_the_waiting_batches_refuses_to_start() {
    const SMALL: &[(&str, &str)] = &[("TESSERA_MEMORY", "256MiB")];
    let mut cluster = Cluster::stopped(TESSERA, 3);
    (0..3).for_each(|node| cluster.start_node(node, &[("TESSERA_MEMORY", "1GiB")]));
    cluster.init();
    let graph = format!("x:{}", "g".repeat(2000));
    let imports = format!("{graph}+").repeat(4);
    for number in 0..700 {
        let id = format!("{number}?graph={graph}&imports={imports}");
        wait_until("a batch is saved", || matches!(cluster.put_batch(0, &id, "").status, 200 | 201));
    }
    cluster.kill(2);
    cluster.start_node(2, SMALL);
    assert!(!cluster.wait_for_exit(2).success());
    assert!(cluster.log(2).contains("raise --memory"));
    cluster.tessera(&["run"]);
    cluster.start_node(2, SMALL);
    cluster.wait_ready();
}
