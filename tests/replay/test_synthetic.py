"""The replayed job: its answer, its messages and its pace."""

import time
from types import SimpleNamespace

import pytest

import ebbtide
from ebbtide.lab.replay.reference import reference_answer
from ebbtide.lab.workload import compute, synthetic
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import parse
from ebbtide.lab.workload.synthetic import Synthetic, neighbours

KINDS = ["stencil", "relaxation", "sweep"]


def job(kind="stencil", **changes):
    sizes = {"workers": 2, "min_workers": 1, "max_workers": 4, "iterations": 5, "blocks": 11, "block_bytes": 4096}
    costs = {"work_s": [[0, 2]], "serial_s": 0.3, "noise": {"iteration": 0.2, "rho": 0.5, "block": 0.3}}
    return {"name": "j", "kind": kind, "submit_s": 0, **sizes, **costs, **changes}


def parsed(spec):
    cloud = {"slots_per_machine": 4096, "boot_s": [0, 0], "capacity": [[0, 1]]}
    return parse({"name": "w", "seed": 1, "cloud": cloud, "jobs": [spec]}).jobs[0]


def answer(spec, speed=None, kind=Synthetic):
    return ebbtide.run(kind, spec, 1, speed, ranks=5).result


@pytest.mark.parametrize("kind", ["stencil", "relaxation"])
@pytest.mark.parametrize("blocks", [1, 2, 3, 11, 144, 750])
def test_neighbours_are_mutual_few_and_join_all_blocks(kind, blocks):
    partners = neighbours(kind, blocks, 5)
    for block, own in enumerate(partners):
        assert block not in own and len(set(own)) == len(own) <= (4 if kind == "stencil" else 12)
        assert all(block in partners[other] for other in own)
        assert block == 0 or min(own) < block


@pytest.mark.parametrize("kind", KINDS)
def test_the_answer_depends_on_the_work_and_not_on_timing(kind):
    right = reference_answer(job(kind), 1, 5)
    assert answer(job(kind), speed=100) == answer(job(kind, serial_s=0, work_s=[[0, 9]])) == right
    others = [(job(kind, iterations=6), 1), (job(kind, blocks=12), 1), (job(kind), 2)]
    assert len({right, *(reference_answer(spec, seed, 5) for spec, seed in others)}) == 4


def test_the_answer_depends_on_the_order_of_the_reduction(monkeypatch):
    right = reference_answer(job(iterations=40), 1, 11)
    monkeypatch.setattr(synthetic, "sum_in_pairs", sum)
    assert reference_answer(job(iterations=40), 1, 11) != right


@pytest.mark.parametrize(("kind", "exchanges"), [("stencil", 1), ("relaxation", 2), ("sweep", 0)])
def test_one_wrong_bit_in_any_message_changes_the_answer(kind, exchanges, monkeypatch):
    mix, seen, victim = synthetic.mix, [], None

    def faulty(state, arrived):
        for place, message in enumerate(arrived):
            seen.append(len(message))
            if len(seen) == victim:
                arrived[place] = message[:-1] + bytes([message[-1] ^ 1])
        mix(state, arrived)

    monkeypatch.setattr(synthetic, "mix", faulty)
    spec = job(kind, blocks=4, iterations=3)
    answers = {reference_answer(spec, 1, 2)}
    count = len(seen)
    assert set(seen) <= {4096 // 64} and count == 3 * exchanges * sum(map(len, synthetic.partners_of(parsed(spec), 1)))
    for victim in range(1, count + 1):  # noqa: B007
        seen.clear()
        answers.add(reference_answer(spec, 1, 2))
    assert len(answers) == count + 1


class Damaged(Synthetic):
    def __init__(self, row):
        super().__init__(job("sweep"), 1, ranks=5)
        self.row = row

    def step(self, block, states):
        if (block.index, block.iteration) == (3, 2):
            states[1]["rows"][self.row, 5] ^= 1 << 63
        return super().step(block, states)


@pytest.mark.parametrize("row", [0, 3, 63])
def test_one_wrong_bit_in_a_block_changes_the_answer(row):
    assert ebbtide.run(Damaged, row).result != reference_answer(job("sweep"), 1, 5)


@pytest.mark.parametrize(("workers", "blocks", "ranks"), [(2, 11, 11), (24, 288, 192), (300, 9000, 1800)])
def test_blocks_are_grouped_into_at_most_eight_ranks_a_worker(workers, blocks, ranks):
    assert parsed(job(workers=workers, max_workers=workers, blocks=blocks)).ranks() == ranks


class Counted(Synthetic):
    spent_s = 0.0

    def _spend(self, cost_s, since):
        self.spent_s += cost_s

    def result(self, block, states):
        return block.allreduce(self.spent_s)


def test_grouped_blocks_spend_all_of_the_stated_costs():
    spec = parsed(job())
    stated_s = sum(Costs(spec, 1).blocks(k).sum() + spec.serial_s for k in range(spec.iterations))
    assert answer(job(), kind=Counted) == pytest.approx(stated_s)


def test_arithmetic_is_taken_off_the_next_sleep(monkeypatch):
    asked = []
    monkeypatch.setattr(compute.channel, "current", lambda: SimpleNamespace(spend=asked.append))
    spender = compute.SleepSpender(2.0)
    spender.spend(0.0, time.thread_time() - 0.125)
    spender.spend(1.0, time.thread_time())
    spender.spend(1.0, time.thread_time())
    assert asked == pytest.approx([0.375, 0.5], abs=0.02)
