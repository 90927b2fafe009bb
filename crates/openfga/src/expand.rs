//! Expand: one relation's definition as a tree, with an object's tuples at the leaves.

use inforce_api::Ulid;
use inforce_index::relate::Unanswerable;
use inforce_model::{Context, Object, Rewrite};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::empty::{or_default, or_none};
use crate::tuples::TupleKeys;
use crate::{Code, Failure, Model, OwnedScope};

/// `POST /stores/{store}/expand`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Expand {
    #[serde(alias = "tupleKey")]
    tuple_key: Userset,
    #[serde(default, deserialize_with = "or_none", alias = "authorizationModelId")]
    authorization_model_id: Option<Ulid>,
    #[serde(
        default,
        deserialize_with = "or_default",
        skip_serializing,
        alias = "contextualTuples"
    )]
    contextual_tuples: TupleKeys,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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

    /// The object, as it was spelled.
    pub fn object(&self) -> &str {
        &self.tuple_key.object
    }

    /// The reply. It follows the model's JSON, since a plan has lost the shape of its unions.
    pub fn reply(
        &self,
        object: Object<'_>,
        model: &Model,
        users: &mut Users<'_>,
    ) -> Result<Value, Failure> {
        let relation = &self.tuple_key.relation;
        let kind = model.type_definitions.iter().find(|it| it["type"] == object.kind);
        let rewrite = kind.and_then(|kind| kind["relations"].get(relation));
        let rewrite = Rewrite::deserialize(rewrite.ok_or(Unanswerable::UnknownRelation)?);
        let rewrite = rewrite.map_err(|error| Code::InternalError.because(error))?;
        Ok(json!({"tree": {"root": Tree { object, relation, users }.node(&rewrite)?}}))
    }
}

struct Tree<'a, 'b> {
    object: Object<'a>,
    relation: &'a str,
    users: &'a mut Users<'b>,
}

impl Tree<'_, '_> {
    fn node(&mut self, rewrite: &Rewrite) -> Result<Value, Failure> {
        let object = self.object;
        let mut node = match rewrite {
            Rewrite::Union(operands) => json!({"union": {"nodes": self.nodes(operands)?}}),
            Rewrite::Intersection(operands) => {
                json!({"intersection": {"nodes": self.nodes(operands)?}})
            }
            Rewrite::Difference(sides) => {
                let [base, subtract] = &**sides;
                json!({"difference": {"base": self.node(base)?, "subtract": self.node(subtract)?}})
            }
            Rewrite::This => {
                json!({"leaf": {"users": {"users": (self.users)(object, self.relation)?}}})
            }
            Rewrite::Computed(relation) => {
                json!({"leaf": {"computed": {"userset": format!("{object}#{relation}")}}})
            }
            Rewrite::From { tupleset, relation } => {
                let userset = |linked| json!({"userset": format!("{linked}#{relation}")});
                let computed =
                    Vec::from_iter((self.users)(object, tupleset)?.into_iter().map(userset));
                let tupleset = format!("{object}#{tupleset}");
                json!({"leaf": {"tupleToUserset": {"tupleset": tupleset, "computed": computed}}})
            }
        };
        node["name"] = format!("{object}#{}", self.relation).into();
        Ok(node)
    }

    fn nodes(&mut self, operands: &[Rewrite]) -> Result<Vec<Value>, Failure> {
        operands.iter().map(|operand| self.node(operand)).collect()
    }
}
