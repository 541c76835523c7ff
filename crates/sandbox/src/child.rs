//! The life of a sandbox, from the inside.

use std::io::{self, BufReader};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::LazyLock;
use std::{panic, process, thread};

use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Message, Task, wire};

/// Only the pages that are touched cost memory.
pub const STACK_BYTES: usize = 256 << 20;

static SOCKET: LazyLock<Mutex<BufReader<UnixStream>>> = LazyLock::new(|| {
    Mutex::new(BufReader::new(io::stdin().as_fd().try_clone_to_owned().expect("a socket as stdin").into()))
});

/// A kind of task that a sandbox can do.
pub struct Entry(&'static str, fn(&[u8]));

/// The entry for `T`.
pub fn entry<T: Task>() -> Entry {
    Entry(T::NAME, |encoded| {
        let outcome = postcard::from_bytes::<T>(encoded).expect("the parent's own task").run(Parent(()));
        tell(Ok(Message::<(), _>::Done(outcome)));
    })
}

/// A task's way to the process that watches it.
#[derive(Clone, Copy)]
pub struct Parent(());

impl Parent {
    /// Sends a [`Task::Call`], and waits for the reply.
    pub fn call<R: DeserializeOwned>(self, call: &impl Serialize) -> R {
        tell(Ok(Message::<_, ()>::Call(call)));
        postcard::from_bytes(&listen()).expect("a reply that suits the call")
    }
}

/// Does one task after another, until the parent is gone.
pub fn serve(entries: Vec<Entry>) -> io::Result<()> {
    tie_to_parent()?;
    // A stack overflow is no accident here, and its core dump would hold other people's data.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // If the machine runs out of memory all the same, this is the process to lose.
    drop(std::fs::write("/proc/self/oom_score_adj", "1000"));
    panic::set_hook(Box::new(|panic| {
        tell::<(), ()>(Err(panic.to_string()));
        process::exit(1)
    }));
    let work = move || {
        loop {
            let message = listen();
            let (name, task) = postcard::take_from_bytes::<&str>(&message).expect("a name and a task");
            entries.iter().find(|entry| entry.0 == name).expect("a known kind of task").1(task);
        }
    };
    thread::Builder::new().stack_size(STACK_BYTES).spawn(work)?.join().expect("a panic ends the process")
}

/// Has this process killed when the thread that started it ends. It could not notice that while it is busy or stopped.
pub fn tie_to_parent() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        rustix::thread::set_name(c"tessera")?;
    }
    Ok(())
}

/// An error is the text of a panic.
fn tell<C: Serialize, O: Serialize>(message: Result<Message<C, O>, String>) {
    let socket = SOCKET.try_lock().unwrap_or_else(|| process::exit(1));
    wire::send(socket.get_ref(), &message).unwrap_or_else(|_| process::exit(0));
}

fn listen() -> Vec<u8> {
    wire::wait_for(&mut *SOCKET.lock()).unwrap_or_else(|_| process::exit(0))
}
