//! What an election decides and a rewrite carries out.

use hashbrown::HashMap;
use tessera_store::{Id, Order, Span};

/// Each term that stops being a representative, and the one that replaces it.
pub(super) type Replacements = HashMap<Id, Id>;

/// The entries whose key may be a representative, which is no one's alias.
pub(super) fn mentioning(order: Order) -> Span {
    if order == Order::BySubject { Span::FACTS_AND_HELPERS } else { Span::ALL }
}
