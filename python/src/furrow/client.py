import base64
import os
import re
import time
import warnings
from collections import deque
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from datetime import datetime, timedelta
from itertools import chain
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import urlencode

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from tqdm.auto import tqdm

from furrow._encoding import (
    Table,
    dumps,
    pieces,
    read_answer,
    records,
    require_columns,
    to_arrow,
    without_nan,
)
from furrow._export import export
from furrow._folders import write_export
from furrow._footer import require_no_header, require_no_totals
from furrow._grouping import Grouping
from furrow._http import Connection, path
from furrow._intact import GROUP, intact, intact_key, intact_keys, short_floats
from furrow._manifest import Features, by_name, manifest_entry, spelled, with_categories
from furrow._once import may_be_one_shot
from furrow._paths import flatten
from furrow._streams import Body, arrow_pieces, as_arrow, bodies, parts
from furrow.errors import FurrowError
from furrow.results import (
    Erasure,
    Gap,
    GateRun,
    Json,
    LoadReport,
    Move,
    Readings,
    Score,
    ScoreSet,
    TrainingSet,
    Value,
    parse,
)

Time = datetime | str
Duration = timedelta | str
Entities = Mapping[str, int | str | None]

_CELLS_PER_REQUEST = 100_000
_PIECES_IN_FLIGHT = 4
_VERIFIED_CELLS = 200_000
_VERIFIED_ROWS = 8_000  # With the rows that try nulls, a call stays under the cluster's 10,000.
_LONG_WAIT = 3_600
_LOOKUP_WAIT = 2
_DURABLE_WAIT = 5  # A node gives up on the record after 4 s.


class Client:
    """A cluster's API. Arguments default to FURROW_URL, FURROW_TOKEN and FURROW_CA.

    A call moves on to the next of the comma-separated URLs when a node fails, and is retried
    in a way that makes a change happen once. Failures are raised as `FurrowError`.
    """

    def __init__(self, url: str | None = None, token: str | None = None, ca_file: str | None = None) -> None:
        url, token = url or os.environ.get("FURROW_URL"), token or os.environ.get("FURROW_TOKEN")
        if not url or not token:
            raise ValueError("pass url and token, or set FURROW_URL and FURROW_TOKEN")
        urls = [one.strip() for one in url.split(",")]
        self._cluster = Connection(urls, token, ca_file or os.environ.get("FURROW_CA"))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._cluster.close()

    def get(self, target: str) -> Json:
        """Any GET of the HTTP API, such as "/v1/status"."""
        return self._cluster.get(target)

    def post(self, target: str, body: Json) -> Json:
        """Any POST of the HTTP API."""
        return self._cluster.post(target, body)

    def apply(self, *definitions: os.PathLike[str] | str | Json, dry_run: bool = False) -> list[str]:
        """Applies files, folders or dicts, waits for their backfills, and returns the changes."""
        files = [file for given in definitions for file in _definition_files(given)]
        plan = self.post(path("apply"), {"files": files, "dry_run": dry_run})
        waiting = set() if dry_run else set(plan["backfilling"])
        with tqdm(total=len(waiting), desc="Backfill", unit=" views", disable=None, leave=False) as bar:
            while waiting:
                time.sleep(0.1)
                done = waiting - {view["view"] for view in self.get(path("backfills"))["pending"]}
                waiting -= done
                bar.update(len(done))
        return list(plan["changes"])

    def diff(self, *definitions: os.PathLike[str] | str | Json) -> list[Json]:
        """What applying them would change, as `object`, `key`, `old` and `new`. Any reader may ask."""
        files = [file for given in definitions for file in _definition_files(given)]
        return list(self.post(path("apply"), {"files": files, "dry_run": True})["diff"])

    def ingest(self, target: str, rows: Table) -> datetime | None:
        """Streams rows into a source or "view@vN", and returns when the last was accepted.

        A large table goes in pieces, each stored whole. After a failure, send it all again:
        a row counts once. A reader must be opened anew for that.
        """
        route = path("views", target, "rows") if "@" in target else path("sources", target, "events")
        receipts = self._send_rows(route, self._bodies_for(target, rows), f"Ingest {target}")
        return max((datetime.fromisoformat(receipt["accepted_at"]) for receipt in receipts), default=None)

    def load(
        self,
        target: str,
        rows: Table,
        start: Time,
        end: Time,
        *,
        max_removed: float | None = None,
        hide_patches: bool = False,
        allow_empty: bool = False,
        dry_run: bool = False,
        reason: str | None = None,
    ) -> LoadReport:
        """Replaces the event times from `start` up to `end`, all at once."""
        options = {"max_removed": max_removed, "hide_patches": hide_patches, "dry_run": dry_run}
        begin = {"target": target, "kind": "load", "from": start, "to": end, "reason": reason}
        return self._batch(begin, rows, options | {"allow_empty": allow_empty})

    def import_history(
        self,
        target: str,
        rows: Table,
        start: Time,
        end: Time,
        *,
        available_after: Duration | None = None,
        allow_empty: bool = False,
    ) -> LoadReport:
        """Loads old history. In training, a row counts from its `available_at` column if it has
        one, and else from `available_after` past its event time."""
        begin = {
            "target": target,
            "kind": "import",
            "from": start,
            "to": end,
            "available_after": available_after,
        }
        return self._batch(begin, rows, {"allow_empty": allow_empty})

    def patch(
        self, target: str, rows: Table, *, dry_run: bool = False, reason: str | None = None
    ) -> LoadReport:
        """Corrects the named rows all at once. A true `_deleted` column retracts a row."""
        return self._batch({"target": target, "kind": "patch", "reason": reason}, rows, {"dry_run": dry_run})

    def gaps(self, target: str | None = None) -> list[Gap]:
        """The event times for which streams lack rows, newest first."""
        query = "" if target is None else "?" + urlencode({"target": target})
        return [
            parse(Gap, gap | {"start": gap["from"], "end": gap["to"]})
            for gap in self.get(path("gaps") + query)["gaps"]
        ]

    def monitors(self, model: str | None = None) -> list[Json]:
        """Each monitor with its `status`, and its recent `results`, newest first."""
        query = "" if model is None else "?" + urlencode({"model": model})
        return list(self.get(path("monitors") + query)["monitors"])

    def accept_gap(self, gap: int, *, reason: str) -> None:
        """Does without a gap's rows. Answers across it are then `degraded`."""
        self.post(path("gaps", gap, "accept"), {"reason": reason})

    def reopen_gap(self, gap: int, *, reason: str) -> list[str]:
        """Takes an acceptance back. Returns warnings, if that stops a version that is in use."""
        answer = self.post(path("gaps", gap, "reopen"), {"reason": reason})
        return list(answer.get("warnings", []))

    def close_gap(self, gap: int, *, reason: str) -> None:
        """Says that all of a gap's rows have been streamed again."""
        self.post(path("gaps", gap, "close"), {"reason": reason})

    def confirm_restore(self, *, reason: str) -> None:
        """Says that what followed a restored backup was repeated or given up, which ends the marks."""
        self.post(path("restore", "confirm"), {"reason": reason})

    def erase(self, entity_type: str, entity: int | str, *, reason: str) -> datetime:
        """Erases an entity's rows and decisions for good, and returns the instant."""
        body = {"entity_type": entity_type, "entity": intact_key(entity), "reason": reason}
        return datetime.fromisoformat(self.post(path("erasures"), body)["accepted_at"])

    def erasures(self, *, skip: int = 0, limit: int = 1000) -> list[Erasure]:
        """The erasures, newest first."""
        page = self.get(path("erasures") + "?" + urlencode({"skip": skip, "limit": limit}))
        return [parse(Erasure, erasure) for erasure in page["erasures"]]

    def set_archive(self, url: str, *, restore_window: str | None = None) -> None:
        """Keeps old history at `s3://BUCKET/PREFIX` or `file:///FOLDER`, or changes the restore window."""
        self.post(path("archive"), {"url": url, "restore_window": restore_window})

    def scrub_archive(self) -> list[str]:
        """Reads every archived file, and returns the SHA-256 of each that is lost or damaged."""
        return list(self.post(path("archive", "scrub"), {})["lost"])

    def discard_rejects(
        self, target: str, *, entity: int | str | None = None, reason: str | None = None
    ) -> int:
        """Gives up rejected Kafka records, which clears their marks. Returns how many there were."""
        body = {"target": target, "entity": None if entity is None else intact_key(entity), "reason": reason}
        return int(self.post(path("rejects", "discard"), body)["discarded"])

    def read(
        self,
        entity: int | str,
        features: Sequence[str],
        *,
        entities: Entities | None = None,
        event_time: Time | None = None,
        as_of: Time | None = None,
        inputs: Json | None = None,
    ) -> dict[str, Value]:
        """An entity's features at an event time, as known at an acceptance time; both default to now.

        `entity` is of the first feature's type, and `entities` has the key of each other type.
        """
        body = {
            "entity": intact_key(entity),
            "entities": intact_keys(entities),
            "features": list(features),
            "event_time": event_time,
            "as_of": as_of,
            "inputs": inputs and without_nan(inputs),
            "float_types": short_floats(inputs),
        }
        answer = self.post(path("read"), body)
        of_all = {key: answer[key] for key in ("lag_ms", "degraded") if key in answer}
        return {value["feature"]: parse(Value, value | of_all) for value in answer["values"]}

    def training_set(
        self,
        labels: Table,
        features: Features | None = None,
        *,
        model: str | None = None,
        version: int | None = None,
        snapshot: Time | None = None,
        definitions: os.PathLike[str] | str | Json | None = None,
    ) -> TrainingSet:
        """Adds to each label what serving saw, or would have seen, at its `event_time`.

        Name the features, or a model version. An earlier set's `snapshot` rebuilds that set.
        `definitions` is a file, folder or dict of views to try, as if they were applied.
        """
        order: Json = {"model": model, "version": version, "snapshot": snapshot}
        if features is not None:
            order["features"] = [f"{name}={spelled(one)}" for name, one in by_name(features).items()]
        if definitions is not None:
            order["definitions"] = _definition_files(definitions)
        outline = self.post(path("training-sets"), order)
        whole = self._with_features(to_arrow(labels), order, outline, features or {}, "Training set")
        if outline.get("marks_unknown") and (unknown := pc.sum(whole["_unknown_entity"]).as_py()):
            warnings.warn(
                f"no table has the key of {unknown} of the labels, whose features rest on no data; see the"
                " column _unknown_entity, and check for leading zeros, spaces and case",
                stacklevel=2,
            )
        names = [column["name"] for column in outline["columns"]]
        return TrainingSet(whole, names, datetime.fromisoformat(outline["snapshot"]))

    def read_many(
        self,
        keys: Table | Sequence[int | str],
        features: Features,
        *,
        event_time: Time | None = None,
        as_of: Time | None = None,
    ) -> Readings:
        """Reads many entities at one event time, as known at one acceptance time; both default to now.

        `keys` is a list, or a table with a column for each entity type and input.
        The values are in the form that a model gets, as a training set's are.
        """
        named = [f"{name}={spelled(one)}" for name, one in by_name(features).items()]
        order: Json = {"features": named, "snapshot": as_of, "hindsight": True}
        outline = self.post(path("training-sets"), order)
        known = datetime.fromisoformat(outline["snapshot"])
        at = datetime.fromisoformat(event_time) if isinstance(event_time, str) else event_time or known
        table = _keys_as_table(outline["entity_column"], keys)
        if "event_time" in table.column_names:
            raise ValueError("the keys have a column event_time; drop it, or build a training set")
        timed = table.append_column("event_time", pa.repeat(at.isoformat(), table.num_rows))
        whole = self._with_features(timed, order, outline, features, "Read")
        return Readings(whole.drop_columns(["event_time", "_simulated"]), at, known)

    def _with_features(
        self, table: pa.Table, order: Json, outline: Json, features: Features, label: str
    ) -> pa.Table:
        names = [column["name"] for column in outline["columns"]]
        marks = {"_simulated", "_stale", "_degraded", "_gone", "_unknown_entity"}
        if clashes := {*names, *marks} & set(table.column_names):
            raise ValueError(f"the labels already have the columns {sorted(clashes)}")
        keys = _label_columns(table, outline["entity_column"], _types(outline["inputs"]))
        route, pinned = path("training-sets", "rows"), order | {"snapshot": outline["snapshot"]}
        if outline.get("takes_arrow") and (cast := as_arrow(keys)) is not None:
            groups = Grouping(cast[outline["entity_column"]])
            encoded = arrow_pieces(groups.applied(cast), outline["max_rows"], label)
            asks = ((start, {"arrow_labels": piece}) for start, piece in encoded)
            rows = groups.undone(self._rows_of(route, pinned, asks, {"labels": []}, groups.naming_rows_from))
        else:
            size = min(outline["max_rows"], _CELLS_PER_REQUEST // keys.num_columns)
            asked = ((start, {"labels": piece}) for start, piece in pieces(keys, size, label))
            rows = self._rows_of(route, pinned, asked, {"labels": []}, _rows_from)
        added = with_categories(rows, features)
        return pa.Table.from_arrays(table.columns + added.columns, table.column_names + added.column_names)

    def export(
        self,
        target: str,
        out: os.PathLike[str] | str,
        *,
        as_of: Time | None = None,
        start: Time | None = None,
        end: Time | None = None,
        versions: bool = False,
    ) -> Json:
        """Writes the rows of a source, a stored view or "decisions" that stood at `as_of`, as Parquet.

        `out` is a new folder, or one at s3://. Returns the summary that its file `_SUCCESS` has.
        """
        order: Json = {"target": target, "as_of": as_of, "from": start, "to": end, "versions": versions}
        outline = self._cluster.post(path("exports"), order, wait=_LONG_WAIT)
        order["as_of"] = outline["as_of"]

        def pages(cursor: str) -> Iterator[pa.Table]:
            while cursor:
                body = order | {"fields": outline["fields"], "cursor": cursor}
                answer = self._cluster.send("POST", path("exports", "rows"), body, wait=_LONG_WAIT)
                page = read_answer(answer.content)
                cursor = _cursor_after(page, answer.headers)
                yield page.replace_schema_metadata()

        def summary() -> Json:
            """Asked anew, since an erasure or a retention may have taken rows while the pages were read."""
            last = self._cluster.post(path("exports"), order, wait=_LONG_WAIT)
            asked = {name: value for name, value in order.items() if value is not None}
            lacks = {name: last[name] for name in last if name not in ("fields", "columns", "cursors")}
            return asked | lacks | {"withheld": list(dict.fromkeys(outline["withheld"] + last["withheld"]))}

        return write_export(out, outline["cursors"], pages, summary)

    def score_set(
        self,
        keys: Table | None = None,
        *,
        model: str,
        all: str | None = None,
        version: int | None = None,
        event_time: Time | None = None,
        as_of: Time | None = None,
        reasons: int | None = None,
    ) -> ScoreSet:
        """Scores a table of keys, or `all` that a source or view has, with one version at one instant.

        The version is by default the champion. This leaves one audit entry, and no decisions.
        """
        if (keys is None) == (all is None):
            raise ValueError("pass either keys, or all with a table's name")
        pinned = {"version": version, "event_time": event_time, "as_of": as_of}
        order: Json = {"model": model, "all": all, "reasons": reasons} | pinned
        outline = self.post(path("score-sets"), order)
        order |= {name: outline[name] for name in pinned}
        if keys is None:
            return parse(ScoreSet, order | {"table": self._scores(order, self._listed_keys(order))})
        table = to_arrow(keys)
        names = [column["name"] for column in outline["columns"]] + (["reasons"] if reasons else [])
        if clashes := set(names) & set(table.column_names):
            raise ValueError(f"the keys already have the columns {sorted(clashes)}")
        types = {outline["entity_column"]: "string"} | _types(outline["inputs"])
        plain = intact(require_columns(table, list(types)), types)
        size = min(outline["max_rows"], _CELLS_PER_REQUEST // len(types))
        given = pieces(plain, size, "Score set")
        require_no_header(outline["entity_column"], plain[outline["entity_column"]])
        require_no_totals(keys, plain[outline["entity_column"]])
        added = self._scores(order, ((start, {"keys": piece}) for start, piece in given))
        whole = pa.Table.from_arrays(table.columns + added.columns, table.column_names + added.column_names)
        return parse(ScoreSet, order | {"table": whole})

    def _listed_keys(self, order: Json) -> Iterator[tuple[int, Json]]:
        cursor = None
        with tqdm(total=100, desc="Score set", unit="%", disable=None, leave=False) as bar:
            while True:
                page = self._cluster.post(
                    path("score-sets", "keys"), order | {"cursor": cursor}, wait=_LONG_WAIT
                )
                yield from ((0, {"encoded_keys": piece}) for piece in page["pieces"])
                bar.update(int(100 * page["progress"]) - bar.n)
                if not (cursor := page.get("next")):
                    return

    def _scores(self, order: Json, asks: Iterator[tuple[int, Json]]) -> pa.Table:
        return self._rows_of(path("score-sets", "rows"), order, asks, {"keys": []}, _rows_from)

    def _rows_of(
        self,
        route: str,
        order: Json,
        asks: Iterator[tuple[int, Json]],
        nothing: Json,
        naming_rows: Callable[[int], AbstractContextManager[None]],
    ) -> pa.Table:
        """Asks for a few pieces at a time. Without any, asking for `nothing` gives the columns."""

        def ask(start: int, body: Json) -> pa.Table:
            with naming_rows(start):
                stream = self._cluster.send("POST", route, order | body, wait=_LONG_WAIT)
            return read_answer(stream.content)

        answers = []
        asked: deque[Future[pa.Table]] = deque()
        with ThreadPoolExecutor(_PIECES_IN_FLIGHT) as threads:
            for start, body in asks:
                asked.append(threads.submit(ask, start, body))
                if len(asked) == _PIECES_IN_FLIGHT:
                    answers.append(asked.popleft().result())
            answers += [answer.result() for answer in asked]
        return pa.concat_tables(answers or [ask(0, nothing)])

    def register(
        self,
        name: str,
        model: object,
        *,
        team: str,
        features: Features,
        sample: pd.DataFrame,
        subject: str | None = None,
        tolerate_lag: str | None = None,
        unknown_entity: Literal["score", "refuse"] | None = None,
        reasons: Json | None = None,
        description: str | None = None,
        tags: Mapping[str, str] | None = None,
        missing: float | None = None,
    ) -> int:
        """Registers the next version of a model, and returns its number.

        `model` is a scikit-learn, XGBoost or LightGBM model, or the folder of an MLflow model,
        which is unpickled here and so must be one you trust. The cluster scores every row
        of `sample`, and copies of some with nulls, and refuses the model unless its scores match the
        library's own. A null that the library does not score is refused in serving too.
        `reasons` has a `baseline`, `codes` and `adverse`, as in a model file.
        `missing` is the number that XGBoost was trained to read as null, or NaN for none. A booster or a
        saved model has forgotten it, and needs it.
        """
        manifest = by_name(features)
        exported = export(model, sample[list(manifest)], missing)
        onnx, verified, with_nulls = exported.checked_on(sample[list(manifest)])
        spec = {
            "name": name,
            "team": team,
            "features": [manifest_entry(column, feature) for column, feature in manifest.items()],
            "subject": subject,
            "model": {"kind": "onnx", "file": "model.onnx", **exported.selection},
            "tolerate_lag": tolerate_lag,
            "unknown_entity": unknown_entity,
            "description": description,
            "reasons": reasons and {**reasons, "baseline": without_nan(dict(reasons.get("baseline", {})))},
            "tags": tags and dict(tags),
            "mlflow_run": exported.mlflow_run,
        }
        body = {
            "text": dumps({key: value for key, value in spec.items() if value is not None}).decode(),
            "artifact": base64.b64encode(onnx).decode(),
        }
        nulls = records(to_arrow(with_nulls.reset_index(drop=True)))
        rows = to_arrow(verified.reset_index(drop=True))
        for start, piece in pieces(rows, min(_VERIFIED_ROWS, _VERIFIED_CELLS // len(manifest)), "Verify"):
            # Only the last piece registers the model.
            more = start + len(piece) < rows.num_rows
            with _advice_for_exports(exported.knows_order):
                answer = self.post(path("models"), body | {"verify": piece + nulls, "dry_run": more})
        return int(answer["version"])

    def run_gate(self, model: str, version: int, holdout: Table | None = None) -> GateRun:
        """Has the cluster measure the gate's checks. A holdout is labels with a `label` column."""
        route = path("models", model, "versions", version)
        body = {}
        if holdout is not None:
            needed = self.get(route + "/holdout")
            types = _types(needed["fields"]) | dict.fromkeys(needed.get("groups", ()), GROUP)
            labels = _label_columns(to_arrow(holdout), needed["entity_column"], types)
            body["holdout"] = records(labels)
        return parse(GateRun, self._cluster.post(route + "/gate-runs", body, wait=_LONG_WAIT))

    def record(self, model: str, version: int, check: str, *, passed: bool, evidence: str = "") -> None:
        """Records the result of a check that a person vouches for."""
        body = {"check": check, "passed": passed, "evidence": evidence}
        self.post(path("models", model, "versions", version, "gate-results"), body)

    def promote(
        self,
        model: str,
        version: int,
        *,
        alias: str | None = None,
        expect: int | None = None,
        unmoved_since: Time | None = None,
        reason: str | None = None,
        share: float | None = None,
        accept_refusals: bool = False,
        dry_run: bool = False,
    ) -> Move:
        """Moves an alias through the gate. A refusal's `reasons` say what stands in the way.

        With a `share`, such as 0.05, the version is a canary for that much of the keys.
        `accept_refusals`, with a `reason`, lets through a version that would refuse requests which
        the holder answers. The gate still applies.
        With `unmoved_since`, such as the last move's `accepted_at`, any move is refused after a later one.
        """
        body = {
            "version": version,
            "alias": alias,
            "expect": expect,
            "unmoved_since": unmoved_since,
            "reason": reason,
            "share": share,
            "accept_refusals": accept_refusals,
            "dry_run": dry_run,
        }
        return parse(Move, self.post(path("models", model, "promote"), body))

    def rollback(
        self,
        model: str,
        *,
        to: int | None = None,
        alias: str | None = None,
        expect: int | None = None,
        unmoved_since: Time | None = None,
        reason: str | None = None,
        force: bool = False,
        dry_run: bool = False,
    ) -> Move:
        """Ends an alias's canary, or else moves it back to its previous holder, or a named earlier one."""
        body = {
            "to": to,
            "alias": alias,
            "expect": expect,
            "unmoved_since": unmoved_since,
            "reason": reason,
            "force": force,
            "dry_run": dry_run,
        }
        return parse(Move, self.post(path("models", model, "rollback"), body))

    def withdraw(
        self,
        model: str,
        *,
        alias: str,
        expect: int | None = None,
        unmoved_since: Time | None = None,
        reason: str | None = None,
        dry_run: bool = False,
    ) -> Move:
        """Makes an alias refuse requests until a version is promoted to it."""
        body = {
            "alias": alias,
            "expect": expect,
            "unmoved_since": unmoved_since,
            "reason": reason,
            "dry_run": dry_run,
        }
        return parse(Move, self.post(path("models", model, "withdraw"), body))

    def score(
        self,
        model: str,
        entity: int | str,
        *,
        entities: Entities | None = None,
        inputs: Json | None = None,
        alias: str | None = None,
        reference: str | None = None,
        include_features: bool = False,
        reasons: int | None = None,
        durable: bool = False,
        batch: bool = False,
        as_of: Time | None = None,
    ) -> Score:
        """Asks a model about an entity. With `as_of`, replays that instant.

        `entities` has the key of each other entity type that the model reads, or None.
        `reasons` asks for up to that many adverse reasons.
        A job passes `batch=True`, so that no gate takes its requests for live traffic.
        """
        body = {
            "entity": intact_key(entity),
            "entities": intact_keys(entities),
            "inputs": inputs and without_nan(inputs),
            "float_types": short_floats(inputs),
            "alias": alias,
            "reference": reference,
            "include_features": include_features,
            "reasons": reasons,
            "durable": durable,
            "batch": batch,
            "as_of": as_of,
        }
        wait = _DURABLE_WAIT if durable else _LOOKUP_WAIT
        return parse(Score, self._cluster.look_up(path("models", model, "score"), body, wait=wait))

    def disclosures(
        self,
        *,
        target: str | None = None,
        entity: int | str | None = None,
        team: str | None = None,
        caller: str | None = None,
        start: Time | None = None,
        end: Time | None = None,
    ) -> Iterator[Json]:
        """Who was given values that `readers` restricts, newest first."""
        key = None if entity is None else intact_key(entity)
        search = {"target": target, "entity": key, "team": team, "caller": caller, "from": start, "to": end}
        cursor = None
        while True:
            page = self.post(path("disclosures", "search"), search | {"limit": 1_000, "cursor": cursor})
            yield from page["disclosures"]
            if not (cursor := page.get("next")):
                return

    def split_shards(self, to: int) -> int:
        """Raises the number of shards while the cluster serves, and returns it once that is done."""
        self.post("/v1/shards/split", {"to": to})
        while (standing := self.get("/v1/shards"))["splitting"]:
            time.sleep(0.2)
        return int(standing["shards"])

    def finish_upgrade(self) -> int:
        """Raises the cluster's level once every node runs the new release, and returns it."""
        return int(self.post("/v1/upgrade/finish", {})["level"])

    def _batch(self, begin: Json, rows: Table, options: Json) -> LoadReport:
        sizes: list[int] = []
        unsent = self._bodies_for(begin["target"], rows, sizes.append)
        first = next(unsent, None)
        if first is None and begin["kind"] != "patch" and not options["allow_empty"]:
            raise FurrowError(
                "refused", "there are no rows; to declare the range empty, pass allow_empty=True"
            )
        if first is None and begin["kind"] == "patch" and may_be_one_shot(rows):
            raise FurrowError(
                "refused", "the stream has no rows, as when it has been read before; open it anew"
            )
        load = path("loads", self.post(path("loads"), begin)["id"])
        published = False
        try:
            # Their order can't matter, since a batch with two different rows of one identity is refused.
            every = chain([first] if first else [], unsent)
            self._send_rows(load + "/rows", every, f"Load {begin['target']}", in_order=False)
            options = options | {"rows": sum(sizes), "rows_may_repeat": True}
            report = parse(LoadReport, self._cluster.post(load + "/publish", options, wait=_LONG_WAIT))
            published = not options.get("dry_run")
            return report
        finally:
            if not published:
                # The registry refuses this if the load did go through, and expires one that is left.
                with suppress(FurrowError):
                    self._cluster.post(load + "/abandon", {}, retry_for=0)

    def _bodies_for(
        self, target: str, rows: Table, count: Callable[[int], None] = lambda _: None
    ) -> Iterator[Body]:
        described = self.get(path("tables", target))
        for part in parts(rows):
            count(len(part))
            # A stream's part may have taken hours to come.
            yield from _bodies_of(part, described if part is rows else self.get(path("tables", target)))

    def _send_rows(
        self, route: str, unsent: Iterator[Body], label: str, *, in_order: bool = True
    ) -> list[Json]:
        def send(start: int, body: Body) -> Json:
            with _rows_from(start):
                return self._cluster.write(route, body.content, body.media_type)

        count = 0
        receipts = []
        calls: deque[Future[Json]] = deque()
        with (
            ThreadPoolExecutor(_PIECES_IN_FLIGHT) as threads,
            tqdm(desc=label, unit=" rows", disable=None, leave=False) as bar,
        ):
            for body in unsent:
                if in_order:
                    receipts.append(send(count, body))  # Here, so that an interrupt reaches it.
                else:
                    calls.append(threads.submit(send, count, body))
                if len(calls) == _PIECES_IN_FLIGHT:
                    receipts.append(calls.popleft().result())
                count += body.rows
                bar.update(body.rows)
            receipts += [call.result() for call in calls]
        if ignored := {name for receipt in receipts for name in receipt.get("undeclared_fields", ())}:
            warnings.warn(f"columns that are not declared were ignored: {sorted(ignored)}", stacklevel=3)
        if hiding := [receipt for receipt in receipts if "hidden_rows" in receipt]:
            hidden = sum(receipt["hidden_rows"] for receipt in hiding)
            warnings.warn(f"no read will see {hidden} of the rows: {hiding[0]['warning']}", stacklevel=3)
        return receipts


def _cursor_after(page: pa.Table, headers: Mapping[str, str]) -> str:
    """Empty after the last page. Only a node's word ends a cursor, and never a missing header."""
    if (cursor := (page.schema.metadata or {}).get(b"furrow.next")) is not None:
        return str(cursor.decode())
    # A node of 0.6.0 says it in a header alone, whose absence counts only if its others arrive.
    if "Furrow-Request-Id" not in headers:
        raise FurrowError(
            "refused",
            "a gateway drops Furrow's headers, so the export can't tell where it ends; pass them on, or"
            " upgrade the nodes",
        )
    return headers.get("Furrow-Next", "")


@contextmanager
def _rows_from(start: int) -> Iterator[None]:
    try:
        yield
    except FurrowError as error:
        if start:
            error.add_note(f"Its row 1 is the table's row at position {start}; the earlier rows were sent.")
        raise


@contextmanager
def _advice_for_exports(knows_order: bool) -> Iterator[None]:
    """The cluster advises those who export a model and write its file themselves."""
    try:
        yield
    except FurrowError as error:
        advice = "this kind of model, or one of its options, converts to ONNX with other scores"
        if not knows_order:
            advice = f"check that features has the order of the training columns; if it has, {advice}"
        error.args = (re.sub(r"\(check the order of the manifest[^)]*\)", f"({advice})", str(error)),)
        raise


def _bodies_of(rows: pd.DataFrame | pa.Table, described: Json) -> Iterator[Body]:
    schema, omissible = described["schema"], described["omissible"]
    keys = filter(None, [*schema.get("key_parts", [schema["entity_column"]]), schema.get("id_column")])
    times = {schema["time_column"]: "timestamp", "available_at": "timestamp"}
    types = times | _types(schema["fields"]) | dict.fromkeys(keys, "string")
    paths = schema.get("paths", {})
    flat = flatten(rows, types, paths, omissible["optional"] + omissible["awaited"])
    return bodies(flat, len(types), known_fields=len(schema["fields"]), is_nested=bool(paths))


def _keys_as_table(entity_column: str, keys: Sequence[int | str] | Table) -> pa.Table:
    if isinstance(keys, str | bytes | bytearray):
        raise TypeError(f"keys must be a list or a table, not one {type(keys).__name__}; pass [{keys!r}]")
    if isinstance(keys, Sequence):
        return to_arrow(pd.Series(keys, dtype=object).to_frame(entity_column))
    return to_arrow(keys)


def _label_columns(labels: pa.Table, entity_column: str, fields: dict[str, str]) -> pa.Table:
    types = {entity_column: "string", "event_time": "timestamp"} | fields
    return intact(require_columns(labels, list(types)), types)


def _types(fields: list[Json]) -> dict[str, str]:
    return {field["name"]: field["type"] for field in fields}


def _visible_files(folder: Path) -> list[Path]:
    """As the command line finds them: without an editor's checkpoints, or what was set aside."""
    return [
        file
        for entry in sorted(folder.iterdir())
        if not entry.name.startswith((".", "_"))
        for file in (_visible_files(entry) if entry.is_dir() else [entry])
    ]


def _definition_files(given: os.PathLike[str] | str | Json) -> list[dict[str, Any]]:
    if isinstance(given, dict):
        return [{"name": "definitions.json", "text": dumps(given, indent=1).decode()}]
    place = Path(given)
    files = (
        [file for file in _visible_files(place) if file.suffix.lower() in {".yaml", ".yml", ".json"}]
        if place.is_dir()
        else [place]
    )
    if not files:
        raise ValueError(f"{place} holds no .yaml, .yml or .json file")
    return [{"name": str(file), "text": file.read_text(encoding="utf-8-sig")} for file in files]
