#!/usr/bin/env python3
"""Opens many TLS connections at once, logs each in, and prints how long that took and the errors."""

import argparse
import asyncio
import collections
import multiprocessing
import resource
import ssl
import struct
import time
from pathlib import Path

STARTUP, AUTH_RESPONSE, AUTH_SUCCESS = 0x01, 0x0F, 0x10
HEADER = struct.Struct(">BBhBi")
SOURCE_ADDRESS_COUNT = 50


async def exchange_frame(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, opcode: int, body: bytes) -> str:
    writer.write(HEADER.pack(4, 0, 0, opcode, len(body)) + body)
    *_, response_opcode, length = HEADER.unpack(await reader.readexactly(HEADER.size))
    response = await reader.readexactly(length)
    return "ok" if response_opcode == AUTH_SUCCESS else response[6:].decode(errors="replace")


async def log_in(options: argparse.Namespace, context: ssl.SSLContext, index: int, writers: list[object]) -> str:
    role = options.role.format(index % options.role_count)
    token = f"\0{role}\0{options.password_file.read_text().strip()}".encode()
    source = f"{options.source_subnet}.{1 + index % SOURCE_ADDRESS_COUNT}"
    try:
        reader, writer = await asyncio.open_connection(options.host, options.port, ssl=context, local_addr=(source, 0))
        writers.append(writer)
        await exchange_frame(reader, writer, STARTUP, b"\0\x01\0\x0bCQL_VERSION\0\x053.0.0")
        return await exchange_frame(reader, writer, AUTH_RESPONSE, struct.pack(">i", len(token)) + token)
    except (OSError, asyncio.IncompleteReadError) as error:
        return type(error).__name__


async def log_in_all(options: argparse.Namespace, indexes: range) -> tuple[float, list[str]]:
    context = ssl.create_default_context(cafile=options.tls_ca)
    writers: list[object] = []
    start_seconds = time.monotonic()
    outcomes = await asyncio.gather(*(log_in(options, context, index, writers) for index in indexes))
    duration_seconds = time.monotonic() - start_seconds
    await asyncio.sleep(options.hold_seconds)
    return duration_seconds, outcomes


def run_process(options: argparse.Namespace, indexes: range) -> tuple[float, list[str]]:
    return asyncio.run(log_in_all(options, indexes))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host")
    parser.add_argument("--port", type=int, default=9042)
    parser.add_argument("--tls-ca", required=True)
    parser.add_argument("--password-file", type=Path, required=True)
    parser.add_argument("--role", default="admin", help="{} stands for a number below --role-count")
    parser.add_argument("--role-count", type=int, default=1)
    parser.add_argument("--connections", type=int, default=10_000)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--hold-seconds", type=float, default=3)
    parser.add_argument("--source-subnet", required=True, help="three octets of this machine's addresses")
    options = parser.parse_args()
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    shares = [(options, range(first, options.connections, options.processes)) for first in range(options.processes)]
    with multiprocessing.Pool(options.processes) as pool:
        results = pool.starmap(run_process, shares)
    counts = collections.Counter(outcome for _, outcomes in results for outcome in outcomes)
    print(f"logins: {max(seconds for seconds, _ in results):.1f} s, {dict(counts)}")


if __name__ == "__main__":
    main()
