//! Picks a media type by a request's `Accept` header (RFC 9110, section 12.5.1).

use std::cmp::Reverse;

/// The offer that `accept` rates highest. Of equals, one that it names outright wins, then the first.
pub fn negotiate<'a, T>(accept: &str, offers: &'a [(&'static str, T)]) -> Option<&'a (&'static str, T)> {
    let accept = if accept.trim().is_empty() { "*/*" } else { accept };
    let rated = offers.iter().filter_map(|offer| {
        let (precision, quality) = accept.split(',').filter_map(|range| rate(range, offer.0)).max()?;
        (quality > 0).then_some((Reverse((quality, precision)), offer))
    });
    rated.min_by_key(|(rating, _)| *rating).map(|(_, offer)| offer)
}

/// How precisely `range` names `media_type`, if it does, and its quality in thousandths.
fn rate(range: &str, media_type: &str) -> Option<(u8, u16)> {
    let mut parts = range.split(';').map(str::trim);
    let name = parts.next()?.to_ascii_lowercase();
    let precision = match name.strip_suffix('*') {
        None => (name == media_type).then_some(2)?,
        Some("*/") => 0,
        Some(kind) => media_type.starts_with(kind).then_some(1)?,
    };
    let quality = parts.find_map(|part| part.strip_prefix("q=")?.parse::<f32>().ok()).unwrap_or(1.0);
    Some((precision, (quality * 1000.0) as u16))
}

#[cfg(test)]
mod tests {
    use super::negotiate;

    #[test]
    fn the_best_rated_offer_wins() {
        let offers = [("application/json", ()), ("text/csv", ()), ("text/turtle", ())];
        let cases = [
            ("", Some("application/json")),
            ("*/*", Some("application/json")),
            ("text/*", Some("text/csv")),
            ("*/*, TEXT/Turtle", Some("text/turtle")),
            ("application/json;q=0.5, text/turtle; charset=utf-8; q=0.9", Some("text/turtle")),
            ("*/*, application/json;q=0", Some("text/csv")),
            ("image/png", None),
        ];
        for (accept, chosen) in cases {
            assert_eq!(negotiate(accept, &offers).map(|offer| offer.0), chosen, "{accept}");
        }
    }
}
