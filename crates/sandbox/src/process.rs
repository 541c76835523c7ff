//! Starts a sandbox, talks to it, measures it and kills it.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde::Serialize;

use crate::{Ended, Message, Task, Usage, wire};

/// In this time a process can touch about 10 MB of new memory.
const LOOK_EVERY: Duration = Duration::from_millis(5);
/// The parent holds a message as it came, decoded, and perhaps encoded for a peer.
const MESSAGE_COPIES: usize = 3;

static EXECUTABLE: OnceLock<PathBuf> = OnceLock::new();

/// Names the program whose command `sandbox` calls [`serve`](crate::serve).
pub fn use_executable(path: PathBuf) {
    EXECUTABLE.get_or_init(|| path);
}

/// Whether such a program has been named. A library's tests have none.
pub fn is_available() -> bool {
    EXECUTABLE.get().is_some()
}

/// On Linux this is the running program even if its file has been replaced since.
pub fn own_executable() -> io::Result<PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// A child process that does one task at a time. It is killed when this is dropped, as it must be after any error.
pub struct Sandbox {
    child: Reaped,
    socket: BufReader<UnixStream>,
    /// The kernel's files of these names.
    stat: File,
    statm: File,
    /// Less the time since then in which it has only waited for a reply.
    looked_at: Instant,
    /// Since when it has been waiting for one.
    called_at: Option<Instant>,
    cpu_time_before: Option<Duration>,
}

struct Reaped(Child);

impl Drop for Reaped {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

impl Sandbox {
    /// A new one.
    pub fn start() -> Result<Self, Ended> {
        Self::keeping_freed_memory(10)
    }

    /// The same, with an allocator that keeps what is freed for at least so long.
    pub(crate) fn keeping_freed_memory(ms: usize) -> Result<Self, Ended> {
        let delay = ms.to_string();
        let allocator_settings = [("MIMALLOC_PURGE_DELAY", &*delay), ("MIMALLOC_ALLOW_THP", "0")];
        let start = || {
            let (socket, theirs) = UnixStream::pair()?;
            socket.set_read_timeout(Some(LOOK_EVERY))?;
            let mut command = Command::new(EXECUTABLE.get().ok_or(ErrorKind::NotFound)?);
            command.arg0("tessera").arg("sandbox").envs(allocator_settings);
            command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).stderr(Stdio::null());
            let child = Reaped(spawn(command)?);
            let open = |name| File::open(format!("/proc/{}/{name}", child.0.id()));
            let (stat, statm, socket) = (open("stat")?, open("statm")?, BufReader::new(socket));
            io::Result::Ok(Self {
                child,
                socket,
                stat,
                statm,
                looked_at: Instant::now(),
                called_at: None,
                cpu_time_before: None,
            })
        };
        start().map_err(|error| Ended::Interrupted(format!("cannot start a process for it: {error}")))
    }

    /// Gives it a task. [`Sandbox::next`] must follow.
    pub fn begin<T: Task>(&mut self, task: &T) -> Result<(), Ended> {
        (self.looked_at, self.called_at, self.cpu_time_before) = (Instant::now(), None, None);
        self.reply(&(T::NAME, task))
    }

    /// Answers the task's call. [`Sandbox::next`] must follow.
    pub fn reply(&mut self, reply: &impl Serialize) -> Result<(), Ended> {
        // Or else a busy node, whose replies are late, would pay for a look after each.
        self.looked_at += self.called_at.take().map_or(Duration::ZERO, |at| at.elapsed());
        wire::send(self.socket.get_ref(), reply).map_err(|_| self.cause_of_death())
    }

    /// Waits for the task's next message. Meanwhile `watch` is often told what the sandbox has used. It may
    /// block, which holds the task up, or fail.
    pub fn next<T: Task, E: From<Ended>>(
        &mut self,
        watch: &mut dyn FnMut(Usage) -> Result<(), E>,
    ) -> Result<Message<T::Call, T::Outcome>, E> {
        let mut fill = |message_bytes, mut unfilled: &mut [u8]| {
            while !unfilled.is_empty() {
                if self.looked_at.elapsed() >= LOOK_EVERY {
                    self.look(message_bytes, watch)?;
                }
                match self.socket.read(unfilled) {
                    Ok(read @ 1..) => unfilled = &mut unfilled[read..],
                    Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
                    _ => return Err(self.cause_of_death().into()),
                }
            }
            Ok::<_, E>(())
        };
        let mut length = [0; 8];
        fill(0, &mut length)?;
        let mut message = wire::buffer_for(length).map_err(|_| Ended::OverLimit("is too large".into()))?;
        fill(message.len(), &mut message)?;
        let message: Result<_, String> = postcard::from_bytes(&message).expect("the child's own message");
        self.called_at = Some(Instant::now());
        Ok(message.map_err(Ended::Panicked)?)
    }

    fn look<E>(
        &mut self,
        message_bytes: usize,
        watch: &mut dyn FnMut(Usage) -> Result<(), E>,
    ) -> Result<(), E> {
        self.signal(Signal::STOP);
        let cpu_time = self.cpu_time();
        watch(Usage {
            cpu_time: cpu_time.saturating_sub(*self.cpu_time_before.get_or_insert(cpu_time)),
            memory_bytes: self.memory_bytes() + MESSAGE_COPIES * message_bytes,
        })?;
        self.signal(Signal::CONT);
        self.looked_at = Instant::now();
        Ok(())
    }

    /// What is resident, less the pages of the executable, which all processes share.
    pub(crate) fn memory_bytes(&self) -> usize {
        let [resident, shared] = two_numbers(&self.statm, 1);
        resident.saturating_sub(shared) as usize * page_size()
    }

    fn cpu_time(&self) -> Duration {
        let [user, system] = two_numbers(&self.stat, 11);
        Duration::from_millis((user + system) * 1000 / clock_ticks_per_second())
    }

    /// It is no other process's as long as `self` exists, since only dropping that reaps the child.
    pub(crate) fn id(&self) -> Pid {
        Pid::from_child(&self.child.0)
    }

    fn signal(&self, signal: Signal) {
        // If it has died, reading from it says so.
        let _ = kill_process(self.id(), signal);
    }

    fn cause_of_death(&self) -> Ended {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::Pid(self.id()), options).ok().flatten();
        match status.and_then(|status| status.terminating_signal()).and_then(Signal::from_named_raw) {
            // Rust aborts when the stack overflows, or when an allocation is refused.
            Some(Signal::ABORT | Signal::SEGV) => {
                Ended::OverLimit("nests too deeply, or is too large".into())
            }
            _ => Ended::Interrupted("its process was killed, as happens when memory is short".into()),
        }
    }
}

/// The numbers at `position` and after it in a file of `/proc`, counting from the end of the process's name if it has one.
fn two_numbers(file: &File, position: usize) -> [u64; 2] {
    let mut buffer = [0; 512];
    let length = file.read_at(&mut buffer, 0).unwrap_or(0);
    let text = String::from_utf8_lossy(&buffer[..length]);
    let mut fields = text.rsplit(')').next().unwrap_or_default().split_ascii_whitespace().skip(position);
    [(); 2].map(|()| fields.next().and_then(|field| field.parse().ok()).unwrap_or(0))
}

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// Has all later sandboxes inherit the priority of this thread, and not that of whichever first needs one.
pub fn start_with_this_priority() -> io::Result<()> {
    starter().map(drop)
}

/// A child is [tied](crate::tie_to_parent) to the thread that starts it, so all are started by one that never ends.
fn starter() -> io::Result<mpsc::Sender<Order>> {
    /// With the id of the thread's process: a fork, as of Python, has no such thread yet.
    static STARTER: Mutex<Option<(u32, mpsc::Sender<Order>)>> = Mutex::new(None);
    match &mut *STARTER.lock() {
        Some((process, orders)) if *process == std::process::id() => Ok(orders.clone()),
        unknown => {
            let (orders, received) = mpsc::channel::<Order>();
            let obey = |(mut command, sender): Order| drop(sender.send(command.spawn()));
            std::thread::Builder::new()
                .name("sandboxes".into())
                .spawn(move || received.into_iter().for_each(obey))?;
            Ok(unknown.insert((std::process::id(), orders)).1.clone())
        }
    }
}

fn spawn(command: Command) -> io::Result<Child> {
    let (sender, started) = mpsc::channel();
    starter()?.send((command, sender)).map_err(|_| ErrorKind::BrokenPipe)?;
    started.recv().map_err(io::Error::other)?
}
