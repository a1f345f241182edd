"""Promise 6: the same bits, whatever the sizes, moves and crashes."""

from collections.abc import Mapping

from .attempts import Attempt
from .checks import Checks
from .reading import Event
from .records import JobRecord


def judge_job(
    checks: Checks, job: str, record: JobRecord, attempts: Mapping[int, Attempt], results: list[Event], expected: Event
) -> None:
    """Checks that every attempt computed the same bits, and that the answer is the reference answer.

    `results` are what clients were given. `expected` comes from a run in one process. It has the final state's
    `digest`, or the result's hash as `value`, or is empty. A program has a digest only at its end, which is that of its
    files and standard output.
    """
    expect = checks["same-bits"].expect
    digests: dict[int, str] = {}
    final = None
    for attempt in attempts.values():
        for offer in (offer for offer in attempt.lines_of["offer"] if offer["digest"]):
            iteration, digest = offer["iteration"], offer["digest"]
            if iteration in digests:
                expect(digests[iteration] == digest, "%s computed other bits for iteration %d", attempt, iteration)
            digests[iteration] = digest
            if offer["final"] and offer["key"] in record.saved:
                final = digest, iteration
    if record.state == "completed":
        expect(final, "job %s completed without a final checkpoint", job)
    for result in results:
        given = result["digest"], result["iterations"]
        expect(given == final, "job %s: a client was given %s, but the job ended with %s", job, given, final)
    right = checks["right-answer"].expect
    if final and (wanted := expected.get("digest")):
        right(final[0] == wanted, "job %s ended with the digest %s, and one process with %s", job, final[0], wanted)
    for result in (result for result in results if "value" in result and "value" in expected):
        right(result["value"] == expected["value"], "job %s: a client was given another result than one process", job)
