//! A tuple's user or object with columns in it, such as `ward:{site}-{ward}`.

use std::fmt;

use anyhow::{Context, Result, ensure};
use inforce_model::{User, WILDCARD};
use serde::Deserialize;

/// Text and columns in turn. It begins and ends with text, and the first text has the type.
#[derive(Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Pattern {
    texts: Vec<String>,
    columns: Vec<String>,
}

impl TryFrom<String> for Pattern {
    type Error = anyhow::Error;

    fn try_from(pattern: String) -> Result<Self> {
        let mut pieces = pattern.split('{');
        let mut texts = Vec::from_iter(pieces.next().map(str::to_owned));
        let mut columns = Vec::new();
        for piece in pieces {
            let (column, text) = piece.split_once('}').context("a `{` is not closed")?;
            ensure!(!column.is_empty(), "a column's name is missing between the braces");
            columns.push(column.to_owned());
            texts.push(text.to_owned());
        }
        ensure!(!texts.iter().any(|it| it.contains('}')), "a `}}` closes nothing");
        let before_last = &texts[..columns.len()];
        ensure!(
            texts[0].contains(':') && !before_last.iter().any(|it| it.contains('#')),
            "it must be spelled like `ward:{{column}}`, with columns only in the id"
        );
        User::parse(&texts.join("x")).context("it is not spelled `type:id`")?;
        Ok(Self { texts, columns })
    }
}

impl fmt::Display for Pattern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.texts[0])?;
        let mut rest = self.columns.iter().zip(&self.texts[1..]);
        rest.try_for_each(|(column, text)| write!(f, "{{{column}}}{text}"))
    }
}

impl Pattern {
    pub(crate) fn columns(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().map(String::as_str)
    }

    /// Its type.
    pub(crate) fn kind(&self) -> &str {
        self.texts[0].split_once(':').expect("a pattern begins with its type").0
    }

    /// What it gives if every column holds a plain word.
    pub(crate) fn example(&self) -> String {
        self.texts.join("x")
    }

    /// Puts in one value for each column.
    pub(crate) fn fill(&self, values: &[&str]) -> Result<String> {
        assert_eq!(values.len(), self.columns.len());
        let mut filled = self.texts[0].clone();
        for ((column, value), text) in self.columns.iter().zip(values).zip(&self.texts[1..]) {
            ensure!(!value.is_empty(), "{column} is empty");
            ensure!(!value.contains('#'), "{column} has a `#`, which would make a userset");
            ensure!(*value != WILDCARD, "{column} is `*`, which would stand for everybody");
            filled.extend([*value, text]);
        }
        Ok(filled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pattern(text: &str) -> Result<Pattern> {
        text.to_owned().try_into()
    }

    #[test]
    fn values_fill_in_the_id() {
        let team = pattern("team:{site}-{team}#member").unwrap();
        assert_eq!(
            (team.kind(), team.fill(&["north", "4"]).unwrap().as_str()),
            ("team", "team:north-4#member")
        );
        assert_eq!(pattern("user:*").unwrap().fill(&[]).unwrap(), "user:*");
    }

    #[test]
    fn no_value_changes_what_kind_of_user_it_is() {
        for value in ["*", "admins#member", ""] {
            assert!(pattern("user:{nurse}").unwrap().fill(&[value]).is_err(), "{value}");
        }
        for text in [
            "{kind}:{id}",
            "{nurse}",
            "team:4#{role}",
            "user:{nurse",
            "user:{}",
            "user:a}",
            "user: {nurse}",
        ] {
            assert!(pattern(text).is_err(), "{text}");
        }
    }
}
