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
