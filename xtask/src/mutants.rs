//! `cargo xtask mutants`: mutation testing. Breaks the product on purpose, and expects failures.
//!
//! The mutants are edits listed in `mutants.toml`. They are made in a copy of the tree, with
//! a build directory of its own, so none can end up in a binary that anybody uses.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;

use crate::shell::{FIXED_LEASES, read};

const COPY: &str = "target/mutants";

/// Each file's content, by its path from the root.
type Tree = BTreeMap<PathBuf, Vec<u8>>;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Make only these mutants, of those in xtask/mutants.toml
    names: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Catalogue {
    /// Arguments for `cargo test`, by name.
    tests: BTreeMap<String, String>,
    mutant: Vec<Mutant>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    name: String,
    caught_by: String,
    edit: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Edit {
    file: PathBuf,
    find: String,
    replace: String,
}

pub(crate) fn run(args: &Args) -> Result<()> {
    let Catalogue { tests, mutant: mut chosen } = catalogue()?;
    for name in &args.names {
        ensure!(chosen.iter().any(|it| it.name == *name), "no mutant is called {name}");
    }
    chosen.retain(|it| args.names.is_empty() || args.names.contains(&it.name));

    // A test that fails anyway would seem to catch everything.
    let tree = read_tree()?;
    write_copy(&tree)?;
    for name in chosen.iter().map(|it| &it.caught_by).collect::<BTreeSet<_>>() {
        eprintln!("running the {name} tests without any mutant");
        if let Some(failure) = test(&tests[name])? {
            bail!("they fail as it is: {failure}");
        }
    }
    let mut caught = 0;
    for mutant in &chosen {
        match try_out(mutant, &tree, &tests[&mutant.caught_by]) {
            Ok(failure) => {
                caught += 1;
                println!("caught  {}\n        {failure}", mutant.name);
            }
            Err(error) => println!("FAILED  {}\n        {error:#}", mutant.name),
        }
    }
    println!("{caught} of {} mutants were caught", chosen.len());
    ensure!(caught == chosen.len(), "run one alone with `cargo xtask mutants NAME`");
    Ok(())
}

fn catalogue() -> Result<Catalogue> {
    Ok(toml::from_str(include_str!("../mutants.toml"))?)
}

/// Returns how the tests failed.
fn try_out(mutant: &Mutant, tree: &Tree, tests: &str) -> Result<String> {
    write_copy(&mutant.apply(tree.clone())?)?;
    test(tests)?.context("it survived: no test failed")
}

/// Runs tests in the copy, and returns the first failure. Code that does not build is an error.
fn test(tests: &str) -> Result<Option<String>> {
    // A short lease may run out by itself before a mutant's stale answer is asked for.
    let cargo_test =
        format!("{FIXED_LEASES} cd {COPY} && RUST_BACKTRACE=0 cargo test --target-dir target");
    read(&format!("{cargo_test} --quiet --no-run {tests}")).context("it does not compile")?;
    let output = read(&format!("{cargo_test} {tests} 2>&1 || true"))?;
    // Each test program reports by itself, even one that has none of the tests.
    let passed = output.matches("test result: ok.").count();
    if passed > 0 && passed == output.matches("     Running ").count() {
        ensure!(output.matches("ok. 0 passed").count() < passed, "`{tests}` names no test");
        return Ok(None);
    }
    let mut from_panic = output.lines().skip_while(|line| !line.contains("panicked at"));
    let (place, message) =
        from_panic.next().zip(from_panic.next()).with_context(|| output.clone())?;
    Ok(Some(format!("{}: {message}", place.split('\'').nth(1).unwrap_or(place))))
}

/// Read once, so that work on the tree can go on meanwhile.
fn read_tree() -> Result<Tree> {
    let listing = read("git ls-files --cached --others --exclude-standard")?;
    let files = listing.lines().map(Path::new).filter(|file| file.is_file());
    files.map(|file| Ok((file.to_owned(), fs::read(file)?))).collect()
}

/// Makes the copy hold `tree`. What is already right is left untouched, so it is not built again.
fn write_copy(tree: &Tree) -> Result<()> {
    fs::create_dir_all(COPY)?;
    let listing = read(&format!("find {COPY} -name target -prune -o -type f -printf '%P\\n'"))?;
    for stale in listing.lines().filter(|file| !tree.contains_key(Path::new(file))) {
        fs::remove_file(Path::new(COPY).join(stale))?;
    }
    for (file, wanted) in tree {
        let copy = Path::new(COPY).join(file);
        if !fs::read(&copy).is_ok_and(|found| found == *wanted) {
            copy.parent().map_or(Ok(()), fs::create_dir_all)?;
            fs::write(copy, wanted)?;
        }
    }
    Ok(())
}

impl Mutant {
    fn apply(&self, mut tree: Tree) -> Result<Tree> {
        for Edit { file, find, replace } in &self.edit {
            let context = || format!("{} no longer applies to {}", self.name, file.display());
            let text = tree.get_mut(file).with_context(context)?;
            *text =
                replace_once(str::from_utf8(text)?, find, replace).with_context(context)?.into();
        }
        Ok(tree)
    }
}

/// Replaces the one occurrence of `find`, wherever the formatter has broken its lines.
fn replace_once(text: &str, find: &str, replace: &str) -> Result<String> {
    let solid = |text: &str| -> (Vec<usize>, Vec<u8>) {
        text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).unzip()
    };
    let (places, bytes) = solid(text);
    let (_, wanted) = solid(find);
    let starts = bytes.windows(wanted.len()).enumerate().filter(|(_, found)| *found == wanted);
    match starts.map(|(start, _)| start).collect::<Vec<_>>()[..] {
        [start] => {
            let first = places[start];
            let last = places[start + wanted.len() - 1];
            Ok(format!("{}{replace}{}", &text[..first], &text[last + 1..]))
        }
        ref starts => bail!("it has `{find}` {} times instead of once", starts.len()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_mutant_still_applies() {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
        let catalogue = catalogue().unwrap();
        for mutant in &catalogue.mutant {
            assert!(catalogue.tests.contains_key(&mutant.caught_by), "{}", mutant.name);
            let load =
                |edit: &Edit| Some((edit.file.clone(), fs::read(root.join(&edit.file)).ok()?));
            if let Err(error) = mutant.apply(mutant.edit.iter().filter_map(load).collect()) {
                panic!("{error:#}\nupdate xtask/mutants.toml");
            }
        }
    }

    #[test]
    fn an_edit_ignores_line_breaks_and_is_never_ambiguous() {
        assert_eq!(replace_once("a\n    .b(c) + d", "a.b(c)", "e").unwrap(), "e + d");
        assert!(replace_once("a + a", "a", "e").is_err());
        assert!(replace_once("a + a", "b", "e").is_err());
    }
}
