"""Runs the corpus, or the jobs whose names match the patterns, and prints each that does not end as it should."""

import argparse
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack
from pathlib import Path

from tests.corpus import traits
from tests.corpus.by_run import judge_runs
from tests.corpus.harness import HABITS, companies, judge_at
from tests.corpus.sites import SITES, cluster_at


def main():
    parser = argparse.ArgumentParser("python -m tests.corpus", description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="such as 'openmp.*'")
    parser.add_argument("--site", choices=[*SITES, "run"], default="here", help="`run` stands for `ebbtide.run`")
    parser.add_argument("--jobs", type=int, default=4, help="companies at once")
    options = parser.parse_args()
    names = [name for name in HABITS if traits.has(name, options.patterns)]
    counts, faults, began = Counter(), 0, time.monotonic()

    def start(stack):
        return stack.enter_context(cluster_at(options.site, Path(stack.enter_context(tempfile.TemporaryDirectory()))))

    def run(members):
        if options.site == "run":
            return judge_runs(members)
        with ExitStack() as own:
            cluster, meanwhile = common or start(own)
            return judge_at(options.site, own.enter_context(cluster.client()), members, meanwhile)

    with ExitStack() as stack:
        common = None if options.site in ("reboot", "run") else start(stack)
        stack.callback((pool := ThreadPoolExecutor(options.jobs)).shutdown, cancel_futures=True)
        for done in as_completed([pool.submit(run, members) for members in companies(names, options.site)]):
            for name, verdict in done.result().items():
                counts[verdict.word] += 1
                if not verdict.is_good:
                    faults += 1
                    print(f"{name}: {verdict.word}: {' '.join(verdict.details.split())[-900:]}")
            print(f"{len(names)} jobs, after {time.monotonic() - began:.0f} s: {dict(counts)}", flush=True)
    sys.exit(f"{faults} did not end as they should" if faults else 0)


main()
