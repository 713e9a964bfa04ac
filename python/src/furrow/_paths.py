"""Finds a table's columns in a data frame, whether that is nested, flattened or has them by name.

The frame is made flat before any value is checked or converted, and nested again only to be sent.
"""

import re
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa

from furrow._encoding import Column, arrow_column, columns_of, is_null, values_of
from furrow._intact import intact
from furrow._plain import decoded, plain, value_type
from furrow._signs import signs_of
from furrow.errors import FurrowError
from furrow.results import Json

Place: TypeAlias = tuple[str, ...]

_FLAGS = ("_deleted", "__deleted")
_OTHER_SEPARATORS = ("_", "__", "/")

# A table with paths reads these in its objects too, however those were flattened.
_MAY_BE_READ = re.compile(r"(^|[._/])op$|_deleted$")


@dataclass(frozen=True)
class Flat:
    columns: dict[Place, Column]
    """By where a record has them. The declared ones are plain, and the others only their signs."""
    left_out: dict[Place, np.ndarray]
    """For a member that only some of a column's dicts have, the rows that lack it."""
    num_rows: int

    def slice(self, first: int, count: int | None = None) -> "Flat":
        rows = slice(first, None if count is None else first + count)
        return Flat(
            {at: column[rows] for at, column in self.columns.items()},
            {at: lacks[rows] for at, lacks in self.left_out.items()},
            len(range(self.num_rows)[rows]),
        )

    def table(self) -> pa.Table | None:
        """None if its records are nested."""
        if any(len(at) > 1 or isinstance(column, pd.Series) for at, column in self.columns.items()):
            return None
        return pa.table({name: column for (name,), column in self.columns.items()})

    def records(self) -> list[Json]:
        records: list[Json] = [{} for _ in range(self.num_rows)]
        for (*outer, last), column in self.columns.items():
            for record, value in zip(records, values_of(column), strict=True):
                _object_at(record, outer)[last] = value
        # The inner ones go first, while the way to them is still there.
        for *outer, last in sorted(self.left_out, key=len, reverse=True):
            for row in np.flatnonzero(self.left_out[(*outer, last)]):
                members = _object_at(records[row], outer)
                if _is_blank(members.get(last)):  # A flattened column may have a value within it.
                    members.pop(last, None)
        return records


def _is_blank(value: object) -> bool:
    return all(map(_is_blank, value.values())) if isinstance(value, dict) else value is None


def _object_at(record: Json, steps: list[str]) -> Json:
    for step in steps:
        record = record.setdefault(step, {})
    return record


def flatten(
    rows: pd.DataFrame | pa.Table,
    names: Mapping[str, str],
    paths: Mapping[str, str],
    optional: Collection[str],
) -> Flat:
    """`names` has the declared columns' types. A row may leave out the `optional` ones."""
    places = {name: tuple(paths[name].split(".")) if name in paths else (name,) for name in names}
    ways = {way for at in places.values() for way in _ways_to(at)}
    needed = {way for name, at in places.items() if name not in optional for way in [*_ways_to(at), at]}
    given = columns_of(rows)

    found: dict[Place, Column] = {}
    left_out: dict[Place, np.ndarray] = {}
    objects = set()
    for name, column in given.items():
        steps = tuple(name.split("."))
        place = steps if name not in names and steps[:-1] in ways else (name,)
        if place in ways and (name not in names or _has_objects(column)):
            objects.add(place)
        for at, inner in _spread(place, column, ways, needed, given, left_out):
            if found.setdefault(at, inner) is not inner:
                raise FurrowError("bad_input", f"the table has {'.'.join(at)} twice")

    # Flattening leaves an empty column beside an object's members, if it is null in only some rows.
    for at in objects & found.keys():
        if _is_all_null(found[at]) and any(name.startswith(".".join(at) + ".") for name in given):
            del found[at]

    by_name = _by_name(places, found.keys() - objects)
    for name in by_name:
        if not _is_within_null(places[name], found, objects):
            _require_no_namesake(name, places, by_name, found, objects)
            _require_only_unwrapped(name, places)
    nulls = {at: found.pop(at) for at in objects & found.keys() if _is_all_null(found[at])}
    within_nulls = {at: nulls[way] for at in places.values() for way in _ways_to(at) if way in nulls}
    moved = {places[name]: found.pop((name,)) for name in by_name if places[name] not in within_nulls}
    if values := ways & found.keys():
        raise _no_object(min(values))
    return Flat(_reduced(within_nulls | found | moved, places, names), left_out, len(rows))


def _reduced(
    columns: dict[Place, Column], places: dict[str, Place], types: Mapping[str, str]
) -> dict[Place, Column]:
    """The plain values of the columns that a node reads, and the signs of the others."""
    is_nested = any(at != (name,) for name, at in places.items())
    marks = [
        at
        for at in columns.keys() - places.values()
        if at[-1] in (*_FLAGS, "__op") or (is_nested and _MAY_BE_READ.search(at[-1]))
    ]
    read = {at: plain(at[-1], decoded(arrow_column(".".join(at), columns[at]))) for at in marks}
    for name, at in places.items():
        if at in columns:
            given = pa.table({name: arrow_column(".".join(at), columns[at])})
            read[at] = intact(given, {name: types[name]})[0]
    return {at: read[at] if at in read else signs_of(column) for at, column in columns.items()}


def _spread(
    place: Place,
    column: Column,
    ways: set[Place],
    needed: set[Place],
    given: dict[str, Column],
    left_out: dict[Place, np.ndarray],
) -> Iterator[tuple[Place, Column]]:
    if place in ways and _has_objects(column):
        for step, inner in _members(place, column, needed, given, left_out):
            yield from _spread((*place, step), inner, ways, needed, given, left_out)
    else:
        yield place, column


def _ways_to(place: Place) -> list[Place]:
    return [place[:length] for length in range(1, len(place))]


def _by_name(places: dict[str, Place], found: set[Place]) -> list[str]:
    """The columns that are there under their names, and not at their paths."""
    left = {name for name in places if (name,) in found}

    def is_claimed(place: Place) -> bool:
        """A path of one step may be the name of another column."""
        return len(place) == 1 and place[0] in left

    while at_paths := {name for name in left if places[name] in found and not is_claimed(places[name])}:
        left -= at_paths
    return sorted(name for name in left if places[name] != (name,))


def _is_within_null(place: Place, found: dict[Place, Column], objects: set[Place]) -> bool:
    return any(way in objects and way in found and _is_all_null(found[way]) for way in _ways_to(place))


def _require_only_unwrapped(name: str, places: dict[str, Place]) -> None:
    """Flattening makes no column for an object that no record has, unless that holds the whole row."""
    *outer, last = places[name]
    columns = [at for other, at in places.items() if other != "available_at"]
    if last != name or any(tuple(outer) not in _ways_to(at) for at in columns):
        raise FurrowError(
            "bad_input",
            f"field '{name}': the column {name} may not be the one at its path; if it is, rename it to"
            f" {'.'.join(places[name])}",
        )


def _require_no_namesake(
    name: str, places: dict[str, Place], by_name: list[str], found: dict[Place, Column], objects: set[Place]
) -> None:
    """In a frame that has the records' own shape, a column of a field's name may be anything."""
    place = places[name]
    signs = [*objects]
    # Flattening makes no column for a member that no record has.
    signs += [at for at in found if len(place) > 1 and len(at) > 1 and at[0] == place[0]]
    signs += [
        at
        for other, at in places.items()
        if at in found and (other,) not in found and ".".join(at) not in by_name
    ]
    signs += [
        (joined,)
        for separator in _OTHER_SEPARATORS
        if (joined := separator.join(place)) not in places and (joined,) in found
    ]
    if signs:
        path = ".".join(place)
        raise FurrowError(
            "bad_input",
            f"field '{name}': beside {'.'.join(min(signs))}, the column {name} may not be the one at its"
            f" path; rename the right one to {path}",
        )


def _has_objects(column: Column) -> bool:
    if isinstance(column, pd.Series):
        return column.dtype == object and any(isinstance(value, Mapping) for value in column)
    return bool(pa.types.is_struct(value_type(column.type)))


def _is_all_null(column: Column) -> bool:
    return bool(column.isna().all() if isinstance(column, pd.Series) else column.null_count == len(column))


def _members(
    place: Place,
    column: Column,
    needed: set[Place],
    given: dict[str, Column],
    left_out: dict[Place, np.ndarray],
) -> Iterator[tuple[str, Column]]:
    if not isinstance(column, pd.Series):
        structs = decoded(column)
        yield from zip([field.name for field in structs.type], structs.flatten(), strict=True)
        return
    objects = [None if is_null(value) else value for value in column]
    if not all(one is None or isinstance(one, Mapping) for one in objects):
        raise _no_object(place)
    for step in dict.fromkeys(step for one in objects for step in one or ()):
        lacks = left_out[(*place, str(step))] = np.array(
            [one is not None and step not in one for one in objects]
        )
        for row in np.flatnonzero(lacks).tolist() if (*place, step) in needed else ():
            if not _is_deletion(objects[row] or {}, given, row):
                raise FurrowError(
                    "bad_input",
                    f"row {row + 1} does not name {'.'.join(place)}.{step}; give it None, or declare the"
                    " field `optional`",
                )
        yield str(step), pd.Series([None if one is None else one.get(step) for one in objects], dtype=object)


def _is_deletion(members: Mapping[str, object], given: dict[str, Column], row: int) -> bool:
    flags = [members.get(flag, given[flag][row] if flag in given else None) for flag in _FLAGS]
    return any(str(flag).lower() in ("true", "t", "yes", "y", "1", "1.0") for flag in flags)


def _no_object(place: Place) -> FurrowError:
    return FurrowError("bad_input", f"{'.'.join(place)} is no dict or struct, but a path leads into it")
