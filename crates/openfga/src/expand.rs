//! Expand: one relation's definition as a tree, with an object's tuples at the leaves.

use inforce_api::Ulid;
use inforce_index::relate::Unanswerable;
use inforce_model::{Context, Malformed, Object};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::empty::{or_default, or_none};
use crate::tuples::TupleKeys;
use crate::{Failure, Model, OwnedScope};

/// `POST /stores/{store}/expand`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Expand {
    tuple_key: Userset,
    #[serde(default, deserialize_with = "or_none")]
    authorization_model_id: Option<Ulid>,
    #[serde(default, deserialize_with = "or_default", skip_serializing)]
    contextual_tuples: TupleKeys,
}

#[derive(Debug, Serialize, Deserialize)]
struct Userset {
    object: String,
    relation: String,
}

/// Gives the users that an object's tuples of one relation name.
type Users<'a> = dyn FnMut(Object<'_>, &str) -> Result<Vec<String>, Failure> + 'a;

impl Expand {
    /// Its model and contextual tuples.
    pub fn scope(&self) -> OwnedScope {
        let tuples = self.contextual_tuples.tuple_keys.clone();
        OwnedScope::new(self.authorization_model_id.clone(), Context::default(), tuples)
    }

    /// The reply. It follows the model's JSON, since a plan has lost the shape of its unions.
    pub fn reply(&self, model: &Model, users: &mut Users<'_>) -> Result<Value, Failure> {
        let Userset { object, relation } = &self.tuple_key;
        let object = Object::parse(object).ok_or(Unanswerable::Malformed(Malformed::Object))?;
        let kind = model.type_definitions.iter().find(|it| it["type"] == object.kind);
        let rewrite = kind.and_then(|kind| kind["relations"].get(relation));
        let root =
            Tree { object, relation, users }.node(rewrite.ok_or(Unanswerable::UnknownRelation)?)?;
        Ok(json!({"tree": {"root": root}}))
    }
}

struct Tree<'a, 'b> {
    object: Object<'a>,
    relation: &'a str,
    users: &'a mut Users<'b>,
}

impl Tree<'_, '_> {
    fn node(&mut self, rewrite: &Value) -> Result<Value, Failure> {
        let operator = ["union", "intersection"].into_iter().find(|&it| !rewrite[it].is_null());
        let (kind, content) = if let Some(operator) = operator {
            let operands = rewrite[operator]["child"].as_array().into_iter().flatten();
            let nodes: Vec<_> = operands.map(|it| self.node(it)).collect::<Result<_, _>>()?;
            (operator, json!({"nodes": nodes}))
        } else if let Some(both) = field(rewrite, ["difference"]) {
            let (base, subtract) = (self.node(&both["base"])?, self.node(&both["subtract"])?);
            ("difference", json!({"base": base, "subtract": subtract}))
        } else {
            ("leaf", self.leaf(rewrite)?)
        };
        Ok(json!({"name": format!("{}#{}", self.object, self.relation), kind: content}))
    }

    fn leaf(&mut self, rewrite: &Value) -> Result<Value, Failure> {
        let object = self.object;
        if let Some(relation) = computed(rewrite) {
            return Ok(json!({"computed": {"userset": format!("{object}#{relation}")}}));
        }
        let Some(from) = field(rewrite, ["tupleToUserset", "tuple_to_userset"]) else {
            return Ok(json!({"users": {"users": (self.users)(object, self.relation)?}}));
        };
        let link = from["tupleset"]["relation"].as_str().unwrap_or_default();
        let relation = computed(from).unwrap_or_default();
        let userset = |linked| json!({"userset": format!("{linked}#{relation}")});
        let usersets = Vec::from_iter((self.users)(object, link)?.into_iter().map(userset));
        Ok(
            json!({"tupleToUserset": {"tupleset": format!("{object}#{link}"), "computed": usersets}}),
        )
    }
}

fn computed(rewrite: &Value) -> Option<&str> {
    field(rewrite, ["computedUserset", "computed_userset"])?["relation"].as_str()
}

fn field<'a, const N: usize>(of: &'a Value, spellings: [&str; N]) -> Option<&'a Value> {
    spellings.into_iter().map(|name| &of[name]).find(|value| !value.is_null())
}
