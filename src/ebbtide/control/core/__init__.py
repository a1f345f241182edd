"""The controller's decisions, as state machines with no I/O and no clock. `controller.Controller` is the way in.

    controller                 events from agents, runtimes and the cloud
    commands, requests         users' requests, each of which has one outcome
    outbox                     the output of each step, and the rule that it is recorded before it is acted on
    records, owner, keys       what is kept in the record store, and whose it is; idempotency keys
    lifecycle, job             a job's table of transitions, and the state machine that follows it
    job_events, job_parts      what each event does to a job; what a leader knows of it beyond its records
    saved_work, stopping       a job's checkpoints, and its wait for one before it stops
    tasks, sizing, backoff     a job's processes, its policy, and its restarts
    checkpoint_search          finds checkpoints that were stored while no controller was listening
    given_up                   finds checkpoints that were missing, and have come back
    runtime                    the conversation with a job's coordinator
    planning                   runs the allocator, and gives jobs what it grants
    machines, agents           the machine ledger, and each machine's orders
    hosts, machine_sizes       a team's own hosts and their cordons; the price and memory of a slot
    failure_detector, rollcall which machines and jobs have been silent for too long
    store_reach                which machines cannot reach the checkpoint store
    slow_links                 which machines' links are slow
    store_turns                which jobs may save now
    users, callers             who has a token, and what each may do
    accounts, prices           each job's share of the bill, and the bill in money
    save_budget                how often jobs may save
    outages, ages              what is charged for a time in which no controller ran, and what expires after it

The other modules keep job logs, archive and delete ended jobs, and build the API's views.

A resize passes through them in this order. A report's load reaches the policy (`loads.update_load`). The allocator
grants the size that the policy recommends (`Planner.plan`). The job records an assignment of tasks
(`allocation.grant`), and only then are agents and the runtime told. The runtime moves the work and reports which tasks
it still needs, and only then are the others freed (`reports.update_members`).
"""
