/* Sorts a rank's time into work, waiting, and this library's own, and keeps the critical-path clock.
 *
 * That clock is logical. It advances only by the program's own time and by what a good MPI would spend on messages.
 * Each message carries the time at which it would arrive, and its receiver cannot go on before then. Ranks that would
 * share a core at the job's fixed size take turns on that core's clock. So the largest reading in a job is what the job
 * would have taken under mpiexec, wherever its ranks are. No result depends on it. See journal/fixed-size-clock.md.
 */
#include "fabric.h"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum {
    /* These four follow the shared memory of Open MPI and MPICH. See journal/baseline-and-the-slowest-core.md. */
    CALL_NS = 250, /* for the sender of a message, and again for its receiver */
    COPY_BYTES_PER_NS = 7,
    FIRST_BYTES = 4096, FIRST_BYTES_PER_NS = 2, /* what a message's beginning costs besides, until the copy streams */
    NETWORK_NS = 15 * MICROSECOND, /* the latency of TCP between two machines */
    NETWORK_BITS_PER_NS = 10,      /* of a machine */
    MOST_SHARERS = 6,              /* a machine with more ranks has a faster network */
    SHORT_LAP_NS = 100 * MICROSECOND, YIELD_NS = 2 * MICROSECOND,
    TURN_NS = 10 * MICROSECOND,  /* MPI comes back sooner than this from a poll that found nothing, if it is waiting */
    LOOPS_TURN_NS = MICROSECOND, TRUSTED_LOOPS_TURN_NS = 4 * MICROSECOND,
    SHORTEST_SLEEP_NS = 50 * MICROSECOND, /* the kernel's usual timer slack */
    COLD_NS = 200 * MICROSECOND, /* of work after a wait, in which a rank refills the caches that others have taken */
    LONGEST_DOZING_TURN_NS = 500 * MICROSECOND,
    /* An interrupt is charged to the thread, and makes one turn long. Short turns earn the credit that excuses it. */
    LONGEST_INTERRUPT_NS = MILLISECOND, INTERRUPT_CREDIT = 8, MOST_CREDIT = 3 * INTERRUPT_CREDIT,
};

static PER_THREAD struct {
    int64_t wall_ns, cpu_ns; /* at the thread's last entry or exit */
    int64_t turn_ns;         /* an absence shorter than this is part of a wait */
    int64_t yielded_ns;      /* since then */
    enum visit visit;        /* its last */
    bool is_in_a_tight_loop;
    int64_t cold_ns;         /* what is left of COLD_NS since its last wait */
    int64_t reading_ns, read_at_ns, credit;
    int64_t awake_ns[2]; /* the processor time that the program has used since its last sleep, and before that one */
} thread;
bool is_threaded;
EXPORT int64_t ebbtide_library_cpu_ns; /* in waits and calls; a Python job takes it off its processor time */
static int64_t network_free_ns; /* when the rank's last message to another machine would have left */
static struct {                 /* the rank's totals in this placement */
    int64_t slept_ns, slept_on_core_ns, sent_bytes;
    int32_t node_box; /* holds the total of the ranks here that would be on its machine at the fixed size */
} placed;

static int64_t thread_cpu_ns(void) {
    struct timespec time;
    syscall(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, &time, UNSTOPPED);
    return time.tv_sec * SECOND + time.tv_nsec;
}

struct lap { int64_t wall_ns, cpu_ns; };
enum activity { PROGRAM, LIBRARY, WAIT };

/* The time since the thread's last lap. Reading its processor time costs as much as three messages, so that of a short
 * lap is assumed. The corrections fall on the library's laps, and on long ones, where they matter least. */
static struct lap end_lap(enum activity activity) {
    int64_t time_ns = now_ns(), wall_ns = time_ns - thread.wall_ns;
    int64_t cpu_ns = activity == WAIT && settings.company ? smaller(wall_ns, YIELD_NS) : wall_ns;
    if (activity == PROGRAM ? wall_ns >= SHORTEST_SLEEP_NS : time_ns - thread.read_at_ns >= SHORT_LAP_NS) {
        int64_t reading_ns = thread_cpu_ns();
        if (reading_ns < thread.reading_ns) thread.cpu_ns = 0; /* a restored thread starts again from zero */
        cpu_ns = reading_ns - thread.cpu_ns;
        thread.reading_ns = reading_ns;
        thread.read_at_ns = time_ns;
    }
    thread.wall_ns = time_ns;
    thread.cpu_ns += cpu_ns;
    return (struct lap){wall_ns, activity == PROGRAM ? clamp(cpu_ns, 0, wall_ns) : cpu_ns};
}

/* Puts as much of the work as fits into a gap on the core's clock, and returns the rest. */
static int64_t fill(struct gap* gap, int64_t work_ns) {
    int64_t free_ns = gap->start_ns, start_ns, end_ns;
    do {
        start_ns = larger(free_ns, own->counters.clock_ns);
        end_ns = smaller(start_ns + work_ns, gap->end_ns);
        if (end_ns <= start_ns) return work_ns;
    } while (!atomic_compare_exchange_weak(&gap->start_ns, &free_ns, end_ns));
    own->counters.clock_ns = end_ns;
    return work_ns - (end_ns - start_ns);
}

/* The newest gap is the last. Ranks that race here can only lose or repeat a gap. */
static void note_gap(struct gap gaps[GAPS], int64_t start_ns, int64_t end_ns) {
    struct gap* last = &gaps[GAPS - 1];
    if (start_ns - last->end_ns < SHORT_LAP_NS) {
        last->start_ns += start_ns - last->end_ns;
    } else {
        if (end_ns - start_ns < SHORT_LAP_NS) return;
        for (struct gap* gap = gaps; gap < last; gap++) gap[0] = gap[1];
        last->start_ns = start_ns;
    }
    last->end_ns = end_ns;
}

/* Work is booked when it ends, and ranks that float run in any order. So another rank of the core may have moved the
 * core's clock on to a message's arrival, over a gap that only seemed unused. The work fills such gaps first. */
static void advance(int64_t work_ns) {
    struct counters* counters = &own->counters;
    if (!segment) {
        counters->clock_ns += work_ns;
        return;
    }
    struct box* core = &segment->boxes[segment->places[settings.rank].core_box];
    if (work_ns && counters->clock_ns < core->gaps[GAPS - 1].end_ns) {
        for (struct gap* gap = core->gaps; gap < core->gaps + GAPS; gap++) work_ns = fill(gap, work_ns);
        if (!work_ns) return;
    }
    int64_t free_ns = core->core_clock_ns, start_ns;
    do start_ns = larger(free_ns, counters->clock_ns);
    while (!atomic_compare_exchange_weak(&core->core_clock_ns, &free_ns, start_ns + work_ns));
    counters->clock_ns = start_ns + work_ns;
    if (start_ns > free_ns) note_gap(core->gaps, free_ns, start_ns);
}

static void count_library(int64_t cpu_ns) {
    own->counters.library_ns += cpu_ns;
    ebbtide_library_cpu_ns += cpu_ns;
}

/* At the fixed size one rank would do a whole core's work, and would sleep once for what all of the core's ranks wait for
 * alike. So the sleep holds up the core only as far as this rank has slept more than the others together. */
static int64_t part_that_holds_the_core(int64_t asleep_ns) {
    if (!segment || !asleep_ns) return 0;
    int64_t all_ns = segment->boxes[segment->places[settings.rank].core_box].core_slept_ns += asleep_ns;
    placed.slept_ns += asleep_ns;
    int64_t part_ns = clamp(2 * placed.slept_ns - all_ns - placed.slept_on_core_ns, 0, asleep_ns);
    placed.slept_on_core_ns += part_ns;
    return part_ns;
}

/* A thread cannot tell why it was off its core: for a sleep, a file or a child, which would take as long under mpiexec,
 * or for another job. Its worker can, afterwards. So such time counts as far as the worker has allowed for it. */
static void count_work(struct lap lap, int64_t overhead_ns) {
    struct counters* counters = &own->counters;
    count_library(overhead_ns);
    counters->work_ns += lap.cpu_ns - overhead_ns;
    int64_t on_core_ns = 0;
    if (lap.wall_ns - lap.cpu_ns >= SHORTEST_SLEEP_NS) {
        int64_t away_ns = clamp(own->allowed_work_ns - counters->work_ns, 0, lap.wall_ns - lap.cpu_ns);
        on_core_ns = part_that_holds_the_core(away_ns);
        counters->work_ns += away_ns;
        counters->clock_ns += away_ns - on_core_ns;
    }
    advance(lap.cpu_ns - overhead_ns + on_core_ns);
}

static void count_wait(struct lap lap) {
    thread.cold_ns = COLD_NS;
    own->counters.wait_ns += lap.wall_ns;
    own->counters.wait_cpu_ns += lap.cpu_ns;
    ebbtide_library_cpu_ns += lap.cpu_ns;
}

/* Whether the program does next to nothing between its sleeps. One that has only lost its core does more. */
static bool dozes(struct lap lap) {
    thread.awake_ns[0] += lap.cpu_ns;
    if (lap.wall_ns >= SHORTEST_SLEEP_NS && lap.cpu_ns < lap.wall_ns / 2) {
        thread.awake_ns[1] = thread.awake_ns[0];
        thread.awake_ns[0] = 0;
    }
    return larger(thread.awake_ns[0], thread.awake_ns[1]) < LONGEST_DOZING_TURN_NS;
}

struct absence clock_enter(void) {
    static void* last_thread;
    is_threaded |= last_thread && last_thread != &thread;
    last_thread = &thread;
    struct lap lap = end_lap(PROGRAM);
    struct absence absence = {lap.wall_ns, clamp(lap.wall_ns - thread.yielded_ns, 0, lap.cpu_ns)};
    thread.yielded_ns = 0;
    bool is_dozing = dozes(lap) && thread.visit >= LOOPS_POLL;
    thread.credit = smaller(thread.credit + (absence.cpu_ns < thread.turn_ns ? 1 : -INTERRUPT_CREDIT), MOST_CREDIT);
    bool is_short = (thread.credit >= 0 || is_known_to_wait()) && lap.cpu_ns < LONGEST_INTERRUPT_NS;
    bool may_loop = thread.visit >= LOOPS_POLL || thread.is_in_a_tight_loop;
    if (may_loop && !fits_loop(absence.cpu_ns)) is_short = false; /* a run of polls may lie between two pieces of work */
    if (thread.turn_ns && (is_dozing || is_short)) {
        if (is_short) thread.credit = larger(thread.credit, 0);
        count_wait(lap);
        return absence;
    }
    thread.credit = 0;
    int64_t cold_ns = smaller(lap.cpu_ns, thread.cold_ns);
    thread.cold_ns -= cold_ns;
    count_work(lap, segment ? cold_ns * segment->cold_percent / 100 : 0);
    absence.was_work = lap.cpu_ns;
    return absence;
}

/* A program may do a little work between two tests, so a loop of them is a wait only if it is tight, or sleeps. */
int64_t clock_leave(enum visit visit) {
    static const int64_t turns_ns[] = {0, TURN_NS, LOOPS_TURN_NS, TRUSTED_LOOPS_TURN_NS};
    struct lap lap = end_lap(visit == PLAIN_CALL ? LIBRARY : WAIT);
    if (visit == PLAIN_CALL) count_library(lap.cpu_ns);
    else count_wait(lap);
    thread.visit = visit;
    thread.is_in_a_tight_loop = is_loop_tight();
    thread.turn_ns = turns_ns[visit];
    return lap.wall_ns;
}

void clock_expect_work(void) { thread.turn_ns = 0; }

void clock_return(void) {
    if (!thread.is_in_a_tight_loop) clock_expect_work();
}

void clock_yield(int64_t wall_ns) { thread.yielded_ns += wall_ns; }

void clock_attach(void) {
    const struct place* first = segment->places;
    while (first->box < 0 || first->node != segment->places[settings.rank].node) first++;
    placed = (typeof(placed)){.node_box = first->box};
    advance(0);
}

/* A machine's ranks mostly send at the same time, so each gets the part of the network that it has of their bytes. */
int64_t clock_send(int to, int64_t bytes) {
    advance(CALL_NS);
    if (!segment || segment->places[to].node == segment->places[settings.rank].node) return own->counters.clock_ns;
    double all_bytes = segment->boxes[placed.node_box].node_sent_bytes += bytes;
    placed.sent_bytes += bytes;
    int64_t shared_bytes = smaller(bytes * (all_bytes / larger(placed.sent_bytes, 1)), bytes * MOST_SHARERS);
    network_free_ns = larger(network_free_ns, own->counters.clock_ns) + shared_bytes * 8 / NETWORK_BITS_PER_NS;
    return network_free_ns + NETWORK_NS;
}

void clock_receive(int64_t arrival_ns, int64_t bytes) {
    own->counters.clock_ns = larger(own->counters.clock_ns, arrival_ns);
    advance(CALL_NS + smaller(bytes, FIRST_BYTES) / FIRST_BYTES_PER_NS + bytes / COPY_BYTES_PER_NS);
}

/* For Python jobs. Brings the counters up to date, and adds time that stands for work but used no processor. A negative
 * time is processor time, just spent, that was no work. */
EXPORT void ebbtide_add_work(int64_t nanoseconds) {
    lock();
    struct lap lap = end_lap(PROGRAM);
    int64_t added_ns = larger(nanoseconds, 0);
    count_work((struct lap){lap.wall_ns + added_ns, lap.cpu_ns + added_ns}, clamp(-nanoseconds, 0, lap.cpu_ns));
    thread.turn_ns = 0; /* the block has left MPI, so a sleep that follows is no part of its last wait */
    unlock();
}

/* For Python jobs, once loaded. One rank under mpiexec would do the imports for all of its core's blocks, so the time
 * since the last call is no turn on that core. */
EXPORT void ebbtide_count_loading(void) {
    lock();
    int64_t work_ns = end_lap(PROGRAM).cpu_ns;
    own->counters.work_ns += work_ns;
    own->counters.clock_ns += work_ns;
    unlock();
}
