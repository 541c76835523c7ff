//! Reads an XML document's own DOCTYPE, and writes it anew with only the entities that count.
//!
//! The parsers take whatever looks like the declaration of an entity for one, even in a comment, and pass over all else.

use hashbrown::{HashMap, HashSet};
use quick_xml::escape::{resolve_xml_entity, unescape};

const MALFORMED: &str = "the DOCTYPE is malformed, or has an unpaired < or > in a comment or in quotes";

/// `doctype`, which is without `<!DOCTYPE` and `>`, as a whole DOCTYPE in which each entity is declared once, in double quotes,
/// and after those that it uses.
pub fn rewritten(doctype: &str) -> Result<String, String> {
    let (mut entities, mut declared) = (Vec::new(), HashSet::new());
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
                        entities.push((name, text.replace('"', "&#34;").replace('>', "&#62;")));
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
    let declarations = in_order_of_use(&entities).map(|(name, text)| format!("<!ENTITY {name} \"{text}\">"));
    Ok(format!("<!DOCTYPE d [{}]>", String::from_iter(declarations)))
}

/// XML expands an entity where it is used, and the parsers where it is declared. So each must follow those in its text.
/// One that cannot be expanded, since it leads to itself or to none, is left out, and is an error only where it is used.
fn in_order_of_use<'a>(entities: &'a [(&'a str, String)]) -> impl Iterator<Item = &'a (&'a str, String)> {
    let (mut users, mut awaited) = (HashMap::<_, Vec<_>>::new(), vec![0; entities.len()]);
    for (index, (_, text)) in entities.iter().enumerate() {
        for reference in text.split('&').skip(1) {
            let name = reference.split_once(';').map_or("", |(name, _)| name);
            if unescape(&format!("&{name};")).is_err() {
                users.entry(name).or_default().push(index);
                awaited[index] += 1;
            }
        }
    }
    let mut ready = Vec::from_iter((0..entities.len()).filter(|&index| awaited[index] == 0));
    std::iter::from_fn(move || {
        let entity = &entities[ready.pop()?];
        for user in users.remove(entity.0).unwrap_or_default() {
            awaited[user] -= 1;
            ready.extend((awaited[user] == 0).then_some(user));
        }
        Some(entity)
    })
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
