"""Reads a replayed job's parameters as JSON, runs it in this one process without sleeping, and prints its answer."""

import gc
import json
import os
import sys

import ebbtide
from ebbtide.lab.workload.synthetic import Synthetic

if __name__ == "__main__":
    os.nice(19)  # it runs beside a replay, whose timings matter
    gc.disable()  # the job makes no cycles, and the collector would scan every block's frames again and again
    print(ebbtide.run(Synthetic(**json.load(sys.stdin))).result)
