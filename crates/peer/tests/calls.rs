//! Calls and streams over real sockets.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_peer::{Addressee, Call, Lane, Network, PeerError, ProcessName, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

const PATIENCE: Duration = Duration::from_secs(60);
const NAME: ProcessName = ProcessName { cluster: 1, node: 2, incarnation: 3 };

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const NAME: &'static str = "echo";
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Hang;

impl Call for Hang {
    const NAME: &'static str = "hang";
    type Reply = ();
}

fn network(secret: Option<&str>) -> Network {
    Network::new(secret.map(|secret| Secret::new(secret.as_bytes())).as_ref())
}

async fn listen() -> (TcpListener, Addressee) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port() - 1);
    (listener, Addressee { address, name: NAME })
}

async fn echoing(server: &Network) -> Addressee {
    let (listener, address) = listen().await;
    server.answer_to(|name| name == NAME);
    server.handle(|Echo(bytes)| async { bytes });
    tokio::spawn(server.clone().serve(listener));
    address
}

#[tokio::test]
async fn only_nodes_with_the_same_secret_are_answered() {
    let secrets = [None, Some("one"), Some("two")];
    let request = Echo(vec![7; 3 << 20].into());
    for served in secrets {
        let address = echoing(&network(served)).await;
        for called in secrets {
            match network(called).call(&address, &request, PATIENCE).await {
                Ok(reply) => assert!(called == served && reply == request.0),
                Err(error) => assert!(called != served && matches!(error, PeerError::Refused(_))),
            }
        }
    }
}

#[tokio::test]
async fn a_call_or_channel_for_another_process_is_declined() {
    let (server, client) = (network(Some("one")), network(Some("one")));
    let right = echoing(&server).await;
    server.handle_channel("any", async |_| ());
    let request = Echo(vec![7; 1 << 20].into());
    for name in [
        ProcessName { cluster: 9, ..NAME },
        ProcessName { node: 9, ..NAME },
        ProcessName { incarnation: 9, ..NAME },
    ] {
        let wrong = Addressee { name, ..right.clone() };
        assert!(matches!(client.call(&wrong, &request, PATIENCE).await, Err(PeerError::Misdirected)));
        assert!(matches!(client.open(&wrong, "any").await, Err(PeerError::Misdirected)));
    }
    assert!(client.call_anyone(&right.address, &request, PATIENCE).await.unwrap() == request.0);
}

#[tokio::test]
async fn a_stuck_call_holds_up_no_other() {
    let (server, client) = (network(None), network(None));
    let address = echoing(&server).await;
    let unserved = client.call(&address, &Hang, PATIENCE).await;
    assert!(matches!(unserved, Err(PeerError::NotServing("hang"))));

    server.handle(|Hang| std::future::pending());
    let echo = Echo(Bytes::new());
    tokio::select! {
        biased;
        stuck = client.call(&address, &Hang, PATIENCE) => panic!("answered: {stuck:?}"),
        reply = client.call(&address, &echo, PATIENCE) => reply.unwrap(),
    };
    let late = client.call(&address, &Hang, Duration::from_millis(10)).await;
    assert!(matches!(late, Err(PeerError::TimedOut)));
}

#[tokio::test]
async fn another_wire_format_is_refused_by_name() {
    let (listener, address) = listen().await;
    let client = network(None);
    let (reply, _socket) = tokio::join!(client.call(&address, &Hang, PATIENCE), async {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_all(b"tessera\xff\0").await.unwrap();
        socket
    });
    assert!(reply.unwrap_err().to_string().contains("wire format 255"));
}

#[test]
fn a_blocking_stream_reads_while_it_writes() {
    for secret in [None, Some("one")] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        // Far more than the sockets' buffers hold, so both directions must move at once.
        let sent: Vec<u8> = (0..8_000_000u32).flat_map(u32::to_le_bytes).collect();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let socket = listener.accept().unwrap().0;
                let mut stream = network(secret).accepted_stream(socket).unwrap();
                std::io::copy(&mut stream.clone(), &mut stream).unwrap();
            });
            let mut reader = network(secret).dialled_stream(socket).unwrap();
            let (mut writer, sent) = (reader.clone(), &sent);
            scope.spawn(move || {
                writer.write_all(sent).unwrap();
                writer.socket().shutdown(std::net::Shutdown::Write).unwrap();
            });
            let mut received = Vec::new();
            reader.read_to_end(&mut received).unwrap();
            assert!(received == *sent);
        });
    }
}

#[tokio::test]
async fn a_channel_ends_with_its_handler() {
    let server = network(Some("one"));
    let address = echoing(&server).await;
    server.handle_channel("double", |mut channel| async move {
        let number: u32 = channel.receiver.receive().await.unwrap();
        channel.sender.send(&(2 * number)).await.unwrap();
    });
    let mut channel = network(Some("one")).open(&address, "double").await.unwrap();
    channel.sender.send(&21u32).await.unwrap();
    assert_eq!(channel.receiver.receive::<u32>().await.unwrap(), 42);
    assert!(channel.receiver.receive::<u32>().await.is_err());
}

#[tokio::test]
async fn large_calls_keep_to_their_quota_and_a_stalled_one_keeps_nobody_out() {
    let (server, client) = (network(None), network(None));
    let address = echoing(&server).await;
    let alone = std::sync::Arc::new(tokio::sync::Mutex::new(()));
    server.handle(move |Echo(bytes)| {
        let turn = alone.clone().try_lock_owned();
        async move {
            tokio::time::sleep(Duration::from_millis(20)).await;
            turn.map(|_| bytes).unwrap_or_default()
        }
    });
    server.set_quota::<Echo>(1 << 20, std::env::temp_dir());

    let mut stalled = tokio::net::TcpStream::connect(tessera_peer::offset_port(&address.address, 1).unwrap())
        .await
        .unwrap();
    let mut greeting = [0; 9];
    stalled.read_exact(&mut greeting).await.unwrap();
    let half_a_call =
        [&greeting[..], &(1u32 << 20).to_be_bytes(), b"\0\x02\x04echo\0", &[0; 1 << 19]].concat();
    stalled.write_all(&half_a_call).await.unwrap();

    let request = Echo(vec![7; 1 << 20].into());
    let replies = futures::future::join_all((0..8).map(|_| client.call(&address, &request, PATIENCE))).await;
    assert!(replies.into_iter().all(|reply| reply.unwrap() == request.0), "two were answered at once");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn slow_calls_beyond_their_quota_arrive_in_files() {
    let (server, scratch) = (network(None), tempfile::tempdir().unwrap());
    let address = tessera_peer::offset_port(&echoing(&server).await.address, 1).unwrap();
    server.set_quota::<Echo>(1 << 20, scratch.path().into());
    let files = || {
        let open = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let scratch = scratch.path().canonicalize().unwrap();
        open.filter(|it| it.path().read_link().is_ok_and(|path| path.starts_with(&scratch))).count()
    };
    let content = Vec::from_iter((0..1 << 20).map(|n: u32| (n % 251) as u8));
    let message =
        postcard::to_stdvec(&(0u8, 2u64, Echo::NAME, Some(NAME), Echo(content.clone().into()))).unwrap();
    let (first_half, second_half) = message.split_at(1 << 19);
    let (go_on, going_on) = tokio::sync::watch::channel(false);
    let call = async || {
        let (mut socket, mut greeting) = (tokio::net::TcpStream::connect(&address).await.unwrap(), [0; 9]);
        socket.read_exact(&mut greeting).await.unwrap();
        let length = (message.len() as u32).to_be_bytes();
        socket.write_all(&[&greeting[..], &length, first_half].concat()).await.unwrap();
        going_on.clone().wait_for(|it| *it).await.unwrap();
        socket.write_all(second_half).await.unwrap();
        let (mut reply, mut is_whole) = (Vec::new(), false);
        while !is_whole {
            let (left, bytes) = (socket.read_u32().await.unwrap(), socket.read_u32().await.unwrap());
            is_whole = left > 0 && left == bytes;
            let _number = socket.read_u64().await.unwrap();
            (&mut socket).take(bytes.into()).read_to_end(&mut reply).await.unwrap();
        }
        assert!(reply.ends_with(&content));
    };
    let two_in_files = async {
        while files() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        go_on.send_replace(true);
    };
    tokio::time::timeout(PATIENCE, async { tokio::join!(call(), call(), call(), two_in_files) })
        .await
        .unwrap();
}

#[tokio::test]
async fn a_large_call_takes_turns_and_a_small_one_passes_it() {
    let (server, client) = (network(None), network(None));
    let address = echoing(&server).await;
    let (large, small) =
        (Echo((0..1 << 20).map(|n: u32| (n % 251) as u8).collect()), Echo(vec![7; 100].into()));
    let call_beside_queries = |request| {
        (0..10).for_each(|_| client.throttle.note_query());
        client.call(&address, request, PATIENCE)
    };
    client.throttle.set_link(100_000_000);
    assert_eq!(call_beside_queries(&large).await.unwrap(), large.0);

    // Now a turn takes hours.
    client.throttle.set_link(1);
    let mut held = Box::pin(call_beside_queries(&large));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut held).await.is_err());
    assert_eq!(call_beside_queries(&small).await.unwrap(), small.0);
}

/// A node that joins is sent the whole catalog at once.
#[tokio::test]
async fn a_call_has_room_for_the_catalog_of_a_long_history() {
    let (address, request) = (echoing(&network(None)).await, Echo(vec![7; 257 << 20].into()));
    assert!(network(None).call(&address, &request, PATIENCE).await.unwrap() == request.0);
}

#[tokio::test]
async fn a_transfer_outlasts_its_limit_for_as_long_as_it_makes_progress() {
    let (server, (listener, slow)) = (network(None), listen().await);
    let served = tessera_peer::offset_port(&echoing(&server).await.address, 1).unwrap();
    server.handle(|Hang| std::future::pending());
    tokio::spawn(async move {
        let (mut asked, mut answering) = listener.accept().await.unwrap().0.into_split();
        let (mut answered, mut asking) = tokio::net::TcpStream::connect(served).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut asked, &mut asking).await });
        while let Ok(byte) = tokio::io::AsyncReadExt::read_u8(&mut answered).await {
            tokio::time::sleep(Duration::from_millis(50)).await;
            _ = answering.write_u8(byte).await;
        }
    });
    let (caller, request, limit) = (network(None), Echo(vec![7; 120].into()), Duration::from_secs(5));
    assert_eq!(caller.transfer(&slow.address, &request, limit).await.unwrap(), request.0);
    assert!(matches!(caller.transfer(&slow.address, &Hang, limit / 50).await, Err(PeerError::TimedOut)));
}

/// Its handler keeps its thread until the server's lock is free, if it says so.
#[derive(Serialize, Deserialize)]
struct InLane {
    lane: usize,
    keeps_thread: bool,
}

const LANES: [Lane; 4] = [Lane::Ordinary, Lane::Urgent, Lane::Raft, Lane::Bulk];

impl Call for InLane {
    const NAME: &'static str = "in-lane";
    type Reply = ();

    fn lane(&self) -> Lane {
        LANES[self.lane]
    }
}

#[tokio::test]
async fn a_lane_answers_while_all_threads_of_the_others_are_kept() {
    let one_thread = || {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        Box::leak(Box::new(runtime.unwrap())).handle().clone()
    };
    for free in 0..LANES.len() {
        let (ordinary, bulk, client) = (one_thread(), one_thread(), network(Some("one")));
        let start = ordinary.spawn(async { network(Some("one")).with_threads_for_lanes(bulk).unwrap() });
        let (server, lock) = (start.await.unwrap(), Arc::new(tokio::sync::RwLock::new(())));
        let (to, (kept, mut keeping)) = (echoing(&server).await, tokio::sync::mpsc::unbounded_channel());
        let held = lock.clone().write_owned().await;
        server.handle(move |InLane { lane, keeps_thread }| {
            if keeps_thread {
                _ = kept.send(lane);
                drop(futures::executor::block_on(lock.read()));
            }
            async {}
        });
        let call = |lane, keeps_thread| {
            let (client, to) = (client.clone(), to.clone());
            tokio::spawn(async move { client.call(&to, &InLane { lane, keeps_thread }, PATIENCE).await })
        };
        // The urgent threads accept all connections.
        for lane in 0..LANES.len() {
            call(lane, false).await.unwrap().unwrap();
        }
        for lane in (0..LANES.len()).filter(|lane| *lane != free) {
            (0..8).for_each(|_| drop(call(lane, true)));
            while keeping.recv().await != Some(lane) {}
        }
        call(free, false).await.unwrap().unwrap();
        drop(held);
    }
}
