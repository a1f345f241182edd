"""Waits for standard input that will never come."""

import asyncio
import subprocess
import sys
from unittest import mock

import pytest

from ebbtide.launcher.streams import Input


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cut-input-passes-for-whole.md")
async def test_a_rank_that_selects_on_its_input_with_a_timeout_is_seen_to_wait_for_it():
    fed = Input(lambda _: asyncio.Future(), 0, mock.Mock(run=asyncio.create_task))
    command = [sys.executable, "-uc", "import select; print(); select.select([0], [], [], 99)"]
    with subprocess.Popen(command, stdin=fed.theirs, stdout=subprocess.PIPE) as rank:
        rank.stdout.readline()
        looks = [await asyncio.sleep(0.05, await fed.is_awaited()) for _ in range(10)]
        fed.close()
    assert any(looks)
