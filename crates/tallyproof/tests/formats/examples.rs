//! Makes values of any type from its `Deserialize`, so that no field or variant can be forgotten.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeSeed, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

#[derive(Default)]
pub struct Examples {
    /// In postcard, by the name of their type.
    given: BTreeMap<&'static str, &'static [u8]>,
    lacking: &'static [&'static str],
}

impl Examples {
    /// For a field whose type refuses arbitrary contents.
    pub fn given<T: Serialize>(mut self, value: T) -> Self {
        self.given.insert(type_name::<T>(), postcard::to_stdvec(&value).unwrap().leak());
        self
    }

    /// Leaves the fields of these names empty, as they were before a record gained them.
    pub fn lacking(self, lacking: &'static [&'static str]) -> Self {
        Self { lacking, ..self }
    }

    /// A value for each variant of each enum within `T`, named by the variants in it. Every option
    /// and list in those is filled. One more value has them all empty.
    pub fn of<T: Deserialize<'static>>(&self) -> Vec<(String, T)> {
        let make = |choices, is_filled| {
            let mut maker = Maker { examples: self, is_filled, choices, met: Vec::new(), count: 0 };
            let value = T::deserialize(&mut maker);
            (value.unwrap_or_else(|error| panic!("no {}: {error}", type_name::<T>())), maker.met)
        };
        let mut all = vec![("empty".into(), make(Vec::new(), false).0)];
        let mut to_make = vec![Vec::new()];
        while let Some(choices) = to_make.pop() {
            let (value, met) = make(choices.clone(), true);
            let choice = |at: usize| choices.get(at).copied().unwrap_or(0);
            let names = met.iter().enumerate().map(|(at, it)| it.variants[choice(at)]);
            all.push((Vec::from_iter(["full"].into_iter().chain(names)).join(" "), value));
            // Those outside the variant that was chosen last are varied without it.
            let end = choices.len().checked_sub(1).map_or(met.len(), |last| met[last].end);
            for (at, Enum { variants, .. }) in met.iter().enumerate().take(end).skip(choices.len())
            {
                let before = || (0..at).map(choice);
                to_make.extend((1..variants.len()).map(|it| before().chain([it]).collect()));
            }
        }
        all
    }

    pub fn one<T: Deserialize<'static>>(&self) -> T {
        self.of().swap_remove(1).1
    }
}

struct Maker<'a> {
    examples: &'a Examples,
    is_filled: bool,
    /// The variant for each enum, in the order that they are met. Any further enum gets its first.
    choices: Vec<usize>,
    met: Vec<Enum>,
    count: u8,
}

struct Enum {
    variants: &'static [&'static str],
    /// The enums that it holds come between it and this index.
    end: usize,
}

impl Maker<'_> {
    /// Differs from its neighbours, so that the bytes show the fields' order.
    fn next(&mut self) -> u8 {
        self.count = self.count % 127 + 1;
        self.count
    }

    fn field<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        match self.examples.given.get(type_name::<S::Value>()) {
            Some(bytes) => seed
                .deserialize(&mut postcard::Deserializer::from_bytes(bytes))
                .map_err(de::Error::custom),
            None => seed.deserialize(self),
        }
    }
}

/// The top bit is set, so that the bytes show the number's width.
macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(<$type>::from(self.next()) | 1 << (<$type>::BITS - 1))
        }
    )*};
}

impl Deserializer<'static> for &mut Maker<'_> {
    type Error = Error;

    numbers!(
        deserialize_u8 visit_u8 u8, deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32,
        deserialize_u64 visit_u64 u64, deserialize_u128 visit_u128 u128
    );

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bool<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.is_filled)
    }

    fn deserialize_f64<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_f64(f64::from(self.next()) / 128.0)
    }

    /// Some strings must be hex.
    fn deserialize_str<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(&format!("{:02x}", self.next()))
    }

    fn deserialize_string<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_borrowed_bytes(vec![self.next(), self.next()].leak())
    }

    fn deserialize_byte_buf<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.is_filled { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let items = usize::from(self.is_filled);
        self.deserialize_tuple(items, visitor)
    }

    fn deserialize_tuple<V: Visitor<'static>>(
        self,
        left: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Fields { maker: self, left, names: &[] })
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        _: &str,
        names: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Fields { maker: self, left: names.len(), names })
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let at = self.met.len();
        self.met.push(Enum { variants, end: 0 });
        let value = visitor.visit_enum(&mut *self);
        self.met[at].end = self.met.len();
        value
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value, Error> {
        let left = usize::from(self.is_filled);
        visitor.visit_map(Fields { maker: self, left, names: &[] })
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value, Error> {
        let name = type_name::<V::Value>();
        Err(de::Error::custom(format!("teach `Maker` to make a {name}, or use `Examples::given`")))
    }

    serde::forward_to_deserialize_any! {
        <W: Visitor<'static>>
        i8 i16 i32 i64 i128 f32 char unit unit_struct tuple_struct identifier ignored_any
    }
}

struct Fields<'a, 'b> {
    maker: &'a mut Maker<'b>,
    left: usize,
    names: &'static [&'static str],
}

impl SeqAccess<'static> for Fields<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        if self.names.split_off_first().is_some_and(|it| self.maker.examples.lacking.contains(it)) {
            let empty = &mut postcard::Deserializer::from_bytes(&[0]);
            return seed.deserialize(empty).map(Some).map_err(de::Error::custom);
        }
        self.maker.field(seed).map(Some)
    }
}

impl MapAccess<'static> for Fields<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value, Error> {
        self.maker.field(seed)
    }
}

impl EnumAccess<'static> for &mut Maker<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        let choice = self.choices.get(self.met.len() - 1).copied().unwrap_or(0);
        Ok((seed.deserialize(U32Deserializer::new(choice as u32))?, self))
    }
}

impl VariantAccess<'static> for &mut Maker<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value, Error> {
        self.field(seed)
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

#[test]
fn every_variant_of_every_nested_enum_gets_an_example() {
    #[derive(Debug, Deserialize, PartialEq)]
    enum Outer {
        Plain,
        Nested(Option<Result<u8, u16>>, Vec<Result<u8, u8>>),
    }
    let mut all = Examples::default().of::<Outer>();
    all.sort_by(|a, b| a.0.cmp(&b.0));
    let expected = [
        ("empty", Outer::Plain),
        ("full Nested Err Ok", Outer::Nested(Some(Err(0x8001)), vec![Ok(0x82)])),
        ("full Nested Ok Err", Outer::Nested(Some(Ok(0x81)), vec![Err(0x82)])),
        ("full Nested Ok Ok", Outer::Nested(Some(Ok(0x81)), vec![Ok(0x82)])),
        ("full Plain", Outer::Plain),
    ];
    assert_eq!(all, expected.map(|(name, value)| (name.to_string(), value)));
}
