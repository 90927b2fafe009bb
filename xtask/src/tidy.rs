//! The project's own lints, which neither rustfmt nor clippy knows.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::shell;

/// A file holds one idea. Most need under half of this.
const MAX_FILE_LINES: usize = 600;

/// The shared memory, and the edges where other languages call in.
const MAY_BE_UNSAFE: [&str; 2] = ["crates/index/", "sdks/"];

/// What the protocol must not touch, or it could not be simulated.
const IMPURE: [&str; 6] = ["Instant", "SystemTime", "std::fs", "std::net", "std::thread", "rand::"];

/// What a worker must not have to carry unless it switches a feature on.
const HEAVY: [&str; 6] = ["tokio", "openraft", "hyper", "rustls", "ureq", "serde_json"];

const NOT_OURS: [&str; 4] = ["target", "node_modules", "build", "demo"];

/// Says what is wrong with a file, given its path from the root and its text.
type Rule = fn(&str, &str) -> Option<String>;

const RULES: [(&str, Rule); 8] = [
    (".rs", opens_with_its_purpose),
    (".rs", is_short),
    (".rs", keeps_unsafe_in_its_place),
    (".rs", says_why_a_test_is_ignored),
    (".rs", keeps_the_protocol_pure),
    (".rs", binds_one_name_at_a_time),
    ("Cargo.toml", is_linted_and_on_the_map),
    (".md", links_to_files_that_exist),
];

pub(crate) fn run() -> Result<()> {
    let mut complaints = Vec::from_iter(worker_is_light()?);
    for file in files(Path::new("."))? {
        let path = file.strip_prefix(".")?.to_string_lossy();
        for (_, rule) in RULES.iter().filter(|(suffix, _)| path.ends_with(suffix)) {
            let complaint = rule(&path, &fs::read_to_string(&file)?);
            complaints.extend(complaint.map(|complaint| format!("{path}: {complaint}")));
        }
    }
    ensure!(complaints.is_empty(), "house rules are broken:\n{}", complaints.join("\n"));
    Ok(())
}

fn files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if !entry.file_type()?.is_dir() {
            found.push(entry.path());
        } else if !name.starts_with('.') && !NOT_OURS.contains(&name.as_str()) {
            found.extend(files(&entry.path())?);
        }
    }
    Ok(found)
}

fn opens_with_its_purpose(_: &str, text: &str) -> Option<String> {
    (!text.starts_with("//! ")).then(|| "open with a `//!` line that says what it is for".into())
}

fn is_short(_: &str, text: &str) -> Option<String> {
    let lines = text.lines().count();
    (lines > MAX_FILE_LINES).then(|| format!("{lines} lines, of at most {MAX_FILE_LINES}"))
}

fn keeps_unsafe_in_its_place(path: &str, text: &str) -> Option<String> {
    let lifts_the_ban = text.contains(concat!("unsafe", "_code"));
    let may = MAY_BE_UNSAFE.iter().any(|place| path.starts_with(place));
    (lifts_the_ban && !may).then(|| format!("unsafe code belongs in {MAY_BE_UNSAFE:?}"))
}

fn says_why_a_test_is_ignored(_: &str, text: &str) -> Option<String> {
    let silent = text.lines().any(|line| line.trim() == "#[ignore]");
    silent.then(|| "an ignored test must say why, and what runs it".into())
}

fn keeps_the_protocol_pure(path: &str, text: &str) -> Option<String> {
    let is_protocol = path.starts_with("crates/protocol/src/") && !path.contains("tests");
    let impurity = IMPURE.iter().find(|name| is_protocol && text.contains(*name))?;
    Some(format!("the protocol takes time, chance and I/O from its caller, not from {impurity}"))
}

fn binds_one_name_at_a_time(_: &str, text: &str) -> Option<String> {
    let assignments = text.match_indices(") =").map(|(at, _)| at + 1);
    let offenders = assignments.filter(|&at| unpacks_a_new_tuple(&text[..at], &text[at + 2..]));
    let lines = Vec::from_iter(offenders.map(|at| text[..at].lines().count()));
    (!lines.is_empty()).then(|| format!("give each binding its own statement, on lines {lines:?}"))
}

/// Whether the text on the two sides of an `=` makes a tuple only to take it apart. A pattern that
/// can fail, such as `(Some(a), Some(b))`, is a test of both values, and so it is allowed.
fn unpacks_a_new_tuple(left: &str, right: &str) -> bool {
    let Some((before, pattern)) = left.rsplit_once('(') else { return false };
    let line = before.rsplit('\n').next().unwrap_or_default().trim();
    let opens_a_statement = matches!(line, "" | "let") || line.ends_with(['|', '>']);
    let is_names = pattern.contains(',') && pattern.matches(')').count() == 1;
    let can_fail = pattern.contains(char::is_uppercase);
    let right = right.trim_start();
    let is_new = right.starts_with("Default::default()") || is_tuple(right);
    opens_a_statement && is_names && !can_fail && is_new
}

/// Whether `text` opens with parentheses that are a whole expression, unlike `(0..n).unzip()`.
fn is_tuple(text: &str) -> bool {
    let mut depth = 0;
    let end = text.find(|letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        depth == 0
    });
    text.starts_with('(') && end.is_some_and(|end| !text[end + 1..].trim_start().starts_with('.'))
}

fn is_linted_and_on_the_map(path: &str, text: &str) -> Option<String> {
    let package = path.strip_suffix("/Cargo.toml")?;
    let name = package.strip_prefix("crates/").or(package.strip_prefix("lab/"))?;
    let map = fs::read_to_string("ARCHITECTURE.md").unwrap_or_default();
    if !text.contains("[lints]\nworkspace = true") {
        return Some("take the workspace's lints".into());
    }
    let is_named = [name, package].iter().any(|it| map.contains(&format!("`{it}`")));
    (!is_named).then(|| "say in ARCHITECTURE.md what it is for".into())
}

fn links_to_files_that_exist(path: &str, text: &str) -> Option<String> {
    let prose: String = text.split("```").step_by(2).collect();
    let targets = prose.split("](").skip(1).filter_map(|rest| rest.split([')', '#']).next());
    let directory = Path::new(path).parent()?;
    let broken: Vec<&str> = targets
        .filter(|to| !to.is_empty() && !to.contains(':') && !directory.join(to).exists())
        .collect();
    (!broken.is_empty()).then(|| format!("links to {broken:?}, which do not exist"))
}

fn worker_is_light() -> Result<Option<String>> {
    let tree = shell::read("cargo tree --package inforce-worker --edges normal --prefix none")?;
    let heavy =
        tree.lines().filter_map(|line| line.split(' ').next()).find(|it| HEAVY.contains(it));
    Ok(heavy.map(|name| format!("inforce-worker depends on {name} by default")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tuple_that_is_made_only_to_be_unpacked_is_found() {
        let is_found = |left: &str, right: &str| {
            binds_one_name_at_a_time("", &format!("{{\n    {left} ={right}\n}}")).is_some()
        };
        assert!(is_found("let (a, mut b)", " (x(), y);"));
        assert!(is_found("(self.a, self.b)", "\n        (x, y);"));
        assert!(is_found("let (a, b)", " Default::default();"));
        assert!(is_found("start(|it| (it.a, it.b)", " (x, y));"));
        assert!(!is_found("let (a, b)", " channel();"));
        assert!(!is_found("let (a, b)", " (0..n).map(pair).unzip();"));
        assert!(!is_found("let (Some(a), Some(b))", " (x, y) else { return };"));
        assert!(!is_found("(a, b)", "> (b, a),"));
    }
}
