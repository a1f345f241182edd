"""Longer jobs: the examples, a solver that is varied by one habit at a time, and jobs with many variables."""

import shutil

from tests.corpus.classes import ports, variables
from tests.corpus.writing import CLASSES, borrow, build, cases, enter, habit

EXAMPLES = {"heat": "Heat", "cg": "ConjugateGradients", "relax": "Relax", "integrate": "Integrate"}


@habit
@cases("name", EXAMPLES)
def example(folder, name):
    (folder / "job.py").write_text(f"from ebbtide.examples.{name} import {EXAMPLES[name]} as Job")
    enter(folder, "job.py:Job", size=5, steps=30, blocks=5)


@habit
@cases("name", [kind.__name__ for kind in (*ports.Slip.__subclasses__(), *ports.Idiom.__subclasses__())])
def port(folder, name):
    borrow(folder, f"ports.py:{name}", size=ports.Ring.blocks, steps=ports.Ring.steps, out=f"{folder.parent}/out")


@habit
@cases("name", [kind.__name__ for kind in variables.Base.__subclasses__()])
def with_variables(folder, name):
    build(folder.parent, (CLASSES / "library.c").read_text(), "library.so")
    folder.with_name("numbers").write_text("".join(f"{number:04}\n" for number in range(3000)))
    folder.with_name("mapped").write_bytes(bytes(32))
    shutil.copy(CLASSES / "helper.py", folder)
    kind = getattr(variables, name)
    borrow(folder, f"variables.py:{name}", size=kind.blocks, steps=kind.iterations, folder=str(folder.parent))
