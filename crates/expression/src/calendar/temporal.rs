//! The texts and values of XML Schema 1.1's dates, times and durations. Queries, rules and shapes all read them here.
//!
//! The library that does the arithmetic refuses valid texts, takes malformed ones, and has few digits. So it parses none.

use std::cmp::Ordering;

use oxsdatatypes::{Date, DateTime, Decimal, Duration, Time};

use crate::Value;
use crate::decimal::{ONE, PLACES, of_units};

/// A field is counted only up to this, so that no sum overflows.
const FIELD_MAX: i128 = 10_i128.pow(28);
const DAY: i128 = 86_400;
/// Each datatype of moments, with the order of its fields and the signs between them.
const MOMENTS: [(&str, &str); 8] = [
    ("dateTime", "Y-M-DTh:m:s"),
    ("date", "Y-M-D"),
    ("time", "h:m:s"),
    ("gYearMonth", "Y-M"),
    ("gYear", "Y"),
    ("gMonthDay", "--M-D"),
    ("gMonth", "--M"),
    ("gDay", "---D"),
];

/// A value of a date, a time or a duration, with any number of digits.
pub struct Temporal {
    /// The primitive datatype.
    kind: &'static str,
    /// In minutes east of UTC.
    zone: Option<i16>,
    /// Of a duration alone, and not if it is zero.
    is_negative: bool,
    months: i128,
    /// Of a duration, or since the year 0 began in UTC. What has no year is in 1972.
    seconds: i128,
    /// The digits after the point, without zeros at the end.
    fraction: String,
    /// False if a field was too large to be counted.
    pub is_exact: bool,
}

/// One instant in two time zones is one value.
impl PartialEq for Temporal {
    fn eq(&self, other: &Self) -> bool {
        let key =
            |it: &Self| (it.kind, it.zone.is_some(), it.is_negative, it.months, it.seconds, it.is_exact);
        key(self) == key(other) && self.fraction == other.fraction
    }
}

impl Temporal {
    /// `None` if the `datatype` with that local name is none of these, and `Some(None)` if `text` is not valid for it.
    pub fn of(text: &str, datatype: &str) -> Option<Option<Self>> {
        let (of_date, of_time) = match datatype {
            "duration" => ("YMD", "HMS"),
            "yearMonthDuration" => ("YM", ""),
            "dayTimeDuration" => ("D", "HMS"),
            _ => {
                let primitive = if datatype == "dateTimeStamp" { "dateTime" } else { datatype };
                let (kind, layout) = MOMENTS.iter().find(|(name, _)| *name == primitive)?;
                return Some(Self::moment(kind, layout, Rest(text)));
            }
        };
        Some(Self::duration(of_date, of_time, Rest(text)))
    }

    /// Whether it is in the datatype with that local name.
    pub fn is_in(&self, name: &str) -> bool {
        match (self.kind, name) {
            ("dateTime", "dateTimeStamp") => self.zone.is_some(),
            ("duration", "yearMonthDuration") => self.seconds == 0 && self.fraction.is_empty(),
            ("duration", "dayTimeDuration") => self.months == 0,
            _ => self.kind == name,
        }
    }

    /// XML Schema's order of two moments of one kind. One without a zone has none with one in a zone that is within 14 hours of it.
    pub fn order(&self, other: &Self) -> Option<Ordering> {
        let doubt = if self.zone.is_some() == other.zone.is_some() { 0 } else { 14 * 3600 };
        let [early, late] = [-doubt, doubt]
            .map(|it| (self.seconds + it, &self.fraction).cmp(&(other.seconds, &other.fraction)));
        let is_known = self.kind == other.kind && self.kind != "duration" && self.is_exact && other.is_exact;
        (is_known && early == late).then_some(early)
    }

    /// What expressions compute with, if the `datatype` has that and the digits fit.
    pub(crate) fn value(&self, datatype: &str) -> Option<Value<'static>> {
        // The library's form for storage: the seconds since the year 1 began, and the zone.
        let stored = |since_year_1: i128| {
            let mut bytes = [u8::MAX; 18];
            bytes[..16].copy_from_slice(&self.with_fraction(since_year_1)?.to_be_bytes());
            self.zone.inspect(|zone| bytes[16..].copy_from_slice(&zone.to_be_bytes()));
            Some(bytes)
        };
        let length = || {
            let length =
                Duration::new(i64::try_from(self.months).ok()?, self.with_fraction(self.seconds)?).ok()?;
            if self.is_negative { length.checked_neg() } else { Some(length) }
        };
        Some(match datatype {
            "dateTime" | "dateTimeStamp" => {
                Value::DateTime(DateTime::from_be_bytes(stored(self.seconds - 366 * DAY)?))
            }
            "date" => Value::Date(Date::from_be_bytes(stored(self.seconds - 366 * DAY)?)),
            // It has a time on the last day of 1972.
            "time" => Value::Time(Time::from_be_bytes(stored(self.seconds - DAY)?)),
            "duration" => Value::Duration(length()?),
            "yearMonthDuration" => Value::YearMonthDuration(length()?.try_into().ok()?),
            "dayTimeDuration" => Value::DayTimeDuration(length()?.try_into().ok()?),
            _ => return None,
        })
    }

    /// The seconds from 1970 to the start of a moment.
    pub(crate) fn since_1970(&self) -> Option<Decimal> {
        self.with_fraction(self.seconds - days_before(1970) * DAY)
    }

    fn with_fraction(&self, seconds: i128) -> Option<Decimal> {
        let missing = PLACES.checked_sub(self.fraction.len())?;
        let fraction = number(&self.fraction) * 10_i128.pow(missing as u32);
        Some(of_units(seconds.checked_mul(ONE)?.checked_add(fraction)?))
    }

    /// Its text may have the units `of_date`, and after a `T` those `of_time`.
    fn duration(of_date: &str, of_time: &str, mut text: Rest) -> Option<Self> {
        let is_negative = text.skip('-');
        text.skip('P').then_some(())?;
        let (mut fields, mut fraction) = ([0; 6], "");
        let is_complete = !text.0.is_empty() && !text.0.ends_with('T');
        for (index, unit) in "YMDHMS".chars().enumerate() {
            if index == 3 && !text.skip('T') {
                break;
            }
            let mut ahead = text;
            let whole = ahead.digits();
            let part = if unit == 'S' && ahead.skip('.') { ahead.digits() } else { "" };
            if whole.len() + part.len() > 0 && ahead.skip(unit) {
                if index < 3 { of_date } else { of_time }.contains(unit).then_some(())?;
                (fields[index], fraction, text) = (number(whole), part.trim_end_matches('0'), ahead);
            }
        }
        let [year, month, day, hour, minute, second] = fields;
        let (months, seconds) = (12 * year + month, ((24 * day + hour) * 60 + minute) * 60 + second);
        (is_complete && text.0.is_empty()).then(|| Self {
            kind: "duration",
            zone: None,
            is_negative: is_negative && (months + seconds > 0 || !fraction.is_empty()),
            months,
            seconds,
            fraction: fraction.to_owned(),
            is_exact: !fields.contains(&FIELD_MAX),
        })
    }

    fn moment(kind: &'static str, layout: &str, mut text: Rest) -> Option<Self> {
        let (mut year, mut is_leap, mut fraction) = (1972, true, "");
        let [mut month, mut day, mut hour, mut minute, mut second] = [1, 1, 0, 0, 0];
        for field in layout.chars() {
            match field {
                'Y' => (year, is_leap) = text.year()?,
                'M' => month = text.two_digits(1, 12)?,
                'D' => day = text.two_digits(1, 31)?,
                'h' => hour = text.two_digits(0, 24)?,
                'm' => minute = text.two_digits(0, 59)?,
                's' => second = text.two_digits(0, 59)?,
                sign => text.skip(sign).then_some(())?,
            }
        }
        if layout.ends_with('s') && text.skip('.') {
            fraction = Some(text.digits()).filter(|it| !it.is_empty())?.trim_end_matches('0');
        }
        let zone = if text.0.is_empty() { None } else { Some(text.zone()?) };
        let lengths = [31, 28 + i32::from(is_leap), 31, 30, 31, 30, 31, 31, 30, 31, 30, 31];
        if day > lengths[month as usize - 1] || hour == 24 && (minute + second > 0 || !fraction.is_empty()) {
            return None;
        }
        let days = lengths[..month as usize - 1].iter().sum::<i32>() + day - 1;
        let hour = if kind == "time" { hour % 24 } else { hour };
        let in_year = ((24 * days + hour) * 60 + minute - i32::from(zone.unwrap_or(0))) * 60 + second;
        Some(Self {
            kind,
            zone,
            is_negative: false,
            months: 0,
            seconds: days_before(year) * DAY + i128::from(in_year),
            fraction: fraction.to_owned(),
            is_exact: year.abs() < FIELD_MAX,
        })
    }
}

/// Since the year 0 began.
fn days_before(year: i128) -> i128 {
    // The calendar repeats every 400 years. A division of 128 bits is slow, so ordinary years have none.
    let (cycles, rest) = match u16::try_from(year) {
        Ok(year) => (0, u32::from(year)),
        Err(_) => (year.div_euclid(400), year.rem_euclid(400) as u32),
    };
    146_097 * cycles + i128::from(365 * rest + rest.div_ceil(4) - rest.div_ceil(100) + rest.div_ceil(400))
}

fn number(digits: &str) -> i128 {
    digits.bytes().fold(0, |number, digit| FIELD_MAX.min(10 * number + i128::from(digit - b'0')))
}

/// The text that has not been read.
#[derive(Clone, Copy)]
struct Rest<'a>(&'a str);

impl<'a> Rest<'a> {
    fn skip(&mut self, sign: char) -> bool {
        self.0.strip_prefix(sign).inspect(|rest| self.0 = rest).is_some()
    }

    fn digits(&mut self) -> &'a str {
        let digits;
        (digits, self.0) = self.0.split_at(self.0.bytes().take_while(u8::is_ascii_digit).count());
        digits
    }

    fn two_digits(&mut self, least: i32, greatest: i32) -> Option<i32> {
        let &[tens, ones] = self.digits().as_bytes() else { return None };
        Some(i32::from(10 * (tens - b'0') + (ones - b'0'))).filter(|it| (least..=greatest).contains(it))
    }

    /// With whether it is a leap year, which its last four digits decide, however many there are.
    fn year(&mut self) -> Option<(i128, bool)> {
        let (sign, digits) = (if self.skip('-') { -1 } else { 1 }, self.digits());
        let end = number(&digits[digits.len().checked_sub(4)?..]) as u32;
        let is_leap = end.is_multiple_of(if end.is_multiple_of(100) { 400 } else { 4 });
        (digits.len() == 4 || !digits.starts_with('0')).then(|| (sign * number(digits), is_leap))
    }

    /// All the rest.
    fn zone(mut self) -> Option<i16> {
        if self.0 == "Z" {
            return Some(0);
        }
        let sign = if self.skip('-') { -1 } else { self.skip('+').then_some(1)? };
        let hours = self.two_digits(0, 14).filter(|_| self.skip(':'))?;
        let minutes = self.two_digits(0, if hours == 14 { 0 } else { 59 })?;
        self.0.is_empty().then_some(sign * (60 * hours + minutes) as i16)
    }
}
