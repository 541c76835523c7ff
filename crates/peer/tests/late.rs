//! Being late makes no more work. These count connections and handlers.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_peer::{Addressee, Call, Network, PeerError, ProcessName, Secret};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(60);
const MOMENT: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);

impl Call for Echo {
    const NAME: &'static str = "echo";
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Wait<const ENDS: bool>;

impl<const ENDS: bool> Call for Wait<ENDS> {
    const NAME: &'static str = if ENDS { "wait.ending" } else { "wait" };
    const ENDS_WITH_CALLER: bool = ENDS;
    type Reply = ();
}

/// Two nodes with a secret, and between them a proxy that can hold up all that the caller sends but its greetings.
struct Pair {
    caller: Network,
    server: Network,
    to: Addressee,
    is_flowing: watch::Sender<bool>,
    connections: Arc<AtomicUsize>,
    echoes: Arc<AtomicUsize>,
}

async fn pass_on(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut is_flowing: watch::Receiver<bool>,
) -> Option<()> {
    tokio::io::copy(&mut (&mut from).take(9), &mut to).await.ok()?;
    let mut buffer = vec![0; 1 << 20];
    loop {
        let mut bytes = from.read(&mut buffer).await.ok().filter(|bytes| *bytes > 0)?;
        is_flowing.wait_for(|it| *it).await.ok()?;
        if let Ok(more) = timeout(Duration::ZERO, from.read(&mut buffer[bytes..])).await {
            bytes += more.ok()?;
        }
        to.write_all(&buffer[..bytes]).await.ok()?;
    }
}

impl Pair {
    async fn new() -> Self {
        let [caller, server] = [(); 2].map(|()| Network::new(Some(&Secret::new(b"one"))));
        let (echoes, connections) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
        let (echoed, connected, (is_flowing, flows)) =
            (echoes.clone(), connections.clone(), watch::channel(true));
        server.answer_to(|_| true);
        server.handle(move |Echo(bytes)| {
            echoed.fetch_add(1, SeqCst);
            async { bytes }
        });
        let bind = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (listener, proxy) = (bind().await, bind().await);
        let (served, port) = (listener.local_addr().unwrap(), proxy.local_addr().unwrap().port());
        tokio::spawn(server.clone().serve(listener));
        tokio::spawn(async move {
            while let Ok((asked, _)) = proxy.accept().await {
                connected.fetch_add(1, SeqCst);
                let answering = TcpStream::connect(served).await.unwrap();
                [&asked, &answering].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
                let ((asked, mut back), (mut answered, on)) = (asked.into_split(), answering.into_split());
                tokio::spawn(pass_on(asked, on, flows.clone()));
                tokio::spawn(async move { tokio::io::copy(&mut answered, &mut back).await });
            }
        });
        let to = Addressee { address: format!("127.0.0.1:{}", port - 1), name: ProcessName::default() };
        Self { caller, server, to, is_flowing, connections, echoes }
    }

    /// However slow this machine is, no limit inside `peer` is reached. Those of calls are ten times as long, too.
    fn be_patient(&self) {
        [&self.caller, &self.server].iter().for_each(|it| it.set_strain(10.0));
    }

    async fn echo(&self, bytes: usize, limit: Duration) -> Result<(), PeerError> {
        let request = Echo((0..bytes).map(|it| (it % 251) as u8).collect());
        self.caller.call(&self.to, &request, limit).await.map(|reply| assert!(reply == request.0))
    }

    /// Each handler that begins sends what makes it end.
    fn waits<const ENDS: bool>(&self) -> mpsc::UnboundedReceiver<oneshot::Sender<()>> {
        let (arrived, arrivals) = mpsc::unbounded_channel();
        self.server.handle(move |Wait::<ENDS>| {
            let (answer, answered) = oneshot::channel();
            arrived.send(answer).unwrap();
            async { _ = answered.await }
        });
        arrivals
    }

    /// Makes a call, and gives it up once its handler has begun.
    async fn abandon<const ENDS: bool>(&self) -> oneshot::Sender<()> {
        let mut arrivals = self.waits::<ENDS>();
        tokio::select! {
            early = self.caller.call(&self.to, &Wait::<ENDS>, PATIENCE) => panic!("answered: {early:?}"),
            answer = arrivals.recv() => answer.unwrap(),
        }
    }
}

#[tokio::test]
async fn a_crowd_of_small_calls_shares_one_connection() {
    let pair = Pair::new().await;
    pair.be_patient();
    let replies = join_all((0..500).map(|bytes| pair.echo(bytes * 100, PATIENCE))).await;
    assert!(replies.iter().all(Result::is_ok));
    assert_eq!(pair.connections.load(SeqCst), 1);
}

#[tokio::test]
async fn calls_that_time_out_behind_a_late_handshake_begin_no_more() {
    for (bytes, dials_max) in [(1, 1), (100_000, 4)] {
        let pair = Pair::new().await;
        pair.be_patient();
        pair.is_flowing.send_replace(false);
        for _ in 0..5 {
            let replies = join_all((0..20).map(|_| pair.echo(bytes, MOMENT))).await;
            assert!(replies.iter().all(|it| matches!(it, Err(PeerError::TimedOut))));
        }
        pair.is_flowing.send_replace(true);
        pair.echo(bytes, PATIENCE).await.unwrap();
        assert!(pair.connections.load(SeqCst) <= dials_max);
        assert_eq!(pair.echoes.load(SeqCst), 1);
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn retries_cost_a_late_peer_no_handshake_and_no_work() {
    let pair = Pair::new().await;
    pair.be_patient();
    pair.echo(1, PATIENCE).await.unwrap();
    pair.is_flowing.send_replace(false);
    for _ in 0..10 {
        assert!(matches!(pair.echo(1, MOMENT).await, Err(PeerError::TimedOut)));
    }
    pair.is_flowing.send_replace(true);
    pair.echo(1, PATIENCE).await.unwrap();
    assert_eq!((pair.connections.load(SeqCst), pair.echoes.load(SeqCst)), (1, 2));
}

#[tokio::test]
async fn a_connection_that_stays_silent_is_replaced() {
    let pair = Pair::new().await;
    pair.echo(1, PATIENCE).await.unwrap();
    pair.is_flowing.send_replace(false);
    let retry = async {
        while pair.connections.load(SeqCst) == 1 {
            pair.echo(1, MOMENT).await.unwrap_err();
        }
    };
    timeout(PATIENCE, retry).await.unwrap();
}

#[tokio::test]
async fn a_handler_outlasts_its_caller_unless_it_says_otherwise() {
    let pair = Pair::new().await;
    pair.be_patient();
    let (lasting, mut ending) = (pair.abandon::<false>().await, pair.abandon::<true>().await);
    timeout(PATIENCE, ending.closed()).await.unwrap();
    lasting.send(()).unwrap();
    pair.echo(1, PATIENCE).await.unwrap();
    assert_eq!(pair.connections.load(SeqCst), 1);
}

#[tokio::test]
async fn a_handler_that_panics_fails_only_its_own_call() {
    let pair = Pair::new().await;
    let mut arrivals = pair.waits::<false>();
    pair.server.handle(async |Wait::<true>| panic!("as intended"));
    let (waited, ()) = tokio::join!(pair.caller.call(&pair.to, &Wait::<false>, PATIENCE), async {
        let _answered_when_dropped = arrivals.recv().await;
        let failed = pair.caller.call(&pair.to, &Wait::<true>, PATIENCE).await;
        assert!(matches!(failed, Err(PeerError::Broken(_))));
    });
    waited.unwrap();
}

#[tokio::test]
async fn a_patient_call_outlasts_any_queue_but_not_silence() {
    const SILENCE: Duration = Duration::from_secs(3);
    let (pair, turns) = (Pair::new().await, Arc::new(Semaphore::new(0)));
    let queue = turns.clone();
    pair.server.set_quota::<Echo>(1 << 20, std::env::temp_dir());
    pair.server.handle(move |Echo(bytes)| {
        let queue = queue.clone();
        async move { queue.acquire().await.map(|_| bytes).unwrap() }
    });
    let call =
        async |bytes| pair.caller.call_patiently(&pair.to, &Echo(vec![7; bytes].into()), SILENCE).await;
    // One of the large ones waits for the quota.
    let (replies, ()) = tokio::join!(join_all([1, 1 << 20, 1 << 20].map(call)), async {
        sleep(2 * SILENCE).await;
        turns.add_permits(1);
    });
    assert!(replies.iter().all(Result::is_ok));
    pair.is_flowing.send_replace(false);
    assert!(matches!(call(1).await, Err(PeerError::TimedOut)));
}

#[tokio::test]
async fn a_small_reply_passes_a_large_one_on_the_same_connection() {
    #[derive(Serialize, Deserialize)]
    struct Large;
    impl Call for Large {
        const NAME: &'static str = "large";
        type Reply = Bytes;
    }
    let pair = Pair::new().await;
    let (begun, mut has_begun) = mpsc::unbounded_channel();
    // Beside queries, a turn takes hours.
    let throttle = pair.server.throttle.clone();
    throttle.set_link(1);
    pair.server.handle(move |Large| {
        (0..10).for_each(|_| throttle.note_query());
        begun.send(()).unwrap();
        async { vec![7; 1 << 20].into() }
    });
    tokio::select! {
        _ = pair.caller.call(&pair.to, &Large, PATIENCE) => panic!("the large reply was not held up"),
        small = async { has_begun.recv().await; pair.echo(1, PATIENCE).await } => small.unwrap(),
    }
}

#[test]
fn handshakes_agree_on_keys_by_the_cheapest_group() {
    assert_eq!(tessera_peer::crypto_provider().kx_groups[0].name(), rustls::NamedGroup::X25519);
}
