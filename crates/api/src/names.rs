//! The names of drafts, tags and datasets, which go into URLs and headers as they are.

const NAME_BYTES_MAX: usize = 100;

/// Says what is wrong with the `name` of a thing of this `kind`.
pub fn check_name(kind: &str, name: &str) -> Result<(), String> {
    let is_plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_plain
        && name.len() <= NAME_BYTES_MAX
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
    {
        return Ok(());
    }
    Err(format!(
        "the name of a {kind} has up to {NAME_BYTES_MAX} of the characters A-Z, a-z, 0-9, '-', '_' and '.', and begins with a letter or digit"
    ))
}
