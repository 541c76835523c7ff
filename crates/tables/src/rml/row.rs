//! Lists of strings that are filled again for each row, and so allocate nothing.

use std::ops::Range;

/// Some strings.
#[derive(Default)]
pub struct Texts {
    /// Whatever follows the last of them is the start of the next.
    pub text: String,
    ends: Vec<usize>,
}

impl Texts {
    pub fn clear(&mut self) {
        self.text.clear();
        self.ends.clear();
    }

    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Makes a string of what has been added to the text.
    pub fn end(&mut self) {
        self.ends.push(self.text.len());
    }

    pub fn push(&mut self, text: &str) {
        self.text.push_str(text);
        self.end();
    }

    pub fn get(&self, position: usize) -> &str {
        &self.text[position.checked_sub(1).map_or(0, |it| self.ends[it])..self.ends[position]]
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|position| self.get(position))
    }
}

/// The values of one row, for each reference to its table in turn.
#[derive(Default)]
pub struct Row {
    /// Its place among the rows of all files of its table.
    pub number: u64,
    pub values: Texts,
    /// For each value, the name in XML Schema of the datatype that it has by itself, or nothing for a string.
    pub datatypes: Vec<&'static str>,
    ends: Vec<usize>,
}

impl Row {
    pub fn begin(&mut self, number: u64) {
        self.number = number;
        self.values.clear();
        self.datatypes.clear();
        self.ends.clear();
    }

    /// Adds a value of the current reference, unless it is one of the `nulls`.
    pub fn push(&mut self, value: &str, datatype: &'static str, nulls: &[String]) {
        if !nulls.iter().any(|it| it == value) {
            self.values.push(value);
            self.datatypes.push(datatype);
        }
    }

    /// Goes on to the next reference.
    pub fn end_reference(&mut self) {
        self.ends.push(self.values.len());
    }

    /// The positions of the values of a reference.
    pub fn of(&self, reference: usize) -> Range<usize> {
        reference.checked_sub(1).map_or(0, |it| self.ends[it])..self.ends[reference]
    }
}
