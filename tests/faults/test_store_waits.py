"""A job that must wait for the checkpoint store is not taken to have stalled."""

import time
from pathlib import Path

import numpy as np
import pytest

import ebbtide
from tests.conftest import eventually

STALL_S = 6


class NeedsTheStore(ebbtide.Job):
    """Once `gate` exists, one step reads an input, or emits too much to keep."""

    blocks = 1

    def __init__(self, gate, table, need):
        self.gate, self.table, self.need = Path(gate), ebbtide.Input(table), need

    def setup(self, block):
        return {}

    def step(self, block, state):
        time.sleep(0.05)
        if not self.gate.exists():
            return False
        print("at the gate", flush=True)
        block.emit(self.table[:].sum() if self.need == "input" else np.ones(5 << 20))
        return True


@pytest.mark.parametrize("need", ["input", "output"])
def test_an_outage_that_outlasts_stall_s_rolls_nothing_back(start_cluster, tmp_path, need):
    cluster, gate = start_cluster(), tmp_path / "gate"
    np.save(tmp_path / "table.npy", np.arange(1 << 18))
    params = {"gate": str(gate), "table": str(tmp_path / "table.npy"), "need": need}
    with cluster.client() as client:
        job = client.submit(NeedsTheStore, params, policy="fixed", stall_s=STALL_S).id
        eventually(lambda: client.job(job).iteration > 0)
        store = cluster.directory / "checkpoints"
        away = store.rename(store.with_name("away"))
        gate.touch()
        eventually(lambda: b"at the gate" in client._transport.request("GET", f"/v1/jobs/{job}/logs", None, None))
        time.sleep(2 * STALL_S + 2)  # the outage
        assert client.job(job).state == "running"
        away.rename(store)
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", 0)
