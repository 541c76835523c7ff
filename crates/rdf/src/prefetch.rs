//! Asks for memory ahead of its use.

/// Starts to bring `items[index]` into the cache, if there is such an item.
#[inline(always)]
pub fn prefetch<T: Copy>(items: &[T], index: usize) {
    if !prefetch_at(items.as_ptr().wrapping_add(index).cast()) {
        // A load that nothing depends on overlaps with the next few, though not with as many.
        std::hint::black_box(items.get(index).copied());
    }
}

/// The same for so many `bytes` from any address on, on processors that have an instruction for it.
#[inline(always)]
pub fn prefetch_bytes(start: *const u8, bytes: usize) {
    const LINE_BYTES: usize = 64;
    for offset in (0..start.addr() % LINE_BYTES + bytes).step_by(LINE_BYTES) {
        prefetch_at(start.wrapping_add(offset));
    }
}

#[inline(always)]
fn prefetch_at(_address: *const u8) -> bool {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse2) = fearless_simd::Level::baseline().as_sse2() {
        without_waiting(sse2, _address.cast());
        return true;
    }
    false
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    fn without_waiting(sse2: Sse2, address: *const i8) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address);
    }
);
