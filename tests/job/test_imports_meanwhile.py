"""Another thread may import a module while `ebbtide.run` looks through those that are loaded."""

import gc
import sys

import numpy as np

from ebbtide.job.copying import unreadable


def test_the_compiled_modules_are_listed_though_a_module_is_imported_meanwhile(monkeypatch):
    """Other threads can run during any collection. So here each collection stands in for an import."""

    def import_one(*_):
        monkeypatch.setitem(sys.modules, f"imported_meanwhile_{len(sys.modules)}", sys)

    spare_pairs, thresholds = [(number, None) for number in range(5000)], gc.get_threshold()  # reused ones start none
    gc.callbacks.append(import_one)
    gc.set_threshold(50)
    try:
        found = dict(unreadable._compiled_modules())
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(import_one)
    assert spare_pairs and any(name.startswith(np.__name__) for name in found)
