"""Fails if modules import each other in a circle, even within a function or only for types."""

import graphlib
import sys

import grimp

graph = grimp.build_graph("ebbtide", cache_dir=None)
importers = {module: graph.find_modules_that_directly_import(module) for module in graph.modules}
try:
    graphlib.TopologicalSorter(importers).prepare()
except graphlib.CycleError as error:
    sys.exit(f"An import circle: {' -> '.join(error.args[1])}")
