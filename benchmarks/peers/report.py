"""report.py OUT: median / worst over runs, and each final grid against a serial run (SHA-256)."""

import itertools
import json
import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

import numpy as np
from stencil import SHAPES, digest, initial, row_hashes, sweep

runs = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
ref = {}
for size, (rows, cols) in SHAPES.items():
    want = {e["final"] for r in runs if r["size"] == size for e in r["log"] if "final" in e}
    if want and "--no-check" not in sys.argv:
        a = initial(0, rows, cols)
        b = np.zeros(a.shape)
        for k in range(1, max(want) + 1):
            sweep(a, b)
            a, b = b, a
            if k in want:
                ref[size, k] = digest([row_hashes(a[1:-1])])

table = defaultdict(lambda: defaultdict(list))
for r in runs:
    m = table[r["label"], r["size"], r["small"], r["big"]]
    if r["err"]:
        m["FAILED " + r["err"]].append(1)
        continue
    last = r["log"][-1]
    m["equal"].append(ref.get((r["size"], last["final"])) == last["digest"])
    it = [e for e in r["log"] if "t" in e]
    if r["kind"] == "torch":  # skip start-up rounds before the full size
        it = it[[e["n"] for e in it].index(r["big"]) :]
    gaps = [(a, b, b["t"] - a["t"]) for a, b in itertools.pairwise(it)]
    normal = median(g for *_, g in gaps)
    m["iteration s"].append(normal)
    if r["kind"] in ("busy", "sleep", "dask"):  # the last iteration overlaps teardown
        m["overhead ms"].append(1e3 * median(g - b["compute"] for a, b, g in gaps[:-1] if a["n"] == b["n"] == r["big"]))
    killed = next((e["killed"] for e in r["log"] if "killed" in e), float("inf"))
    before = [x for x in gaps if x[1]["t"] < killed]
    pauses = defaultdict(list)
    for i, (a, b, _g) in enumerate(before):
        if a["n"] != b["n"]:
            pauses["grow s" if b["n"] > a["n"] else "shrink s"].append(
                max(x[2] for x in before[max(0, i - 1) : i + 3]) - normal
            )
    if len(before) < len(gaps):
        pauses["sigkill s"].append(max(g for a, b, g in gaps if b["t"] > killed) - normal)
    for name, v in pauses.items():
        m[name].append(max(v))
        if len(v) > 1:
            m["EXTRA " + name].append(len(v))
for key, m in table.items():
    print(
        *key,
        "|",
        "; ".join(
            f"equal {sum(v)}/{len(v)}" if n == "equal" else f"{n} {median(v):.3f}/{max(v):.3f}" for n, v in m.items()
        ),
    )
