"""`result --outputs --save` holds only a few emitted values at a time, of whatever kind they are."""

import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from ebbtide.client import files, saved
from ebbtide.job import values
from ebbtide.job.tiles import bytes_reader
from ebbtide.store.published import Record, StoredValue

VALUES, MIB = 64, 1 << 20


@pytest.mark.parametrize(
    "part",
    [b"frame!!!" * (MIB // 8), "text" * (MIB // 16), np.arange(MIB / 8).reshape(2, -1).T, [0.5] * 4096],
    ids=["bytes", "text", "transposed", "list"],
)
def test_emitted_values_are_not_all_held(part, tmp_path):
    encoded = values.dumps({"part": part})
    records = [Record(at, 0, None, StoredValue(len(encoded), bytes_reader(encoded))) for at in range(VALUES)]
    published = SimpleNamespace(
        emitted_in_groups=lambda _: ([record] for record in records), tolerant_reader=lambda record: record.value.read
    )
    tracemalloc.start()
    try:
        to_save = saved._outputs_to_save(path := tmp_path / "out.npz", None, published)
        held, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert held < 4 * MIB
    with np.load(files.save(to_save, path)) as file:
        assert np.array_equal(file["value.part"], [part] * VALUES)
