"""Writes an export's folder, on a disk or in a bucket, by the steps of Java's `ExportFolder`."""

import os
import threading
import uuid
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from furrow._encoding import dumps
from furrow.results import Json

# With more of either, an export would not fit a container of 512 MB.
_AT_ONCE = 3
_BYTES_PER_ROW_GROUP = 8 << 20
_MARK = "0-unfinished-export-"
_MARKS_TEXT = b"This export has not finished, so rows may be missing. If it has died, delete the folder.\n"
_WORK = "_temporary"

T = TypeVar("T")


class _Folder:
    """While parts may be missing it has a mark, which is named as Parquet and is none. So every reader
    fails, even after a kill. A folder that is new on a disk is also filled out of sight, and then renamed."""

    def __init__(self, out: os.PathLike[str] | str) -> None:
        self._out = out
        self.disk, path = fs.FileSystem.from_uri(out if "://" in str(out) else os.path.abspath(out))
        self._path = path.rstrip("/")
        self._is_local = isinstance(self.disk, fs.LocalFileSystem)
        self._is_renamed = self._is_local and not os.path.isdir(self._path)
        self._work = f"{self._path}/{_WORK}" if self._is_renamed else self._path
        self._marks: list[str] = []
        self._files: list[str] = []
        self._may_lack_mark = False
        self._file_may_yet_appear = False
        if self._is_renamed:
            os.makedirs(self._path)
            os.mkdir(self._work)

    def claim(self) -> None:
        """Of two exports that start together, at most one finds the folder with only its own mark."""
        if not self._is_renamed:
            self._require_only([])  # A mark would spoil a folder that is in use.
        self._mark()
        self._require_only([_WORK] if self._is_renamed else self._marks)

    def _require_only(self, own: list[str]) -> None:
        found = self.disk.get_file_info(fs.FileSelector(self._path, allow_not_found=True))
        if [entry.base_name for entry in found] != own:
            raise FileExistsError(f"{self._out} is not empty; name a new folder")

    def _mark(self) -> None:
        self._marks.append(f"{_MARK}{uuid.uuid4()}.parquet")
        self._put(f"{self._work}/{self._marks[-1]}", _MARKS_TEXT)

    def _put(self, path: str, content: bytes) -> None:
        with self.disk.open_output_stream(path) as file:
            file.write(content)

    def write(self, name: str, writer: Callable[[str], T]) -> T:
        self._files.append(name)
        try:
            return writer(f"{self._work}/{name}")
        except OSError:
            self._file_may_yet_appear = not self._is_local  # The store may have the call still.
            raise

    def finish(self, summary: bytes) -> None:
        self._may_lack_mark = True
        self._delete(self._marks[-1])
        self.write("_SUCCESS", lambda path: self._put(path, summary))
        if self._is_renamed:
            # A folder can't replace the one that holds it.
            beside = os.path.join(os.path.dirname(self._path), f".{uuid.uuid4()}")
            os.rename(self._work, beside)
            self._work = beside
            os.rename(beside, self._path)

    def discard(self) -> None:
        """The mark goes only once all else has."""
        if self._may_lack_mark:
            self._mark()
        for name in [*reversed(self._files), *([] if self._file_may_yet_appear else self._marks)]:
            self._delete(name)
        if self._is_renamed:
            os.rmdir(self._work)

    def _delete(self, name: str) -> None:
        with suppress(FileNotFoundError):
            self.disk.delete_file(f"{self._work}/{name}")


def write_export(
    out: os.PathLike[str] | str,
    cursors: Sequence[str],
    pages: Callable[[str], Iterator[pa.Table]],
    summary: Callable[[], Json],
) -> Json:
    """Writes a file for each cursor, and then the summary with their rows."""
    folder = _Folder(out)
    stopped = threading.Event()

    def write(number: int, cursor: str) -> int:
        def fill(path: str) -> int:
            return _write_part(folder.disk, path, pages(cursor), stopped)

        try:
            return 0 if stopped.is_set() else folder.write(f"part-{number:05}-00000.parquet", fill)
        except BaseException:
            stopped.set()
            raise

    threads = ThreadPoolExecutor(_AT_ONCE)
    try:
        folder.claim()
        rows = sum(threads.map(write, range(len(cursors)), cursors))
        whole = summary() | {"rows": rows}
        folder.finish(dumps(whole))
        return whole
    except BaseException:
        stopped.set()
        threads.shutdown()
        with suppress(OSError):
            folder.discard()
        raise
    finally:
        threads.shutdown()


def _write_part(disk: fs.FileSystem, file: str, pages: Iterator[pa.Table], stopped: threading.Event) -> int:
    group = next(pages)
    rows = group.num_rows
    with disk.open_output_stream(file) as sink, pq.ParquetWriter(sink, group.schema) as writer:
        for page in pages:
            if stopped.is_set():
                break
            if group.nbytes >= _BYTES_PER_ROW_GROUP:
                writer.write_table(group)
                sink.flush()  # Or what a slow bucket has yet to take would pile up.
                group = group.schema.empty_table()
            group = pa.concat_tables([group, page])
            rows += page.num_rows
        writer.write_table(group)
    return int(rows)
