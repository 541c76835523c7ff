//! The texts and values of XML Schema 1.1's dates, times and durations.
//!
//! The library that expressions use will not do here: it refuses valid texts, takes malformed ones, and has few digits.

use std::sync::LazyLock;

use regex::{Captures, Regex};

const YEAR: &str = "(?<year>-?([1-9][0-9]{3,}|0[0-9]{3}))";
const MONTH: &str = "(?<month>0[1-9]|1[0-2])";
const DAY: &str = "(?<day>0[1-9]|[12][0-9]|3[01])";
const TIME: &str =
    r"(?<hour>[01][0-9]|2[0-4]):(?<minute>[0-5][0-9]):(?<second>[0-5][0-9])(\.(?<fraction>[0-9]+))?";
const ZONE: &str = "(?<zone>Z|[+-]((0[0-9]|1[0-3]):[0-5][0-9]|14:00))?";

static MOMENTS: LazyLock<[(&str, Regex); 8]> = LazyLock::new(|| {
    [
        ("dateTime", format!("{YEAR}-{MONTH}-{DAY}T{TIME}")),
        ("date", format!("{YEAR}-{MONTH}-{DAY}")),
        ("time", TIME.to_owned()),
        ("gYearMonth", format!("{YEAR}-{MONTH}")),
        ("gYear", YEAR.to_owned()),
        ("gMonthDay", format!("--{MONTH}-{DAY}")),
        ("gMonth", format!("--{MONTH}")),
        ("gDay", format!("---{DAY}")),
    ]
    .map(|(name, pattern)| (name, Regex::new(&format!("^{pattern}{ZONE}$")).expect("a regular expression")))
});

static DURATION: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?x) ^ -? P ((?<year>[0-9]+)Y)? ((?<month>[0-9]+)M)? ((?<day>[0-9]+)D)?
        (?<time> T ((?<hour>[0-9]+)H)? ((?<minute>[0-9]+)M)? ((?<second>[0-9]*) (\.(?<fraction>[0-9]*))? S)? )? $";
    Regex::new(pattern).expect("a regular expression")
});

/// A field is counted only up to this, so that no sum overflows.
const FIELD_MAX: i128 = 10_i128.pow(28);

/// A value of a date, a time or a duration.
#[derive(PartialEq)]
pub(crate) struct Temporal {
    /// The primitive datatype.
    kind: &'static str,
    has_zone: bool,
    /// Of a duration alone, and not if it is zero.
    is_negative: bool,
    months: i128,
    /// Of a duration, or since the year 0 began.
    seconds: i128,
    /// The digits after the point, without zeros at the end.
    fraction: String,
    /// False if a field was too large to be counted.
    pub is_exact: bool,
}

impl Temporal {
    /// `None` if `datatype` is none of these, and `Some(None)` if `text` is not valid for it.
    pub fn of(text: &str, datatype: &str) -> Option<Option<Self>> {
        if ["duration", "yearMonthDuration", "dayTimeDuration"].contains(&datatype) {
            return Some(Self::duration(text, datatype));
        }
        let primitive = datatype.strip_suffix("Stamp").filter(|it| *it == "dateTime").unwrap_or(datatype);
        let (kind, pattern) = MOMENTS.iter().find(|(name, _)| *name == primitive)?;
        Some(pattern.captures(text).and_then(|fields| Self::moment(kind, &fields)))
    }

    /// Whether it is in the datatype with that local name.
    pub fn is_in(&self, name: &str) -> bool {
        match (self.kind, name) {
            ("dateTime", "dateTimeStamp") => self.has_zone,
            ("duration", "yearMonthDuration") => self.seconds == 0 && self.fraction.is_empty(),
            ("duration", "dayTimeDuration") => self.months == 0,
            _ => self.kind == name,
        }
    }

    fn duration(text: &str, datatype: &str) -> Option<Self> {
        let fields = DURATION.captures(text)?;
        let has = |names: [&str; 2]| names.iter().any(|name| fields.name(name).is_some());
        let is_foreign = match datatype {
            "yearMonthDuration" => has(["day", "time"]),
            "dayTimeDuration" => has(["year", "month"]),
            _ => false,
        };
        let lacks_digits = text.ends_with(['P', 'T'])
            || text
                .strip_suffix('S')
                .is_some_and(|it| it.trim_end_matches('.').ends_with(char::is_alphabetic));
        let all =
            ["year", "month", "day", "hour", "minute", "second"].map(|it| number(&fields, it).unwrap_or(0));
        let [year, month, day, hour, minute, second] = all;
        let (months, seconds) = (12 * year + month, ((24 * day + hour) * 60 + minute) * 60 + second);
        let fraction = fraction(&fields);
        (!is_foreign && !lacks_digits).then(|| Self {
            kind: "duration",
            has_zone: false,
            is_negative: text.starts_with('-') && (months + seconds > 0 || !fraction.is_empty()),
            months,
            seconds,
            fraction,
            is_exact: !all.contains(&FIELD_MAX),
        })
    }

    fn moment(kind: &'static str, fields: &Captures) -> Option<Self> {
        let (year, fraction) = (number(fields, "year").unwrap_or(1972), fraction(fields));
        let [month, day] = ["month", "day"].map(|it| number(fields, it).unwrap_or(1));
        let [hour, minute, second] = ["hour", "minute", "second"].map(|it| number(fields, it).unwrap_or(0));
        // The last four digits decide, however many there are.
        let end =
            fields.name("year").map_or(Some(1972), |it| it.as_str()[it.len() - 4..].parse::<u32>().ok())?;
        let is_leap = end.is_multiple_of(if end.is_multiple_of(100) { 400 } else { 4 });
        let lengths = [31, 28 + i128::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
        if day > lengths[month as usize - 1] || hour == 24 && (minute + second > 0 || !fraction.is_empty()) {
            return None;
        }
        let leap_days = (year + 3).div_euclid(4) - (year + 99).div_euclid(100) + (year + 399).div_euclid(400);
        let days = 365 * year + leap_days + lengths[..month as usize - 1].iter().sum::<i128>() + day - 1;
        let hour = if kind == "time" { hour % 24 } else { hour };
        let zone = fields.name("zone").map(|it| it.as_str());
        let hours_and_minutes = zone.and_then(|it| it.replace(':', "").parse::<i128>().ok()).unwrap_or(0);
        let offset = hours_and_minutes / 100 * 60 + hours_and_minutes % 100;
        Some(Self {
            kind,
            has_zone: zone.is_some(),
            is_negative: false,
            months: 0,
            seconds: ((24 * days + hour) * 60 + minute - offset) * 60 + second,
            fraction,
            is_exact: year.abs() < FIELD_MAX,
        })
    }
}

fn number(fields: &Captures, name: &str) -> Option<i128> {
    let digits = fields.name(name).filter(|it| !it.is_empty())?.as_str();
    Some(digits.parse().unwrap_or(FIELD_MAX).clamp(-FIELD_MAX, FIELD_MAX))
}

fn fraction(fields: &Captures) -> String {
    fields.name("fraction").map_or("", |it| it.as_str()).trim_end_matches('0').to_owned()
}
