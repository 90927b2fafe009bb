//! Runs the commands of a document, as its reader would.
//!
//! Each command of a `console` block must print what is shown below it. An `sh` block must succeed.

use super::Shell;

/// The kinds of block that hold nothing to run. The last is for commands that no test can run.
const INERT: [&str; 4] = ["text", "toml", "yaml", "sh untested"];

/// Commands, in order.
pub(crate) struct Transcript(Vec<Step>);

enum Step {
    Script(String),
    Command { command: String, shown: Vec<String> },
}

/// A document whose every command a test has to run, a section at a time.
pub(crate) struct Page<'a>(Vec<Block<'a>>);

#[derive(Debug)]
struct Block<'a> {
    heading: &'a str,
    kind: &'a str,
    lines: Vec<&'a str>,
}

impl<'a> Page<'a> {
    pub(crate) fn of(markdown: &'a str) -> Self {
        let blocks = blocks(markdown).into_iter();
        Self(blocks.filter(|block| !INERT.contains(&block.kind)).collect())
    }

    /// Takes the commands under the heading that starts with `heading`.
    pub(crate) fn take(&mut self, heading: &str) -> Transcript {
        Transcript::new(self.0.extract_if(.., |block| block.heading.starts_with(heading)))
    }

    /// Takes them all.
    pub(crate) fn whole(self) -> Transcript {
        Transcript::new(self.0.into_iter())
    }

    #[track_caller]
    pub(crate) fn assert_nothing_is_left(&self) {
        assert!(self.0.is_empty(), "run these, or mark them `sh untested`: {:#?}", self.0);
    }
}

impl Transcript {
    /// Only the `console` blocks of a document.
    pub(crate) fn of(markdown: &str) -> Self {
        Self::new(blocks(markdown).into_iter().filter(|block| block.kind == "console"))
    }

    fn new<'a>(blocks: impl Iterator<Item = Block<'a>>) -> Self {
        let steps: Vec<Step> = blocks.flat_map(Block::steps).collect();
        assert!(!steps.is_empty(), "the document has no such commands");
        Self(steps)
    }

    /// Runs them, and returns all that they printed.
    pub(crate) async fn replay(&self, shell: &mut Shell) -> String {
        let mut said = String::new();
        for step in &self.0 {
            said += &step.run(shell).await;
        }
        said
    }
}

impl Step {
    async fn run(&self, shell: &mut Shell) -> String {
        let (command, shown) = match self {
            Self::Script(script) => return shell.run(script).await,
            Self::Command { command, shown } => (command, shown),
        };
        let output = shell.try_run(command).await;
        let agrees = output.lines().count() == shown.len()
            && output.lines().zip(shown).all(|(line, shown)| resembles(line, shown));
        assert!(agrees, "`{command}` printed\n{output}\nand not\n{}", shown.join("\n"));
        output
    }
}

impl Block<'_> {
    /// In a `console` block a command follows `$ `, and goes on past a final backslash.
    fn steps(self) -> Vec<Step> {
        if self.kind == "sh" {
            return vec![Step::Script(self.lines.join("\n"))];
        }
        assert_eq!(self.kind, "console", "a block must be `sh`, `console` or one of {INERT:?}");
        let mut steps = Vec::new();
        for line in self.lines {
            match (line.strip_prefix("$ "), steps.last_mut()) {
                (Some(command), _) => {
                    steps.push(Step::Command { command: command.into(), shown: vec![] });
                }
                (None, Some(Step::Command { command, .. })) if command.ends_with('\\') => {
                    *command += &format!("\n{line}");
                }
                (None, Some(Step::Command { shown, .. })) => shown.push(line.into()),
                (None, _) => panic!("a block opens with a command"),
            }
        }
        steps
    }
}

/// A line of code that is only indented is a block too, of no kind, so that it cannot be overlooked.
fn blocks(markdown: &str) -> Vec<Block<'_>> {
    let mut blocks = Vec::new();
    let mut heading = "";
    let mut lines = markdown.lines();
    while let Some(line) = lines.next() {
        heading = line.strip_prefix("## ").or(line.strip_prefix("# ")).unwrap_or(heading);
        if let Some((indent, kind)) = line.split_once("```") {
            let inside = lines.by_ref().take_while(|line| line.trim() != "```");
            let lines = inside.map(|line| line.strip_prefix(indent).unwrap_or(line)).collect();
            blocks.push(Block { heading, kind, lines });
        } else if line.starts_with("    ") {
            blocks.push(Block { heading, kind: "", lines: vec![line] });
        }
    }
    blocks
}

/// Numbers may differ, and a final `…` stands for the rest of the line.
fn resembles(line: &str, shown: &str) -> bool {
    let words = |text: &str| text.replace(|c: char| c.is_ascii_digit(), "");
    match shown.strip_suffix('…') {
        Some(start) => words(line).starts_with(&words(start)),
        None => words(line) == words(shown),
    }
}
