//! The client against scripted nodes that fail in each way that a real one can.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

use tessera_client::{Client, Error, Form, Settings};
use tessera_rdf::{Compression, Format};

const BATCH: &str = r#"{"batch": "b", "triples": 1, "version": 7, "sequence": 1}"#;
const N_TRIPLES: (Format, Compression) = (Format::NTriples, Compression::None);
const END_OF_BODY: &[u8] = b"\r\n0\r\n\r\n";

/// Serves each request, once its head has been read, with `script`.
fn node(script: impl Fn(&mut BufReader<TcpStream>) + Send + Sync + 'static) -> String {
    node_with_head(move |_, socket| script(socket))
}

/// As `node`, but answers probes and gives turns itself, like a real one, however long another request takes.
fn live_node(script: impl Fn(&mut BufReader<TcpStream>) + Send + Sync + 'static) -> String {
    node_with_head(move |head, socket| {
        match ["GET /healthz", "GET /admin/turn"].iter().any(|it| head[0].starts_with(it)) {
            true => answer(socket, 200, ""),
            false => script(socket),
        }
    })
}

fn node_with_head(script: impl Fn(&[String], &mut BufReader<TcpStream>) + Send + Sync + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let script = &*Box::leak(Box::new(script));
    std::thread::spawn(move || {
        for socket in listener.incoming() {
            let mut socket = BufReader::new(socket.unwrap());
            std::thread::spawn(move || {
                let head: Vec<_> =
                    (&mut socket).lines().map_while(Result::ok).take_while(|l| !l.is_empty()).collect();
                assert!(head.contains(&"authorization: Bearer token".into()));
                script(&head, &mut socket);
                let _ = socket.get_ref().shutdown(std::net::Shutdown::Write);
                let _ = io::copy(&mut socket, &mut io::sink());
            });
        }
    });
    address
}

fn answer(socket: &mut BufReader<TcpStream>, status: u16, body: &str) {
    let head = format!(
        "HTTP/1.1 {status} \r\nconnection: close\r\nretry-after: 1\r\ntessera-version: 7\r\ncontent-length: {}",
        body.len()
    );
    let _ = write!(socket.get_mut(), "{head}\r\n\r\n{body}");
}

/// Whether the body of an upload came to its proper end.
fn read_body(socket: &mut BufReader<TcpStream>) -> bool {
    let mut body = Vec::new();
    while !body.ends_with(END_OF_BODY) && socket.read_until(b'\n', &mut body).is_ok_and(|read| read > 0) {}
    body.ends_with(END_OF_BODY)
}

/// Takes connections and then does nothing, like a paused process.
fn paused() -> String {
    Box::leak(Box::new(TcpListener::bind("127.0.0.1:0").unwrap())).local_addr().unwrap().to_string()
}

fn client(urls: &[String], patience_seconds: u64) -> Client {
    let (silence, patience) = (Duration::from_secs(1), Duration::from_secs(patience_seconds));
    Client::new(Settings { token: Some("token".into()), silence, patience, ..Settings::new(urls) }).unwrap()
}

fn large(body: &mut dyn Write) -> io::Result<()> {
    io::copy(&mut io::repeat(b'#').take(64 << 20), body).map(drop)
}

#[test]
fn a_call_moves_on_from_a_node_that_fails() {
    let failing = [
        ("dead", "127.0.0.1:1".into()),
        ("paused", paused()),
        ("busy", node(|socket| answer(socket, 503, "{}"))),
        ("hangs up", node(|_| {})),
        (
            "half an answer",
            node(|socket| drop(write!(socket.get_mut(), "HTTP/1.1 200 \r\ncontent-length: 9\r\n\r\n"))),
        ),
    ];
    for (case, failing) in failing {
        let reader = client(&[failing.clone(), node(|socket| answer(socket, 200, BATCH))], 0);
        assert_eq!(reader.batch("b").unwrap().unwrap().version, 7, "{case}");

        let saving = live_node(|socket| {
            assert!(read_body(socket));
            answer(socket, 201, BATCH);
        });
        assert!(
            !client(&[failing.clone(), saving], 0).upload("b", N_TRIPLES, large).unwrap().already,
            "{case}"
        );
        assert!(matches!(client(&[failing], 0).status(), Err(Error::Unavailable { .. })), "{case}");
    }
}

#[test]
fn a_paused_node_is_left_early_but_only_for_a_quicker_one() {
    let silence = Duration::from_secs(20);
    let version_from = |urls: [String; 2]| {
        let client = Client::new(Settings { token: Some("token".into()), silence, ..Settings::new(urls) });
        client.unwrap().batch("b").unwrap().unwrap().version
    };
    let started = Instant::now();
    assert_eq!(version_from([paused(), live_node(|socket| answer(socket, 200, BATCH))]), 7);
    assert!(started.elapsed() < silence);

    let slow = |status| {
        node(move |socket| {
            std::thread::sleep(silence / 4);
            answer(socket, status, BATCH);
        })
    };
    assert_eq!(version_from([slow(200), slow(400)]), 7);
}

/// Dies of the first request that is no probe.
fn mortal() -> String {
    let is_dead = AtomicBool::new(false);
    node_with_head(move |head, socket| match head[0].starts_with("GET /healthz") {
        true if !is_dead.load(SeqCst) => answer(socket, 200, ""),
        _ => is_dead.store(true, SeqCst),
    })
}

#[test]
fn one_death_and_a_node_that_was_down_are_not_two_deaths() {
    for [first, second] in [[node(|_| {}), mortal()], [mortal(), node(|_| {})]] {
        let urls = [first, second, node(|socket| answer(socket, 201, BATCH))];
        client(&urls, 0).upload("b", N_TRIPLES, |body| body.write_all(b"#")).unwrap();
    }
}

#[test]
fn nodes_that_went_down_together_after_answering_did_not_die_of_the_next_request() {
    static ARE_DOWN: AtomicBool = AtomicBool::new(false);
    let doomed = || {
        node(|socket| {
            if !ARE_DOWN.load(SeqCst) {
                answer(socket, 201, BATCH);
            }
        })
    };
    let client = client(&[doomed(), doomed(), node(|socket| answer(socket, 201, BATCH))], 0);
    for upload in 0..6 {
        ARE_DOWN.store(upload >= 3, SeqCst);
        client.upload("b", N_TRIPLES, |body| body.write_all(b"#")).unwrap();
    }
}

#[test]
fn a_request_that_two_nodes_died_of_goes_to_no_third() {
    let urls = [mortal(), mortal(), node(|socket| answer(socket, 201, BATCH))];
    let outcome = client(&urls, 0).upload("b", N_TRIPLES, |body| body.write_all(b"#"));
    assert!(matches!(outcome, Err(Error::NodesDied(_))), "{outcome:?}");
    assert!(client(&urls, 0).batch("b").is_ok(), "a call that brings nothing is harmless");
}

#[test]
fn a_cluster_that_fails_during_the_first_wait_gets_the_whole_patience() {
    let (probes, failed) = (AtomicUsize::new(0), OnceLock::<Instant>::new());
    let url = node_with_head(move |head, socket| match failed.get() {
        Some(failed) if failed.elapsed() < Duration::from_secs(12) => {}
        Some(_) => answer(socket, 200, BATCH),
        None if head[0].starts_with("GET /healthz") => {
            answer(socket, 200, "");
            probes.fetch_add(1, SeqCst);
        }
        None => {
            while probes.load(SeqCst) < 2 {
                std::thread::sleep(Duration::from_millis(10));
            }
            failed.get_or_init(Instant::now);
        }
    });
    assert_eq!(client(&[url], 600).batch("b").unwrap().unwrap().version, 7);
}

/// A TCP proxy takes the connections for a node that is down, and closes them.
#[test]
fn nodes_that_were_down_behind_their_proxies_did_not_die_of_a_request() {
    let upload = |urls: &[String]| client(urls, 5).upload("b", N_TRIPLES, |body| body.write_all(b"#"));
    upload(&[node(|_| {}), node(|_| {}), node(|socket| answer(socket, 201, BATCH))]).unwrap();
    let requests = AtomicUsize::new(0);
    let restarting = node(move |socket| {
        if requests.fetch_add(1, SeqCst) > 5 {
            answer(socket, 201, BATCH);
        }
    });
    upload(&[restarting]).unwrap();
}

#[test]
#[cfg(target_os = "linux")]
fn the_kernel_gives_up_an_operators_request_that_it_cannot_deliver() {
    // For other requests it goes on for 30 s.
    let stalling = live_node(|socket| {
        std::thread::sleep(Duration::from_secs(28));
        answer(socket, 400, "{}");
    });
    let working = live_node(|socket| {
        io::copy(&mut socket.take(32 << 20), &mut io::sink()).unwrap();
        answer(socket, 200, "7");
    });
    let send = |request: reqwest::RequestBuilder| request.body(vec![b'#'; 32 << 20]);
    let answer = client(&[stalling, working], 600).call(reqwest::Method::PUT, &["admin", "rules"], send);
    assert!(matches!(answer, Ok(7_u8)), "{answer:?}");
}

#[test]
fn a_node_may_keep_the_batch_of_a_restore_waiting() {
    let url = live_node(|socket| {
        std::thread::sleep(Duration::from_secs(4));
        if read_body(socket) {
            answer(socket, 201, BATCH);
        }
    });
    let chunks = || (0..32).map(|_| Ok(vec![b'#'; 1 << 20].into()));
    client(&[url], 10).restore_batch("b", chunks).unwrap();
}

#[test]
fn a_retry_waits_as_long_as_it_is_told() {
    let calls = AtomicUsize::new(0);
    let url =
        node(move |socket| answer(socket, if calls.fetch_add(1, SeqCst) < 2 { 503 } else { 200 }, BATCH));
    let started = Instant::now();
    assert!(client(&[url], 600).batch("b").unwrap().is_some());
    assert!(started.elapsed() >= Duration::from_secs(2));
}

#[test]
fn a_large_body_that_the_cluster_keeps_refusing_is_not_carried_to_all_its_nodes() {
    let refuse = |socket: &mut BufReader<TcpStream>| {
        io::copy(&mut socket.take(2 << 20), &mut io::sink()).unwrap();
        answer(socket, 503, r#"{"detail": "the disk is full"}"#);
    };
    let (urls, mut tries) = (Vec::from_iter((0..20).map(|_| live_node(refuse))), 0);
    let outcome = client(&urls, 3).upload("b", N_TRIPLES, |body| {
        tries += 1;
        large(body)
    });
    assert!(outcome.unwrap_err().to_string().contains("the disk is full"));
    assert!((2..=4).contains(&tries), "{tries}");
}

#[test]
fn a_refusal_ends_an_upload_at_once() {
    let url = node(|socket| answer(socket, 400, r#"{"detail": "no", "line": 3}"#));
    let endless = |body: &mut dyn Write| io::copy(&mut io::repeat(b'#'), body).map(drop);
    let error = client(&[url], 0).upload("b", N_TRIPLES, endless).unwrap_err();
    assert!(error.is_bad_input() && matches!(error, Error::Refused(problem) if problem.line == Some(3)));
}

#[test]
fn an_upload_whose_content_fails_never_ends_cleanly() {
    let (ended, has_ended) = mpsc::channel();
    let url = live_node(move |socket| ended.send(read_body(socket)).unwrap());
    let failing = |body: &mut dyn Write| large(body).and(Err(io::Error::other("a bad disk")));
    assert!(matches!(client(&[url], 600).upload("b", N_TRIPLES, failing), Err(Error::Local(_))));
    assert!(!has_ended.recv().unwrap());
}

#[test]
fn a_stream_that_breaks_never_ends_cleanly() {
    let start = "HTTP/1.1 200 \r\ntessera-version: 1\r\ntransfer-encoding: chunked\r\n\r\n4\r\nsome\r\n";
    let client = client(&[node(move |socket| drop(write!(socket.get_mut(), "{start}")))], 0);
    let (mut stream, mut text) = (client.export(Some(1), Form::Expanded).unwrap(), String::new());
    for _ in 0..2 {
        assert_eq!(stream.read_to_string(&mut text).unwrap_err().kind(), io::ErrorKind::ConnectionAborted);
    }
    assert_eq!(text, "some");
}

#[test]
fn what_a_proxy_answers_in_the_place_of_a_node_is_no_answer() {
    let replying = |head: String| {
        node(move |socket| {
            drop(write!(
                socket.get_mut(),
                "HTTP/1.1 {head}\r\ncontent-length: 2\r\nconnection: close\r\n\r\nok"
            ))
        })
    };
    let real = replying("200 \r\ntessera-version: 1".into());
    let ask = |url: String| client(&[url], 0).query(&Default::default(), "*/*").map(drop);
    assert!(ask(real).is_ok());
    for head in
        ["200 \r\ncontent-type: text/html", "200 ", "404 ", "301 \r\nlocation: /a", "303 \r\nlocation: /a"]
    {
        let error = ask(replying(head.into())).unwrap_err();
        assert!(error.to_string().contains("not tessera's"), "{head}: {error}");
    }
    assert!(client(&[replying("404 ".into())], 0).batch("b").is_err());

    let moving = node_with_head(|head, socket| match head[0].starts_with("POST /moved") {
        true => answer(socket, 200, BATCH),
        false => {
            drop(write!(socket.get_mut(), "HTTP/1.1 308 \r\nlocation: /moved\r\nconnection: close\r\n\r\n"))
        }
    });
    assert!(ask(moving).is_ok());
}

#[test]
fn a_deletion_whose_first_answer_was_lost_has_succeeded() {
    let urls = [
        live_node(|socket| answer(socket, 502, "")),
        live_node(|socket| answer(socket, 404, r#"{"status": 404}"#)),
    ];
    assert!(client(&urls, 0).delete(&["tags", "a"], true).is_ok());
    assert_eq!(client(&urls, 0).delete(&["tags", "a"], false).unwrap_err().status(), Some(404));
}

/// A proxy may end its own answer properly though the node's has broken off, or may mark no end at all.
#[test]
fn an_answer_through_a_proxy_is_whole_only_if_it_shows_its_end() {
    let text = "<e:s> <e:p> <e:o> .\n".repeat(100);
    for (has_length, compresses, is_cut, expected) in [
        (false, true, false, true),
        (false, true, true, false),
        (true, true, true, false),
        (false, false, false, false),
    ] {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.write_all(text.as_bytes()).and_then(|()| encoder.flush()).unwrap();
        let packed = if is_cut { encoder.get_ref().clone() } else { encoder.finish().unwrap() };
        let plain = text.clone();
        let proxy = node_with_head(move |head, socket| {
            let is_packed = compresses && head.contains(&"accept-encoding: zstd".into());
            let (coding, body) =
                if is_packed { ("zstd", &packed[..]) } else { ("identity", plain.as_bytes()) };
            let length =
                if has_length { format!("content-length: {}\r\n", body.len()) } else { String::new() };
            let head =
                format!("HTTP/1.1 200 \r\ntessera-version: 7\r\ncontent-encoding: {coding}\r\n{length}\r\n");
            _ = socket.get_mut().write_all(&[head.as_bytes(), body].concat());
        });
        let settings =
            Settings { token: Some("token".into()), compress: Some(has_length), ..Settings::new(&[proxy]) };
        let client = Client::new(settings).unwrap();
        let read = client.export(Some(7), Form::Expanded).ok().and_then(|it| io::read_to_string(it).ok());
        assert_eq!(read, expected.then(|| text.clone()), "{has_length} {compresses} {is_cut}");
    }
}
