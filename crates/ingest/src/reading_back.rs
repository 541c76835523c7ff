//! Has the holders of files read their copies from the disk, and replaces those that are gone or bad, or whose holder has fallen silent.
//!
//! No chunk passes through the node that asks: a holder with a sound copy makes the new one. A copy that has been read is not read again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Holder, Label, NewFile, NodeId};
use tessera_consensus::addressee;
use tessera_node::files::FileError;
use tessera_node::{Crew, Error};
use tessera_peer::Call;

use crate::Uploads;
use crate::copies::{are_enough, counted, too_few_machines};
use crate::holders::call;

/// One call has the copies up to one of these limits. A holder has so many calls, and reads so many copies of each, at a time.
const CALL_BYTES: (u64, u64) = (8 << 20, 32 << 20);
const CALL_FILES: usize = 64;
/// The bytes are such a part of all that the holder has, within those bounds. More calls would only keep the node that asks busy.
const CALLS_WANTED: u64 = 32;
const CALLS_AT_ONCE: usize = 2;
const READS_AT_ONCE: usize = 4;
/// A holder that ends no call for so long is passed over, if another can take its place. Otherwise it need only show signs of life.
const SILENCE_MAX: Duration = Duration::from_secs(10);
/// How often the copies of a chunk are read, if each time one has to be replaced.
const READS_MAX: usize = 3;

/// Has a node check its whole copies.
#[derive(Serialize, Deserialize)]
struct Check(Vec<Label>);

impl Call for Check {
    const NAME: &'static str = "copies.check";
    const ENDS_WITH_CALLER: bool = true;
    type Reply = Vec<Result<(), FileError>>;
}

/// Has a node add copies to a file that it holds. The `unsound` holders are taken last, and then get theirs anew.
#[derive(Serialize, Deserialize)]
struct Replace {
    file: NewFile,
    unsound: Vec<Holder>,
}

impl Call for Replace {
    const NAME: &'static str = "copies.replace";
    type Reply = Result<Vec<Holder>, String>;
}

pub(crate) fn start(uploads: &Arc<Uploads>) {
    let files = uploads.node.files.clone();
    uploads.node.network.handle(move |Check(labels)| {
        let files = files.clone();
        let check = move |label: Label| {
            let read = files.verify_local(label.id);
            async move { (read.await? == label.bytes).then_some(()).ok_or(FileError::Corrupt(label.id)) }
        };
        async move {
            tessera_failpoints::failpoint("copies-before-reading");
            stream::iter(labels).map(check).buffered(READS_AT_ONCE).collect().await
        }
    });
    uploads.node.answer(uploads, Uploads::replace_copies);
}

/// The positions of some `copies`, in calls.
fn calls_for(copies: &[(NodeId, Label)]) -> Vec<Vec<usize>> {
    let (mut calls, mut open) = (Vec::new(), BTreeMap::<NodeId, (u64, Vec<usize>)>::new());
    let mut all_bytes = BTreeMap::<NodeId, u64>::new();
    copies.iter().for_each(|(node, label)| *all_bytes.entry(*node).or_default() += label.bytes);
    for (at, (node, label)) in copies.iter().enumerate() {
        let (bytes, call) = open.entry(*node).or_default();
        call.push(at);
        *bytes += label.bytes;
        if *bytes >= (all_bytes[node] / CALLS_WANTED).clamp(CALL_BYTES.0, CALL_BYTES.1)
            || call.len() == CALL_FILES
        {
            calls.extend(open.remove(node).map(|it| it.1));
        }
    }
    calls.extend(open.into_values().map(|it| it.1));
    calls
}

impl Uploads {
    /// What each node says of its copy, if it answers. One that is silent is waited for unless others `can_stand_in`.
    pub(crate) async fn check_copies(
        &self,
        copies: &[(NodeId, Label)],
        can_stand_in: bool,
    ) -> Result<Vec<Option<Result<(), FileError>>>, Error> {
        let (node, catalog, calls) = (&self.node, &self.node.consensus.local(), &calls_for(copies));
        let check = |at: usize, to| async move {
            let (addressee, request) =
                (addressee(catalog, to), Check(calls[at].iter().map(|it| copies[*it].1).collect()));
            node.persistently(to, || node.network.call_patiently(&addressee, &request, SILENCE_MAX)).await
        };
        let mut verdicts = vec![None; copies.len()];
        let take = |at: usize, reply: Result<Vec<_>, Error>| {
            calls[at].iter().zip(reply.unwrap_or_default()).for_each(|(at, it)| verdicts[*at] = Some(it));
            Ok(())
        };
        let crew = Crew { at_once: CALLS_AT_ONCE, silence_max: can_stand_in.then_some(SILENCE_MAX) };
        let tasks = Vec::from_iter(calls.iter().map(|call| vec![copies[call[0]].0]));
        node.share((crew, &tasks), check, take).await?;
        Ok(verdicts)
    }

    /// Leaves each of some new files with enough holders that have just read their copies.
    pub(crate) async fn read_back(&self, files: Vec<&mut NewFile>) -> Result<(), Error> {
        // Each with those of its holders that have read it.
        let mut due = Vec::from_iter(files.into_iter().map(|file| (file, Vec::<Holder>::new())));
        for reads in 1.. {
            let catalog = self.node.consensus.local();
            let (mut unread, mut copies) = (Vec::new(), Vec::new());
            for (at, (file, sound)) in due.iter().enumerate() {
                for holder in counted(&catalog, file).into_iter().filter(|it| !sound.contains(it)) {
                    unread.push((at, holder));
                    copies.push((holder.node, file.label));
                }
            }
            let can_stand_in = reads < READS_MAX
                && catalog.machines(catalog.usable_nodes()) > catalog.settings.copies().batch;
            for ((at, holder), verdict) in
                unread.into_iter().zip(self.check_copies(&copies, can_stand_in).await?)
            {
                match matches!(verdict, Some(Ok(()))) || tessera_failpoints::planted("early-acknowledgement")
                {
                    true => due[at].1.push(holder),
                    false => self.node.note_failure(holder.node),
                }
            }
            let catalog = self.node.consensus.local();
            due.retain_mut(|(file, sound)| {
                let counted = counted(&catalog, file);
                sound.retain(|it| counted.contains(it));
                let is_done = are_enough(&catalog, sound);
                if is_done {
                    file.holders = std::mem::take(sound);
                }
                !is_done
            });
            if due.is_empty() {
                break;
            } else if reads == READS_MAX {
                return Err(too_few_machines(&catalog, Some("its copies do not read back".to_owned())));
            }
            let holders = self.have_replaced(&due).await?;
            due.iter_mut().zip(holders).for_each(|((file, _), holders)| file.holders = holders);
        }
        Ok(())
    }

    /// The holders of some files, each of which comes with those whose copies are sound, once it has enough again.
    async fn have_replaced(&self, files: &[(&mut NewFile, Vec<Holder>)]) -> Result<Vec<Vec<Holder>>, Error> {
        let (node, own) = (&self.node, self.node.consensus.holder());
        let makers = |sound: &[Holder]| match sound {
            [] => Vec::from_iter(own.map(|it| it.node)),
            _ => Vec::from_iter(sound.iter().map(|it| it.node)),
        };
        let replace = |at: usize, to| {
            let (file, sound) = &files[at];
            let unsound = file.holders.iter().copied().filter(|it| !sound.contains(it)).collect();
            let request = Replace { file: NewFile { label: file.label, holders: sound.clone() }, unsound };
            async move { call(node, to, &request).await }
        };
        node.share_all((CALLS_AT_ONCE, &Vec::from_iter(files.iter().map(|it| makers(&it.1)))), replace).await
    }

    async fn replace_copies(
        self: Arc<Self>,
        Replace { mut file, unsound }: Replace,
    ) -> Result<Vec<Holder>, Error> {
        unsound.iter().for_each(|it| self.node.note_failure(it.node));
        let anywhere = NewFile { label: file.label, holders: [&file.holders[..], &unsound].concat() };
        let content = self.read_new(&anywhere).await?;
        self.complete_copies(&mut file, content).await.map(|()| file.holders)
    }
}

#[test]
fn a_holder_of_much_gets_few_calls_and_each_copy_is_in_one_of_them() {
    use tessera_catalog::{FileId, JobId};
    let label =
        Label { id: FileId { job: JobId(1), number: 0 }, bytes: 1 << 20, checksums: Default::default() };
    let copies = Vec::from_iter((0..4096 + 20).map(|at| (NodeId(u32::from(at >= 4096)), label)));
    let calls = calls_for(&copies);
    assert!(calls.concat().into_iter().eq(0..copies.len()));
    assert_eq!(Vec::from_iter(calls.iter().map(Vec::len)), [&[32; 128][..], &[8, 8, 4]].concat());
}
