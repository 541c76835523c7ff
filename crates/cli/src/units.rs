//! Counts and sizes as people write them: `10M` triples, `4GiB` of memory.

/// Reads a count such as `2500`, `37.5M` or `3B`. For clap's `value_parser`.
pub fn parse_count(text: &str) -> Result<u64, String> {
    let scale = |unit: &str| match unit {
        "" => Some(1),
        "k" => Some(1_000),
        "m" => Some(1_000_000),
        "b" | "g" => Some(1_000_000_000),
        _ => None,
    };
    parse(text, scale).ok_or_else(|| "expected a count such as 2500, 10M or 3B".to_owned())
}

/// Reads a size in bytes such as `512MiB`, `4GiB` or `2GB`. For clap's `value_parser`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let scale = |unit: &str| {
        if matches!(unit, "" | "b") {
            return Some(1);
        }
        let power = "kmgt".find(unit.get(..1)?)? as u32 + 1;
        match &unit[1..] {
            "" | "ib" => Some(1024_u64.pow(power)),
            "b" => Some(1000_u64.pow(power)),
            _ => None,
        }
    };
    parse(text, scale).ok_or_else(|| "expected a size such as 512MiB or 4GiB".to_owned())
}

/// A count in full, such as `19,552,025`.
pub fn count(count: u64) -> String {
    indicatif::HumanCount(count).to_string()
}

/// A size in bytes, rounded, such as `1.50 GiB`.
pub fn size(bytes: u64) -> String {
    indicatif::HumanBytes(bytes).to_string()
}

/// In integers, so that `4.1M` is exactly 4,100,000.
fn parse(text: &str, scale: impl Fn(&str) -> Option<u64>) -> Option<u64> {
    let text = text.replace('_', "").to_ascii_lowercase();
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (whole, fraction) = number.trim().split_once('.').unwrap_or((number.trim(), ""));
    let digits: u128 = format!("{whole}{fraction}").parse().ok()?;
    let scaled = digits.checked_mul(scale(unit)?.into())? / 10_u128.checked_pow(fraction.len() as u32)?;
    scaled.try_into().ok()
}

#[test]
fn counts_and_sizes_are_read_exactly() {
    let counts = [("0", 0), ("1_000", 1000), ("4.1M", 4_100_000), ("3B", 3_000_000_000), ("10k", 10_000)];
    for (text, expected) in counts {
        assert_eq!(parse_count(text), Ok(expected), "{text}");
    }
    for (text, expected) in [("12", 12), ("4GiB", 4 << 30), ("1.5 MiB", 3 << 19), ("2GB", 2_000_000_000)] {
        assert_eq!(parse_size(text), Ok(expected), "{text}");
    }
    for text in ["", "M", "-1", "1.2.3", "4XiB", "1é", "99999999999999999999G"] {
        assert!(parse_count(text).is_err() && parse_size(text).is_err(), "{text}");
    }
}
