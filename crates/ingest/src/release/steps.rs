//! The steps that one node takes in a comparison, each on as many threads as it has cores.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tessera_difference::{Gather, Hasher, Part, Post, Read, SealedPart, Search, Sums, Wanted, Watch};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tokio::sync::{mpsc, oneshot};

use super::messages::{Task, Written};
use super::room::{memory_bytes, on_own_thread};
use super::transfers::{HeadChunks, Place, Transfers};
use crate::sieve::{Found, Pass, Sieve};

/// A node with fewer files gives each chunk other partners, or a few nodes would get all its further copies.
const FILES_FOR_PARTNERS_MIN: usize = 8;

/// Is answered with the leader's next task.
pub(super) type Wish = oneshot::Sender<Option<Task>>;

pub(super) struct Follower {
    pub transfers: Transfers,
    pub wishes: mpsc::UnboundedSender<Wish>,
    /// That of any of its files.
    pub sieve: Option<Arc<Sieve>>,
    /// A part is replaced if the sieve takes rows out. The flag says whether its blank nodes may be among those that the sieve has found.
    pub files: Mutex<Vec<(Arc<SealedPart>, bool)>>,
    /// Each part that has been read, with its chunks if it is of the head.
    pub read: Mutex<Vec<(Read, Option<HeadChunks>)>>,
    pub watch: Mutex<Arc<Watch>>,
}

impl Follower {
    /// One more than cores, since they wait for the disk.
    pub fn threads(&self) -> usize {
        self.transfers.uploads.node.config.workers + 1
    }

    /// Has each of some threads `work` on the `items` that no other has taken, and waits for what they have sent.
    pub async fn on_threads<I: Send + 'static, T: Send + 'static>(
        self: &Arc<Self>,
        items: Vec<I>,
        work: impl Fn(&Self, &mut dyn Iterator<Item = I>) -> io::Result<T> + Send + Sync + 'static,
    ) -> Result<Vec<T>, Error> {
        let threads = items.len().min(self.threads());
        let shared = Arc::new((self.clone(), Mutex::new(items.into_iter()), work));
        let tasks = (0..threads).map(|_| {
            let shared = shared.clone();
            let task = on_own_thread(move || {
                let done = (shared.2)(&shared.0, &mut std::iter::from_fn(|| shared.1.lock().next()));
                done.map_err(|it| shared.0.transfers.blame(it))
            });
            async { task.await? }
        });
        let done = try_join_all(Vec::from_iter(tasks)).await?;
        self.transfers.finish().await.map(|()| done)
    }

    pub fn post(&self) -> impl Post {
        |to, message, entries: &_| self.transfers.post(to, message, entries)
    }

    pub async fn sift(self: &Arc<Self>, pass: Arc<Pass>) -> Result<Found, Error> {
        let Some(sieve) = self.sieve.as_ref().map(|it| Arc::new(it.afresh())) else {
            return Ok(Found::default());
        };
        self.files.lock().iter_mut().for_each(|(_, is_concerned)| *is_concerned |= pass.is_for_all());
        let (files, own) = (
            Vec::from_iter(self.files.lock().clone().into_iter().enumerate().filter(|it| it.1.1)),
            sieve.clone(),
        );
        let sift = self.on_threads(files, move |this, files| {
            for (number, (part, _)) in files {
                let left = this.sift_part(&own, &pass, &part)?;
                left.into_iter().for_each(|left| this.files.lock()[number].0 = left.into());
            }
            Ok(())
        });
        sift.await.map(|_| sieve.found())
    }

    /// Gives what is left of a `part`, if that is less.
    fn sift_part(&self, sieve: &Sieve, pass: &Pass, part: &SealedPart) -> io::Result<Option<SealedPart>> {
        let (node, hasher, mut left) =
            (&self.transfers.uploads.node, Hasher::new(self.transfers.open.plan.key), None::<Part>);
        if let Pass::Recognise(sought) = pass {
            return sieve.recognise(sought, part).map(|()| None);
        }
        let deepened = sieve.deepened(pass, part)?;
        let pass = deepened.as_ref().unwrap_or(pass);
        for (number, chunk) in part.chunks().enumerate() {
            let chunk = self.transfers.may_go_on().and(chunk)?;
            let sifted = sieve.pass(pass, &chunk).map_err(io::Error::other)?;
            if sifted.is_some() && left.is_none() {
                let left = left.insert(Part::new(&node.config.data, memory_bytes(node)));
                part.chunks().take(number).try_for_each(|earlier| left.push(&hasher.hash(earlier?)?))?;
            }
            if let Some(left) = &mut left {
                self.transfers.check_room()?;
                left.push(&hasher.hash(sifted.unwrap_or(chunk))?)?;
            }
        }
        left.map(|it| it.seal(&hasher)).transpose()
    }

    pub async fn pair(self: &Arc<Self>, will_narrow: bool) -> Result<(), Error> {
        let pair = self.on_threads(vec![()], move |this, _| {
            this.transfers.share.pair(will_narrow, &this.post(), || this.transfers.may_go_on())
        });
        pair.await.map(drop)
    }

    /// Where a chunk of the file with this `number` is best kept. A part that lies on one copyset is read without the network.
    fn homes(&self, keeps_own: bool, number: u64) -> Place {
        let has_many = self.transfers.open.files.len() >= FILES_FOR_PARTNERS_MIN;
        (Vec::from_iter(keeps_own.then(|| self.transfers.own())), (keeps_own && has_many).then_some(number))
    }

    pub async fn pick(self: &Arc<Self>, keeps_own: bool) -> Result<(), Error> {
        let mut read = std::mem::take(&mut *self.read.lock());
        // Others can help only with the head, and only once they have done their own.
        read.sort_by_key(|it| it.1.is_some());
        self.transfers.uploads.staged.kept.drop_unused(&self.transfers.origin);
        let pick = self.on_threads(read, move |this, parts| {
            let (transfers, watch, number) =
                (&this.transfers, this.watch.lock().clone(), fastrand::u16(..).into());
            let mut of_files = Gather::new(|chunk| {
                transfers.write(&chunk, this.homes(keeps_own, number), |it| &mut it.chunks).map(drop)
            });
            let mut aside =
                Gather::new(|chunk| transfers.write(&chunk, Place::default(), |it| &mut it.aside).map(drop));
            for (read, head) in parts {
                let holders = || {
                    head.iter()
                        .flat_map(|it| it.stored.first())
                        .flat_map(|it| transfers.holders(it))
                        .collect()
                };
                // A chunk with the blank nodes of two parts of the head would make them one part for good.
                let mut of_head = Gather::new(|chunk| {
                    transfers.write(&chunk, (holders(), None), |it| &mut it.chunks).map(drop)
                });
                let mut keep = |rows| match head {
                    Some(_) => of_head.push(rows),
                    None => watch
                        .cut_among(&rows)
                        .map(|cut| transfers.written.lock().cut.extend(cut))
                        .and_then(|()| of_files.push(rows)),
                };
                // The head gives a whole release only the structures that have paired.
                let is_searched = head.is_none() || transfers.open.plan.wanted == Wanted::Difference;
                let node = &transfers.uploads.node;
                let mut search = (is_searched && watch.concerns(head.is_some()))
                    .then(|| Search::new(&node.config.data, memory_bytes(node)));
                let mut take = |rows| match &mut search {
                    Some(search) => search.push_picked(rows, &watch),
                    None => keep(rows),
                };
                let post = this.post();
                let mut picking = transfers.share.picking(&read, &post);
                match &head {
                    Some(head) => transfers.pick_from_head((&mut picking, head), take)?,
                    None => {
                        while let Some(order) = transfers.may_go_on().and_then(|()| picking.next_order())? {
                            take(picking.accept(picking.carry_out(&order)?)?)?;
                        }
                    }
                }
                picking.finish()?;
                search.map_or(Ok(()), |it| it.finish_picked(&watch, |rows| aside.push(rows), keep))?;
                of_head.cut()?;
            }
            aside.cut().and_then(|()| of_files.cut())
        });
        pick.await?;
        self.transfers.offer_help();
        failpoint("release-after-picking");
        Ok(())
    }

    pub async fn finish(self: &Arc<Self>) -> Result<Written, Error> {
        let finish = self.on_threads(vec![()], |this, _| {
            let mut gather = Gather::new(|chunk| {
                this.transfers.write(&chunk, Place::default(), |it| &mut it.chunks).map(drop)
            });
            let tally = this.transfers.share.finish(|rows| gather.push(rows))?;
            gather.cut().map(|()| tally)
        });
        Ok(Written { tally: finish.await?[0], ..std::mem::take(&mut *self.transfers.written.lock()) })
    }

    pub async fn write_all(self: &Arc<Self>, keeps_own: bool) -> Result<Written, Error> {
        let files = Vec::from_iter((0..).zip(std::mem::take(&mut *self.files.lock())));
        let is_alone = files.len() == 1;
        let write = self.on_threads(files, move |this, files| {
            let file = Cell::new(0);
            let mut gather = Gather::new(|chunk| {
                this.transfers.write(&chunk, this.homes(keeps_own, file.get()), |it| &mut it.chunks).map(drop)
            });
            for (number, (part, _)) in files {
                let is_large = part.rows() >= super::dealing::TASK_ROWS_MIN;
                if part.has_large_chunks() && (is_large || is_alone) {
                    this.write_as_staged(&part, this.homes(keeps_own, number))?;
                    continue;
                }
                file.set(number);
                part.chunks().try_for_each(|chunk| gather.push(chunk?))?;
                // Its last rows would join it to the next file's part.
                if is_large {
                    gather.cut()?;
                }
            }
            gather.cut()
        });
        write.await.map(|_| std::mem::take(&mut *self.transfers.written.lock()))
    }

    /// The sums that staging has made are then those of the stored chunks, so the next night need not read these.
    fn write_as_staged(&self, part: &SealedPart, place: Place) -> io::Result<()> {
        let (transfers, mut chunks, mut scopes) = (&self.transfers, Vec::new(), Some(BTreeSet::new()));
        for chunk in part.chunks() {
            let chunk = chunk?;
            if chunk.triples.is_empty() {
                scopes = None;
                continue;
            }
            let (label, found) = transfers.write(&chunk, place.clone(), |it| &mut it.chunks)?;
            chunks.push((label.id, (label.checksums.whole, chunk.triples.len() as u64)));
            scopes = scopes.zip(found).map(|(all, found)| &all | &found);
        }
        let (uploads, scopes) = (&transfers.uploads, scopes.filter(|_| transfers.check_room().is_ok()));
        if let Some(scopes) = scopes
            && let Ok(sums) = Sums::of_release(part, &uploads.node.config.data)
        {
            uploads.keep_sums(&transfers.origin, sums.into(), &chunks, scopes);
        }
        Ok(())
    }
}
