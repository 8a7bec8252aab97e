//! A macro that defines fixed-size byte strings, such as hashes and keys, which are written as hex
//! in text and in JSON.

/// The text is not hex of the right length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digits} hex digits{alternative}")]
pub struct ParseHexError {
    pub(crate) digits: usize,
    pub(crate) alternative: &'static str,
}

/// Parses a string where it lies. A genesis has millions, and copying each took longer than parsing it.
pub(crate) struct Parser<T>(pub std::marker::PhantomData<T>);

impl<T: std::str::FromStr<Err = ParseHexError>> serde::de::Visitor<'_> for Parser<T> {
    type Value = T;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a string")
    }

    fn visit_str<E: serde::de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

macro_rules! hex_bytes {
    ($(#[$doc:meta])* $name:ident, $len:literal $(, or $other:path, $pattern:literal, $called:literal)?) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize, borsh::BorshDeserialize)]
        pub struct $name(pub [u8; $len]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(const_hex::Buffer::<$len>::new().format(&self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{self:.12}")
            }
        }

        impl std::str::FromStr for $name {
            type Err = $crate::ParseHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let bytes = const_hex::decode_to_array(text).ok()$(.or_else(|| $other(text)))?;
                let alternative = concat!("" $(, ", or ", $called)?);
                bytes.map(Self).ok_or($crate::ParseHexError { digits: 2 * $len, alternative })
            }
        }

        impl utoipa::ToSchema for $name {}

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                let hex = format!("(0x)?[0-9a-fA-F]{{{}}}", 2 * $len);
                let pattern = format!("^({})$", [&hex[..] $(, $pattern)?].join("|"));
                utoipa::openapi::ObjectBuilder::new().schema_type(utoipa::openapi::Type::String).pattern(Some(pattern)).into()
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(const_hex::Buffer::<$len>::new().format(&self.0))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer.deserialize_str($crate::hex::Parser(std::marker::PhantomData))
            }
        }
    };
}
pub(crate) use hex_bytes;
