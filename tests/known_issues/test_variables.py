"""Known issues with a block's variables."""

import pytest

from ebbtide.job.check import check
from tests.ranks import moves
from tests.ranks.test_generated import differences
from tests.ranks.test_leaving import REGISTERS, come_and_go
from tests.ranks.test_library_objects import FACTORS, differences_with_library
from tests.ranks.test_process_settings import installed  # noqa: F401

JOB = """
import queue, numpy as np, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {{}}
    def step(self, block, state):
        {step}
        return block.iteration == 5
"""


@pytest.mark.xfail(reason="both of its runs hold all blocks in one process", strict=True)
def test_check_finds_a_count_that_the_blocks_keep_in_a_package_within_one_iteration(tmp_path):
    count = "(seen := np.lib.__all__).append(0); block.Barrier(); block.emit(seen.count(0))"
    (tmp_path / "job.py").write_text(JOB.format(step=f"{count}; block.Barrier(); seen.remove(0)"))
    assert not check(f"{tmp_path}/job.py:Job").ok


@pytest.mark.xfail(reason="Numba keeps the block's function, and so its globals", strict=True)
def test_a_block_that_has_left_frees_its_globals_though_numba_holds_its_function(tmp_path):
    come_and_go(tmp_path, "import numba\ndouble = numba.vectorize(lambda x: 2 * x)", "0")


@pytest.mark.xfail(reason="a large object that cannot be copied is shared, and its changes cannot be seen", strict=True)
def test_a_change_to_a_large_unsavable_object_from_once_is_the_blocks_own(tmp_path):
    make = "lambda: (held := queue.SimpleQueue()).put(bytes(5 << 20)) or held"
    step = f"(seen := ebbtide.once({make})).put(1); block.emit(seen.qsize())"
    (tmp_path / "job.py").write_text(JOB.format(step=step))
    assert differences(tmp_path, f"{tmp_path}/job.py:Job", {}) == []


@pytest.mark.xfail(reason="nothing shows that a library's cache may be emptied", strict=True)
def test_a_librarys_cache_may_hold_what_cannot_be_saved(tmp_path):
    assert differences_with_library(tmp_path, "field.seen.setdefault(0, (x for x in ())).gi_running") == []


@pytest.mark.xfail(reason="a finalizer may still call the methods of a callback's structure", strict=True)
def test_a_block_with_a_finalizer_frees_its_globals_though_a_callback_takes_its_structure(tmp_path):
    come_and_go(tmp_path, f"{REGISTERS}import weakref\ncallback = ctypes.CFUNCTYPE(None, Rows)(lambda _: None)", "0")


@pytest.mark.xfail(reason="only an object that a variable holds directly is rejoined", strict=True)
def test_an_extended_job_keeps_a_librarys_object_that_lies_in_another_or_in_an_array(installed):  # noqa: F811
    source = (
        "class Source:\n    def __init__(self, *of): self.of = of\n    def __reduce__(self): return Source, self.of"
    )
    (installed / "errors.py").write_text(source)
    body = """
        def build(self): self.derived, self.array = errors.Source(errors.Source()), np.array([errors.Source()])
        def start(self, block): self.kept = Pair(self.derived.of[0], self.array.copy())
        def see(self, block): return self.kept.a is self.derived.of[0], self.kept.b[0] is self.array[0]
    """
    top = "import collections, errors\nPair = collections.namedtuple('Pair', 'a b')"
    moves.write_probe(folder := installed.with_name("job"), body, top)
    assert moves.moved(folder, inherits="changed") == moves.plainly(folder)


@pytest.mark.xfail(reason="it cannot be copied, and the caller or a thread may rely on it", strict=True)
def test_each_block_of_a_run_has_its_own_queue_from_the_import(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    top = "import queue, threading\nseen = queue.SimpleQueue()"
    assert differences_with_library(tmp_path, "seen.put(0) or seen.qsize()", top=top) == []


@pytest.mark.xfail(
    reason="its attributes may name what its finalizer releases, so it is saved its own way", strict=True
)
def test_a_variable_stays_a_part_of_a_librarys_object_that_has_a_finalizer(tmp_path):
    init, top = "self.bag = small.Bag(); self.items = self.bag.items", "small.Bag.__del__ = lambda _: None"
    assert differences_with_library(tmp_path, "self.bag.items.append(0) or len(self.items)", init, top) == []


@pytest.mark.xfail(reason="nothing can write to it in place", strict=True)
def test_a_run_undoes_what_the_constructor_did_to_a_compiled_object_that_takes_no_state(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    init, top = (
        "self.lock = threading.Lock(); digits.prec += 1",
        "import decimal, threading\ndigits = decimal.Context()",
    )
    assert differences_with_library(tmp_path, "digits.prec", init, top) == []


@pytest.mark.xfail(reason="it seems that the caller has changed it since", strict=True)
def test_a_repeated_constructor_sets_an_attribute_that_pickles_differently_each_time(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL", "1")
    top = "import threading, uuid\nlines = []\nclass Line:\n    def __getstate__(self): return {'key': uuid.uuid4()}"
    init = "self.lock, self.line = threading.Lock(), Line(); lines.append(self.line)"
    assert differences_with_library(tmp_path, "lines[0] is self.line", init, top) == []


@pytest.mark.xfail(reason="a block has its own values of options, but not its own ties between them", strict=True)
def test_two_options_keep_their_one_list_though_another_block_has_parted_them(installed):  # noqa: F811
    (installed / "plots.py").write_text("import ctypes\nparams = {'size': [6, 4]}\ndefaults = dict(params)")
    body = """
        def start(self, block): block.index or plots.params.update(size=[3, 2])
        def see(self, block): return plots.params['size'].append(0), plots.defaults
    """
    moves.write_probe(folder := installed.with_name("job"), body, "import plots")
    assert moves.by_run(folder) == [moves.plainly(folder)] * 2


@pytest.mark.xfail(reason="the argument is taken for one of the types that end the key", strict=True)
def test_a_factorisation_is_computed_again_if_a_key_with_types_has_a_type_as_its_last_argument(tmp_path):
    top = FACTORS.replace("cached", "typed").replace("solver(step)", "solver(step, kind)")
    assert differences_with_library(tmp_path, "solver(4, float)(np.ones(3)).sum()", top=top) == []


@pytest.mark.xfail(reason="the list is the block's own only as an option", strict=True)
def test_an_option_follows_a_list_that_is_also_a_global_of_its_package(installed):  # noqa: F811
    options = "STAGES = ['smooth']\nconfig = {'stages': STAGES}\ndef run(): return len(config['stages'])"
    (installed / "plots.py").write_text(f"import socket\n{options}")
    body = "def see(self, block): return plots.STAGES.append('a'), plots.run()"
    moves.write_probe(folder := installed.with_name("job"), body, "import plots")
    assert moves.by_run(folder) == [moves.plainly(folder)] * 2
