/* MPI never tells a provider that it waits. It only polls, so a run of polls that find nothing, with no work between
 * them, is taken for a wait. That ends as soon as any thread returns from a call that hooks.c wraps.
 * The rank spins for as long as its worker allows, and then sleeps between polls.
 * Every poll returns to MPI, which may have work of its own, such as a rank's messages to itself. */
#include "fabric.h"
#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum {
    POLLS_BEFORE_NAP = 32, /* before the first, and again between any two */
    POLLS_A_YIELD = 64,    /* on a core of its own, a rank still lets its keeper and its worker in */
    TESTS_A_YIELD = 8,
    TESTS_A_SHARED_REST = 40, /* more than make a loop tight, so a wait need not yield before its first nap */
    SHORTEST_NAP = 100 * MICROSECOND,
    SHORTEST_CROWDED_NAP = 5 * MILLISECOND, /* each waking takes the core and its cache from another rank */
    SHORTEST_NAP_WITHOUT_MPI = 50 * MILLISECOND, /* a message ends any nap, so short ones serve only MPI's own work */
    LONGEST_NAP = 100 * MILLISECOND,
    LONGEST_THREADED_NAP = MILLISECOND, /* MPICH holds its lock over a poll, so a nap stalls the other threads */
    THREADED_NAP_PARTS = 1000,          /* or this part of a long wait, so that the worker can find the rank asleep */
    IDLE_NS = 500 * MILLISECOND,
};

static struct {
    int64_t polls_at_nap, lasted_ns;
    bool is_announced;
} wait;
static unsigned looping_polls; /* since the last that found anything */
typedef void idle_callback(bool is_direct, int peer, uint64_t tag);
static idle_callback* _Atomic on_idle;
static PER_THREAD bool skips_yield, announces_idle;
PER_THREAD volatile bool is_napping;

void enter_call(void) {
    blocking_depth++;
    name_awaited(-1);
}

void leave_call(void) {
    blocking_depth--;
    name_awaited(-1);
    clock_return();
    atomic_store_explicit(&has_returned, true, memory_order_relaxed);
}

/* The sleeper keeps the lock, so nothing is unmapped or closed under it. The keeper wakes it to get the lock.
 * ../waiting_threads.py knows a nap by the arguments of these two system calls. */
static bool nap(int64_t nanoseconds, int64_t idle_ns, struct interest interest) {
    struct timespec time = {0, nanoseconds};
    struct box* box = own;
    box->interest.all_of = interest.all_of;
    box->interest.any_of = interest.any_of;
    box->asleep = link_poller >= 0 ? ON_SOCKETS : ON_FUTEX;
    if (!is_inbox_empty()) box->interest.any_of = 0; /* a useful record may lie behind one that is not yet stamped */
    bool has_moved = progress_within_machine();
    if (!has_moved && !has_news() && !is_lock_wanted()) {
        box->counters.awaited = awaited_receive().peer;
        box->counters.idle_ns = idle_ns;
        is_napping = true;
        if (link_poller < 0) syscall(SYS_futex, &box->asleep, FUTEX_WAIT, ON_FUTEX, &time, NULL, UNSTOPPED);
        else if (box->asleep) ppoll(&(struct pollfd){link_poller, POLLIN}, 1, &time, NULL);
        is_napping = false;
        box->counters.idle_ns = 0; /* MPI may end the wait for a reason of its own, and we would not hear of that */
    }
    box->asleep = AWAKE;
    atomic_store_explicit(&box->interest.any_of, 0, memory_order_relaxed);
    return has_moved || progress();
}

/* MPICH yields after every poll of a wait, even the one that ends it. That triples the switches between ranks.
 * On a shared core, a program that yields after every test would lose a slice each time, and never get to sleep. */
EXPORT int sched_yield(void) {
    if (!skips_yield) {
        int64_t began_ns = now_ns();
        syscall(SYS_sched_yield);
        clock_yield(now_ns() - began_ns);
    }
    skips_yield = false;
    return 0;
}

/* The lock is let go, since the core may be gone for long, and the keeper has handshakes to answer. */
static bool yield(void) {
    unlock();
    syscall(SYS_sched_yield);
    lock();
    return progress();
}

static int64_t nap_length_ns(int64_t lasted_ns, int64_t shortest_ns) {
    int64_t nap_ns = larger(lasted_ns / 4, shortest_ns);
    if (is_threaded) nap_ns = smaller(nap_ns, larger(LONGEST_THREADED_NAP, lasted_ns / THREADED_NAP_PARTS));
    return smaller(nap_ns, LONGEST_NAP);
}

static int64_t spin_ns(void) { return segment ? (int64_t)settings.spin_us * MICROSECOND : 0; }

/* These two follow a poll that found nothing, and return whether any byte has moved since. */
static bool rest_in_a_loop(void) {
    bool is_shared = settings.company == WITH_JOBS; /* where a yield may cost a whole slice, and put off the nap */
    if (!settings.company || ++looping_polls % (is_shared ? TESTS_A_SHARED_REST : TESTS_A_YIELD)) return false;
    if (!is_shared || !is_loop_trusted()) return yield();
    if (loop_lasted_ns() < spin_ns()) return false;
    int64_t began_ns = now_ns(), nap_ns = nap_length_ns(loop_lasted_ns(), SHORTEST_CROWDED_NAP);
    /* The loop may end by itself, so the rank is never shown as idle for long enough to be taken for blocked. */
    bool has_moved = nap(nap_ns, 1, (struct interest){0});
    note_loop_sleep(smaller(now_ns() - began_ns, nap_ns)); /* the rest was a wait for a core */
    return has_moved;
}

static bool rest_in_a_wait(bool is_in_mpi) {
    if (wait_polls++ == 0) {
        wait.polls_at_nap = wait.lasted_ns = wait.is_announced = 0;
        return false;
    }
    if (wait_polls == 2) own->counters.waits++;
    if (wait.lasted_ns < spin_ns()) return (settings.company || wait_polls % POLLS_A_YIELD == 0) && yield();
    if ((is_in_mpi || wait.polls_at_nap) && wait_polls - wait.polls_at_nap < POLLS_BEFORE_NAP) return false;
    wait.polls_at_nap = wait_polls;
    end_loop(); /* if there was one, the program has given it up for this call */
    int64_t in_mpi_ns = settings.company ? SHORTEST_CROWDED_NAP : SHORTEST_NAP;
    int64_t nap_ns = nap_length_ns(wait.lasted_ns, is_in_mpi ? in_mpi_ns : SHORTEST_NAP_WITHOUT_MPI);
    if (nap(nap_ns, wait.lasted_ns, is_threaded ? (struct interest){0} : current_interest())) return true;
    if (!is_in_mpi) mpi_polls_due = 1;
    skips_yield = false; /* a thread that has not called us yet may be waiting for MPICH's lock */
    if (wait.lasted_ns > IDLE_NS && !wait.is_announced) wait.is_announced = announces_idle = true;
    return false;
}

static void take_turn(bool is_in_mpi) {
    static bool was_fruitless;
    bool is_a_new_call = has_returned, is_looping = test_depth || (is_a_new_call && was_fruitless);
    if (is_a_new_call) atomic_store_explicit(&has_returned, false, memory_order_relaxed);
    struct absence absence = clock_enter();
    note_loop_absence(absence.cpu_ns);
    if (is_a_new_call || is_looping || (absence.was_work && !open_direct_receives)) end_wait(); /* a direct one is known */
    skips_yield = is_in_mpi && !is_threaded && (!test_depth || settings.company == WITH_JOBS);

    /* Within a wait on a crowded core, each yield and each nap ends with a poll of the sockets. */
    bool is_fruitless = !has_news() && !(settings.company && wait_polls ? progress_within_machine() : progress());
    bool has_served_itself = is_fruitless && is_in_mpi && has_mpich_served_itself();
    if (has_served_itself) end_wait();
    enum visit visit = !is_fruitless || has_served_itself ? PLAIN_CALL : is_looping ? LOOPS_POLL : WAITING_POLL;
    if (is_fruitless && !wait_polls && is_loop_trusted()) visit = TRUSTED_LOOPS_POLL;
    if (is_fruitless) is_fruitless = is_looping ? !rest_in_a_loop() : has_served_itself || !rest_in_a_wait(is_in_mpi);

    int64_t wall_ns = absence.wall_ns + clock_leave(visit);
    if (has_news()) clock_expect_work();
    if (wait_polls > 1) wait.lasted_ns += wall_ns;
    if (!(was_fruitless = is_fruitless)) {
        end_wait();
        note_loop_news();
        looping_polls = 0;
    } else if (is_looping) {
        note_loop_turn(wall_ns);
    }
}

void poll_or_rest(void) { take_turn(true); }

bool poll_or_rest_without_mpi(void) {
    bool is_mpis_turn = mpi_polls_due || has_completion();
    if (mpi_polls_due) mpi_polls_due--;
    if (!is_mpis_turn) take_turn(false);
    return is_mpis_turn;
}

void after_poll(void) {
    if (!announces_idle) return;
    announces_idle = false;
    lock();
    struct transfer awaited = awaited_receive();
    unlock();
    if (on_idle) on_idle(awaited.channel == DIRECT, awaited.peer, awaited.tag);
}

/* For Python jobs, which say what a block waits for. The waiting thread calls back once in each long wait. */
EXPORT void ebbtide_on_idle(idle_callback* callback) { on_idle = callback; }
