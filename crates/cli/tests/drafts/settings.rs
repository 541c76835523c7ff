//! Protected graphs and tags, through old disks, salvages and backups.

use tessera_testkit::cluster::wait_until;

use super::Site;

const EDIT: &str = "INSERT DATA { GRAPH <x:consent> { <x:a> <x:p> <x:z> } }";

#[test]
fn a_new_cluster_gets_the_settings_of_a_backup_or_a_salvage_and_names_the_lost_tags() {
    let old = Site::start(1);
    old.update("", "INSERT DATA { :a :p :b }");
    for words in
        ["admin protect x:consent x:former", "admin protect --remove x:former", "tag cited", "tag gone"]
    {
        old.ok(words, "");
    }
    old.ok("tag gone --delete", "");
    for making in ["backup".to_owned(), format!("salvage {} --accept-old-disks --to", old.data(0).display())]
    {
        let new = Site::start(1);
        let place = new.directory().join("place").display().to_string();
        old.ok(&making, &place);
        let said = new.command(&["restore", &place, "--last-seen", "1"]).output().unwrap().stderr;
        let said = String::from_utf8(said).unwrap();
        assert!(said.contains("version 1 that had the tag cited") && !said.contains("gone"), "{said}");
        assert_eq!(new.ok("admin protect", "").trim(), "x:consent");
        assert!(new.fails("update", EDIT).contains("protected"));
        assert!(!new.get(0, "/admin/backup").text.contains("x:former"));
        assert_eq!(new.get(0, "/versions/cited/triples").status, 410);
        assert!(new.fails("tag cited", "").contains("delete it first"));
        new.ok("tag cited --delete", "");
        new.ok("tag cited", "");
        // To repeat a restore undoes nothing.
        new.ok("restore --last-seen 1", &place);
        assert_eq!(new.select("--version cited", ":a :p ?x"), "b");
    }
}

#[test]
fn settings_that_old_disks_lack_raise_the_alarm_and_no_tag_comes_back_to_another_version() {
    let mut site = Site::start(3);
    site.update("", "INSERT DATA { :a :p :shared }");
    site.ok("admin protect x:former", "");
    site.ok("admin keep-versions 9", "");
    site.copy_disks(&[0, 1]);
    for words in ["admin protect x:consent", "admin protect --remove x:former", "tag early", "tag twice"] {
        site.ok(words, "");
    }
    site.start_on_copied_disks(&[0, 1]);
    site.go_on_without(2);
    site.ok("admin copies --batch 2", "");
    // Neither change hides the loss of the others.
    site.ok("admin protect x:later", "");
    site.update("", "INSERT DATA { :a :p :other }");
    site.ok("tag twice", "");

    site.start_node(2, &[]);
    wait_until("the alarm is raised", || site.get(0, "/tags").text.contains("protected graph x:consent"));
    let place = site.directory().join("salvaged").display().to_string();
    site.ok(&format!("salvage {} --partial --to", site.data(2).display()), &place);
    site.ok("restore --last-seen 2", &place);
    assert_eq!(Vec::from_iter(site.lines("admin protect")), ["x:consent", "x:later"]);
    assert_eq!(site.select("--version early", ":a :p ?x"), "shared");
    assert!(site.fails("query --version twice", "ASK {}").contains("had the tag twice"));
}

#[test]
fn a_tag_of_a_lost_version_does_not_read_the_version_that_took_its_number() {
    let mut site = Site::start(3);
    site.copy_disks(&[0, 1]);
    site.update("", "INSERT DATA { :a :p :lost }");
    site.ok("tag cited --version 1", "");
    site.start_on_copied_disks(&[0, 1]);
    site.go_on_without(2);
    site.ok("admin copies --batch 2", "");
    site.update("", "INSERT DATA { :a :p :other }");
    site.start_node(2, &[]);
    wait_until("the alarm is raised", || site.get(0, "/tags").text.contains("tag cited"));
    let place = site.directory().join("salvaged").display().to_string();
    site.ok(&format!("salvage {} --partial --to", site.data(2).display()), &place);
    site.ok("restore --last-seen 1", &place);
    assert_eq!(site.select("--version 1", ":a :p ?x"), "other");
    assert!(site.fails("query --version cited", "ASK {}").contains("had the tag cited"));
}
