"""Blame for a worker that the kernel has killed for memory. The kernel's count of such kills is played by the test."""

import signal
from types import SimpleNamespace

import pytest

from ebbtide import linux
from ebbtide.agent import children


@pytest.mark.parametrize(
    ("beats", "blame"),
    [
        (0, ("killed by SIGKILL, out of memory", "job")),
        (3, ("killed by SIGKILL, out of memory", "job")),
        (children.DYING_BEATS, ("killed by SIGKILL", "kill")),
    ],
)
async def test_a_kill_is_put_down_to_memory_even_if_the_worker_is_slow_to_go(monkeypatch, beats, blame):
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    monkeypatch.setattr(children.Children, "reap", lambda _: None)
    family, count = children.Children(None, None), linux.out_of_memory_kills()
    monkeypatch.setattr(linux, "out_of_memory_kills", lambda: count + 1)
    for _ in range(beats):
        family.beat()
    assert family._explain(SimpleNamespace(pid=1, doomed=False), signal.SIGKILL) == blame
