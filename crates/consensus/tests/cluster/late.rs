//! Proposals that lie in a socket while later ones are applied.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_catalog::{
    Catalog, Command, InputCommand, MemberCommand, NodeId, Rules, RunCommand, SettingCommand,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use crate::harness::{Cluster, retry};

const PROPOSAL: &[u8] = b"catalog.propose";

/// Is handed the next proposal on its way to the leader.
type Trap = Arc<Mutex<Option<oneshot::Sender<Held>>>>;

struct Held {
    bytes: Vec<u8>,
    sender: TcpStream,
    leader: TcpStream,
}

impl Held {
    /// Returns once the leader has answered.
    async fn deliver(mut self) {
        self.leader.write_all(&self.bytes).await.unwrap();
        let mut reply = vec![0; self.leader.read_u32().await.unwrap() as usize];
        self.leader.read_exact(&mut reply).await.unwrap();
        self.sender.write_all(&[&(reply.len() as u32).to_be_bytes(), &reply[..]].concat()).await.ok();
    }
}

async fn pass_on(mut sender: TcpStream, leader: SocketAddr, trap: Trap) -> std::io::Result<()> {
    let (mut leader, mut up, mut down) = (TcpStream::connect(leader).await?, [0; 4096], [0; 4096]);
    loop {
        tokio::select! {
            read = sender.read(&mut up) => {
                let bytes = &up[..read?];
                // On a new connection it may come in one piece with the greeting.
                let is_proposal = bytes.windows(PROPOSAL.len()).any(|it| it == PROPOSAL);
                let waiting = trap.lock().take_if(|_| is_proposal);
                if let Some(waiting) = waiting {
                    _ = waiting.send(Held { bytes: bytes.to_vec(), sender, leader });
                    return Ok(());
                } else if bytes.is_empty() {
                    return Ok(());
                }
                leader.write_all(bytes).await?;
            }
            read = leader.read(&mut down) => match read? {
                0 => return Ok(()),
                bytes => sender.write_all(&down[..bytes]).await?,
            },
        }
    }
}

async fn relay(listener: TcpListener, leader: SocketAddr, trap: Trap) {
    while let Ok((sender, _)) = listener.accept().await {
        tokio::spawn(pass_on(sender, leader, trap.clone()));
    }
}

/// Two nodes on one machine. The only voter leads for good, and the other reaches it through the trap.
async fn trapped() -> (Cluster, impl Fn() -> oneshot::Receiver<Held>) {
    let (mut cluster, trap) = (Cluster::new(2), Trap::default());
    cluster.machine = Some("host");
    cluster.seeds = vec![0, 1];
    cluster.start(0..2).await;
    cluster.node(0).init(2, Rules::default()).await.unwrap();
    cluster.ready().await;
    let (listener, leader) = cluster.intercept(cluster.voters()[0]).await;
    tokio::spawn(relay(listener, leader, trap.clone()));
    let set_trap = move || {
        let (sender, held) = oneshot::channel();
        *trap.lock() = Some(sender);
        held
    };
    (cluster, set_trap)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_that_was_given_up_is_not_applied_after_a_later_one() {
    let (cluster, set_trap) = trapped().await;
    let (leader, far) = (cluster.node(cluster.voters()[0]), cluster.node(1 - cluster.voters()[0]));
    let rules = |name: &str| {
        let file = tessera_rules::RuleFile { name: name.into(), text: String::new() };
        RunCommand::SetRules { rules: Arc::new(vec![file]), at_ms: 0 }.into()
    };
    let drain = |draining| MemberCommand::Drain { node: NodeId(1), draining }.into();
    let cases: [(Command, Command); 5] = [
        (rules("old"), rules("new")),
        (
            SettingCommand::KeepVersions { count: 2, at_ms: 0 }.into(),
            SettingCommand::KeepVersions { count: 9, at_ms: 0 }.into(),
        ),
        (
            SettingCommand::KeepChanges { kept_ms: 1, at_ms: 0 }.into(),
            SettingCommand::KeepChanges { kept_ms: 9, at_ms: 0 }.into(),
        ),
        (drain(true), drain(false)),
        (
            InputCommand::Purge { at_ms: 0, tags: None, request: None }.into(),
            SettingCommand::KeepVersions { count: 8, at_ms: 0 }.into(),
        ),
    ];
    for (old, new) in cases {
        let held = tokio::select! {
            held = set_trap() => held.unwrap(),
            _ = retry(async || far.propose(old.clone()).await) => panic!("{old:?} got through"),
        };
        retry(async || leader.propose(new.clone()).await).await;
        let settings = |it: Arc<Catalog>| {
            (
                it.runs.main().rules.clone(),
                it.settings.versions_kept(),
                it.settings.changes_kept_ms(),
                it.members.nodes()[&NodeId(1)].draining,
                it.inputs.purge().clone(),
            )
        };
        let before = settings(leader.local());
        held.deliver().await;
        assert_eq!(settings(retry(async || leader.read().await).await), before, "{old:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_that_is_overtaken_while_its_sender_waits_is_applied() {
    let (cluster, set_trap) = trapped().await;
    let (leader, far) = (cluster.node(cluster.voters()[0]), cluster.node(1 - cluster.voters()[0]));
    let held = set_trap();
    let overtake = async {
        let held = held.await.unwrap();
        retry(async || leader.propose(SettingCommand::KeepChanges { kept_ms: 9, at_ms: 0 }.into()).await)
            .await;
        held.deliver().await;
    };
    tokio::join!(
        overtake,
        retry(async || far.propose(SettingCommand::KeepVersions { count: 9, at_ms: 0 }.into()).await)
    );
    assert_eq!(far.local().settings.versions_kept(), 9);
}
