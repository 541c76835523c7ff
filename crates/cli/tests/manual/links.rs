//! Every link within the repository leads to a file, and to a heading if it names one.

use std::path::Path;

use regex::Regex;

use crate::page::{Page, assert_none, files, read, root};

/// As GitHub makes it.
fn anchor(heading: &str) -> String {
    heading
        .to_lowercase()
        .replace(' ', "-")
        .replace(|it: char| !it.is_alphanumeric() && !"-_".contains(it), "")
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (file, heading) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    target.exists()
        && (heading.is_empty() || Page::read(target).headings.iter().any(|(_, it)| anchor(it) == heading))
}

#[test]
fn the_links_of_every_page_lead_somewhere() {
    let mut broken = Vec::new();
    for path in files("", &["md"]) {
        let links = Page::read(&path).links.into_iter();
        let links = links.filter(|link| !link.contains(':') && !leads_somewhere(&path, link));
        broken.extend(links.map(|link| format!("{}: {link}", path.display())));
    }
    assert_none(&broken);
}

#[test]
fn the_pages_that_messages_alerts_and_comments_name_exist() {
    let mention = Regex::new(r"\b(docs|journal)/[\w/-]+\.md(#[\w-]+)?").unwrap();
    let endings =
        ["rs", "py", "js", "html", "yml", "yaml", "toml", "service", "java", "ttl", "n3", "srl", "ipynb"];
    let mut broken = Vec::new();
    for path in files("", &endings) {
        let text = read(&path);
        let links = mention.find_iter(&text).map(|it| it.as_str());
        let links = links.filter(|link| !leads_somewhere(&root().join("README.md"), link));
        broken.extend(links.map(|link| format!("{}: {link}", path.display())));
    }
    assert_none(&broken);
}

#[test]
fn the_index_lists_every_page() {
    let index = root().join("docs/README.md");
    let listed = Vec::from_iter(Page::read(&index).links.iter().map(|link| index.with_file_name(link)));
    let missing = files("docs", &["md"]).into_iter().filter(|path| *path != index && !listed.contains(path));
    assert_none(&Vec::from_iter(missing.map(|path| path.display().to_string())));
}

#[test]
fn a_missing_file_or_heading_is_noticed() {
    let index = root().join("docs/README.md");
    for (link, is_sound) in [
        ("tutorial.md#5-ask-why", true),
        ("#guides", true),
        ("tutorial.md#guides", false),
        ("none.md", false),
    ] {
        assert_eq!(leads_somewhere(&index, link), is_sound, "{link}");
    }
}
