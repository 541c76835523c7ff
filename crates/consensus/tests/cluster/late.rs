//! Proposals that lie in a socket while later ones are applied.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tessera_catalog::{
    Catalog, Command, InputCommand, MemberCommand, NodeId, Rules, RunCommand, SettingCommand,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{broadcast, mpsc, oneshot};

use crate::harness::{Cluster, retry};
use crate::links::{GREETING_BYTES, read_frame};

const PROPOSAL: &[u8] = b"catalog.propose";

/// Is handed the next proposal on its way to the leader.
type Trap = Arc<Mutex<Option<oneshot::Sender<Held>>>>;

/// The frame of a proposal. The other calls on its connection pass it.
struct Held {
    frame: Vec<u8>,
    to_leader: mpsc::UnboundedSender<Vec<u8>>,
    /// The numbers of the calls that the leader has answered since.
    answered: broadcast::Receiver<u64>,
}

impl Held {
    /// Returns once the leader has answered.
    async fn deliver(mut self) {
        let (_kind, number): (u8, u64) = postcard::from_bytes(&self.frame[4..]).unwrap();
        self.to_leader.send(self.frame).unwrap();
        while self.answered.recv().await.unwrap() != number {}
    }
}

async fn pass_on(sender: TcpStream, leader: SocketAddr, trap: Trap) -> std::io::Result<()> {
    let leader = TcpStream::connect(leader).await?;
    [&sender, &leader].iter().for_each(|socket| _ = socket.set_nodelay(true));
    let ((mut asked, mut back), (mut replies, mut on)) = (sender.into_split(), leader.into_split());
    let ((to_leader, mut queued), answered) =
        (mpsc::unbounded_channel::<Vec<u8>>(), broadcast::Sender::new(4096));
    tokio::io::copy(&mut (&mut asked).take(GREETING_BYTES as u64), &mut on).await?;
    tokio::io::copy(&mut (&mut replies).take(GREETING_BYTES as u64), &mut back).await?;
    let take = async {
        while let Some(frame) = read_frame(&mut asked).await {
            match trap.lock().take_if(|_| frame.windows(PROPOSAL.len()).any(|it| it == PROPOSAL)) {
                Some(waiting) => {
                    _ = waiting.send(Held {
                        frame,
                        to_leader: to_leader.clone(),
                        answered: answered.subscribe(),
                    });
                }
                None => _ = to_leader.send(frame),
            }
        }
        drop(to_leader);
        std::io::Result::Ok(())
    };
    let send = async move {
        while let Some(frame) = queued.recv().await {
            on.write_all(&frame).await?;
        }
        Ok(())
    };
    let answer = async {
        while let Ok(head) = replies.read_u128().await {
            let mut piece = head.to_be_bytes().to_vec();
            (&mut replies).take(((head >> 64) as u32).into()).read_to_end(&mut piece).await?;
            _ = back.write_all(&piece).await;
            _ = answered.send(head as u64);
        }
        Err::<(), _>(std::io::ErrorKind::UnexpectedEof.into())
    };
    tokio::try_join!(take, send, answer).map(drop)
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
