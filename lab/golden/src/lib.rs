//! Golden files, which make a silent change to a wire or disk format fail a test.
//!
//! Postcard encodes by order alone, so a type's shape *is* its format. [`Golden::shape`] records
//! every field and variant that a type can reach, and [`Golden::bytes`] a sample of a format that
//! is written by hand. The files are in `formats/`, beside this crate's manifest.

mod tracer;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde::Deserialize;

use self::tracer::Tracer;

const UPDATE: &str = "UPDATE_GOLDEN";
const BYTES_A_LINE: usize = 32;

/// The text of one golden file.
#[derive(Default)]
#[must_use]
pub struct Golden {
    lines: Vec<String>,
    tracer: Tracer,
}

impl Golden {
    /// Adds the shape of `T`, which is the format of `what`.
    pub fn shape<T: Deserialize<'static>>(mut self, what: &str) -> Self {
        let shape = self.tracer.explore::<T>().unwrap_or_else(|error| panic!("{what}: {error}"));
        self.lines.push(format!("{what}: {shape}"));
        self
    }

    /// Adds a sample of `what`.
    pub fn bytes(mut self, what: &str, bytes: &[u8]) -> Self {
        self.lines.push(format!("{what}:"));
        let hex = |line: &[u8]| line.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
        self.lines.extend(bytes.chunks(BYTES_A_LINE).map(|line| format!("  {}", hex(line))));
        self
    }

    /// Fails unless `formats/NAME.txt` says the same. With `UPDATE_GOLDEN` set, writes that file.
    pub fn check(self, name: &str) {
        // From the package under test, since a build directory may be copied to another checkout.
        let file = Path::new("../../lab/golden/formats").join(name).with_extension("txt");
        let text = self.text();
        if std::env::var_os(UPDATE).is_some() {
            return fs::write(file, text).expect("the golden file is writable");
        }
        let golden = fs::read_to_string(file).unwrap_or_default();
        assert!(
            golden == text,
            "a format of `{name}` has changed:\n{}\nRead \"Changing a format\" in CONTRIBUTING.md, \
             and then run `{UPDATE}=1 cargo test --workspace --lib golden`.",
            difference(&golden, &text)
        );
    }

    fn text(self) -> String {
        let lines = self.lines.into_iter().chain([String::new()]).chain(self.tracer.definitions);
        lines.map(|line| line + "\n").collect()
    }
}

fn difference(old: &str, new: &str) -> String {
    let [old, new] = [old, new].map(|text| text.lines().collect::<BTreeSet<_>>());
    let removed = old.difference(&new).map(|line| format!("- {line}\n"));
    removed.chain(new.difference(&old).map(|line| format!("+ {line}\n"))).collect()
}

#[cfg(test)]
#[expect(dead_code, reason = "only the shapes of these types matter")]
mod tests {
    use super::*;

    #[derive(Deserialize)]
    enum Tree {
        Leaf,
        Branch { children: Vec<Tree>, outcome: Option<Result<[u8; 4], Fault>> },
    }

    #[derive(Deserialize)]
    enum Fault {
        Late(u64),
        Lost(String, bool),
    }

    #[test]
    fn a_shape_has_every_variant_of_nested_generic_and_recursive_types() {
        let text = Golden::default().shape::<(u8, Tree)>("a tree").text();
        let expected = "a tree: (u8, Tree)\n\n\
            Fault 00 Late (u64)\n\
            Fault 01 Lost (str, bool)\n\
            Result<[u8; 4], Fault> 00 Ok ([u8; 4])\n\
            Result<[u8; 4], Fault> 01 Err (Fault)\n\
            Tree 00 Leaf\n\
            Tree 01 Branch (children: [Tree], outcome: Option<Result<[u8; 4], Fault>>)\n";
        assert_eq!(text, expected);
    }
}
