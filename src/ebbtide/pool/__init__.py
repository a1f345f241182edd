"""The machines and who gets them. Nothing here does I/O or reads a clock; times are policy seconds.

One turn of the loop that the controller and the simulator both run:

    plan = allocator.plan(now, ledger, demands)     # who gets which slots; what to launch and to release
    ledger.carry_out(now, plan)
    actions = ledger.step(now)                      # record writes, and the cloud calls that may follow them
"""
