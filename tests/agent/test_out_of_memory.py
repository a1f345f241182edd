"""Blame for a worker that the kernel has killed for memory. The kernel's count of such kills is played by the test."""

import signal
from types import SimpleNamespace

import pytest

from ebbtide.agent import children
from ebbtide.base import linux


@pytest.mark.parametrize(
    ("heartbeats", "blame"),
    [
        (0, ("killed by SIGKILL, out of memory", "job")),
        (3, ("killed by SIGKILL, out of memory", "job")),
        (children.DYING_HEARTBEATS, ("killed by SIGKILL", "kill")),
    ],
)
async def test_a_kill_is_put_down_to_memory_even_if_the_worker_is_slow_to_go(monkeypatch, heartbeats, blame):
    monkeypatch.setattr(signal, "signal", lambda *_: None)
    monkeypatch.setattr(children.Children, "reap", lambda _: None)
    processes, count = children.Children(None, None), linux.out_of_memory_kills()
    monkeypatch.setattr(linux, "out_of_memory_kills", lambda: count + 1)
    for _ in range(heartbeats):
        processes.heartbeat()
    assert processes._explain(SimpleNamespace(pid=1, kill_requested=False), signal.SIGKILL) == blame
