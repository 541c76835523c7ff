//! `hangs` looks at every thread of the process, so this test shares its process with no other.

use tessera_disk::{hangs, watched};

/// The looks that a call may last.
const LOOKS_MAX: u32 = 36;

#[test]
fn only_one_long_call_is_a_hang() {
    let look_during_a_call = |looks| watched(|| Ok((0..looks).filter(|_| hangs()).count())).unwrap();
    assert_eq!([LOOKS_MAX, LOOKS_MAX, LOOKS_MAX + 2].map(look_during_a_call), [0, 0, 2]);
    assert!(!hangs(), "it is over once the call returns");
}
