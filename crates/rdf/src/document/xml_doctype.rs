//! Reads an XML document's own DOCTYPE, and writes it anew with only the entities that count.
//!
//! The parsers take whatever looks like the declaration of an entity for one, even in a comment, and pass over all else.

use hashbrown::HashSet;
use quick_xml::escape::{resolve_xml_entity, unescape};

const MALFORMED: &str = "the DOCTYPE is malformed, or has an unpaired < or > in a comment or in quotes";

/// `doctype`, which is without `<!DOCTYPE` and `>`, as a whole DOCTYPE in which each entity is declared once, in double quotes.
pub fn rewritten(doctype: &str) -> Result<String, String> {
    let (mut output, mut declared) = (String::from("<!DOCTYPE d ["), HashSet::new());
    let (_, subset) = words_before('[', doctype)?;
    let mut rest = subset.unwrap_or("]").trim();
    while rest != "]" {
        rest = if let Some(comment) = rest.strip_prefix("<!--") {
            comment.split_once("-->").ok_or(MALFORMED)?.1
        } else if rest.starts_with("<?") {
            rest.split_once("?>").ok_or(MALFORMED)?.1
        } else if rest.starts_with('%') {
            return Err("a parameter entity is not read. Write out what it stands for".into());
        } else {
            let (words, after) = words_before('>', rest)?;
            match words[..] {
                ["<!ENTITY", "%", ..] | ["<!ELEMENT" | "<!NOTATION", ..] => {}
                // The first declaration is binding.
                ["<!ENTITY", name, ..] if resolve_xml_entity(name).is_some() || !declared.insert(name) => {}
                ["<!ENTITY", _, "SYSTEM" | "PUBLIC", _, ..] => {
                    return Err("an external ENTITY is never opened. Put the entity's text in its place".into());
                }
                ["<!ENTITY", name, value] if value.starts_with(['"', '\'']) && !name.contains('<') => {
                    let text = with_characters(&value[1..value.len() - 1])?;
                    // One with markup stays undeclared, since the parsers would take that for text.
                    if !text.contains('<') {
                        let text = text.replace('"', "&#34;").replace('>', "&#62;");
                        output += &format!("<!ENTITY {name} \"{text}\">");
                    }
                }
                ["<!ATTLIST", _, ref attributes @ ..] => {
                    if !attributes.chunks(3).all(|it| matches!(it, [_, "CDATA", "#IMPLIED" | "#REQUIRED"])) {
                        return Err("the defaults and types of an ATTLIST are not read. Write the attributes out, as \
                            `xmllint --dtdattr --dropdtd --noent` does"
                            .into());
                    }
                }
                _ => return Err(MALFORMED.into()),
            }
            after.ok_or(MALFORMED)?
        }
        .trim_start();
    }
    Ok(output + "]>")
}

/// The words and quoted texts before `end`, and what follows that if it is there.
fn words_before(end: char, mut text: &str) -> Result<(Vec<&str>, Option<&str>), &'static str> {
    let mut words = Vec::new();
    loop {
        text = text.trim_start();
        let bytes = match text.chars().next() {
            None => return Ok((words, None)),
            Some(first) if first == end => return Ok((words, Some(&text[1..]))),
            Some(quote @ ('"' | '\'')) => text[1..].find(quote).ok_or(MALFORMED)? + 2,
            Some(_) => text
                .find(|it: char| it.is_whitespace() || [end, '"', '\''].contains(&it))
                .unwrap_or(text.len()),
        };
        words.push(&text[..bytes]);
        text = &text[bytes..];
    }
}

/// References to characters are replaced where an entity is declared, and what comes of that is read again where it is used.
fn with_characters(mut value: &str) -> Result<String, String> {
    let mut text = String::new();
    while let Some(start) = value.find("&#") {
        let end = start + value[start..].find(';').ok_or(MALFORMED)? + 1;
        text += &value[..start];
        text += &unescape(&value[start..end]).map_err(|error| error.to_string())?;
        value = &value[end..];
    }
    Ok(text + value)
}
