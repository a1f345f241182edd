"""Users' requests, which `commands.Commands` gathers.

Each command checks everything before it changes anything. It carries an idempotency key, which is recorded in the same
atomic write as its effect, or with its refusal. So a request has one outcome, however often it is repeated.
"""
