//! Shows the upper layer's facts under their own predicates, among the others.
//!
//! They are stored under [other ones](Id::upper), so that the rules of the lower layer cannot read them. In a complete closure
//! no triple is live in both layers, so counts add up.

use super::Reader;
use crate::{Entry, Id, Span};

/// Translates `bound` to the predicates under which the upper layer is stored.
fn raised(bound: Entry) -> Entry {
    match bound.predicate().upper() {
        Id::BEYOND_UPPER => Entry::new(bound.predicate().upper_onwards(), Id::MIN, Id::MIN),
        upper => bound.under(upper),
    }
}

fn lowered(entry: Entry) -> Entry {
    entry.under(entry.predicate().beneath().expect("a fact of the upper layer"))
}

impl Reader<'_> {
    /// Also yields the upper layer's facts, under their own predicates. It yields that layer's entries as they are stored only
    /// to one who starts among them.
    #[must_use]
    pub fn with_upper_facts(mut self) -> Self {
        let runs = self.cursors.iter().map(|cursor| cursor.run);
        let upper = Self::new(runs.filter(|run| run.last_predicate() > Some(Id::ALIAS_OF)));
        self.upper = (!upper.cursors.is_empty()).then(|| upper.into());
        self
    }

    /// Whether it shows any fact of the upper layer.
    pub fn has_upper_facts(&self) -> bool {
        self.upper.is_some()
    }

    #[inline]
    pub(super) fn shows_both(&self, start: Entry) -> bool {
        self.upper.is_some() && start < Span::UPPER_LAYER.start
    }

    fn upper(&mut self) -> &mut Self {
        self.upper.as_mut().expect("it shows both layers")
    }

    pub(super) fn read_both(
        &mut self,
        span: &mut Span,
        entries: &mut Vec<Entry>,
        read: impl Fn(&mut Self, &mut Span, &mut Vec<Entry>) -> bool,
    ) -> bool {
        span.end = span.end.min(Span::LOWER_LAYER.end);
        let (mut above, mut upper) = (Span { start: raised(span.start), end: Entry::END }, Vec::new());
        read(self, span, entries);
        above.end = raised(span.start);
        if read(self.upper(), &mut above, &mut upper) {
            if !above.is_empty() {
                span.start = lowered(above.start);
                entries.retain(|&entry| entry < span.start);
            }
            entries.extend(upper.into_iter().map(lowered));
            entries.sort_by_key(|entry| entry.bare());
            entries.dedup_by(|upper, lower| {
                let is_same = upper.bare() == lower.bare();
                if is_same && upper.is_live() {
                    *lower = *upper;
                }
                is_same
            });
        }
        !entries.is_empty()
    }

    pub(super) fn get_upper(&mut self, entry: Entry) -> Option<Entry> {
        self.upper().get(entry.under(entry.predicate().upper())).filter(|upper| upper.is_live()).map(lowered)
    }

    /// The first entry from `start` on in either layer, given the first that is `stored`.
    pub(super) fn first_of_both(&mut self, start: Entry, stored: Option<Entry>) -> Option<Entry> {
        let upper = self.upper().first_from(raised(start)).map(lowered);
        stored.filter(|&first| first < Span::LOWER_LAYER.end).into_iter().chain(upper).min()
    }

    pub(super) fn count_both(&mut self, Span { start, end }: Span) -> u64 {
        self.count_stored(Span { start, end: end.min(Span::LOWER_LAYER.end) })
            + self.upper().count_stored(Span { start: raised(start), end: raised(end) })
    }
}
