//! Keeps the [`Sums`] of a head from one night to the next, on the node that has made them. See `journal/kept-sums.md`.
//!
//! They only spare work. They count for a head only if it has all their chunks, going by those chunks' checksums, and they are checked before
//! each use. They lie in scratch files, so a node that restarts has none, and a node drops all as soon as it learns of a purge.
//!
//! They need a *lasting key*: a release takes that of the release before it. A change that the hashes have missed would be missed again under the same
//! key, so each key has the day on which it was drawn, and lasts [`KEY_DAYS`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Chunk, FileId};
use tessera_difference::{Age, Mark, Sums};
use tessera_node::now_ms;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Name;
use super::staged::{Key, discard};
use crate::Uploads;

const KEY_DAYS: i16 = 30;
/// Follows the day in a key that may last. Release 0.6 drew all bytes by chance.
const LASTING: [u8; 3] = *b"kpt";
const DAY_MS: u64 = 86_400_000;
/// Each has an open file or two. Beyond these the smallest go.
const KEPT_MAX: usize = 256;
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// They go while the disk has less room than so many quarters of what they take: between two releases, and during one.
const ROOM_QUARTERS: (u64, u64) = (8, 1);

pub(super) fn mark_of(catalog: &Catalog, chunk: &Chunk) -> Option<Mark> {
    Some((chunk.checksum(catalog.files.recorded().get(&chunk.file)?.checksums), chunk.triples))
}

/// What the leader of a comparison is told of some sums.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Offer {
    pub id: u64,
    pub chunks: Vec<Mark>,
    /// See [`Sums::ages`].
    pub ages: Option<Vec<Age>>,
    /// Of all its chunks.
    pub scopes: BTreeSet<u64>,
}

/// What some sums are for.
#[derive(Clone)]
pub(super) struct Origin {
    pub name: Name,
    pub key: Key,
    pub comparison: u64,
    /// The version of the last purge before that began.
    pub purge: u64,
}

struct Kept {
    sums: Arc<Sums>,
    offer: Offer,
    /// That of the last comparison that has used it.
    origin: Origin,
    /// Of its largest chunk. Small ones may move into packs.
    file: FileId,
}

#[derive(Default)]
pub(super) struct KeptSums(Mutex<Vec<Kept>>);

/// Puts today into a `random` key. The day turns at a random time, so not just when nightly jobs begin.
pub(super) fn dated(random: Key) -> Key {
    dated_at(random, now_ms())
}

fn dated_at(mut key: Key, time_ms: u64) -> Key {
    let offset_ms = u64::from_le_bytes(*key.last_chunk().expect("it has 16")) % DAY_MS;
    key[..2].copy_from_slice(&(((time_ms + offset_ms) / DAY_MS) as u16).to_le_bytes());
    key[2..5].copy_from_slice(&LASTING);
    key
}

/// What the hashes of some `rows` add to the sum on the record of the release with this `id`. Records outlive purges, and the difference of two plain
/// sums under one `key` would confirm a guess at the few rows that a night has changed. So each release scrambles them in its own way.
pub(super) fn sum_for_record(rows: &[u64], id: &str, key: Key) -> u64 {
    let seed = (key[2..5] == LASTING).then(|| xxh3_64(id.as_bytes()));
    let scrambled = |row: &u64| seed.map_or(*row, |seed| xxh3_64_with_seed(&row.to_le_bytes(), seed));
    rows.iter().map(scrambled).fold(0, u64::wrapping_add)
}

fn lasts_until(key: Key, time_ms: u64) -> bool {
    let day = |key: Key| i16::from_le_bytes([key[0], key[1]]);
    // The clocks may differ.
    key[2..5] == LASTING && (-1..KEY_DAYS).contains(&day(dated_at(key, time_ms)).wrapping_sub(day(key)))
}

impl KeptSums {
    pub fn offers(&self, origin: &Origin) -> Vec<Offer> {
        let is_for = |it: &&Kept| (it.origin.key, it.origin.purge) == (origin.key, origin.purge);
        self.0.lock().iter().filter(is_for).map(|it| it.offer.clone()).collect()
    }

    /// The sums of the offer with this `id`, if they are still here, and sound. It blocks.
    pub fn take_up(&self, id: u64, origin: &Origin) -> Option<Arc<Sums>> {
        let sums = self.0.lock().iter_mut().find(|it| it.offer.id == id).map(|it| {
            it.origin = origin.clone();
            it.sums.clone()
        })?;
        if let Err(error) = sums.check() {
            tracing::warn!(%error, "dropping damaged sums of a head");
            self.drop_if(|it| it.offer.id == id);
            return None;
        }
        Some(sums)
    }

    /// Drops those of its source that a comparison has had no use for.
    pub fn drop_unused(&self, origin: &Origin) {
        self.drop_if(|it| {
            it.origin.name.source() == origin.name.source() && it.origin.comparison != origin.comparison
        });
    }

    /// Drops those that a comparison has used, since they may be why it has failed.
    pub fn drop_used(&self, origin: &Origin) {
        self.drop_if(|it| it.origin.comparison == origin.comparison);
    }

    fn drop_if(&self, is_spare: impl Fn(&Kept) -> bool) {
        let spare = Vec::from_iter(self.0.lock().extract_if(.., |it| is_spare(it)));
        if !spare.is_empty() {
            discard(spare);
        }
    }

    /// Drops the largest, and says whether there was any. It blocks.
    pub fn make_way(&self) -> bool {
        let mut all = self.0.lock();
        let largest = (0..all.len()).max_by_key(|at| all[*at].sums.bytes()).map(|at| all.swap_remove(at));
        drop(all);
        largest
            .inspect(|it| tracing::info!(bytes = it.sums.bytes(), "dropping sums of a head, to make room"))
            .is_some()
    }

    fn bytes(&self) -> u64 {
        self.0.lock().iter().map(|it| it.sums.bytes()).sum()
    }
}

impl Uploads {
    /// The key of the release before the one with this `name`, if that lasts. A release that is saved whole begins afresh.
    pub(super) async fn lasting_key(&self, name: &Name) -> Option<Key> {
        let catalog = self.node.consensus.local();
        let head = self.head_batches(&catalog, name.draft.as_deref(), name.graph.as_deref()).await.ok()?;
        let compared =
            head.iter().rfind(|it| it.1.source.delivery.as_ref().is_some_and(|it| it.rows.is_some()));
        let key = compared?.1.source.traces.keyed_hash?.key;
        (!name.resets && lasts_until(key, now_ms())).then_some(key)
    }

    /// Keeps the `sums` of these `chunks`, which have such `scopes`, in the place of any others of them.
    pub(super) fn keep_sums(
        &self,
        origin: &Origin,
        sums: Arc<Sums>,
        chunks: &[(FileId, Mark)],
        scopes: BTreeSet<u64>,
    ) {
        let Some(&(file, _)) = chunks.iter().max_by_key(|it| it.1.1) else { return };
        let (kept, marks) = (&self.staged.kept, BTreeSet::from_iter(chunks.iter().map(|it| it.1)));
        kept.drop_if(|it| it.offer.chunks.first().is_some_and(|it| marks.contains(it)));
        let (ages, chunks) = (sums.ages().map(Vec::from), chunks.iter().map(|it| it.1).collect());
        let (offer, mut all) = (Offer { id: fastrand::u64(..), chunks, ages, scopes }, kept.0.lock());
        // Under the lock, so that the tidying after a purge comes later.
        if self.node.consensus.local().inputs.last_purge().version == origin.purge {
            all.push(Kept { sums, offer, origin: origin.clone(), file });
        }
        if all.len() > KEPT_MAX {
            all.sort_by_key(|it| std::cmp::Reverse(it.sums.bytes()));
            discard(all.pop());
        }
    }
}

pub(super) async fn keep_tidy(uploads: Arc<Uploads>) {
    let (mut catalogs, mut looking) = (uploads.node.consensus.watch(), None::<tokio::task::JoinHandle<()>>);
    let mut purge = catalogs.borrow().inputs.last_purge().version;
    loop {
        let has_purged =
            async { drop(catalogs.wait_for(|now| now.inputs.last_purge().version != purge).await) };
        _ = tokio::time::timeout(TIDY_EVERY, has_purged).await;
        let (catalog, now_ms, kept) = (uploads.node.consensus.local(), now_ms(), &uploads.staged.kept);
        purge = catalog.inputs.last_purge().version;
        let has_gone =
            |file: FileId| !catalog.files.recorded().contains_key(&file) && catalog.is_closed(file.job);
        kept.drop_if(|it| {
            it.origin.purge < purge || has_gone(it.file) || !lasts_until(it.origin.key, now_ms)
        });
        // A disk that hangs must not hold up the next purge.
        if kept.bytes() > 0 && looking.as_ref().is_none_or(|it| it.is_finished()) {
            let uploads = uploads.clone();
            looking = Some(tokio::task::spawn_blocking(move || {
                let Uploads { staged, node, .. } = &*uploads;
                let is_during = staged.has_rows() || !staged.shares.lock().is_empty();
                let wanted_bytes =
                    || staged.kept.bytes() / 4 * if is_during { ROOM_QUARTERS.1 } else { ROOM_QUARTERS.0 };
                while node.files.store.room_bytes().is_ok_and(|it| it <= wanted_bytes())
                    && staged.kept.make_way()
                {}
            }));
        }
    }
}

#[test]
fn a_key_lasts_for_a_month() {
    for time_ms in [1_800_000_000_000, 32_760 * DAY_MS, 65_530 * DAY_MS] {
        let key = dated_at(fastrand::u128(..).to_le_bytes(), time_ms);
        let lasts = [-2, -1, 0, 29, 30, 400]
            .map(|days| lasts_until(key, time_ms.wrapping_add_signed(days * DAY_MS as i64)));
        assert_eq!(lasts, [false, true, true, true, false, false]);
    }
}

#[test]
fn two_releases_under_one_key_do_not_give_away_their_difference_and_an_old_one_keeps_its_sum() {
    let (key, old_key) = (dated([1; 16]), [1; 16]);
    let change =
        |key| sum_for_record(&[5, 6, 7], "second", key).wrapping_sub(sum_for_record(&[5, 6], "first", key));
    assert!([7, sum_for_record(&[7], "second", key)].iter().all(|it| *it != change(key)));
    assert_eq!(change(old_key), 7);
}
