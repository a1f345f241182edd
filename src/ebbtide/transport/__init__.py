"""Moves bytes between processes. It knows nothing of jobs, or of what a message means.

- Frames on the event loop: `link`, `acceptor`, and `uplink` to the leading controller.
- Large payloads in threads: `bulk`, `stream`.
- What both are built on: `network`, `sockets`, `framing`.
- Credentials, and proving them: `authority`, `identity`, `handshake`, `encryption`.
- Keeping a checkpoint's upload out of the way of a job's messages: `pacing`; and seeing that it moves: `uploads`.
- Seeing that a slow link holds connections up: `traffic`.
"""
