//! Bad input gives exit status 2 and a message with the file, the line and what to do, and no output file.

use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

const GOOD: &str = "<e:s> <e:p> <e:o> .\n";

fn tessera(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tessera"));
    command.current_dir(folder).args(arguments.split(' '));
    command
}

#[test]
fn bad_input_is_explained_and_leaves_no_output() {
    let folder = tempfile::tempdir().unwrap();
    let archive = zstd::encode_all(GOOD.repeat(100_000).as_bytes(), 1).unwrap();
    let files: [(&str, &[u8]); 8] = [
        ("good.nt", GOOD.as_bytes()),
        ("syntax.nt", b"<e:s> <e:p> <e:o> .\n<e:s> <e:p> .\n"),
        ("latin.nt", b"<e:s> <e:p> \"caf\xe9\" .\n"),
        ("short.nt.zst", &archive[..archive.len() - 5]),
        ("table.csv", b""),
        ("empty.n3", b""),
        ("unsafe.n3", b"\n{ ?a <e:p> ?b } => { ?a <e:p> ?c } ."),
        ("sum.n3", b"{ ?a <http://www.w3.org/2000/10/swap/math#sum> ?b } => { ?a <e:p> ?b } ."),
    ];
    for (name, content) in files {
        std::fs::write(folder.path().join(name), content).unwrap();
    }
    // (arguments, where, what to do)
    let cases = [
        ("good.nt syntax.nt", "syntax.nt:2:13: ", "--skip-bad-lines"),
        ("latin.nt", "latin.nt:1:17: ", "UTF-8"),
        ("short.nt.zst --skip-bad-lines", "short.nt.zst: ", "whole copy"),
        ("good.nt missing.nt", "missing.nt: ", "Check its name"),
        ("https://e.example/go.owl", "go.owl: ", "Download it"),
        ("table.csv", "table.csv: ", ".ttl"),
        (".", ".: ", "Name the files"),
        ("good.nt --rules unsafe.n3", "unsafe.n3:2", "?c"),
        ("good.nt --rules sum.n3", "sum.n3:1", "math#sum"),
        ("good.nt --rules rdfs --rules empty.n3", "empty.n3: ", "`none`"),
        ("good.nt --rules missing.n3", "missing.n3", "owl-horst"),
    ];
    for command in ["reason --workers 3", "reference"] {
        for (arguments, place, advice) in cases {
            let output =
                tessera(folder.path(), &format!("{command} {arguments} -o out.nt")).output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            let case = format!("{command} {arguments}: {message}");
            assert_eq!(output.status.code(), Some(2), "{case}");
            assert!(
                message.contains(place) && message.contains(advice) && !message.contains("panic"),
                "{case}"
            );
            assert_eq!(folder.path().read_dir().unwrap().count(), files.len(), "{case}");
        }
        let skipping =
            tessera(folder.path(), &format!("{command} syntax.nt --skip-bad-lines")).output().unwrap();
        assert!(skipping.status.success() && skipping.stdout == format!("{GOOD}# end\n").as_bytes());
        assert!(String::from_utf8_lossy(&skipping.stderr).contains("skipped syntax.nt:2:13: "));
    }
}

#[test]
fn a_reader_that_has_had_enough_is_no_error() {
    let folder = tempfile::tempdir().unwrap();
    let many: String = (0..200_000).map(|number| format!("<e:s> <e:p> <e:{number}> .\n")).collect();
    std::fs::write(folder.path().join("many.nt"), many).unwrap();
    for arguments in ["generate --triples 1M", "reason many.nt --workers 3", "reference many.nt"] {
        let mut command = tessera(folder.path(), arguments);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        let output = child.wait_with_output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && !message.contains("error"), "{arguments}: {message}");
    }
}

#[test]
fn a_reader_that_has_had_enough_hides_no_contradiction() {
    let folder = tempfile::tempdir().unwrap();
    let data = "<e:A> <http://www.w3.org/2002/07/owl#disjointWith> <e:B> . <e:it> a <e:A>, <e:B> .";
    std::fs::write(folder.path().join("data.ttl"), data).unwrap();
    for outputs in ["--report report.json", "-o closure.nt --report -"] {
        let closed = std::io::pipe().unwrap().1;
        let mut command =
            tessera(folder.path(), &format!("reason data.ttl --fail-on-contradiction {outputs}"));
        assert_eq!(command.stdout(closed).output().unwrap().status.code(), Some(1), "{outputs}");
    }
    assert!(folder.path().join("report.json").exists());
}

#[test]
fn a_file_that_is_replaced_keeps_its_permissions() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("data.nt");
    std::fs::write(&path, GOOD).unwrap();
    for mode in [0o600, 0o660] {
        std::fs::set_permissions(&path, PermissionsExt::from_mode(mode)).unwrap();
        assert!(tessera(folder.path(), "reason data.nt -o data.nt").output().unwrap().status.success());
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, mode);
    }
}

#[test]
fn a_file_is_synced_before_it_gets_its_name_and_its_folder_after() {
    let Some(strace) = tessera_testkit::program("strace") else { return };
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path().canonicalize().unwrap();
    std::fs::write(folder.join("data.nt"), GOOD).unwrap();
    std::fs::create_dir(folder.join("behind")).unwrap();
    std::fs::write(folder.join("behind/old.nt"), "").unwrap();
    std::os::unix::fs::symlink("behind/old.nt", folder.join("link.nt")).unwrap();
    for (name, place) in [("new.nt", ""), ("new.nt.gz", ""), ("new.nt.zst", ""), ("link.nt", "/behind")] {
        let mut command = Command::new(&strace);
        command.current_dir(&folder).args(["-f", "-y", "-o", "trace", "-e", "trace=write,fsync,/^rename"]);
        let output = command.args([env!("CARGO_BIN_EXE_tessera"), "reason", "data.nt", "-o", name]).output();
        assert!(output.as_ref().unwrap().status.success(), "{output:?}");
        let trace = std::fs::read_to_string(folder.join("trace")).unwrap();
        let lines = Vec::from_iter(trace.lines());
        let last = |call, path| lines.iter().rposition(|line| line.contains(call) && line.contains(path));
        let (file, place) = (".partial", format!("<{}{place}>", folder.display()));
        let calls =
            [last(" write(", file), last(" fsync(", file), last(" rename", file), last(" fsync(", &place)];
        assert!(calls.is_sorted() && calls[0].is_some(), "{name}: {trace}");
    }
}

#[test]
fn odd_options_neither_exhaust_memory_nor_replace_a_log() {
    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("log.nt");
    std::fs::write(&log, GOOD).unwrap();
    std::os::unix::fs::symlink("/dev/stdout", folder.path().join("link")).unwrap();
    for (name, lines) in ["/dev/stdout", "/proc/self/fd/1", "link"].into_iter().zip(2..) {
        let mut command =
            tessera(folder.path(), &format!("reason log.nt --workers 100000 --memory 1 -o {name}"));
        let output =
            command.stdout(std::fs::File::options().append(true).open(&log).unwrap()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert_eq!(std::fs::read_to_string(&log).unwrap(), GOOD.repeat(lines), "{name}");
    }
}

#[test]
fn a_small_memory_is_not_stopped_by_the_usual_limit_on_open_files() {
    let folder = tempfile::tempdir().unwrap();
    let line = |number| format!("<e:s> <e:p> \"{number}{}\" .\n", "x".repeat(70_000));
    std::fs::write(folder.path().join("long.nt"), (0..200).map(line).collect::<String>()).unwrap();
    let script = "ulimit -Sn 64 && exec \"$0\" reason long.nt --memory 1 --count";
    let mut shell = Command::new("sh");
    let output =
        shell.current_dir(&folder).args(["-c", script, env!("CARGO_BIN_EXE_tessera")]).output().unwrap();
    assert_eq!(output.stdout, b"200\n", "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn the_reference_fails_at_too_large_a_pattern_just_where_the_engine_does() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text: &str| std::fs::write(folder.path().join(name), text).unwrap();
    write("data.nt", &format!("<x:a> <x:pattern> \"{}\" .\n<x:a> <x:p> <x:b> .\n", "a".repeat(70_000)));
    let matches = "'a' <http://www.w3.org/2000/10/swap/string#matches> ?p";
    let srl = |rest| format!("RULE {{ ?s a <x:Hit> }} WHERE {{ ?s <x:pattern> ?p {rest} }}");
    let cases = [
        ("a.n3", format!("{{ ?s <x:pattern> ?p . {matches} }} => {{ ?s a <x:Hit> }} ."), true),
        ("a.srl", srl("FILTER(REGEX('a', ?p))"), true),
        ("a.srl", srl("SET(?r := REPLACE('a', ?p, 'b')) ?s <x:p> ?o"), true),
        ("a.srl", srl("NOT { ?s <x:p> ?o FILTER(REGEX('a', ?p)) }"), true),
        ("a.srl", srl("FILTER(REGEX('a', ?p)) ?s <x:q> ?o"), false),
        ("a.srl", srl("NOT { ?s <x:p> ?o FILTER(REGEX('a', ?p)) } ?s <x:q> ?z"), false),
    ];
    for (name, rules, fails) in cases {
        write(name, &rules);
        let [engine, reference] = ["reason", "reference"].map(|command| {
            tessera(folder.path(), &format!("{command} data.nt --count --rules {name}")).output().unwrap()
        });
        assert_eq!(
            (reference.status.code(), engine.status.success()),
            (engine.status.code(), !fails),
            "{rules}"
        );
        assert_eq!(String::from_utf8_lossy(&reference.stderr).contains("too large"), fails, "{rules}");
    }
}
