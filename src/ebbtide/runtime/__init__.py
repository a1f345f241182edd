"""The processes that run one job: its workers and its coordinator. Each is called a task.

A worker computes blocks. The coordinator schedules iterations, resizes and checkpoints, and computes nothing. Each is a
state machine with no I/O (`core.py`), inside a shell that connects it to sockets, the store and the clock (`shell.py`).
Start with the docstring of `coordinator`, which defines the terms and follows a resize step by step.

    main.py, context.py, loading.py   how a task starts, what the agent tells it, and how it builds the job
    actions.py, shell.py              what the state machines ask for, and the part that both shells share
    mesh.py, store_io.py              links to the other tasks, and background calls to the checkpoint store
    store_settings.py                 follows a change of the store's settings, such as a new key
    collective_routes.py              which worker sends to which in a collective
    warmup/                           has a new worker make its slow first calls before it joins
"""
