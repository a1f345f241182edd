"""Promise 6: the same bits, whatever the sizes, moves and crashes."""

from collections.abc import Mapping

from .reading import Event
from .records import JobRecord
from .terms import Term
from .verdict import Checks


def judge_job(
    checks: Checks, job: str, record: JobRecord, terms: Mapping[int, Term], results: list[Event], expected: Event
) -> None:
    """`results` are what clients were given. `expected` is from one process: a `digest`, the result's hash, or none."""
    expect = checks["same-bits"].expect
    digests: dict[int, str] = {}
    final = None
    for term in terms.values():
        for offer in term.said["offer"]:
            iteration, digest = offer["iteration"], offer["digest"]
            if iteration in digests:
                expect(digests[iteration] == digest, "%s computed other bits for iteration %d", term, iteration)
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
    for result in results if "value" in expected else ():
        right(result["value"] == expected["value"], "job %s: a client was given another result than one process", job)
