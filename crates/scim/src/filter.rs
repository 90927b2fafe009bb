//! Filters that have been checked against the schema, and what they match.

use inforce_ledger::fold_case;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::path::{Expression, Operator, Path};
use crate::schema::{Attribute, Shape, items};

/// The log holds only those on an email.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Filter {
    Or(Vec<Self>),
    And(Vec<Self>),
    Not(Box<Self>),
    Present(#[serde(with = "part_of_email")] &'static Attribute),
    /// Compares an attribute that has no parts.
    Compare(#[serde(with = "part_of_email")] &'static Attribute, Operator, Value),
    /// An object, or some item of a list, has parts that match.
    #[serde(skip)]
    Item(&'static Attribute, Box<Self>),
}

mod part_of_email {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::Kind;
    use crate::schema::{Attribute, EMAILS};

    pub(super) fn serialize<S: Serializer>(part: &Attribute, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(part.name)
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        from: D,
    ) -> Result<&'static Attribute, D::Error> {
        let name = String::deserialize(from)?;
        let part = Kind::User.attribute(EMAILS).and_then(|emails| emails.part(&name));
        part.ok_or_else(|| Error::custom("an email has no such part"))
    }
}

/// Finds an attribute of a resource, or a part of an attribute.
type Scope<'a> = &'a dyn Fn(&str) -> Option<&'static Attribute>;

impl Filter {
    /// There is none if `expression` names what is not kept, or compares values of different types.
    pub(crate) fn of(expression: &Expression<'_>, scope: Scope<'_>) -> Option<Self> {
        let each = |operands: &[_]| -> Option<Vec<Self>> {
            operands.iter().map(|it| Self::of(it, scope)).collect()
        };
        let present = |path| Self::at(path, scope, |it| Some(Self::Present(it)));
        match expression {
            Expression::Or(operands) => each(operands).map(Self::Or),
            Expression::And(operands) => each(operands).map(Self::And),
            Expression::Not(operand) => Self::of(operand, scope).map(Self::negated),
            Expression::Present(path)
            | Expression::Compare(path, Operator::NotEqual, Value::Null) => present(path),
            Expression::Compare(path, Operator::Equal, Value::Null) => {
                present(path).map(Self::negated)
            }
            Expression::Compare(path, operator, value) => {
                Self::at(path, scope, |it| Self::comparison(it, *operator, value))
            }
        }
    }

    /// Applies `test` to the attribute at the end of `path`.
    fn at(
        path: &Path<'_>,
        scope: Scope<'_>,
        test: impl Fn(&'static Attribute) -> Option<Self>,
    ) -> Option<Self> {
        let attribute = scope(path.attribute)?;
        let select = |selector| Self::of(selector, &|it| attribute.part(it));
        let of_item = match (&path.selector, path.part) {
            (None, None) => return test(attribute),
            (Some(selector), None) => select(selector)?,
            (None, Some(part)) => test(attribute.part(part)?)?,
            (Some(selector), Some(part)) => {
                Self::And(vec![select(selector)?, test(attribute.part(part)?)?])
            }
        };
        Some(Self::Item(attribute, of_item.into()))
    }

    fn comparison(
        attribute: &'static Attribute,
        operator: Operator,
        value: &Value,
    ) -> Option<Self> {
        if !attribute.parts().is_empty() {
            let of_item = Self::comparison(attribute.part("value")?, operator, value)?;
            return Some(Self::Item(attribute, of_item.into()));
        }
        // A URL is made for each reply, and is not kept.
        let value =
            attribute.read(value).ok().filter(|_| !matches!(attribute.shape, Shape::Reference))?;
        (value.is_string() || matches!(operator, Operator::Equal | Operator::NotEqual))
            .then_some(Self::Compare(attribute, operator, value))
    }

    fn negated(self) -> Self {
        Self::Not(self.into())
    }

    pub(crate) fn matches(&self, object: &Value) -> bool {
        self.matches_with(object, &|_, _| None)
    }

    /// The same, where `has_item` answers for a list that is kept apart from the `object`.
    pub(crate) fn matches_with(
        &self,
        object: &Value,
        has_item: &dyn Fn(&Attribute, &Self) -> Option<bool>,
    ) -> bool {
        match self {
            Self::Or(operands) => operands.iter().any(|it| it.matches_with(object, has_item)),
            Self::And(operands) => operands.iter().all(|it| it.matches_with(object, has_item)),
            Self::Not(operand) => !operand.matches_with(object, has_item),
            Self::Present(attribute) => {
                has_item(attribute, &Self::And(Vec::new())).unwrap_or_else(|| {
                    !object[attribute.name].is_null() && object[attribute.name] != ""
                })
            }
            Self::Compare(attribute, operator, wanted) => {
                compare(attribute.shape, &object[attribute.name], *operator, wanted)
            }
            Self::Item(list, of_item) => has_item(list, of_item)
                .unwrap_or_else(|| items(&object[list.name]).iter().any(|it| of_item.matches(it))),
        }
    }

    /// Its tests of single attributes.
    pub(crate) fn tests(&self) -> Vec<&Self> {
        match self {
            Self::Or(operands) | Self::And(operands) => {
                operands.iter().flat_map(Self::tests).collect()
            }
            Self::Not(operand) | Self::Item(_, operand) => operand.tests(),
            Self::Present(_) | Self::Compare(..) => vec![self],
        }
    }

    /// The filters that it joins with `or`, or else itself.
    pub(crate) fn alternatives(&self) -> &[Self] {
        if let Self::Or(operands) = self { operands } else { std::slice::from_ref(self) }
    }

    /// A superset of what matches, if an index gives one. `equal` looks up the text of an attribute,
    /// or of a part of the attribute that it is `within`.
    pub(crate) fn candidates<T>(
        &self,
        within: Option<&str>,
        equal: &impl Fn(Option<&str>, &str, &str) -> Option<Vec<T>>,
    ) -> Option<Vec<T>> {
        match self {
            Self::Or(operands) => {
                let each = operands.iter().map(|it| it.candidates(within, equal));
                Some(each.collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
            }
            Self::And(operands) => operands.iter().find_map(|it| it.candidates(within, equal)),
            Self::Item(list, of_item) => of_item.candidates(Some(list.name), equal),
            Self::Compare(attribute, Operator::Equal, value) => {
                equal(within, attribute.name, value.as_str()?)
            }
            Self::Not(_) | Self::Present(_) | Self::Compare(..) => None,
        }
    }
}

fn compare(shape: Shape, found: &Value, operator: Operator, wanted: &Value) -> bool {
    let (Some(found), Some(wanted)) = (found.as_str(), wanted.as_str()) else {
        return (found == wanted) != (operator == Operator::NotEqual);
    };
    let [found, wanted] = [found, wanted]
        .map(|text| if matches!(shape, Shape::Text) { fold_case(text) } else { text.into() });
    match operator {
        Operator::Equal => found == wanted,
        Operator::NotEqual => found != wanted,
        Operator::Contains => found.contains(&*wanted),
        Operator::StartsWith => found.starts_with(&*wanted),
        Operator::EndsWith => found.ends_with(&*wanted),
        Operator::Greater => found > wanted,
        Operator::GreaterOrEqual => found >= wanted,
        Operator::Less => found < wanted,
        Operator::LessOrEqual => found <= wanted,
    }
}
