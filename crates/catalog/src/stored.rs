//! The catalog's encodings. On disk and between nodes it is one record with the fields of all its parts, so a field can move to another part.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::LazyLock;

use imbl::OrdMap;
use serde::de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::ser::SerializeStruct;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Catalog;

/// A struct whose fields lie in that record. `#[serde(flatten)]` would do this, but not where fields go by position.
pub(crate) trait Fields {
    /// Adds the stored name of each field, and whether a record must have it.
    fn list(names: &mut Vec<(&'static str, bool)>);

    fn write<S: SerializeStruct>(&self, record: &mut S) -> Result<(), S::Error>;

    /// Reads the next value into the field of this name, and says whether there is such a field.
    fn read<'de, A: MapAccess<'de>>(&mut self, name: &str, record: &mut A) -> Result<bool, A::Error>;
}

/// Implements [`Fields`]. Each field is `required` or `optional`, and may be stored `as` another name. One `in` an `OrdMap` is read as by [`read_map`].
/// Any `parts` follow them.
macro_rules! stored_fields {
    ($part:ident { $($need:ident $field:ident $(as $name:literal)? $(in $read:ident)?,)* } $(parts { $($inner:ident: $kind:ty,)* })?) => {
        impl $crate::stored::Fields for $part {
            fn list(names: &mut Vec<(&'static str, bool)>) {
                $(names.push((stored_fields!(@name $field $($name)?), stored_fields!(@$need)));)*
                $($(<$kind>::list(names);)*)?
            }

            fn write<S: serde::ser::SerializeStruct>(&self, record: &mut S) -> Result<(), S::Error> {
                let Self { $($field,)* $($($inner,)*)? } = self;
                $(record.serialize_field(stored_fields!(@name $field $($name)?), $field)?;)*
                $($($inner.write(record)?;)*)?
                Ok(())
            }

            fn read<'de, A: serde::de::MapAccess<'de>>(&mut self, name: &str, record: &mut A) -> Result<bool, A::Error> {
                match name {
                    $(stored_fields!(@name $field $($name)?) => self.$field = stored_fields!(@value record $($read)?),)*
                    _ => return Ok($($(self.$inner.read(name, record)? ||)*)? false),
                }
                Ok(true)
            }
        }
    };
    (@name $field:ident) => { stringify!($field) };
    (@name $field:ident $name:literal) => { $name };
    (@required) => { true };
    (@optional) => { false };
    (@value $record:ident) => { $record.next_value()? };
    (@value $record:ident OrdMap) => { $record.next_value::<std::collections::BTreeMap<_, _>>().map($crate::stored::to_map)? };
}
pub(crate) use stored_fields;

stored_fields!(Catalog {
    required cluster,
    required revision,
} parts {
    members: crate::Members,
    files: crate::Files,
    inputs: crate::Inputs,
    drafts: crate::Drafts,
    runs: crate::Runs,
    settings: crate::Settings,
});

static FIELDS: LazyLock<(Vec<&str>, Vec<bool>)> = LazyLock::new(|| {
    let mut fields = Vec::new();
    Catalog::list(&mut fields);
    fields.into_iter().unzip()
});

impl Serialize for Catalog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut record = serializer.serialize_struct("Catalog", FIELDS.0.len())?;
        self.write(&mut record)?;
        record.end()
    }
}

impl<'de> Deserialize<'de> for Catalog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_struct("Catalog", &FIELDS.0, Record)
    }
}

struct Record;

impl<'de> Visitor<'de> for Record {
    type Value = Catalog;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a catalog")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut record: A) -> Result<Catalog, A::Error> {
        let (mut catalog, mut found) = (Catalog::default(), BTreeSet::new());
        while let Some(name) = record.next_key::<String>()? {
            if !catalog.read(&name, &mut record)? {
                record.next_value::<IgnoredAny>()?;
            }
            found.insert(name);
        }
        let mut fields = FIELDS.0.iter().zip(&FIELDS.1);
        let missing = fields.find(|(name, is_required)| **is_required && !found.contains(**name));
        missing.map_or(Ok(catalog), |(name, _)| Err(de::Error::missing_field(name)))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, values: A) -> Result<Catalog, A::Error> {
        self.visit_map(ByPosition { names: FIELDS.0.iter(), values })
    }
}

/// Gives the values of a record without names their names.
struct ByPosition<A> {
    names: std::slice::Iter<'static, &'static str>,
    values: A,
}

impl<'de, A: SeqAccess<'de>> MapAccess<'de> for ByPosition<A> {
    type Error = A::Error;

    fn next_key_seed<K: de::DeserializeSeed<'de>>(&mut self, seed: K) -> Result<Option<K::Value>, A::Error> {
        self.names.next().map(|name| seed.deserialize(de::value::StrDeserializer::new(name))).transpose()
    }

    fn next_value_seed<V: de::DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.values.next_element_seed(seed)?.ok_or_else(|| de::Error::custom("the catalog lacks a field"))
    }
}

/// Left to itself an `OrdMap` reserves room for as many entries as the bytes claim, and so can abort the process.
pub fn read_map<'de, D, K, V>(bytes: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::deserialize(bytes).map(to_map)
}

pub(crate) fn to_map<K: Ord + Clone, V: Clone>(map: BTreeMap<K, V>) -> OrdMap<K, V> {
    map.into_iter().collect()
}

/// Keeps an `Arc<[u8]>` as a string of bytes, and not as a list of numbers.
pub(crate) mod shared_bytes {
    use std::sync::Arc;

    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u8]>, D::Error> {
        serde_bytes::deserialize::<Vec<u8>, D>(deserializer).map(Arc::from)
    }
}
