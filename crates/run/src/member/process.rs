//! The node's end of the pipes to its reasoning process.

use std::convert::Infallible;
use std::io;
use std::process::Stdio;
use std::time::Duration;

use tokio::io::{AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::timeout;

use crate::calls::Fault;
use crate::pipe;
use crate::pipe::{AttemptSpec, Event, Order};

/// A process shows signs of life twice a second, from a thread that does nothing else.
const SILENCE_MAX: Duration = Duration::from_secs(5);

/// A reasoning process. It is killed when this is dropped.
pub struct Process(Child);

impl Process {
    pub fn start() -> io::Result<Self> {
        let mut command = Command::new(tessera_sandbox::own_executable()?);
        command.arg0("tessera").arg("attempt").stdin(Stdio::piped()).stdout(Stdio::piped());
        command.kill_on_drop(true).spawn().map(Self)
    }

    /// Whether it has not ended.
    pub fn is_alive(&mut self) -> bool {
        self.0.try_wait().is_ok_and(|status| status.is_none())
    }

    /// Has a process that waits for its attempt take this much memory.
    pub async fn expect(&mut self, bytes: u64) {
        // One that has died is replaced when the attempt comes.
        _ = self.0.stdin.as_mut().expect("it is piped").write_all(&pipe::frame(&Order::Expect(bytes))).await;
    }

    /// Passes on the spec and the orders, and hands each event to `on_event`, until something fails.
    pub async fn converse(
        &mut self,
        spec: &AttemptSpec,
        mut orders: UnboundedReceiver<Order>,
        mut on_event: impl FnMut(Event) -> Result<(), Fault>,
    ) -> Result<Infallible, Fault> {
        let stdin = self.0.stdin.as_mut().expect("it is piped");
        let mut stdout = BufReader::new(self.0.stdout.as_mut().expect("it is piped"));
        let speak = async {
            let mut message = Some(pipe::frame(&Order::Attempt(Box::new(spec.clone()))));
            while let Some(frame) = message
                && stdin.write_all(&frame).await.is_ok()
            {
                message = orders.recv().await.map(|order| pipe::frame(&order));
            }
            Ok(())
        };
        let listen = async {
            loop {
                match timeout(SILENCE_MAX, pipe::receive(&mut stdout)).await {
                    Ok(Ok(event)) => on_event(event)?,
                    Ok(Err(_)) => return Err(None),
                    Err(_) => return Err(Some(Fault::Crashed("it fell silent".into()))),
                }
            }
        };
        match tokio::try_join!(speak, listen) {
            Ok(((), never)) => Ok(never),
            Err(Some(fault)) => Err(fault),
            Err(None) => {
                let status = self.0.wait().await.map_or_else(|it| it.to_string(), |it| it.to_string());
                Err(Fault::Crashed(status))
            }
        }
    }

    /// Returns once the process has let go of its port and its memory.
    pub async fn kill(mut self) {
        if let Err(error) = self.0.kill().await {
            tracing::debug!(%error, "the reasoning process had ended already");
        }
    }
}
