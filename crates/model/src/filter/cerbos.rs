//! Renders a filter as Cerbos's query planner would, for that project's adapters.

use serde_json::{Value, json};

use super::folding::Folding;
use super::table::Layout;
use super::{BadTable, Columns, Filter, ID, IdType, Table};

/// A plan's numbers are doubles, in which a larger one would be some other row's id.
const MAX_EXACT: u64 = (1 << 53) - 1;

impl Filter {
    /// The `filter` of a `PlanResources` reply. Of the `table`, it reads only the types.
    pub fn cerbos(&self, columns: &Columns, table: &Table) -> Result<Value, BadTable> {
        let layout = Layout::new(columns, table)?;
        Ok(match self {
            Self::Nothing => json!({"kind": "KIND_ALWAYS_DENIED"}),
            _ => json!({"kind": "KIND_CONDITIONAL", "condition": condition(self, layout)?}),
        })
    }
}

fn condition(filter: &Filter, layout: Layout<'_>) -> Result<Value, BadTable> {
    let all = |parts: &[Filter]| parts.iter().map(|it| condition(it, layout)).collect();
    let (column, ids) = match filter {
        Filter::Nothing => return Ok(json!({"value": false})),
        Filter::And(parts) => return Result::map(all(parts), |it| expression("and", it)),
        Filter::Or(parts) => return Result::map(all(parts), |it| expression("or", it)),
        Filter::In { column, ids } | Filter::NotIn { column, ids, .. } => (column, ids),
    };
    let (field, many) = layout.find(column)?;
    if matches!(filter, Filter::NotIn { any_case: true, .. })
        && field.id_type.unwrap_or_default() == IdType::Text
        && !Folding::of(ids).is_needless()
    {
        return Err(BadTable::AnyCase(column.clone()));
    }
    let attribute = if column == ID { "" } else { "attr." };
    let variable = json!({"variable": format!("request.resource.{attribute}{column}")});
    let values = json!({"value": values(column, ids, field.id_type)?});
    let is_listed =
        expression(if many { "hasIntersection" } else { "in" }, vec![variable.clone(), values]);
    if matches!(filter, Filter::In { .. }) {
        return Ok(is_listed);
    }
    let is_unlisted = expression("not", vec![is_listed]);
    let is_null = expression("eq", vec![variable, json!({"value": null})]);
    Ok(if many || column == ID {
        is_unlisted
    } else {
        expression("or", vec![is_null, is_unlisted])
    })
}

/// In a plan no string equals a number. So a column of no stated type gets an integer in both forms.
fn values(column: &str, ids: &[String], id_type: Option<IdType>) -> Result<Vec<Value>, BadTable> {
    let mut values = Vec::new();
    for id in ids.iter().filter(|id| id_type.is_none_or(|it| it.can_spell(id))) {
        if id_type != Some(IdType::Integer) {
            values.push(json!(id));
        }
        if id_type.is_none_or(|it| it == IdType::Integer) && IdType::Integer.can_spell(id) {
            let number = id.parse::<i64>().ok().filter(|it| it.unsigned_abs() <= MAX_EXACT);
            values.push(number.ok_or_else(|| BadTable::Inexact(column.to_owned()))?.into());
        }
    }
    Ok(values)
}

fn expression(operator: &str, operands: Vec<Value>) -> Value {
    json!({"expression": {"operator": operator, "operands": Value::Array(operands)}})
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_whose_entry_states_no_type_may_hold_integers() {
        let filter = Filter::NotIn { column: ID.into(), ids: vec!["2".into()], any_case: false };
        for (field, values) in
            [(json!({"sql": "c.id"}), r#"["2",2]"#), (json!({"type": "text"}), r#"["2"]"#)]
        {
            let table = serde_json::from_value(json!({"id": field})).unwrap();
            let form = filter.cerbos(&Columns::new(), &table).unwrap().to_string();
            assert!(form.contains(values), "{form}");
        }
    }
}
