"""A copy hands a file to the archive and another is made from it, while two collectors work.

Each call to the object store is one step, so anyone may pause between any two, and a collector may
also crash there. There is no clock: the grace period is not what makes deleting safe.
"""

from collections.abc import Iterator
from typing import ClassVar, NamedTuple

from explore import Model, put

FIRST, HEIR = COPIES = range(2)
NOTHING: frozenset[int] = frozenset()


class Copy(NamedTuple):
    step: str  # what it does next
    marks: frozenset[int] = NOTHING  # as it listed them


class Collector(NamedTuple):
    marks: frozenset[int] | None = None  # as it listed them
    unread: frozenset[int] = frozenset(COPIES)  # the roots


class State(NamedTuple):
    objects: frozenset[int]
    marks: frozenset[int]
    roots: frozenset[int]
    copies: tuple[Copy, ...]
    collectors: tuple[Collector, ...]


class Archive(Model[State]):
    rules: ClassVar = {
        "root": "a copy writes its root before it looks for an object",
        "standing": "it counts on no condemned object",
        "marks": "a collector lists the marks before it reads the roots",
        "order": "it deletes an object before its mark",
        "names": "no object's name is used twice",
        "rescue": "a copy that inherits a condemned object uploads it anew",
        "heirs": "a root is released only once every copy has its own",
    }

    def starts(self) -> list[State]:
        copies = (Copy("list marks" if self.broken == "root" else "hold"), Copy("be made"))
        return [
            State(left, NOTHING, NOTHING, copies, (Collector(),) * 2) for left in (NOTHING, frozenset({0}))
        ]

    def steps(self, s: State) -> Iterator[tuple[str, State]]:
        for n in COPIES:
            for step, after in self.steps_of_copy(n, s):
                yield f"copy {n} {step}", after
        for n, collector in enumerate(s.collectors):
            for step, then, after in self.steps_of_collector(collector, s):
                yield f"collector {n} {step}", after._replace(collectors=put(s.collectors, n, then))

    def steps_of_copy(self, n: int, s: State) -> Iterator[tuple[str, State]]:
        def then(step: str, marks: frozenset[int] = NOTHING) -> State:
            return s._replace(copies=put(s.copies, n, Copy(step, marks)))

        copy = s.copies[n]
        last = "hold late" if self.broken == "root" and n == FIRST else "rely"
        match copy.step:
            case "be made" if s.copies[FIRST].step == "rely":
                yield "is made from the first", then("hold")
            case "hold":
                trusts = n == HEIR and self.broken == "rescue"
                yield (
                    "writes its root",
                    then("rely" if trusts else "list marks")._replace(roots=s.roots | {n}),
                )
            case "hold late":
                yield "writes its root", then("rely")._replace(roots=s.roots | {n})
            case "list marks":
                yield (
                    "lists the marks",
                    then("list objects", NOTHING if self.broken == "standing" else s.marks),
                )
            case "list objects":
                yield "lists the objects", then(last if s.objects - copy.marks else "upload")
            case "upload" if n == FIRST or s.objects:
                name = 0 if self.broken == "names" else 1 + n
                yield f"uploads object {name}", then(last)._replace(objects=s.objects | {name})
            case "rely" if n == FIRST and s.copies[HEIR].step != "be made":
                yield "is deleted", then("be released")
            case "be released" if s.copies[HEIR].step == "rely" or self.broken == "heirs":
                yield "loses its root", then("rest")._replace(roots=s.roots - {n})

    def steps_of_collector(self, own: Collector, s: State) -> Iterator[tuple[str, Collector, State]]:
        yield "starts over", Collector(), s
        if own.marks is None:
            yield "lists the marks", own._replace(marks=s.marks), s
        if own.marks is not None or self.broken == "marks":
            for root in own.unread - s.roots:
                yield f"finds no root of copy {root}", own._replace(unread=own.unread - {root}), s
        if own.marks is None or own.unread:
            return
        for name in own.marks:
            yield f"deletes object {name}", own, s._replace(objects=s.objects - {name})
            if name not in s.objects or self.broken == "order":
                yield f"deletes mark {name}", own, s._replace(marks=s.marks - {name})
        for name in s.objects - own.marks:
            yield f"condemns object {name}", own, s._replace(marks=s.marks | {name})

    def fault(self, s: State) -> str:
        is_needed = s.copies[FIRST].step == "rely" or s.copies[HEIR].step != "be made"
        return "a copy's only file is gone" if is_needed and not s.objects else ""

    def succeeded(self, s: State) -> bool:
        return s.copies[FIRST].step == "rest"
