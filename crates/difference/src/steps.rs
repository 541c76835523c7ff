//! Numbers that mostly lie near the one before them, in a byte each.

/// In the place of a distance, it says that the number follows in full.
const FAR: u8 = 0x80;

pub(crate) fn write(numbers: impl ExactSizeIterator<Item = u32>) -> Vec<u8> {
    let (mut bytes, mut before) = (Vec::with_capacity(numbers.len() + 64), 0_u32);
    for number in numbers {
        match i8::try_from(number.wrapping_sub(std::mem::replace(&mut before, number)) as i32) {
            Ok(step) if step as u8 != FAR => bytes.push(step as u8),
            _ => bytes.extend([FAR].into_iter().chain(number.to_le_bytes())),
        }
    }
    bytes
}

#[inline]
pub(crate) fn read(mut bytes: &[u8]) -> impl Iterator<Item = u32> {
    let mut number = 0_u32;
    std::iter::from_fn(move || {
        number = match *bytes.split_off_first()? {
            FAR => u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?),
            step => number.wrapping_add_signed((step as i8).into()),
        };
        Some(number)
    })
}

#[test]
fn any_numbers_are_read_back() {
    let numbers = [0, 0, 127, 255, 128, 0, u32::MAX, u32::MAX, 5, 1 << 31, (1 << 31) - 127];
    assert!(read(&write(numbers.into_iter())).eq(numbers));
    assert_eq!(write(0..1000).len(), 1000);
}
