//! Dates, times and durations, as in XPath. SPARQL 1.1 has only `xsd:dateTime`, and the others follow its proposal SEP-0002.

mod temporal;

use std::{cmp::Ordering, sync::LazyLock};

use oxsdatatypes::{Date, DateTime, Decimal, Duration, Time, TimezoneOffset};

pub use self::temporal::Temporal;
use crate::{
    Value,
    decimal::{quotient, units},
    value::XSD,
};

/// The start of 1970, without a time zone and in UTC.
pub(crate) static EPOCHS: LazyLock<[DateTime; 2]> =
    LazyLock::new(|| ["1970-01-01T00:00:00", "1970-01-01T00:00:00Z"].map(|it| it.parse().expect("a time")));

impl Value<'_> {
    /// For an interpreted date or instant, the seconds since 1970, and for a time those since midnight. Without a time zone it is
    /// taken as UTC.
    pub fn seconds(&self) -> Option<Decimal> {
        let epoch = |zone: Option<_>| EPOCHS[usize::from(zone.is_some())];
        let since = match *self {
            Self::Time(time) => time.checked_sub(epoch(time.timezone())),
            _ => self.as_date_time().and_then(|instant| instant.checked_sub(epoch(instant.timezone()))),
        };
        Some(since?.as_seconds())
    }

    /// A duration of any of the three types.
    pub fn as_duration(&self) -> Option<Duration> {
        match *self {
            Self::Duration(it) => Some(it),
            Self::YearMonthDuration(it) => Some(it.into()),
            Self::DayTimeDuration(it) => Some(it.into()),
            _ => None,
        }
    }

    /// A date is its first instant.
    pub(crate) fn as_date_time(&self) -> Option<DateTime> {
        match *self {
            Self::DateTime(it) => Some(it),
            Self::Date(it) => it.try_into().ok(),
            _ => None,
        }
    }

    /// What has hours, minutes and seconds.
    pub(crate) fn as_time(&self) -> Option<Time> {
        match *self {
            Self::DateTime(it) => Some(it.into()),
            Self::Time(it) => Some(it),
            _ => None,
        }
    }
}

fn months(duration: Duration) -> i64 {
    duration.years() * 12 + duration.months()
}

/// The instant that is `length` after `start`. Given months and seconds together, the library walks there a month at a time,
/// which for one literal may take hours.
pub(crate) fn shifted(start: DateTime, length: Duration) -> Option<DateTime> {
    let months = oxsdatatypes::YearMonthDuration::new(months(length));
    start.checked_add_duration(months)?.checked_add_duration(length.checked_sub(months)?)
}

/// By XML Schema, two durations have an order if they have the same one from each of four instants.
pub(crate) fn compare_durations(left: Duration, right: Duration) -> Option<Ordering> {
    static STARTS: LazyLock<[DateTime; 4]> = LazyLock::new(|| {
        ["1696-09", "1697-02", "1903-03", "1903-07"]
            .map(|it| format!("{it}-01T00:00:00Z").parse().expect("a time"))
    });
    let orders = STARTS.map(|start| shifted(start, left)?.partial_cmp(&shifted(start, right)?));
    orders[0].filter(|_| orders.iter().all(|order| *order == orders[0]))
}

/// For a year, or a month of a year: the seconds from 1970 to its start.
pub fn start_of_part(value: &Value) -> Option<Decimal> {
    let Value::Typed { lexical, datatype } = value else { return None };
    let name = datatype.strip_prefix(XSD).filter(|it| ["gYear", "gYearMonth"].contains(it))?;
    Temporal::of(lexical, name)??.since_1970()
}

/// Two years, or two months of years. The index of values does not know those, so two spellings of one are not found equal.
pub(crate) fn compare_parts(left: &Value, right: &Value) -> Option<Ordering> {
    let (Value::Typed { datatype, .. }, Value::Typed { datatype: its, .. }) = (left, right) else {
        return None;
    };
    Some(start_of_part(left)?.cmp(&start_of_part(right)?)).filter(|order| datatype == its && order.is_ne())
}

pub(crate) fn add(left: &Value, right: &Value) -> Option<Value<'static>> {
    use Value::{Date, DateTime, DayTimeDuration, Time, YearMonthDuration};
    let length = right.as_duration()?;
    Some(match (left, right) {
        (YearMonthDuration(left), YearMonthDuration(right)) => YearMonthDuration(left.checked_add(*right)?),
        (DayTimeDuration(left), DayTimeDuration(right)) => DayTimeDuration(left.checked_add(*right)?),
        (DateTime(start), _) => DateTime(shifted(*start, length)?),
        (Date(_), _) => Date(shifted(left.as_date_time()?, length)?.try_into().ok()?),
        (Time(_), YearMonthDuration(_)) => return None,
        (Time(start), _) => {
            let months = oxsdatatypes::YearMonthDuration::new(months(length));
            Time(start.checked_add_duration(length.checked_sub(months)?)?)
        }
        _ => Value::Duration(left.as_duration()?.checked_add(length)?),
    })
}

/// XPath's implicit time zone is UTC, so that all nodes agree.
pub(crate) fn subtract(left: &Value, right: &Value) -> Option<Value<'static>> {
    use Value::{Date, DateTime, Time};
    match (left, right) {
        (DateTime(_), DateTime(_)) | (Date(_), Date(_)) | (Time(_), Time(_)) => {
            let seconds = left.seconds()?.checked_sub(right.seconds()?)?;
            Some(Value::DayTimeDuration(oxsdatatypes::DayTimeDuration::new(seconds)))
        }
        _ => add(left, &negate(right)?),
    }
}

pub(crate) fn negate(duration: &Value) -> Option<Value<'static>> {
    Some(match *duration {
        Value::Duration(it) => Value::Duration(it.checked_neg()?),
        Value::YearMonthDuration(it) => Value::YearMonthDuration(it.checked_neg()?),
        Value::DayTimeDuration(it) => Value::DayTimeDuration(it.checked_neg()?),
        _ => return None,
    })
}

/// How often one duration fits into another of its type, which turns the difference of two dates into a number.
pub(crate) fn divide(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(Value::Decimal(match (left, right) {
        (Value::DayTimeDuration(left), Value::DayTimeDuration(right)) => {
            quotient(units(left.as_seconds()), units(right.as_seconds()))?
        }
        (Value::YearMonthDuration(left), Value::YearMonthDuration(right)) => {
            quotient(months((*left).into()).into(), months((*right).into()).into())?
        }
        _ => return None,
    }))
}

/// The year, the month or the day.
pub(crate) fn part<T: Into<i64>>(
    value: &Value,
    of_date_time: fn(DateTime) -> T,
    of_date: fn(Date) -> T,
) -> Option<Value<'static>> {
    match *value {
        Value::DateTime(it) => Some(Value::Integer(of_date_time(it).into())),
        Value::Date(it) => Some(Value::Integer(of_date(it).into())),
        _ => None,
    }
}

/// The time zone of a date or a time, which may have none.
pub(crate) fn zone(value: &Value) -> Option<Option<TimezoneOffset>> {
    match value {
        Value::DateTime(it) => Some(it.timezone_offset()),
        Value::Date(it) => Some(it.timezone_offset()),
        Value::Time(it) => Some(it.timezone_offset()),
        _ => None,
    }
}

/// The same moment in another time zone.
pub(crate) fn adjust(value: &Value, zone: &Value) -> Option<Value<'static>> {
    let zone = Some(match *zone {
        Value::DayTimeDuration(it) => TimezoneOffset::try_from(it).ok()?,
        Value::Duration(it) => TimezoneOffset::try_from(it).ok()?,
        _ => return None,
    });
    Some(match value {
        Value::DateTime(it) => Value::DateTime(it.adjust(zone)?),
        Value::Date(it) => Value::Date(it.adjust(zone)?),
        Value::Time(it) => Value::Time(it.adjust(zone)?),
        _ => return None,
    })
}
