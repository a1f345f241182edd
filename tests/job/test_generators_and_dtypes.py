"""NumPy's recipes for parallel streams, and the rarer parts of a dtype, in a state."""

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.job import numerics, values
from tests.job.rig import assert_same_bits_anywhere, job_of, run_plainly

RECIPES = {
    "jumped PCG64": lambda rank: [np.random.PCG64(7).jumped(rank + 1)],
    "jumped MT19937": lambda rank: [np.random.MT19937(7).jumped(rank + 1)],
    "jumped Philox": lambda rank: [np.random.Philox(7).jumped(rank + 1)],
    "keyed": lambda rank: [np.random.Philox(key=rank)],
    "spawned": lambda rank: np.random.PCG64([7, rank]).spawn(2),
}


def moved(state):
    return values.loads_apart(bytearray().join(values.dump_state(state)))


@pytest.mark.parametrize("recipe", RECIPES.values(), ids=RECIPES)
def test_parallel_streams_give_their_draws_and_one_digest(recipe):
    def setup(block):
        return {"streams": list(map(np.random.Generator, recipe(block.index))), "draws": []}

    def step(block, state):
        state["draws"] += [stream.random() for stream in state["streams"]]
        return block.iteration == 2

    outcome = assert_same_bits_anywhere(lambda: job_of(2, step, setup))
    streams = list(map(np.random.Generator, recipe(1)))
    assert outcome.states[1]["draws"] == [stream.random() for _ in range(3) for stream in streams]
    assert run_plainly(job_of(2, step, setup)).digest == outcome.digest


def test_an_unseeded_generator_keeps_the_entropy_that_would_repeat_its_stream():
    def step(block, state):
        stream = np.random.default_rng()
        assert moved(stream).bit_generator.seed_seq.entropy == stream.bit_generator.seed_seq.entropy
        return True

    assert run_plainly(job_of(1, step)).iterations == 1


def test_rows_keep_their_record_type_titles_and_metadata():
    rows = np.asarray(np.rec.fromarrays([np.zeros(2), np.ones(2)], names="x,v"))
    titled = np.ones(2, [(("position", "x"), float), ("kind", np.dtype("i1", metadata={"enum": {"gas": 1}}))])
    back = moved({"rows": rows, "titled": titled, "kinds": titled["kind"].copy()})
    assert back["rows"][0].v == 1 and back["titled"]["position"].tolist() == [1, 1]
    assert back["titled"].dtype["kind"].metadata == back["kinds"].dtype.metadata == {"enum": {"gas": 1}}
    assert values.loads(values.dumps(back["kinds"])).dtype.metadata == {"enum": {"gas": 1}}


def test_metadata_that_would_not_come_back_is_refused():
    with pytest.raises(JobError, match=r"state\['u'\] cannot be sent.*metadata"):
        values.dump_state({"u": np.zeros(1, np.dtype(float, metadata={"unit": object()}))})


def test_an_array_can_be_resized_after_a_move():
    state = moved({"u": np.ones(100_000)})
    state["u"].resize(100_001, refcheck=False)
    assert state["u"].sum() == 100_000


def test_a_jumped_generator_keeps_its_digest_however_many_others_come_and_go():
    def step(block, state):
        for _ in range(5000):
            np.random.SeedSequence()
        assert len(numerics._drawn) < 2500
        return True

    job = job_of(1, step, lambda block: {"stream": np.random.Generator(np.random.PCG64(7).jumped())})
    assert run_plainly(job).digest == run_plainly(job).digest
