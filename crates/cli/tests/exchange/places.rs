//! `ingest` takes folders, addresses and tables, fetches only what has changed, and saves nothing of a delivery that is not whole.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};

use tessera_testkit::bucket::Bucket;
use tessera_testkit::cluster::{Cluster, request};

use crate::{TESSERA, file, lines, refused};

const REPLACE: [&str; 4] = ["ingest", "--replace", "--graph", "x:g"];

/// Answers each request with what `answer` makes of its head, which it gets in lower case, and closes the connection.
fn serve<Text: AsRef<[u8]>>(answer: impl Fn(&str) -> Text + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let head = BufReader::new(&client).lines().map_while(Result::ok).take_while(|it| !it.is_empty());
            let head = Vec::from_iter(head).join("\n").to_lowercase();
            _ = client.write_all(&[b"HTTP/1.1 ", answer(&head).as_ref()].concat());
        }
    });
    address
}

fn whole(headers: &str, body: &str) -> String {
    format!("200 OK\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len())
}

fn triple(name: &str) -> String {
    format!("<x:{name}> <x:p> <x:o> .\n")
}

fn start() -> Cluster {
    let mut cluster = Cluster::start(TESSERA, 1);
    let cache = cluster.directory().join("cache").display().to_string();
    cluster.environment.extend([("TESSERA_CACHE".into(), cache), ("NO_PROXY".into(), "127.0.0.1".into())]);
    cluster
}

/// Sends a release, and gives how many files were fetched, and the subjects that are then asserted.
#[track_caller]
fn release(cluster: &Cluster, places: &[&str]) -> (usize, String) {
    let output = cluster.command(&[&REPLACE, places].concat()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    cluster.tessera(&["run"]);
    let subjects = lines(cluster, &["export", "--asserted"])
        .into_iter()
        .map(|it| it[3..it.find('>').unwrap()].to_owned());
    let fetched =
        String::from_utf8_lossy(&output.stderr).lines().filter(|it| it.starts_with("fetched ")).count();
    (fetched, Vec::from_iter(subjects).join(" "))
}

fn is_on_disk(cluster: &Cluster, below: &str, text: &str) -> bool {
    let entries = walkdir::WalkDir::new(cluster.directory().join(below)).into_iter().flatten();
    entries.into_iter().any(|it| {
        it.path().to_string_lossy().contains(text)
            || String::from_utf8_lossy(&std::fs::read(it.path()).unwrap_or_default()).contains(text)
    })
}

#[test]
fn a_folder_is_a_release_and_no_file_of_it_is_passed_over_unasked() {
    let cluster = start();
    for name in ["a.nt", "deep/b.ttl", ".hidden.nt", ".git/c.nt", "_SUCCESS"] {
        file(&cluster, &format!("night/{name}"), triple(&name.replace(['.', '/'], "")));
    }
    let folder = cluster.directory().join("night").display().to_string();
    assert_eq!(release(&cluster, &[&folder]), (0, "ant deepbttl".into()));
    file(&cluster, "night/c.nt.partial", triple("c"));
    refused(&cluster, &[&REPLACE[..], &[&folder]].concat(), 2, "c.nt.partial: unknown format");
    refused(&cluster, &["ingest", &folder, "--only", ".nq"], 2, "there is no file");
    assert_eq!(release(&cluster, &[&folder, "--only", ".nt"]).1, "ant");

    let late = format!("{folder}/late.nt");
    let server =
        serve(move |_| std::fs::write(&late, triple("late")).map(|()| whole("", &triple("web"))).unwrap());
    refused(
        &cluster,
        &[&REPLACE[..], &[&folder, &format!("http://{server}/a.nt"), "--only", ".nt"]].concat(),
        1,
        "has changed while",
    );
    assert_eq!(cluster.status(0)["batches"], 2);
}

#[test]
fn an_address_is_fetched_only_if_it_has_changed_and_no_credential_is_kept() {
    let (cluster, files) = (start(), Arc::new(Mutex::new(HashMap::from([("a.nt", "a1"), ("b", "b1")]))));
    let served = files.clone();
    let server = serve(move |head| {
        let name = head.split(['/', '?', ' ']).nth(2).unwrap();
        match served.lock().unwrap().get(name) {
            _ if !head.contains("authorization: basic") || head.contains("referer") => {
                "401 No\r\nContent-Length: 0\r\n\r\n".into()
            }
            _ if name == "moved" => "302 Found\r\nLocation: /a.nt\r\nContent-Length: 0\r\n\r\n".into(),
            _ if name == "cut.nt" => {
                format!("200 OK\r\nETag: \"1\"\r\nContent-Length: 99\r\n\r\n{}", triple("cut"))
            }
            _ if name == "chunks.nt" => {
                format!("200 OK\r\nTransfer-Encoding: chunked\r\n\r\n14\r\n{}\r\n", triple("c"))
            }
            _ if name == "endless.nt" => format!("200 OK\r\n\r\n{}", triple("endless")),
            Some(tag) if head.contains(&format!("if-none-match: \"{tag}\"")) => "304 Same\r\n\r\n".into(),
            Some(tag) => whole(&format!("ETag: \"{tag}\"\r\nContent-Type: text/turtle\r\n"), &triple(tag)),
            None => "404 No\r\nContent-Length: 0\r\n\r\n".into(),
        }
    });
    let url = |name| format!("http://me:hush-word@{server}/{name}?key=hush-key");
    let (a, b) = (url("a.nt"), url("b"));
    assert_eq!(release(&cluster, &[&a, &b]), (2, "a1 b1".into()));
    assert_eq!(release(&cluster, &[&a, &b]), (0, "a1 b1".into()));
    files.lock().unwrap().insert("b", "b2");
    assert_eq!(release(&cluster, &[&a, &b]), (1, "a1 b2".into()));
    assert!(
        is_on_disk(&cluster, "cache", &format!("http://{server}/a.nt"))
            && !is_on_disk(&cluster, "cache", "x:b1")
    );

    for (name, status, complaint) in [
        ("cut.nt", 1, "nothing is saved"),
        ("chunks.nt", 1, "nothing is saved"),
        ("endless.nt", 2, "--unframed"),
        ("none.nt", 2, "404"),
    ] {
        assert!(
            !refused(&cluster, &[&REPLACE[..], &[&a, &url(name)]].concat(), status, complaint)
                .contains("hush")
        );
    }
    assert_eq!(cluster.status(0)["batches"], 2);
    assert_eq!(
        release(&cluster, &[&url("moved"), &url("endless.nt"), "--unframed"]),
        (2, "a1 endless".into())
    );
    assert!(!is_on_disk(&cluster, "cache", "x:b2") && !is_on_disk(&cluster, "", "hush"));
}

#[test]
fn an_etag_stands_only_for_a_whole_file_at_one_address_that_has_not_changed_meanwhile() {
    let (cluster, night) = (start(), Arc::new(Mutex::new(1)));
    let (now, packed) = (night.clone(), zstd::encode_all(triple("packed").as_bytes(), 1).unwrap());
    let server = serve(move |head| {
        let (name, mut night) = (head.split(['/', ' ']).nth(2).unwrap(), now.lock().unwrap());
        let text = match name {
            "latest.nt" => format!("302 Found\r\nLocation: /{night}\r\nContent-Length: 0\r\n\r\n"),
            "moving.nt" => {
                *night += 1;
                whole(&format!("ETag: \"{night}\"\r\n"), &triple(&night.to_string()))
            }
            "mirrored.nt" => {
                *night += 1;
                let file = whole(&format!("ETag: \"{night}\"\r\n"), &triple("same"));
                if *night % 2 == 0 { file } else { "503 Busy\r\nContent-Length: 0\r\n\r\n".into() }
            }
            _ if head.contains("if-none-match") => "304 Same\r\n\r\n".into(),
            "a.nt.zst" => {
                let sent = &packed[..packed.len() - usize::from(*night == 2)];
                let head = format!(
                    "200 OK\r\nETag: \"1\"\r\nTransfer-Encoding: chunked\r\n\r\n{:x}\r\n",
                    sent.len()
                );
                return [head.as_bytes(), sent, b"\r\n0\r\n\r\n"].concat();
            }
            _ => whole("ETag: \"1\"\r\n", &triple(name)),
        };
        text.into_bytes()
    });
    let [latest, archive, moving] =
        ["latest.nt", "a.nt.zst", "moving.nt"].map(|it| format!("http://{server}/{it}"));
    assert_eq!([(); 2].map(|()| release(&cluster, &[&latest])), [(1, "1".into()), (0, "1".into())]);
    *night.lock().unwrap() = 2;
    assert_eq!(release(&cluster, &[&latest]), (1, "2".into()));
    refused(&cluster, &[&REPLACE[..], &[&archive]].concat(), 1, "cut short");
    *night.lock().unwrap() = 3;
    assert_eq!(release(&cluster, &[&archive]), (1, "packed".into()));
    refused(&cluster, &[&REPLACE[..], &[&moving]].concat(), 1, "has changed while");
    assert_eq!(release(&cluster, &[&format!("http://{server}/mirrored.nt")]), (1, "same".into()));
}

#[test]
fn an_object_with_its_old_etag_is_fetched_if_its_listing_has_changed() {
    let (mut cluster, subject) = (start(), Arc::new(Mutex::new("old")));
    let now = subject.clone();
    let server = serve(move |_| {
        whole(
            "ETag: \"0\"\r\nLast-Modified: Mon, 04 Jan 2027 00:00:00 GMT\r\nConnection: close\r\n",
            &triple(&now.lock().unwrap()),
        )
    });
    let settings = [
        ("ENDPOINT", &*format!("http://{server}")),
        ("ALLOW_HTTP", "true"),
        ("ACCESS_KEY_ID", "a"),
        ("SECRET_ACCESS_KEY", "b"),
    ];
    cluster.environment.extend(settings.map(|(name, value)| (format!("AWS_{name}"), value.to_owned())));
    for name in ["old", "longer"] {
        *subject.lock().unwrap() = name;
        assert_eq!(release(&cluster, &["s3://bucket/a.nt"]), (1, name.into()));
    }
}

#[test]
fn a_folder_or_a_pipe_that_may_not_be_whole_or_in_order_is_refused() {
    let cluster = start();
    let folder = |name: &str| cluster.directory().join(name).display().to_string();
    for name in ["job/a.nt", "job/_temporary/0/b.nt", "delta/a.nt", "delta/_delta_log/0.json"] {
        file(&cluster, name, triple("a"));
    }
    refused(&cluster, &["ingest", &folder("job")], 2, "the folder _temporary");
    refused(&cluster, &["ingest", &folder("delta"), "--only", ".nt"], 2, "the folder _delta_log");

    for name in ["bare/9.rdfp", "bare/10.rdfp", "padded/_day=1/09.rdfp", "padded/_day=1/10.rdfp"] {
        file(&cluster, name, format!("A {}", triple(name)));
    }
    refused(&cluster, &["ingest", &folder("bare")], 2, "9.rdfp comes first");
    cluster.tessera(&["ingest", &folder("padded")]);
    assert_eq!(cluster.status(0)["batches"], 2);

    let mapping = "PREFIX rml: <http://w3id.org/rml/> <x:m> rml:logicalSource [ rml:source [ rml:path '/dev/stdin' ] ] ;
        rml:subjectMap [ rml:template 'x:{id}' ; rml:class <x:C> ] .";
    let mapping = file(&cluster, "piped.ttl", mapping);
    for (options, status) in [(&[][..], 2), (&["--unframed"], 0)] {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(b"id\n1\n").unwrap();
        drop(writer);
        let output = cluster.command(&[&["map", &mapping], options].concat()).stdin(reader).output().unwrap();
        assert_eq!(
            (output.status.code(), output.stdout.is_empty()),
            (Some(status), status == 2),
            "{output:?}"
        );
    }
}

#[test]
fn a_prefix_is_a_release_unless_its_listing_changes_meanwhile() {
    let (Some(bucket), mut cluster) = (Bucket::start(), start()) else { return };
    cluster.environment.extend(bucket.environment());
    let root = bucket.ports.url(0, "/bucket");
    let send = move |method, key: &str, body: &str| {
        let headers = [("Content-Type", "text/plain"), ("x-amz-acl", "public-read-write")];
        assert!(
            (200..300).contains(&request(method, &format!("{root}/{key}"), &headers, body.as_bytes()).status)
        );
    };
    for (key, body) in [
        ("night/", ""),
        ("night/empty/", ""),
        ("night/a.nt", &*triple("a1")),
        ("night/deep/a.nt", &triple("b")),
        ("nights.nt", "no"),
    ] {
        send("PUT", key, body);
    }
    assert_eq!(release(&cluster, &["s3://bucket/night"]), (2, "a1 b".into()));
    send("PUT", "night/a.nt", &triple("a2"));
    assert_eq!(release(&cluster, &["s3://bucket/night/"]), (1, "a2 b".into()));
    assert_eq!(release(&cluster, &["s3://bucket/night/a.nt"]), (0, "a2".into()));
    refused(&cluster, &["ingest", "s3://bucket/none/"], 2, "there is no file");
    assert!(
        !refused(&cluster, &["ingest", "s3://me:hush@bucket/a.nt"], 2, "AWS_ACCESS_KEY_ID").contains("hush")
    );

    let mapping = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/hospital.rml.ttl");
    send("PUT", "tables/person.csv", "person_id,birth_date,record_number\n1,,7\n");
    send("PUT", "tables/condition.csv/part-0.csv", "condition_id,record_number,code,start_date\n2,7,E11,\n");
    let mapped = [&REPLACE[..], &["s3://bucket/tables/", "--map", mapping]].concat();
    assert!(
        cluster.tessera(&mapped).contains(" saved as") && cluster.tessera(&mapped).contains("already saved")
    );
    cluster.tessera(&["run"]);
    assert_eq!(lines(&cluster, &["export", "--asserted"]).len(), 4);
    send("PUT", "tables/person.csv", "person_id,birth_date,record_number\n1,1/2/1950,7\n");
    refused(&cluster, &mapped, 2, "person.csv: line 2: column \"birth_date\"");

    send("PUT", "tables/person.csv", "person_id,birth_date,record_number\n");
    refused(
        &cluster,
        &[&mapped[..], &["--may-be-empty", "condition.csv"]].concat(),
        2,
        "--may-be-empty person.csv",
    );
    cluster.tessera(&[&mapped[..], &["--may-be-empty", "person.csv"]].concat());

    let server = serve(move |_| {
        send("PUT", "night/late.nt", &triple("late"));
        whole("", &triple("web"))
    });
    refused(
        &cluster,
        &[&REPLACE[..], &["s3://bucket/night/", &format!("http://{server}/a.nt")]].concat(),
        1,
        "has changed while",
    );
    assert_eq!(cluster.status(0)["batches"], 5);
}
