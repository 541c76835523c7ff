//! Gathers typed values into the row groups of a Parquet file. Every column may have nulls.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as Physical, ZstdLevel};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type as Field;

use super::values::{DECIMAL_DIGITS, Value};

const GROUP_ROWS_MAX: usize = 1 << 18;
const GROUP_BYTES_MAX: usize = 64 << 20;

/// Of numbers, a later type takes the values of an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Type {
    Integer,
    Decimal { scale: u32 },
    Double,
    Boolean,
    Date,
    Timestamp { is_utc: bool },
    Text,
}

impl Type {
    fn field(self, name: &str) -> Result<Arc<Field>, ParquetError> {
        let of = |physical, logical| Field::primitive_type_builder(name, physical).with_logical_type(logical);
        let field = match self {
            Self::Integer => of(Physical::INT64, None),
            Self::Decimal { scale } => {
                let (scale, precision) = (scale as i32, DECIMAL_DIGITS as i32);
                let field = of(Physical::FIXED_LEN_BYTE_ARRAY, Some(LogicalType::decimal(scale, precision)));
                field.with_length(size_of::<i128>() as i32).with_precision(precision).with_scale(scale)
            }
            Self::Double => of(Physical::DOUBLE, None),
            Self::Boolean => of(Physical::BOOLEAN, None),
            Self::Date => of(Physical::INT32, Some(LogicalType::Date)),
            Self::Timestamp { is_utc } => {
                of(Physical::INT64, Some(LogicalType::timestamp(is_utc, TimeUnit::MICROS)))
            }
            Self::Text => of(Physical::BYTE_ARRAY, Some(LogicalType::String)),
        };
        field.with_repetition(Repetition::OPTIONAL).build().map(Arc::new)
    }
}

/// One column of the row group that is being gathered.
pub struct Column {
    pub kind: Type,
    /// For each row, 1 if it has a value.
    levels: Vec<i16>,
    /// The values' bits, or else where each ends in `bytes`.
    words: Vec<i64>,
    bytes: Vec<u8>,
}

impl Column {
    pub fn push_null(&mut self) {
        self.levels.push(0);
    }

    pub fn push_text(&mut self, text: Option<&str>) {
        let end = text.map(|text| self.append(text.as_bytes()));
        self.push_word(end);
    }

    /// A value of another type is a null.
    pub fn push(&mut self, value: Value) {
        let word = match (self.kind, value) {
            (Type::Integer, Value::Exact { digits, is_integer: true, .. }) => digits.try_into().ok(),
            (Type::Decimal { scale: wanted }, Value::Exact { digits, scale, .. }) => {
                Some(self.append(&(digits * 10_i128.pow(wanted - scale)).to_be_bytes()))
            }
            (Type::Double, Value::Exact { digits, scale, .. }) => {
                format!("{digits}e-{scale}").parse().ok().map(|it: f64| it.to_bits() as i64)
            }
            (Type::Double, Value::Double(number)) => Some(number.to_bits() as i64),
            (Type::Boolean, Value::Boolean(truth)) => Some(truth.into()),
            (Type::Date, Value::Date { days }) => Some(days.into()),
            (Type::Timestamp { is_utc: wanted }, Value::Timestamp { micros, is_utc }) => {
                (wanted == is_utc).then_some(micros)
            }
            _ => None,
        };
        self.push_word(word);
    }

    fn append(&mut self, bytes: &[u8]) -> i64 {
        self.bytes.extend(bytes);
        self.bytes.len() as i64
    }

    fn push_word(&mut self, word: Option<i64>) {
        self.levels.push(word.is_some().into());
        self.words.extend(word);
    }

    fn write(&mut self, writer: &mut ColumnWriter) -> Result<(), ParquetError> {
        let (levels, words) = (Some(&self.levels[..]), self.words.iter().copied());
        let (bytes, mut start) = (Bytes::from(std::mem::take(&mut self.bytes)), 0);
        let arrays = words.clone().map(|end| {
            ByteArray::from(bytes.slice(std::mem::replace(&mut start, end as usize)..end as usize))
        });
        match writer {
            ColumnWriter::BoolColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(words.map(|it| it == 1)), levels, None)
            }
            ColumnWriter::Int32ColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(words.map(|it| it as i32)), levels, None)
            }
            ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&self.words, levels, None),
            ColumnWriter::DoubleColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(words.map(|it| f64::from_bits(it as u64))), levels, None)
            }
            ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&Vec::from_iter(arrays), levels, None),
            ColumnWriter::FixedLenByteArrayColumnWriter(it) => {
                it.write_batch(&Vec::from_iter(arrays.map(Into::into)), levels, None)
            }
            _ => unreachable!("no column has such a type"),
        }?;
        self.levels.clear();
        self.words.clear();
        Ok(())
    }
}

pub struct Columns<W: Write + Send> {
    file: SerializedFileWriter<W>,
    columns: Vec<Column>,
}

impl<W: Write + Send> Columns<W> {
    pub fn new<'a>(named: impl IntoIterator<Item = (&'a str, Type)>, out: W) -> io::Result<Self> {
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for (name, kind) in named {
            fields.push(kind.field(name)?);
            columns.push(Column { kind, levels: Vec::new(), words: Vec::new(), bytes: Vec::new() });
        }
        let schema = Field::group_type_builder("schema").with_fields(fields).build()?;
        let properties = WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::default()));
        Ok(Self { file: SerializedFileWriter::new(out, schema.into(), properties.build().into())?, columns })
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Column> {
        self.columns.iter_mut()
    }

    /// Once each column has been given a value.
    pub fn end_row(&mut self) -> io::Result<()> {
        let bytes = self.columns.iter().map(|it| it.bytes.len() + size_of_val(&it.words[..])).sum::<usize>();
        if self.columns[0].levels.len() >= GROUP_ROWS_MAX || bytes >= GROUP_BYTES_MAX {
            self.write_group()?;
        }
        Ok(())
    }

    fn write_group(&mut self) -> Result<(), ParquetError> {
        let mut group = self.file.next_row_group()?;
        for column in &mut self.columns {
            let mut writer = group.next_column()?.expect("the schema has each column");
            column.write(writer.untyped())?;
            writer.close()?;
        }
        group.close().map(drop)
    }

    pub fn finish(mut self) -> io::Result<W> {
        if !self.columns[0].levels.is_empty() {
            self.write_group()?;
        }
        Ok(self.file.into_inner()?)
    }
}
