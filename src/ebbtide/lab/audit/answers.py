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

    `results` are what clients were given. `expected` comes from an undisturbed run. It has the final state's `digest`,
    or the result's hash as `value`, or is empty. A program has a digest only at its end, which is that of its files and
    standard output. A job that keeps nothing in `state` has always the same digest, so only its results are evidence.
    A program that fails ends wherever its ranks then are, and the cause may be gone at a resume. So its digest is not
    compared with those of other endings.
    """
    expect = checks["same-bits"].expect
    digests: dict[int, str] = {}
    final, has_state, ended_at = None, True, 0.0
    failures = set()
    for attempt in attempts.values():
        for offer in (offer for offer in attempt.lines_of["offer"] if offer["digest"]):
            iteration, digest = offer["iteration"], offer["digest"]
            has_exited = record.saved.get(offer["key"], {}).get("e") == "exited"
            if offer.get("program_failed", has_exited):  # earlier releases do not say
                failures.add((digest, iteration))
            else:
                if iteration in digests and (digests[iteration] != digest or not offer.get("stateless")):
                    expect(digests[iteration] == digest, "%s computed other bits for iteration %d", attempt, iteration)
                digests[iteration] = digest
            if offer["final"] and offer["key"] in record.saved:
                final, has_state, ended_at = (digest, iteration), not offer.get("stateless"), offer["t"]
    if record.state == "completed" and has_state:
        expect(final, "job %s completed without a final checkpoint", job)
    for result in results:
        given = result["digest"], result["iterations"]
        if (has_state or given != final) and not (given in failures and result["t"] < ended_at):
            expect(given == final, "job %s: a client was given %s, but the job ended with %s", job, given, final)
    values = [result["value"] for result in results if "value" in result]
    for value in values[1:]:
        expect(value == values[0], "job %s: clients were given different results", job)
    right = checks["right-answer"].expect
    if final and (wanted := expected.get("digest")):
        right(final[0] == wanted, "job %s ended with the digest %s, and an undisturbed run %s", job, final[0], wanted)
        if not has_state:
            right(values and "value" in expected, "job %s has no state, and its result was not compared", job)
    for value in values if "value" in expected else ():
        right(value == expected["value"], "job %s: a client was given another result than an undisturbed run's", job)
