//! Scatter and gather: one call to each node, for all that it is to be asked.

use std::collections::BTreeMap;

use futures::future::try_join_all;

/// `call` gives one reply for each item. They are returned in the order of `items`.
pub(crate) async fn scatter<K: Ord, T, R, E, F: Future<Output = Result<Vec<R>, E>>>(
    items: impl IntoIterator<Item = (K, T)>,
    call: impl Fn(K, Vec<T>) -> F,
) -> Result<Vec<R>, E> {
    let mut groups = BTreeMap::<K, (Vec<usize>, Vec<T>)>::new();
    for (position, (destination, item)) in items.into_iter().enumerate() {
        groups.entry(destination).or_default().extend([(position, item)]);
    }
    let (positions, calls): (Vec<_>, Vec<_>) = groups
        .into_iter()
        .map(|(destination, (positions, items))| (positions, call(destination, items)))
        .unzip();
    let mut replies = Vec::new();
    for (positions, own) in positions.into_iter().zip(try_join_all(calls).await?) {
        assert_eq!(positions.len(), own.len(), "a reply for each item");
        replies.extend(positions.into_iter().zip(own));
    }
    replies.sort_unstable_by_key(|&(position, _)| position);
    Ok(replies.into_iter().map(|(_, reply)| reply).collect())
}
