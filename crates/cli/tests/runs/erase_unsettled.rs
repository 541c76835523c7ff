//! The filter takes all that is an erased person's, and nothing of anybody else. Where the rows cannot tell, a release is refused.

use tessera_testkit::cluster::{Cluster, retried};

use super::TESSERA;
use super::erase::{assert_ends, erase};
use super::erase_releases::{asserted, release};

pub const OWL: &str = "PREFIX owl: <http://www.w3.org/2002/07/owl#>";

/// A cluster that has had a `first` release of the ward, from which Ben has been erased.
pub fn without_ben(paths: &[&str], first: &str, options: &[&str]) -> Cluster {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&[&["admin", "owns", "--prefix", "=x:"], paths].concat());
    release(&cluster, "first?graph=x:ward", &format!("{OWL} {first}"));
    assert_ends(&cluster, &[&["--grace", "0s", "<x:ben>"], options].concat(), 0, "");
    cluster
}

/// Demands that a release is refused with all these `words`, and changes nothing.
#[track_caller]
pub fn assert_unsettled(cluster: &Cluster, id: &str, text: &str, words: &[&str]) {
    let (target, text) = (format!("/batches/{id}&replace=true"), format!("PREFIX : <x:> {OWL} {text}"));
    let before = asserted(cluster, &[]);
    let answer = retried(|| cluster.send(0, "PUT", &target, "text/turtle", &text));
    assert!(answer.status == 409 && words.iter().all(|it| answer.text.contains(it)), "{answer:?}");
    assert_eq!(asserted(cluster, &[]), before);
}

pub fn has(cluster: &Cluster, word: &str) -> bool {
    asserted(cluster, &[]).concat().contains(word)
}

fn edit(cluster: &Cluster, id: &str, text: &str) -> u16 {
    let text = format!("PREFIX : <x:> {OWL} {text}");
    retried(|| cluster.send(0, "PUT", &format!("/batches/{id}"), "text/turtle", &text)).status
}

#[test]
fn a_record_that_others_share_stops_the_release_until_it_is_kept() {
    let home = ":home :street 'kept' .";
    let cluster = without_ben(&[":address"], &format!(":ben :age 1 . {home}"), &[]);
    let text = format!(":ben :address :home . {home}");
    assert_unsettled(&cluster, "own?graph=x:ward", &format!("{text} :cem :address :home ."), &["<x:home>"]);
    release(&cluster, "registry?graph=x:registry", ":cem :address :home .");
    assert_unsettled(&cluster, "beside?graph=x:ward", &text, &["<x:home>", "--unclear keep '<x:ben>'"]);
    assert!(cluster.get(0, "/metrics").text.contains("tessera_unsettled_releases_total 2\n"));
    cluster.tessera(&["admin", "block", "--unclear", "keep", "<x:ben>"]);
    release(&cluster, "kept?graph=x:ward", &text);
    assert!(has(&cluster, "kept") && !has(&cluster, "<x:ben>"));
    assert_eq!(edit(&cluster, "phone", ":home :phone 5 ."), 201);
}

#[test]
fn no_answer_takes_an_iri_that_is_said_to_be_the_person_or_has_their_key() {
    let first = ":number a owl:InverseFunctionalProperty . :ben :number 7 . :cem :says 'kept' .";
    let cluster = without_ben(&["^:patient"], first, &["--unclear", "erase"]);
    let merged = format!("{OWL} {first} :cem owl:sameAs :ben .");
    assert_unsettled(&cluster, "merged?graph=x:ward", &merged, &["erase '<x:cem>'"]);
    assert_unsettled(&cluster, "known?graph=x:ward", &format!("{first} :cem :knows :ben ."), &["<x:cem>"]);
    assert!(
        release(&cluster, "forced?graph=x:ward&tenth=false", &merged).contains("1 nodes that may belong")
    );
    assert!(has(&cluster, "kept") && !has(&cluster, "<x:ben>"));
    assert_eq!(
        [edit(&cluster, "cem", ":cem :age 3 ."), edit(&cluster, "key", ":new :number 7 .")],
        [201, 400]
    );

    assert_unsettled(
        &cluster,
        "later?graph=x:lab",
        ":ben :number 9 . :twin :number 9 .",
        &["erase '<x:twin>'"],
    );
    let again = ":new :number 7 . :test :patient :new ; :says 'canary' . :a :b :c .";
    assert_unsettled(&cluster, "again?graph=x:lab", again, &["erase '<x:new>'", "same key"]);
    cluster.tessera(&["admin", "block", "<x:new>"]);
    release(&cluster, "again?graph=x:lab", again);
    assert!(!has(&cluster, "canary"));
}

#[test]
fn the_next_patient_in_a_bed_is_somebody_else() {
    let keys = ":number a owl:InverseFunctionalProperty . :occupant a owl:FunctionalProperty .";
    let first = format!("{keys} :ben :number 7 . :bed :occupant [ :number 7 ] .");
    let cluster = without_ben(&["^:patient"], &first, &["--unclear", "keep"]);
    release(&cluster, "next?graph=x:ward", ":bed :occupant [ :number 8 ; :says 'kept' ] .");
    assert!(has(&cluster, "kept"));
}

#[test]
fn a_link_that_a_curator_has_deleted_shows_nothing_before_the_purge_either() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    let text =
        format!("{OWL} :ben owl:sameAs :cem . :cem :says 'kept' . :test :patient :ben ; :says 'kept' .");
    release(&cluster, "1?graph=x:ward", &text);
    let links = "<x:ben> owl:sameAs <x:cem> . <x:test> <x:patient> <x:ben>";
    cluster.tessera(&["update", &format!("{OWL} DELETE DATA {{ GRAPH <x:ward> {{ {links} }} }}")]);
    assert_ends(&cluster, &["--no-purge", "--unclear", "keep", "<x:ben>"], 0, "deleted");
    release(&cluster, "2?graph=x:ward", &format!("{text} :night :is 2 ."));
    assert_eq!(asserted(&cluster, &[]).concat().matches("kept").count(), 2);
}

#[test]
fn a_path_goes_on_through_aliases_and_literals_in_releases_and_in_edits() {
    let paths = ["^:patient", "^:patient/:result", ":number/^:sampleOf"];
    let cluster = without_ben(&paths, ":ben :number 7 . :visit :patient :ben . :a :b :c .", &[]);
    let lab =
        ":order owl:sameAs :visit ; :result :r . :r :says 'canary' . :test :sampleOf 7 ; :says 'canary' .";
    release(&cluster, "lab?graph=x:lab", &format!("{OWL} {lab} :other :sampleOf 8 ; :says 'kept' ."));
    assert!(!has(&cluster, "canary") && has(&cluster, "kept"));
    for (id, text) in
        [":visit :result :new .", ":scan owl:sameAs :r .", ":new :sampleOf 7 ."].iter().enumerate()
    {
        assert_eq!(edit(&cluster, &id.to_string(), text), 400, "{text}");
    }
    assert_eq!(edit(&cluster, "holds", ":freezer :holds :visit ."), 201);
}

#[test]
fn a_record_that_is_given_to_another_stops_the_release_until_its_block_is_lifted() {
    let text =
        |patient: &str| format!(":visit :patient :{patient} ; :result :r . :r :says 'kept' . :a :b :c .");
    let cluster = without_ben(&["^:patient", "^:patient/:result"], ":ben :age 1 . :a :b :c .", &[]);
    release(&cluster, "wrong?graph=x:ward", &text("ben"));
    for id in ["right?graph=x:ward", "right?graph=x:ward&tenth=false"] {
        assert_unsettled(&cluster, id, &text("ann"), &["--undo '<x:visit>'"]);
    }
    cluster.tessera(&["admin", "block", "--undo", "<x:visit>"]);
    assert_unsettled(&cluster, "right?graph=x:ward", &text("ann"), &["--undo '<x:r>'"]);
    cluster.tessera(&["admin", "block", "--undo", "<x:r>"]);
    assert_eq!(release(&cluster, "right?graph=x:ward", &text("ann")), "");
}

#[test]
fn an_unchanged_file_brings_back_whoever_is_no_longer_blocked() {
    let cluster = Cluster::start(TESSERA, 1);
    let file = cluster.directory().join("ward.nt");
    std::fs::write(&file, "<x:ben> <x:age> \"1\" .\n<x:ann> <x:age> \"2\" .\n").unwrap();
    let send = || cluster.tessera(&["ingest", "--replace", "--graph", "x:ward", file.to_str().unwrap()]);
    send();
    assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased");
    cluster.tessera(&["admin", "block", "--undo", "<x:ben>"]);
    send();
    assert!(has(&cluster, "<x:ben>"));
}

#[test]
fn what_an_erasure_has_deleted_is_no_loss_of_the_next_release() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    cluster.tessera(&["admin", "expect", "x:*", "--max-loss", "5%"]);
    let text =
        String::from_iter((0..400).map(|it| format!(":test{it} :patient :{} ; :is [ :it 1 ] .", it % 2)));
    release(&cluster, "1?graph=x:ward", &text);
    assert_ends(&cluster, &["--no-purge", "<x:0>"], 0, "deleted");
    assert!(release(&cluster, "2?graph=x:ward", &text).starts_with("600 triples"));
}

#[test]
fn a_long_list_whose_cells_lie_in_many_chunks_takes_few_passes() {
    let cluster = without_ben(&[":series"], ":ben :age 1 . :a :b :c .", &[]);
    let cell = |it: u32| format!("_:c{it} <x:value> \"canary\" .\n_:c{it} <x:next> _:c{} .\n", it + 1);
    let filler =
        |half| String::from_iter((0..100_000).map(|it| format!("<x:many> <x:{half}> \"{it:020}\" .\n")));
    let [even, odd] = [0, 1].map(|half| String::from_iter((half..200).step_by(2).map(cell)) + &filler(half));
    let text = format!("<x:ben> <x:series> _:c0 .\n{even}{odd}");
    let target = "/batches/list?graph=x:ward&replace=true";
    let answer = retried(|| cluster.send(0, "PUT", target, "application/n-triples", &text));
    assert!(answer.text.contains("401 triples about erased"), "{answer:?}");
    let passes = cluster
        .log(0)
        .lines()
        .filter(|it| it.contains("a step of a comparison") && it.contains("sift"))
        .count();
    assert!((7..20).contains(&passes), "{passes}");
}

#[test]
fn the_earlier_releases_of_the_same_night_show_what_is_shared() {
    for draft in ["", "&draft=night"] {
        let cluster = without_ben(&[":address"], ":ben :age 1 . :home :street 'kept' .", &[]);
        let send = |id: &str, text: &str| {
            let (target, text) =
                (format!("/batches/{id}&replace=true{draft}"), format!("PREFIX : <x:> {text}"));
            retried(|| cluster.send(0, "PUT", &target, "text/turtle", &text)).status
        };
        let ward = || send("ward?graph=x:ward", ":ben :address :home . :home :street 'kept' . :a :b :c .");
        assert_eq!([send("in?graph=x:registry", ":cem :address :home ."), ward()], [201, 409]);
        assert_eq!([send("out?graph=x:registry", ":cem :address :flat ."), ward()], [201, 201]);
    }
}

#[test]
fn a_node_that_a_stored_answer_has_taken_stops_the_release_in_which_a_path_begins_at_it() {
    let cluster = without_ben(&["^:patient"], ":ben :age 1 . :a :b :c .", &["--unclear", "erase"]);
    release(&cluster, "born?graph=x:ward", ":baby :father :ben ; :age 0 . :a :b :c .");
    let later = ":baby :age 0 . :visit :patient :baby .";
    assert_unsettled(&cluster, "seen?graph=x:ward", later, &["--undo '<x:baby>'"]);
}

#[test]
fn a_release_between_two_requests_of_an_erasure_passes() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    let text = format!(
        "{OWL} :number a owl:InverseFunctionalProperty . :ben :number 7 . :visit :patient :ben ; :says 'canary' . \
         :stay :patient :ben ; :says 'his' . :a :b :c ."
    );
    release(&cluster, "1?graph=x:ward", &text);
    let mut stopped = erase(&cluster, &["<x:ben>"]);
    assert_eq!(
        stopped.env("TESSERA_FAILPOINTS", "erase-before-block=crash").output().unwrap().status.code(),
        None
    );
    assert_eq!(release(&cluster, "2?graph=x:ward", &format!("{text} :night :is 2 .")), "");
    // What the first try has found has kept nothing out, and no longer holds.
    let moved = text.replace(":visit :patient :ben", ":visit :patient :ann");
    release(&cluster, "3?graph=x:ward", &moved);
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:ben>"], 0, "erased");
    let left = || ["canary", "x:ben", "x:stay"].map(|it| has(&cluster, it));
    assert_eq!(left(), [true, false, false]);
    release(&cluster, "4?graph=x:ward", &format!("{moved} :night :is 4 ."));
    assert_eq!(left(), [true, false, false]);
}
