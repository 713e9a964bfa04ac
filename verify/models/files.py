"""Three copies, each with a run of its own making, come to the same file while they crash.

A file is its rows, the dictionary that its codes are of, and how its blocks are cut. No step reads
an epoch or the registry, so neither is here. A copy with other rows stands for a wrong build, and
for one that still has entries which a recovery has undone.
"""

from collections.abc import Iterator
from itertools import product
from typing import ClassVar, NamedTuple

from explore import Model, put

COPIES = range(3)


class File(NamedTuple):
    cuts: int  # first, so that it orders files as their SHA-256 would
    rows: int
    dictionary: int


class Copy(NamedTuple):
    rows: int
    dictionary: int
    listed: File
    disk: frozenset[File]  # synced
    fetching: File | None = None


State = tuple[Copy, ...]


class Files(Model[State]):
    rules: ClassVar = {
        "rows": "a fetched run must have the rows of the one that it replaces",
        "codes": "it must be of this copy's dictionaries",
        "sync": "it is synced before the manifest lists it",
        "keep": "the own run is deleted only after that",
        "tie": "of versions with as many holders, all copies choose the same",
    }

    def starts(self) -> list[State]:
        def built(file: File) -> Copy:
            return Copy(file.rows, file.dictionary, file, frozenset({file}))

        return [
            (built(File(a, 0, 0)), built(File(b, 0, 0)), built(File(c, rows, dictionary)))
            for a, b, c in product(COPIES, repeat=3)
            for rows, dictionary in ((0, 0), (1, 0), (0, 1))
        ]

    def suits(self, copy: Copy, file: File) -> bool:
        return (file.rows == copy.rows or self.broken == "rows") and (
            file.dictionary == copy.dictionary or self.broken == "codes"
        )

    def choice(self, copy: Copy, heard: State) -> File:
        versions = [other.listed for other in heard if self.suits(copy, other.listed)]
        prefers_own = self.broken == "tie"
        return min(
            versions, key=lambda file: (-versions.count(file), prefers_own and file != copy.listed, file)
        )

    def steps(self, s: State) -> Iterator[tuple[str, State]]:
        for n in COPIES:
            for step, copy in self.steps_of(n, s):
                yield f"{n} {step}", put(s, n, copy)

    def steps_of(self, n: int, s: State) -> Iterator[tuple[str, Copy]]:
        copy = s[n]
        yield "sweeps up, or restarts", copy._replace(fetching=None, disk=copy.disk & {copy.listed})
        if (file := copy.fetching) is None:
            for silent in COPIES:
                best = self.choice(copy, tuple(s[m] for m in COPIES if m == n or m != silent))
                if best != copy.listed:
                    disk = frozenset() if self.broken == "keep" else copy.disk
                    yield f"asks for {best}", copy._replace(fetching=best, disk=disk)
            return
        if any(file == other.listed for other in s):
            yield "syncs it", copy._replace(disk=copy.disk | {file})
        if file in copy.disk or self.broken == "sync":
            yield "lists it", copy._replace(listed=file, fetching=None)

    def fault(self, s: State) -> str:
        for n, copy in enumerate(s):
            if copy.listed not in copy.disk:
                return f"a crash would leave {n} without its rows"
            if copy.listed[1:] != (copy.rows, copy.dictionary):
                return f"the rows of {n} have changed"
        at_rest = all(copy.fetching is None and self.choice(copy, s) == copy.listed for copy in s)
        return "equal copies rest with different files" if at_rest and s[0].listed != s[1].listed else ""

    def succeeded(self, s: State) -> bool:
        return len({copy.listed for copy in s}) == 1 and sum(len(copy.disk) > 1 for copy in s) >= 2
