//! Dates, times and durations, against the parsers of the library that computes with them.

use oxsdatatypes::{Date, DateTime, DayTimeDuration, Duration, GDay, GYear, Time, YearMonthDuration};
use tessera_expression::{Temporal, Value};

/// The canonical text of its value.
fn canonical(text: &str, name: &str) -> Option<String> {
    let datatype = format!("http://www.w3.org/2001/XMLSchema#{name}");
    let value = Value::Typed { lexical: text.into(), datatype: datatype.into() }.interpreted();
    value.lexical().filter(|_| !matches!(value, Value::Typed { .. })).map(String::from)
}

#[test]
fn a_valid_text_has_the_value_that_the_library_gives_it() {
    fn check<T: std::str::FromStr + ToString>(text: &str, name: &str) {
        assert_eq!(
            canonical(text, name),
            text.parse::<T>().ok().map(|it| it.to_string()),
            "{text} as {name}"
        );
    }
    let mut random = fastrand::Rng::with_seed(1);
    let mut pick = |texts: &[&'static str]| random.choice(texts).copied().unwrap();
    for _ in 0..20_000 {
        let year =
            pick(&["0000", "0001", "-0001", "-0400", "1900", "1970", "2000", "2023", "65536", "-123456789"]);
        let date = [year, pick(&["-01-01", "-02-28", "-03-01", "-04-31", "-12-31"])].concat();
        let time = pick(&["00:00:00", "24:00:00", "23:59:59.999999999999999999", "12:30:01.50"]);
        let zone = pick(&["", "Z", "+14:00", "-14:00", "-00:00", "+05:45", "-00:30"]);
        check::<DateTime>(&[&date, "T", time, zone].concat(), "dateTime");
        check::<Date>(&[&date, zone].concat(), "date");
        check::<Time>(&[time, zone].concat(), "time");
        let (sign, months) = (pick(&["P", "-P"]), pick(&["0Y", "1Y", "14M", "2Y3M"]));
        let seconds = pick(&["40D", "T25H", "T90M", "1DT1H1M1.25S", "T0S"]);
        check::<Duration>(&[sign, months, seconds].concat(), "duration");
        check::<YearMonthDuration>(&[sign, months].concat(), "yearMonthDuration");
        check::<DayTimeDuration>(&[sign, seconds].concat(), "dayTimeDuration");

        let zones = [zone, pick(&["", "Z", "+10:00"])];
        let order = |texts: &[String; 2], name| {
            let [left, right] = texts.each_ref().map(|it| Temporal::of(it, name).unwrap().unwrap());
            left.order(&right)
        };
        let days = zones.map(|zone| [pick(&["---01", "---02", "---31"]), zone].concat());
        assert_eq!(
            order(&days, "gDay"),
            days[0].parse::<GDay>().unwrap().partial_cmp(&days[1].parse().unwrap())
        );
        let years = zones.map(|zone| [pick(&["-0001", "2020"]), zone].concat());
        assert_eq!(
            order(&years, "gYear"),
            years[0].parse::<GYear>().unwrap().partial_cmp(&years[1].parse().unwrap())
        );
    }
}

#[test]
fn an_expression_has_a_value_for_just_the_texts_that_are_valid() {
    for (text, name, is_valid) in [
        ("2024-02-29", "date", true),
        ("0000-02-29", "date", true),
        ("2023-02-29", "date", false),
        ("1900-02-29T00:00:00", "dateTime", false),
        ("02020-01-01", "date", false),
        ("12:00:00+14:01", "time", false),
        ("24:00:00.1", "time", false),
        ("P1Y0D", "yearMonthDuration", false),
        ("P0M1D", "dayTimeDuration", false),
        ("P1DT", "duration", false),
    ] {
        let judged = [Temporal::of(text, name).unwrap().is_some(), canonical(text, name).is_some()];
        assert_eq!(judged, [is_valid; 2], "{text} as {name}");
    }
}
