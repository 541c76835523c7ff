//! Reads another endpoint's solutions in XML.
//!
//! `sparesults` takes the end of its input for the end of the document, and trims the spaces around a literal.

use std::io::{BufReader, Read};

use oxrdf::{BlankNode, Literal, NamedNode, Term, Variable};
use quick_xml::Reader;
use quick_xml::escape::unescape;
use quick_xml::events::{BytesStart, Event};
use sparesults::QuerySolution;

pub(super) type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

pub(super) struct XmlSolutions<R> {
    reader: Reader<BufReader<R>>,
    buffer: Vec<u8>,
}

impl<R: Read> XmlSolutions<R> {
    /// Reads up to the first solution.
    pub fn start(body: R) -> Result<Self> {
        let mut this = Self { reader: Reader::from_reader(BufReader::new(body)), buffer: Vec::new() };
        this.reader.config_mut().expand_empty_elements = true;
        this.child("sparql")?;
        let head = this.child("head")?.ok_or("it has no <head>")?;
        this.reader.read_to_end_into(head.name(), &mut this.buffer)?;
        this.child("results")?.ok_or("it has no <results>")?;
        Ok(this)
    }

    /// Gives `None` once, when the document has been closed.
    pub fn solution(&mut self) -> Result<Option<QuerySolution>> {
        if self.child("result")?.is_none() {
            return self.close().map(|()| None);
        }
        let (mut variables, mut terms) = (Vec::new(), Vec::new());
        while let Some(binding) = self.child("binding")? {
            variables.push(Variable::new(attribute(&binding, "name")?.ok_or("a <binding> has no name")?)?);
            terms.push(self.term()?);
        }
        Ok(Some((variables, terms).into()))
    }

    /// Reads the rest of a binding.
    fn term(&mut self) -> Result<Option<Term>> {
        let Some(element) = self.any_child()? else { return Ok(None) };
        let text = self.text()?;
        let term = match element.local_name().as_ref() {
            b"uri" => NamedNode::new(text.trim())?.into(),
            b"bnode" if text.trim().is_empty() => BlankNode::default().into(),
            b"bnode" => BlankNode::new(text.trim())?.into(),
            b"literal" => match (attribute(&element, "xml:lang")?, attribute(&element, "datatype")?) {
                (Some(language), _) => Literal::new_language_tagged_literal(text, language)?.into(),
                (None, Some(datatype)) => Literal::new_typed_literal(text, NamedNode::new(datatype)?).into(),
                (None, None) => Literal::from(text).into(),
            },
            _ => return Err(unexpected(&element)),
        };
        self.close().map(|()| Some(term))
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
          <result><binding name="x"> <uri>e:a&amp;b</uri> </binding><binding name="y"><bnode>b</bnode></binding></result>
          <result><binding name="x"><literal xml:lang="EN"> a <!-- --> <![CDATA[<&>]]>&#13; </literal></binding></result>
          <result><binding name="x"><literal datatype="e:d"/></binding></result>
        </results></sparql>"#;

    fn read(answer: &str) -> Result<Vec<String>> {
        let (mut solutions, mut lines) = (XmlSolutions::start(answer.as_bytes())?, Vec::new());
        while let Some(solution) = solutions.solution()? {
            lines.push(solution.iter().map(|(variable, term)| format!("{variable}={term}")).collect());
        }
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
