"""Which node a client asks, and how often it may ask again."""

import math
import threading
import time
from collections.abc import Callable, Sequence

_RETRIES_PER_CALL = 0.05
_RESERVE = 60
_KEPT_FROM_LOOKUPS = 10
_MEMORY_SECONDS = 10
_EARNED_PER_ANSWER = 1.1
_MOST_TOKENS = 50
_FIRST_TOKENS = 2
_TOKENS_PER_SECOND = 4
_THROTTLE_SECONDS = 1
_LATE_SECONDS = 0.015
_LATE_ANSWERS_BORNE = 3
_FORGIVEN_PER_PROMPT_ANSWER = 0.05


class RetryBudget:
    """Each call earns a share of a retry, and the balance drifts back to a reserve."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._balance: float = _RESERVE
        self._drifted_at = time.monotonic()

    def earn(self) -> None:
        self.refund(_RETRIES_PER_CALL)

    def refund(self, retries: float) -> None:
        """For retries that led to an answer, and so were no waste."""
        with self._lock:
            self._drift()
            self._balance += retries

    def spend(self, *, lookup: bool) -> bool:
        """Lookups leave some, so that a flood of them can't keep a write from its retry."""
        with self._lock:
            self._drift()
            if self._balance < 1 + (_KEPT_FROM_LOOKUPS if lookup else 0):
                return False
            self._balance -= 1
            return True

    def _drift(self) -> None:
        now = time.monotonic()
        kept = math.exp((self._drifted_at - now) / _MEMORY_SECONDS)
        self._balance = _RESERVE + (self._balance - _RESERVE) * kept
        self._drifted_at = now


class Throttle:
    """Sends a node that sheds scores little more than it answers, since refusals cost it time too.

    While it is on, each attempt costs a token, and each that the node takes in earns a little more.
    """

    def __init__(self, clock: Callable[[], float] = time.monotonic) -> None:
        self._lock = threading.Lock()
        self._clock = clock
        self._off_at = self._filled_at = clock()
        self._tokens = 0.0

    def is_on(self) -> bool:
        return self._clock() < self._off_at

    def take(self) -> bool:
        """Whether an attempt may be sent."""
        if not self.is_on():
            return True
        with self._lock:
            self._add(0)
            if self._tokens < 1:
                return False
            self._tokens -= 1
            return True

    def note(self, *, was_shed: bool) -> None:
        with self._lock:
            if was_shed:
                if not self.is_on():
                    self._tokens = _FIRST_TOKENS
                    self._filled_at = self._clock()
                self._off_at = self._clock() + _THROTTLE_SECONDS
            else:
                self._add(_EARNED_PER_ANSWER)

    def _add(self, earned: float) -> None:
        now = self._clock()
        self._tokens = min(_MOST_TOKENS, self._tokens + earned + _TOKENS_PER_SECOND * (now - self._filled_at))
        self._filled_at = now


class Lateness:
    """Tells a node whose answers keep coming late from one that paused once."""

    def __init__(self) -> None:
        self._late = 0.0

    def is_too_much(self, seconds: float) -> bool:
        """Counts an answer that took so long. After a yes, the count starts over."""
        late = max(0, self._late + (1 if seconds > _LATE_SECONDS else -_FORGIVEN_PER_PROMPT_ANSWER))
        self._late = 0 if late >= _LATE_ANSWERS_BORNE else late
        return late >= _LATE_ANSWERS_BORNE


class Rotation:
    """Keeps to one node until it is left. If all are slow, going round does no harm."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._lock = threading.Lock()
        self._urls = list(urls)

    def in_order(self) -> list[str]:
        return self._urls

    def leave(self, url: str) -> None:
        with self._lock:
            if url == self._urls[0]:
                self._urls = [*self._urls[1:], url]
