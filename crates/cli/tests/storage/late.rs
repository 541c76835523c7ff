//! Requests that a node gets to only after their client has given up.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;

use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::{TESSERA, save_batches};

#[test]
fn a_node_that_wakes_does_not_carry_out_a_purge_whose_client_has_left() {
    let cluster = Cluster::start(TESSERA, 1);
    for _ in 0..30 {
        cluster.signal(0, Signal::STOP);
        wait_until("the node has stopped", || cluster.family(0)[0].is_stopped);
        let mut client = TcpStream::connect(cluster.address(0)).unwrap();
        client.write_all(b"POST /admin/purge HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        // Closing alone would leave it open in a child that another test is just starting.
        client.shutdown(Shutdown::Both).unwrap();
        drop(client);
        cluster.signal(0, Signal::CONT);
        assert_eq!(retried(|| cluster.get(0, "/runs/1")).status, 404);
    }
}

/// A proxy has sent these to another node meanwhile, and its hanging up has not reached the frozen machine.
#[test]
fn a_node_that_wakes_does_not_save_a_write_that_a_proxy_may_have_repeated() {
    let cluster = Cluster::start(TESSERA, 1);
    let body = "<x:a> <x:b> <x:c> .";
    let begin = |start: &str, header: &str| {
        let mut client = TcpStream::connect(cluster.address(0)).unwrap();
        let rest =
            format!("Connection: close\r\nContent-Type: text/turtle\r\nContent-Length: {}", body.len());
        write!(client, "{start} HTTP/1.1\r\nHost: localhost\r\n{header}{rest}\r\n\r\n").unwrap();
        client
    };
    let mut round = 0;
    // Any request may meet the election that follows a pause. Such a round shows too little, and another is played.
    wait_until("both writes that have an id are saved at once", || {
        round += 1;
        let open = [
            begin(&format!("PUT /store?graph=x:open{round}"), ""),
            begin(&format!("PUT /store?graph=x:named{round}"), &format!("Tessera-Batch: named{round}\r\n")),
            begin(&format!("PUT /batches/plain{round}?graph=x:plain{round}"), ""),
        ];
        cluster.signal(0, Signal::STOP);
        wait_until("the node has stopped", || cluster.family(0)[0].is_stopped);
        let last = begin(&format!("PUT /store?graph=x:new{round}"), "");
        let mut clients = Vec::from_iter(open.into_iter().chain([last]));
        clients.iter_mut().for_each(|it| it.write_all(body.as_bytes()).unwrap());
        std::thread::sleep(std::time::Duration::from_secs(4));
        cluster.signal(0, Signal::CONT);
        let mut are_saved = true;
        for (client, is_named) in clients.iter().zip([false, true, true, false]) {
            let answer = io::read_to_string(client).unwrap();
            let [is_saved, is_refused] = ["201", "503"].map(|status| &answer[9..12] == status);
            let is_let_in = is_saved || (is_refused && !answer.contains("given it up"));
            assert!(if is_named { is_let_in } else { is_refused }, "{answer}");
            are_saved &= is_saved || !is_named;
        }
        wait_until("a new write is saved", || {
            let mut client = begin(&format!("PUT /store?graph=x:later{round}"), "");
            client.write_all(body.as_bytes()).unwrap();
            matches!(&io::read_to_string(client).unwrap()[9..12], "200" | "201")
        });
        let status = |graph| retried(|| cluster.get(0, &format!("/store?graph=x:{graph}{round}"))).status;
        assert_eq!(["open", "new"].map(status), [404; 2]);
        assert!(!are_saved || ["named", "plain"].map(status) == [200; 2], "a write that got 201 is missing");
        are_saved
    });
}

/// The next request, whose body is JSON or empty. It asks the node to close the connection after its answer.
fn read_request(client: &mut TcpStream) -> Option<String> {
    let mut bytes = Vec::new();
    while !bytes.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        client.read_exact(&mut byte).ok()?;
        bytes.extend(byte);
    }
    let mut text = String::from_utf8(bytes).unwrap();
    let length = text.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    client.take(length.unwrap_or(0)).read_to_string(&mut text).ok()?;
    Some(text.replacen("\r\n", "\r\nconnection: close\r\n", 1))
}

fn pass_on(request: &str, node: &str) -> TcpStream {
    let mut node = TcpStream::connect(node).unwrap();
    node.write_all(request.as_bytes()).unwrap();
    node
}

/// A proxy's URL. It answers the first change with 504, and keeps that request.
fn proxy_to(node: String) -> (String, mpsc::Receiver<String>) {
    let (listener, (keep, kept)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel());
    let (url, mut keep) = (format!("http://{}", listener.local_addr().unwrap()), Some(keep));
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Some(request) = read_request(&mut client) else { continue };
            if let Some(keep) = keep.take_if(|_| !request.starts_with("GET")) {
                keep.send(request).unwrap();
                _ = client.write_all(b"HTTP/1.1 504 \r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
            } else {
                let mut answer = pass_on(&request, &node);
                std::thread::spawn(move || io::copy(&mut answer, &mut client));
            }
        }
    });
    (url, kept)
}

#[test]
fn an_operators_request_that_a_proxy_delivers_late_has_no_effect() {
    let mut cluster = Cluster::start(TESSERA, 1);
    for (arguments, restarts) in
        [("admin rules rdfs", false), ("admin purge", false), ("admin rules rdfs", true)]
    {
        let (url, kept) = proxy_to(cluster.address(0));
        let mut command = cluster.command(&Vec::from_iter(arguments.split(' ')));
        assert!(command.env("TESSERA_URL", url).output().unwrap().status.success(), "{arguments}");
        if arguments.contains("rules") {
            retried(|| cluster.send(0, "PUT", "/admin/rules", "application/json", "[]"));
        }
        if restarts {
            cluster.kill(0);
            cluster.start_all();
        }
        let state = || ["rules", "last_run"].map(|name| cluster.status(0)[name].clone());
        let (before, mut answer) = (state(), String::new());
        pass_on(&kept.recv().unwrap(), &cluster.address(0)).read_to_string(&mut answer).unwrap();
        assert_eq!(state(), before, "{arguments}");
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    }
}

#[test]
fn a_removal_that_waits_does_not_keep_slower_requests_out() {
    let mut cluster = Cluster::start(TESSERA, 4);
    let nodes = cluster.status(0)["nodes"].clone();
    let leaving = nodes.as_array().unwrap().iter().find(|it| it["address"] == cluster.address(2)).unwrap();
    let path = format!("/admin/nodes/{}", leaving["id"]);
    save_batches(&cluster, "held", 8);
    cluster.kill(3);
    let in_turn = |method, path: &str, body: &str, meanwhile: &dyn Fn()| {
        let turn = retried(|| cluster.get(0, "/admin/turn")).text;
        meanwhile();
        let headers = [("content-type", "application/json"), ("tessera-turn", &turn)];
        request(method, &cluster.url(0, path), &headers, body.as_bytes()).status
    };
    let poll = || assert_eq!(in_turn("DELETE", &path, "", &|| {}), 503);
    // The first try to get through drains the node, and a new leader ends all turns.
    wait_until("the other request is let in", || in_turn("PUT", "/admin/versions-kept", "5", &poll) == 200);
}
