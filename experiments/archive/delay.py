"""Passes port 8334 on to 8333, and holds each HTTP request back for so many milliseconds."""

import asyncio
import contextlib
import sys

DELAY = float(sys.argv[1]) / 1000


async def carry(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 20):
            if data.startswith((b"GET /", b"PUT /", b"DELETE /")):
                await asyncio.sleep(DELAY)
            target.write(data)
            await target.drain()
    target.close()


async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", 8333, limit=1 << 20)
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


async def main() -> None:
    server = await asyncio.start_server(join, "127.0.0.1", 8334, limit=1 << 20, backlog=2048)
    await server.serve_forever()


asyncio.run(main())
