"""Commands about the shared machines: machines, drain, pool and cost."""

import csv
import re
import sys
import time
from collections.abc import Sequence
from datetime import UTC, datetime
from itertools import compress, groupby
from typing import Any

import click

from ebbtide.arithmetic.fingerprint import Fingerprint, compose, difference
from ebbtide.cli import output
from ebbtide.cli.options import Number, json_option, with_client
from ebbtide.cli.output import Bar
from ebbtide.client import Client
from ebbtide.protocol import api

_UNIT_S = {"s": 1, "m": 60, "h": 3600, "d": 86400, "w": 604800}
_PERIOD_S = {"hour": 3600, "day": 86400}
_NAMED_AT_EACH_END = 4


@click.command()
@json_option
@with_client
def machines(client: Client, as_json: bool) -> None:
    """List the machines that are held, and what runs on them."""
    held = client.machines()
    if as_json:
        return output.print_json(held)
    output.print_table(
        ["ID", "STATE", "HOST", ">WORKERS", ">NEEDED", ">BUSY", ">AGE", "JOBS", "REASON"],
        (
            [
                machine.id,
                "draining" if machine.draining else machine.state,
                machine.host,
                machine.used,
                f"{machine.claimed:.1f}/{machine.slots}",
                None if machine.busy is None else f"{machine.busy:.0%}",
                output.age(machine.launched_at),
                ",".join(f"{job}({workers})" for job, workers in machine.jobs.items()) or None,
                f"{machine.offer}; {machine.reason}" if machine.offer else machine.reason,
            ]
            for machine in held
        ),
    )
    _remark_on_arithmetic(held)


def _remark_on_arithmetic(held: list[api.MachineView]) -> None:
    groups: dict[Fingerprint, list[str]] = {}
    for machine in held:
        if machine.arithmetic:
            groups.setdefault(compose(machine.arithmetic, {}), []).append(machine.id)
    commonest, *others = sorted(groups, key=lambda kind: -len(groups[kind])) or [""]
    for kind in others:
        unlike = f"{', '.join(groups[kind])} cannot share a job with {groups[commonest][0]}"
        output.remark(f"{unlike}: {difference(commonest, kind)}.")


@click.command()
@click.argument("machine")
@click.option("--wait", is_flag=True, help="Return only once the machine is released.")
@with_client
def drain(client: Client, machine: str, wait: bool) -> None:
    """Move every job off a machine, with no rollback, and release it."""
    view = client.drain(machine)
    if not wait:
        return click.echo(f"{machine} is draining.")
    await_release(client, view)
    click.echo(f"{machine} is released.")


def await_release(client: Client, machine: api.MachineView) -> None:
    view: api.MachineView | None = machine
    with Bar(f"Draining {machine.id}") as bar:
        while view:
            bar.show(f"{output.count(view.used, 'worker')} left")
            time.sleep(0.3)
            view = next((held for held in client.machines() if held.id == machine.id), None)


@click.command()
@click.option("--max-machines", type=click.IntRange(min=0), help="Hold no more machines than this.")
@click.option("--spare-machines", type=click.IntRange(min=0), help="Keep this many machines' worth of slots free.")
@json_option
@with_client
def pool(client: Client, max_machines: int | None, spare_machines: int | None, as_json: bool) -> None:
    """Show the pool, or set its largest size and its spare capacity."""
    if max_machines is not None or spare_machines is not None:
        client.set_pool(max_machines=max_machines, spare_machines=spare_machines)
    fleet = client.fleet()
    if as_json:
        return output.print_json(fleet)
    output.print_fields(
        [
            ("Machines", f"{fleet.machines} ({fleet.booting} booting, {fleet.spare} spare, {fleet.draining} draining)"),
            ("Asked for", f"{fleet.queued_machines} more, in the cloud's queue" if fleet.queued_machines else None),
            ("Cap", output.count(fleet.limits.max_machines, "machine")),
            ("Floor", f"as many free slots as {output.count(fleet.limits.spare_machines, 'spare machine')}"),
            ("Slots", f"jobs need {fleet.slots_used} of {fleet.slots} cores, and {fleet.slots_busy:.0f} are busy"),
            ("Busy", _busy_shares(client.machines())),
            ("Jobs", f"{fleet.unfinished} unfinished, {fleet.waiting} waiting to start or grow"),
            ("Boot", output.duration(fleet.boot_s)),
            ("Trouble", fleet.trouble),
            ("Billed", f"{fleet.machine_minutes:.0f} machine-minutes"),
            ("At fixed size", f"about {fleet.fixed_machine_minutes:.0f}, with jobs packed on whole cores"),
        ]
    )


def _busy_shares(held: list[api.MachineView]) -> str:
    """The busiest machine comes first. Of many, only those at either end are named."""
    measured = sorted(((machine.busy, machine.id) for machine in held if machine.busy is not None), reverse=True)
    shares = [f"{name} {busy:.0%}" for busy, name in measured]
    if len(shares) > 2 * _NAMED_AT_EACH_END:
        shares[_NAMED_AT_EACH_END:-_NAMED_AT_EACH_END] = ["..."]
    return ", ".join(shares)


class When(click.ParamType[float]):
    """A moment, given as a date, a time or an age, and converted to Unix time."""

    name = "time"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        if ago := re.fullmatch(r"(\d+(?:\.\d+)?)([smhdw])", value):
            return time.time() - float(ago[1]) * _UNIT_S[ago[2]]
        try:
            given = datetime.fromisoformat(value)
        except ValueError:
            self.fail(f"write {value!r} as 2030-01-31, 2030-01-31T09:00 or an age such as 90m, 12h or 7d.", param, ctx)
        return given.replace(tzinfo=given.tzinfo or UTC).timestamp()


def _cell(text: str) -> str:
    """A spreadsheet would run a cell that starts like a formula."""
    text = output.one_line(text)
    return "'" + text if text.startswith(("=", "+", "-", "@")) else text


def _period(at: float) -> str:
    return datetime.fromtimestamp(at, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


@click.command()
@click.option("--since", type=When(), help="From a date or time (UTC, unless it says), or an age such as 7d.")
@click.option("--until", type=When(), help="Up to this date, time or age.")
@click.option(
    "--by",
    type=click.Choice([*_PERIOD_S, "owner"], case_sensitive=False),
    multiple=True,
    help="Split the lines by such periods (UTC), or sum each owner's jobs. Give it twice for both.",
)
@click.option("--csv", "as_csv", is_flag=True, help="Print CSV, for spreadsheets.")
@json_option
@with_client
def cost(
    client: Client, since: float | None, until: float | None, by: tuple[str, ...], as_csv: bool, as_json: bool
) -> None:
    """Show machine-minutes by job, owner or period. They add up to the cloud's bill.

    Beside each is an estimate of the same work at fixed size, and the saving against that. A plain user sees only
    their own jobs. The offers' prices, or else `ebbtide price`, add a column of money. Below come the parts of the
    spare time, and the bill by market and type.
    """
    if as_csv and as_json:
        raise click.UsageError("give --csv or --json, not both")
    if since is not None and until is not None and since >= until:
        raise click.UsageError("--since must be earlier than --until")
    period_s = next((_PERIOD_S[word] for word in reversed(by) if word in _PERIOD_S), None)
    bill = client.cost(since=since, until=until, period_s=period_s, by="owner" if "owner" in by else "job")
    if any(at % _PERIOD_S["hour"] for at in (since, until) if at is not None):
        output.remark(
            "Costs are recorded by whole periods (hours, by default). Every period that overlaps the range counts."
        )
    if as_json:
        return output.print_json(bill)
    left_out = {"period": not period_s, "job": "owner" in by, "name": "owner" in by, "money": bill.money is None}
    (_print_csv if as_csv else _print_bill)(bill, {column for column, is_out in left_out.items() if is_out})


def _print_csv(bill: api.Cost, left_out: set[str]) -> None:
    columns = ["period", "job", "name", "machine_minutes", "fixed_machine_minutes", "money"]
    if "name" in left_out:
        columns.insert(1, "owner")
    writer = csv.DictWriter(
        sys.stdout, [column for column in columns if column not in left_out], extrasaction="ignore", lineterminator="\n"
    )
    writer.writeheader()
    writer.writerows(
        {
            "period": _period(line.period_at),
            "job": line.job,
            "name": _cell(line.name),
            "owner": _cell(line.owner or line.name),
            "machine_minutes": f"{line.machine_minutes:.6f}",
            "fixed_machine_minutes": f"{line.fixed_machine_minutes:.6f}",
            "money": f"{line.money or 0:.6f}",
        }
        for line in bill.lines
    )


def _print_bill(bill: api.Cost, left_out: set[str]) -> None:
    table: list[list[str | None]] = []
    for period, group in groupby(bill.lines, lambda line: _period(line.period_at)):
        lines = list(group)
        table += [[period, line.job, line.name, *_compared([line])] for line in lines]
        if "period" not in left_out:
            table.append([period, "", "total", *_compared(lines)])
    table.append(["", "", "total", *_compared(bill.lines)])
    heads = {
        "period": "PERIOD",
        "job": "JOB",
        "label": "OWNER" if "name" in left_out else "NAME",
        "minutes": ">MACHINE-MINUTES",
        "fixed": ">AT-FIXED-SIZE",
        "saving": ">SAVING",
        "money": f">{(bill.price and bill.price.currency) or 'MONEY'}",
    }
    is_shown = [column not in left_out for column in heads]
    output.print_table(list(compress(heads.values(), is_shown)), (list(compress(row, is_shown)) for row in table))
    _print_parts(heads, is_shown[-1], "(SPARE)", [(part.name, part) for part in bill.spare])
    if any(one.type or one.market == "spot" for one in bill.markets):
        named = [(f"{one.market} {one.type}".strip() or "(not recorded)", one) for one in bill.markets]
        _print_parts(heads, is_shown[-1], "MARKET AND TYPE", named)


def _print_parts(
    heads: dict[str, str], has_money: bool, head: str, parts: Sequence[tuple[str, api.SparePart | api.MarketCost]]
) -> None:
    if any(part.machine_minutes for _, part in parts):
        click.echo()
        rows = ([name, f"{part.machine_minutes:.2f}", f"{part.money or 0:.2f}"] for name, part in parts)
        output.print_table(
            [head, heads["minutes"], heads["money"]][: 2 + has_money], (r[: 2 + has_money] for r in rows)
        )


def _compared(lines: list[api.CostLine]) -> list[str | None]:
    """What these lines cost, what they would have at fixed size, the saving, and the cost in money.

    Spare time alone has no saving, and nor have jobs that are mostly too short for a verdict.
    """
    minutes, fixed = sum(line.machine_minutes for line in lines), sum(line.fixed_machine_minutes for line in lines)
    judged = sum(line.machine_minutes for line in lines if line.owner and not line.is_too_short)
    too_short = sum(line.machine_minutes for line in lines if line.is_too_short)
    saving = output.saving(minutes, fixed) if judged > too_short else None
    return [f"{minutes:.2f}", f"{fixed:.2f}", saving, f"{sum(line.money or 0 for line in lines):.2f}"]


@click.command()
@click.argument("amount", type=Number(min=0))
@click.argument("currency", default="")
@with_client
def price(client: Client, amount: float, currency: str) -> None:
    """Set what one machine costs an hour, as in `price 2.45 USD`.

    `cost` then shows money, for past periods too. 0 removes the price.
    """
    client.set_price(amount, currency.strip())
    click.echo(f"A machine-hour costs {amount:.10g} {currency}".strip() + "." if amount else "No price is set.")
