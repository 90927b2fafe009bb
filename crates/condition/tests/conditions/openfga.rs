//! Compares us with OpenFGA's own code, on random expressions and values.

use std::collections::BTreeMap;
use std::io::Write;
use std::process::{Command, Stdio};
use std::{env, thread};

use inforce_condition::{Evaluator, check};
use inforce_model::{Condition, Context};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::grammar::{PARAMETERS, sentence, value};

const EXPRESSIONS: usize = 20_000;
const CONTEXTS: usize = 8;

pub(crate) struct Case {
    expression: String,
    parameters: Vec<(&'static str, &'static str)>,
    contexts: Vec<Value>,
}

impl Case {
    pub(crate) fn random(random: &mut StdRng) -> Self {
        let depth = random.random_range(1..=4);
        let expression = sentence(random, 'b', depth);
        let is_used =
            |name: &str| expression.split(|it: char| !it.is_alphanumeric()).any(|it| it == name);
        // OpenFGA takes no context for a condition without parameters.
        let parameters =
            Vec::from_iter(PARAMETERS.into_iter().filter(|it| it.0 == "b" || is_used(it.0)));
        let context =
            |_| Value::from_iter(parameters.iter().map(|&(name, _)| (name, value(random, name))));
        Self { contexts: (0..CONTEXTS).map(context).collect(), expression, parameters }
    }

    /// A verdict for each context, in the words of `lab/openfga/conditions`.
    pub(crate) fn our_verdicts(&self) -> Vec<&'static str> {
        let parameters =
            Vec::from_iter(self.parameters.iter().map(|(name, kind)| format!("{name}:{kind}")));
        let text = format!("{}\n{}", parameters.join(" "), self.expression);
        let is_refused = check(&[("c", Condition(&text))]).unwrap().is_err();
        let verdict = |context: &Value| {
            let context: Context = context.to_string().parse().unwrap();
            match Evaluator::new(&context).holds(Condition(&text), Context::EMPTY) {
                _ if is_refused => "refused",
                Ok(true) => "true",
                Ok(false) => "false",
                Err(_) => "error",
            }
        };
        self.contexts.iter().map(verdict).collect()
    }

    fn json(&self) -> Value {
        let parameters =
            Value::from_iter(self.parameters.iter().map(|&(name, kind)| (name, type_json(kind))));
        let condition =
            json!({"name": "c", "expression": self.expression, "parameters": parameters});
        json!({"condition": condition, "contexts": self.contexts})
    }
}

fn type_json(kind: &str) -> Value {
    let mut parts = kind.splitn(2, '<');
    let name = format!("TYPE_NAME_{}", parts.next().unwrap().to_uppercase());
    json!({"type_name": name, "generic_types": Value::from_iter(parts.map(type_json))})
}

/// A line of verdicts for each case.
fn their_verdicts(cases: &[Case]) -> String {
    let mut command = Command::new("openfga-conditions");
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let lines = String::from_iter(cases.iter().map(|it| format!("{}\n", it.json())));
    thread::spawn(move || input.write_all(lines.as_bytes()).unwrap());
    String::from_utf8(child.wait_with_output().unwrap().stdout).unwrap()
}

/// A wrong `false` would lift a block, so it counts as much as a wrong `true`.
#[test]
#[ignore = "needs OpenFGA's code: run `cargo xtask test openfga`"]
fn we_give_its_answer_or_none() {
    let seed = env::var("INFORCE_SEED").map_or(1, |it| it.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    let cases = Vec::from_iter((0..EXPRESSIONS).map(|_| Case::random(&mut random)));
    let theirs = their_verdicts(&cases);
    assert_eq!(theirs.lines().count(), cases.len());

    let mut counts = BTreeMap::<_, usize>::new();
    let mut differences = Vec::new();
    for (case, line) in cases.iter().zip(theirs.lines()) {
        let verdicts = case.our_verdicts().into_iter().zip(line.split(' ').cycle());
        let mut first = None;
        for (context, (ours, theirs)) in case.contexts.iter().zip(verdicts) {
            *counts.entry((ours, theirs)).or_default() += 1;
            if matches!(ours, "true" | "false") && ours != theirs {
                first = Some(format!("{} is {ours}, not {theirs}, in {context}", case.expression));
            }
        }
        differences.extend(first);
    }
    println!("INFORCE_SEED={seed}, our verdicts and theirs: {counts:?}");
    differences.sort_by_key(String::len);
    assert!(
        differences.is_empty(),
        "{} differences:\n{}",
        differences.len(),
        differences.join("\n")
    );

    // Refusing everything would pass too.
    let is_answer = |word| matches!(word, "true" | "false");
    let answered: usize = counts.iter().filter(|it| is_answer(it.0.1)).map(|it| it.1).sum();
    let agreed = counts[&("true", "true")] + counts[&("false", "false")];
    assert!(4 * answered > EXPRESSIONS * CONTEXTS && 3 * agreed > 2 * answered);
}
