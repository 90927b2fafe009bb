//! Spells a model's conditions as [`Condition`](crate::Condition)s. Their CEL is not read here.

use std::collections::BTreeMap;

use super::BadModel;
use super::json::{Condition, Model, ParameterType};
use crate::Type;
use crate::syntax::is_relation;

/// OpenFGA allows 25 conditions, of 25 parameters and 512 bytes.
const MAX_CONDITIONS: usize = 100;
const MAX_PARAMETERS: usize = 25;
const MAX_EXPRESSION_BYTES: usize = 2 << 10;
/// The most lists and maps around a scalar.
const MAX_NESTING: usize = 4;

pub(super) fn spell(model: &Model) -> Result<BTreeMap<String, String>, BadModel> {
    if model.conditions.len() > MAX_CONDITIONS {
        return Err(BadModel(format!("a model may have {MAX_CONDITIONS} conditions")));
    }
    let spelled = model.conditions.iter().map(|(key, condition)| {
        let invalid = |why| BadModel(format!("the condition {key:?} {why}"));
        Ok((key.clone(), text(key, condition).map_err(invalid)?))
    });
    spelled.collect()
}

fn text(
    key: &str,
    Condition { name, expression, parameters }: &Condition,
) -> Result<String, String> {
    if key != name || !is_relation(key) || expression.is_empty() {
        return Err("needs that `name`, and an `expression`".into());
    } else if expression.len() > MAX_EXPRESSION_BYTES || parameters.len() > MAX_PARAMETERS {
        return Err(format!(
            "may have {MAX_EXPRESSION_BYTES} bytes and {MAX_PARAMETERS} parameters"
        ));
    }
    let parameters = parameters.iter().map(|(name, kind)| {
        let kind = type_text(kind, MAX_NESTING).filter(|_| is_relation(name));
        let kind = kind.ok_or_else(|| format!("has an invalid name or type for {name:?}"))?;
        Ok(format!("{name}:{kind}"))
    });
    Ok(format!("{}\n{expression}", parameters.collect::<Result<Vec<_>, String>>()?.join(" ")))
}

fn type_text(kind: &ParameterType, nesting: usize) -> Option<String> {
    let name = kind.type_name.strip_prefix("TYPE_NAME_").filter(|it| !it.contains('<'))?;
    let text = match &kind.generic_types[..] {
        [] => name.to_lowercase(),
        [inner] => {
            format!("{}<{}", name.to_lowercase(), type_text(inner, nesting.checked_sub(1)?)?)
        }
        _ => return None,
    };
    Type(&text).kind().is_some().then_some(text)
}
