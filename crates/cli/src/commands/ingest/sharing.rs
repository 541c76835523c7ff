//! Sends the files of a release so that none waits for a busy node while another is idle.
//!
//! The named nodes get the files in turn. Meanwhile the next in line is offered to any node that would end it sooner, and last of all the
//! one that is furthest from its end. That one is then sent twice, and the first to be staged counts. Whatever a helper fails at goes back in line.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tessera_api::LateFile;
use tessera_client::{Client, Flight};

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// After a search has found no helper.
const REST: Duration = Duration::from_millis(250);
/// No helper is looked for to gain less.
const LATE_SECONDS_MIN: f64 = 5.0;
/// What was sent so long ago counts about a third for a speed.
const MEMORY_SECONDS: f64 = 8.0;
/// A speed is known after so long.
const KNOWN_AFTER_SECONDS: f64 = 1.0;
const HELPERS_FOR_A_FILE_MAX: u8 = 2;

/// How the files of one sender are shared out.
pub(super) struct Sharing<'a> {
    pub client: &'a Client,
    /// How many the named nodes get at once, and how many helpers.
    pub own_max: usize,
    pub helped_max: usize,
    /// How many senders the release has.
    pub parts: u32,
}

/// What has lately been sent, and in what time.
#[derive(Clone, Copy, Default)]
struct Speed {
    bytes: f64,
    seconds: f64,
}

struct Sending {
    file: usize,
    flight: Arc<Flight>,
    read_bytes: u64,
    speed: Speed,
}

/// Each file is known by its position.
#[derive(Default)]
struct Line {
    bytes: Vec<u64>,
    waiting: VecDeque<usize>,
    sending: Vec<Sending>,
    /// How many helpers each has had.
    helpers: Vec<u8>,
    /// Of one file on the named nodes.
    own_speed: Speed,
}

enum Event {
    Ended(Arc<Flight>, anyhow::Result<()>),
    /// For this file.
    Searched(usize, Option<Flight>),
}

impl Speed {
    fn add(&mut self, bytes: u64, seconds: f64) {
        let kept = (-seconds / MEMORY_SECONDS).exp();
        *self = Self { bytes: self.bytes * kept + bytes as f64, seconds: self.seconds * kept + seconds };
    }

    fn seconds_for(&self, bytes: u64) -> Option<f64> {
        (self.seconds >= KNOWN_AFTER_SECONDS).then(|| bytes as f64 * self.seconds / self.bytes.max(1.0))
    }
}

impl Line {
    fn unsent(&self) -> impl Iterator<Item = &Sending> {
        self.sending.iter().filter(|it| !it.flight.is_sent.load(Relaxed))
    }

    fn count(&self, is_helped: bool) -> usize {
        self.sending.iter().filter(|it| it.flight.is_helped() == is_helped).count()
    }

    /// A node still has work with a file once all of it is sent, but not for all its cores.
    fn has_room(&self, Sharing { own_max, helped_max, .. }: &Sharing<'_>) -> bool {
        let unsent = self.unsent().filter(|it| !it.flight.is_helped()).count();
        unsent < *own_max && self.count(false) < own_max * if *helped_max > 0 { 2 } else { 1 }
    }

    /// For the last so many `seconds`.
    fn measure(&mut self, seconds: f64) {
        for it in &mut self.sending {
            let before = std::mem::replace(&mut it.read_bytes, it.flight.read_bytes.load(Relaxed));
            let bytes = it.read_bytes.saturating_sub(before);
            it.speed.add(bytes, seconds);
            if !it.flight.is_helped() && (bytes > 0 || !it.flight.is_sent.load(Relaxed)) {
                self.own_speed.add(bytes, seconds);
            }
        }
    }

    /// The file that is to get a helper, and in how many seconds it would end without one.
    fn latest(&self, own_max: usize) -> Option<(usize, f64)> {
        let may_be_helped = |file: &usize| self.helpers[*file] < HELPERS_FOR_A_FILE_MAX;
        let left = |it: &Sending| self.bytes[it.file].saturating_sub(it.read_bytes);
        let is_once = |file| self.sending.iter().filter(|it| it.file == file).count() == 1;
        let latest = match self.waiting.iter().copied().find(may_be_helped) {
            Some(next) => {
                let own = self.unsent().filter(|it| !it.flight.is_helped()).map(left);
                let all: u64 = own.chain(self.waiting.iter().map(|it| self.bytes[*it])).sum();
                Some((next, self.own_speed.seconds_for(self.bytes[next].max(all / own_max as u64))?))
            }
            None => (self.unsent().filter(|it| may_be_helped(&it.file) && is_once(it.file)))
                .filter_map(|it| Some((it.file, it.speed.seconds_for(left(it))?)))
                .max_by(|one, other| one.1.total_cmp(&other.1)),
        };
        latest.filter(|it| it.1 >= LATE_SECONDS_MIN)
    }

    /// Gives the error of a `flight`, if that is to end the command.
    fn end(&mut self, flight: &Arc<Flight>, outcome: anyhow::Result<()>) -> Option<anyhow::Error> {
        let at = self.sending.iter().position(|it| Arc::ptr_eq(&it.flight, flight))?;
        let file = self.sending.remove(at).file;
        if outcome.is_err() && flight.is_helped() {
            if self.sending.iter().all(|it| it.file != file) {
                self.waiting.push_front(file);
            }
            return None;
        }
        self.sending.extract_if(.., |it| it.file == file).for_each(|it| it.flight.cancel());
        outcome.err()
    }
}

impl Sharing<'_> {
    /// Has `send` stage each of the files with so many `bytes`, in their order. After an error no further one is begun.
    pub fn send_all(
        &self,
        bytes: &[u64],
        send: impl Fn(usize, &Flight) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let (waiting, helpers) = ((0..bytes.len()).collect(), vec![0; bytes.len()]);
        let (mut line, (tell, events)) =
            (Line { bytes: bytes.to_vec(), waiting, helpers, ..Line::default() }, mpsc::channel());
        let (began, mut failure) = (Instant::now(), None);
        let (mut looked, mut ask_at) = (began, Some(began));
        std::thread::scope(|scope| {
            let begin = |line: &mut Line, file: usize, flight: Flight| {
                let (flight, tell, send) = (Arc::new(flight), tell.clone(), &send);
                line.waiting.retain(|it| *it != file);
                line.helpers[file] += u8::from(flight.is_helped());
                // At first the buffers take it much faster than its node does.
                let speed = if flight.is_helped() { Speed::default() } else { line.own_speed };
                line.sending.push(Sending { file, flight: flight.clone(), read_bytes: 0, speed });
                scope.spawn(move || {
                    let sent = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| send(file, &flight)));
                    let outcome = sent.unwrap_or_else(|_| Err(anyhow::anyhow!("a thread has panicked")));
                    tell.send(Event::Ended(flight, outcome))
                });
            };
            loop {
                while let Some(&file) =
                    line.waiting.front().filter(|_| failure.is_none() && line.has_room(self))
                {
                    begin(&mut line, file, Flight::default());
                }
                let Some(busy) = line.sending.iter().max_by_key(|it| it.read_bytes) else { return };
                let may_ask = failure.is_none() && line.count(true) < self.helped_max;
                if let Some((file, seconds)) = line.latest(self.own_max)
                    && ask_at.take_if(|at| may_ask && *at <= Instant::now()).is_some()
                {
                    let (late, busy, tell) = (
                        self.late(line.bytes[file], busy, seconds, began),
                        busy.flight.clone(),
                        tell.clone(),
                    );
                    scope.spawn(move || {
                        tell.send(Event::Searched(file, self.client.find_helper(&busy, &late)))
                    });
                }
                let event = events.recv_timeout(LOOK_EVERY);
                line.measure(std::mem::replace(&mut looked, Instant::now()).elapsed().as_secs_f64());
                match event {
                    Ok(Event::Ended(flight, outcome)) => {
                        failure = failure.take().or(line.end(&flight, outcome))
                    }
                    Ok(Event::Searched(file, found)) => {
                        ask_at = Some(if found.is_some() { looked } else { looked + REST });
                        let is_still_late = line.latest(self.own_max).is_some_and(|it| it.0 == file);
                        if let Some(flight) = found.filter(|_| is_still_late && failure.is_none()) {
                            begin(&mut line, file, flight);
                        }
                    }
                    Err(_) => {}
                }
            }
        });
        failure.map_or(Ok(()), Err)
    }

    /// A file of so many `bytes` is taken to shrink on its way like the one that is being sent.
    fn late(&self, bytes: u64, like: &Sending, seconds: f64, began: Instant) -> LateFile {
        let shrunk = like.flight.sent_bytes.load(Relaxed).max(1) as f64 / like.read_bytes.max(1) as f64;
        let (bytes, since) = ((bytes as f64 * shrunk) as u64, began.elapsed().as_secs());
        LateFile { bytes, seconds: seconds.round() as u64, since, parts: self.parts }
    }
}

#[test]
fn the_next_file_gets_a_helper_and_then_the_one_that_is_furthest_from_its_end() {
    let sending = |file| Sending { file, flight: Arc::default(), read_bytes: 0, speed: Speed::default() };
    let (bytes, waiting, sending) = (vec![1000, 900, 700, 300], [2, 3].into(), vec![sending(0), sending(1)]);
    let mut line = Line { bytes, waiting, sending, helpers: vec![0; 4], ..Line::default() };
    let latest = |line: &Line| line.latest(2).map(|(file, seconds)| (file, seconds.round() as u64));
    assert_eq!(latest(&line), None);
    line.sending.iter().zip([100, 100]).for_each(|(it, read)| it.flight.read_bytes.store(read, Relaxed));
    line.measure(2.0);
    // At 50 bytes a second each, the two have 2,700 to go.
    assert_eq!(latest(&line), Some((2, 27)));
    line.waiting.clear();
    assert_eq!(latest(&line), Some((0, 18)));
    line.helpers[0] = HELPERS_FOR_A_FILE_MAX;
    assert_eq!(latest(&line), Some((1, 16)));
    line.sending[1].flight.is_sent.store(true, Relaxed);
    assert_eq!(latest(&line), None);
}
