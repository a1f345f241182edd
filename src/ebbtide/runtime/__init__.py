"""The processes that run one job: its workers and its coordinator. Each is called a task.

A worker is the parent of one core's ranks. The coordinator schedules iterations, resizes and checkpoints. Each is a
state machine with no I/O (`core.py`), inside a shell that connects it to sockets, the store and the clock (`shell.py`).
Start with the docstring of `coordinator`, which defines the terms and follows a resize step by step.

    main.py, context.py               how a task starts, and what the agent tells it
    actions.py, shell.py              what the state machines ask for, and the part that both shells share
    mesh.py, store_io.py              links to the other tasks, and background calls to the checkpoint store
    store_calls.py                    tells the agent and the coordinator how those calls fare
    store_settings.py                 follows a change of the store's settings, such as a new key
    stored_inputs.py, transcript.py   the job's uploaded inputs, and what its ranks have printed
"""
