//! Whatever arrives on the port for peers, with or without a secret, the node answers or hangs up.
#![no_main]

use std::net::SocketAddr;
use std::sync::LazyLock;

use tessera_peer::{Call, Network, Secret};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

#[derive(serde::Serialize, serde::Deserialize)]
struct Echo(Vec<String>);

impl Call for Echo {
    const NAME: &'static str = "e";
    type Reply = Vec<String>;
}

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());
static NODES: LazyLock<[SocketAddr; 2]> =
    LazyLock::new(|| [None, Some(Secret::new(&[7; 32]))].map(|it| RUNTIME.block_on(listen(it))));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some((choice, bytes)) = bytes.split_first() {
        RUNTIME.block_on(talk(NODES[usize::from(choice & 1)], choice & 2 == 0, bytes));
    }
});

async fn listen(secret: Option<Secret>) -> SocketAddr {
    let network = Network::new(secret.as_ref());
    network.handle(async |Echo(words)| words);
    network
        .handle_channel("c", async |mut channel| while channel.receiver.receive::<String>().await.is_ok() {});
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(network.serve(listener));
    address
}

async fn talk(node: SocketAddr, greets: bool, bytes: &[u8]) {
    let (mut socket, mut greeting) = (TcpStream::connect(node).await.unwrap(), [0; 9]);
    socket.read_exact(&mut greeting).await.unwrap();
    let _ = socket.write_all(&[if greets { &greeting[..] } else { &[] }, bytes].concat()).await;
    let _ = socket.shutdown().await;
    let _ = socket.read_to_end(&mut Vec::new()).await;
}
