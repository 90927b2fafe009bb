//! Reads AuthZEN's messages only from JSON objects, as it demands.
//!
//! What serde derives also takes an array of the fields, in their order. So each message has that
//! code derived as functions of its own, by `remote = "Self"`, and they are given only objects.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Action, Entity, Evaluation, Evaluations, Options, PageRequest, Search};

macro_rules! read_from_objects {
    ($($message:ty),+) => {$(
        impl<'de> Deserialize<'de> for $message {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                struct Object;

                impl<'de> Visitor<'de> for Object {
                    type Value = $message;

                    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                        f.write_str("an object")
                    }

                    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<$message, A::Error> {
                        <$message>::deserialize(MapAccessDeserializer::new(fields))
                    }
                }

                from.deserialize_map(Object)
            }
        }
    )+};
}

read_from_objects!(Action, Entity, Evaluation, Evaluations, Options, PageRequest, Search);

impl Serialize for Action {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}

impl Serialize for Entity {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, to)
    }
}
