"""Takes a score to a copy of its entity's shard. Any node can answer, so a wrong route only costs a hop."""

import operator
import re
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import SupportsIndex

import xxhash

from furrow._steering import Lateness, Rotation
from furrow.results import Json

_WHOLE_NUMBER_WITH_POINT = re.compile(rb"(-?(?:0|[1-9][0-9]*))\.0+")
_LOOK_SECONDS = 0.25
_REFRESH_SECONDS = 2
_SUSPECT_SECONDS = 1
_UNREACHABLE_SECONDS = 30
# With fewer, connections would expire between scores, and a handshake costs more than a hop.
_SCORES_PER_NODE_AND_SECOND = 1


def range_of(entity: str | bytes | SupportsIndex, ranges: int) -> int:
    """Which of so many equal, ascending ranges has the key's hash."""
    if not isinstance(entity, str | bytes):
        entity = str(operator.index(entity))
    text = entity.encode() if isinstance(entity, str) else entity
    if whole := _WHOLE_NUMBER_WITH_POINT.fullmatch(text):
        text = whole[1]
    return (xxhash.xxh3_64_intdigest(text) >> 32) * ranges >> 32


@dataclass(frozen=True)
class Topology:
    """An answer of /v1/topology, with URLs in place of the nodes' names."""

    urls: frozenset[str]
    unwell: frozenset[str]
    copies: list[list[str]]
    """For each of some equal ranges of hashes, the primary first."""

    @staticmethod
    def of(answer: Json) -> "Topology":
        urls = {node["name"]: node["url"].rstrip("/") for node in answer["nodes"]}
        unwell = {urls[node["name"]] for node in answer["nodes"] if node.get("slow") or not node["live"]}
        # Shards split in the order of their hashes, so those at the end are twice as wide.
        widest = answer["shards"] - answer["splits"]
        while 2 * widest <= answer["shards"]:
            widest *= 2
        halves = 2 * (answer["shards"] - widest)
        shards = [[urls[name] for name in names if name in urls] for names in answer["placement"]]
        copies = shards[:halves] + [shard for shard in shards[halves:] for _ in range(2)]
        return Topology(frozenset(urls.values()), frozenset(unwell), copies)

    def copies_of(self, entity: object) -> list[str]:
        if isinstance(entity, float) and entity.is_integer():
            entity = int(entity)
        if self.copies and isinstance(entity, str | SupportsIndex):
            with suppress(UnicodeEncodeError):  # The node says what is wrong with it.
                return self.copies[range_of(entity, len(self.copies))]
        return []


class Router:
    """Orders the nodes to ask, by the cluster's topology, which it fetches in the background.

    A node that was not given gets scores only after it has answered such a fetch. So a client that
    can reach nothing but a balancer never waits for an address behind it.
    """

    def __init__(
        self,
        given: Sequence[str],
        fetch: Callable[[str], Json | None],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        self._given = Rotation(given)
        self._fetch = fetch
        self._clock = clock
        self._topology = Topology(frozenset(), frozenset(), [])
        self._reachable: frozenset[str] = frozenset()
        self._left_until: dict[str, float] = {}
        self._lateness: dict[str, Lateness] = {}
        self._suspect_until: dict[str, float] = {}
        self._refreshing = threading.Lock()
        self._refreshed_at = clock()
        self._is_first = True
        self._scores = 0

    def in_order(self, entity: object = None) -> list[str]:
        """The entity's sound copies, and then the given nodes, with the slow and dead ones last."""
        topology, now = self._topology, self._clock()
        copies = self.reachable_copies(entity)
        copies.sort(key=lambda url: self._suspect_until.get(url, now) > now)
        return sorted(dict.fromkeys([*copies, *self._given.in_order()]), key=topology.unwell.__contains__)

    def reachable_copies(self, entity: object) -> list[str]:
        return [url for url in self._topology.copies_of(entity) if url in self._reachable]

    def count_score(self) -> None:
        self._scores += 1
        now = self._clock()
        is_urgent = self._is_first or any(until > now for until in self._suspect_until.copy().values())
        is_due = now - self._refreshed_at > (_LOOK_SECONDS if is_urgent else _REFRESH_SECONDS)
        if is_due and self._refreshing.acquire(blocking=False):
            threading.Thread(target=self._refresh_once, daemon=True).start()

    def answered(self, url: str, seconds: float) -> None:
        if self._lateness.setdefault(url, Lateness()).is_too_much(seconds):
            self.leave(url)

    def leave(self, url: str) -> None:
        """Has the node asked after the others, for a while."""
        self._given.leave(url)
        self._suspect_until[url] = self._clock() + _SUSPECT_SECONDS

    def was_silent(self, url: str) -> None:
        self.leave(url)
        self._reachable -= {url}

    def _refresh_once(self) -> None:
        try:
            self.refresh()
        finally:
            self._refreshing.release()

    def refresh(self) -> None:
        """If it fails, the old routes stay, and they still work."""
        rate = self._scores / max(self._clock() - self._refreshed_at, _LOOK_SECONDS)
        self._scores, self._refreshed_at, self._is_first = 0, self._clock(), False
        for url in [*self.in_order(), *self._reachable]:
            if topology := self._topology_at(url):
                self._topology = topology
                break
        if rate < _SCORES_PER_NODE_AND_SECOND * len(self._topology.urls):
            self._reachable = frozenset()
            return
        for url in self._topology.urls - self._topology.unwell - self._reachable:
            self._try(url)

    def _try(self, url: str) -> None:
        needs_tls = all(given.startswith("https:") for given in self._given.in_order())
        if (needs_tls and not url.startswith("https:")) or self._clock() < self._left_until.get(url, 0):
            return
        theirs = self._topology_at(url)
        if theirs and theirs.urls == self._topology.urls:
            self._reachable |= {url}
        else:
            self._left_until[url] = self._clock() + _UNREACHABLE_SECONDS

    def _topology_at(self, url: str) -> Topology | None:
        answer = self._fetch(url)
        try:
            return None if answer is None else Topology.of(answer)
        except (KeyError, TypeError):  # Something else listens there.
            return None
