/* The machines' core schedulers and links, in virtual time. `cores.py` builds this file and describes its calls.
 *
 * An iteration is a parallel phase on every worker, then a serial phase on one, then a fixed latency. A worker computes
 * only while it has a core, and gives way between blocks to a better priority, as `ebbtide.autoscale.priority` defines it,
 * or to a worker of its own job that has twice as much work left. That is how a replay's sleeps take turns. Ranks that
 * really compute share by weights, which favour an urgent job less; see journal/cores-through-the-kernel.md.
 */
#include <math.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

typedef struct { int32_t machine; float work_s, block_s, link_s; } Worker;

/* As `cores.py` packs it, followed by its workers. */
typedef struct { int32_t job, attempt, workers, serial_worker; double serial_s, latency_s, deadline; } Header;

typedef struct Iteration { struct Iteration *next; Header is; Worker workers[]; } Iteration;

typedef enum { IDLE, PARALLEL, SENDING, SERIAL, ENDING } Phase;

typedef struct {
    Iteration *first, *last; /* the queue; the first is under way unless the job is idle */
    Phase phase;
    int attempt, computing, whole; /* workers that have not finished the phase; whether each keeps a whole core */
    double claim, used_s, began, sent_by, stall_s;
    double due, eligible_at; /* of the iteration under way */
    double clock, next_eligible_at; /* the job's claim clock, and its reading an iteration ago */
} Job;

typedef struct { Job *job; Worker *from, *to; } Waiters; /* workers of one job that wait for a core */
typedef struct { Job *job; Worker *worker; double since; } Holder;

typedef struct {
    int holding, waiting, capacity, whole; /* `whole` cores are kept by workers that never lend */
    double link_free;
    Holder *holders;
    double *events; /* for each holder: when it finishes, or ends a block after which it may have to give way */
    Waiters *waiters;
} Machine;

typedef struct {
    int cores, machines, jobs, leaves, *tree, ended;
    double now, burst_s, hopeless_s, *times, *results;
    Machine *machine;
    Job *job;
} World;

/* The next event of each machine and then of each job is a leaf of a tournament tree, whose root is the earliest. */
static void schedule(World *w, int leaf, double at) {
    w->times[leaf] = at;
    for (int node = (w->leaves + leaf) / 2; node; node /= 2) {
        int left = w->tree[2 * node], right = w->tree[2 * node + 1];
        w->tree[node] = w->times[right] < w->times[left] ? right : left;
    }
}

static void schedule_job(World *w, Job *job, Phase phase, double at) {
    job->phase = phase;
    schedule(w, w->machines + (int)(job - w->job), at);
}

/* Lower goes first. */
static double rank(const World *w, const Job *job) {
    return (job->eligible_at > w->now ? 1e9 : 0) + job->due;
}

static void enqueue(Machine *m, Job *job, Worker *from, Worker *to) {
    if (m->waiting == m->capacity) m->waiters = realloc(m->waiters, (m->capacity += 16) * sizeof(Waiters));
    m->waiters[m->waiting++] = (Waiters){job, from, to};
}

static Waiters *best_waiters(const World *w, Machine *m) {
    Waiters *best = NULL;
    for (Waiters *one = m->waiters; one < m->waiters + m->waiting; one++)
        if (!best || rank(w, one->job) < rank(w, best->job) ||
            (one->job == best->job && one->from->work_s > best->from->work_s))
            best = one;
    return best;
}

static void drop_holder(Machine *m, int at) {
    m->holders[at] = m->holders[--m->holding];
    m->events[at] = m->events[m->holding];
}

/* Deals the free cores, and sets the machine's next event. */
static void dispatch(World *w, Machine *m) {
    Waiters *best;
    while ((best = best_waiters(w, m)) && m->holding + m->whole < w->cores) {
        m->events[m->holding] = w->now + best->from->work_s;
        m->holders[m->holding++] = (Holder){best->job, best->from++, w->now};
        if (best->from == best->to) *best = m->waiters[--m->waiting];
    }
    double next = INFINITY, bar = best ? rank(w, best->job) : INFINITY;
    for (int at = 0; at < m->holding; at++) {
        Holder *one = m->holders + at;
        if (best && (rank(w, one->job) > bar || one->job == best->job)) {
            double from = w->now - one->since, block_s = one->worker->block_s;
            if (one->job == best->job) from = fmax(from, one->worker->work_s - best->from->work_s / 2);
            double blocks = floor(from / block_s) + 1;
            m->events[at] = fmin(m->events[at], one->since + blocks * block_s);
        }
        if (m->events[at] < next) next = m->events[at];
    }
    for (Waiters *one = m->waiters; one < m->waiters + m->waiting; one++)
        if (one->job->eligible_at > w->now && one->job->eligible_at < next) next = one->job->eligible_at;
    schedule(w, (int)(m - w->machine), next);
}

static void send(Machine *m, Job *job, const Worker *worker, double at) {
    if (worker->link_s > 0) at = m->link_free = fmax(m->link_free, at) + worker->link_s;
    job->sent_by = fmax(job->sent_by, at);
}

/* Adds the job's workers to their machines' whole cores, or takes them off; or, if it shares, has them wait. */
static void visit_machines(World *w, Job *job, int whole) {
    Worker *from = job->first->workers, *end = from + job->first->is.workers, *to;
    for (; from < end; from = to) {
        Machine *m = w->machine + from->machine;
        for (to = from; to < end && to->machine == from->machine;) to++;
        if (whole) m->whole += whole * (int)(to - from);
        else enqueue(m, job, from, to);
        if (whole >= 0) dispatch(w, m);
        else if (m->waiting) schedule(w, from->machine, nextafter(w->now, INFINITY)); /* unless they are kept again */
    }
}

static void begin(World *w, Job *job) {
    Iteration *it = job->first;
    if (!it) return schedule_job(w, job, IDLE, INFINITY);
    job->began = job->sent_by = w->now;
    job->used_s = it->is.serial_s;
    for (int at = 0; at < it->is.workers; at++) job->used_s += it->workers[at].work_s;
    if ((job->whole = job->claim <= 0)) {
        for (Worker *one = it->workers; one < it->workers + it->is.workers; one++) {
            /* Such a job has its link to itself, and sends while it computes. */
            job->sent_by = fmax(job->sent_by, w->now + one->work_s + one->link_s);
        }
        job->clock = job->next_eligible_at = w->now;
        schedule_job(w, job, ENDING, job->sent_by + it->is.serial_s + it->is.latency_s);
    } else {
        job->computing = it->is.workers;
        job->due = fmax(it->is.deadline, 2 * (w->now - w->hopeless_s) - it->is.deadline); /* as `ClaimClock.priority` */
        schedule_job(w, job, PARALLEL, INFINITY);
    }
    visit_machines(w, job, job->whole);
}

static void drop_first(Job *job) {
    Iteration *it = job->first;
    job->first = it->next;
    free(it);
}

static void on_job_event(World *w, Job *job) {
    Iteration *it = job->first;
    if (job->phase == IDLE) return begin(w, job);
    if (job->phase == SENDING) {
        Worker *one = it->workers + it->is.serial_worker;
        *one = (Worker){one->machine, (float)it->is.serial_s, (float)it->is.serial_s, 0};
        job->computing = 1;
        schedule_job(w, job, SERIAL, INFINITY);
        enqueue(w->machine + one->machine, job, one, one + 1);
        return dispatch(w, w->machine + one->machine);
    }
    if (job->stall_s > 0) {
        schedule_job(w, job, ENDING, w->now + job->stall_s);
        job->stall_s = 0;
        return;
    }
    double *result = w->results + 3 * w->ended++;
    result[0] = (double)(job - w->job), result[1] = job->began, result[2] = w->now;
    if (job->whole) visit_machines(w, job, -1);
    else if (job->claim > 0) { /* as `ClaimClock.charge`, whose reading reaches the workers one iteration later */
        double cost_s = job->used_s / job->claim;
        job->clock = fmin(fmax(job->clock, w->now - w->burst_s - cost_s), w->now + cost_s) + cost_s;
    }
    job->eligible_at = job->next_eligible_at, job->next_eligible_at = job->clock;
    drop_first(job);
    begin(w, job);
}

static void on_machine_event(World *w, Machine *m) {
    Waiters *best = best_waiters(w, m);
    double bar = best ? rank(w, best->job) : INFINITY;
    for (int at = m->holding - 1; at >= 0; at--) {
        if (m->events[at] > w->now) continue;
        Holder one = m->holders[at];
        Job *job = one.job;
        double ends = one.since + one.worker->work_s;
        int is_ahead = best && best->job == job && 2 * (ends - w->now) <= best->from->work_s;
        if (ends > w->now + 1e-6 && rank(w, job) <= bar && !is_ahead) {
            m->events[at] = ends;
            continue;
        }
        drop_holder(m, at);
        if (ends > w->now + 1e-6) {
            one.worker->work_s = (float)(ends - w->now);
            enqueue(m, job, one.worker, one.worker + 1);
            continue;
        }
        send(m, job, one.worker, w->now);
        if (--job->computing) continue;
        Header *is = &job->first->is;
        if (job->phase == PARALLEL && is->serial_s > 0) schedule_job(w, job, SENDING, job->sent_by);
        else schedule_job(w, job, ENDING, job->sent_by + is->latency_s);
    }
    dispatch(w, m);
}

World *create(int machines, int cores, int jobs, double burst_s, double hopeless_s) {
    World *w = calloc(1, sizeof *w);
    *w = (World){.cores = cores, .machines = machines, .jobs = jobs, .leaves = 2, .burst_s = burst_s};
    w->hopeless_s = hopeless_s;
    while (w->leaves < machines + jobs) w->leaves *= 2;
    w->tree = calloc(2 * w->leaves, sizeof(int)), w->times = calloc(w->leaves, sizeof(double));
    w->machine = calloc(machines, sizeof(Machine)), w->job = calloc(jobs, sizeof(Job));
    for (Machine *m = w->machine; m < w->machine + machines; m++)
        m->holders = malloc(cores * sizeof(Holder)), m->events = malloc(cores * sizeof(double));
    for (int leaf = 0; leaf < w->leaves; leaf++) w->tree[w->leaves + leaf] = leaf;
    for (int leaf = 0; leaf < w->leaves; leaf++) schedule(w, leaf, INFINITY);
    return w;
}

void restart(World *w, int number, int attempt) {
    Job *job = w->job + number;
    if (job->phase != IDLE && job->whole) visit_machines(w, job, -1);
    for (int k = 0; job->phase != IDLE && !job->whole && k < job->first->is.workers; k++) {
        Machine *m = w->machine + job->first->workers[k].machine;
        for (int i = m->holding - 1; i >= 0; i--) if (m->holders[i].job == job) drop_holder(m, i);
        for (int i = m->waiting - 1; i >= 0; i--) if (m->waiters[i].job == job) m->waiters[i] = m->waiters[--m->waiting];
        dispatch(w, m);
    }
    while (job->first) drop_first(job);
    *job = (Job){.attempt = attempt, .claim = job->claim};
    schedule_job(w, job, IDLE, INFINITY);
}

void destroy(World *w) {
    for (Job *job = w->job; job < w->job + w->jobs; job++) while (job->first) drop_first(job);
    for (Machine *m = w->machine; m < w->machine + w->machines; m++) free(m->holders), free(m->events), free(m->waiters);
    free(w->tree), free(w->times), free(w->machine), free(w->job), free(w);
}

void set_claim(World *w, int job, double claim) { w->job[job].claim = claim; }

void stall(World *w, int job, double seconds) { w->job[job].stall_s += seconds; }

void push(World *w, const char *packed, long size) {
    for (const char *end = packed + size; packed < end;) {
        Header is;
        memcpy(&is, packed, sizeof is);
        size_t bytes = sizeof is + is.workers * sizeof(Worker);
        Job *job = w->job + is.job;
        if (is.attempt == job->attempt) {
            Iteration *it = malloc(sizeof(Iteration) + is.workers * sizeof(Worker));
            it->next = NULL;
            memcpy(&it->is, packed, bytes);
            if (job->first) job->last->next = it, job->last = it;
            else job->last = job->first = it, schedule_job(w, job, IDLE, w->now);
        }
        packed += bytes;
    }
}

int run(World *w, double until, double *results, int most) {
    w->results = results, w->ended = 0;
    for (int leaf; w->ended < most && w->times[leaf = w->tree[1]] <= until;) {
        w->now = w->times[leaf];
        if (leaf < w->machines) on_machine_event(w, w->machine + leaf);
        else on_job_event(w, w->job + leaf - w->machines);
    }
    if (w->ended < most) w->now = until;
    return w->ended;
}
