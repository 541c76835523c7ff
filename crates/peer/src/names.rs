//! Finds the addresses of the nodes' names, however slow the name servers are.
//!
//! A lookup outlives the call that began it, all calls share it, and its answer is kept. So a resolver that takes longer than a call may
//! delays only the first connection. An outdated address is harmless, since a call names its [addressee](crate::Addressee).

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// Once a lookup has taken this long, the last answer stands in for it.
const LOOKUP_IS_LATE: Duration = Duration::from_millis(50);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(crate) struct Names {
    look_up: Arc<LookUp>,
    known: Mutex<HashMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// From the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    last_failure: String,
    /// When the lookup that is under way began.
    asked: Option<Instant>,
}

impl Default for Names {
    fn default() -> Self {
        Self { look_up: Arc::new(|name| Ok(name.to_socket_addrs()?.collect())), known: Mutex::default() }
    }
}

impl Names {
    /// The addresses of `HOST:PORT`. The lookup takes a thread of `runtime`.
    pub async fn resolve(&self, address: &str, runtime: &Handle) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let name = self.known.lock().entry(address.to_owned()).or_default().clone();
        let (mut news, mut is_first, mut late_at) = (name.subscribe(), false, None);
        name.send_modify(|name| {
            is_first = name.asked.is_none();
            let asked = *name.asked.get_or_insert_with(Instant::now);
            late_at = (!name.addresses.is_empty()).then_some(asked + LOOKUP_IS_LATE);
        });
        if is_first {
            let (look_up, address) = (self.look_up.clone(), address.to_owned());
            runtime.spawn_blocking(move || {
                let found = look_up(&address);
                name.send_modify(|name| name.note(found));
            });
        }
        let answered = async {
            drop(
                news.wait_for(|name| name.asked.is_none() || late_at.is_none() && !name.addresses.is_empty())
                    .await,
            )
        };
        match late_at {
            Some(late_at) => drop(timeout_at(late_at, answered).await),
            None => answered.await,
        }
        let name = news.borrow();
        if name.addresses.is_empty() {
            Err(io::Error::other(name.last_failure.clone()))
        } else {
            Ok(name.addresses.clone())
        }
    }
}

impl Name {
    fn note(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.asked = None;
        match found {
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.last_failure = error.to_string(),
        }
    }
}

#[tokio::test]
async fn a_late_answer_is_kept_until_a_newer_one_comes() {
    let (answer, answers) = std::sync::mpsc::sync_channel(0);
    let (answers, runtime) = (Mutex::new(answers), Handle::current());
    let look_up = Arc::new(move |_: &str| answers.lock().recv().map_err(io::Error::other)?);
    let names = Names { look_up, known: Mutex::default() };
    let resolve = || names.resolve("node.test:1", &runtime);
    let [old, new] = [1, 2].map(|host| vec![SocketAddr::from(([127, 0, 0, host], 1))]);

    assert!(tokio::time::timeout(2 * LOOKUP_IS_LATE, resolve()).await.is_err());
    answer.send(Ok(old.clone())).unwrap();
    assert_eq!(resolve().await.unwrap(), old);
    while answer.try_send(Err(io::Error::other("no server answers"))).is_err() {
        assert_eq!(resolve().await.unwrap(), old);
    }
    while answer.try_send(Ok(new.clone())).is_err() {
        assert_eq!(resolve().await.unwrap(), old);
    }
    while resolve().await.unwrap() != new {}
}
