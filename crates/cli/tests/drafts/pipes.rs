//! Every kind of pipe must show that it is whole.

use std::process::Command;

use crate::{Site, TESSERA};

#[test]
fn nothing_is_taken_from_a_pipe_whose_writer_may_have_died() {
    let site = Site::start(1);
    let succeeds = |script: &str| {
        let functions = "t() { \"$TESSERA\" \"$@\"; }; cut='echo \"<x:cut> <x:is> <x:here> .\"'; row() { echo \"$2<x:$1> <x:is> <x:here> .\"; }";
        let mut bash = Command::new("bash");
        bash.args(["-c", &format!("{functions}; {script}")]).env("TESSERA", TESSERA);
        let output = bash.env("TESSERA_URL", site.url(0, "")).current_dir(site.directory()).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || output.status.code() == Some(2), "{script}: {said}");
        output.status.success()
    };
    for script in [
        "row cut | t ingest - --id cut",
        "row cut | t ingest /dev/stdin --id cut",
        "row cut | t ingest - --id cut --skip-bad-lines",
        "t ingest <(row cut) --id cut",
        "mkfifo cut.ttl; row cut > cut.ttl & t ingest cut.ttl --id cut",
        "row cut 'A ' | t ingest - --patch --id cut",
        "true | t ingest - --patch --id cut",
        "row cut | gzip | head -c -4 | t ingest - --id cut",
        "t ingest --exec \"$cut; exit 1\" --id cut",
        "t ingest --exec \"($cut; exit 1) | cat\" --id cut",
        "t ingest --replace --graph x:g <(row cut; echo '# end') <(row cut) --id cut",
        "t diff --since 99 | t ingest - --patch --id cut",
        "echo 'INSERT DATA { <x:cut> <x:is> <x:here> } ;' | t update -",
        "row cut | t reason -",
        "row cut | t reference /dev/stdin",
        "row a | gzip | t reference - --rules <(echo '{ ?s ?p ?o } => { ?o ?p ?s } .')",
    ] {
        assert!(!succeeds(script), "{script}");
    }
    for script in [
        "(row a; echo '# end') | t ingest - --id a",
        "row b | gzip | t ingest - --id b",
        "row c | t ingest /dev/stdin --unframed --id c",
        "t ingest --exec \"${cut/cut/d}\" --id d",
        "row e > e; t ingest - --id e < e",
        "t ingest <(row f 'A '; echo '# end') --patch --id f",
        "t ingest --replace --graph x:g <(row g | gzip) <(row h; echo '# end') --id g",
        "printf 'INSERT DATA { <x:i> <x:is> <x:here> }\\n# end' | t update -",
        "t generate --triples 100 | t reason - | t ingest - --id generated",
        "row a | gzip | t reference - --rules <(echo '{ ?s ?p ?o } => { ?o ?p ?s } .'; echo '# end')",
        "t export | t ingest - --id export",
        "t diff | t ingest - --patch --id diff",
        "t query 'CONSTRUCT WHERE { ?s ?p ?o }' | t ingest - --id query",
        "t export > export.nt; ! grep -q '^#' export.nt",
    ] {
        assert!(succeeds(script), "{script}");
    }
    assert_eq!(site.select("", "?x :is :here"), "a b c d e f g h i");
}
