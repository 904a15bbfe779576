//! The types that a value can have, and what CEL calls them.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Null,
    Bool,
    Int,
    Uint,
    Double,
    Text,
    Bytes,
    List,
    Map,
    Version,
    Timestamp,
    Duration,
    Type,
}

impl Kind {
    /// The type that a CEL identifier stands for.
    pub fn named(name: &str) -> Option<Self> {
        use Kind::*;
        let kinds = [Null, Bool, Int, Uint, Double, Text, Bytes, List, Map, Type];
        kinds.into_iter().find(|kind| kind.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Null => "null_type",
            Self::Bool => "bool",
            Self::Int => "int",
            Self::Uint => "uint",
            Self::Double => "double",
            Self::Text => "string",
            Self::Bytes => "bytes",
            Self::List => "list",
            Self::Map => "map",
            Self::Version => "version",
            Self::Timestamp => "timestamp",
            Self::Duration => "duration",
            Self::Type => "type",
        }
    }
}
