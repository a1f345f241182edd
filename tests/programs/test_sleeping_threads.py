"""Threads that sleep for long, as Open MPI's do, in a program that gets signals, as from `system`."""

from tests.launcher.rig import OFTEN, program_spec, run
from tests.programs.test_compiled import compile_in

# Each sleeper is woken for a signal that the main thread then takes, so it goes back to sleep without a stop.
SOURCE = r"""
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <time.h>
#include <unistd.h>

static sigset_t own[3];
static int ignored[] = {SIGCHLD, SIGURG, SIGWINCH}, ends[2];

static void *sleep_long(void *argument) {
    long which = (long)argument;
    sem_t never;
    sem_init(&never, 0, 0);
    pthread_sigmask(SIG_UNBLOCK, &own[which], 0);
    if (nice(19) && which == 0) poll(&(struct pollfd){ends[0], POLLIN}, 1, 3600000);
    if (which == 1) sleep(3600);
    if (which == 2) sem_timedwait(&never, &(struct timespec){time(0) + 3600});
    _exit(10 + which);
}

int main(int count, char **words) {
    pthread_t thread;
    if (pipe(ends)) return 1;
    for (long which = 0; which < 3; which++) {
        sigaddset(&own[which], ignored[which]);
        sigprocmask(SIG_BLOCK, &own[which], 0);
    }
    for (long which = 0; which < 3; which++) pthread_create(&thread, 0, sleep_long, (void *)which);
    for (int turn = 0; access(words[1], F_OK); turn++) {
        usleep(5000);
        kill(getpid(), ignored[turn % 3]);
        sigtimedwait(&own[turn % 3], 0, &(struct timespec){0});
    }
}
"""


def test_a_sleep_that_the_kernel_has_restarted_unseen_is_saved(tmp_path):
    (case := tmp_path / "case").mkdir()
    compile_in(case, SOURCE, "-pthread")
    spec = program_spec(["./a.out", str(stop := tmp_path / "stop")], 2)
    refusals = []

    def on_progress(summary):
        if not stop.exists() and (summary.refusals or summary.moves > 1):  # a rank that is ending is rightly refused
            refusals.extend(summary.refusals)
            stop.touch()

    outcome, _ = run(spec, case, OFTEN, on_progress)
    assert (outcome.status, refusals) == (0, [])
