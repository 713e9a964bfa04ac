"""Sends a call to one node after another until one answers it."""

import os
import random
import re
import ssl
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Sequence
from concurrent import futures
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from functools import partial
from urllib.parse import quote

import httpx

from furrow._encoding import dumps, loads
from furrow._routing import Router
from furrow._steering import RetryBudget, Throttle
from furrow.errors import FurrowError
from furrow.results import Json

_REQUEST_ID = "Furrow-Request-Id"
_RETRYABLE = {429, 503}
_PASSING = {"expired", "overloaded", "unavailable", "outcome_unknown"}
_TELLING = {"unavailable": 0, "outcome_unknown": 2}
_CONNECT_SECONDS = 2.0
_PROBE_SECONDS = 1.0
_BUSY_PROBE_SECONDS = 3.0
_PAUSE_SECONDS = 0.1
_SHARE_FOR_THE_FIRST_COPY = 1 / 8
_LONGEST_PAUSE_SECONDS = 0.5
_WRITE_SECONDS = 2.0
_WRITE_SECONDS_PER_MIB = 2.0
_WRITE_STRETCHES = (1, 1, 2, 4, 8, 16)
_CHANGE_SECONDS = 15.0
_USUAL_WAIT = 60.0
_LONG_JOB_WAIT = 12 * 3_600.0
# Their work grows with the cluster's data, and another attempt would start it over.
_LONG_JOBS = re.compile("/v1/(nightly|backups|.*/scrub)")
_WRITES_ROWS = re.compile("/v1/(sources|views|loads)/[^/]+/(events|rows)|/push|/write-to-online-store")
# The posts that the registry has no part in. Some must work while it is away.
_BESIDE_THE_REGISTRY = re.compile(
    "/v1/(read|history|training-sets|exports|nightly|backups|simulation/.*)"
    "|/v1/.*/(score|search|keys|rows|heartbeat|scrub|read|renew)"
    "|/v2/.*|/get-online-features"
)


def path(*segments: object) -> str:
    """A path under /v1, in which names stay names whatever they contain."""
    return "/v1/" + "/".join(quote(str(segment), safe="").replace(".", "%2E") for segment in segments)


@dataclass
class _Write:
    """What the attempts at one write share."""

    media_type: str
    id: str = field(default_factory=lambda: str(uuid.uuid4()))
    failures: list[FurrowError] = field(default_factory=list)
    begun_after: datetime | None = None


class _PerProcess:
    """What a fork must not share: a socket gives its answers to whoever reads first, and a lock
    may be held by a thread that the child lacks."""

    def __init__(self, urls: Sequence[str], token: str, tls: ssl.SSLContext) -> None:
        self.pid = os.getpid()
        self.nodes = Router([url.rstrip("/") for url in urls], self._fetch_topology)
        self.budget = RetryBudget()
        self.throttles: dict[str, Throttle] = defaultdict(Throttle)
        self.heard_at: dict[str, float] = {}
        self._open_pool = partial(
            httpx.Client,
            headers={"Authorization": f"Bearer {token}"},
            verify=tls,
            event_hooks={"request": [_name_request], "response": [_require_own_answer]},
        )
        self._pools: dict[str, httpx.Client] = {}
        self._opening = threading.Lock()
        self._is_closed = False

    def pool(self, url: str) -> httpx.Client:
        """Each node has its own, since a pool polls all of its idle connections for every call."""
        with self._opening:
            if self._is_closed:
                raise RuntimeError("the client is closed")
            if url not in self._pools:
                self._pools[url] = self._open_pool()
            return self._pools[url]

    def close(self) -> None:
        with self._opening:
            self._is_closed = True
        for pool in self._pools.values():
            pool.close()

    def _fetch_topology(self, url: str) -> Json | None:
        try:
            answer = self.pool(url).get(url + path("topology"), timeout=_PROBE_SECONDS)
            return loads(answer.raise_for_status().content)
        except (httpx.HTTPError, httpx.InvalidURL, ValueError, RuntimeError):
            return None

    def is_frozen(self, url: str, patience: float) -> bool:
        """A frozen node takes connections, and would hold a call for all of its wait."""
        if len(self.nodes.in_order()) > 1 and time.monotonic() > self.heard_at.get(url, 0) + _PROBE_SECONDS:
            try:
                self.pool(url).get(url + "/health", timeout=patience)
            except httpx.TransportError as error:
                return isinstance(error, httpx.ReadTimeout | httpx.ConnectTimeout)
        return False

    def watch(self, url: str, call: Callable[[], httpx.Response]) -> httpx.Response:
        """Gives a call up if its node freezes. A call may rightly take an hour, so only a probe can tell."""
        if len(self.nodes.in_order()) == 1:
            return call()
        answer: futures.Future[httpx.Response] = futures.Future()

        def run() -> None:
            try:
                answer.set_result(call())
            except BaseException as error:
                answer.set_exception(error)

        # A pool's thread would keep the program from ending while the node holds it.
        threading.Thread(target=run, daemon=True).start()
        while not futures.wait([answer], _PROBE_SECONDS).done:
            if self.is_frozen(url, _BUSY_PROBE_SECONDS) and not answer.done():
                raise httpx.ReadTimeout("it stopped answering probes")
        return answer.result()


class Connection:
    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None) -> None:
        token = token.strip()
        if not re.fullmatch("[!-~]+", token):
            # httpx's own error would quote the secret.
            raise ValueError("the token has a space or a character that no token has")
        self._open = partial(_PerProcess, urls, token, ssl.create_default_context(cafile=ca_file))
        self._process = self._open()

    def _own(self) -> _PerProcess:
        # Not os.register_at_fork, which a server that forks in C may never call.
        if self._process.pid != os.getpid():
            self._process = self._open()
        return self._process

    def close(self) -> None:
        self._own().close()

    def get(self, target: str) -> Json:
        return loads(self.send("GET", target, None).content)

    def post(self, target: str, body: Json, *, wait: float = _USUAL_WAIT, retry_for: float = 30) -> Json:
        if _WRITES_ROWS.fullmatch(target.partition("?")[0]):
            return self.write(target, dumps(body), "application/json")
        if _LONG_JOBS.fullmatch(target):
            wait = _LONG_JOB_WAIT
        if _BESIDE_THE_REGISTRY.fullmatch(target):
            return loads(self.send("POST", target, _given(body), wait=wait, retry_for=retry_for).content)
        return loads(self._change(target, dumps(_given(body)), wait, retry_for).content)

    def _change(self, target: str, content: bytes, wait: float, retry_for: float) -> httpx.Response:
        """Changes the registry so that no attempt can take effect once this has ended.

        The registry's verdict binds every attempt, since they share a key. Without one, the deadline
        of an unanswered attempt is waited out. So deadlines are near even for long work, such as a
        gate's run: its node keeps what it found, and the next attempt confirms the change.
        """
        key = {"Idempotency-Key": str(uuid.uuid4())}
        seconds = min(wait, _CHANGE_SECONDS + _WRITE_SECONDS_PER_MIB * len(content) / 2**20)
        give_up_at = time.monotonic() + 2 * wait
        failures: list[FurrowError] = []
        unanswered: tuple[datetime, float] | None = None
        has_run_out = False
        try:
            while time.monotonic() < give_up_at:
                sent_at, slowdown = self._clock(retry_for)
                deadline = sent_at + timedelta(seconds=seconds / slowdown)
                began, earlier = time.monotonic(), len(failures)
                times = {"Furrow-Sent-At": sent_at.isoformat(), "Furrow-Deadline": deadline.isoformat()}
                before, unanswered = unanswered, (deadline, began + seconds)
                try:
                    return self._attempts(
                        "POST", target, content, key | times, failures, wait=wait, retry_for=retry_for
                    )
                except FurrowError as error:
                    if all(failure.code != "outcome_unknown" for failure in failures[earlier:]):
                        unanswered = before
                    if error.code != "expired":
                        raise
                took = time.monotonic() - began
                # To run out again was no mere confirmation, as when a balancer chose the node.
                if took > seconds / 2:
                    seconds = min(wait, 2 * max(took, seconds)) if has_run_out else seconds
                    has_run_out = True
            raise _most_telling(failures)
        except BaseException as error:
            if unanswered and not (isinstance(error, FurrowError) and error.code == "refused"):
                self._wait_out(*unanswered)
            raise

    def look_up(self, target: str, body: Json, *, wait: float) -> Json:
        """A score, whose caller would rather hear a refusal than wait."""
        given = dumps(_given(body))
        call = {"Furrow-Call-Id": uuid.uuid4().hex}
        self._own().nodes.count_score()
        answer = self._attempts(
            "POST", target, given, call, [], wait=wait, retry_for=1, lookup=True, entity=body["entity"]
        )
        return loads(answer.content)

    def send(
        self, method: str, target: str, body: object, *, wait: float = 60, retry_for: float = 30
    ) -> httpx.Response:
        """Every attempt carries one idempotency key, so a retried change happens once."""
        content = None if body is None else dumps(body)
        return self._attempts(
            method, target, content, {}, [], wait=wait, retry_for=retry_for, outlives_expiry=True
        )

    def write(self, target: str, content: bytes, media_type: str) -> Json:
        """Sends rows so that no attempt can take effect once this has returned.

        Attempts carry a deadline in the cluster's time, since this machine's clock may be wrong.
        If one goes unanswered, its deadline is waited out, even though another has succeeded.
        All have one id, so a shard stores only one.
        """
        write = _Write(media_type)
        failures = write.failures
        for stretch in _WRITE_STRETCHES:
            seconds = stretch * (_WRITE_SECONDS + _WRITE_SECONDS_PER_MIB * len(content) / 2**20)
            try:
                return self._write_within(seconds, target, content, write)
            except FurrowError as error:
                if error.code not in _PASSING:
                    if any(failure.code == "outcome_unknown" for failure in failures):
                        doubt = f"{error}; an earlier attempt may or may not have been stored"
                        raise FurrowError("outcome_unknown", doubt) from error
                    raise
                failures.append(error)
                if error.code != "expired":
                    break
        raise _most_telling(failures)

    def _write_within(self, seconds: float, target: str, content: bytes, write: _Write) -> Json:
        now, slowdown = self._clock()
        deadline = now + timedelta(seconds=seconds / slowdown)
        passes_at = time.monotonic() + seconds
        write.begun_after = write.begun_after or now
        headers = {
            "Content-Type": write.media_type,
            "Furrow-Deadline": deadline.isoformat(),
            "Furrow-Write-Id": write.id,
        }
        retry = {"Furrow-Retry-Since": write.begun_after.isoformat()}
        failures = write.failures
        earlier = len(failures)
        try:
            try:
                receipt: Json = self._attempts(
                    "POST", target, content, headers, failures, in_doubt=retry
                ).json()
                return receipt
            finally:
                if any(failure.code == "outcome_unknown" for failure in failures[earlier:]):
                    self._wait_out(deadline, passes_at)
        except FurrowError:
            raise
        except BaseException:
            # Ctrl-C, or a task's time limit, leaves an attempt on its way too.
            self._wait_out(deadline, passes_at)
            raise

    def _wait_out(self, deadline: datetime, passes_at: float) -> None:
        time.sleep(max(0, passes_at - time.monotonic()))
        # If no node can say, it has passed by this machine's steady clock at least.
        with suppress(FurrowError):
            while self._time_in(0) < deadline:
                time.sleep(_PAUSE_SECONDS)

    def _time_in(self, seconds: float, retry_for: float = 30) -> datetime:
        """The cluster's time after that much real time."""
        now, slowdown = self._clock(retry_for)
        return now + timedelta(seconds=seconds / slowdown)

    def _clock(self, retry_for: float = 30) -> tuple[datetime, int]:
        now = loads(self.send("GET", path("time"), None, retry_for=retry_for).content)
        return datetime.fromisoformat(now["time"]), now["slowdown"]

    def _attempts(
        self,
        method: str,
        target: str,
        content: bytes | None,
        headers: dict[str, str],
        failures: list[FurrowError],
        *,
        wait: float = 60,
        retry_for: float = 30,
        lookup: bool = False,
        outlives_expiry: bool = False,
        entity: object = None,
        in_doubt: dict[str, str] | None = None,
    ) -> httpx.Response:
        """Adds each attempt that fails to `failures`. Once one may have landed, `in_doubt` is sent too."""
        headers = {
            "Content-Type": "application/json",
            "Idempotency-Key": str(uuid.uuid4()),
            "Furrow-Timeout": str(round(wait * 1_000)),
        } | headers
        deadline = time.monotonic() + retry_for
        untrusted: set[str] = set()
        pause = _PAUSE_SECONDS
        free = True
        overloaded = False
        retries_paid = 0
        own = self._own()
        own.budget.earn()
        patient = httpx.Timeout(wait, connect=_CONNECT_SECONDS)
        # Routing takes every client to every node, so a frozen one must not hold them all for long.
        has_spare_copy = len(own.nodes.reachable_copies(entity)) > 1
        first = httpx.Timeout(wait * _SHARE_FOR_THE_FIRST_COPY) if has_spare_copy else patient
        while True:
            for url in own.nodes.in_order(entity):
                if not lookup and own.is_frozen(url, _PROBE_SECONDS * pause / _PAUSE_SECONDS):
                    failures.append(FurrowError("unavailable", f"{url} did not answer a probe"))
                    own.nodes.leave(url)
                    continue
                throttle = own.throttles[url]
                # A node that sheds gets no call that another has refused or held back.
                if lookup and (throttle.is_on() if overloaded else not throttle.take()):
                    held_back = f"{url} gets more requests than it can answer, so this one was not sent"
                    failures.insert(0, FurrowError("overloaded", held_back))
                    overloaded = True
                    continue
                if not free:
                    if not own.budget.spend(lookup=lookup):
                        if lookup:
                            raise _most_telling(failures)
                        break
                    retries_paid += 1
                if in_doubt and any(failure.code == "outcome_unknown" for failure in failures):
                    headers = headers | in_doubt
                began = time.monotonic()
                send, timeout = own.pool(url).request, patient if failures else first
                call = partial(send, method, url + target, content=content, headers=headers, timeout=timeout)
                try:
                    response = call() if lookup else own.watch(url, call)
                except httpx.TransportError as error:
                    failures.append(_silence(url, error, untrusted))
                    own.nodes.was_silent(url)
                    # Getting past the nodes that are down takes the first round, at most.
                    free = pause == _PAUSE_SECONDS
                    continue
                own.heard_at[url] = time.monotonic()
                if lookup:
                    throttle.note(was_shed="Furrow-Shed" in response.headers)
                    overloaded |= "Furrow-Shed" in response.headers
                if response.is_success:
                    own.budget.refund(retries_paid)
                    if lookup:
                        own.nodes.answered(url, time.monotonic() - began)
                    return response
                failures.append(_refusal(response))
                free = False
                same_on_every_node = response.headers.get("Furrow-Retry") == "later"
                # A node may find the time up before this client does. A change needs a new deadline then.
                passing = response.status_code in _RETRYABLE or (
                    (lookup or outlives_expiry) and failures[-1].code == "expired"
                )
                if not passing or (lookup and same_on_every_node):
                    raise failures[-1]
                if same_on_every_node:
                    break
                own.nodes.leave(url)
            if overloaded or time.monotonic() >= deadline or untrusted.issuperset(own.nodes.in_order()):
                raise _most_telling(failures)
            time.sleep(random.uniform(pause / 2, pause))
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
            free = False


def _name_request(request: httpx.Request) -> None:
    request.headers[_REQUEST_ID] = uuid.uuid4().hex


def _require_own_answer(response: httpx.Response) -> None:
    """Raising before the body is read also closes the connection. A proxy's own answers have no id."""
    sent = response.request.headers[_REQUEST_ID]
    if response.headers.get(_REQUEST_ID, sent) != sent:
        raise httpx.RemoteProtocolError("its answer was to another request")


def _given(body: Json) -> Json:
    """Leaves out None values, so that the cluster's defaults apply."""
    return {name: value for name, value in body.items() if value is not None}


def _silence(url: str, error: httpx.TransportError, untrusted: set[str]) -> FurrowError:
    """Adds the URL to `untrusted` if its certificate was the cause."""
    message = f"{url} did not answer: {error!r}"
    if "CERTIFICATE_VERIFY_FAILED" in message:
        untrusted.add(url)
        message += "; ca_file or FURROW_CA must name the cluster's CA certificate"
    sent = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
    return FurrowError("outcome_unknown" if sent else "unavailable", message)


def _most_telling(failures: list[FurrowError]) -> FurrowError:
    """A node that is merely down says least, and an attempt that may have counted says most."""
    return max(reversed(failures), key=lambda failure: _TELLING.get(failure.code, 1))


def _refusal(response: httpx.Response) -> FurrowError:
    try:
        error = response.json()["error"]
        if isinstance(error, str):  # The Open Inference Protocol's, which starts with the code.
            code, message = error.split(": ", 1)
            return FurrowError(code, message)
        return FurrowError(error["code"], error["message"], error.get("reasons", ()))
    except (ValueError, KeyError, TypeError):
        # A proxy that gave up on a node may have passed the call on.
        code = "outcome_unknown" if response.is_server_error else "unavailable"
        return FurrowError(code, f"{response.url} answered {response.status_code}, not as Furrow does")
