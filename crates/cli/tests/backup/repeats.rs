//! A restore or a backup at an awkward moment.

use std::io::{Read, Write};
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::archive::{archiving, catch_up};
use crate::archive_faults::wait_for_refusal;
use crate::{FACTS, MISTAKE, TESSERA, back_up, crash_at, refused, save};

#[test]
fn the_same_command_finishes_a_restore_after_its_place_has_got_a_later_backup() {
    let [old, new] = [1, 1].map(|nodes| Cluster::start(TESSERA, nodes));
    let place = old.directory().join("backup").display().to_string();
    save(&old, "facts", FACTS);
    back_up(&old, &[&place]);
    let restore = ["restore", &place, "--last-seen", "4"];
    crash_at(&new, "restore-after-batch", &restore);
    save(&old, "later", MISTAKE);
    back_up(&old, &[&place]);
    let output = new.command(&restore).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("lacks the changes of the later backup"), "{said}");
    assert_eq!(new.tessera(&["export"]).matches("<a:p>").count(), 2);
    refused(&new, &restore, 2, "this cluster's restore is of backup");
}

#[test]
fn no_batch_is_called_lost_before_the_archive_has_been_compared() {
    let (mut cluster, place) = archiving(1);
    catch_up(&cluster);
    cluster.kill(0);
    let away = format!("{place}-away");
    std::fs::rename(&place, &away).unwrap();
    cluster.start_all();
    wait_for_refusal(&cluster, "is being compared with its archive");
    assert_eq!(cluster.get(0, "/admin/restore").status, 503);
    std::fs::rename(&away, &place).unwrap();
    wait_until("nothing is lost", || cluster.get(0, "/admin/restore").text == "[]");
}

#[test]
fn the_command_of_an_earlier_release_gets_no_history_to_back_up() {
    let cluster = Cluster::start(TESSERA, 1);
    for (headers, status) in
        [("accept: */*\r\n", "409"), ("", "200"), ("accept: */*\r\nuser-agent: a\r\n", "200")]
    {
        wait_until(status, || {
            let (mut stream, mut answer) = (TcpStream::connect(cluster.address(0)).unwrap(), [0; 12]);
            write!(stream, "GET /admin/backup HTTP/1.1\r\nhost: localhost\r\n{headers}\r\n").unwrap();
            stream.read_exact(&mut answer).unwrap();
            assert!([status, "503"].iter().any(|it| answer.ends_with(it.as_bytes())), "{headers}");
            answer.ends_with(status.as_bytes())
        });
    }
}

#[test]
fn a_restore_fails_unless_the_cluster_then_has_all_of_the_backup() {
    let (first, mut cluster) = (Cluster::start(TESSERA, 1), Cluster::start(TESSERA, 1));
    let place = first.directory().join("backups").display().to_string();
    let restore = ["restore", &place, "--last-seen", "5"];
    save(&first, "early", crate::FACTS);
    first.tessera(&["backup", &place]);
    cluster.tessera(&restore);
    cluster.copy_disks(&[0]);
    save(&cluster, "later", crate::MISTAKE);
    cluster.tessera(&["backup", &place]);

    // It passes for a repetition of the first restore, and then for a refill.
    cluster.start_on_copied_disks(&[0]);
    crate::refused(&cluster, &restore, 1, "has a batch later");
    cluster.kill(0);
    let is_chunk = |file: &_| std::fs::read(file).unwrap().starts_with(tessera_rdf::Chunk::MAGIC);
    cluster.files(0).into_iter().filter(is_chunk).for_each(|file| std::fs::remove_file(file).unwrap());
    cluster.start_all();
    wait_until("the loss is known", || cluster.get(0, "/status").text.contains("early"));
    crate::refused(&cluster, &restore, 1, "has a batch later");
}

#[test]
fn a_command_that_says_no_release_saves_no_file() {
    let cluster = Cluster::start(TESSERA, 1);
    let derived = format!("a.ttl-{}-2", "f".repeat(tessera_api::ID_DIGITS));
    for (id, agent, status) in
        [(&*derived, "", "400"), (&derived, "user-agent: a\r\n", "201"), ("a.ttl", "", "201")]
    {
        wait_until(status, || {
            let (mut stream, mut answer) = (TcpStream::connect(cluster.address(0)).unwrap(), [0; 12]);
            let rest = "content-type: text/turtle\r\ncontent-length: 15\r\n\r\n<x:a> <x:b> 1 .";
            write!(stream, "PUT /batches/{id} HTTP/1.1\r\nhost: localhost\r\n{agent}{rest}").unwrap();
            stream.read_exact(&mut answer).unwrap();
            assert!([status, "503"].iter().any(|it| answer.ends_with(it.as_bytes())), "{id} {agent}");
            answer.ends_with(status.as_bytes())
        });
    }
}
