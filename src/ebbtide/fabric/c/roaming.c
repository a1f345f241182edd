/* Evens out a job's own cores, where its blocks wait too often to sleep and so to be moved by the kernel.
 *
 * Ranks that poll in vain mark their CPU as idle. A block whose message came while its neighbours had the CPU is late,
 * and moves to a marked one. It stays there, so a slow core soon has fewer blocks than a fast one. Only time depends on
 * any of this, and workers call their ranks home now and then. See journal/roaming-blocks.md.
 */
#include "fabric.h"
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { WORTH_A_MOVE_NS = 100 * MICROSECOND }; /* about what one takes */

static uint32_t seen_starts;
static int64_t quiet_since_ns;
static bool was_kept_waiting;

static int home_cpu(void) { return segment ? (int)own->home - 1 : -1; }
static uint64_t bit_of(int cpu) { return 1UL << cpu % 64; }
static bool is_marked(int cpu) { return segment->idle_cpus[cpu / 64] & bit_of(cpu); }

static bool take_mark(int cpu) {
    return is_marked(cpu) && atomic_fetch_and(&segment->idle_cpus[cpu / 64], ~bit_of(cpu)) & bit_of(cpu);
}

static struct seat* open_seat(int cpu) {
    bool is_open = segment && (unsigned)cpu < MAX_CPUS && segment->boxes[cpu].seat.is_open;
    return is_open ? &segment->boxes[cpu].seat : NULL;
}

void note_yield(int64_t began_ns, bool was_in_vain) {
    was_kept_waiting = false;
    int cpu = home_cpu() < 0 ? -1 : sched_getcpu();
    struct seat* seat = open_seat(cpu);
    if (!seat) return;
    int64_t time_ns = now_ns();
    bool was_long = time_ns - began_ns > WORTH_A_MOVE_NS, has_any_started = seat->starts != seen_starts;
    seen_starts = seat->starts;
    was_kept_waiting = was_long && has_any_started && !was_in_vain;
    if (was_long || has_any_started || !was_in_vain) quiet_since_ns = time_ns;
    if (time_ns - quiet_since_ns > WORTH_A_MOVE_NS && !is_marked(cpu)) segment->idle_cpus[cpu / 64] |= bit_of(cpu);
}

static int take_idle_cpu(int otherwise) {
    for (int word = 0; word < MAX_CPUS / 64; word++) {
        for (uint64_t bits = segment->idle_cpus[word]; bits; bits &= bits - 1) {
            int cpu = word * 64 + __builtin_ctzl(bits);
            if (take_mark(cpu) && open_seat(cpu)) return cpu;
        }
    }
    return otherwise;
}

static void start_on(int cpu) {
    struct seat* seat = open_seat(cpu);
    if (!seat) return;
    seen_starts = ++seat->starts;
    seat->last_started = settings.rank;
    take_mark(cpu);
}

/* If the kernel refuses, the rank goes on where it is. */
static void move_to(int cpu) {
    cpu_set_t only = {0};
    CPU_SET(cpu, &only);
    clock_enter();
    start_on(cpu); /* or it would be marked again while the rank is on its way */
    unlock();
    syscall(SYS_sched_setaffinity, 0, sizeof only, &only, UNSTOPPED);
    lock();
    clock_leave(PLAIN_CALL);
}

void ebbtide_roam(int sender) {
    lock();
    int home = home_cpu();
    if (home >= 0) {
        int here = sched_getcpu();
        struct seat* seat = open_seat(here);
        bool is_late = seat && was_kept_waiting && seat->last_started != sender; /* else it could not have run sooner */
        int cpu = !seat ? home : is_late ? take_idle_cpu(here) : here;
        if (cpu != here) move_to(cpu);
        start_on(cpu);
    }
    was_kept_waiting = false;
    unlock();
}

EXPORT int ebbtide_may_roam(void) {
    lock();
    bool may_roam = home_cpu() >= 0;
    unlock();
    return may_roam;
}
