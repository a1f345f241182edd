/* A program may wait by a loop of its own: of tests, or of calls on its own window. On a shared core it should sleep.
 *
 * But a loop may also work between its polls, in pieces too small to see, and sleep would then delay the job. Only the
 * loop's end tells which it was: a wait ends right after a message has come, and work ends by itself. So a rank risks
 * a bounded sleep in a tight loop, and if that proves wrong, it stays awake for far longer than it has lost.
 * See journal/waiting-on-shared-cores.md.
 */
#include "fabric.h"

enum {
    TIGHT_TURNS = 32,                /* in a row, with no message */
    TIGHT_TURN_NS = 2 * MICROSECOND, /* on average, outside this library; an interpreter needs about half of it */
    FIRST_SLACK_NS = 50 * MICROSECOND, MOST_SLACK_NS = 500 * MICROSECOND, /* for cold caches and for interrupts */
    EXCUSED_PARTS = 50, /* of its sleep. A loop that has slept for long outlasts a longer interrupt */
    FIRST_TRUST_NS = SECOND,
    MOST_TRUST_PARTS = 10, /* of the rank's life */
    PENALTY = 1000,
    FORGIVEN_NS = 50 * MILLISECOND, /* a long interrupt can make a wait look as if it had ended by itself */
};

static struct {
    int64_t turns, turns_ns, slack_ns; /* these three begin again at each message */
    int64_t length_ns, slept_ns;
} loop;
static int64_t longest_wait_ns, barred_until_ns = -(int64_t)PENALTY * FORGIVEN_NS;

/* The monotonic clock may jump when the rank moves. */
static int64_t life_ns(void) { return own->counters.work_ns + own->counters.wait_ns; }

bool is_loop_tight(void) { return loop.turns >= TIGHT_TURNS; }

bool is_loop_trusted(void) {
    int64_t trust_ns = larger(FIRST_TRUST_NS, smaller(2 * longest_wait_ns, life_ns() / MOST_TRUST_PARTS));
    return is_loop_tight() && job_ranks > 1 && loop.length_ns < trust_ns && life_ns() >= barred_until_ns;
}

int64_t loop_lasted_ns(void) { return loop.turns_ns; }

void end_loop(void) {
    if (!is_loop_tight()) longest_wait_ns = larger(longest_wait_ns, loop.length_ns);
    else barred_until_ns = larger(barred_until_ns, life_ns() - (int64_t)PENALTY * FORGIVEN_NS) + PENALTY * loop.slept_ns;
    loop.turns = loop.turns_ns = loop.length_ns = loop.slept_ns = 0;
    loop.slack_ns = FIRST_SLACK_NS;
}

bool fits_loop(int64_t cpu_ns) { return cpu_ns <= larger(loop.slack_ns, 0) + TIGHT_TURN_NS; }

void note_loop_absence(int64_t cpu_ns) {
    loop.slack_ns = smaller(loop.slack_ns + TIGHT_TURN_NS - cpu_ns, MOST_SLACK_NS);
    if (loop.slack_ns < (is_loop_tight() ? -loop.slept_ns / EXCUSED_PARTS : 0)) end_loop();
}

void note_loop_turn(int64_t wall_ns) {
    if (++loop.turns == TIGHT_TURNS) own->counters.waits++;
    loop.turns_ns += wall_ns;
    if (is_loop_tight()) loop.length_ns += wall_ns;
}

void note_loop_sleep(int64_t wall_ns) { loop.slept_ns += wall_ns; }

void note_loop_news(void) {
    if (!loop.turns) return;
    loop.turns = loop.turns_ns = 0;
    loop.slack_ns = FIRST_SLACK_NS;
}
