//! Rows in aligned columns, for a person to read.

use comfy_table::{CellAlignment, Table, TableComponent, presets};

/// A table with a line under its headings. Columns of figures are set flush right.
pub fn table(headings: &[impl AsRef<str>], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let rows: Vec<Vec<String>> = rows.into_iter().collect();
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_style(TableComponent::HeaderLines, '─');
    table.set_header(headings.iter().map(|heading| harmless(heading.as_ref())));
    table.add_rows(rows.iter().map(|row| row.iter().map(|cell| harmless(cell))));
    for (index, column) in table.column_iter_mut().enumerate() {
        column.set_padding((if index == 0 { 0 } else { 2 }, 0));
        if rows.iter().all(|row| row.get(index).is_none_or(|cell| is_figure(cell))) {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// Such as `1,024`, `0.25` or `3.10 GiB`.
fn is_figure(cell: &str) -> bool {
    let number = cell.split(' ').next().unwrap_or_default();
    number.replace(',', "").parse::<f64>().is_ok() || matches!(cell, "" | "-")
}

/// Data must not be able to give orders to the terminal.
fn harmless(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}

#[test]
fn figures_stand_right_and_text_left() {
    let rows = [["a\x1b", "7"], ["long", "1,024"]].map(|row| row.map(String::from).to_vec());
    assert_eq!(table(&["name", "n"], rows), "name      n\n───────────\na\u{fffd}        7\nlong  1,024");
}
