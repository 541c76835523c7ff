//! Reads the columns of a Parquet file that a mapping names. Each value has the datatype that R2RML gives its type in SQL.

use std::fs::File;
use std::sync::Arc;

use chrono::{DateTime, NaiveTime, TimeDelta};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as Physical};
use parquet::column::reader::{ColumnReaderImpl, get_typed_column_reader};
use parquet::data_type::{Int96, Int96Type};
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::schema::types::Type;

use super::row::Row;
use super::table::{BATCH_BYTES, BATCH_ROWS, Batch, Table, TakeBatch};
use super::{Error, Result, bad};
use crate::xsd::spelling_of;

struct Records<'a> {
    table: &'a Table,
    /// The field of each reference.
    columns: Arc<Vec<(usize, Option<LogicalType>)>>,
    rows: Vec<Vec<(String, Field)>>,
    /// For each row, the timestamps of each field that is stored as INT96.
    instants: Vec<Vec<(usize, Vec<Int96>)>>,
    /// Spark's INT96 is in UTC. That of other writers has no zone.
    is_of_spark: bool,
    /// How many rows of the file come before these.
    before: usize,
}

fn unreadable(error: ParquetError) -> Error {
    Error::BadInput(error.to_string())
}

/// Reads a column of INT96 beside the library's rows, which have it only to the millisecond.
struct Instants {
    field: usize,
    column: usize,
    groups: std::ops::Range<usize>,
    reader: Option<ColumnReaderImpl<Int96Type>>,
}

impl Instants {
    fn of_next_row(&mut self, file: &dyn FileReader) -> Result<(usize, Vec<Int96>), ParquetError> {
        let (mut values, mut definitions, mut repetitions) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            if let Some(reader) = &mut self.reader
                && reader.read_records(1, Some(&mut definitions), Some(&mut repetitions), &mut values)?.0 > 0
            {
                return Ok((self.field, values));
            }
            let group = self.groups.next().ok_or_else(|| ParquetError::EOF("a column lacks rows".into()))?;
            self.reader =
                Some(get_typed_column_reader(file.get_row_group(group)?.get_column_reader(self.column)?));
        }
    }
}

fn spelling_of_instant(time: &Int96, is_utc: bool) -> Option<String> {
    const JULIAN_DAY_OF_1970: i64 = 2_440_588;
    let &[low, high, day] = time.data() else { return None };
    let midnight = DateTime::from_timestamp((i64::from(day as i32) - JULIAN_DAY_OF_1970) * 86_400, 0)?;
    let time = midnight.checked_add_signed(TimeDelta::nanoseconds(i64::from(high) << 32 | i64::from(low)))?;
    Some(format!("{:?}{}", time.naive_utc(), if is_utc { "Z" } else { "" }))
}

fn is_value_or_list(field: &Field) -> bool {
    match field {
        Field::ListInternal(list) => list.elements().iter().all(is_value_or_list),
        _ => !matches!(field, Field::Group(_) | Field::MapInternal(_)),
    }
}

pub fn read<'a>(table: &'a Table, file: File, take: TakeBatch<'_, 'a>) -> Result<()> {
    let reader = SerializedFileReader::new(file).map_err(unreadable)?;
    let schema = reader.metadata().file_metadata().schema();
    let all = schema.get_fields();
    // A row needs some column.
    let is_read = |it: &&Arc<Type>| {
        table.references.iter().any(|name| name == it.name()) || table.references.is_empty()
    };
    let fields = Vec::from_iter(all.iter().filter(is_read).cloned());
    let column = |name: &String| match fields.iter().position(|it| it.name() == name) {
        Some(at) => {
            let mut leaf = &fields[at];
            while leaf.is_group()
                && let [only] = leaf.get_fields()
            {
                leaf = only;
            }
            Ok((at, leaf.get_basic_info().logical_type_ref().cloned()))
        }
        None => bad(format!(
            "it has no column {name:?}, but only {:?}",
            Vec::from_iter(all.iter().map(|it| it.name()))
        )),
    };
    let columns = Arc::new(table.references.iter().map(column).collect::<Result<Vec<_>>>()?);
    let (about, mut instants) = (reader.metadata().file_metadata(), Vec::new());
    for (column, leaf) in about.schema_descr().columns().iter().enumerate() {
        let name = &leaf.path().parts()[0];
        let Some(field) = fields.iter().position(|it| it.name() == name) else { continue };
        if leaf.converted_type() == ConvertedType::INTERVAL {
            return bad(format!("its column {name:?} is an INTERVAL. Save it as text"));
        } else if leaf.physical_type() == Physical::INT96 {
            instants.push(Instants { field, column, groups: 0..reader.num_row_groups(), reader: None });
        }
    }
    let is_of_spark =
        about.key_value_metadata().into_iter().flatten().any(|it| it.key.starts_with("org.apache.spark."));
    let projection =
        Type::group_type_builder(schema.name()).with_fields(fields).build().map_err(unreadable)?;
    let new = |before| Records {
        table,
        columns: columns.clone(),
        rows: Vec::new(),
        instants: Vec::new(),
        is_of_spark,
        before,
    };
    let (mut batch, mut bytes) = (new(0), 0);
    for (count, row) in (1..).zip(reader.get_row_iter(Some(projection)).map_err(unreadable)?) {
        let row = row.map_err(unreadable)?.into_columns();
        bytes +=
            row.iter().map(|it| if let Field::Str(text) = &it.1 { text.len() } else { 0 }).sum::<usize>();
        batch.rows.push(row);
        let exact = instants.iter_mut().map(|it| it.of_next_row(&reader));
        batch.instants.push(exact.collect::<Result<_, _>>().map_err(unreadable)?);
        if batch.rows.len() >= BATCH_ROWS || bytes >= BATCH_BYTES {
            bytes = 0;
            if !take(Box::new(std::mem::replace(&mut batch, new(count)))) {
                break;
            }
        }
    }
    take(Box::new(batch));
    Ok(())
}

fn push(field: &Field, logical: Option<&LogicalType>, nulls: &[String], row: &mut Row) -> Result<()> {
    let zone =
        if matches!(logical, Some(LogicalType::Timestamp(it)) if it.is_adjusted_to_u_t_c) { "Z" } else { "" };
    let instant =
        |time: Option<DateTime<_>>| (time.map(|it| format!("{:?}{zone}", it.naive_utc())), "dateTime");
    let time_of_day = |nanos: i64| {
        let time = u32::try_from(nanos / 1_000_000_000).ok().zip(u32::try_from(nanos % 1_000_000_000).ok());
        (
            time.and_then(|it| NaiveTime::from_num_seconds_from_midnight_opt(it.0, it.1))
                .map(|it| it.to_string()),
            "time",
        )
    };
    let (text, datatype) = match (field, logical) {
        (Field::Null, _) => return Ok(()),
        (Field::ListInternal(list), _) => {
            return list.elements().iter().try_for_each(|it| push(it, logical, nulls, row));
        }
        (Field::Group(_) | Field::MapInternal(_), _) => return bad("it is a structure, and no value"),
        (Field::Str(text), _) => (Some(text.clone()), ""),
        (Field::Bool(truth), _) => (Some(truth.to_string()), "boolean"),
        (Field::Float16(number), _) => (Some(spelling_of(number.to_f32())), "double"),
        (Field::Float(number), _) => (Some(spelling_of(number)), "double"),
        (Field::Double(number), _) => (Some(spelling_of(number)), "double"),
        (Field::Decimal(_), _) => (Some(field.to_string().trim_end_matches('.').into()), "decimal"),
        (Field::Bytes(bytes), Some(LogicalType::Uuid)) => {
            let dash = |at| if [4, 6, 8, 10].contains(&at) { "-" } else { "" };
            (
                Some(
                    bytes.data().iter().enumerate().map(|(at, it)| format!("{}{it:02x}", dash(at))).collect(),
                ),
                "",
            )
        }
        (Field::Bytes(bytes), _) => {
            (Some(bytes.data().iter().map(|it| format!("{it:02X}")).collect()), "hexBinary")
        }
        (Field::Date(days), _) => (
            DateTime::from_timestamp(i64::from(*days) * 86_400, 0).map(|it| it.date_naive().to_string()),
            "date",
        ),
        (Field::TimestampMillis(time), _) => instant(DateTime::from_timestamp_millis(*time)),
        (Field::TimestampMicros(time), _) => instant(DateTime::from_timestamp_micros(*time)),
        (Field::Long(time), Some(LogicalType::Timestamp(of))) => instant(match of.unit {
            TimeUnit::MILLIS => DateTime::from_timestamp_millis(*time),
            TimeUnit::MICROS => DateTime::from_timestamp_micros(*time),
            TimeUnit::NANOS => Some(DateTime::from_timestamp_nanos(*time)),
        }),
        (Field::TimeMillis(time), _) => time_of_day(i64::from(*time) * 1_000_000),
        (Field::TimeMicros(time), _) => time_of_day(time.saturating_mul(1000)),
        (Field::Long(time), Some(LogicalType::Time(_))) => time_of_day(*time),
        (Field::Byte(_) | Field::Short(_) | Field::Int(_) | Field::Long(_), _)
        | (Field::UByte(_) | Field::UShort(_) | Field::UInt(_) | Field::ULong(_), _) => {
            (Some(field.to_string()), "integer")
        }
    };
    let Some(text) = text else { return bad(format!("it is out of the range of a {datatype}")) };
    row.push(&text, datatype, nulls);
    Ok(())
}

impl Batch for Records<'_> {
    fn records(&self) -> usize {
        self.rows.len()
    }

    fn rows(
        &self,
        record: usize,
        number: u64,
        row: &mut Row,
        take: &mut dyn FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        row.begin(number);
        for ((at, logical), name) in self.columns.iter().zip(&self.table.references) {
            let (field, nulls) = (&self.rows[record][*at].1, &self.table.nulls);
            let pushed = match self.instants[record].iter().find(|it| it.0 == *at && is_value_or_list(field))
            {
                Some((_, times)) => times.iter().try_for_each(|time| {
                    let text = spelling_of_instant(time, self.is_of_spark);
                    text.map_or_else(
                        || bad("it is out of the range of a dateTime"),
                        |it| {
                            row.push(&it, "dateTime", nulls);
                            Ok(())
                        },
                    )
                }),
                None => push(field, logical.as_ref(), nulls, row),
            };
            pushed.map_err(|error| error.at(format_args!("column {name:?}")))?;
            row.end_reference();
        }
        take(row)
    }

    fn place(&self, record: usize) -> String {
        format!("row {}", self.before + record + 1)
    }
}
