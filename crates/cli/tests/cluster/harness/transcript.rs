//! Runs the `console` blocks of a document, and holds each command to the output shown below it.

use std::path::Path;
use std::process::Stdio;

use tokio::process::Command;

use super::Ran;

const SEPARATOR: char = '\u{1e}';

/// The commands of a document, in order.
pub(crate) struct Transcript<'a>(Vec<Step<'a>>);

struct Step<'a> {
    command: String,
    shown: Vec<&'a str>,
}

impl<'a> Transcript<'a> {
    /// A command follows `$ `, and goes on past a final backslash.
    pub(crate) fn of(markdown: &'a str) -> Self {
        let blocks = markdown.split("```").filter_map(|block| block.strip_prefix("console\n"));
        let mut steps: Vec<Step> = Vec::new();
        for line in blocks.flat_map(str::lines) {
            match (line.strip_prefix("$ "), steps.last_mut()) {
                (Some(command), _) => steps.push(Step { command: command.into(), shown: vec![] }),
                (None, Some(step)) if step.command.ends_with('\\') => {
                    step.command += &format!("\n{line}");
                }
                (None, step) => step.expect("a block opens with a command").shown.push(line),
            }
        }
        assert!(!steps.is_empty(), "the document has no console block");
        Self(steps)
    }

    /// Runs them all in one shell, in the directory `dir` and with these variables.
    pub(crate) async fn replay(&self, dir: &Path, variables: &[(&str, String)]) {
        let commands = self.0.iter().map(|step| format!("{}\nprintf {SEPARATOR}\n", step.command));
        let script = format!("exec 2>&1\n{}", commands.collect::<String>());
        let mut shell = Command::new("sh");
        shell.args(["-c", &script]).current_dir(dir).env_clear().env("PATH", "/usr/bin:/bin");
        shell.envs(variables.iter().cloned());
        let child = shell.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let said = Ran::wait(child).await.succeeded();
        let outputs: Vec<&str> = said.split_terminator(SEPARATOR).collect();
        assert_eq!(outputs.len(), self.0.len(), "{said}");
        for (Step { command, shown }, output) in self.0.iter().zip(outputs) {
            let agrees = output.lines().count() == shown.len()
                && output.lines().zip(shown).all(|(line, shown)| resembles(line, shown));
            assert!(agrees, "`{command}` printed\n{output}\nand not\n{}", shown.join("\n"));
        }
    }
}

/// Numbers may differ, and a final `…` stands for the rest of the line.
fn resembles(line: &str, shown: &str) -> bool {
    let words = |text: &str| text.replace(|c: char| c.is_ascii_digit(), "");
    match shown.strip_suffix('…') {
        Some(start) => words(line).starts_with(&words(start)),
        None => words(line) == words(shown),
    }
}
