"""`ebbtide estimate`: what ordinary runs would be billed under Ebbtide."""

import os
import resource
import signal
import subprocess
import sys
import tempfile
from collections.abc import Sequence
from contextlib import redirect_stdout
from pathlib import Path
from typing import BinaryIO, NoReturn

import click
import msgspec
from msgspec.structs import replace

from ebbtide.base import userfiles
from ebbtide.base.text import some_of
from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli import output
from ebbtide.cli.options import Duration, Number, OutFile, json_option
from ebbtide.cluster import CloudConfig
from ebbtide.job.spec import MAX_RANKS
from ebbtide.lab.estimate.figures import MOST_S, Figures
from ebbtide.lab.estimate.forecast import WINDOW_S, WINDOWS, Forecast, forecast
from ebbtide.lab.estimate.sacct import read_sacct
from ebbtide.lab.estimate.watch import UnseenError, read_figures, watching
from ebbtide.lab.workload.format import MAX_BYTES, RANKS_PER_WORKER

FROM_A_TERMINAL = signal.SIGINT, signal.SIGQUIT  # these reach the command too
PASSED_ON = signal.SIGTERM, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2
SHORT_S = 600.0  # the bill of shorter runs is largely for boots
MOST_LISTED = 40  # jobs


class _SplitAtDashes(click.Command):
    """Click would drop the `--`, and so mix the command up with the files."""

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        at = args.index("--") if "--" in args else len(args)
        rest = super().parse_args(ctx, args[:at])
        ctx.params["command"] = args[at + 1 :]
        return rest


@click.command(cls=_SplitAtDashes)
@click.argument("files", metavar="[FILE]... | -- mpirun ...", nargs=-1, type=click.File("rb"))
@click.option("--save", type=OutFile(), help="Write the watched run's figures, to be given as a FILE later.")
@click.option(
    "--machine-cores",
    type=click.IntRange(1, 1024),
    default=CloudConfig().slots_per_machine,
    show_default=True,
    help="The cores of each machine that would be billed.",
)
@click.option(
    "--duration", type=Duration(), help="The run is a short sample of a job that takes this long, such as 2h."
)
@click.option(
    "--ranks-per-worker",
    type=click.IntRange(1, RANKS_PER_WORKER),
    help="Under Ebbtide, the job will have this many ranks for each that it had. [default: 1]",
)
@click.option("--copies", type=click.IntRange(1, 400), default=1, help="How many copies of each job run at once.")
@click.option(
    "--busy",
    type=Number(min=0.01, max=1),
    default=1.0,
    show_default=True,
    help="The part of their time for which the ranks of sacct's jobs are assumed to compute.",
)
@json_option
def estimate(
    files: Sequence[BinaryIO],
    command: list[str],
    save: Path | None,
    duration: float | None,
    ranks_per_worker: int | None,
    busy: float,
    as_json: bool,
    **terms: int,
) -> None:
    """Forecast the bill of ordinary MPI runs, with no cluster.

    After `--` it runs a command as it is, reports on standard error, and exits as the command did.
    Each FILE holds figures that --save wrote, or the output of sacct. Together they are a fleet.
    """
    if bool(files) == bool(command):
        raise click.UsageError("give either files, or a command after `--`")
    if command and as_json:
        raise click.UsageError("standard output is the command's; use --save FILE, and then `estimate FILE --json`")
    if save and not command:
        raise click.UsageError("--save needs a command to watch")
    if duration is not None and not 1 <= duration <= MOST_S:
        raise click.UsageError(f"--duration must be from 1s to {output.duration(MOST_S)}")

    def planned(one: Figures) -> Figures:
        return replace(one, seconds=duration or one.seconds, ranks_per_worker=ranks_per_worker or one.ranks_per_worker)

    if files:
        notes: list[str] = []
        fleet = [planned(one) for file in files for one in _read(file, busy, notes)]
        return _report(fleet, notes, as_json, **terms)
    with tempfile.TemporaryDirectory(prefix="ebbtide-estimate-", ignore_cleanup_errors=True) as folder:
        status = _run(command, Path(folder))
        try:
            one = planned(read_figures(save.stem if save else "the run", Path(folder)))
            if status:
                one = replace(one, doubts=[*one.doubts, "it failed, so its figures cover only the part that ran"])
            if save:
                userfiles.write_bytes(save, msgspec.json.encode(one) + b"\n")
            with redirect_stdout(sys.stderr):  # standard output is the command's alone
                _report([one], [], False, **terms)
        except UnseenError as error:
            output.remark(f"No estimate, since the ranks' waits could not be seen: {error}.")
        except Exception as error:  # the exit status must stay the command's
            output.remark(f"No estimate: {error}")
    _exit_as(status)


def _run(command: list[str], folder: Path) -> int:
    """Gives the command our descriptors, and the variables that we began with, before Python and we added to them."""
    pairs = (os.fsdecode(pair).partition("=") for pair in Path("/proc/self/environ").read_bytes().split(b"\0") if pair)
    environment = {name: value for name, _, value in pairs}
    try:
        child = subprocess.Popen(command, env=environment | watching(environment, folder), close_fds=False)
    except UnseenError as error:
        raise ConfigError(str(error)) from None
    except OSError as error:
        output.remark(f"Error: {command[0]}: {error.strerror}")
        sys.exit(127 if isinstance(error, FileNotFoundError) else 126)  # as a shell does
    before = {number: signal.signal(number, signal.SIG_IGN) for number in FROM_A_TERMINAL}
    before |= {number: signal.signal(number, lambda sent, _: child.send_signal(sent)) for number in PASSED_ON}
    status = child.wait()
    for number, handler in before.items():
        signal.signal(number, handler)
    return status


def _exit_as(status: int) -> NoReturn:
    if status < 0:
        if -status != signal.SIGKILL:
            signal.signal(-status, signal.SIG_DFL)
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # our core file would replace the command's
        signal.raise_signal(-status)
    sys.exit(status)


def _read(file: BinaryIO, busy: float, notes: list[str]) -> list[Figures]:
    try:
        if len(data := file.read(MAX_BYTES + 1)) > MAX_BYTES:
            raise ValueError(f"it is larger than {MAX_BYTES >> 20} MiB")
        text = data.decode("utf-8-sig", "replace")
        if text.lstrip().startswith("{"):
            return [msgspec.json.decode(text, type=Figures)]
        jobs, others = read_sacct(text, busy)
    except ValueError as error:
        raise ConfigError(f"{file.name}: {error}") from None
    notes.append(
        f"{file.name}: sacct cannot tell waiting from computing. Each job is assumed to be an MPI program with a rank"
        f" on each CPU, which computes for {busy:.0%} of its time (--busy) and seldom waits."
    )
    if others:
        notes.append(f"{file.name}: {output.count(others, 'job')} left out, for not having run or ended.")
    return jobs


def _report(fleet: list[Figures], notes: list[str], as_json: bool, machine_cores: int, copies: int) -> None:
    try:
        with output.Bar("Simulating") as bar:
            bill = forecast(fleet * copies, machine_cores, lambda done: bar.show(f"{done:.0%} done", done))
    except ValueError as error:
        raise ConfigError(str(error)) from None
    notes += [f"{one.name}: {doubt}." for one in fleet for doubt in one.doubts]
    if large := [one.name for one in fleet if one.cores // one.threads * one.ranks_per_worker > MAX_RANKS]:
        notes.append(f"Ebbtide cannot run a job of over {MAX_RANKS} ranks, though the bill includes {some_of(large)}.")
    if bill.is_sampled:
        notes.append(f"The bill is scaled up from {WINDOWS} simulated windows of {WINDOW_S / 60:.0f} minutes.")
    if len(fleet) * copies == 1:
        notes.append("A job that runs alone has nobody to lend to. --copies 8 shows it among others.")
    if max(one.seconds for one in fleet) < SHORT_S:
        notes.append("Boots weigh heavily on so short a run. If it is a sample of a longer one, give --duration.")
    if as_json:
        jobs = [msgspec.structs.asdict(one) | {"why_it_cannot_lend": one.why_it_cannot_lend} for one in fleet]
        return output.print_json({"jobs": jobs, "machine_minutes": bill, "notes": notes})
    _print_jobs(fleet)
    click.echo(f"\nFor {output.count(len(fleet) * copies, 'job')}, on machines of {machine_cores} cores:")
    _print_bill(bill)
    click.echo("".join(f"\n{output.one_line(note)}" for note in notes), nl=bool(notes))


def _print_jobs(fleet: list[Figures]) -> None:
    def row(one: Figures) -> list[object]:
        uses = f"{one.cores * one.mean_busy:.2f} ({one.mean_busy:.0%})"
        lends = f"no: {one.why_it_cannot_lend}" if one.why_it_cannot_lend else "yes"
        return [one.name, one.cores, output.duration(one.seconds), uses, f"{one.waits_per_s:.0f}", lends]

    if len(fleet) <= MOST_LISTED:
        output.print_table(["JOB", ">CORES", ">TIME", ">USES", ">WAITS/S", "CAN-LEND"], map(row, fleet))
    else:
        click.echo(f"{sum(not one.why_it_cannot_lend for one in fleet)} of {len(fleet)} jobs can lend cores.")


def _print_bill(bill: Forecast) -> None:
    minutes = {
        "expected under Ebbtide": bill.ebbtide,
        "mpirun on whole machines": bill.whole_machines,
        "mpirun perfectly packed": bill.packed,
        "computing alone": bill.floor,
    }
    rows = [
        (name, f"{m:.1f}", f"{m / bill.whole_machines:.2f}", f"{m / bill.packed:.2f}") for name, m in minutes.items()
    ]
    output.print_table(["BILL", ">MACHINE-MINUTES", ">OF-WHOLE", ">OF-PACKED"], rows)
