"""The default policy."""

import math
from dataclasses import dataclass, field

import numpy as np

from ebbtide.policy.base import Situation, Wish
from ebbtide.policy.load import Load
from ebbtide.policy.outlook import Outlook

PRICES = np.geomspace(1e-3, 30, 36)


@dataclass
class Adaptive:
    rebalances = True

    pace_s: float = 600.0
    h0: float = 600.0
    h1: float = 0.1
    prior_s: float = 0.0
    down: float = 4.0
    up: float = 0.0
    move_s: float = 4.0
    least: float = 0.003
    churn: float = 0.03
    keep: float = 1.0
    hotsafe: float = 1.0
    lead: float = 4.0
    even: float = 0.0
    margin: float = 3.0
    now_s: float = 0.0
    hmax: float = 1e9

    _outlook: Outlook = field(default_factory=Outlook, init=False)
    _price: float = field(default=0.0, init=False)
    _priced: tuple[float, float] = field(default=(-1e9, 0.0), init=False)
    _moved: float = field(default=-300.0, init=False)

    def decide(self, load: Load, situation: Situation) -> Wish:
        limits, slack_s = situation.limits, situation.slack_s(load)
        if not load.curve.sizes or load.samples < 8:
            return Wish(situation.clamp(limits.workers), "measuring at fixed size", slack_s=slack_s)
        self._outlook.update(load, max(situation.boot_s, 30))
        work_s = self._outlook.work_s
        sizes = np.frombuffer(load.curve.sizes, "<u2").astype(float)
        shares = np.frombuffer(load.curve.shares, "<f4").astype(float) * load.miss
        here = min(int(np.searchsorted(sizes, situation.asked)), len(sizes) - 1)
        fixed = min(int(np.searchsorted(sizes, limits.workers)), len(sizes) - 1)
        rest_s = load.serial_s + load.overhead_s * np.sqrt(np.maximum(sizes / load.size, 1))

        fs = min(load.fixed_share, shares[fixed]) if self.hotsafe else load.fixed_share
        worst = shares / (limits.stretch * fs)
        wait_s = situation.boot_s + 5 + self.lead * max(load.longest_s, 5) * shares / load.fixed_share
        reserves = wait_s * np.maximum(1 - 1 / worst, 0)
        def model(w):
            allowed = limits.stretch * (load.serial_s + load.credit_s + w * load.fixed_share)
            return rest_s + w * shares, allowed
        times, allowed = model(work_s)
        drain = np.maximum(1 - allowed / times, 0)
        spare = slack_s - reserves - drain * situation.boot_s / 2
        unsafe = spare[here] < 0 and (worst[here] > 1 or times[here] > allowed * max(1 + slack_s / 200, 1 / limits.stretch + 0.02))
        if unsafe and load.work_s > 1.5 * work_s:
            work_s = load.work_s
            times, allowed = model(work_s)

        if situation.now - self._priced[0] > 30 or abs(math.log(work_s / self._priced[1])) > 0.2:
            self._priced = (situation.now, work_s)
            works, counts = self._outlook.levels()
            extra = [(work_s, self.now_s + 30), (work_s / self.down, self.prior_s), (work_s * 4, self.up)]
            works = np.append(works, [w for w, _ in extra])
            ts, al = model(works[:, None])
            al = al[:, 0]
            counts = np.append(counts, np.array([s for _, s in extra]) / al[-3:])
            best = ((sizes + PRICES[:, None, None] * limits.workers) * ts).argmin(axis=2)
            paces = ts[np.arange(len(works)), best] @ counts / (al @ counts)
            horizon = min(self.h0 + self.h1 * situation.elapsed_s, self.hmax) if slack_s > 0 else 300
            target = 1 + (slack_s - self.keep * reserves[here]) / horizon
            self._price = limits.workers * math.exp(np.interp(-target, -paces + 1e-9 * np.arange(len(paces)), np.log(PRICES)))
        price = 0 if self.even else self._price
        costs = (sizes + price) * times
        fits = (times / allowed <= 1 + (slack_s - reserves - self.margin) / self.pace_s) & (slack_s > reserves + self.margin)
        fits |= (sizes >= limits.workers) & (times <= times[fixed])
        gains = (costs[here] - costs) / (sizes[here] * times[here])
        need = self.least + self.move_s / (situation.elapsed_s - self._moved + 1) + self.churn * np.abs(sizes - sizes[here]) / np.maximum(sizes, sizes[here])
        if unsafe:
            fits[:here] = False
        else:
            fits[here] = True
            fits[here:] |= times[here:] < times[here]
            if slack_s < 0:
                fits[:here] = False
        need[here] = 0
        size = situation.asked
        if fits.any():
            size = int(sizes[np.where(fits, gains - need, -np.inf).argmax()])
        if size != situation.asked:
            self._moved = situation.elapsed_s
        return Wish(size, f"w {work_s:.1f} p {price:.2f} res {reserves[here]:.0f} {unsafe} b{self._outlook._best}", float(times[here] / allowed), 1.0, 0.0, slack_s, load.slow_machines)
