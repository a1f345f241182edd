"""Fetches the history files of the simulated cloud's hosts into one directory."""

import asyncio
import re
import shutil
import tarfile
import tempfile
from pathlib import Path
from typing import IO

from ebbtide.cloud.provider import CloudError
from ebbtide.cloud.simulated.client import SimulatedProvider

AT_ONCE = 32
TRIES = 3
RETRY_S = 2.0
FILE_NAME = re.compile(r"[\w-]+\.jsonl")


async def collect_history(cloud: SimulatedProvider, directory: Path) -> list[str]:
    """Returns the names of the hosts whose history could not be fetched."""
    directory.mkdir(parents=True, exist_ok=True)
    concurrency = asyncio.Semaphore(AT_ONCE)

    async def collected(host: str) -> bool:
        for _ in range(TRIES):
            try:
                async with concurrency:
                    with tempfile.TemporaryFile() as packed:
                        async for chunk in cloud.history(host):
                            packed.write(chunk)
                        await asyncio.to_thread(_unpack, packed, directory)
                return True
            except (CloudError, tarfile.TarError, EOFError):
                await asyncio.sleep(RETRY_S)
        return False

    hosts = [host.name for host in (await cloud.status()).hosts]
    return [host for host, done in zip(hosts, await asyncio.gather(*map(collected, hosts)), strict=True) if not done]


def _unpack(packed: IO[bytes], directory: Path) -> None:
    packed.seek(0)
    with tarfile.open(fileobj=packed, mode="r:gz") as archive:
        for member in archive:
            path = directory / member.name
            # Files only grow, and a host may write to this very directory: never put a shorter copy in one's place.
            wanted = FILE_NAME.fullmatch(member.name) and (not path.exists() or path.stat().st_size < member.size)
            if wanted and member.isfile() and (source := archive.extractfile(member)):
                with open(path, "wb") as copy:
                    shutil.copyfileobj(source, copy)
