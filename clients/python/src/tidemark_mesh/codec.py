"""Converts values to and from JSON, whose form follows from the type annotations."""

import dataclasses
import enum
import functools
import typing
from collections.abc import Callable, Iterator
from typing import Annotated, Any, TypeVar

from .errors import Invalid

T = TypeVar("T")

# The number is the width in bytes. A list with a width is a bitmap.
U8 = Annotated[int, 1]
U32 = Annotated[int, 4]
U64 = Annotated[int, 8]
Bytes32 = Annotated[bytes, 32]
Bytes64 = Annotated[bytes, 64]
ValidatorSet = Annotated[list[U8], 16]


class Hex(bytes):
    """Bytes that print as hex, as hashes, keys and signatures do everywhere else."""

    __slots__ = ()

    def __repr__(self) -> str:
        return self.hex()

    __str__ = __repr__


def load(shape: type[T], json: Any) -> T:
    """Converts untrusted, parsed JSON to `shape`. Raises `Invalid` if it is malformed."""
    try:
        return typing.cast(T, _loader(typing.cast(Any, shape))(json))
    except (KeyError, RecursionError, TypeError, ValueError) as error:
        raise Invalid(f"not a {shape.__name__}: {error!r:.200}") from error


def dump(value: Any) -> Any:
    """The JSON form of a value, ready for `json.dumps`."""
    if dataclasses.is_dataclass(value):
        pairs = ((field, getattr(value, field.name)) for field in dataclasses.fields(value))
        return {field.name: dump(it) for field, it in pairs if it or not _is_flag(field)}
    if isinstance(value, list):
        return [dump(item) for item in value]
    return value.hex() if isinstance(value, bytes) else value


# Reading a type's annotations takes far longer than converting a value, so it is done once.
@functools.cache
def _loader(shape: Any) -> Callable[[Any], Any]:
    shape, width = _split(shape)
    origin, arguments = typing.get_origin(shape), typing.get_args(shape)
    end = 256**width

    def load_plain(json: Any) -> Any:
        _expect(type(json) is shape and (not width or 0 <= json < end), json)
        # JSON can spell half of a surrogate pair, which has no encoding.
        return json.encode().decode() if shape is str else json

    def load_bytes(json: Any) -> Hex:
        data = bytes.fromhex(json)
        _expect(width in (0, len(data)), json)
        return Hex(data)

    def load_list(json: Any) -> list[Any]:
        _expect(isinstance(json, list), json)
        items = list(map(inner, json))
        # A signer that was listed twice would count twice toward a quorum.
        _expect(not width or items == sorted(set(items) & set(range(8 * width))), json)
        return items

    # In a choice of `Plain | Dataclass | None`, only the dataclass is a JSON object.
    def load_optional(json: Any) -> Any:
        return None if json is None else (last if isinstance(json, dict) else inner)(json)

    if shape in (bool, int, str):
        return load_plain
    if shape is bytes:
        return load_bytes
    if origin is list:
        inner = _loader(arguments[0])
        return load_list
    if type(None) in arguments:
        inner, last = _loader(arguments[0]), _loader(arguments[-2])
        return load_optional
    if origin is None and issubclass(shape, enum.Enum):
        return lambda json: shape(json)
    fields = [(name, _loader(field)) for name, field in _fields(shape)]
    flags = {field.name for field in dataclasses.fields(origin or shape) if _is_flag(field)}
    return lambda json: (origin or shape)(
        **{name: field(json[name]) for name, field in fields if name not in flags or name in json}
    )


def _is_flag(field: "dataclasses.Field[Any]") -> bool:
    """Whether the field is left out of the JSON while it is false or 0."""
    return field.default in (False, 0)


def _expect(holds: bool, json: Any) -> None:
    if not holds:
        raise ValueError(f"unexpected {json!r:.80}")


def _split(shape: Any) -> tuple[Any, int]:
    if typing.get_origin(shape) is Annotated:
        inner, width = typing.get_args(shape)
        return inner, width
    return shape, 0


def _fields(shape: Any) -> Iterator[tuple[str, Any]]:
    """A dataclass's fields in order, with its type argument filled in if it has one."""
    for field in dataclasses.fields(typing.get_origin(shape) or shape):
        declared: Any = field.type
        if field.init:
            generic = getattr(declared, "__parameters__", ())
            yield field.name, declared[typing.get_args(shape)] if generic else declared
