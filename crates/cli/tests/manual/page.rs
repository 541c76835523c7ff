//! The repository's files, and the parts of a Markdown page that are checked.

use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{CodeBlockKind, Event, Options, Parser, Tag, TagEnd};
use walkdir::WalkDir;

pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

pub fn read(path: impl AsRef<Path>) -> String {
    let path = root().join(path);
    fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// The files below a folder that have one of these endings, less those that tools have made or fetched.
pub fn files(folder: &str, endings: &[&str]) -> Vec<PathBuf> {
    let is_foreign = |name: &str| {
        ["target", "vendor", "node_modules", "site-packages"].contains(&name)
            || name.starts_with('.') && name != ".ci"
    };
    let entries = WalkDir::new(root().join(folder)).min_depth(1).sort_by_file_name().into_iter();
    let entries = entries.filter_entry(|entry| !is_foreign(&entry.file_name().to_string_lossy()));
    let paths = entries.map(|entry| entry.unwrap().into_path());
    paths.filter(|path| endings.iter().any(|ending| path.extension() == Some(ending.as_ref()))).collect()
}

#[derive(Default)]
pub struct Page {
    /// Each with its level.
    pub headings: Vec<(usize, String)>,
    /// The targets of links and pictures.
    pub links: Vec<String>,
    pub inline_code: Vec<String>,
    /// Each with what follows its opening fence.
    blocks: Vec<(String, String)>,
}

impl Page {
    pub fn read(path: impl AsRef<Path>) -> Self {
        let (mut page, mut text, mut fence) = (Self::default(), String::new(), String::new());
        for event in Parser::new_ext(&read(path), Options::ENABLE_TABLES) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    page.links.push(dest_url.to_string());
                }
                Event::Start(Tag::Heading { .. }) => text.clear(),
                Event::Start(Tag::CodeBlock(CodeBlockKind::Fenced(kind))) => {
                    (text, fence) = (String::new(), kind.to_string());
                }
                Event::Text(more) => text += &more,
                Event::Code(code) => {
                    text.extend(["`", &code, "`"]);
                    page.inline_code.push(code.to_string());
                }
                Event::End(TagEnd::Heading(level)) => page.headings.push((level as usize, text.clone())),
                Event::End(TagEnd::CodeBlock) => page.blocks.push((std::mem::take(&mut fence), text.clone())),
                _ => {}
            }
        }
        page
    }

    /// The lines of all blocks whose fence says just this.
    pub fn lines_of(&self, kind: &str) -> impl Iterator<Item = &str> {
        self.blocks.iter().filter(move |(fence, _)| fence == kind).flat_map(|(_, text)| text.lines())
    }
}

#[track_caller]
pub fn assert_none(problems: &[String]) {
    assert!(problems.is_empty(), "\n{}\n", problems.join("\n"));
}
