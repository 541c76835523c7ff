//! Reads another endpoint's solutions in JSON, one at a time.
//!
//! `sparesults` refuses a key after the solutions, which QLever writes, and the labels of Virtuoso's blank nodes.

use std::fmt;
use std::io::{BufReader, Read};

use serde::Deserializer;
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};

use super::solution::{self, Take};

/// Fails unless `body` is one whole document. Gives the number of solutions that the endpoint found, if it says so as QLever does.
pub(super) fn read(body: impl Read, take: Take) -> solution::Result<Option<u64>> {
    let mut json = serde_json::Deserializer::from_reader(BufReader::new(body));
    let total = Solutions { path: &["results", "bindings"], take }.deserialize(&mut json)?;
    json.end()?;
    Ok(total)
}

/// A value that has the array of solutions under the keys of `path`.
struct Solutions<'a> {
    path: &'static [&'static str],
    take: Take<'a>,
}

impl<'de> DeserializeSeed<'de> for Solutions<'_> {
    type Value = Option<u64>;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<Self::Value, D::Error> {
        if self.path.is_empty() { json.deserialize_seq(self) } else { json.deserialize_map(self) }
    }
}

impl<'de> Visitor<'de> for Solutions<'_> {
    type Value = Option<u64>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("SPARQL results")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let (wanted, mut is_found, mut total) = (self.path[0], false, None);
        while let Some(key) = map.next_key::<String>()? {
            if (wanted, &*key) == ("results", "meta") {
                total = map.next_value::<serde_json::Value>()?["result-size-total"].as_u64();
            } else if key != wanted {
                map.next_value::<IgnoredAny>()?;
            } else if std::mem::replace(&mut is_found, true) {
                return Err(Error::duplicate_field(wanted));
            } else {
                map.next_value_seed(Solutions { path: &self.path[1..], take: self.take })?;
            }
        }
        if is_found { Ok(total) } else { Err(Error::missing_field(wanted)) }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut solutions: A) -> Result<Self::Value, A::Error> {
        while let Some(solution) = solutions.next_element()? {
            (self.take)(solution).map_err(Error::custom)?;
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: &str = r#"{"results": {"ordered": true, "bindings": [{}, {"x": {"value": "nodeID://b1", "type": "bnode"}}], "more": [1]},
        "head": {"vars": ["x"]}, "meta": {"results": {"bindings": [{}]}}}"#;

    fn count(answer: &str) -> solution::Result<usize> {
        let mut count = 0;
        read(answer.as_bytes(), &mut |_| {
            count += 1;
            Ok(())
        })?;
        Ok(count)
    }

    #[test]
    fn other_keys_may_stand_anywhere() {
        assert_eq!(count(ANSWER).unwrap(), 2);
    }

    #[test]
    fn nothing_else_passes_for_a_whole_answer() {
        let others = [r#"{"head": {}, "boolean": true}"#, r#"{"results": {}}"#, &format!("{ANSWER} Error")];
        for answer in (0..ANSWER.len()).map(|end| &ANSWER[..end]).chain(others) {
            assert!(count(answer).is_err(), "{answer}");
        }
    }
}
