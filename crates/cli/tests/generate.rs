//! `tessera generate` passes its options on to the generator, whose own tests measure the graph.

use std::process::{Command, Output};

use tessera_generate::{Deletion, Dumps, Graph, Hard, Part, Release, Shape};

fn generate(options: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_tessera")).arg("generate").args(options.split(' ')).output().unwrap()
}

fn framed(text: &[u8]) -> Vec<u8> {
    [text, b"# end\n"].concat()
}

#[test]
fn options_choose_the_triples() {
    let mut expected = Vec::new();
    let graph = Graph::new(50_000, 7).with_hard_night(2, Hard::Merge).with_owl_rl();
    graph.write(2, "0/3".parse().unwrap(), &mut expected).unwrap();
    assert!(
        generate("--triples 50k --seed 7 --night 2 --part 0/3 --hard merge --owl-rl").stdout
            == framed(&expected)
    );
}

#[test]
fn a_deletion_or_a_source_is_written_instead_of_the_night() {
    let graph = Graph::new(50_000, 0).with_deletion(2, Deletion::Random).with_deletion(2, Deletion::Link);
    let graph = graph.with_release(Release { triples: 5_000, number: 4 });
    let (mut patch, mut release, part) = (Vec::new(), Vec::new(), "1/3".parse().unwrap());
    graph.write_deletions(2, part, &mut patch).unwrap();
    graph.write_release(part, &mut release).unwrap();
    let options = "--triples 50k --night 2 --part 1/3";
    assert!(
        generate(&format!("{options} --delete 1-3:random --delete link --delete 1:flood")).stdout
            == framed(&patch)
    );
    assert!(generate(&format!("{options} --source 5k --release 4")).stdout == framed(&release));
}

#[test]
fn expectations_are_json_lines_that_know_of_earlier_hard_nights() {
    let output = generate("--triples 20M --night 2 --hard 1:merge --expect").stdout;
    let lines: Vec<serde_json::Value> =
        str::from_utf8(&output).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let answer = |name: &str| &lines.iter().find(|line| line["name"] == name).unwrap()["answer"];
    assert_eq!(answer("members of giant clique 0"), 51_250);
    assert_eq!(answer("members of giant clique 1"), 102_500);
    assert_eq!(answer("night 2, cascade 0: a fact of round 40"), true);
}

#[test]
fn machines_that_each_write_their_share_of_the_files_write_the_whole_dump() {
    let folder = tempfile::tempdir().unwrap();
    let options =
        format!("--triples 50k --dump blank --night 3 --files 5 --into {}", folder.path().display());
    for (machine, files) in [(1, 2), (0, 5)] {
        assert!(generate(&format!("{options} --part {machine}/2")).status.success());
        assert_eq!(folder.path().read_dir().unwrap().count(), files);
    }
    for (file, part) in Part::all(5).enumerate() {
        let mut expected = Vec::new();
        Dumps::new(50_000, 0).write(Shape::Blank, 3, part, &mut expected).unwrap();
        let written =
            std::fs::File::open(folder.path().join(format!("night-3-000{file}-of-5.nt.zst"))).unwrap();
        assert!(zstd::decode_all(written).unwrap() == expected);
    }
}

#[test]
fn bad_usage_exits_with_2_and_writes_nothing() {
    for options in [
        "9000B",
        "1k --expect --part 0/2",
        "1k --dump named --patch",
        "1k --dump blank --night 1 --patch",
        "1k --dump blank --real-nights",
        "1k --part 3/3",
        "1k --hard merge",
        "1k --night 1 --hard luck",
        "1k --expect --part 0/2",
        "1k --delete link",
        "1k --delete 3-2:link",
        "1k --night 1 --delete link --source 1k",
    ] {
        let output = generate(&format!("--triples {options}"));
        assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0), "{options}");
    }
}
