use std::io::Write;

use parquet::file::reader::{FileReader, SerializedFileReader};
use tessera_tables::{ParquetWriter, Rows};

use crate::XSD;

fn read_back(rows: Rows, text: &str) -> Vec<String> {
    let mut writer = ParquetWriter::new(rows, Vec::new()).unwrap();
    text.as_bytes().chunks(7).for_each(|piece| writer.write_all(piece).unwrap());
    let file = SerializedFileReader::new(bytes::Bytes::from(writer.finish().unwrap())).unwrap();
    let fields = |row: parquet::record::Row| Vec::from_iter(row.get_column_iter().map(|it| it.1.to_string()));
    file.get_row_iter(None).unwrap().map(|row| fields(row.unwrap()).join(" ")).collect()
}

#[test]
fn a_column_gets_a_type_only_if_no_value_changes() {
    // (the terms of a column, what is read)
    for (terms, read) in [
        ("1 | -20 |  | \"007\"^^:int", "1 | -20 | null | 7"),
        ("\"00088222033\" | \"1\"", "\"00088222033\" | \"1\""),
        ("1 | \"a\\tb\"@en | <x:a> | _:b", "\"1\" | \"a\tb\" | \"x:a\" | \"_:b\""),
        ("1 | -2.50 | 99999999999999999999.125", "1.000 | -2.500 | 99999999999999999999.125"),
        ("1.5 | 2e0 | \"-INF\"^^:float", "1.5 | 2.0 | -inf"),
        ("9007199254740993 | 2e0", "\"9007199254740993\" | \"2e0\""),
        ("\"1_0\"^^:integer | 1", "\"1_0\" | \"1\""),
        ("\"1.5\"^^:integer", "\"1.5\""),
        ("\"inf\"^^:double", "\"inf\""),
        ("true | \"0\"^^:boolean", "true | false"),
        ("\"1969-12-31\"^^:date | \"2024-02-29\"^^:date", "1969-12-31 | 2024-02-29"),
        ("\"2024-02-29+01:00\"^^:date", "\"2024-02-29+01:00\""),
        ("\"2024-01-01T01:00:00.5+01:00\"^^:dateTime", "2024-01-01 00:00:00.500000 +00:00"),
        ("\"2024-01-01T00:00:00.0000001Z\"^^:dateTime", "\"2024-01-01T00:00:00.0000001Z\""),
        (
            "\"2024-01-01T00:00:00Z\"^^:dateTime | \"2024-01-01T00:00:00\"^^:dateTime",
            "\"2024-01-01T00:00:00Z\" | \"2024-01-01T00:00:00\"",
        ),
    ] {
        let in_full = |term: &str| match term.split_once("^^:") {
            Some((text, datatype)) => format!("{text}^^<{XSD}{datatype}>\n"),
            None => format!("{term}\n"),
        };
        let text = format!("?x\n{}", String::from_iter(terms.split(" | ").map(in_full)));
        assert_eq!(read_back(Rows::Solutions, &text).join(" | "), read, "{terms}");
    }
    assert_eq!(read_back(Rows::Solutions, "false"), ["false"]);
    assert!(read_back(Rows::Solutions, "?a\t?b\n").is_empty());
}

#[test]
fn a_quad_keeps_its_terms_whole() {
    let text = format!(
        "_:s <x:p> \"a \\\" <b> .\"@en <x:g> .\n<x:s> <x:p> \"02\"^^<{XSD}int> .\n<x:s> <x:p> _:o <x:g> .\n"
    );
    assert_eq!(
        read_back(Rows::Quads, &text),
        [
            r#""_:s" "x:p" "a " <b> ." "http://www.w3.org/1999/02/22-rdf-syntax-ns#langString" "en" "x:g" null null null null null null"#,
            r#""x:s" "x:p" "02" "http://www.w3.org/2001/XMLSchema#int" null null 2 2.0 null null null null"#,
            r#""x:s" "x:p" "_:o" null null "x:g" null null null null null null"#,
        ]
    );
}

#[test]
fn a_decimal_of_any_length_has_a_number() {
    let text = format!("<x:s> <x:p> \"0.5{}1\"^^<{XSD}decimal> .\n", "0".repeat(50));
    assert!(read_back(Rows::Quads, &text)[0].ends_with("null 0.5 null null null null"));
}
