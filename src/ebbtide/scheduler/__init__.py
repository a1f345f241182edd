"""Decides which machines the pool holds, and which jobs get their cores.

Nothing here does I/O or reads a clock, and all times are policy seconds. The controller and the simulator both run:

    plan = allocator.plan(now, ledger, demands)     # who gets which cores; what to launch and to release
    ledger.carry_out(now, plan)
    actions = ledger.step(now)                      # record writes, and the cloud calls that may follow them

`plan.py` defines demands and plans, and `allocator.py` lists the steps of one pass, each of which has its own file.

Terms that the modules share:

    slot         one core of a machine, with its part of the machine's memory
    fixed size   the number of workers that a job's owner asked for
    width        the slots that each of a job's workers takes; a job with several for each never shares cores
    whole cores  each worker of the job has a core to itself; otherwise the job *shares* cores with other jobs
    need         the cores with which a sharing job just keeps pace; it is given *room* for somewhat more
    slack        the time that a job could still lose, and yet be on time
    handoff      the move from one assignment of workers to the next; the job's coordinator may decline it
    arithmetic   a machine's floating-point fingerprint; a job uses machines of only one, so that its bits never change
"""
