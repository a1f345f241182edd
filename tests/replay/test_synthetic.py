"""The replayed job: its answer, its messages and its pace."""

import pytest
from ebbtide.job.engine.point_to_point import PointToPoint

import ebbtide
from ebbtide.cloud.simulated import slowdown
from ebbtide.lab.workload import synthetic
from ebbtide.lab.workload.compute import MAX_CARRIED_S
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import parse
from ebbtide.lab.workload.synthetic import Synthetic, neighbours

KINDS = ["stencil", "relaxation", "sweep"]


def job(kind="stencil", **changes):
    sizes = {"workers": 2, "min_workers": 1, "max_workers": 4, "iterations": 5, "blocks": 11, "block_bytes": 4096}
    costs = {"work_s": [[0, 2]], "serial_s": 0.3, "noise": {"iteration": 0.2, "rho": 0.5, "block": 0.3}}
    return {"name": "j", "kind": kind, "submit_s": 0, **sizes, **costs, **changes}


def answer(spec, seed=1, speed=None, kind=Synthetic):
    return ebbtide.run(kind(spec, seed, speed)).result


class Oversleeper:
    """Stands for the `time` module. Every sleep runs over."""

    def __init__(self, over_s):
        self.now, self.over_s = 0.0, over_s

    def perf_counter(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds + self.over_s


@pytest.fixture
def clock(monkeypatch):
    time = Oversleeper(0.002)
    monkeypatch.setattr("ebbtide.lab.workload.compute.time", time)
    monkeypatch.setattr(synthetic.tracker, "clock", time.perf_counter)
    return time


@pytest.mark.parametrize("kind", ["stencil", "relaxation"])
@pytest.mark.parametrize("blocks", [1, 2, 3, 11, 144, 750])
def test_neighbours_are_mutual_few_and_join_all_blocks(kind, blocks):
    partners = neighbours(kind, blocks, 5)
    for block, own in enumerate(partners):
        assert block not in own and len(set(own)) == len(own) <= (4 if kind == "stencil" else 12)
        assert all(block in partners[other] for other in own)
        assert block == 0 or min(own) < block


@pytest.mark.parametrize("kind", KINDS)
def test_the_answer_depends_on_the_work_and_not_on_timing(kind, clock):
    right = answer(job(kind))
    assert answer(job(kind), speed=3) == answer(job(kind, serial_s=0, work_s=[[0, 9]])) == right
    others = [answer(job(kind, iterations=6)), answer(job(kind, blocks=12)), answer(job(kind), seed=2)]
    assert len({right, *others}) == 4


@pytest.mark.parametrize(("kind", "exchanges"), [("stencil", 1), ("relaxation", 2), ("sweep", 0)])
def test_one_wrong_bit_in_any_message_changes_the_answer(kind, exchanges, monkeypatch):
    exchange, seen, victim = PointToPoint.exchange, [], None

    def faulty(block, outgoing):
        arrived = exchange(block, outgoing)
        for source, message in arrived.items():
            seen.append(len(message))
            if len(seen) == victim:
                arrived[source] = message[:-1] + bytes([message[-1] ^ 1])
        return arrived

    monkeypatch.setattr(PointToPoint, "exchange", faulty)
    spec = job(kind, blocks=4, iterations=3)
    answers = {answer(spec)}
    count = len(seen)
    assert set(seen) <= {4096 // 64} and count == 3 * exchanges * sum(map(len, Synthetic(spec, 1)._partners))
    for victim in range(1, count + 1):  # noqa: B007
        seen.clear()
        answers.add(answer(spec))
    assert len(answers) == count + 1


@pytest.mark.parametrize("row", [0, 3, 63])
def test_one_wrong_bit_in_a_block_changes_the_answer(row):
    class Damaged(Synthetic):
        def step(self, block, state):
            if (block.index, block.iteration) == (7, 2):
                state["rows"][row, 5] ^= 1 << 63
            return super().step(block, state)

    assert answer(job("sweep"), kind=Damaged) != answer(job("sweep"))


def stated_s(spec):
    cloud = {"slots_per_machine": 4, "boot_s": [0, 0], "capacity": [[0, 1]]}
    (parsed,) = parse({"name": "w", "seed": 1, "cloud": cloud, "jobs": [spec]}).jobs
    return sum(Costs(parsed, 1).blocks(k).sum() + parsed.serial_s for k in range(parsed.iterations))


def test_oversleep_is_carried_forward_so_that_the_total_is_exact(clock):
    answer(job(), speed=2)
    assert clock.now == pytest.approx(stated_s(job()) / 2 + clock.over_s, abs=1e-5)


def test_a_freeze_is_not_caught_up_on(clock):
    spender = synthetic.SleepSpender(1.0)
    clock.over_s = 30.0
    spender.spend(1.0, clock.now)
    clock.over_s = 0.0
    spender.spend(1.0, clock.now)
    assert clock.now == 32 - MAX_CARRIED_S


def test_a_slow_machine_slows_a_job_that_is_already_running(clock, tmp_path, monkeypatch):
    monkeypatch.setenv(slowdown.VARIABLE, str(tmp_path / "slowdown"))
    slowdown.set_factor(tmp_path / "slowdown", 1.0)
    loaded = Synthetic(job(), 1, 1.0)
    slowdown.set_factor(tmp_path / "slowdown", 3.0)
    ebbtide.run(loaded)
    assert clock.now == pytest.approx(3 * stated_s(job()), abs=0.01)
