//! The headers that proxies and other people's programs go by.

use tessera_testkit::cluster::{Cluster, retried};

#[test]
fn no_answer_may_be_served_from_a_cache_unasked() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    retried(|| cluster.put_batch(0, "a", "<e:s> <e:p> <e:o> .\n"));
    cluster.tessera(&["run"]);
    let paths = "/ /status /graphs /tags /batches/a/content /versions/latest /versions/1/triples /versions/2 /datasets/a/graphs /nothing";
    for path in paths.split(' ') {
        let headers = cluster.get(0, path).headers;
        assert!(
            headers.get("cache-control").is_some_and(|it| it == "no-store" || it == "no-cache"),
            "{path}"
        );
    }
}

#[test]
fn xml_whose_charset_contradicts_its_declaration_is_never_garbled() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 1);
    // (charset, declared encoding, how the text spells é, whether it is taken)
    let cases: [(_, _, &[u8], _); 7] = [
        ("utf-8 ; profile=a", "ISO-8859-1", b"\xc3\xa9", true),
        ("utf-8", "ISO-2022-JP", b"e", false),
        ("utf-8", "ISO-8859-1", b"\xc3\xa9", true),
        ("\"UTF-8\"", "ISO-8859-1", b"\xe9", false),
        ("latin1", "ISO-8859-1", b"\xe9", true),
        ("latin1", "UTF-8", b"\xc3\xa9", true),
        ("latin1", "windows-1251", b"\xe9", false),
    ];
    for (id, (charset, declared, bytes, is_taken)) in cases.into_iter().enumerate() {
        let start = format!(
            "<?xml version='1.0' encoding='{declared}'?><e:C xmlns:e='e:' \
             xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#' r:about='e:s' e:p='"
        );
        let (media_type, text) =
            (format!("application/rdf+xml; charset={charset}"), [start.as_bytes(), bytes, b"'/>"].concat());
        let answer = retried(|| cluster.send(0, "PUT", &format!("/batches/{id}"), &media_type, &text));
        assert_eq!(answer.status == 400, !is_taken, "{charset}, {declared}: {answer:?}");
        assert_eq!(cluster.get(0, &format!("/batches/{id}/content")).text.contains("\"é\""), is_taken);
    }
}
