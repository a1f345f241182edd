"""Starts a rank's first process: by executing a program, or by a fork of a template."""

import os
import socket
import struct

from msgspec import structs

from ebbtide.snapshot import enclosure, home, limits, plain, printing, procfs, stub, x86_64
from ebbtide.snapshot.ptrace import ALL_SIGNALS, Task
from ebbtide.snapshot.setup import TEMPORARY, Command
from ebbtide.snapshot.stub import Call
from ebbtide.snapshot.template import Template
from ebbtide.snapshot.tree import Tree
from ebbtide.snapshot.view import AT_CWD


def launch(tree: Tree, command: Command, template: Template | None) -> None:
    """Leaves the rank frozen."""
    home.make(tree.view.home)
    temporary = command.temporary or tree.setup.inside(tree.setup.temporary or TEMPORARY)
    command = structs.replace(command, argv=list(command.argv), env={**command.env, "TMPDIR": temporary})
    given = tree.setup.given
    tree.prints_freely = given.keys() >= set(printing.STREAMS)
    spare = dict(zip(given, sorted(set(range(1, 2 * len(given) + 1)) - set(given)), strict=False))
    ours, theirs = socket.socketpair()
    with ours:
        with theirs:
            if template:
                template.fork(command, theirs)
            else:
                first = enclosure.spawn_empty(tree.stops, theirs)
        if template:
            first = _seize_fork(tree, template, ours)
        before = first.registers()
        init = enclosure.build(tree, first, ours, {spare[number]: given[number] for number in given})
    enclosure.set_last_id(tree)
    if template:  # the template's own code forks, so that its libraries hear of it
        tree.may_have_rare_flags = True
        init.put_back(before, ALL_SIGNALS)
        init.run_to_birth()
        init.run_to_syscall()
        task = init.adopt_newborn()
    else:
        task = stub.spawn(init)
    tree.main = tree.add(task, procfs.inner_id(task.status())).tid
    tree.last_id += 1
    enclosure.settle(tree)

    registers = task.registers()
    calls: list[Call] = [
        call for number in given for call in (("dup2", spare[number], number), ("close", spare[number]))
    ]
    stub.run(task, [*calls, ("chdir", tree.path_for_stub(command.cwd)), *enclosure.drop_rights(tree)])
    if not template:
        _execute(tree, task, command)
        registers = task.registers()
    task.put_back(registers, bytes(8))
    task.held = True


def _seize_fork(tree: Tree, template: Template, channel: socket.socket) -> Task:
    """Stops the template's child at a known place: just after it has received a byte. See `forking`."""
    task = Task(template.await_fork(channel, lambda: tree.killed), tree.stops)
    task.seize()
    channel.send(b"\0")
    while True:
        task.run_to_syscall()
        registers = task.registers()
        if (registers.number, registers.result) == (x86_64.CALL_NUMBERS["read"], 1) and not registers.arguments[0]:
            return task


def _execute(tree: Tree, task: Task, command: Command) -> None:
    stub.run(task, enclosure.default_handlers())
    if command.umask is not None:
        stub.call(task, "umask", command.umask)
    if command.stack_bytes is not None:
        limits.set_stack(task.tid, command.stack_bytes)
    strings, tables, argv, path = bytearray(), [], command.argv, command.argv[0]
    if tree.setup.software:  # the tracer does not stop its own calls, so it leads this one there itself
        host, words, _ = plain.interpreter_of(tree, task, tree.view.resolve(task, AT_CWD, path, True)[0], path)
        argv, path = [*map(os.fsdecode, words), *argv[1:]], tree.view.inside(host)
    for texts in argv, [f"{name}={value}" for name, value in command.env.items()]:
        addresses = []
        for text in texts:
            addresses.append(stub.DATA_AT + len(strings))
            strings += os.fsencode(text) + b"\0"
        tables.append(struct.pack(f"{len(addresses) + 1}Q", *addresses, 0))
    program = plain.before_exec(task, argv[0], tree.path_for_stub(path))
    try:
        task.write(stub.DATA_AT, bytes(strings))
        stub.call(task, "execve", program, *tables)
    except OSError as error:
        raise OSError(error.errno, os.strerror(error.errno or 0), command.argv[0]) from None
    if tree.setup.after_exec:
        tree.setup.after_exec(task.pid)
    if tree.rewrites_paths:
        plain.on_exec(tree, task)
