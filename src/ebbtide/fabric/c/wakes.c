/* Waking a rank that sleeps, and the rank's own keeper. */
#include "fabric.h"
#include <linux/futex.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

/* Ranks */

static int bell = -1; /* a datagram socket, and no eventfd, since the tracer stops a rank at every write() */

int bell_open(void) {
    uint64_t address; /* given only a family, the kernel picks a free abstract address, of eight bytes in all */
    bell = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (bell < 0 || bind(bell, &(struct sockaddr){AF_UNIX}, sizeof(sa_family_t)) ||
        getsockname(bell, (struct sockaddr*)&address, &(socklen_t){sizeof address}))
        die(errno, "cannot open a socket");
    own->bell = address;
    return bell;
}

void bell_silence(void) { recv(bell, &(char){0}, 1, 0); }

void bell_close(void) {
    close(bell);
    bell = -1;
}

static void ring_bell(uint64_t address) { sendto(bell, "", 1, 0, (struct sockaddr*)&address, sizeof address); }

void wake(struct box* box) {
    if (box->asleep == AWAKE) return;
    enum sleep how = atomic_exchange(&box->asleep, AWAKE);
    if (how == ON_FUTEX) syscall(SYS_futex, &box->asleep, FUTEX_WAKE, 1);
    if (how == ON_SOCKETS) ring_bell(box->bell);
}

/* The keeper */

int alarm_timer = -1;
static bool is_alarm_set;

void alarm_open(void) {
    if (alarm_timer < 0) alarm_timer = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC);
    if (alarm_timer < 0) die(errno, "cannot make a timer");
}

void alarm_silence(void) {
    if (read(alarm_timer, &(uint64_t){0}, sizeof(uint64_t)) > 0) is_alarm_set = false;
}

void alarm_close(void) {
    if (alarm_timer >= 0) close(alarm_timer);
    alarm_timer = -1;
    is_alarm_set = false;
}

void set_alarm(int64_t nanoseconds) {
    if (is_alarm_set || alarm_timer < 0) return;
    is_alarm_set = true;
    timerfd_settime(alarm_timer, 0, &(struct itimerspec){.it_value = {0, nanoseconds}}, NULL);
}

void call_keeper(void) { set_alarm(SOONEST_ALARM); }

void wake_keeper(void) {
    is_alarm_set = false;
    set_alarm(1);
}
