"""Writes an export's folder, on a disk or in a bucket."""

import os
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow import fs

from furrow._encoding import dumps
from furrow.results import Json

_AT_ONCE = 8
_BYTES_PER_ROW_GROUP = 16 << 20


def write_export(
    out: os.PathLike[str] | str,
    cursors: Sequence[str],
    pages: Callable[[str], Iterator[pa.Table]],
    summary: Json,
) -> Json:
    """Writes a file for each cursor, and then the summary with their rows. A failure leaves none."""
    disk, folder = fs.FileSystem.from_uri(out if "://" in str(out) else os.path.abspath(out))
    if disk.get_file_info(fs.FileSelector(folder, allow_not_found=True)):
        raise FileExistsError(f"{out} is not empty; name a new folder")
    disk.create_dir(folder)
    files = [f"{folder}/part-{number:05}-00000.parquet" for number in range(len(cursors))]
    stopped = threading.Event()

    def write(file: str, cursor: str) -> int:
        try:
            return 0 if stopped.is_set() else _write_part(disk, file, pages(cursor), stopped)
        except BaseException:
            stopped.set()
            raise

    threads = ThreadPoolExecutor(_AT_ONCE)
    try:
        whole = summary | {"rows": sum(threads.map(write, files, cursors))}
        with disk.open_output_stream(f"{folder}/_SUCCESS") as marker:
            marker.write(dumps(whole))
        return whole
    except BaseException:
        stopped.set()
        threads.shutdown()
        for file in [f"{folder}/_SUCCESS", *files]:
            with suppress(OSError):
                disk.delete_file(file)
        raise
    finally:
        threads.shutdown()


def _write_part(disk: fs.FileSystem, file: str, pages: Iterator[pa.Table], stopped: threading.Event) -> int:
    group = next(pages)
    rows = group.num_rows
    with pq.ParquetWriter(file, group.schema, filesystem=disk) as writer:
        for page in pages:
            if stopped.is_set():
                break
            if group.nbytes >= _BYTES_PER_ROW_GROUP:
                writer.write_table(group)
                group = group.schema.empty_table()
            group = pa.concat_tables([group, page])
            rows += page.num_rows
        writer.write_table(group)
    return int(rows)
