"""`python -m tests.sim FIRST [--count N]`: runs seeds of the whole-system simulation."""

import argparse
import gc
import multiprocessing
import sys
import time
from collections import Counter
from functools import partial

from tests.sim.aims import AIMS, mark
from tests.sim.faults import KINDS
from tests.sim.storm import play


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.sim", description=__doc__)
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("--count", type=int, default=1, help="how many seeds")
    parser.add_argument("--jobs", type=int, default=1, help="how many processes")
    parser.add_argument("--story", action="store_true", help="print all that happens under the first seed")
    parser.add_argument("--stop", action="store_true", help="stop at the first seed that fails")
    parser.add_argument("--marks", action="store_true", help="print how often each fault struck")
    parser.add_argument("--chatty", action="store_true", help="have all ranks send to each other in most steps")
    parser.add_argument("--sharing", action="store_true", help="have most jobs share cores, with changing needs")
    parser.add_argument("--copying", action="store_true", help="have all jobs make fast copies, and damage those")
    parser.add_argument("--slow-store", action="store_true", help="have uploads take seconds, so that moves meet them")
    parser.add_argument("--coded", action="store_true", help="as --copying, with a job wide enough for coded copies")
    parser.add_argument("--spot", action="store_true", help="buy spot machines, which waves take back")
    options = parser.parse_args()
    kind = {"chatty": options.chatty, "sharing": options.sharing, "copying": options.copying}
    kind |= {"slow_store": options.slow_store, "coded": options.coded, "spot": options.spot}
    if options.story:
        outcome = play(options.first, story=True, **kind)
        print(*outcome.story, outcome if outcome.failure else f"passed; fingerprint {outcome.fingerprint}", sep="\n")
        return bool(outcome.failure)

    began, marks, failed, virtual_s, cpu_s = time.monotonic(), Counter(), 0, 0.0, 0.0
    gc.freeze()
    gc.set_threshold(50_000)  # the default spends a tenth of the time on collecting
    with multiprocessing.Pool(options.jobs) as pool:
        seeds = range(options.first, options.first + options.count)
        timed = partial(_timed, **kind)
        for done, (outcome, took_s) in enumerate(pool.imap(timed, seeds, chunksize=10), 1):
            marks.update(outcome.marks)
            virtual_s, cpu_s = virtual_s + outcome.seconds, cpu_s + took_s
            if outcome.failure:
                failed += 1
                print(outcome, end="\n\n", flush=True)
                if options.stop:
                    return True
            if done % 5000 == 0:
                print(f"{done} seeds, {failed} failed", file=sys.stderr)
    hits = [marks[mark(*aim)] for aim in AIMS]
    if options.marks:
        for name in sorted({*marks, *KINDS, *(mark(*aim) for aim in AIMS)}):
            print(f"{marks[name]:8} {name}")
    print(f"{options.count} seeds, {failed} failed; {sum(marks[kind] for kind in KINDS)} faults")
    print(f"{sum(map(bool, hits))} of {len(AIMS)} aims hit, the rarest {min(hits)} times")
    print(f"{virtual_s / 3600:.1f} virtual hours in {time.monotonic() - began:.0f} s ({cpu_s:.0f} CPU-seconds)")
    return bool(failed)


def _timed(seed, **kind):
    began = time.process_time()
    return play(seed, **kind), time.process_time() - began


if __name__ == "__main__":
    sys.exit(main())
