"""Tells a rank that ends itself by a signal, as under `timeout`, from one that is killed from outside.

A kill from outside costs a rollback, whichever of the rank's processes it ends. If it is in doubt who has ended the
rank's first process or its MPI process, that counts as such a kill too.
"""

import os
import signal
import struct
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress

from ebbtide.base import linux
from ebbtide.snapshot import procfs, seccomp
from ebbtide.snapshot.ptrace import SIGINFO_BYTES, Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.table import DescriptorKind
from ebbtide.snapshot.x86_64 import Registers

_ENDING = signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT
_SIGNAL_AT = {  # which argument
    **dict.fromkeys(["kill", "tkill", "rt_sigqueueinfo", "pidfd_send_signal"], 1),
    **dict.fromkeys(["tgkill", "rt_tgsigqueueinfo"], 2),
}
_CODE_AND_SENDER = struct.Struct("8xi4xi")
_SENT_BY_A_PROCESS = 0, -1, -6  # SI_USER, SI_QUEUE and SI_TKILL
STOPS: dict[str, When] = {name: [[Test(index, _ENDING)]] for name, index in _SIGNAL_AT.items()}
# These take a signal with no stop for its delivery. Reads stop only in a process that has a signalfd for such a signal.
WAITS: dict[str, When] = dict.fromkeys(["rt_sigtimedwait", "signalfd", "signalfd4"], ALWAYS)
READS = "read", "readv", "preadv2"
TAKING_CALLS = {*WAITS, *READS}
ENDING_MASK = sum(1 << number - 1 for number in _ENDING)


class OwnKills:
    def __init__(self) -> None:
        self._sent = Counter[tuple[int, int]]()  # by process and signal, those that are on their way
        self._has_own = self._has_foreign = False
        self.outside_kill: int | None = None  # the status of the first process that a kill from outside has ended
        self._aimed: dict[int, set[int]] = {}  # by process, every such signal that the rank has sent it
        self._under_way: dict[Task, tuple[Callable[[Task], bool], int]] = {}  # by sender: its receivers and signal
        self._death_signals: dict[int, tuple[int, list[int]]] = {}  # by process: the signal, and its parent's threads
        self._inits: dict[int, int] = {}  # by process, the first of its nested namespace, whose end kills the others
        self._is_signalled = False  # from outside, so a signal that ends any process later may be that one passed on

    @property
    def explain_all(self) -> bool:
        """Whether such signals have arrived, and the rank has sent every one of its own accord."""
        return self._has_own and not self._has_foreign

    def expect(self, pid: int, number: int = signal.SIGKILL) -> None:
        """The rank has brought the signal about: by a call, by a limit that it has set, or before it was saved."""
        self._sent[pid, number] += 1
        self._aimed.setdefault(pid, set()).add(number)

    def on_call(
        self,
        task: Task,
        name: str,
        arguments: tuple[int, ...],
        tasks: Mapping[int, Task],
        host_id: Callable[[int], int],
        has_namespace: bool,
    ) -> set[int]:
        """Returns the processes that the call sends SIGKILL."""
        target, number = as_int(arguments[0]), as_int(arguments[_SIGNAL_AT[name]])
        if number not in _ENDING:
            return set()
        if name == "pidfd_send_signal":
            target = wanted = max(int(procfs.fields(f"/proc/{task.tid}/fdinfo/{target}").get("Pid", 1)), 1)
        else:
            wanted = host_id(abs(target)) if target else os.getpgid(task.pid)

        def reaches(other: Task) -> bool:
            with suppress(OSError):  # it has ended
                if target > 0 and task.pid in self._inits and name != "pidfd_send_signal":
                    return procfs.inner_id(other.status()) == target
                if target < -1 and has_namespace:  # the group's leader may have gone, and its host's id with it
                    return int(other.status()["NSpgid"].split()[-1]) == -target
                return target == -1 or wanted == (other.tid if target > 0 else os.getpgid(other.pid))
            return False

        receivers = {other.pid for other in tasks.values() if reaches(other)}
        if target <= 0:
            self._under_way[task] = reaches, number
            task.at_return.append(lambda _: self._on_return(task))
        # The sender may be passing on a signal that it has only seen to be pending.
        pending = (info[0] for of_process in (True, False) for info in task.pending_signals(of_process))
        self._has_foreign |= any(one in _ENDING and (task.pid, one) not in self._sent for one in pending)
        for pid in receivers:
            self.expect(pid, number)
        return receivers if number == signal.SIGKILL else set()

    def on_taking(self, task: Task, name: str, registers: Registers) -> bool:
        """Returns whether the call has been put off, so that the task will make it again."""
        first, address, count, *_ = registers.arguments

        def note(result: int) -> None:
            spans = (
                [] if name not in READS else [(address, result)] if name == "read" else task.read_spans(address, count)
            )
            numbers = b"".join(task.read(*span) for span in spans)[:result:SIGINFO_BYTES] if spans else [result]
            for number in filter(_ENDING.__contains__, numbers):
                self._on_arrival(task.pid, number, is_from_within=True)

        if name.startswith("signalfd"):
            return bool(task.read_words(address, 1)[0] & ENDING_MASK) and seccomp.stop_from_now_on(
                task, registers, READS
            )
        if name not in READS or task.descriptor_name(first) == DescriptorKind.SIGNALFD.value:
            task.if_it_succeeds(note)
        return False

    def _on_return(self, sender: Task) -> None:
        self._under_way.pop(sender, None)

    def on_birth(self, task: Task, status: Mapping[str, str]) -> None:
        """A signal to a group also reaches the processes that the tracer had not yet met when the call began."""
        numbers = {number for reaches, number in self._under_way.values() if reaches(task)}
        pending = int(status["ShdPnd"], 16)
        numbers |= {number for number in self._aimed.get(int(status["PPid"]), ()) if pending >> (number - 1) & 1}
        self._aimed[task.pid] = numbers
        if init := task.pid if status["NSpid"].split()[-1] == "1" else self._inits.get(int(status["PPid"])):
            self._inits[task.pid] = init

    def on_death_signal(self, task: Task, number: int) -> None:
        """The task has asked for a signal when its parent ends."""
        if number in _ENDING:
            self._death_signals[task.pid] = number, linux.threads(int(task.status()["PPid"]))

    def on_signal(self, task: Task, number: int, has_namespace: bool) -> None:
        if number in _ENDING:
            self._on_arrival(task.pid, number, not self.is_foreign(task.pid, task.signal_info(), has_namespace))

    def is_foreign(self, pid: int, info: bytes, has_namespace: bool) -> bool:
        """The kernel sends such signals for the rank's own terminals and timers. It gives a stranger the id 0."""
        code, sender = _CODE_AND_SENDER.unpack_from(info)
        is_from_within = code not in _SENT_BY_A_PROCESS or (has_namespace and sender != 0)
        return info[0] in _ENDING and not (is_from_within or self._is_expected(pid, info[0]))

    def on_end(self, pid: int, status: int, is_rank_ending: bool) -> None:
        if status == -signal.SIGKILL:  # which arrives with no stop
            self._on_arrival(pid, signal.SIGKILL, is_rank_ending)
        if self._is_signalled and -status in _ENDING and not is_rank_ending:
            self.outside_kill = self.outside_kill or status
        self._aimed.pop(pid, None)
        self._death_signals.pop(pid, None)
        self._inits.pop(pid, None)
        self._under_way = {sender: call for sender, call in self._under_way.items() if sender.pid != pid}

    def on_stillbirth(self, parent: int) -> bool:
        """A new process has died before it ran. Returns whether from outside: an own kill would end its parent too."""
        if is_foreign := not self._is_expected(parent, signal.SIGKILL):
            self._is_signalled, self.outside_kill = True, self.outside_kill or -signal.SIGKILL
        return is_foreign

    def _is_expected(self, pid: int, number: int) -> bool:
        """The kernel also sends it for the end of a parent thread or a namespace. An ending task has no `exe`."""
        wanted, parents = self._death_signals.get(pid, (0, []))
        causes = parents if number == wanted else []
        if number == signal.SIGKILL and self._inits.get(pid, pid) != pid:
            causes = [*causes, self._inits[pid]]
        return number in self._aimed.get(pid, ()) or not all(os.path.exists(f"/proc/{tid}/exe") for tid in causes)

    def _on_arrival(self, pid: int, number: int, is_from_within: bool) -> None:
        self._is_signalled |= not (is_from_within or self._is_expected(pid, number))
        self._has_own |= (pid, number) in self._sent
        self._has_foreign |= (pid, number) not in self._sent
        self._sent -= Counter([(pid, number)])  # which drops a count of 0
