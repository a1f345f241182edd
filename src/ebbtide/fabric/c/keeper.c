/* The keeper is a thread that takes the worker's orders, whatever the program is doing. It also answers handshakes, and
 * sends what the program has left behind. Once a rank is detached, its keeper waits on the control socket alone.
 *
 * The program's threads are never shut out. While the rank is detached, their sends queue up and their waits sleep.
 */
#include "fabric.h"
#include "libfabric_abi.h"
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

enum { STACK_BYTES = 256 << 10, PROGRAMS_DESCRIPTORS = 1024 };
enum { LATEST_ALARM = 16 * MILLISECOND };

static pthread_t keeper;
static bool is_draining, has_said_farewell, is_leaving;
static uint32_t drain_serial;

/* Orders */

/* Links take a while to end, and may outlast the next attach. They carry nothing new meanwhile. */
static void leave_placement(void) {
    handshakes_end();
    links_end();
    inbox_close();
}

static void attach(const unsigned char key[KEY_BYTES], int segment_descriptor, int listener) {
    alarm_open();
    inbox_open(segment_descriptor);
    close(segment_descriptor);
    clock_attach();
    if ((int)segment->box_count < settings.ranks) {
        links_open();
        handshakes_open(listener, key);
    } else {
        close(listener);
    }
}

static void close_everything(void) {
    handshakes_close();
    links_close();
    inbox_forget();
    alarm_close();
}

/* An ATTACH brings two descriptors. The kernel closes them if there is no place for them here. */
static void receive_order(struct order* order, int descriptors[2]) {
    union {
        struct cmsghdr head;
        char room[CMSG_SPACE(2 * sizeof(int))];
    } rights;
    struct msghdr message = {.msg_iov = &(struct iovec){order, sizeof *order}, .msg_iovlen = 1};
    if (descriptors) {
        message.msg_control = &rights;
        message.msg_controllen = sizeof rights;
    }
    ssize_t got;
    do got = recvmsg(CONTROL_FD, &message, MSG_CMSG_CLOEXEC);
    while (got < 0 && errno == EINTR);
    if (got >= 0) errno = got ? EPROTO : EPIPE;
    if (got != sizeof *order || order->version != VERSION) die(errno, "cannot take orders from its worker");
    if (!descriptors || order->kind != ATTACH) return;
    if (message.msg_flags & MSG_CTRUNC) die(EMFILE, "cannot take its placement");
    memcpy(descriptors, CMSG_DATA(&rights.head), 2 * sizeof(int));
}

static void obey(void) {
    struct order order;
    int descriptors[2];
    receive_order(&order, descriptors);
    settings = order.settings;
    if (order.kind == ATTACH || order.kind == DRAIN) {
        leave_placement();
        is_draining = order.kind == DRAIN;
        drain_serial = order.serial;
    }
    if (order.kind == ATTACH) attach(order.key, descriptors[0], descriptors[1]);
    explicit_bzero(order.key, KEY_BYTES);
}

/* Sends on for a program that may have left MPI. The alarm slows down while that gains nothing. */
static void assist(void) {
    static int64_t pause_ns;
    if (!has_backlog() && !has_unsent_records() && !has_ending_links()) return;
    pause_ns = progress() ? SOONEST_ALARM : clamp(2 * pause_ns, SOONEST_ALARM, LATEST_ALARM);
    if (has_backlog() || has_unsent_records()) set_alarm(pause_ns);
}

static void* keep(void* unused) {
    enum { ORDERS, HANDSHAKES, ALARM, LINKS, SOURCES };
    prctl(PR_SET_NAME, "ebbtide-keeper"); /* by which the machine knows to run it before any rank's own threads */
    lock();
    while (is_joined) {
        struct pollfd sources[SOURCES] = {{CONTROL_FD, POLLIN}, {handshake_poller, POLLIN}, {alarm_timer, POLLIN},
                                          {has_ending_links() ? link_poller : -1, POLLIN}};
        unlock();
        poll(sources, SOURCES, -1);
        wait_for_lock(true);
        if (sources[ALARM].revents) alarm_silence();
        if (sources[HANDSHAKES].revents) handshakes_poll();
        if (sources[ORDERS].revents) obey();
        if (is_leaving) leave_placement();
        assist();
        clock_leave(PLAIN_CALL); /* so that this thread's time does not pass for the program's */
        if ((is_draining || is_leaving) && !has_links() && !has_handshakes()) {
            close_everything();
            report(is_leaving ? LEFT : DETACHED, drain_serial, 0, 0);
            is_draining = false;
            is_joined = !is_leaving;
        }
    }
    unlock();
    return NULL;
}

/* Joining and leaving */

static void after_fork_in_child(void) {
    close_everything();
    is_joined = false;
    forget_lock_waiters();
    unlock_after_fork();
}

/* A rank may need two sockets for each other rank, and those must not come out of the program's usual allowance. */
static void make_room_for_sockets(void) {
    struct rlimit limit;
    rlim_t wanted = PROGRAMS_DESCRIPTORS + 2 * settings.ranks;
    if (getrlimit(RLIMIT_NOFILE, &limit) || limit.rlim_cur >= wanted) return;
    limit.rlim_cur = wanted < limit.rlim_max ? wanted : limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
}

static void start_keeper(void) {
    sigset_t all, before;
    pthread_attr_t small_stack;
    pthread_attr_init(&small_stack);
    pthread_attr_setstacksize(&small_stack, STACK_BYTES);
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before); /* the program's signals are for its own threads */
    /* Thread-local variables come out of the stack, and a Fortran program's may not fit in a small one. */
    if (pthread_create(&keeper, &small_stack, keep, NULL) && (errno = pthread_create(&keeper, NULL, keep, NULL)))
        die(errno, "cannot start a thread");
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    pthread_attr_destroy(&small_stack);
}

void join_job(void) {
    struct order order;
    bool is_first_session = !job_ranks;
    lock();
    has_said_farewell = is_leaving = false;
    forget_receives();
    report(JOINED, 0, 0, 0);
    if (is_first_session) cipher_load();
    do receive_order(&order, NULL);
    while (order.kind != WELCOME); /* any other was meant for the rank's last MPI program */
    settings = order.settings;
    job_rank = settings.rank;
    job_ranks = settings.ranks;
    job_generation = settings.generation;
    own->counters = order.counters;
    is_joined = true;
    make_room_for_sockets();
    start_keeper();
    unlock();
    if (is_first_session) pthread_atfork(lock_before_fork, unlock_after_fork, after_fork_in_child);
}

/* MPI has no more use for completions. */
static int serve_without_mpi(void) {
    struct fi_cq_err_entry entry;
    lock();
    poll_or_rest();
    if (!take_completion(false, &entry)) take_completion(true, &entry);
    unlock();
    after_poll();
    return 0;
}

/* Sends or receives an empty message, and waits for that. */
static void exchange_farewell(void (*post)(struct transfer), int peer, int (*serve)(void)) {
    open_farewells += post == post_receive;
    post((struct transfer){FAREWELL, peer});
    while (open_farewells || (post == post_send && has_outgoing(peer))) {
        unlock();
        serve();
        lock();
    }
}

/* This barrier is a binomial tree. */
void await_all_ranks(int (*serve)(void), bool is_the_last) {
    /* A signal handler may end MPI amid a wait, to which it never returns. MPI cannot poll then, as it is in a poll. */
    static PER_THREAD bool has_left_a_poll;
    if (is_napping) has_left_a_poll = true;
    else lock();
    is_napping = false;
    if (has_left_a_poll) serve = serve_without_mpi;
    collective_depth++;
    int rank = settings.rank, parent = rank & (rank - 1);
    int span = smaller(rank ? rank - parent : settings.ranks, settings.ranks - rank);
    for (int step = 1; step < span; step *= 2) exchange_farewell(post_receive, rank + step, serve);
    if (rank) {
        exchange_farewell(post_send, parent, serve);
        exchange_farewell(post_receive, parent, serve);
    }
    for (int step = 1; step < span; step *= 2) exchange_farewell(post_send, rank + step, serve);
    collective_depth--;
    has_said_farewell = is_the_last;
    unlock();
}

/* No rank leaves before all have come here, so none is still needed by another. */
void leave_job(void) {
    if (!is_joined) return;
    if (!has_said_farewell) await_all_ranks(serve_without_mpi, true);
    lock();
    is_leaving = true;
    wake_keeper(); /* a detached keeper has no alarm, and sees this at its next order */
    unlock();
    pthread_join(keeper, NULL);
}
