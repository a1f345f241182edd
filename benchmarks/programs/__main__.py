"""Do public MPI programs give the same output and files as under mpiexec, whatever happens to their jobs?

Each runs on a cluster whose hosts are network namespaces behind links with delay. It is shrunk, loses a worker, is
suspended, grown and drained, and loses a machine. The cluster's history is audited at the end.

`ballast` is a large job of our own. Its right answer is worked out without MPI, as `ballast.c` explains. It runs only
if it is named, since the four hosts need a slot for each of its ranks. At full size it needs about 100 GiB of memory:

    python -m benchmarks.programs ballast --ballast 120 256 400 --slots 60 --save-every-s 3600

Building needs micromamba, and these packages of Debian's:
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.common import add_parts, make_parser
from benchmarks.network import namespaces
from benchmarks.programs import outcomes
from benchmarks.programs.disturbing import Disturber, NotDisturbed
from benchmarks.programs.recipes import DEBIAN_PACKAGES, RECIPES, Recipe, ballast, build
from ebbtide.cluster import Cluster
from ebbtide.cluster.config import Tuning

HOSTS = 4
KILLS = 2  # so any further rollback is a fault


def main() -> None:
    parser = make_parser("programs", f"{__doc__}{DEBIAN_PACKAGES}")
    add_parts(parser, [*RECIPES, "ballast"], "PROGRAM")
    parser.set_defaults(parts=list(RECIPES))
    parser.add_argument("--built", type=Path, default=Path("build/programs"), help="keeps builds and references")
    parser.add_argument("--round-trip-ms", type=float, default=0.5, help="between two hosts")
    parser.add_argument("--slots", type=int, default=2, help="of each host; a job has up to twice as many workers")
    parser.add_argument("--save-every-s", type=float, default=2.0)
    parser.add_argument(
        "--private", action="store_true", help="gives the cluster no shared folder, and each rank its own"
    )
    parser.add_argument("--ballast", type=int, nargs=3, default=[120, 32, 100], metavar=("RANKS", "MIB", "STEPS"))
    given = parser.parse_args()
    recipes = RECIPES | {"ballast": ballast(*given.ballast)}
    folders = {name: build(name, recipes[name], given.built.absolute()) for name in given.parts}
    references = {name: outcomes.under_mpiexec(RECIPES[name], folders[name]) for name in folders if name in RECIPES}
    namespaces.isolate()
    if "ballast" in folders:
        references["ballast"] = _ballast_reference(recipes["ballast"], folders["ballast"])
    links = namespaces.Links(10_000, queue_ms=20, congestion="cubic", mtu=60_000, delay_ms=given.round_trip_ms / 4)
    with tempfile.TemporaryDirectory() as history:
        tuning = Tuning(save_every_s=given.save_every_s)
        with namespaces.cluster(
            HOSTS, links, given.slots, bucket=False, shares_files=not given.private, history=history, tuning=tuning
        ) as cluster:
            are_right = [_try(cluster, recipes[name], folders[name], references[name], given.slots) for name in folders]
        print(f"{sum(are_right)} of {len(are_right)} are right", flush=True)
        audit = subprocess.run([sys.executable, "-m", "ebbtide", "audit", history])
    sys.exit(audit.returncode or not all(are_right))


def _ballast_reference(recipe: Recipe, folder: Path) -> outcomes.Outcome:
    command, began = [*outcomes.command_of(recipe, folder), str(recipe.ranks)], time.monotonic()
    printed = subprocess.check_output(command, cwd=folder)
    return outcomes.Outcome(command, time.monotonic() - began, {"rank 0's output": printed, "sums.txt": printed})


def _try(cluster: Cluster, recipe: Recipe, folder: Path, right: outcomes.Outcome, slots: int) -> bool:
    with cluster.client() as client:
        stdin, began = recipe.stdin and folder / recipe.stdin, time.monotonic()
        options = {"name": folder.name, "directory": folder, "stdin": stdin, "env": outcomes.VARIABLES}
        options["folders"] = None if cluster.config.shared_folder else "each"
        job = client.run(outcomes.command_of(recipe, folder), recipe.ranks, **options).id
        large = min(2 * slots, recipe.ranks)
        try:
            acts = Disturber(cluster, client, job).do_all(large // 2, large)
        except (NotDisturbed, TimeoutError) as error:
            print(f"{folder.name}: NOT TRIED IN FULL: {client.job(job).error or error}", flush=True)
            if not client.job(job).has_stopped:
                client.cancel(job)
            return False
        status = client.wait(job)
        seen = outcomes.of_job(client, job, recipe, folder, time.monotonic() - began)
        client.delete(job)
    faults = outcomes.differences(recipe, right, seen)
    if (status.state, status.rollbacks) != ("completed", KILLS):
        faults.append(f"it {status.state} after {status.rollbacks} rollbacks: {status.error or status.reason}")
    print(
        f"{folder.name}: {'WRONG' if faults else 'right'}, in {len(seen.parts)} outputs and files of "
        f"{sum(map(len, seen.parts.values())):,} bytes; {seen.seconds:.0f} s, and {right.seconds:.0f} s for reference",
        ", ".join(f"{act} {seconds:.1f} s" for act, seconds in acts.items()),
        *faults,
        sep="\n  ",
        flush=True,
    )
    return not faults


if __name__ == "__main__":
    main()
