//! The node's end of the socket to its reasoning process.
//!
//! The socket outlasts attempts. A task of its own serves it, so that the end of an attempt cuts no message short.

use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use tessera_failpoints::failpoint;
use tessera_peer::Network;
use tessera_sandbox::wire;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::calls::Fault;
use crate::pipe::{AttemptSpec, Event, Order};

/// A process shows signs of life twice a second, from a thread that does nothing else.
/// It may miss so many in a row. The task that listens counts them, so a time in which it did not get to listen counts as one.
const SILENT_BEATS_MAX: u32 = 10;
const BEAT: Duration = Duration::from_millis(500);
/// To start another process is quicker than to wait longer for this one to come to rest.
const RESTING_TIME_MAX: Duration = Duration::from_millis(500);

/// The allocator's setting for how long it keeps memory that was freed.
const FREED_KEPT_MS: &str = "MIMALLOC_PURGE_DELAY";
/// With less, each step of a run touches anew the memory that the step before has given back.
const FREED_KEPT_MS_MIN: u64 = 1000;

/// A reasoning process. It is killed when this is dropped.
pub struct Process {
    child: Child,
    orders: UnboundedSender<Order>,
    events: UnboundedReceiver<Event>,
    _serving: AbortOnDropHandle<()>,
    /// Knows the strain.
    network: Network,
}

impl Process {
    pub fn start(network: &Network) -> io::Result<Self> {
        let mut command = Command::new(tessera_sandbox::own_executable()?);
        let (socket, theirs) = std::os::unix::net::UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let socket = UnixStream::from_std(socket)?;
        command.arg0("tessera").arg("attempt").stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
        // A small node does without huge pages. The process decides on them for itself.
        command.env_remove("MIMALLOC_ALLOW_THP");
        let kept_ms = std::env::var(FREED_KEPT_MS).ok().and_then(|it| it.parse().ok());
        command.env(FREED_KEPT_MS, FREED_KEPT_MS_MIN.max(kept_ms.unwrap_or(0)).to_string());
        let child = command.kill_on_drop(true).spawn()?;
        let ((orders, unsent), (heard, events)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let serving = tokio::spawn(serve(socket, unsent, heard, network.clone()));
        Ok(Self {
            child,
            orders,
            events,
            _serving: AbortOnDropHandle::new(serving),
            network: network.clone(),
        })
    }

    /// Passes on the spec and the orders, and hands each event to `on_event`, until something fails.
    pub async fn converse(
        &mut self,
        spec: &AttemptSpec,
        mut orders: UnboundedReceiver<Order>,
        mut on_event: impl FnMut(Event),
    ) -> Result<Infallible, Fault> {
        // If the process is gone, its events say so.
        let pipe = self.orders.clone();
        _ = pipe.send(Order::Attempt(Box::new(spec.clone())));
        let pass_on = async {
            while orders.recv().await.is_some_and(|order| pipe.send(order).is_ok()) {}
            Ok(())
        };
        let hear = async {
            loop {
                on_event(self.next_event().await?);
            }
        };
        futures::future::try_join(hear, pass_on).await.map(|(never, ())| never)
    }

    /// Tells the process that its attempt has published. Returns whether it can take another.
    pub async fn bring_to_rest(&mut self) -> bool {
        _ = self.orders.send(Order::Rest);
        let limit = self.network.stretched(RESTING_TIME_MAX);
        let rests = async {
            while !matches!(self.next_event().await?, Event::Resting) {}
            Ok::<_, Fault>(())
        };
        timeout(limit, rests).await == Ok(Ok(()))
    }

    /// Returns once a resting process has failed, as it does when another to which it is linked ends.
    pub async fn failure(&mut self) {
        while self.next_event().await.is_ok() {}
    }

    /// Returns once the process has let go of its port and its memory.
    pub async fn kill(mut self) {
        if let Err(error) = self.child.kill().await {
            tracing::debug!(%error, "the reasoning process had ended already");
        }
    }

    async fn next_event(&mut self) -> Result<Event, Fault> {
        match self.events.recv().await {
            Some(Event::Failed(fault)) => Err(fault),
            Some(event) => Ok(event),
            None => {
                let status = self.child.wait().await.map_or_else(|it| it.to_string(), |it| it.to_string());
                Err(Fault::Crashed(status))
            }
        }
    }
}

/// Ends once nothing more can be heard. That closes the socket, which ends a process that still runs.
async fn serve(
    mut socket: UnixStream,
    mut orders: UnboundedReceiver<Order>,
    events: UnboundedSender<Event>,
    network: Network,
) {
    let (incoming, mut outgoing) = socket.split();
    let speak = async {
        while let Some(frame) = orders.recv().await.map(|order| wire::frame(&order))
            && outgoing.write_all(&frame).await.is_ok()
        {}
        // The last words of a process that has ended are still to be heard.
        std::future::pending().await
    };
    let listen = async {
        let mut incoming = BufReader::new(incoming);
        loop {
            let mut next = pin!(receive(&mut incoming));
            let mut silent_beats = 0;
            let event = loop {
                if let Ok(event) = timeout(network.stretched(BEAT), &mut next).await {
                    break event;
                }
                silent_beats += 1;
                if silent_beats == SILENT_BEATS_MAX {
                    _ = events.send(Event::Failed(Fault::Crashed("it fell silent".into())));
                }
            };
            failpoint("member-after-hearing");
            if !event.is_ok_and(|event| events.send(event).is_ok()) {
                return;
            }
        }
    };
    tokio::select! {
        () = speak => {}
        () = listen => {}
    }
}

async fn receive(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Event> {
    let mut length = [0; 8];
    socket.read_exact(&mut length).await?;
    let mut message = wire::buffer_for(length)?;
    socket.read_exact(&mut message).await?;
    postcard::from_bytes(&message).map_err(io::Error::other)
}
