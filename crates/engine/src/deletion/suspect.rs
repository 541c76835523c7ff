//! What the flags of a suspect mean, which is not what they mean on a stored triple.

use tessera_store::Flags;

/// On a suspect: it is retired even if it is asserted.
pub(super) const CERTAIN: Flags = Flags::RETIRED;
/// On a suspect: it is no longer asserted.
pub(super) const LOST: Flags = Flags::ASSERTED;
