//! A value keeps its digits and its zone, or is refused.

use parquet::data_type::{DataType, FixedLenByteArrayType, Int96, Int96Type};
use parquet::file::metadata::KeyValue;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::XSD;
use crate::mappings::{ONE_THREAD, mapped, parquet};

/// The objects that the column `v` gives, if `more` is said of them.
fn objects(name: &str, content: &[u8], more: &str) -> Result<String, String> {
    let (formulation, reference) = if name.contains("json") { ("JSONPath", "$..v") } else { ("CSV", "v") };
    let mapping = format!(
        "[] rml:logicalSource [ rml:source [ rml:path {name:?} ] ; rml:referenceFormulation rml:{formulation} ] ; rml:subject :s ;
        rml:predicateObjectMap [ rml:predicate :p ; rml:objectMap [ rml:reference {reference:?} ; {more} ] ] ."
    );
    let lines = mapped(&mapping, &[(name, content)], ONE_THREAD).map_err(|it| it.to_string())?.0;
    Ok(lines.replace(XSD, "").replace("<x:s> <x:p> ", "").replace(" .\n", " ").trim().into())
}

/// With a row group for each value, which a null precedes.
fn stored<T: DataType>(column: &str, values: &[T::T], key: &str) -> Vec<u8> {
    let schema = parse_message_type(&format!("message m {{ optional {column}; }}")).unwrap();
    let mut file = SerializedFileWriter::new(Vec::new(), schema.into(), Default::default()).unwrap();
    for value in values.chunks(1) {
        let mut group = file.next_row_group().unwrap();
        let mut writer = group.next_column().unwrap().unwrap();
        writer.typed::<T>().write_batch(value, Some(&[0, 1]), None).unwrap();
        writer.close().unwrap();
        group.close().unwrap();
    }
    file.append_key_value_metadata(KeyValue::new(key.into(), None));
    file.into_inner().unwrap()
}

#[test]
fn a_number_of_json_keeps_its_digits() {
    for (number, more, term) in [
        ("100000000000000000001", "", "\"100000000000000000001\"^^<integer>"),
        ("100000000000000000000", "", "\"100000000000000000000\"^^<integer>"),
        ("5.40", "", "\"5.4\"^^<double>"),
        ("1e-400", "", "\"1e-400\"^^<double>"),
        ("12345678901.123456789", "rml:datatype xsd:decimal", "\"12345678901.123456789\"^^<decimal>"),
        ("-0.00005", "rml:datatype xsd:decimal", "\"-0.00005\"^^<decimal>"),
        ("1.5e17", "rml:datatype xsd:long", "\"150000000000000000\"^^<long>"),
    ] {
        let text = format!(r#"{{"w": 0.1, "a": [1, {{"v": {number} }}]}}"#);
        assert_eq!(objects("a.jsonl", text.as_bytes(), more).as_deref(), Ok(term));
    }
}

#[test]
fn a_value_must_fit_its_datatype() {
    for (datatype, bad, good, spelt) in [
        ("positiveInteger", "0", "1.0", "1"),
        ("byte", "128", "-128", "-128"),
        ("unsignedLong", &*"9".repeat(50), "18446744073709551615", "18446744073709551615"),
        ("integer", "1.000", &*"9".repeat(50), &*"9".repeat(50)),
        ("decimal", "1.2E+11", "1.20", "1.20"),
        ("dateTimeStamp", "2024-01-01T08:00:00", "2024-01-01 08:00:00+00", "2024-01-01T08:00:00+00:00"),
        ("dateTime", "2024-01-01", "2024-01-01 08:00:00", "2024-01-01T08:00:00"),
        ("gYear", "50", "1950.0", "1950"),
        ("gYearMonth", "01/02/2024", "2024-02", "2024-02"),
        ("duration", "3 days", "P3D", "P3D"),
    ] {
        let of =
            |it| objects("a.csv", format!("v\n{it}\n").as_bytes(), &format!("rml:datatype xsd:{datatype}"));
        assert!(of(bad).unwrap_err().contains("is no xsd:"));
        assert_eq!(of(good), Ok(format!("\"{spelt}\"^^<{datatype}>")));
    }
    let date = |time| {
        objects(
            "a.parquet",
            &parquet(&format!("?v\n\"1950-02-01T{time}\"^^<dateTime>")),
            "rml:datatype xsd:date",
        )
    };
    assert_eq!(date("00:00:00").as_deref(), Ok("\"1950-02-01\"^^<date>"));
    assert!(date("00:00:01").is_err() && date("00:00:00Z").is_err());
}

#[test]
fn uuids_and_old_timestamps_are_exact() {
    let uuid = 0x123e4567_e89b_12d3_a456_426614174000_u128.to_be_bytes().to_vec();
    let file = stored::<FixedLenByteArrayType>("fixed_len_byte_array(16) v (UUID)", &[uuid.into()], "");
    assert_eq!(objects("a.parquet", &file, "").as_deref(), Ok("\"123e4567-e89b-12d3-a456-426614174000\""));
    let times = [Int96::from(vec![123_456_000, 0, 2_440_588]), Int96::from(vec![0, 1, 2_440_587])];
    for (key, zone) in [("org.apache.spark.version", "Z"), ("other", "")] {
        let expected = ["1970-01-01T00:00:00.123456", "1969-12-31T00:00:04.294967296"];
        assert_eq!(
            objects("a.parquet", &stored::<Int96Type>("int96 v", &times, key), ""),
            Ok(expected.map(|it| format!("\"{it}{zone}\"^^<dateTime>")).join(" "))
        );
    }
}

#[test]
fn the_checksums_of_parquet_are_checked() {
    // pyarrow has written it, since the library writes no checksums.
    let mut file = include_bytes!("checksums.parquet").to_vec();
    assert_eq!(objects("a.parquet", &file, "").as_deref(), Ok("\"R00412\""));
    let at = file.windows(6).position(|it| it == b"R00412").unwrap();
    file[at] ^= 1;
    assert!(objects("a.parquet", &file, "").unwrap_err().contains("checksum"));
}

#[test]
fn numbers_join_by_value_and_texts_by_spelling() {
    let table = |stem: &str, key: &str| match key.strip_prefix('\'') {
        Some(text) => (format!("{stem}.csv"), format!("k\n{text}\n").into_bytes()),
        None => (format!("{stem}.parquet"), parquet(&format!("?k\n{key}\n"))),
    };
    for (one, other, links) in [
        ("12e0", "12", 1),
        ("12.0000", "12e0", 1),
        ("12e0", "12e0", 1),
        ("12e0", "'12", 1),
        ("1.50", "'1.50", 1),
        ("'1.5", "'1.50", 0),
        ("12e0", "'012", 0),
        ("120e0", "12", 0),
    ] {
        for (child, parent) in [(table("a", one), table("b", other)), (table("a", other), table("b", one))] {
            let mapping = format!(
                r#":A old:logicalSource [ old:source {:?} ] ; rr:subject :a ; rr:predicateObjectMap [ rr:predicate :p ;
                    rr:objectMap [ rr:parentTriplesMap :B ; rr:joinCondition [ rr:child "k" ; rr:parent "k" ] ] ] .
                :B old:logicalSource [ old:source {:?} ] ; rr:subject :b ."#,
                child.0, parent.0
            );
            let tables = [(&*child.0, &*child.1), (&*parent.0, &*parent.1)];
            let lines = mapped(&mapping, &tables, ONE_THREAD).unwrap().0;
            assert_eq!(lines.lines().count(), links, "{one} and {other}");
        }
    }
}

#[test]
fn a_property_without_effect_is_refused() {
    for (more, words) in [
        ("rml:null \"NULL\"", "the null \"NULL\" has no effect"),
        ("rml:graph :private", "the graph <x:private> has no effect"),
        ("<http://semweb.mmlab.be/ns/rml-target#logicalTarget> :private", "does not apply"),
    ] {
        assert!(objects("a.csv", b"v\n1\n", more).unwrap_err().contains(words));
    }
    assert!(objects("a.csv", b"v\n1\n", ":note \"x\" ; rr:inverseExpression \"{v}\"").is_ok());
}
