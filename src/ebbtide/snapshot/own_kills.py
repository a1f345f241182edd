"""Tells a rank's own signals, as under `timeout`, from those that a stranger sends.

A stranger's signal costs a rollback, whichever of the rank's processes it reaches, unless that process ignores it. The
process is killed before it can act on the signal: a solver would stop early with status 0, or a save would hold the
flag that its handler has set. The rank's other processes are killed with it, or the rest of a pipeline would go on with
half its input. If it is in doubt who has ended the rank's first process or its MPI process, that counts as a kill from
outside too.
"""

import os
import signal
import struct
from collections.abc import Callable, Mapping
from contextlib import suppress

from ebbtide.base import linux
from ebbtide.snapshot import procfs, seccomp
from ebbtide.snapshot.ptrace import SIGINFO_BYTES, Task, as_int
from ebbtide.snapshot.seccomp import ALWAYS, Test, When
from ebbtide.snapshot.table import DescriptorKind
from ebbtide.snapshot.x86_64 import Registers

# By default these end no process. 0 only asks whether one exists, and the C library keeps 32 and 33 for its threads.
_HARMLESS = (0, 32, 33, signal.SIGCHLD, signal.SIGURG, signal.SIGWINCH, *range(signal.SIGCONT, signal.SIGTTOU + 1))
_ENDING = frozenset(range(1, signal.NSIG)).difference(_HARMLESS)
_KILLS = signal.SIGKILL, signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT
_SIGNAL_AT = {  # which argument
    **dict.fromkeys(["kill", "tkill", "rt_sigqueueinfo", "pidfd_send_signal"], 1),
    **dict.fromkeys(["tgkill", "rt_tgsigqueueinfo"], 2),
}
# A signal's number, code and sender, in a `siginfo` and as a signalfd gives them.
_INFO, _SIGNALFD_INFO = struct.Struct("i4xi4xi"), struct.Struct("i4xii")
_SENT_BY_A_PROCESS = 0, -1, -6  # SI_USER, SI_QUEUE and SI_TKILL
STOPS: dict[str, When] = {name: [[Test(index, _HARMLESS, negated=True)]] for name, index in _SIGNAL_AT.items()}
# These show a signal with no stop for its delivery. Reads stop only in a process that has a signalfd for such a signal.
WAITS: dict[str, When] = dict.fromkeys(["rt_sigtimedwait", "rt_sigpending", "signalfd", "signalfd4"], ALWAYS)
READS = "read", "readv", "preadv2"
ENDING_MASK = sum(1 << number - 1 for number in _ENDING)

_Aim = tuple[int, int]  # a signal's number, and the sender that its receiver will be shown


def lacks_a_sender(info: bytes) -> bool:
    """As does a stranger's signal to a rank that has ids of its own."""
    number, code, sender = _INFO.unpack_from(info)
    return number in _ENDING and code in _SENT_BY_A_PROCESS and not sender


class OwnKills:
    def __init__(self, has_namespace: bool, kill_rank: Callable[[], None]) -> None:
        self.outside_kill: int | None = None  # minus the first signal that a stranger has sent
        self.has_signalfd = False  # which shows by `poll` that a signal is pending, with no call that takes it
        self._has_namespace, self._kill_rank = has_namespace, kill_rank
        self._has_doubtful_end = False  # a process has died of one of `_KILLS` that no call of the rank's has sent it
        self._aimed: dict[int, set[_Aim]] = {}  # by process, every signal that the rank has sent it
        self._from_worker: set[_Aim] = set()
        self._under_way: dict[Task, tuple[Callable[[Task], bool], set[_Aim]]] = {}  # by sender, with its receivers
        self._death_signals: dict[int, tuple[int, list[int]]] = {}  # by process: the signal, and its parent's threads
        self._inits: dict[int, int] = {}  # by process, the first of its nested namespace, whose end kills the others

    @property
    def explain_all(self) -> bool:
        """Whether the rank has itself sent every signal that has ended one of its processes."""
        return not (self.outside_kill or self._has_doubtful_end)

    def expect(self, pid: int, number: int = signal.SIGKILL, sender: int = 0) -> None:
        """The rank has brought the signal about: by a call, by a limit that it has set, or before it was saved."""
        self._aimed.setdefault(pid, set()).add((number, sender))

    def expect_again(self, pid: int, info: bytes) -> None:
        """For a signal that a restore queues."""
        number, _, sender = _INFO.unpack_from(info)
        self.expect(pid, number, sender)

    def expect_from_worker(self, number: int) -> None:
        """Any thread may call it. In a namespace, a stranger's signal of that number then looks the same."""
        self._from_worker.add((number, 0 if self._has_namespace else os.getpid()))

    def on_call(
        self,
        task: Task,
        name: str,
        arguments: tuple[int, ...],
        tasks: Mapping[int, Task],
        host_id: Callable[[int], int],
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
                if target < -1 and self._has_namespace:  # the group's leader may have gone, and its host's id with it
                    return int(other.status()["NSpgid"].split()[-1]) == -target
                return target == -1 or wanted == (other.tid if target > 0 else os.getpgid(other.pid))
            return False

        receivers = {other.pid for other in tasks.values() if reaches(other)}
        aims = {(number, task.pid)}
        if not name.endswith("kill") and (info := arguments[_SIGNAL_AT[name] + 1]):  # the caller names the sender
            aims.add((number, _INFO.unpack(task.read(info, _INFO.size))[2]))
        if target <= 0:
            self._under_way[task] = reaches, aims
            task.at_return.append(lambda _: self._on_return(task))
        for pid in receivers:
            self._aimed.setdefault(pid, set()).update(aims)
        return receivers if number == signal.SIGKILL else set()

    def on_signalfd(self, task: Task, registers: Registers) -> bool:
        """Returns whether the call has been put off, so that the task will make it again."""
        if not task.read_words(registers.arguments[1], 1)[0] & ENDING_MASK:
            return False
        self.has_signalfd = True
        return seccomp.stop_from_now_on(task, registers, READS)

    def on_any_call(self, task: Task, name: str, registers: Registers) -> None:
        """Judges what the call will show. This comes last, so that it sees the ids before they are translated."""
        first, address, count, *_ = registers.arguments

        def judge_read(size: int) -> None:
            spans = [(address, size)] if name == "read" else task.read_spans(address, count)
            infos = b"".join(task.read(*span) for span in spans)
            for at in range(0, size, SIGINFO_BYTES):
                self._judge(task.pid, *_SIGNALFD_INFO.unpack_from(infos, at))

        if name == "rt_sigpending":
            task.if_it_succeeds(lambda _: self._judge_pending(task))
        elif name == "rt_sigtimedwait":
            if not address:
                task.change_arguments(registers, {1: (address := registers.below_stack(SIGINFO_BYTES))})
            task.if_it_succeeds(lambda _: self._judge(task.pid, *_INFO.unpack(task.read(address, _INFO.size))))
        elif self.has_signalfd:
            self._judge_pending(task)
            if name in READS and task.descriptor_name(first) == DescriptorKind.SIGNALFD.value:
                task.if_it_succeeds(judge_read)

    def _on_return(self, sender: Task) -> None:
        self._under_way.pop(sender, None)

    def on_birth(self, task: Task, status: Mapping[str, str]) -> None:
        """A signal to a group also reaches the processes that the tracer had not yet met when the call began."""
        aims = {aim for reaches, aims in self._under_way.values() if reaches(task) for aim in aims}
        pending = int(status["ShdPnd"], 16)
        aims |= {aim for aim in self._aimed.get(int(status["PPid"]), ()) if pending >> (aim[0] - 1) & 1}
        self._aimed[task.pid] = aims | {(number, 0) for number, _ in aims}  # one that came amid the fork has no sender
        if init := task.pid if status["NSpid"].split()[-1] == "1" else self._inits.get(int(status["PPid"])):
            self._inits[task.pid] = init

    def on_death_signal(self, task: Task, number: int) -> None:
        """The task has asked for a signal when its parent ends."""
        if number in _ENDING:
            self._death_signals[task.pid] = number, linux.threads(int(task.status()["PPid"]))

    def on_signal(self, task: Task, number: int) -> None:
        """A traced process stops even for a signal that it ignores."""
        is_foreign = self._is_foreign(task.pid, *_INFO.unpack_from(task.signal_info()))
        if is_foreign and not int(task.status()["SigIgn"], 16) >> number - 1 & 1:
            self._kill(task.pid, number)

    def may_be_saved(self, pid: int, info: bytes) -> bool:
        """A stranger's pending signal would end every restore of the image. Only a signalfd can have shown it yet."""
        if (is_foreign := self._is_foreign(pid, *_INFO.unpack_from(info))) and self.has_signalfd:
            self._kill(pid, info[0])
        return not is_foreign

    def on_end(self, pid: int, status: int, is_rank_ending: bool) -> None:
        if status == -signal.SIGKILL and not (is_rank_ending or self._is_expected(pid, signal.SIGKILL)):
            self._on_outside_kill(signal.SIGKILL)  # which arrives with no stop, and so with no sender
        self._has_doubtful_end |= -status in _KILLS and not self._is_aimed(pid, -status)
        self._aimed.pop(pid, None)
        self._death_signals.pop(pid, None)
        self._inits.pop(pid, None)
        self._under_way = {sender: call for sender, call in self._under_way.items() if sender.pid != pid}

    def on_stillbirth(self, parent: int) -> bool:
        """A new process has died before it ran. Returns whether from outside: an own kill would end its parent too."""
        if is_foreign := not self._is_expected(parent, signal.SIGKILL):
            self._on_outside_kill(signal.SIGKILL)
        return is_foreign

    def _is_aimed(self, pid: int, number: int) -> bool:
        return any(aim[0] == number for aim in self._aimed.get(pid, ()))

    def _is_expected(self, pid: int, number: int) -> bool:
        """The kernel also sends it for the end of a parent thread or a namespace. An ending task has no `exe`."""
        wanted, parents = self._death_signals.get(pid, (0, []))
        causes = parents if number == wanted else []
        if number == signal.SIGKILL and self._inits.get(pid, pid) != pid:
            causes = [*causes, self._inits[pid]]
        return self._is_aimed(pid, number) or not all(os.path.exists(f"/proc/{tid}/exe") for tid in causes)

    def _is_foreign(self, pid: int, number: int, code: int, sender: int) -> bool:
        """The kernel's own signals are for the rank's faults, terminals and timers. SIGPIPE names its receiver."""
        if number not in _ENDING or code not in _SENT_BY_A_PROCESS:
            return False
        if (number, sender) in self._from_worker or (number, sender) in self._aimed.get(pid, ()):
            return False
        if pid in self._inits:  # in a nested namespace, the rest of the rank has the id 0 too
            return not (sender or self._is_expected(pid, number))
        if self._has_namespace:
            return not sender
        wanted, parents = self._death_signals.get(pid, (0, []))
        return sender != pid and not (number == wanted and sender in parents)

    def _judge(self, pid: int, number: int, code: int, sender: int) -> None:
        if self._is_foreign(pid, number, code, sender):
            self._kill(pid, number)

    def _judge_pending(self, task: Task) -> None:
        for info in (*task.pending_signals(True), *task.pending_signals(False)):
            self._judge(task.pid, *_INFO.unpack_from(info))

    def _kill(self, pid: int, number: int) -> None:
        self._on_outside_kill(number)
        os.kill(pid, signal.SIGKILL)

    def _on_outside_kill(self, number: int) -> None:
        """The tracer serves no call after this. But SIGKILL has closed its victim's pipes a moment before."""
        self.outside_kill = self.outside_kill or -number
        self._kill_rank()
