//! Random tables, as several programs write them, give their own values or a refusal that names a line.

use std::collections::BTreeSet;

use fastrand::Rng;

use crate::mappings::{ONE_THREAD, mapped};

const COLUMNS: [&str; 3] = ["id", "text", "ward"];
const PIECES: [&str; 12] =
    ["nail", "5\"", "\"Big\"", "\"cannot", " ", "Zoë", "sleep", "a", ",", "|", "\t", "\n"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Quoting {
    /// Excel, pandas, DuckDB and the CSV of PostgreSQL.
    WhereNeeded,
    /// R.
    Always,
    /// Spark.
    WithBackslash,
    /// The text of PostgreSQL, and sqlite3. A value has no delimiter and no line break.
    Never,
}

fn cell(value: &str, delimiter: char, quoting: Quoting) -> String {
    match (quoting, value.contains([delimiter, '"', '\n'])) {
        (Quoting::Always, _) | (Quoting::WhereNeeded, true) => format!("\"{}\"", value.replace('"', "\"\"")),
        (Quoting::WithBackslash, true) => format!("\"{}\"", value.replace('"', "\\\"")),
        _ => value.to_owned(),
    }
}

fn triples(table: &[u8], source: &str) -> Result<BTreeSet<String>, String> {
    let property = |name| format!("[ rml:predicate :{name} ; rml:objectMap [ rml:reference '{name}' ] ]");
    let mapping = format!(
        ":Rows rml:logicalSource [ rml:source [ rml:path 'a.txt' {source} ] ; rml:referenceFormulation rml:CSV ] ;
           rml:subjectMap [ rml:template 'x:{{id}}' ] ; rml:predicateObjectMap {}, {} .",
        property("text"),
        property("ward")
    );
    let (lines, _) = mapped(&mapping, &[("a.txt", table)], ONE_THREAD).map_err(|it| it.to_string())?;
    Ok(lines.lines().map(str::to_owned).collect())
}

fn triples_of(rows: &[[String; 3]]) -> BTreeSet<String> {
    let line = |row: &[String; 3], at: usize| {
        format!("<x:{}> <x:{}> {} .", row[0], COLUMNS[at], oxrdf::Literal::from(row[at].as_str()))
    };
    rows.iter().flat_map(|row| [line(row, 1), line(row, 2)]).collect()
}

#[test]
fn a_table_gives_its_values_or_is_refused() {
    let mut refused = 0;
    for seed in 0..1500 {
        let mut rng = Rng::with_seed(seed);
        let delimiter = rng.choice([',', '|', '\t']).unwrap();
        let quoting = rng
            .choice([Quoting::WhereNeeded, Quoting::Always, Quoting::WithBackslash, Quoting::Never])
            .unwrap();
        let (size, end) = (rng.usize(1..7), rng.choice(["\n", "\r\n"]).unwrap());
        let mut value = || loop {
            let text = String::from_iter((0..rng.usize(1..3)).map(|_| rng.choice(PIECES).unwrap()));
            // Nothing tells a value that begins and ends with a quote from a quoted one.
            let is_quoted = text.starts_with('"') && text.ends_with('"');
            if quoting != Quoting::Never || !(text.contains([delimiter, '\n']) || is_quoted) {
                return text;
            }
        };
        let rows = Vec::from_iter((0..size).map(|id| [id.to_string(), value(), value()]));
        let line = |row: &[String; 3]| {
            row.each_ref().map(|it| cell(it, delimiter, quoting)).join(&delimiter.to_string()) + end
        };
        let text = String::from_iter([COLUMNS.map(str::to_owned)].iter().chain(&rows).map(line));
        match triples(text.as_bytes(), "") {
            Ok(found) => assert_eq!(found, triples_of(&rows), "seed {seed}: {text}"),
            Err(why) => {
                assert!(why.contains("a.txt: line "), "seed {seed}: {why}");
                let is_ambiguous = quoting == Quoting::WhereNeeded && why.contains("would be a row too");
                assert!(
                    is_ambiguous || matches!(quoting, Quoting::WithBackslash | Quoting::Never),
                    "seed {seed}: {why}"
                );
                refused += 1;
            }
        }
    }
    assert!((100..750).contains(&refused), "{refused}");
}

#[test]
fn quotes_are_followed_through_a_long_table() {
    let rows = Vec::from_iter(
        (0..60_000).map(|id| [id.to_string(), "a \"\"b\",\n".repeat(id % 5), "5\"".to_owned()]),
    );
    let lines = rows.iter().map(|it| format!("{},{},{}\n", it[0], cell(&it[1], ',', Quoting::Always), it[2]));
    let text = String::from("id,text,ward\n") + &String::from_iter(lines);
    assert!(triples(text.as_bytes(), "").unwrap() == triples_of(&rows));
    let refusal = triples(format!("{text}7,\"Big\" Joe,a\n").as_bytes(), "").unwrap_err();
    assert!(refusal.contains(&format!("line {}: a field begins", text.lines().count() + 1)), "{refusal}");
}

#[test]
fn a_repeated_header_and_quotes_after_a_space_are_refused() {
    for (text, cause) in [
        ("id,text,ward\n1,a,b\nid,text,ward\n2,c,d\n", "line 3: it repeats the header"),
        ("\u{feff}id,text,ward\n1,a,b\n\u{feff}id,text,ward\n", "line 3: it repeats the header"),
        ("id, text, ward\n1, \"Ann Lee\", b\n", "line 2: a field begins with a quote after a space"),
    ] {
        let refusal = triples(text.as_bytes(), "").unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}

#[test]
fn a_byte_order_mark_overrules_the_encoding() {
    let found = triples("\u{feff}id,text,ward\n1,Müller,a\n".as_bytes(), "; rml:encoding 'windows-1252'");
    assert_eq!(found.unwrap(), triples_of(&[["1", "Müller", "a"].map(str::to_owned)]));
    let mixed = triples(b"\xef\xbb\xbfid,text,ward\n1,M\xfcller,a\n", "; rml:encoding 'windows-1252'");
    assert!(mixed.unwrap_err().contains("it is not UTF-8"));
}

#[test]
fn a_last_cell_may_end_with_a_line_break() {
    let found = triples(b"id,text,ward\n1,a,\"b\n\"\n", "");
    assert_eq!(found.unwrap(), triples_of(&[["1", "a", "b\n"].map(str::to_owned)]));
}

#[test]
fn the_only_column_that_is_named_is_found_between_tabs() {
    let mapping = ":Rows rml:logicalSource [ rml:source [ rml:path 'a.txt' ] ; rml:referenceFormulation rml:CSV ] ;
        rml:subjectMap [ rml:template 'x:{id}' ] ; rml:predicateObjectMap [ rml:predicate :p ; rml:object :o ] .";
    for text in ["\tid\n0\t00412\n", "id\t\n00412\t\n"] {
        assert_eq!(
            mapped(mapping, &[("a.txt", text.as_bytes())], ONE_THREAD).unwrap().0,
            "<x:00412> <x:p> <x:o> .\n"
        );
    }
}
