"""Changes the environment of a program that has just been executed, before its loader reads it.

It is for `Setup.after_exec`, since only the tracer's thread can do this.
"""

import os
import struct
from collections.abc import Callable, Mapping

from ebbtide.snapshot import procfs
from ebbtide.snapshot.ptrace import Stops, Task


def set_variables(pid: int, additions_to: Callable[[Mapping[str, str]], Mapping[str, str]]) -> None:
    """The kernel has left these at the stack pointer: the number of arguments, the pointers to the arguments and to the
    variables, and its own vector. A changed copy goes below them. `/proc` still shows the variables as they were."""
    entries = os.fsdecode(procfs.read_bytes(f"/proc/{pid}/environ")).split("\0")[:-1]
    variables = [entry.partition("=")[::2] for entry in entries]
    if not (additions := additions_to(dict(variables))):
        return
    task = Task(pid, Stops())
    registers = task.registers()
    [argument_count] = task.read_words(registers.sp, 1)
    table = list(task.read_words(registers.sp, argument_count + 2))
    pointers = task.read_words(registers.sp + 8 * len(table), len(variables) + 1)
    vector_bytes = len(procfs.read_bytes(f"/proc/{pid}/auxv"))
    vector = task.read(registers.sp + 8 * (len(table) + len(pointers)), vector_bytes)
    table += [pointer for pointer, (name, _) in zip(pointers[:-1], variables, strict=True) if name not in additions]

    def push(data: bytes) -> int:
        registers.sp = (registers.sp - len(data)) & -16
        task.write_anywhere(registers.sp, data)
        return registers.sp

    table += [push(os.fsencode(f"{name}={value}\0")) for name, value in additions.items()]
    push(struct.pack(f"{len(table) + 1}q", *table, 0) + vector)
    task.set_registers(registers)
