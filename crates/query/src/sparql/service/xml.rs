//! Reads another endpoint's solutions in XML.
//!
//! `sparesults` takes the end of its input for the end of the document, and trims the spaces around a literal.

use std::io::{BufReader, Read};

use quick_xml::Reader;
use quick_xml::escape::unescape;
use quick_xml::events::{BytesStart, Event};

use super::solution::{Result, Solution, Take, WrittenTerm};

/// Fails unless `body` has a whole document.
pub(super) fn read(body: impl Read, take: Take) -> Result<()> {
    let mut solutions = XmlSolutions::start(body)?;
    while let Some(solution) = solutions.solution()? {
        take(solution)?;
    }
    Ok(())
}

struct XmlSolutions<R> {
    reader: Reader<BufReader<R>>,
    buffer: Vec<u8>,
}

impl<R: Read> XmlSolutions<R> {
    /// Reads up to the first solution.
    fn start(body: R) -> Result<Self> {
        let mut this = Self { reader: Reader::from_reader(BufReader::new(body)), buffer: Vec::new() };
        this.reader.config_mut().expand_empty_elements = true;
        this.child("sparql")?;
        let head = this.child("head")?.ok_or("it has no <head>")?;
        this.reader.read_to_end_into(head.name(), &mut this.buffer)?;
        this.child("results")?.ok_or("it has no <results>")?;
        Ok(this)
    }

    /// Gives `None` once, when the document has been closed.
    fn solution(&mut self) -> Result<Option<Solution>> {
        if self.child("result")?.is_none() {
            return self.close().map(|()| None);
        }
        let mut solution = Solution::new();
        while let Some(binding) = self.child("binding")? {
            let name = attribute(&binding, "name")?.ok_or("a <binding> has no name")?;
            solution.extend(self.term()?.map(|term| (name, term)));
        }
        Ok(Some(solution))
    }

    /// Reads the rest of a binding.
    fn term(&mut self) -> Result<Option<WrittenTerm>> {
        let Some(element) = self.any_child()? else { return Ok(None) };
        let (kind, text) = (str::from_utf8(element.local_name().into_inner())?.to_owned(), self.text()?);
        let value = if kind == "literal" { text } else { text.trim().to_owned() };
        let (language, datatype) = (attribute(&element, "xml:lang")?, attribute(&element, "datatype")?);
        self.close().map(|()| Some(WrittenTerm { kind, value, language, datatype }))
    }

    /// Reads the rest of an element that has no children.
    fn text(&mut self) -> Result<String> {
        let with_line_feeds =
            |raw: &[u8]| str::from_utf8(raw).map(|it| it.replace("\r\n", "\n").replace('\r', "\n"));
        let mut text = String::new();
        loop {
            match self.event()? {
                Event::Text(part) => text += &unescape(&with_line_feeds(&part)?)?,
                Event::CData(part) => text += &with_line_feeds(&part)?,
                Event::Start(element) => return Err(unexpected(&element)),
                Event::End(_) => return Ok(text),
                _ => {}
            }
        }
    }

    /// Reads the end of the element that is open.
    fn close(&mut self) -> Result<()> {
        self.any_child()?.map_or(Ok(()), |element| Err(unexpected(&element)))
    }

    fn child(&mut self, name: &str) -> Result<Option<BytesStart<'static>>> {
        match self.any_child()? {
            Some(other) if other.local_name().as_ref() != name.as_bytes() => Err(unexpected(&other)),
            child => Ok(child),
        }
    }

    /// Opens the next child of the element that is open, or else closes that.
    fn any_child(&mut self) -> Result<Option<BytesStart<'static>>> {
        loop {
            match self.event()? {
                Event::Start(element) => return Ok(Some(element.into_owned())),
                Event::End(_) => return Ok(None),
                Event::Text(text) if !text.trim_ascii().is_empty() => {
                    return Err(format!("unexpected text: {:.200}", text.unescape()?).into());
                }
                _ => {}
            }
        }
    }

    fn event(&mut self) -> Result<Event<'_>> {
        self.buffer.clear();
        match self.reader.read_event_into(&mut self.buffer)? {
            Event::Eof => Err("it ends before </sparql>".into()),
            event => Ok(event),
        }
    }
}

fn attribute(element: &BytesStart, name: &str) -> Result<Option<String>> {
    let Some(found) = element.try_get_attribute(name)? else { return Ok(None) };
    Ok(Some(unescape(str::from_utf8(&found.value)?)?.into_owned()))
}

fn unexpected(element: &BytesStart) -> Box<dyn std::error::Error> {
    format!("unexpected <{}>", String::from_utf8_lossy(element.name().as_ref())).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    const ANSWER: &str = r#"<?xml version="1.0"?>
        <sparql xmlns="http://www.w3.org/2005/sparql-results#"><head><variable name="x"/><link href="a"/></head>
        <results ordered="true"><result/>
          <result><binding name="x"> <uri>e:a&amp;b</uri> </binding><binding name="y"><bnode>nodeID://b</bnode></binding></result>
          <result><binding name="x"><literal xml:lang="EN"> a <!-- --> <![CDATA[<&>]]>&#13; </literal></binding></result>
          <result><binding name="x"><literal datatype="e:d"/></binding></result>
        </results></sparql>"#;

    fn read(answer: &str) -> Result<Vec<String>> {
        let mut blank_nodes = [("nodeID://b".to_owned(), oxrdf::BlankNode::new("b")?)].into();
        let mut lines = Vec::new();
        super::read(answer.as_bytes(), &mut |solution| {
            let bindings = solution
                .iter()
                .map(|(name, it)| Ok(format!("?{name}={}", it.term(&mut blank_nodes)?.parsed())));
            lines.push(bindings.collect::<Result<String>>()?);
            Ok(())
        })?;
        Ok(lines)
    }

    #[test]
    fn terms_are_read_exactly() {
        let expected = ["", "?x=<e:a&b>?y=_:b", r#"?x=" a  <&>\r "@en"#, r#"?x=""^^<e:d>"#];
        assert_eq!(read(ANSWER).unwrap(), expected);
    }

    #[test]
    fn no_part_of_an_answer_passes_for_the_whole() {
        (0..ANSWER.len()).for_each(|end| assert!(read(&ANSWER[..end]).is_err(), "{}", &ANSWER[..end]));
    }
}
