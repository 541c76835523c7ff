//! An archive that decays, hangs, or is away when the cluster restarts.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::archive::{archiving, assert_restores_alike, catch_up};
use crate::{FACTS, MISTAKE, back_up, files, save};

fn flip_a_bit(path: &PathBuf) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn rot_is_mended_by_the_next_backup_and_in_the_archive_by_itself() {
    let (cluster, archive) = archiving(1);
    let backup = format!("{archive}-backup");
    catch_up(&cluster);
    back_up(&cluster, &[&backup]);
    files(format!("{backup}/chunks")).iter().for_each(flip_a_bit);
    back_up(&cluster, &[&backup]);
    assert_restores_alike(&cluster, &backup);
    for folder in ["chunks", "manifests"] {
        let last = files(format!("{archive}/{folder}"))
            .into_iter()
            .rfind(|it| !it.to_string_lossy().contains("unchecked"));
        let (path, sound) = last.map(|path| (path.clone(), fs::read(path).unwrap())).unwrap();
        let before = cluster.status(0)["archive"]["backup"].clone();
        flip_a_bit(&path);
        wait_until("it is written again", || {
            cluster.status(0)["archive"]["backup"] != before || fs::read(&path).unwrap() == sound
        });
    }
    assert_restores_alike(&cluster, &archive);
}

#[test]
fn backups_go_on_while_the_leader_tidies() {
    let (mut cluster, _) = archiving(1);
    cluster.kill(0);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "archive-while-tidying=sleep:3600000")]);
    (0..2).for_each(|_| catch_up(&cluster));
}

#[test]
fn sealed_records_that_no_disk_has_are_refilled() {
    let (mut cluster, _) = archiving(1);
    crate::archive::fill(&cluster);
    catch_up(&cluster);
    let before = cluster.tessera(&["verify", "--fingerprint-only"]);
    cluster.kill(0);
    let job = |path: &PathBuf| path.file_name()?.to_str()?.split_once('-')?.0.parse::<u64>().ok();
    let volumes = cluster.files(0).into_iter().filter(|it| fs::read(it).unwrap().starts_with(b"TSVL"));
    let first = volumes.map(|it| job(&it)).min().unwrap();
    cluster.files(0).iter().filter(|it| job(it) == first).for_each(|it| fs::remove_file(it).unwrap());
    cluster.start_all();
    assert_eq!(save(&cluster, "new", "").0, 201);
    cluster.tessera(&["run", "--rebuild"]);
    assert_eq!(cluster.tessera(&["verify", "--fingerprint-only"]), before);
}

pub fn wait_for_refusal(cluster: &Cluster, reason: &str) {
    wait_until(reason, || {
        let answer = cluster.get(0, "/versions/latest");
        assert_ne!(answer.status, 200, "{}", answer.text);
        answer.text.contains(reason)
    });
}

#[test]
fn a_restart_waits_for_an_archive_that_it_cannot_read_until_an_operator_decides() {
    for fault in ["returns", "stays away", "is damaged"] {
        let (mut cluster, place) = archiving(1);
        let away = format!("{place}-away");
        cluster.copy_disks(&[0]);
        catch_up(&cluster);
        cluster.kill(0);
        match fault {
            "is damaged" => files(format!("{place}/pages")).iter().for_each(flip_a_bit),
            _ => fs::rename(&place, &away).unwrap(),
        }
        cluster.start_on_copied_disks(&[0]);
        wait_for_refusal(&cluster, "tessera admin archive --off");
        if fault == "returns" {
            fs::rename(&away, &place).unwrap();
            wait_for_refusal(&cluster, "tessera restore");
        } else {
            cluster.tessera(&["admin", "archive", "--off"]);
            cluster.wait_ready();
        }
    }
}

#[test]
fn a_restart_waits_for_an_archive_that_is_still_being_copied_back() {
    let (mut cluster, place) = archiving(1);
    let [manifests, away] = ["/manifests", "-away"].map(|end| format!("{place}{end}"));
    catch_up(&cluster);
    cluster.copy_disks(&[0]);
    catch_up(&cluster);
    cluster.kill(0);
    fs::rename(&manifests, &away).unwrap();
    cluster.start_on_copied_disks(&[0]);
    wait_for_refusal(&cluster, "is missing there");
    fs::rename(away, manifests).unwrap();
    wait_for_refusal(&cluster, "tessera restore");
}

#[test]
fn a_replacement_is_refilled_again_after_a_purge_has_cut_it() {
    let (mut cluster, _) = archiving(1);
    let lose_all_files = |cluster: &mut Cluster| {
        catch_up(cluster);
        cluster.kill(0);
        cluster.files(0).iter().for_each(|file| fs::remove_file(file).unwrap());
        let refills = |it: &Cluster| it.log(0).matches("could not be read batch=\"release\"").count();
        let before = refills(cluster);
        cluster.start_all();
        wait_until("it is refilled", || {
            assert!(!cluster.log(0).contains("would relabel"));
            refills(cluster) > before
        });
        cluster.tessera(&["run", "--rebuild"]);
    };
    save(&cluster, "release?replace=true&graph=a:g", format!("{FACTS}<a:ada> <a:q> <a:o> .\n"));
    lose_all_files(&mut cluster);
    cluster.tessera(&["update", "DELETE DATA { <a:ada> <a:q> <a:o> }"]);
    cluster.tessera(&["admin", "purge"]);
    cluster.tessera(&["update", "INSERT { GRAPH <a:g> { ?b <a:q> 1 } } WHERE { <a:x> <a:p> ?b }"]);
    lose_all_files(&mut cluster);
}

/// A link in each node's own folder stands for its mount.
#[test]
fn a_leader_without_the_mount_does_not_hold_up_a_restart() {
    let mut cluster = Cluster::stopped(crate::TESSERA, 3);
    cluster.has_own_working_folders = true;
    cluster.start_all();
    cluster.init();
    let (server, mounts) =
        (cluster.directory().join("server"), [0, 1, 2].map(|it| cluster.working_folder(it).join("mount")));
    fs::create_dir(&server).unwrap();
    mounts.iter().for_each(|mount| symlink(&server, mount).unwrap());
    cluster.tessera(&["admin", "archive", "/proc/self/cwd/mount/archive"]);
    catch_up(&cluster);
    (0..3).for_each(|node| cluster.kill(node));
    mounts.iter().for_each(|mount| fs::remove_file(mount).unwrap());
    cluster.start_all();
    wait_for_refusal(&cluster, "tessera admin archive --off");
    let leader = cluster.leader();
    (0..3).filter(|node| *node != leader).for_each(|node| symlink(&server, &mounts[node]).unwrap());
    cluster.wait_ready();
}

#[test]
fn a_folder_that_was_once_marked_below_the_mount_is_not_taken_for_the_archive() {
    let (cluster, place) = archiving(1);
    let [below, server] = ["below", "server"].map(|name| format!("{place}-{name}"));
    catch_up(&cluster);
    fs::rename(&place, &below).unwrap();
    cluster.tessera(&["admin", "archive", &place]);
    catch_up(&cluster);
    fs::rename(&place, server).unwrap();
    fs::rename(below, &place).unwrap();
    cluster.tessera(&["update", "INSERT DATA { <a:s> <a:p> <a:o> }"]);
    wait_until("the missing mount is reported", || {
        let status = cluster.status(0);
        assert_ne!(status["archive"]["version"], status["version"]);
        status["archive"].to_string().contains("mount it")
    });
}

#[test]
fn a_replacement_that_comes_back_from_the_archive_keeps_its_number() {
    let (mut cluster, place) = archiving(1);
    cluster.copy_disks(&[0]);
    let replace =
        |cluster: &Cluster| save(cluster, "new?replace=true&graph=a:g", FACTS).1["sequence"].clone();
    let first = replace(&cluster);
    catch_up(&cluster);
    cluster.start_on_copied_disks(&[0]);
    wait_for_refusal(&cluster, "tessera restore");
    cluster.tessera(&["restore", &place, "--last-seen", "9"]);
    assert_eq!(replace(&cluster), first);
}

#[test]
fn a_read_that_hangs_for_good_is_reported_and_repeated() {
    let (mut cluster, place) = archiving(1);
    let [mark, away] = ["txt", "away"].map(|ending| format!("{place}/archive.{ending}"));
    cluster.kill(0);
    fs::rename(&mark, &away).unwrap();
    assert!(Command::new("mkfifo").arg(&mark).status().unwrap().success());
    cluster.start_all();
    wait_for_refusal(&cluster, "does not answer");
    fs::rename(away, mark).unwrap();
    cluster.wait_ready();
}

#[test]
fn a_write_that_hangs_for_good_is_given_up() {
    let cluster = Cluster::start(crate::TESSERA, 1);
    let [backup, place] = ["backup", "archive"].map(|it| cluster.directory().join(it).display().to_string());
    save(&cluster, "facts", FACTS);
    back_up(&cluster, &[&backup]);
    let chunk = files(format!("{backup}/chunks"))[0].display().to_string().replace(&backup, &place);
    fs::create_dir_all(format!("{place}/chunks")).unwrap();
    assert!(Command::new("mkfifo").arg(&chunk).status().unwrap().success());
    cluster.tessera(&["admin", "archive", &place]);
    catch_up(&cluster);
    assert_restores_alike(&cluster, &place);
}

/// While this has its lease, to open the file waits, as it does on NFS when the server is away. It then lets more time pass than a node
/// gives its own disk.
const HOLDER: &str = "import fcntl, os, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
file = os.open(sys.argv[1], os.O_RDWR)
while True:
    try:
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        break
    except BlockingIOError:
        time.sleep(0.01)
print(flush=True)
signal.sigtimedwait([signal.SIGIO], 120)
time.sleep(25)";

#[test]
fn a_folder_that_hangs_is_not_taken_for_the_nodes_own_disk() {
    let (cluster, place) = archiving(1);
    save(&cluster, "before", FACTS);
    let mut holder = Command::new("python3");
    let mut holder =
        holder.args(["-c", HOLDER, &format!("{place}/archive.txt")]).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(holder.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    save(&cluster, "meanwhile", MISTAKE);
    assert!(holder.wait().unwrap().success());
    assert!(!cluster.log(0).contains("hangs"));
    catch_up(&cluster);
    assert_restores_alike(&cluster, &place);
}

#[test]
fn to_name_another_place_does_not_end_the_wait_for_the_archive() {
    let (mut cluster, place) = archiving(1);
    let [moved, empty] = ["moved", "empty"].map(|it| format!("{place}-{it}"));
    catch_up(&cluster);
    cluster.copy_disks(&[0]);
    catch_up(&cluster);
    cluster.kill(0);
    fs::rename(&place, &moved).unwrap();
    cluster.start_on_copied_disks(&[0]);
    wait_for_refusal(&cluster, "tessera admin archive --off");
    crate::refused(&cluster, &["admin", "archive", &empty], 2, "has yet to be compared");
    cluster.command(&["admin", "archive", &moved, "--patience", "5"]).output().unwrap();
    wait_for_refusal(&cluster, "tessera restore");
}

#[test]
fn a_mark_that_is_lost_or_damaged_is_written_again() {
    let (mut cluster, place) = archiving(1);
    let mark = PathBuf::from(format!("{place}/archive.txt"));
    for harm in [flip_a_bit, |it: &PathBuf| fs::remove_file(it).unwrap()] {
        catch_up(&cluster);
        harm(&mark);
    }
    catch_up(&cluster);
    cluster.kill(0);
    fs::remove_file(mark).unwrap();
    cluster.start_all();
    wait_for_refusal(&cluster, "mount it");
    cluster.tessera(&["admin", "archive", &place]);
    catch_up(&cluster);
}
