"""One job that holds many of the corpus, each in blocks of its own, so that they share the cost of being disturbed.

Every member goes through `PHASES` equal shares of its steps. After each phase the job idles until it is let into the
next, so each disturbance comes at a known point of every member's work, however fast the machine is.
"""

import importlib
import json
import math
import os
import socket
import sys
import time
from pathlib import Path

import ebbtide

PHASES = 6


@ebbtide.Block.register
class _MemberBlock:
    """What a member's hooks get for a block. Its calls reach the member's other blocks, and no others."""

    def __init__(self, index, size):
        self.index, self.rank, self.count, self.size, self.iteration = index, index, size, size, -1

    def join(self, block, member):
        self._block, self._group = block, block.Split(member, self.index)
        return self

    def emit(self, value):
        self._block.emit((self.iteration, value))

    def __getattr__(self, name):
        return getattr(vars(self).get("_group"), name)


class Company(ebbtide.Job):
    """`seats` has each block's member, and its index there. A member's number is the name of its folder.

    Phase k may begin once the folder `gates` has a file named k, and the number of each finished phase is sent to
    `port`. With no gates the job runs straight through, and each block prints to a file of its own in `printed`.
    """

    def __init__(self, seats, elsewhere, gates=None, port=0, printed=None):
        self.blocks, self.gates, self.port = len(seats), gates, port
        if "PMI_RANK" not in os.environ:  # `submit` only counts the blocks
            return
        rank = int(os.environ["PMI_RANK"])
        for stream in (1, 2) if printed else ():
            with open(f"{printed}/{rank}.{stream}", "a") as file:
                os.dup2(file.fileno(), stream)
        self.member, index = seats[rank]
        os.chdir(str(self.member))
        sys.path[:0] = os.getcwd(), f"{elsewhere[self.member]}/site-packages"
        plan = json.loads(Path("plan.json").read_text())
        module, _, name = plan["target"].partition(".py:")
        self.job = getattr(importlib.import_module(module), name)(**plan["params"])
        self.own, self.steps = _MemberBlock(index, plan["size"]), plan["steps"]
        self.phase, self.is_idle = 1, False

    def constant(self, block):
        return self.job.constant(self.own)

    def cache(self, block):
        self.own.constant = block.constant
        self.own.cache = self.job.cache(self.own)

    def setup(self, block):
        state = self.job.setup(self.own.join(block, self.member))
        self.own.iteration = 0
        return state

    def step(self, block, state):
        if not self.is_idle:
            self._go_through_phase(self.own.join(block, self.member), state)
            block.Barrier()
        self.is_idle = not block.bcast(block.index == 0 and self._may_go_on())
        self.phase += not self.is_idle
        return self.phase > PHASES

    def result(self, block, state):
        result = self.job.result(self.own.join(block, self.member), state)
        return block.gather(None if self.own.index else result)

    def _go_through_phase(self, own, state):
        while own.iteration < math.ceil(self.steps * self.phase / PHASES):
            if own.allreduce(bool(self.job.step(own, state)), "all"):
                self.steps = 0
            own.iteration += 1

    def _may_go_on(self):
        if not self.gates or self.phase == PHASES or os.path.exists(f"{self.gates}/{self.phase + 1}"):
            return True
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            sender.sendto(bytes([self.phase]), ("127.0.0.1", self.port))
        time.sleep(0.15)
        return False
