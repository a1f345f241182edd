"""Makes a seccomp filter from the table. It decides which system calls stop at the tracer."""

import errno
import itertools
import struct
from collections.abc import Mapping, Sequence

from msgspec import Struct

from ebbtide.snapshot import stub, table, x86_64
from ebbtide.snapshot.errors import CannotGoOn
from ebbtide.snapshot.ptrace import Task
from ebbtide.snapshot.table import Treatment
from ebbtide.snapshot.x86_64 import Registers

_LOAD, _AND, _IF_EQUAL, _IF_ABOVE, _RETURN = 0x20, 0x54, 0x15, 0x25, 0x06
_NUMBER_AT, _ARCH_AT, _ARGUMENTS_AT = 0, 4, 16
_ALLOW, _STOP, _FAIL, _KILL = 0x7FFF0000, 0x7FF00000, 0x50000, 0x80000000
_VERDICTS = {
    Treatment.HARMLESS: _ALLOW,
    Treatment.CHANGES_FILES: _STOP,
    Treatment.BY_OPTION: _STOP,
    Treatment.ABSENT: _FAIL | errno.ENOSYS,
    Treatment.UNSUPPORTED: _FAIL | errno.EOPNOTSUPP,
    Treatment.REFUSED_IN_PROCESS: _STOP,
    Treatment.REFUSED: _STOP,
}
_Instruction = tuple[int, int, int, int]  # the operation, how many to skip if it holds and if not, and its operand

SET_MODE_FILTER = 1
_ALL_THREADS = 1
SPEC_ALLOW = 4  # without this flag, kernels before 5.16 slow every filtered process against speculation


class Test(Struct, frozen=True):
    """Whether one half of an argument, under a mask, is one of some values."""

    argument: int
    values: Sequence[int]
    mask: int = 0xFFFFFFFF
    negated: bool = False
    half: int = 0  # the low one; 1 for the high one

    def holds(self, arguments: Sequence[int]) -> bool:
        return (arguments[self.argument] >> 32 * self.half & self.mask in self.values) != self.negated


def has_any(argument: int, bits: int) -> Test:
    return Test(argument, [0], bits, negated=True)


# A call stops if all the tests of any one of the lists hold.
When = Sequence[Sequence[Test]]
ALWAYS: When = [[]]


def program(*stops: Mapping[str, When], absent_calls: Sequence[str] = ()) -> bytes:
    """A call that is named in any of `stops` stops only as they say. The table decides for the rest.

    The `absent_calls` fail as on a kernel that lacks them.
    """
    code: list[_Instruction] = [(_LOAD, 0, 0, _ARCH_AT), (_IF_EQUAL, 1, 0, x86_64.AUDIT_ARCH), _return(_KILL)]
    code.append((_LOAD, 0, 0, _NUMBER_AT))
    verdicts = {number: _VERDICTS[table.treatment(name)] for number, name in x86_64.CALL_NAMES.items()}
    for name in dict.fromkeys(itertools.chain(*stops)):
        when = [tests for each in stops for tests in each.get(name, [])]
        if all(when):
            code += _for_call(name, when)
        else:
            verdicts[x86_64.CALL_NUMBERS[name]] = _STOP
    absent = _VERDICTS[Treatment.ABSENT]
    verdicts |= {x86_64.CALL_NUMBERS[name]: absent for name in absent_calls}
    for verdict, numbers in itertools.groupby(range(max(verdicts) + 1), lambda number: verdicts.get(number, absent)):
        code += [(_IF_ABOVE, 1, 0, max(numbers)), _return(verdict)]
    return _assemble([*code, _return(absent)])


def holds(when: When, arguments: Sequence[int]) -> bool:
    """Whether this is a reason for which a call has stopped. It may have several."""
    return bool(when) and any(all(test.holds(arguments) for test in tests) for tests in when)


def stop_from_now_on(task: Task, registers: Registers, names: Sequence[str]) -> bool:
    """Gives the task's process a second filter, with which these calls stop. False if it has that already.

    The call that the task is entering is turned into the one that adds the filter. The task then makes its own again.
    """
    if not (keys := _lacks(task, stops := dict.fromkeys(names, ALWAYS))):
        return False
    number, code = registers.number, _stopping(stops)
    at = registers.below_stack(16 + len(code))

    def call_again(after: Registers) -> None:
        if after.result:
            raise CannotGoOn(f"a seccomp filter of the rank's own keeps its calls of {names[0]} from being seen")
        task.process.stopping_calls |= keys
        after.wind_back(number)

    task.write_anywhere(at, struct.pack("HQ", len(code) // 8, at + 16) + code)
    task.at_return.append(call_again)
    registers.number = x86_64.CALL_NUMBERS["seccomp"]
    task.change_arguments(registers, {0: SET_MODE_FILTER, 1: SPEC_ALLOW | _ALL_THREADS, 2: at})
    return True


def stop_once_thawed(task: Task, stops: Mapping[str, When]) -> None:
    """As `stop_from_now_on`, for a task that is stopped outside any call."""
    if keys := _lacks(task, stops):
        with task.borrowed():
            stub.plant(task)
            task.write(stub.DATA_AT, code := _stopping(stops))
            header = struct.pack("HQ", len(code) // 8, stub.DATA_AT)
            if stub.call(task, "seccomp", SET_MODE_FILTER, SPEC_ALLOW | _ALL_THREADS, header):
                raise PermissionError("a thread has a seccomp filter of its own")
        task.process.stopping_calls |= keys


def _lacks(task: Task, stops: Mapping[str, When]) -> set[str]:
    return {f"{name}{when}" for name, when in stops.items()} - task.process.stopping_calls


def _stopping(stops: Mapping[str, When]) -> bytes:
    tests = [instruction for name, when in stops.items() for instruction in _for_call(name, when)]
    return _assemble([(_LOAD, 0, 0, _NUMBER_AT), *tests, _return(_ALLOW)])


def _assemble(code: list[_Instruction]) -> bytes:
    return b"".join(struct.pack("HBBI", *instruction) for instruction in code)


def _return(verdict: int) -> _Instruction:
    return _RETURN, 0, 0, verdict


def _for_call(name: str, when: When) -> list[_Instruction]:
    code = [instruction for tests in when for instruction in _if_all(tests, _STOP)] + [_return(_ALLOW)]
    if name == "madvise":
        code[:0] = _if_all([Test(2, [table.ABSENT_ADVICE])], _FAIL | errno.EINVAL)
    return [(_IF_EQUAL, 0, len(code), x86_64.CALL_NUMBERS[name]), *code]


def _if_all(tests: Sequence[Test], verdict: int) -> list[_Instruction]:
    """Returns the verdict if all the tests hold, and otherwise goes on to what follows."""
    code = [_return(verdict)]
    for test in reversed(tests):
        if_found, if_not = (len(code), 0) if test.negated else (0, len(code))
        for later, value in enumerate(test.values):
            code.insert(0, (_IF_EQUAL, later + if_found, 0 if later else if_not, value))
        code[:0] = [(_LOAD, 0, 0, _ARGUMENTS_AT + 8 * test.argument + 4 * test.half), (_AND, 0, 0, test.mask)]
    return code
