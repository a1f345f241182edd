"""Variables that lie in libraries, or in objects that cannot be copied."""

from tests.corpus.habits.library_objects import FACTORS, write_with_library
from tests.corpus.writing import enter, habit, installed, write_probe

JOB = """
import queue, numpy as np, ebbtide
class Job(ebbtide.Job):
    blocks = 2
    def setup(self, block): return {{}}
    def step(self, block, state):
        {step}
        return block.iteration == 5
"""


@habit
def count_in_numpy(folder):
    count = "(seen := np.lib.__all__).append(0); block.Barrier(); block.emit(seen.count(0))"
    (folder / "job.py").write_text(JOB.format(step=f"{count}; block.Barrier(); seen.remove(0)"))
    enter(folder, "job.py:Job")


@habit
def large_queue_from_once(folder):
    make = "lambda: (held := queue.SimpleQueue()).put(bytes(5 << 20)) or held"
    step = f"(seen := ebbtide.once({make})).put(1); block.emit(seen.qsize())"
    (folder / "job.py").write_text(JOB.format(step=step))
    enter(folder, "job.py:Job")


@habit
def generator_in_a_cache(folder):
    write_with_library(folder, "field.seen.setdefault(0, (x for x in ())).gi_running")


@habit
def object_within_another(folder):
    source = (
        "class Source:\n    def __init__(self, *of): self.of = of\n    def __reduce__(self): return Source, self.of"
    )
    (installed(folder) / "errors.py").write_text(source)
    body = """
        def build(self): self.derived, self.array = errors.Source(errors.Source()), np.array([errors.Source()])
        def start(self, block): self.kept = Pair(self.derived.of[0], self.array.copy())
        def see(self, block): return self.kept.a is self.derived.of[0], self.kept.b[0] is self.array[0]
    """
    top = "import collections, errors\nPair = collections.namedtuple('Pair', 'a b')"
    write_probe(folder, body, top)


@habit
def queue_from_the_import(folder):
    top = "import queue, threading\nseen = queue.SimpleQueue()"
    write_with_library(folder, "seen.put(0) or seen.qsize()", top=top)


@habit
def part_of_an_object_with_a_finalizer(folder):
    init, top = "self.bag = small.Bag(); self.items = self.bag.items", "small.Bag.__del__ = lambda _: None"
    write_with_library(folder, "self.bag.items.append(0) or len(self.items)", init, top)


@habit
def decimal_context(folder):
    init, top = (
        "self.lock = threading.Lock(); digits.prec += 1",
        "import decimal, threading\ndigits = decimal.Context()",
    )
    write_with_library(folder, "digits.prec", init, top)


@habit
def object_that_pickles_differently(folder):
    top = "import threading, uuid\nlines = []\nclass Line:\n    def __getstate__(self): return {'key': uuid.uuid4()}"
    init = "self.lock, self.line = threading.Lock(), Line(); lines.append(self.line)"
    write_with_library(folder, "lines[0] is self.line", init, top)


@habit
def options_with_one_list(folder):
    (installed(folder) / "plots.py").write_text("import ctypes\nparams = {'size': [6, 4]}\ndefaults = dict(params)")
    body = """
        def start(self, block): block.index or plots.params.update(size=[3, 2])
        def see(self, block): return plots.params['size'].append(0), plots.defaults
    """
    write_probe(folder, body, "import plots")


@habit
def key_with_a_type_as_an_argument(folder):
    top = FACTORS.replace("cached", "typed").replace("solver(step)", "solver(step, kind)")
    write_with_library(folder, "solver(4, float)(np.ones(3)).sum()", top=top)


@habit
def option_that_is_a_global(folder):
    options = "STAGES = ['smooth']\nconfig = {'stages': STAGES}\ndef run(): return len(config['stages'])"
    (installed(folder) / "plots.py").write_text(f"import socket\n{options}")
    body = "def see(self, block): return plots.STAGES.append('a'), plots.run()"
    write_probe(folder, body, "import plots")
