//! A node's first steps in a comparison: it sends the entries of its files, and of its share of the head.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use tessera_difference::{Since, Sums, Watch, scopes};
use tessera_failpoints::failpoint;
use tessera_node::Error;
use tessera_rdf::PackedChunk;
use tokio::sync::oneshot;

use super::keeping::mark_of;
use super::messages::{Stored, Task};
use super::steps::Follower;
use super::transfers::{HeadChunks, ended};

/// A chunk that must wait for the others of its part, with its scopes.
pub(super) type Waiting = (Stored, BTreeSet<u64>);

type Summed = (Arc<Sums>, Since, HeadChunks);

impl Follower {
    /// Reads its files, if it has not yet, and then the leader's tasks.
    pub async fn read(
        self: &Arc<Self>,
        watch: Arc<Watch>,
        shares: &[u8],
    ) -> Result<(Vec<Waiting>, bool), Error> {
        *self.watch.lock() = watch;
        self.transfers.share.divide(shares);
        let mut files = std::mem::take(&mut *self.files.lock());
        // The last to be staged are still in the page cache.
        files.reverse();
        let own = self.on_threads(files, |this, files| {
            for (part, _) in files {
                let read = this.transfers.share.read_new(part, &this.post())?;
                this.read.lock().push((read, None));
            }
            Ok(())
        });
        own.await?;
        failpoint("release-while-reading");
        let read = self.on_threads(vec![(); self.threads()], |this, _| {
            let mut waiting = Vec::new();
            loop {
                let (wish, task) = oneshot::channel();
                this.wishes.send(wish).map_err(|_| ended())?;
                let Some(task) = task.blocking_recv().map_err(|_| ended())? else { return Ok(waiting) };
                this.read_task(task, &mut waiting)?;
            }
        });
        Ok((read.await?.concat(), self.read.lock().iter().any(|it| it.0.has_blank_nodes())))
    }

    pub async fn narrow(self: &Arc<Self>) -> Result<(), Error> {
        let read = std::mem::take(&mut *self.read.lock());
        let narrow = self.on_threads(read, |this, parts| {
            for part in parts {
                this.transfers
                    .may_go_on()
                    .and_then(|()| this.transfers.share.narrow(&part.0, &this.post()))?;
                this.read.lock().push(part);
            }
            Ok(())
        });
        narrow.await.map(|_| self.transfers.share.end_narrowing())
    }

    fn read_task(&self, task: Task, waiting: &mut Vec<Waiting>) -> io::Result<()> {
        let (transfers, watch) = (&self.transfers, self.watch.lock().clone());
        let (sums, mut since, head) =
            self.kept_sums(&task)?.map_or_else(|| self.new_sums(task, waiting), Ok)?;
        sums.hold(&mut since, &watch.held, |number| head.get(transfers, number))?;
        let ages = Vec::from_iter(head.stored.iter().map(|it| it.1));
        let read = transfers.share.read_old(&sums, &ages, since, &self.post())?;
        self.read.lock().push((read, Some(head)));
        Ok(())
    }

    fn kept_sums(&self, Task { chunks, kept, .. }: &Task) -> io::Result<Option<Summed>> {
        let transfers = &self.transfers;
        let Some((id, count)) = *kept else { return Ok(None) };
        let Some(sums) = transfers.uploads.staged.kept.take_up(id, &transfers.origin) else {
            return Ok(None);
        };
        let ((own, later), catalog) = (chunks.split_at(count), transfers.uploads.node.consensus.local());
        let Some(marks) = later.iter().map(|it| mark_of(&catalog, &it.0)).collect::<Option<Vec<_>>>() else {
            return Ok(None);
        };
        let Some(since) = transfers.share.since(&sums, &marks, |number| transfers.read_one(later[number]))?
        else {
            return Ok(None);
        };
        transfers.effort.lock().kept += super::dealing::rows_of(own);
        Ok(Some((sums, since, HeadChunks::unread(transfers, own.to_vec()))))
    }

    fn new_sums(&self, Task { chunks, is_part, .. }: Task, waiting: &mut Vec<Waiting>) -> io::Result<Summed> {
        let (transfers, mut all_scopes) = (&self.transfers, BTreeSet::new());
        let (head, uploads) = (RefCell::new(HeadChunks::new(transfers)), &transfers.uploads);
        let mut take = |read: io::Result<(Stored, bytes::Bytes)>| {
            let (stored @ (chunk, age), bytes) = read?;
            let packed = PackedChunk::decode(&bytes).map_err(io::Error::other)?;
            let scopes = scopes(&packed).ok_or_else(|| io::Error::other("a chunk makes no sense"))?;
            uploads.staged.scopes.lock().extend(chunk.part.is_none().then(|| (chunk.file, scopes.clone())));
            if !is_part && !scopes.is_empty() {
                waiting.push((stored, scopes));
                return Ok(None);
            }
            all_scopes.extend(scopes);
            transfers.check_room()?;
            head.borrow_mut().push(transfers, stored, &bytes).map(|()| Some((packed, age)))
        };
        let packed = transfers.read(chunks).filter_map(|it| take(it).transpose());
        let sums = Arc::new(transfers.share.sum(packed, |number| head.borrow().get(transfers, number))?);
        let (head, catalog) = (head.into_inner(), uploads.node.consensus.local());
        let marks = head.stored.iter().map(|(chunk, _)| Some((chunk.file, mark_of(&catalog, chunk)?)));
        if let Some(marks) = marks.collect::<Option<Vec<_>>>() {
            uploads.keep_sums(&transfers.origin, sums.clone(), &marks, all_scopes);
        }
        Ok((sums, Since::default(), head))
    }
}
