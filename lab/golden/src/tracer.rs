//! A deserializer that makes values up, and notes what it is asked for.
//!
//! `serde-reflection` does the same, but takes all instances of a generic type, such as `Result`,
//! for one.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, Error as _, Visitor};
use serde::{Deserialize, Deserializer};

type Names = &'static [&'static str];

#[derive(Default)]
pub(crate) struct Tracer {
    /// A line for each struct, and for each variant of an enum.
    pub(crate) definitions: BTreeSet<String>,
    /// The shape of the value that was made last.
    shape: String,
    /// For each enum, how many of its variants have been followed to their ends.
    explored: BTreeMap<&'static str, usize>,
    unfinished: bool,
    /// The types that are being made, outermost first.
    within: Vec<&'static str>,
    /// Set inside a type that contains itself, where the smallest value ends the recursion.
    pruning: bool,
}

impl Tracer {
    /// Makes values of `T` until every variant within it has been seen, and returns its shape.
    pub(crate) fn explore<T: Deserialize<'static>>(&mut self) -> Result<String, Error> {
        loop {
            T::deserialize(&mut *self)?;
            if !take(&mut self.unfinished) {
                return Ok(take(&mut self.shape));
            }
        }
    }

    /// Makes a value of a named type, whose definition `make` leaves as the shape.
    fn define<T>(&mut self, make: impl FnOnce(&mut Self) -> Result<T, Error>) -> Result<T, Error> {
        let name = without_paths(type_name::<T>());
        let was_pruning = self.pruning;
        self.pruning |= self.within.contains(&type_name::<T>());
        self.within.push(type_name::<T>());
        let value = make(self)?;
        self.within.pop();
        if !replace(&mut self.pruning, was_pruning) {
            self.definitions.insert(format!("{name} {}", self.shape).trim_end().to_owned());
        }
        self.shape = name;
        Ok(value)
    }

    /// Gives `visit` this many items, and returns their shapes with its value.
    fn items<T>(
        &mut self,
        count: usize,
        visit: impl FnOnce(&mut Items<'_>) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let mut items = Items { tracer: self, count, shapes: Vec::new() };
        Ok((visit(&mut items)?, items.shapes))
    }

    fn fields<V: Visitor<'static>>(&mut self, names: Names, visitor: V) -> Result<V::Value, Error> {
        let (value, shapes) = self.items(names.len(), |items| visitor.visit_seq(items))?;
        let fields = names.iter().zip(shapes).map(|(name, shape)| format!("{name}: {shape}"));
        self.shape = format!("({})", Vec::from_iter(fields).join(", "));
        Ok(value)
    }

    fn wrap<T>(&mut self, before: &str, value: T, after: &str) -> Result<T, Error> {
        self.shape = format!("{before}{}{after}", self.shape);
        Ok(value)
    }
}

/// Moving a type to another module changes no format.
fn without_paths(name: &str) -> String {
    let name = name.replace("<'_>", "").replace("'_, ", "");
    let parts = name.split_inclusive(|c: char| !c.is_alphanumeric() && !"_:".contains(c));
    parts.filter_map(|part| part.rsplit("::").next()).collect()
}

macro_rules! leaves {
    ($($deserialize:ident $shape:literal $visit:ident($($sample:expr)?),)*) => {$(
        fn $deserialize<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            self.shape = $shape.to_owned();
            visitor.$visit($($sample)?)
        }
    )*};
}

impl Deserializer<'static> for &mut Tracer {
    type Error = Error;

    leaves! {
        deserialize_unit "()" visit_unit(),
        deserialize_bool "bool" visit_bool(true),
        deserialize_u8 "u8" visit_u8(1),
        deserialize_u16 "u16" visit_u16(1),
        deserialize_u32 "u32" visit_u32(1),
        deserialize_u64 "u64" visit_u64(1),
        deserialize_u128 "u128" visit_u128(1),
        deserialize_i32 "i32" visit_i32(1),
        deserialize_i64 "i64" visit_i64(1),
        deserialize_f64 "f64" visit_f64(1.0),
        deserialize_bytes "bytes" visit_borrowed_bytes(b"a"),
        deserialize_byte_buf "bytes" visit_borrowed_bytes(b"a"),
        deserialize_string "str" visit_borrowed_str("a"),
    }

    serde::forward_to_deserialize_any! {
        <V: Visitor<'static>> i8 i16 i128 f32 char unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("{} has no shape that is known", type_name::<V::Value>())))
    }

    fn deserialize_str<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_time = type_name::<V::Value>().ends_with("Timestamp");
        self.shape = if is_time { "time" } else { "str" }.to_owned();
        visitor.visit_borrowed_str(if is_time { "2030-01-31T17:00:00Z" } else { "a" })
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let value =
            if self.pruning { visitor.visit_none() } else { visitor.visit_some(&mut *self) };
        self.wrap("Option<", value?, ">")
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let (value, _) = self.items(usize::from(!self.pruning), |it| visitor.visit_seq(it))?;
        self.wrap("[", value, "]")
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let count = if self.pruning { 0 } else { 2 };
        let (value, shapes) = self.items(count, |items| visitor.visit_map(items))?;
        self.shape = format!("{{{}}}", shapes.join(": "));
        Ok(value)
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        let (value, shapes) = self.items(count, |items| visitor.visit_seq(items))?;
        self.shape = match &shapes[..] {
            [one, rest @ ..] if count > 2 && rest.iter().all(|it| it == one) => {
                format!("[{one}; {count}]")
            }
            _ => format!("({})", shapes.join(", ")),
        };
        Ok(value)
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple_struct(name, 1, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.define(|tracer| tracer.deserialize_tuple(count, visitor))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &'static str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.define(|tracer| tracer.fields(names, visitor))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &'static str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.define(|tracer| {
            if tracer.pruning {
                return visitor.visit_enum(Variant { tracer, index: 0 });
            }
            let key = type_name::<V::Value>();
            let explored = tracer.explored.get(key).copied().unwrap_or_default();
            let index = explored % variants.len();
            let outer = take(&mut tracer.unfinished);
            let value = visitor.visit_enum(Variant { tracer, index })?;
            let explored = variants.len().min(explored + usize::from(!tracer.unfinished));
            tracer.explored.insert(key, explored);
            tracer.unfinished = outer || explored < variants.len();
            tracer.wrap(&format!("{index:02} {} ", variants[index]), value, "")
        })
    }
}

/// The elements of a list or tuple, or the keys and values of a map.
struct Items<'a> {
    tracer: &'a mut Tracer,
    count: usize,
    shapes: Vec<String>,
}

impl Items<'_> {
    fn next<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        if self.shapes.len() == self.count {
            return Ok(None);
        }
        let value = seed.deserialize(&mut *self.tracer)?;
        self.shapes.push(self.tracer.shape.clone());
        Ok(Some(value))
    }
}

impl de::SeqAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next(seed)
    }
}

impl de::MapAccess<'static> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.next(seed)?.ok_or_else(|| Error::custom("a value was asked for before its key"))
    }
}

struct Variant<'a> {
    tracer: &'a mut Tracer,
    index: usize,
}

impl de::EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl de::VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.tracer.shape.clear();
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(&mut *self.tracer)?;
        self.tracer.wrap("(", value, ")")
    }

    fn tuple_variant<V: Visitor<'static>>(self, count: usize, it: V) -> Result<V::Value, Error> {
        self.tracer.deserialize_tuple(count, it)
    }

    fn struct_variant<V: Visitor<'static>>(self, names: Names, it: V) -> Result<V::Value, Error> {
        self.tracer.fields(names, it)
    }
}
